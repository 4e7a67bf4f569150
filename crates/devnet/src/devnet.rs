//! An existing devnet directory, and the control of its processes.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use hinterland_node::{Fault, NodeConfig};
use hinterland_provisioning::files::{acquire_lock, read_json, replace_json};
use hinterland_provisioning::key_files::read_member_secret_key;
use hinterland_provisioning::layout::Layout;
use hinterland_types::{
    Authority, Chain, ChainId, Name, NodeId, Role, SignedTransaction, SigningKey, Token,
};
use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};

use crate::Placement;
use crate::process::{
    EXIT_TIMEOUT, check_startup, is_running, observe_nodes, send_signal, spawn_node, stop_nodes,
    wait_for_exit,
};

/// The nodes of a larger devnet save memory instead of CPU time.
const MAX_HUGE_PAGE_NODE_COUNT: usize = 32;

/// The content of `devnet.json`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Descriptor {
    pub format_version: u32,
    pub chain_id: ChainId,
    pub genesis_file: PathBuf,
    pub auditor_token: Token,
    pub nodes: Vec<DevnetNode>,
}

impl Descriptor {
    pub const FORMAT_VERSION: u32 = 1;

    pub fn load(layout: &Layout) -> Result<Self> {
        let descriptor: Self = read_json(&layout.descriptor_file())?;
        let (actual, expected) = (descriptor.format_version, Self::FORMAT_VERSION);
        ensure!(actual == expected, "devnet.json has format_version {actual}; expected {expected}");
        Ok(descriptor)
    }
}

/// One element of `nodes` in `devnet.json`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DevnetNode {
    pub name: NodeId,
    pub role: Role,
    /// The process that was started last, which may have exited.
    pub pid: Option<u32>,
    pub api_url: String,
    pub data_directory: PathBuf,
    pub config_file: PathBuf,
    pub log_file: PathBuf,
    /// The fault of the process that was started last.
    pub fault: Option<Fault>,
}

/// An opened devnet directory. Dropping it leaves the nodes running.
pub struct Devnet {
    pub(crate) layout: Layout,
    /// It is not stored, since a namespace lasts only as long as the process that created it.
    pub(crate) placement: Placement,
    pub(crate) descriptor: Descriptor,
    chain: Arc<Chain>,
}

impl Devnet {
    pub fn open(directory: &Path) -> Result<Self> {
        let layout = Layout::new(directory)?;
        let descriptor = Descriptor::load(&layout)?;
        let chain = Chain::from_validated(read_json(&layout.genesis_file())?, descriptor.chain_id)?;
        let chain = hinterland_trust::attach_trust_file(chain, &layout.genesis_file());
        Ok(Self { layout, placement: Placement::default(), descriptor, chain: Arc::new(chain) })
    }

    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    pub fn genesis_file(&self) -> &Path {
        &self.descriptor.genesis_file
    }

    pub fn key_directory(&self) -> PathBuf {
        self.layout.key_directory()
    }

    pub fn auditor_token(&self) -> &Token {
        &self.descriptor.auditor_token
    }

    /// The nodes as of the last read of `devnet.json`: leaders, producers, validators, archives.
    pub fn nodes(&self) -> &[DevnetNode] {
        &self.descriptor.nodes
    }

    pub fn find_node(&self, name: NodeId) -> Option<&DevnetNode> {
        self.nodes().iter().find(|node| node.name == name)
    }

    /// Reads the secret key of a participant, the agent or the auditor.
    pub fn read_member_key(&self, name: Name) -> Result<SigningKey> {
        read_member_secret_key(&self.layout.get_key_files(name).secret_file)
    }

    /// Signs with every key of the devnet that may belong to the authority of `signed`. A node
    /// drops the signatures of those who are not operators at present.
    pub fn sign_transaction(&self, signed: &mut SignedTransaction) -> Result<()> {
        let signers = match signed.transaction.action.get_authority() {
            Authority::Operators => self.list_possible_operators()?,
            Authority::Participant(name) => vec![name],
        };
        for signer in signers.into_iter().chain(signed.transaction.action.get_cosigner()) {
            signed.add_signature(&self.chain, signer, &self.read_member_key(signer)?);
        }
        Ok(())
    }

