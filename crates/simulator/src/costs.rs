//! Blocks and disks that are slower than the timeouts assume.

use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::Task;
use hinterland_types::{Authority, Batch, BlockId, NodeId, Slot};
use rand::{RngExt, SeedableRng};

use crate::{Cluster, ClusterConfig, HostId, Random};

/// What the time of an execution may depend on.
#[derive(Clone, Copy)]
pub struct BlockWork<'a> {
    pub node: NodeId,
    pub parent_slot: Slot,
    pub slot: Slot,
    pub batches: &'a [Arc<Batch>],
}

pub(crate) type BlockCost = Box<dyn Fn(BlockWork) -> Duration>;

/// Returns a cost of up to 1.2 s for a block with one of about every 64 batches, and of up to 3 s for the
/// first block of every 20 s.
pub(crate) fn sample_block_cost(config: &ClusterConfig) -> impl Fn(BlockWork) -> Duration + use<> {
    let slot_count = 20_000 / u64::from(config.block_interval_ms);
    let mut random = Random::seed_from_u64(config.seed);
    let [batch_cost, boundary_cost] =
        [1_200, 3_000].map(|max_ms| Duration::from_millis(random.random_range(0..=max_ms)));
    move |BlockWork { parent_slot, slot, batches, .. }| {
        let has_slow_batch = batches.iter().any(|batch| batch.id().0[0].is_multiple_of(64));
        batch_cost * u32::from(has_slow_batch)
            + boundary_cost * u32::from(slot.0 / slot_count > parent_slot.0 / slot_count)
    }
}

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
