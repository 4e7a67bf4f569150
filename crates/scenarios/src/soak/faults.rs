//! The faults, bursts and changes of a soak. One is in effect at a time, and the next waits for the recovery.

use std::fmt;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hinterland_devnet::{Devnet, DevnetNode, Health, Signal};
use hinterland_types::{Height, NodeId, NodeState, NodeStatus, Role, Timestamp};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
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
    Kill {
        node: NodeId,
        duration: Duration,
    },
    Pause {
        node: NodeId,
        duration: Duration,
    },
    EraseDisk {
        node: NodeId,
    },
    KillAll,
    /// The segment has a multiple of the rate, in large batches between two members.
    Burst,
    Rekey {
        node: NodeId,
    },
    /// Adds a new validator, and removes it once it is active.
    AddAndRemove {
        node: NodeId,
    },
    /// Switches every node to [`SoakOptions::next_executable`].
    Upgrade,
}

impl SoakFault {
    /// Returns the fault with `index`. Each eight in a row have every kind, in the same order. A kill or a
    /// pause lasts for at most a quarter of the segment.
    pub fn draw(members: &[NodeId], rng: &mut ChaCha8Rng, segment_s: u32, index: u64) -> Self {
        let duration = Duration::from_millis(rng.random_range(..=u64::from(segment_s) * 250));
        let node = *members.choose(rng).expect("the devnet has nodes");
        match index % 8 {
            0 | 5 => Self::Kill { node, duration },
            1 => Self::Burst,
            2 => Self::Rekey { node },
            3 => Self::EraseDisk { node },
            4 => Self::Pause { node, duration },
            6 => Self::AddAndRemove { node: NodeId::new(Role::Validator, index as u16) },
            _ => Self::KillAll,
        }
    }

    pub fn draw_join(members: &[NodeId], rng: &mut ChaCha8Rng) -> Self {
        let validators = members.iter().filter(|node| node.role == Role::Validator);
        Self::EraseDisk { node: *validators.choose(rng).expect("the devnet has validators") }
    }
}

impl fmt::Display for SoakFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Kill { node, duration } => write!(formatter, "kill {node} for {duration:.1?}"),
            Self::Pause { node, duration } => write!(formatter, "pause {node} for {duration:.1?}"),
            Self::EraseDisk { node } => write!(formatter, "erase {node}"),
            Self::KillAll => write!(formatter, "kill all"),
            Self::Burst => write!(formatter, "burst"),
            Self::Rekey { node } => write!(formatter, "rekey {node}"),
            Self::AddAndRemove { node } => write!(formatter, "add and remove {node}"),
            Self::Upgrade => write!(formatter, "upgrade"),
        }
    }
}

pub struct Injector<'a> {
    pub devnet: &'a mut Devnet,
    pub devnet_directory: &'a Path,
    /// The nodes of the first epoch, which stay in every later one.
    pub members: &'a [NodeId],
    pub options: &'a SoakOptions,
    /// The binary of the active release, which runs the operators' commands and the added nodes.
    pub active_executable: &'a Path,
    /// Gets the periods in which no node ran.
    pub outages: &'a mut Vec<Window>,
}

impl Injector<'_> {
    /// Returns the time from the end of the fault until its nodes are active. For a validator with
    /// an empty disk, it ends when blocks are final that needed its votes.
    pub fn inject_fault(&mut self, fault: SoakFault) -> Result<Duration> {
        self.sleep(FAULT_DELAY)?;
        let (all_nodes, mut start) = (self.members, Instant::now());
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
                self.kill_nodes(all_nodes)?;
                self.outages.push(Window::new(outage_start, Timestamp::now()));
                start = self.start_nodes(all_nodes)?;
            }
            SoakFault::Burst => {}
            SoakFault::Rekey { node } => self.change_nodes("--rekey", node)?,
            SoakFault::AddAndRemove { node } => {
                self.change_nodes("--add", node)?;
                self.wait_until_active(node, Height(0))?;
                self.change_nodes("--remove", node)?;
                self.kill_nodes(&[node])?;
                fs::remove_dir_all(&self.get_node(node).data_directory)?;
            }
            SoakFault::Upgrade => self.upgrade_nodes()?,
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
        for DevnetNode { name, log_file, .. } in self.members.iter().map(|&n| self.get_node(n)) {
            let is_running = self.devnet.is_running(*name)?;
            ensure!(is_running, "{name} has exited by itself; see {}", log_file.display());
        }
        Ok(())
    }

    fn change_nodes(&mut self, option: &str, node: NodeId) -> Result<()> {
        self.run_command(&["devnet", "change", "--dir=.", option, &node.to_string()])?;
        *self.devnet = Devnet::open(self.devnet_directory)?;
        Ok(())
    }

    fn upgrade_nodes(&self) -> Result<()> {
        let binary = self.options.next_executable.as_ref().expect("only it causes an upgrade");
        let binary = format!("--binary={}", binary.canonicalize()?.display());
        let mut release = String::new();
        for &node in self.members {
            let config = format!("--config={}", self.get_node(node).config_file.display());
            release = self.run_command(&["upgrade", "stage", &binary, &config])?;
        }
        self.run_command(&["upgrade", "schedule", "--dir=.", release.trim()])?;
        let has_switched = |node: NodeId| {
            let pid = self.get_node(node).pid.unwrap_or_default();
            let path = fs::read_link(format!("/proc/{pid}/exe"));
            path.is_ok_and(|path| path.to_string_lossy().contains(release.trim()))
        };
        let have_switched = || Ok(self.members.iter().copied().all(has_switched));
        wait_until(RECOVERY_TIMEOUT, &self.options.is_interrupted, have_switched)
            .with_context(|| format!("a node does not run release {release}"))
    }

    /// Runs the program in the devnet's directory, and returns its standard output.
    fn run_command(&self, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new(self.active_executable.canonicalize()?);
        let output = command.args(arguments).current_dir(self.devnet_directory).output()?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{arguments:?} has failed: {stderr}");
        Ok(String::from_utf8(output.stdout)?)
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
