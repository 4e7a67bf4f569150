//! Creates a devnet directory with the code behind `keygen`, `genesis` and `init`.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use hinterland_node::{HistoryConfig, NodeConfig, init_node_with_chain};
use hinterland_provisioning::files::{
    PUBLIC_MODE, acquire_lock, create_directory, create_json, replace_json,
};
use hinterland_provisioning::key_files::read_member_secret_key;
use hinterland_provisioning::layout::Layout;
use hinterland_provisioning::manifest::{Manifest, NodeEntry};
use hinterland_types::{
    Amount, Chain, MAX_DEVELOPMENT_AUDITOR_TOKEN_LIFETIME, NodeId, Parameters, Regions, Role,
    Timestamp, Token,
};
use rayon::prelude::*;

use crate::devnet::Descriptor;
use crate::ports::reserve_addresses_from;
use crate::{AUDITOR_NAME, Devnet, DevnetNode, Placement};

/// The number of nodes that can share a core with the default `network_delay_ms`.
const MAX_NODES_PER_CORE: u32 = 32;
/// About the CPU time that a node takes for one round: it verifies a certificate, signs and syncs.
const ROUND_TIME_PER_NODE: Duration = Duration::from_millis(15);
/// Above the CPU time that a node takes to start, connect and recover.
const START_TIME_PER_NODE: Duration = Duration::from_millis(400);
const MAX_NETWORK_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug, Clone)]
pub struct DevnetOptions {
    pub validator_count: u16,
    pub producer_count: u16,
    pub leader_count: u16,
    pub archive_count: u16,
    /// The number of participants besides the agent.
    pub participant_count: u16,
    pub credit_limit: Amount,
    pub parameters: Parameters,
    /// The time from creation to genesis, before which no timeout ends a term.
    pub genesis_delay: Duration,
    /// Moves genesis into the past, for a chain whose first blocks are built offline.
    pub genesis_age: Duration,
    pub regions: Regions,
    pub placement: Placement,
    /// The first of two consecutive ports per node. The default is any free ports.
    pub first_port: Option<u16>,
}

impl Default for DevnetOptions {
    fn default() -> Self {
        Self {
            validator_count: 100,
            producer_count: 7,
            leader_count: 3,
            archive_count: 0,
            participant_count: 40,
            credit_limit: hinterland_provisioning::test_members::get_default_credit_limit(),
            parameters: Parameters::default(),
            genesis_delay: Duration::ZERO,
            genesis_age: Duration::ZERO,
            regions: Regions::default(),
            placement: Placement::default(),
            first_port: None,
        }
    }
}

impl DevnetOptions {
    /// Allows for the time that a node waits for one of `core_count` cores, if they are too few.
    /// Otherwise every term would end before it has a final block. Returns whether they are.
    pub fn adapt_to_cores(&mut self, core_count: usize) -> bool {
        let nodes_per_core = self.list_nodes().len().div_ceil(core_count) as u32;
        let excess_count = nodes_per_core.saturating_sub(MAX_NODES_PER_CORE);
        if excess_count > 0 {
            let delay = self.parameters.network_delay() + ROUND_TIME_PER_NODE * excess_count;
            self.parameters.network_delay_ms = delay.min(MAX_NETWORK_DELAY).as_millis() as u64;
            self.genesis_delay = START_TIME_PER_NODE * nodes_per_core;
        }
        excess_count > 0
    }

    /// Lists the leaders, producers, validators and archives, in that order.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let counts =
            [self.leader_count, self.producer_count, self.validator_count, self.archive_count];
        let list_role = |(role, count)| (0..count).map(move |index| NodeId::new(role, index));
        Role::ALL.into_iter().zip(counts).flat_map(list_role).collect()
    }
}

pub(crate) struct Listeners {
    pub peer_address: SocketAddr,
    pub api_address: SocketAddr,
}

