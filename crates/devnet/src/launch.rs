//! The first start of a devnet, until every node serves and `leader-0` leads.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hinterland_node::Fault;
use hinterland_types::{Height, NodeId, NodeState, NodeStatus, Role};
use nix::sys::signal::Signal;

use crate::process::check_running;
use crate::{Devnet, DevnetNode, Health};

const FIRST_LEADER: NodeId = NodeId::new(Role::Leader, 0);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Devnet {
    /// Starts every node, and returns once all serve, a block is final and `leader-0` leads unless
    /// it is faulty. If a node exits, `timeout` passes or `is_interrupted` is set, it stops all
    /// nodes and fails.
    pub fn launch_cluster(
        &mut self,
        executable: &Path,
        faults: &BTreeMap<NodeId, Fault>,
        timeout: Duration,
        is_interrupted: &AtomicBool,
    ) -> Result<()> {
        let names = self.nodes().iter().map(|node| node.name);
        let nodes: Vec<_> = names.map(|name| (name, faults.get(&name).copied())).collect();
        let start = Instant::now();
        let result = self.start_nodes(executable, &nodes).and_then(|()| {
            Launch { devnet: self, start, timeout, is_interrupted }.wait_until_ready()
        });
        if result.is_err() {
            self.stop_nodes()?;
        }
        result.context("the devnet did not start, and its nodes were stopped")
    }
}

struct Launch<'a> {
    devnet: &'a Devnet,
    start: Instant,
    timeout: Duration,
    is_interrupted: &'a AtomicBool,
}

impl Launch<'_> {
    fn wait_until_ready(&self) -> Result<()> {
        let mut failures = self.find_failures(self.devnet.nodes().iter(), is_ready)?;
        // Polling every node would take CPU from them, so the wait is for one at a time.
        while let Some(&node) = failures.first() {
            self.wait_for_node(node, "served a final block", |status| is_ready(node, status))?;
            failures = self.find_failures(failures[1..].iter().copied(), is_ready)?;
        }
        let first_leader = self.devnet.find_node(FIRST_LEADER).filter(|node| node.fault.is_none());
        first_leader.map_or(Ok(()), |node| self.rotate_to_first_leader(node))
    }

    /// A slow start may have ended the first term, and a working leader keeps its term
    /// indefinitely. So this pauses each other leader until it is replaced. Waiting for a standby
    /// to hand back would not do: its delay doubles with each term that a busy machine ends.
    fn rotate_to_first_leader(&self, first_leader: &DevnetNode) -> Result<()> {
        let is_following = |node: &DevnetNode, status: &NodeStatus| {
            is_ready(node, status) && (node.fault.is_some() || status.leader == FIRST_LEADER)
        };
        let mut height = Height(0);
        loop {
            // Without a final block between the changes, validators would turn to the standbys.
            let status = self.wait_for_node(first_leader, "finalized another block", |status| {
                status.finalized_height > height
            })?;
            height = status.finalized_height;
            if status.leader != FIRST_LEADER {
                self.devnet.signal_node(status.leader, Signal::SIGSTOP)?;
                let has_new_term = |new: &NodeStatus| new.term > status.term;
                let new = self.wait_for_node(first_leader, "seen a new term", has_new_term)?;
                self.devnet.signal_node(status.leader, Signal::SIGCONT)?;
                height = new.finalized_height;
            } else if self.find_failures(self.devnet.nodes().iter(), is_following)?.is_empty() {
                return Ok(());
            }
            self.check_deadline(first_leader, "become every node's leader", Some(&status))?;
        }
    }

    /// Waits until the status of `node` satisfies `predicate`, which `condition` describes.
    fn wait_for_node(
        &self,
        node: &DevnetNode,
        condition: &str,
        predicate: impl Fn(&NodeStatus) -> bool,
    ) -> Result<NodeStatus> {
        loop {
            match self.fetch_statuses(&[node])?.remove(0) {
                Some(status) if predicate(&status) => return Ok(status),
                status => self.check_deadline(node, condition, status.as_ref())?,
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn check_deadline(
        &self,
        node: &DevnetNode,
        condition: &str,
        status: Option<&NodeStatus>,
    ) -> Result<()> {
        ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted by a signal");
        ensure!(
            self.start.elapsed() <= self.timeout,
            "after the timeout of {:?}, {} has not {condition}; its status is {status:?} and it \
             logs to {}",
            self.timeout,
            node.name,
            node.log_file.display()
        );
        Ok(())
    }

    /// Returns those of `nodes` that do not answer or do not satisfy `predicate`.
    fn find_failures<'n>(
        &self,
        nodes: impl Iterator<Item = &'n DevnetNode>,
        predicate: impl Fn(&DevnetNode, &NodeStatus) -> bool,
    ) -> Result<Vec<&'n DevnetNode>> {
        let nodes: Vec<&DevnetNode> = nodes.collect();
        let results = nodes.iter().zip(self.fetch_statuses(&nodes)?);
        let failures = results.filter(|(node, s)| !s.as_ref().is_some_and(|s| predicate(node, s)));
        Ok(failures.map(|(&node, _)| node).collect())
    }

    /// Fails if any node of the devnet has exited.
    fn fetch_statuses(&self, nodes: &[&DevnetNode]) -> Result<Vec<Option<NodeStatus>>> {
        let healths = self.devnet.probe_nodes(nodes)?;
        for node in self.devnet.nodes() {
            check_running(&self.devnet.layout, node.name)?;
        }
        let get_status = |health| match health {
            Health::Serving(status) => Some(status),
            Health::Stopped | Health::Unresponsive => None,
        };
        Ok(healths.into_iter().map(get_status).collect())
    }
}

/// A faulty node only has to answer, because its fault may keep it from following the chain.
fn is_ready(node: &DevnetNode, status: &NodeStatus) -> bool {
    node.fault.is_some()
        || (status.state == NodeState::Active && status.finalized_height > Height(0))
}
