//! Prepares the nodes of a devnet for a change of the node set.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hinterland_node::{HistoryConfig, NodeConfig};
use hinterland_provisioning::files::{
    SECRET_MODE, acquire_lock, create_json, read_json, replace_json,
};
use hinterland_types::{NodeId, NodeKeys, NodeUpdate};

use crate::Devnet;
use crate::create::{Listeners, init_node};
use crate::devnet::Descriptor;
use crate::ports::reserve_addresses;
use crate::process::wait_for_exit;

/// How long a process may keep its files after SIGKILL.
const KILL_TIME: Duration = Duration::from_millis(250);

impl Devnet {
    /// Creates and starts a node, which waits until a change adds it. It takes the first node's
    /// settings for checkpoints, snapshots and retention.
    pub fn prepare_addition(&mut self, executable: &Path, node: NodeId) -> Result<NodeUpdate> {
        ensure!(self.find_node(node).is_none(), "{node} is or was a node of this devnet");
        let key_files = self.layout.get_key_files(node);
        key_files.generate_node_keys(node.role)?;
        let addresses = reserve_addresses(&key_files.public_file, 2)?;
        let listeners =
            Listeners::new(self.placement.get_address(node), [addresses[0], addresses[1]]);
        // Every node needs the same table, so the new node has no region.
        let NodeConfig { regions, history, .. } = NodeConfig::load(&self.nodes()[0].config_file)?;
        let entry = init_node(&self.layout, self.chain(), node, &listeners, &regions)?;
        let mut config = NodeConfig::load(&entry.config_file)?;
        config.history =
            HistoryConfig { archives: config.history.archives, object_store: None, ..history };
        config.save(&entry.config_file)?;
        {
            let _lock = acquire_lock(&self.layout.lock_file())?;
            let mut descriptor = Descriptor::load(&self.layout)?;
            descriptor.nodes.push(entry);
            descriptor.nodes.sort_by_key(|node| node.name);
            replace_json(&self.layout.descriptor_file(), &descriptor)?;
            self.descriptor = descriptor;
        }
        self.start_nodes(executable, &[(node, None)])?;
        self.create_update(node, &key_files.secret_file)
    }

    /// Stages new keys beside those of a running node, unless some are staged.
    pub fn prepare_rekeying(&self, node: NodeId) -> Result<NodeUpdate> {
        ensure!(self.find_node(node).is_some(), "{node} is not a node of this devnet");
        let path = self.layout.get_key_files(node).secret_file.with_added_extension("next");
        if !fs::exists(&path)? {
            create_json(&path, &NodeKeys::generate(node.role), SECRET_MODE)?;
        }
        self.create_update(node, &path)
    }

    /// Returns those of `nodes` that do not run, or that were just killed. A change cannot wait for them.
    pub fn list_stopped_nodes(&self, nodes: &[NodeId]) -> Result<Vec<NodeId>> {
        let running_nodes = wait_for_exit(&self.layout, nodes, KILL_TIME)?;
        Ok(nodes.iter().filter(|node| !running_nodes.contains(node)).copied().collect())
    }

    fn create_update(&self, node: NodeId, secret_file: &Path) -> Result<NodeUpdate> {
        let entry = self.find_node(node).context("the node is not in devnet.json")?;
        let address = NodeConfig::load(&entry.config_file)?.peer_listen_address.to_string();
        let keys = read_json::<NodeKeys>(secret_file)?.public_keys();
        Ok(NodeUpdate { node, address, api_url: entry.api_url.clone(), keys })
    }
}
