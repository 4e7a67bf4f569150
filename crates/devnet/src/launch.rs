//! The first start of a devnet, until every node serves and `leader-0` leads.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hinterland_node::Fault;
use hinterland_types::api::NodeState;
use hinterland_types::{Height, NodeId, Role};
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
        let nodes = self.devnet.nodes();
        self.wait_for_nodes(nodes.iter(), "serving a final block", is_ready)?;
        if self.devnet.find_node(FIRST_LEADER).is_some_and(|node| node.fault.is_some()) {
            return Ok(());
        }
        let is_following = |node: &DevnetNode, health: &Health| {
            is_ready(node, health)
                && matches!(health, Health::Serving(status) if status.leader == FIRST_LEADER)
        };
        let honest_nodes = || nodes.iter().filter(|node| node.fault.is_none());
        let is_other_leader =
            |node: &&DevnetNode| node.role == Role::Leader && node.name != FIRST_LEADER;
        if self.find_failures(honest_nodes(), is_following)?.is_empty() {
            return Ok(());
        }
        // A slow start has ended the first term, and a working leader keeps its term indefinitely.
        // With the other leaders paused, the rotation returns to the first one.
        let signal_other_leaders = |signal| {
            let mut other_leaders = nodes.iter().filter(is_other_leader);
            other_leaders.try_for_each(|node| self.devnet.signal_node(node.name, signal).map(drop))
        };
        let condition = "following leader-0";
        signal_other_leaders(Signal::SIGSTOP)?;
        let unpaused_nodes = honest_nodes().filter(|node| !is_other_leader(node));
        self.wait_for_nodes(unpaused_nodes, condition, is_following)?;
        signal_other_leaders(Signal::SIGCONT)?;
        self.wait_for_nodes(honest_nodes().filter(is_other_leader), condition, is_following)
    }

    /// Waits until each of `nodes` has satisfied `predicate`, which `condition` describes.
    fn wait_for_nodes<'n>(
        &self,
        nodes: impl Iterator<Item = &'n DevnetNode>,
        condition: &str,
        predicate: impl Fn(&DevnetNode, &Health) -> bool,
    ) -> Result<()> {
        let mut failures = self.find_failures(nodes, &predicate)?;
        while let Some((node, health)) = failures.first() {
            ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted by a signal");
            if self.start.elapsed() > self.timeout {
                bail!(
                    "after the timeout of {:?}, up to {} nodes are not {condition}; {} is {health:?} and \
                     logs to {}",
                    self.timeout,
                    failures.len(),
                    node.name,
                    node.log_file.display()
                );
            }
            thread::sleep(POLL_INTERVAL);
            // Polling every node would take CPU from them. While one fails, the wait continues.
            match self.find_failures([*node].into_iter(), &predicate)?.pop() {
                Some(failure) => failures[0] = failure,
                None => {
                    let other_nodes = failures.into_iter().skip(1).map(|(node, _)| node);
                    failures = self.find_failures(other_nodes, &predicate)?;
                }
            }
        }
        Ok(())
    }

    /// Returns those of `nodes` that do not satisfy `predicate`. Fails if any node has exited.
    fn find_failures<'n>(
        &self,
        nodes: impl Iterator<Item = &'n DevnetNode>,
        predicate: impl Fn(&DevnetNode, &Health) -> bool,
    ) -> Result<Vec<(&'n DevnetNode, Health)>> {
        let nodes: Vec<&DevnetNode> = nodes.collect();
        let healths = self.devnet.probe_nodes(&nodes)?;
        for node in self.devnet.nodes() {
            check_running(&self.devnet.layout, node.name)?;
        }
        let results = nodes.into_iter().zip(healths);
        Ok(results.filter(|(node, health)| !predicate(node, health)).collect())
    }
}

/// A faulty node only has to answer, because its fault may keep it from following the chain.
fn is_ready(node: &DevnetNode, health: &Health) -> bool {
    let Health::Serving(status) = health else { return false };
    node.fault.is_some()
        || (status.state == NodeState::Active && status.finalized_height > Height(0))
}
