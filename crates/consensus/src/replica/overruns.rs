//! The node's own executions and syncs that exceed their budgets, and how far they extend its timeouts.
//!
//! A timeout is extended by the time in which such a task has run beyond its budget since the timeout
//! began. So a pause or one slow sync lengthens no later timeout. Only the time of an empty block is
//! remembered, until any block has been faster.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hinterland_ledger::BlockTemplate;
use hinterland_types::{Authority, Batch, BlockId, Slot};

use crate::context::Context;
use crate::{Instant, Timing};

/// The number of finished overruns that are kept.
const MAX_OVERRUN_COUNT: usize = 16;
/// A faulty leader can repeat votes and empty blocks, so only this many of each count in full. An honest
/// one needs a block, a replacement and the commit round.
const MAX_FULL_COUNT: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum TaskId {
    /// Also the execution of a draft.
    Replay(BlockId),
    Build(BlockTemplate),
    Sync {
        sequence: u64,
    },
}

/// What determines the duration of a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Workload {
    Sync,
    EmptyBlock,
    /// A block with one transaction that the operators have signed, and nothing else. Forged
    /// signatures end its execution before it has any cost.
    OperatorTransaction,
    /// A block with one batch of a member.
    SingleBatch,
    /// Any other block. Its producer chooses how long it takes.
    ProducerChoice,
}

impl Workload {
    /// A slot after the next one may be far enough ahead to make any block slow.
    pub fn classify_block(context: &Context, slot: Slot, batches: &[Arc<Batch>]) -> Self {
        let latest_start = context.now.wall
            + context.chain.parameters().block_interval()
            + context.timing.clock_skew_allowance;
        // Any producer can create the transactions that need no signature.
        let find_authority = |batch: &Batch| {
            let signed = batch.signed_transaction().filter(|s| !s.signatures.is_empty())?;
            Some(signed.transaction.action.get_authority())
        };
        match batches {
            _ if context.chain.get_slot_start(slot) > latest_start => Self::ProducerChoice,
            [] => Self::EmptyBlock,
            [batch] if find_authority(batch) == Some(Authority::Operators) => {
                Self::OperatorTransaction
            }
            [_] => Self::SingleBatch,
            _ => Self::ProducerChoice,
        }
    }
}

#[derive(Clone, Copy)]
struct TaskRecord {
    workload: Workload,
    started_at: Instant,
    /// When the budget ends.
    due_at: Instant,
}

#[derive(Default)]
pub(crate) struct Overruns {
    running: Vec<(TaskId, TaskRecord)>,
    /// Each with the time of its end, oldest first.
    finished: VecDeque<(TaskRecord, Instant)>,
    /// The times of the latest two empty blocks, or of a faster block since. One may have met a pause.
    empty_durations: [Duration; 2],
}

impl Overruns {
    pub(super) fn start_task(&mut self, context: &Context, id: TaskId, workload: Workload) {
        let budget = match workload {
            Workload::Sync => context.timing.sync_budget,
            _ => context.timing.replay_budget,
        };
        let started_at = context.now.monotonic;
        self.running.push((id, TaskRecord { workload, started_at, due_at: started_at + budget }));
    }

    /// `is_complete` is set if the task has executed a whole block.
    pub(super) fn finish_task(&mut self, context: &Context, id: TaskId, is_complete: bool) {
        let Some((_, task)) = self.running.extract_if(.., |(other, _)| *other == id).next() else {
            return;
        };
        let now = context.now.monotonic;
        let duration = now.duration_since(task.started_at);
        if is_complete && task.workload == Workload::EmptyBlock {
            self.empty_durations = [self.empty_durations[1], duration];
        } else if is_complete {
            self.empty_durations = self.empty_durations.map(|held| held.min(duration));
        }
        if now > task.due_at {
            self.finished.drain(..self.finished.len().saturating_sub(MAX_OVERRUN_COUNT - 1));
            self.finished.push_back((task, now));
        }
    }

    /// `pending_sequence` is that of the `Action::Persist` for which the validator waits.
    pub(super) fn observe_sync(&mut self, context: &Context, pending_sequence: Option<u64>) {
        let pending = pending_sequence.map(|sequence| TaskId::Sync { sequence });
        let running = self.running.iter().find(|(_, task)| task.workload == Workload::Sync);
        let running = running.map(|&(id, _)| id);
        if running != pending {
            running.into_iter().for_each(|id| self.finish_task(context, id, false));
            pending.into_iter().for_each(|id| self.start_task(context, id, Workload::Sync));
        }
    }

