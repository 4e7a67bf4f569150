//! The executor's running replays and builds.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Block, BlockHeader, BlockId, BlockRef, Draft};

use crate::Instant;
use crate::context::Context;

#[derive(Default)]
pub(super) struct TaskTracker {
    /// Each with the time of its start. The execution of a draft counts as a replay.
    replays: Vec<(Arc<Block>, Instant)>,
    /// The block that the latest draft has yielded, and how long that took.
    drafted_block: Option<(BlockId, Duration)>,
    pub build_parents: Vec<BlockRef>,
    /// When the latest replay that `is_overload` ended.
    overload_at: Instant,
}

/// Returns whether a replay of a block within `base_block_size` has exceeded its budget.
fn is_overload(context: &Context, (block, started_at): &(Arc<Block>, Instant)) -> bool {
    block.header().confirmation_count <= context.chain.parameters().base_block_size
        && context.is_due(*started_at + context.timing.replay_budget)
}

impl TaskTracker {
    /// Iterates over the blocks that a task replays or extends.
    pub fn iter_blocks(&self) -> impl Iterator<Item = BlockRef> {
        self.replays.iter().map(|(block, _)| block.to_ref()).chain(self.build_parents.clone())
    }

    /// Iterates over the running replays, each with the time of its start.
    pub fn iter_replays(&self) -> impl Iterator<Item = &(Arc<Block>, Instant)> {
        self.replays.iter()
    }

    /// Uncertified blocks replay one at a time, which bounds the work that faulty nodes can cause.
    /// Empty ones have their own queue, so a fallback block waits for no batch.
    ///
    /// A replay at a lower height is obsolete, since the parent of `block` is executed. A block of
    /// under half its size passes it, so all replays together have at most twice the largest size.
    /// Any block passes a single obsolete replay that has outlasted `stall_timeout`, whose size may not show its cost.
    pub fn admits_uncertified(&self, context: &Context, block: &Block) -> bool {
        self.replays.iter().all(|(other, started_at)| {
            let is_overdue = context.is_due(*started_at + context.timing.stall_timeout)
                && self.replays.len() == 1;
            other.batches().is_empty() != block.batches().is_empty()
                || (other.header().height < block.header().height
                    && (is_overdue
                        || other.count_payload_bytes() > 2 * block.count_payload_bytes()))
        })
    }

    pub fn is_executing_draft_of(&self, block: &Block) -> bool {
        let header = block.header().to_draft();
        self.replays.iter().any(|(other, _)| *other.header() == header)
    }

    /// The time of the draft of `block` counts toward its replay.
    pub fn start_replay(&mut self, context: &Context, block: Arc<Block>) {
        let drafted_block = self.drafted_block.take_if(|(block_id, _)| *block_id == block.id());
        let draft_duration = drafted_block.map_or(Duration::ZERO, |(_, duration)| duration);
        self.replays.push((block, context.now.monotonic - draft_duration));
    }

    /// `header` is the one that the execution of `draft` has derived.
    pub fn finish_draft(&mut self, context: &Context, draft: &Draft, header: Option<&BlockHeader>) {
        let duration = self.finish_replay(context, draft.as_block());
        self.drafted_block = header.map(BlockHeader::compute_id).zip(duration);
    }

    /// Returns how long the replay of `block` took.
    pub fn finish_replay(&mut self, context: &Context, block: &Block) -> Option<Duration> {
        self.overload_at = self.get_overload_time(context);
        let (_, started_at) = self.replays.extract_if(.., |r| r.0.id() == block.id()).next()?;
        Some(context.now.monotonic.duration_since(started_at))
    }

    pub fn get_overload_time(&self, context: &Context) -> Instant {
        let is_overloaded = self.replays.iter().any(|replay| is_overload(context, replay));
        if is_overloaded { context.now.monotonic } else { self.overload_at }
    }
}
