//! What a producer learns from the outcomes of its own blocks: how large they may be, and whether
//! they can rely on the other producers' streams.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Block, BlockHeader, ProducerIndex};

use crate::acknowledgement::{MIN_SIZE_LIMIT, get_replay_budget, scale_to_budget};
use crate::context::Context;
use crate::{Item, Manifest};

const MAX_UNDECIDED_BLOCKS: usize = 16;
/// How long the other streams are used only up to their quorum positions.
const CAUTION_TIME: Duration = Duration::from_secs(30);
/// A repetition within this time doubles the number of blocks that take only the own stream.
const REPETITION_TIME: Duration = Duration::from_secs(60);
const MAX_RESTRICTED_BLOCKS: u32 = 8;
/// How long this producer's own replay of a large block limits the blocks that it builds.
const OWN_CAPACITY_LIFETIME: Duration = Duration::from_secs(2);

/// How much of the other producers' streams a block may include.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum InclusionLimit {
    /// Up to the inclusion window beyond each quorum position.
    Window,
    QuorumPosition,
    None,
}

struct OwnBlock {
    manifest: Arc<Manifest>,
    built_at: Instant,
    is_full: bool,
    /// Whether a peer has asked this producer for a part of the block from another stream.
    has_foreign_request: bool,
}

impl OwnBlock {
    fn header(&self) -> &BlockHeader {
        &self.manifest.header.header
    }

    fn contains_foreign_item(&self, producer: ProducerIndex, item: &Item) -> bool {
        let mut ranges =
            self.manifest.ranges.iter().filter(|range| range.stream.producer != producer);
        match item {
            Item::Chunk(id) => {
                ranges.any(|range| range.stream == id.stream && range.indexes.contains(&id.index))
            }
            Item::PayloadIndex((height, _)) | Item::Batches((height, _), _) => {
                *height == self.header().height && ranges.next().is_some()
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Outcomes {
    undecided_blocks: VecDeque<OwnBlock>,
    /// Half of the latest full block that was late or abandoned, or a quarter more than the largest
    /// final block since then.
    size_limit: Option<usize>,
    /// When this producer last replayed a large block, and the size that it would execute in time.
    own_capacity: Option<(Instant, u32)>,
    /// The fallback blocks since this producer's last final regular one. If any but the first replaces
    /// a block of this producer, `size_limit` may fall below `base_block_size`.
    fallback_count: u32,
    /// When a block was last abandoned after requests for foreign data, and for how many blocks
    /// that has restricted this producer to its own stream.
    restriction: Option<(Instant, u32)>,
    remaining_restricted_count: u32,
}

impl Outcomes {
    pub fn size_limit(&self) -> Option<usize> {
        self.size_limit
    }

    /// A build takes about as long as a replay, and a producer may be slower than the validators.
    pub fn record_replay(&mut self, context: &Context, header: &BlockHeader, duration: Duration) {
        let base_block_size = context.chain.parameters().base_block_size;
        if header.confirmation_count > base_block_size {
            let capacity =
                scale_to_budget(header.confirmation_count, duration, get_replay_budget(context));
            self.own_capacity = Some((context.now(), capacity.max(base_block_size)));
        }
    }

    pub fn find_own_capacity(&self, now: Instant) -> Option<u32> {
        let (replayed_at, capacity) = self.own_capacity?;
        (now < replayed_at + OWN_CAPACITY_LIFETIME).then_some(capacity)
    }

    pub fn get_inclusion_limit(&self, now: Instant) -> InclusionLimit {
        match self.restriction {
            _ if self.remaining_restricted_count > 0 => InclusionLimit::None,
            Some((started_at, _)) if now < started_at + CAUTION_TIME => {
                InclusionLimit::QuorumPosition
            }
            _ => InclusionLimit::Window,
        }
    }

    pub fn find_manifest(&self, block: &Block) -> Option<Arc<Manifest>> {
        let own = self.undecided_blocks.iter().find(|own| own.header() == block.header());
        own.map(|own| own.manifest.clone())
    }

    pub fn record_block(&mut self, now: Instant, manifest: Arc<Manifest>, is_full: bool) {
        self.undecided_blocks.truncate(MAX_UNDECIDED_BLOCKS - 1);
        self.undecided_blocks.push_front(OwnBlock {
            manifest,
            built_at: now,
            is_full,
            has_foreign_request: false,
        });
        self.remaining_restricted_count = self.remaining_restricted_count.saturating_sub(1);
    }

    pub fn record_request(&mut self, producer: ProducerIndex, item: &Item) {
        for own in &mut self.undecided_blocks {
            own.has_foreign_request |= own.contains_foreign_item(producer, item);
        }
    }

    pub fn handle_final_block(&mut self, context: &mut Context, block: &Block) {
        let now = context.now();
        let height = block.header().height;
        let (decided, undecided): (Vec<_>, Vec<_>) =
            self.undecided_blocks.drain(..).partition(|own| own.header().height <= height);
        self.undecided_blocks = undecided.into();
        // Any producer's final block shows what the validators can take.
        let size = block.header().confirmation_count as usize;
        self.size_limit = self.size_limit.map(|limit| limit.max(size + size / 4));
        self.fallback_count += u32::from(block.header().is_fallback());
        let final_block = decided.iter().find(|own| own.header() == block.header());
        let Some(own) = final_block.or(decided.first()) else { return };
        let is_late = now > own.built_at + context.get_slot_budget() * 2;
        let half_size = own.header().confirmation_count / 2;
        let is_lost = block.header().is_fallback() && half_size >= MIN_SIZE_LIMIT;
        self.fallback_count *= u32::from(final_block.is_none());
        if is_lost && self.fallback_count > 1 {
            // Byzantine validators may overstate the capacity of a quorum, and withhold their votes.
            self.size_limit = Some(half_size as usize);
        } else if own.is_full && (is_late || final_block.is_none()) {
            let base_block_size = context.chain.parameters().base_block_size;
            self.size_limit = Some(base_block_size.max(half_size) as usize);
        }
        // A block that another one has overtaken at once had no time for its repairs.
        let has_lacked_data = |own: &OwnBlock| {
            own.has_foreign_request && now > own.built_at + context.get_slot_budget()
        };
        if final_block.is_none() && decided.iter().any(has_lacked_data) {
            let previous =
                self.restriction.filter(|&(started_at, _)| now < started_at + REPETITION_TIME);
            let block_count =
                previous.map_or(1, |(_, count)| (2 * count).min(MAX_RESTRICTED_BLOCKS));
            self.restriction = Some((now, block_count));
            self.remaining_restricted_count = block_count;
            context.counters.stream_restriction_count += 1;
            tracing::warn!(%height, block_count, "a block was abandoned for lack of other producers' data");
        }
    }
}
