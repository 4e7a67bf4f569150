//! The nodes of one host directory, run as background processes without a service manager.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hinterland_node::{NodeConfig, init_node_with_chain};
use hinterland_provisioning::files::{acquire_lock, read_json};
use hinterland_provisioning::layout::{Layout, list_configured_nodes};
use hinterland_types::{Chain, Genesis, NodeId, Parameters};

use crate::process::{
    STARTUP_OBSERVATION_TIME, check_running, find_unresponsive_node, is_running, observe_nodes,
    spawn_node, stop_nodes, wait_for_response, wait_for_responses,
};

/// How long a node may take to load its data directory.
const LOAD_TIMEOUT: Duration = Duration::from_mins(10);
/// A node whose API does not respond within this time is paused, and not loading.
const API_TIMEOUT: Duration = Duration::from_secs(5);
/// A validator's wait for epoch proofs and its recovery, which precede its first vote, in network delays.
const STARTUP_DELAY_COUNT: u32 = 15;

/// A selection of the nodes in a host directory. Dropping it leaves the nodes running.
pub struct Host {
    layout: Layout,
    configs: BTreeMap<NodeId, NodeConfig>,
}

impl Host {
    /// Selects `nodes`, or every node if that is empty. With a `data_root`, a node's data directory
    /// is `data_root/NODE`, whatever its configuration says.
    pub fn open(directory: &Path, nodes: &[NodeId], data_root: Option<&Path>) -> Result<Self> {
        let layout = Layout::new(directory)?;
        let nodes = if nodes.is_empty() { &list_configured_nodes(&layout)? } else { nodes };
        let mut configs = BTreeMap::new();
        for &node in nodes {
            let mut config = NodeConfig::load(&layout.get_config_file(node))?;
            if let Some(data_root) = data_root {
                config.data_directory = data_root.join(node.to_string());
            }
            configs.insert(node, config);
        }
        Ok(Self { layout, configs })
    }

    pub fn into_configs(self) -> Vec<NodeConfig> {
        self.configs.into_values().collect()
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.configs.keys().copied().collect()
    }

    /// Creates the data directories. See [`init_node_with_chain`].
    pub fn init_nodes(&self) -> Result<()> {
        let chain = Chain::new(read_json(&self.layout.genesis_file())?)?;
        self.configs.values().try_for_each(|config| Ok(init_node_with_chain(config, &chain)?))
    }

    /// Launches the stopped nodes as `executable run`, and returns them. If one cannot start, it
    /// launches the others and then fails.
    pub fn start_nodes(&self, executable: &Path) -> Result<Vec<NodeId>> {
        let lock = self.lock_processes()?;
        // A process that has been killed holds its lock until it has exited, and does not respond.
        let addresses =
            self.configs.iter().map(|(&node, config)| (node, config.peer_listen_address));
        wait_for_responses(&self.layout, &Vec::from_iter(addresses))?;
        let mut listeners = Vec::new();
        let mut running_listeners = Vec::new();
        let mut failures = Vec::new();
        for (&node, config) in &self.configs {
            if !is_running(&self.layout, node)? {
                // Another process on this address would respond in place of the node.
                let address = config.peer_listen_address;
                match TcpListener::bind(address) {
                    Ok(_) => listeners.push((node, address)),
                    Err(error) => failures.push(format!(
                        "{node} cannot listen on peer_listen_address {address}: {error}"
                    )),
                }
            } else if wait_for_response(&config.api_listen_address, API_TIMEOUT).is_ok() {
                running_listeners.push((node, config.peer_listen_address));
            }
        }
        for &(node, _) in &listeners {
            let mut option = OsString::from("--data-directory=");
            option.push(&self.configs[&node].data_directory);
            spawn_node(&self.layout, Command::new(executable), node, Some(option))?;
        }
        // `host stop` must not wait for the loading.
        drop(lock);
        let nodes = Vec::from_iter(listeners.iter().map(|&(node, _)| node));
        let result = self
            .wait_for_loading(&[listeners, running_listeners].concat())
            .and_then(|()| observe_nodes(&self.layout, &nodes, self.compute_observation_time()?));
        failures.extend(result.err().map(|error| format!("{error:#}")));
        ensure!(failures.is_empty(), "{}", failures.join("; "));
        Ok(nodes)
    }

    fn wait_for_loading(&self, listeners: &[(NodeId, SocketAddr)]) -> Result<()> {
        if let Some(node) = find_unresponsive_node(&self.layout, listeners, LOAD_TIMEOUT)? {
            bail!(
                "{node} has not loaded its data directory within {LOAD_TIMEOUT:?}, and keeps running"
            );
        }
        listeners.iter().try_for_each(|&(node, _)| check_running(&self.layout, node))
    }

    fn compute_observation_time(&self) -> Result<Duration> {
        let genesis: Genesis = read_json(&self.layout.genesis_file())?;
        let minima_ms = self.configs.values().filter_map(|config| config.min_network_delay_ms);
        let delay =
            Duration::from_millis(minima_ms.fold(genesis.parameters.network_delay_ms, u64::max));
        let excess = delay.saturating_sub(Parameters::default().network_delay());
        Ok(STARTUP_OBSERVATION_TIME + STARTUP_DELAY_COUNT * excess)
    }

    /// Stops the nodes, and waits until all have exited.
    pub fn stop_nodes(&self) -> Result<()> {
        let _lock = self.lock_processes()?;
        stop_nodes(&self.layout, self.list_nodes())
    }

    /// Only starting and stopping write to the host directory, which is read-only under systemd.
    fn lock_processes(&self) -> Result<File> {
        self.layout.create_subdirectories(&["logs", "run"])?;
        acquire_lock(&self.layout.lock_file())
    }
}
