//! The devnet of one scenario: its launch, and the control of its processes and connections.

mod disks;
mod inspection;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hinterland_devnet::{Devnet, DevnetNode, DevnetOptions, Fault, Health, Signal};
use hinterland_node::{HistoryConfig, NodeConfig};
use hinterland_types::{NodeId, NodeState};
use nix::sys::signal::SigSet;

use super::operator::Operator;
use super::relay::Relays;
use super::{DEVNET_DIRECTORY, Options};
use crate::history::TRANSACTIONS_DIRECTORY;
use crate::network::Network;
use crate::process::wait_until;
use crate::scenario::{Blocked, Nodes, Scenario};

const LAUNCH_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_TIMEOUT: Duration = Duration::from_secs(20);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping this stops the nodes.
pub struct Cluster<'a> {
    pub devnet: Devnet,
    pub operator: Operator,
    options: &'a Options,
    pub network: Option<Network>,
    isolated_nodes: Nodes,
    /// They partition the nodes on loopback.
    relays: Option<Relays>,
    /// The nodes that a step has stopped and none has started again.
    stopped_nodes: BTreeSet<NodeId>,
}

impl<'a> Cluster<'a> {
    pub fn launch(
        history_directory: &Path,
        scenario: &Scenario,
        options: &'a Options,
    ) -> Result<Self> {
        // The nodes inherit the mask, so a write beyond RLIMIT_FSIZE fails instead of killing them.
        SigSet::from(Signal::SIGXFSZ).thread_block()?;
        let directory = history_directory.join(DEVNET_DIRECTORY);
        let parameters = scenario.parameters.clone();
        let archive_count = scenario.archive_count;
        let regions = scenario.regions.clone();
        let mut devnet_options =
            DevnetOptions { parameters, archive_count, regions, ..options.devnet.clone() };
        let nodes = devnet_options.list_nodes().into_iter().chain(scenario.iter_added_nodes());
        let network =
            options.network.map(|profile| Network::start(profile, nodes.collect())).transpose()?;
        if let Some(network) = &network {
            devnet_options.regions = network.profile.create_regions(network.nodes());
            devnet_options.placement = network.placement.clone();
        }
        let devnet = Devnet::create(&directory, &devnet_options)?;
        if let Some(history) = &scenario.history {
            for DevnetNode { config_file, .. } in devnet.nodes() {
                let mut config = NodeConfig::load(config_file)?;
                config.history =
                    HistoryConfig { archives: config.history.archives, ..history.clone() };
                config.save(config_file)?;
            }
        }
        let operator = Operator::new(history_directory.join(TRANSACTIONS_DIRECTORY));
        let isolated_nodes = scenario.isolated_nodes.clone();
        let relays = (network.is_none() && !isolated_nodes.is_empty())
            .then(|| Relays::insert(&devnet, &isolated_nodes, &directory.canonicalize()?))
            .transpose()?;
        let mut cluster = Self {
            devnet,
            operator,
            options,
            network,
            isolated_nodes,
            relays,
            stopped_nodes: BTreeSet::new(),
        };
        let faults = scenario.faults.iter().copied().collect();
        let Options { executable, is_interrupted, .. } = options;
        cluster.devnet.launch_cluster(executable, &faults, LAUNCH_TIMEOUT, is_interrupted)?;
        Ok(cluster)
    }

    fn get_node(&self, node: NodeId) -> &DevnetNode {
        self.devnet.find_node(node).expect("a scenario names only nodes of its topology")
    }

    pub fn signal_nodes(&self, nodes: &[NodeId], signal: Signal) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.devnet.signal_node(node, signal).map(drop))
    }

    /// Fails if a node has exited that no step has stopped.
    pub fn check_processes(&self) -> Result<()> {
        for DevnetNode { name, log_file, .. } in self.devnet.nodes() {
            let is_expected = self.stopped_nodes.contains(name) || self.devnet.is_running(*name)?;
            ensure!(is_expected, "{name} has exited by itself; see {}", log_file.display());
        }
        Ok(())
    }

    pub fn kill_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.signal_nodes(nodes, Signal::SIGKILL)?;
        for &node in nodes {
            let has_exited = || Ok(!self.devnet.is_running(node)?);
            wait_until(EXIT_TIMEOUT, &self.options.is_interrupted, has_exited)
                .with_context(|| format!("{node} has not exited"))?;
            self.stopped_nodes.insert(node);
        }
        Ok(())
    }

    pub fn start_nodes(&mut self, nodes: &[NodeId], faults: &[(NodeId, Fault)]) -> Result<()> {
        let faults: BTreeMap<_, _> = faults.iter().copied().collect();
        let launches: Vec<_> =
            nodes.iter().map(|node| (*node, faults.get(node).copied())).collect();
        self.stopped_nodes.retain(|node| !nodes.contains(node));
        self.devnet.start_nodes(&self.options.executable, &launches)
    }

    pub fn wait_until_active(&self, nodes: &[NodeId]) -> Result<()> {
        for &node in nodes {
            let is_active = || {
                let healths = self.devnet.probe_nodes(&[self.get_node(node)])?;
                Ok(matches!(&healths[..], [Health::Serving(s)] if s.state == NodeState::Active))
            };
            wait_until(CATCH_UP_TIMEOUT, &self.options.is_interrupted, is_active)
                .with_context(|| format!("{node} has not become active"))?;
        }
        Ok(())
    }

    pub fn set_partition(&self, blocked: Blocked) {
        self.network
            .iter()
            .for_each(|network| network.set_partition(&self.isolated_nodes, blocked));
        self.relays.iter().for_each(|relays| relays.set_blocked(blocked));
    }

    /// Makes every node run, honestly and connected. Returns whether it had to kill some.
    pub fn remove_faults(&mut self) -> Result<bool> {
        self.set_partition(Blocked::default());
        let nodes = self.devnet.nodes().iter();
        self.signal_nodes(
            &nodes.clone().map(|node| node.name).collect::<Nodes>(),
            Signal::SIGCONT,
        )?;
        let faulty_nodes: Nodes = nodes.filter(|n| n.fault.is_some()).map(|n| n.name).collect();
        self.kill_nodes(&faulty_nodes)?;
        self.start_nodes(&Nodes::from_iter(self.stopped_nodes.iter().copied()), &[])?;
        Ok(!faulty_nodes.is_empty())
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.devnet.stop_nodes() {
            eprintln!("cannot stop the devnet: {error:#}");
        }
    }
}
