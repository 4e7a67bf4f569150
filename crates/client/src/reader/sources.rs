//! The order in which nodes are asked for a long download.

use std::collections::HashSet;
use std::time::Duration;

use hinterland_types::NodeId;
use tokio::time::{Instant, sleep};

use super::ChainReader;

const ROUND_DELAY: Duration = Duration::from_secs(1);

/// Yields each responsive node once per round, starting with the archives and producers. The rounds end once all
/// nodes are excluded, or `timeout` after the first round without progress.
pub struct HistorySources {
    reader: ChainReader,
    timeout: Duration,
    deadline: Option<Instant>,
    /// The nodes that the current round has yet to yield.
    unasked_nodes: Vec<NodeId>,
    excluded_nodes: HashSet<NodeId>,
}

impl HistorySources {
    pub fn new(reader: &ChainReader, timeout: Duration) -> Self {
        Self {
            reader: reader.clone(),
            timeout,
            deadline: None,
            unasked_nodes: reader.list_history_nodes(),
            excluded_nodes: HashSet::new(),
        }
    }

    pub async fn select_node(&mut self) -> Option<NodeId> {
        loop {
            if let Some(node) = self.reader.find_responsive_node(&self.unasked_nodes).await {
                self.unasked_nodes.retain(|&other| other != node);
                return Some(node);
            }
            let deadline = *self.deadline.get_or_insert(Instant::now() + self.timeout);
            if self.list_candidates().is_empty() || Instant::now() >= deadline {
                return None;
            }
            sleep(ROUND_DELAY).await;
            self.reader.refresh_epochs(ROUND_DELAY).await;
            self.unasked_nodes = self.list_candidates();
        }
    }

    /// Leaves `node` out of all later rounds, as after a false answer.
    pub fn exclude_node(&mut self, node: NodeId) {
        self.excluded_nodes.insert(node);
    }

    /// Restarts the timeout, because a failed attempt has delivered data that the next one keeps.
    pub fn record_progress(&mut self) {
        self.deadline = None;
    }

    fn list_candidates(&self) -> Vec<NodeId> {
        let mut nodes = self.reader.list_history_nodes();
        nodes.retain(|node| !self.excluded_nodes.contains(node));
        nodes
    }
}
