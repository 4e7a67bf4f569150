//! Limits the time for which one node with the permanent record can delay lookups.
//!
//! `journal/clients/slow-and-lying-record-nodes.md` has the options.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use hinterland_types::NodeId;
use tokio::time::Instant;

/// A wait is repaid in this multiple of its duration, so a node delays lookups for 1% of the time.
const REPAYMENT_FACTOR: u32 = 100;
/// A node whose waits take longer to repay has no budget. One wait of a second reaches it.
const MAX_DEBT: Duration = Duration::from_secs(100);
/// For this long, a marker file denies its node the budget in a new process.
const MARKER_LIFETIME: Duration = Duration::from_secs(300);

#[derive(Debug, Clone, Copy)]
pub struct NodeState {
    repaid_at: Instant,
    /// Whether its latest answer was an error, or took much longer than that of another node.
    pub is_late: bool,
    /// Whether a request that no lookup awaits any more is running.
    pub has_overdue_request: bool,
}

impl NodeState {
    pub fn has_budget(&self) -> bool {
        self.repaid_at < Instant::now() + MAX_DEBT
    }
}

pub struct WaitBudgets {
    /// The marker files are beside it.
    trust_file: Option<PathBuf>,
    states: Mutex<BTreeMap<NodeId, NodeState>>,
}

impl WaitBudgets {
    pub fn new(trust_file: Option<&Path>) -> Self {
        Self { trust_file: trust_file.map(Path::to_owned), states: Mutex::default() }
    }

    pub fn get_state(&self, node: NodeId) -> NodeState {
        self.update_state(node, |_| {})
    }

    pub fn update_state(&self, node: NodeId, update: impl FnOnce(&mut NodeState)) -> NodeState {
        let mut states = self.states.lock().expect("no holder of the states panics");
        let state = states.entry(node).or_insert_with(|| {
            let remaining_lifetime =
                self.read_marker_age(node).and_then(|age| MARKER_LIFETIME.checked_sub(age));
            let debt = remaining_lifetime.map_or(Duration::ZERO, |lifetime| MAX_DEBT + lifetime);
            let repaid_at = Instant::now() + debt;
            NodeState { repaid_at, is_late: false, has_overdue_request: false }
        });
        update(state);
        *state
    }

    /// Charges `node` for `wait`. Later processes repeat only a wait that has ended with an answer.
    pub fn charge_wait(&self, node: NodeId, wait: Duration, has_answer: bool) {
        let had_budget = self.get_state(node).has_budget();
        let state = self.update_state(node, |state| {
            state.repaid_at = state.repaid_at.max(Instant::now()) + wait * REPAYMENT_FACTOR;
        });
        if had_budget && !state.has_budget() {
            tracing::warn!(%node, ?wait, "the check of reused ids stops waiting for a slow node");
            if let Some(path) = self.get_marker_path(node).filter(|_| !has_answer) {
                // Without the file, the next process waits again.
                let _ = fs::write(path, "");
            }
        }
    }

    fn read_marker_age(&self, node: NodeId) -> Option<Duration> {
        fs::metadata(self.get_marker_path(node)?).ok()?.modified().ok()?.elapsed().ok()
    }

    fn get_marker_path(&self, node: NodeId) -> Option<PathBuf> {
        Some(self.trust_file.as_ref()?.with_extension(format!("{node}.silent")))
    }
}
