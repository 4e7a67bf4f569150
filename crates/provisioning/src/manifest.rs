//! The TOML manifest from which a genesis file is assembled.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hinterland_types::{
    Amount, Auditor, Chain, GENESIS_FORMAT_VERSION, Genesis, GenesisNode, Name, NodeId, Parameters,
    Participant, Role, Timestamp,
};
use serde::Deserialize;
use ureq::http::Uri;

use crate::files::read_toml;
use crate::key_files::{read_member_public_key, read_node_public_keys};

/// [`Chain::new`] refuses a list that is absent or too short.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Manifest {
    pub development: bool,
    /// The start of slot 0. The default is the current time. With a value, every organisation can
    /// assemble the same genesis file by itself.
    pub genesis_time: Option<jiff::Timestamp>,
    pub zones: Vec<Name>,
    pub parameters: Parameters,
    pub participants: Vec<ParticipantEntry>,
    pub auditors: Vec<AuditorEntry>,
    pub operators: Vec<AuditorEntry>,
    pub operator_threshold: u32,
    pub leaders: Vec<NodeEntry>,
    pub producers: Vec<NodeEntry>,
    pub validators: Vec<NodeEntry>,
    pub archives: Vec<NodeEntry>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ParticipantEntry {
    pub name: Name,
    pub public_key_file: PathBuf,
    #[serde(default)]
    pub credit_limit: Amount,
    #[serde(default)]
    pub agents: Vec<Name>,
}

/// An auditor or an operator.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditorEntry {
    pub name: Name,
    pub public_key_file: PathBuf,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    pub public_key_file: PathBuf,
    pub address: String,
    pub api_url: String,
}

impl Manifest {
    pub fn load(path: &Path) -> Result<Self> {
        read_toml(path)
    }

    /// Appends the next node of `role`.
    pub fn add_node(&mut self, role: Role, entry: NodeEntry) {
        match role {
            Role::Leader => self.leaders.push(entry),
            Role::Producer => self.producers.push(entry),
            Role::Validator => self.validators.push(entry),
            Role::Archive => self.archives.push(entry),
        }
    }

    /// Reads the public key files, relative to `base_directory`, and validates the result in full.
    pub fn assemble_chain(self, base_directory: &Path) -> Result<Chain> {
        let read_key = |path: &Path| read_member_public_key(&base_directory.join(path));
        let read_participant = |entry: ParticipantEntry| {
            let ParticipantEntry { name, public_key_file, credit_limit, agents } = entry;
            Ok(Participant { name, public_key: read_key(&public_key_file)?, credit_limit, agents })
        };
        let read_auditor = |AuditorEntry { name, public_key_file }| {
            Ok(Auditor { name, public_key: read_key(&public_key_file)? })
        };
        let read_nodes = |entries: Vec<NodeEntry>| -> Result<Vec<GenesisNode>> {
            let read_node = |NodeEntry { public_key_file, address, api_url }| {
                let keys = read_node_public_keys(&base_directory.join(public_key_file))?;
                Ok(GenesisNode { address, api_url, keys })
            };
            entries.into_iter().map(read_node).collect()
        };
        let genesis_time = self.genesis_time.unwrap_or_else(jiff::Timestamp::now);
        let genesis_time_ms = u64::try_from(genesis_time.as_millisecond())
            .with_context(|| format!("genesis_time {genesis_time} is before 1970"))?;
        let participants = self.participants.into_iter().map(read_participant);
        let genesis = Genesis {
            format_version: GENESIS_FORMAT_VERSION,
            development: self.development,
            genesis_time_ms: Timestamp(genesis_time_ms),
            parameters: self.parameters,
            zones: self.zones,
            participants: participants.collect::<Result<_>>()?,
            auditors: self.auditors.into_iter().map(read_auditor).collect::<Result<_>>()?,
            operators: self.operators.into_iter().map(read_auditor).collect::<Result<_>>()?,
            operator_threshold: self.operator_threshold,
            leaders: read_nodes(self.leaders)?,
            producers: read_nodes(self.producers)?,
            validators: read_nodes(self.validators)?,
            archives: read_nodes(self.archives)?,
            moved_nodes: Default::default(),
        };
        check_addresses(&genesis)?;
        Ok(Chain::new(genesis)?)
    }
}

/// Checks the syntax of the addresses, which the chain id and [`Chain::new`] leave out.
fn check_addresses(genesis: &Genesis) -> Result<()> {
    let mut known_addresses = HashSet::new();
    for (node, GenesisNode { address, api_url, .. }) in genesis.iter_nodes() {
        check_node_addresses(node, address, api_url)?;
        for value in [address, api_url] {
            ensure!(known_addresses.insert(value), "the address {value} of {node} appears twice");
        }
    }
    Ok(())
}

pub fn check_node_addresses(node: NodeId, address: &str, api_url: &str) -> Result<()> {
    let is_valid_address =
        address.parse::<Uri>().is_ok_and(|uri| uri.scheme().is_none() && uri.port().is_some());
    ensure!(is_valid_address, "address {address:?} of {node} is not host:port");
    let is_valid_url =
        api_url.parse::<Uri>().is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")));
    ensure!(is_valid_url, "api_url {api_url:?} of {node} is not an http or https URL");
    Ok(())
}
