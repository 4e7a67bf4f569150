//! The executor's running tasks, and the replays that have exceeded their budget.

use std::time::Duration;

use hinterland_types::Block;

use crate::Instant;
use crate::context::Context;

#[derive(Default)]
pub(super) struct TaskTracker {
    running_count: usize,
    /// When the running replay started.
    replay_started_at: Option<Instant>,
    /// When the latest replay that exceeded the budget ended.
    overrun_at: Instant,
    /// The same for a block within `base_block_size`.
    overload_at: Instant,
}

impl TaskTracker {
    pub fn is_idle(&self) -> bool {
        self.running_count == 0
    }

    pub fn overload_at(&self) -> Instant {
        self.overload_at
    }

    pub fn start_task(&mut self, context: &Context, is_replay: bool) {
        self.running_count += 1;
        if is_replay {
            self.replay_started_at = Some(context.now.monotonic);
        }
    }

    pub fn finish_task(&mut self) {
        self.running_count = self.running_count.saturating_sub(1);
    }

    /// Returns how long the replay of `block` took.
    pub fn finish_replay(&mut self, context: &Context, block: &Block) -> Duration {
        let now = context.now.monotonic;
        let duration = now.duration_since(self.replay_started_at.take().unwrap_or(now));
        if duration >= context.timing.replay_budget {
            self.overrun_at = now;
            if block.header().confirmation_count <= context.chain.parameters().base_block_size {
                self.overload_at = now;
            }
        }
        duration
    }

    /// Returns when the latest overrun ended, or `None` while it lasts.
    pub fn find_overrun_end(&self, context: &Context) -> Option<Instant> {
        let budget_end = self.replay_started_at.map(|at| at + context.timing.replay_budget);
        budget_end.is_none_or(|end| !context.is_due(end)).then_some(self.overrun_at)
    }
}
