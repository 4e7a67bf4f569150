//! The faults of a soak. One is in effect at a time, and the next waits for the recovery.

use std::fmt;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hinterland_devnet::{Devnet, DevnetNode, Health, Signal};
use hinterland_types::{Height, NodeId, NodeState, NodeStatus, Role, Timestamp};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use super::SoakOptions;
use crate::history::Window;
use crate::process::wait_until;

/// The time from the start of a segment to its fault.
const FAULT_DELAY: Duration = Duration::from_secs(3);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);
/// The number of final blocks that prove a validator's votes. Two may be under way without it.
const VOTED_BLOCK_COUNT: u64 = 3;

#[derive(Debug, Clone, Copy)]
pub enum SoakFault {
    Kill { node: NodeId, duration: Duration },
    Pause { node: NodeId, duration: Duration },
    EraseDisk { node: NodeId },
    KillAll,
}

impl SoakFault {
    /// A kill or a pause lasts for at most a quarter of the segment.
    pub fn draw(devnet: &Devnet, rng: &mut ChaCha8Rng, segment_s: u32) -> Self {
        let duration = Duration::from_millis(rng.random_range(..=u64::from(segment_s) * 250));
        match rng.random_range(0..8) {
            0..3 => Self::Kill { node: draw_node(devnet, rng, |_| true), duration },
            3..5 => Self::Pause { node: draw_node(devnet, rng, |_| true), duration },
            // The follower reads every block from an archive.
            5..7 => Self::EraseDisk { node: draw_node(devnet, rng, |role| role != Role::Archive) },
            _ => Self::KillAll,
        }
    }

    pub fn draw_join(devnet: &Devnet, rng: &mut ChaCha8Rng) -> Self {
        Self::EraseDisk { node: draw_node(devnet, rng, |role| role == Role::Validator) }
    }
}

fn draw_node(devnet: &Devnet, rng: &mut ChaCha8Rng, is_eligible: fn(Role) -> bool) -> NodeId {
    let nodes = devnet.nodes().iter().filter(|node| is_eligible(node.role));
    nodes.choose(rng).expect("the devnet has every role").name
}

impl fmt::Display for SoakFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Kill { node, duration } => write!(formatter, "kill {node} for {duration:.1?}"),
            Self::Pause { node, duration } => write!(formatter, "pause {node} for {duration:.1?}"),
            Self::EraseDisk { node } => write!(formatter, "erase {node}"),
            Self::KillAll => write!(formatter, "kill all"),
        }
    }
}

pub struct Injector<'a> {
    pub devnet: &'a mut Devnet,
    pub options: &'a SoakOptions,
    /// Gets the periods in which no node ran.
    pub outages: &'a mut Vec<Window>,
}

impl Injector<'_> {
    /// Returns the time from the end of the fault until its nodes are active. For a validator with
    /// an empty disk, it ends when blocks are final that needed its votes.
    pub fn inject_fault(&mut self, fault: SoakFault) -> Result<Duration> {
        self.sleep(FAULT_DELAY)?;
        let all_nodes: Vec<_> = self.devnet.nodes().iter().map(|node| node.name).collect();
        let start;
        match fault {
            SoakFault::Pause { node, duration } => {
                self.devnet.signal_node(node, Signal::SIGSTOP)?;
                self.sleep(duration)?;
                start = Instant::now();
                self.devnet.signal_node(node, Signal::SIGCONT)?;
            }
            SoakFault::Kill { node, duration } => {
                self.kill_nodes(&[node])?;
                self.sleep(duration)?;
                start = self.start_nodes(&[node])?;
            }
            SoakFault::EraseDisk { node } => {
                self.kill_nodes(&[node])?;
                fs::remove_dir_all(&self.get_node(node).data_directory)?;
                start = self.start_nodes(&[node])?;
            }
            SoakFault::KillAll => {
                let outage_start = Timestamp::now();
                self.kill_nodes(&all_nodes)?;
                self.outages.push(Window::new(outage_start, Timestamp::now()));
                start = self.start_nodes(&all_nodes)?;
            }
        }
        let statuses = all_nodes.iter().filter_map(|&node| self.get_status(node).transpose());
        let heights = statuses.map(|status| status.map(|status| status.finalized_height));
        let height = heights.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or_default();
        all_nodes.iter().try_for_each(|&node| self.wait_until_active(node, height))?;
        if let SoakFault::EraseDisk { node } = fault
            && node.role == Role::Validator
        {
            self.wait_for_votes(node)?;
        }
        Ok(start.elapsed())
    }

    /// Fails if a node has exited.
    pub fn check_processes(&self) -> Result<()> {
        for DevnetNode { name, log_file, .. } in self.devnet.nodes() {
            let is_running = self.devnet.is_running(*name)?;
            ensure!(is_running, "{name} has exited by itself; see {}", log_file.display());
        }
        Ok(())
    }

    /// Pauses another of the 4 validators, so that every quorum includes `validator`.
    fn wait_for_votes(&self, validator: NodeId) -> Result<()> {
        let other = NodeId::new(Role::Validator, u16::from(validator.index == 0));
        self.devnet.signal_node(other, Signal::SIGSTOP)?;
        let status = self.get_status(validator)?.context("the validator does not answer")?;
        self.wait_until_active(validator, Height(status.known_height.0 + VOTED_BLOCK_COUNT))?;
        self.devnet.signal_node(other, Signal::SIGCONT).map(drop)
    }

    fn wait_until_active(&self, node: NodeId, min_height: Height) -> Result<()> {
        let is_active =
            |s: NodeStatus| s.state == NodeState::Active && s.finalized_height >= min_height;
        let has_recovered = || {
            self.check_processes()?;
            Ok(self.get_status(node)?.is_some_and(is_active))
        };
        wait_until(RECOVERY_TIMEOUT, &self.options.is_interrupted, has_recovered)
            .with_context(|| format!("{node} is not active at height {min_height}"))
    }

    fn get_node(&self, node: NodeId) -> &DevnetNode {
        self.devnet.find_node(node).expect("a fault names a node of the devnet")
    }

    fn get_status(&self, node: NodeId) -> Result<Option<NodeStatus>> {
        Ok(match self.devnet.probe_nodes(&[self.get_node(node)])?.pop() {
            Some(Health::Serving(status)) => Some(status),
            _ => None,
        })
    }

    fn kill_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        for &node in nodes {
            self.devnet.signal_node(node, Signal::SIGKILL)?;
        }
        nodes.iter().try_for_each(|&node| {
            let has_exited = || Ok(!self.devnet.is_running(node)?);
            wait_until(RECOVERY_TIMEOUT, &self.options.is_interrupted, has_exited)
        })
    }

    /// Returns the time at which it was called.
    fn start_nodes(&mut self, nodes: &[NodeId]) -> Result<Instant> {
        let start = Instant::now();
        let launches = nodes.iter().map(|&node| (node, None));
        self.devnet.start_nodes(&self.options.executable, &Vec::from_iter(launches))?;
        Ok(start)
    }

    fn sleep(&self, duration: Duration) -> Result<()> {
        let start = Instant::now();
        wait_until(Duration::MAX, &self.options.is_interrupted, || Ok(start.elapsed() >= duration))
    }
}