impl Devnet {
    /// Creates the keys, the genesis file and the initialised data directories. No node runs yet.
    pub fn create(directory: &Path, options: &DevnetOptions) -> Result<Self> {
        create_directory(directory)?;
        let layout = Layout::new(directory)?;
        let _lock = acquire_lock(&layout.lock_file())?;
        ensure!(
            !layout.genesis_file().exists() && !layout.descriptor_file().exists(),
            "{} already holds a devnet; use `devnet start` to restart its nodes, or \
             `devnet down` and then delete the directory",
            directory.display()
        );
        layout.create_subdirectories(&["config", "data", "keys", "logs", "run"])?;

        let nodes = options.list_nodes();
        let addresses =
            reserve_addresses_from(&layout.lock_file(), options.first_port, 2 * nodes.len())?;
        let listeners = nodes
            .into_iter()
            .zip(addresses.as_chunks().0)
            .map(|(node, &pair)| (node, Listeners::new(options.placement.get_address(node), pair)));
        let listeners: BTreeMap<NodeId, Listeners> = listeners.collect();

        let manifest = generate_manifest(&layout, options, &listeners)?;
        let chain = manifest.assemble_chain(&layout.directory)?;
        create_json(&layout.genesis_file(), chain.genesis(), PUBLIC_MODE)?;
        let nodes = listeners.par_iter();
        let nodes = nodes.map(|(&node, listeners)| {
            init_node(&layout, &chain, node, listeners, &options.regions)
        });
        let descriptor = Descriptor {
            format_version: Descriptor::FORMAT_VERSION,
            chain_id: chain.id(),
            genesis_file: layout.genesis_file(),
            auditor_token: sign_auditor_token(&layout, &chain)?,
            nodes: nodes.collect::<Result<_>>()?,
        };
        replace_json(&layout.descriptor_file(), &descriptor)?;
        let mut devnet = Self::open(directory)?;
        devnet.placement = options.placement.clone();
        Ok(devnet)
    }
}

/// Generates every key file, and returns the manifest that lists the public ones.
fn generate_manifest(
    layout: &Layout,
    options: &DevnetOptions,
    listeners: &BTreeMap<NodeId, Listeners>,
) -> Result<Manifest> {
    let parameters = options.parameters.clone();
    let mut manifest = Manifest { development: true, parameters, ..Manifest::default() };
    manifest.generate_members(layout, options.participant_count, options.credit_limit)?;
    let generate_keys = |node: &NodeId| layout.get_key_files(node).generate_node_keys(node.role);
    listeners.par_iter().try_for_each(|(node, _)| generate_keys(node))?;
    for (node, listeners) in listeners {
        let entry = NodeEntry {
            public_key_file: layout.get_key_files(node).public_file,
            address: listeners.peer_address.to_string(),
            api_url: listeners.format_api_url(),
        };
        manifest.add_node(node.role, entry);
    }
    manifest.genesis_time =
        Some(jiff::Timestamp::now() + options.genesis_delay - options.genesis_age);
    Ok(manifest)
}

impl Listeners {
    /// Takes the ports of `reserved_addresses`.
    pub fn new(ip: Ipv4Addr, reserved_addresses: [SocketAddr; 2]) -> Self {
        let [peer_address, api_address] =
            reserved_addresses.map(|address| (ip, address.port()).into());
        Self { peer_address, api_address }
    }

    fn format_api_url(&self) -> String {
        format!("http://{}", self.api_address)
    }
}

pub(crate) fn init_node(
    layout: &Layout,
    chain: &Chain,
    node: NodeId,
    listeners: &Listeners,
    regions: &Regions,
) -> Result<DevnetNode> {
    let config = NodeConfig {
        node,
        genesis_file: layout.genesis_file(),
        chain_id: chain.id(),
        key_file: layout.get_key_files(node).secret_file,
        epoch_floor_file: None,
        release_directory: None,
        trust_file: None,
        min_network_delay_ms: None,
        data_directory: layout.get_data_directory(node),
        peer_listen_address: listeners.peer_address,
        api_listen_address: listeners.api_address,
        fault: None,
        api_tls: None,
        history: HistoryConfig::with_all_archives(chain, node),
        regions: regions.clone(),
    };
    config.save(&layout.get_config_file(node))?;
    init_node_with_chain(&config, chain)?;
    Ok(DevnetNode {
        name: node,
        role: node.role,
        pid: None,
        api_url: listeners.format_api_url(),
        data_directory: config.data_directory,
        config_file: layout.get_config_file(node),
        log_file: layout.get_log_file(node),
        fault: None,
    })
}

fn sign_auditor_token(layout: &Layout, chain: &Chain) -> Result<Token> {
    let key = read_member_secret_key(&layout.get_key_files(AUDITOR_NAME).secret_file)?;
    Ok(Token::sign(
        chain,
        &key,
        AUDITOR_NAME.parse()?,
        Timestamp::now() + MAX_DEVELOPMENT_AUDITOR_TOKEN_LIFETIME,
    ))
}

#[cfg(test)]
mod tests;
