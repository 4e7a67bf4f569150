//! The devnet of one scenario, and the operations on its processes and disks.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hinterland_devnet::{AUDITOR_NAME, Devnet, DevnetNode, DevnetOptions, Fault, Health, Signal};
use hinterland_node::{HistoryConfig, NodeConfig};
use hinterland_types::api::NodeState;
use hinterland_types::{NodeId, Role};
use nix::sys::signal::SigSet;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use sysinfo::{ProcessesToUpdate, System};

use super::damage::damage_disk;
use super::operator::Operator;
use super::relay::Relays;
use super::{DEVNET_DIRECTORY, Options, wait_until};
use crate::history::TRANSACTIONS_DIRECTORY;
use crate::scenario::{Blocked, Damage, Nodes, Scenario};

const LAUNCH_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_TIMEOUT: Duration = Duration::from_secs(20);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// How much the log may grow after `fill_disks`. It is less than one block under load.
const FREE_BYTES: u64 = 5_000;

/// Dropping this stops the nodes.
pub struct Cluster<'a> {
    pub devnet: Devnet,
    pub operator: Operator,
    options: &'a Options,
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
        let (parameters, archive_count) = (scenario.parameters.clone(), scenario.archive_count);
        let devnet_options = DevnetOptions { parameters, archive_count, ..options.devnet.clone() };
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
        let relays = (!scenario.isolated_nodes.is_empty())
            .then(|| Relays::insert(&devnet, &scenario.isolated_nodes, &directory.canonicalize()?))
            .transpose()?;
        let mut cluster =
            Self { devnet, operator, options, relays, stopped_nodes: BTreeSet::new() };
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

    fn get_copy_directory(&self, node: NodeId) -> PathBuf {
        self.get_node(node).data_directory.with_added_extension("old")
    }

    pub fn save_disk(&self, node: NodeId) -> Result<()> {
        let source = &self.get_node(node).data_directory;
        let status =
            Command::new("cp").arg("-R").arg(source).arg(self.get_copy_directory(node)).status()?;
        ensure!(status.success(), "cannot copy {}: {status}", source.display());
        Ok(())
    }

    pub fn erase_disk(&self, node: NodeId) -> Result<()> {
        Ok(fs::remove_dir_all(&self.get_node(node).data_directory)?)
    }

    pub fn restore_disk(&self, node: NodeId) -> Result<()> {
        self.erase_disk(node)?;
        Ok(fs::rename(self.get_copy_directory(node), &self.get_node(node).data_directory)?)
    }

    pub fn damage_disks(&self, nodes: &[NodeId], damage: Damage) -> Result<()> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.options.seed);
        let first_case_index = usize::from(self.options.seed as u16);
        nodes.iter().zip(first_case_index..).try_for_each(|(&node, case_index)| {
            damage_disk(&self.get_node(node).data_directory, damage, case_index, &mut rng)
                .with_context(|| format!("cannot damage the disk of {node}"))
        })
    }

    pub fn expect_log(&self, nodes: &[NodeId], text: &str) -> Result<()> {
        let logs = nodes.iter().map(|&node| fs::read_to_string(&self.get_node(node).log_file));
        let logs = logs.collect::<Result<Vec<_>, _>>()?;
        ensure!(logs.iter().any(|log| log.contains(text)), "no node has logged {text:?}");
        Ok(())
    }

    pub fn replay_chain(&self) -> Result<()> {
        let directory = self.devnet.genesis_file().parent().context("the path has no parent")?;
        let run_command = |arguments: &[&str]| {
            let mut command = Command::new(self.options.executable.canonicalize()?);
            let output = command.arg("audit").args(arguments).current_dir(directory).output()?;
            ensure!(output.status.success(), "audit {arguments:?} has failed: {output:?}");
            Ok(())
        };
        run_command(&["export", "--dir", ".", "--as", AUDITOR_NAME, "--output", "chain.bin"])?;
        run_command(&["replay", "--genesis", "genesis.json", "chain.bin"])?;
        Ok(fs::remove_file(directory.join("chain.bin"))?)
    }

    /// Limits the size of each node's files to just above that of its largest one.
    pub fn fill_disks(&mut self, nodes: &[NodeId]) -> Result<()> {
        for &node in nodes {
            let DevnetNode { pid, data_directory, .. } = self.get_node(node);
            let limit = Some(find_largest_file_size(data_directory)? + FREE_BYTES);
            let pid = pid.and_then(|pid| Pid::from_raw(pid as i32));
            let pid = pid.with_context(|| format!("{node} has no pid"))?;
            prlimit(Some(pid), Resource::Fsize, Rlimit { current: limit, maximum: limit })?;
        }
        // The writes end once the quorum or every producer has exited.
        let filter_role =
            |role: Role| -> Nodes { nodes.iter().copied().filter(|n| n.role == role).collect() };
        let (validators, producers) = (filter_role(Role::Validator), filter_role(Role::Producer));
        let expected_count = validators.len().min(self.devnet.chain().fault_threshold() + 1);
        let have_writes_ended = || {
            Ok(self.count_exited_nodes(&validators) >= expected_count
                || self.count_exited_nodes(&producers) == producers.len())
        };
        wait_until(EXIT_TIMEOUT, &self.options.is_interrupted, have_writes_ended)
            .context("neither the quorum nor every producer has exited")?;
        if self.count_exited_nodes(&validators) < expected_count {
            // A restarted producer has no limit, so the validators get a block to write.
            self.start_nodes(&producers, &[])?;
        }
        let have_exited = || Ok(self.count_exited_nodes(&validators) >= expected_count);
        wait_until(EXIT_TIMEOUT, &self.options.is_interrupted, have_exited)
            .with_context(|| format!("fewer than {expected_count} validators have exited"))?;
        self.kill_nodes(nodes)
    }

    fn count_exited_nodes(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|&&node| matches!(self.devnet.is_running(node), Ok(false))).count()
    }

    /// Returns the resident bytes of each running node.
    pub fn sample_memory(&self) -> Result<BTreeMap<NodeId, u64>> {
        let nodes = self.devnet.nodes().iter().filter(|n| !self.stopped_nodes.contains(&n.name));
        let (names, pids): (Nodes, Vec<_>) =
            nodes.filter_map(|node| Some((node.name, sysinfo::Pid::from_u32(node.pid?)))).unzip();
        let mut system = System::new()?;
        system.refresh_processes(ProcessesToUpdate::Some(&pids), false);
        let get_memory = |(name, pid)| Some((name, system.process(pid)?.memory()));
        Ok(names.into_iter().zip(pids).filter_map(get_memory).collect())
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.devnet.stop_nodes() {
            eprintln!("cannot stop the devnet: {error:#}");
        }
    }
}

fn find_largest_file_size(path: &Path) -> Result<u64> {
    if !path.is_dir() {
        // A running node may have deleted the file.
        return Ok(path.metadata().map_or(0, |metadata| metadata.len()));
    }
    path.read_dir()?
        .try_fold(0, |size, entry| Ok(find_largest_file_size(&entry?.path())?.max(size)))
}
