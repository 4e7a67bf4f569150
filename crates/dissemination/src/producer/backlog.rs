//! The limits on the *backlog*: the batches in the streams that no final block has executed.

use hinterland_types::{Batch, ProducerIndex, Role};

use super::Producer;
use super::pool::{Pool, get_size};
use crate::context::Context;

/// The streams together hold this many blocks of unexecuted batches.
const BACKLOG_BLOCK_COUNT: usize = 3;
/// They hold of one signer at most twice what the final blocks of this period have executed.
const SIGNER_BACKLOG_PERIOD_MS: u64 = 1_000;

pub(super) struct BacklogLimits {
    producer: ProducerIndex,
    producer_count: usize,
    total_limit: usize,
    /// Thousands of small signers would take all space that a block frees, so this much more is reserved
    /// for the batches that they wait for.
    reserve: usize,
    /// Without this limit the nodes would receive and verify a whole burst at once, ahead of the other
    /// signers' batches (`journal/data-path/bursts.md`).
    pub signer_limit: usize,
}

impl Producer {
    pub(super) fn get_backlog_limits(&self, context: &Context) -> BacklogLimits {
        let parameters = context.chain.parameters();
        let max_block_size = parameters.max_block_size as usize;
        let total_limit =
            (BACKLOG_BLOCK_COUNT * self.get_size_limit(context, &[])).min(2 * max_block_size);
        let block_count = (SIGNER_BACKLOG_PERIOD_MS / parameters.block_interval_ms).max(2) as usize;
        let sizes = self.recent_sizes.iter().take(block_count).map(|&size| size as usize);
        BacklogLimits {
            producer: self.stream.id.producer,
            producer_count: context.chain.count_nodes(Role::Producer),
            total_limit,
            // A larger reserve would not fit into the store beside the largest backlog.
            reserve: (total_limit / 2).min(max_block_size / 4),
            signer_limit: (2 * sizes.sum::<usize>())
                .max(BACKLOG_BLOCK_COUNT * parameters.base_block_size as usize),
        }
    }
}

impl BacklogLimits {
    /// A full backlog holds back neither a stream nor a signer that stays within an equal share of it.
    pub fn has_space(
        &self,
        pool: &Pool,
        batch: &Batch,
        is_mostly_matched: impl Fn() -> bool,
    ) -> bool {
        let &Self { producer, producer_count, total_limit, reserve, signer_limit } = self;
        let signer = batch.signer();
        let own_size = pool.get_producer_size(producer);
        let signer_share = total_limit / 2 / (pool.count_signers() + 1);
        let signer_size = pool.get_signer_size(signer);
        // Transactions count only against the stream that carries them.
        let is_below =
            |limit| pool.size().max(own_size) < limit || own_size < limit / producer_count;
        let has_space = is_below(total_limit)
            || (signer_size + get_size(batch) <= signer_share && own_size < 2 * total_limit)
            || (signer_size < signer_share && is_below(total_limit + reserve / 4))
            || (is_below(total_limit + reserve) && is_mostly_matched());
        // Other streams may hold forgeries in the signer's name, so they never stop it entirely.
        has_space
            && (signer_size < signer_limit
                || pool.get_streamed_size(producer, signer) < signer_limit / producer_count)
    }
}