    /// Returns the names with a member's secret key file and no other role in the genesis file.
    pub fn list_possible_operators(&self) -> Result<Vec<Name>> {
        let directory = self.chain.genesis_directory();
        let mut names = Vec::new();
        for entry in fs::read_dir(self.key_directory())? {
            let file_name = entry?.file_name();
            let stem = file_name.to_str().and_then(|name| name.strip_suffix(".secret.json"));
            let name = stem.and_then(|stem| stem.parse().ok());
            names.extend(name.filter(|&name| {
                directory.find_signing_key(Authority::Operators, name).is_some()
                    || (directory.find_member_key(name).is_none()
                        && self.read_member_key(name).is_ok())
            }));
        }
        Ok(names)
    }

    /// Returns whether the process of `node` exists, paused or not. A zombie counts as stopped.
    pub fn is_running(&self, node: NodeId) -> Result<bool> {
        is_running(&self.layout, node)
    }

    /// Sends `signal` to the process of `node`. Returns false if the node is not running.
    pub fn signal_node(&self, node: NodeId, signal: Signal) -> Result<bool> {
        let _lock = acquire_lock(&self.layout.lock_file())?;
        send_signal(&self.layout, node, signal)
    }

    /// Launches stopped nodes as `executable run`, each with its fault, if any. It waits for nodes
    /// that were just killed. If some keep running, it launches the others and then fails.
    pub fn start_nodes(
        &mut self,
        executable: &Path,
        nodes: &[(NodeId, Option<Fault>)],
    ) -> Result<()> {
        for &(node, fault) in nodes {
            ensure!(self.find_node(node).is_some(), "{node} is not a node of this devnet");
            fault.map(|fault| fault.check_node(&self.chain, node)).transpose()?;
        }
        let names: Vec<NodeId> = nodes.iter().map(|&(name, _)| name).collect();
        wait_for_exit(&self.layout, &names, EXIT_TIMEOUT)?;
        let skipped_nodes = self.spawn_stopped_nodes(executable, nodes)?;
        ensure!(skipped_nodes.is_empty(), "these nodes are already running: {skipped_nodes:?}");

        let started_nodes = self.nodes().iter().filter(|node| names.contains(&node.name));
        let get_listener = |node: &DevnetNode| {
            Ok((node.name, NodeConfig::load(&node.config_file)?.peer_listen_address))
        };
        check_startup(&self.layout, &started_nodes.map(get_listener).collect::<Result<Vec<_>>>()?)
    }

    /// Fails with the end of its log if one of `nodes` exits within `duration`.
    pub fn observe_nodes(&self, nodes: &[NodeId], duration: Duration) -> Result<()> {
        observe_nodes(&self.layout, nodes, duration)
    }

    /// Spawns in the order of `devnet.json`, so that a validator finds its leaders and producers
    /// listening, and records the pids. Returns the nodes that were running already.
    fn spawn_stopped_nodes(
        &mut self,
        executable: &Path,
        nodes: &[(NodeId, Option<Fault>)],
    ) -> Result<Vec<NodeId>> {
        let _lock = acquire_lock(&self.layout.lock_file())?;
        self.descriptor = Descriptor::load(&self.layout)?;
        let mut skipped_nodes = Vec::new();
        let node_count = self.descriptor.nodes.len();
        let result = self.descriptor.nodes.iter_mut().try_for_each(|node| {
            match nodes.iter().find(|(name, _)| *name == node.name) {
                Some(&(name, _)) if is_running(&self.layout, name)? => skipped_nodes.push(name),
                Some(&(name, fault)) => {
                    let option = fault.map(|fault| format!("--fault={fault}").into());
                    let mut command = self.placement.create_command(name, executable);
                    if node_count > MAX_HUGE_PAGE_NODE_COUNT {
                        crate::disable_huge_pages(&mut command);
                    }
                    node.pid = Some(spawn_node(&self.layout, command, name, option)?);
                    node.fault = fault;
                }
                None => {}
            }
            anyhow::Ok(())
        });
        replace_json(&self.layout.descriptor_file(), &self.descriptor)?;
        result.map(|()| skipped_nodes)
    }

    /// Stops every node, paused or not, and waits until all have exited.
    pub fn stop_nodes(&self) -> Result<()> {
        let _lock = acquire_lock(&self.layout.lock_file())?;
        stop_nodes(&self.layout, self.nodes().iter().map(|node| node.name).collect())
    }
}