    /// Returns the extension of a validator's timeout that began at `start`. What a faulty producer can
    /// cause, and a margin for slower peers, add at most `stall_slack`.
    pub fn get_extension(&self, context: &Context, start: Instant) -> Duration {
        self.add_slack(context, start, self.get_local_extension(context, start))
    }

    /// Returns the extension of a leader's timeout. No smaller block could replace one of a single batch,
    /// so the leader leaves it to the validators to end the wait for that.
    pub fn get_leader_extension(&self, context: &Context, start: Instant) -> Duration {
        let is_minimal = |workload| workload != Workload::ProducerChoice;
        let minimal = measure_union(self.list_intervals(context, start, is_minimal, true));
        self.add_slack(context, start, minimal)
    }

    /// Returns the part of the extension whose size no peer controls. It is zero while the node is as fast
    /// as the sum behind P5 assumes.
    pub fn get_local_extension(&self, context: &Context, start: Instant) -> Duration {
        let is_sync = |workload| workload == Workload::Sync;
        let is_required =
            |workload| matches!(workload, Workload::EmptyBlock | Workload::OperatorTransaction);
        let syncs = self.list_intervals(context, start, is_sync, false);
        let executions = self.list_intervals(context, start, is_required, true);
        let counted = [syncs, executions].into_iter().flat_map(|mut intervals| {
            intervals.sort_by_key(|&(start, end)| std::cmp::Reverse(end.duration_since(start)));
            intervals.into_iter().take(MAX_FULL_COUNT)
        });
        measure_union(counted.collect())
    }

    /// Returns how much longer than `Timing::MAX_REPLAY_TIME` a block takes, whatever its batches are.
    pub fn get_fixed_excess(&self) -> Duration {
        self.empty_durations[0].min(self.empty_durations[1]).saturating_sub(Timing::MAX_REPLAY_TIME)
    }

    /// `uncapped` counts in full. A producer needs the fixed excess twice, because its regular block
    /// may wait for its fallback block.
    fn add_slack(&self, context: &Context, start: Instant, uncapped: Duration) -> Duration {
        let total = measure_union(self.list_intervals(context, start, |_| true, false));
        let fixed_excess = self.get_fixed_excess();
        2 * fixed_excess + uncapped + total.min(fixed_excess + context.timing.stall_slack)
    }

    /// Returns when the executor has had as much time for other blocks as its latest task of over
    /// `stall_timeout` has taken.
    pub fn get_recovery_time(&self, context: &Context) -> Instant {
        let times = self.iter_overruns(context).filter_map(|(task, end)| {
            let duration = end.duration_since(task.started_at);
            (duration > context.timing.stall_timeout).then_some(end + duration)
        });
        times.max().unwrap_or_default()
    }

    /// Iterates over the overruns with their ends. That of a running task is the next multiple of
    /// `heartbeat_interval`, so that a deadline moves in steps and its timer fires no more often.
    fn iter_overruns(&self, context: &Context) -> impl Iterator<Item = (TaskRecord, Instant)> {
        let (now, step) = (context.now.monotonic, context.timing.heartbeat_interval);
        let overdue = self.running.iter().filter(move |(_, task)| now >= task.due_at);
        let running = overdue.map(move |&(_, task)| {
            let step_count = now.duration_since(task.due_at).as_nanos() / step.as_nanos() + 1;
            (task, task.due_at + step.saturating_mul(step_count.try_into().unwrap_or(u32::MAX)))
        });
        self.finished.iter().copied().chain(running)
    }

    /// Returns the intervals after `start` in which the tasks that satisfy `is_included` were overdue. With
    /// `is_strict`, an execution is overdue only after `Timing::MAX_REPLAY_TIME`.
    fn list_intervals(
        &self,
        context: &Context,
        start: Instant,
        is_included: impl Fn(Workload) -> bool,
        is_strict: bool,
    ) -> Vec<(Instant, Instant)> {
        let included = self.iter_overruns(context).filter(|(task, _)| is_included(task.workload));
        let intervals = included.map(|(task, end)| {
            let due_at =
                if is_strict { task.started_at + Timing::MAX_REPLAY_TIME } else { task.due_at };
            (due_at.max(start), end)
        });
        intervals.filter(|(start, end)| start < end).collect()
    }
}

fn measure_union(mut intervals: Vec<(Instant, Instant)>) -> Duration {
    intervals.sort_unstable();
    let mut covered_until = Instant::default();
    let lengths = intervals.into_iter().map(|(start, end)| {
        let length = end.duration_since(start.max(covered_until));
        covered_until = covered_until.max(end);
        length
    });
    lengths.sum()
}
