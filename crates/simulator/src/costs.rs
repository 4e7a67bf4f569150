//! Blocks and disks that are slower than the timeouts assume.

use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::Task;
use hinterland_types::{Authority, Batch, BlockId, NodeId, Slot};

use crate::{Cluster, HostId};

/// What the time of an execution may depend on.
#[derive(Clone, Copy)]
pub struct BlockWork<'a> {
    pub node: NodeId,
    pub parent_slot: Slot,
    pub slot: Slot,
    pub batches: &'a [Arc<Batch>],
}

pub(crate) type BlockCost = Box<dyn Fn(BlockWork) -> Duration>;

impl Cluster {
    /// Adds `get_cost` to the time of every build, replay and execution of a draft.
    pub fn set_block_cost(&mut self, get_cost: impl Fn(BlockWork) -> Duration + 'static) {
        self.block_cost = Some(Box::new(get_cost));
    }

    /// Makes each sync of `host` take `sync_time`, one at a time. `None` restores `max_fsync_time`.
    pub fn set_sync_time(&mut self, host: impl Into<HostId>, sync_time: Option<Duration>) {
        let index = self.begin_disruption(&format!("set sync time {sync_time:?} on"), host);
        self.hosts[index].sync_time = sync_time;
    }

    /// Returns what `block_cost` adds to `task` on `node`, and tells the checker.
    pub(crate) fn compute_task_cost(&mut self, node: NodeId, task: &Task) -> Duration {
        let Some(get_cost) = &self.block_cost else { return Duration::ZERO };
        let find_slot = |block_id: BlockId| self.block_slots.get(&block_id).copied();
        let (parent_slot, slot, batches) = match task {
            Task::Build { template, candidates } => {
                (Some(template.parent.slot), template.slot, &candidates[..])
            }
            Task::Replay(block) => {
                (find_slot(block.header().parent_id), block.header().slot, block.batches())
            }
            Task::ExecuteDraft(draft) => {
                let header = draft.header();
                (find_slot(header.parent_id), header.slot, draft.as_block().batches())
            }
            _ => return Duration::ZERO,
        };
        let parent_slot = parent_slot.unwrap_or(Slot(slot.0.saturating_sub(1)));
        let cost = get_cost(BlockWork { node, parent_slot, slot, batches });
        let is_by_operators = matches!(batches, [batch] if batch
            .signed_transaction()
            .is_some_and(|signed| !signed.signatures.is_empty()
                && signed.transaction.action.get_authority() == Authority::Operators));
        if !cost.is_zero() {
            // A regular block and then a fallback block are each built and replayed.
            let delay = 4 * cost * u32::from(batches.is_empty() || is_by_operators);
            self.checker.record_slow_task(self.now() + cost, delay);
        }
        cost
    }
}
