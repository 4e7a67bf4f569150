//! The confirmations of a block in groups, with what execution needs of each looked up in advance.
//!
//! The distinct identities of a block are numbered in order of appearance. Each is looked up once in
//! the parent's state, and what the block records under it is in arrays at that number.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::iter;
use std::ops::Range;
use std::sync::Arc;

use hinterland_types::prefetch::prefetch_value;
use hinterland_types::{
    Batch, BatchError, Chain, Hash, IdentityDigest, IndexEntry, ResolvedTrades, TradeIndexes,
    TradeRef,
};

use crate::corrections::get_overflow_key;
use crate::execution::History;
use crate::identity_table::IdentityTable;
use crate::pending::PendingIndex;
use crate::state::State;

/// The cache misses of this many confirmations overlap, and what they load stays in the processor's
/// cache and its translation buffer until they execute.
const GROUP_LENGTH: usize = 256;

/// A well-formed confirmation with its names resolved.
pub(crate) struct Request<'a> {
    pub batch: &'a Arc<Batch>,
    pub trade_index: usize,
    pub trade: TradeRef<'a>,
    pub identity: IdentityDigest,
    /// The index of `identity` among those of the block.
    pub identity_index: usize,
    pub trade_digest: &'a Hash,
    /// The participant index of the signer.
    pub submitter: usize,
    pub indexes: TradeIndexes,
    /// Whether a tombstone that an ancestor added to the trade index refuses this confirmation.
    pub has_indexed_tombstone: bool,
}

impl Request<'_> {
    #[inline]
    pub fn is_from_agent(&self) -> bool {
        ![self.indexes.buyer, self.indexes.seller].contains(&self.submitter)
    }

    /// Returns the `terms_digest` with which the index records the signer's withdrawal of the trade.
    /// It is specific to the signer, so that anyone else who submits the trade gets `Conflict`.
    pub fn get_withdrawal_digest(&self) -> u128 {
        self.trade_digest.truncate() ^ (self.submitter as u128 + 1)
    }
}

/// A batch of trades with the indexes of its names in the parent's directory.
pub(crate) struct ResolvedBatch<'a> {
    batch: &'a Arc<Batch>,
    trades: Cow<'a, ResolvedTrades>,
}

impl<'a> ResolvedBatch<'a> {
    pub fn new(chain: &Chain, parent: &State, batch: &'a Arc<Batch>) -> Result<Self, BatchError> {
        Ok(Self { batch, trades: batch.resolve_trades(chain, &parent.directory)? })
    }
}

/// Consecutive trades of one batch, by their indexes in it.
type Segment<'a> = (&'a ResolvedBatch<'a>, Range<usize>);

/// Divides the confirmations of `batches` into groups of `GROUP_LENGTH`, and a shorter last one.
pub(crate) fn iter_groups<'a>(
    batches: &'a [ResolvedBatch<'a>],
) -> impl Iterator<Item = Vec<Segment<'a>>> {
    let mut remaining =
        batches.iter().map(|batch| (batch, 0..batch.batch.trade_count())).peekable();
    iter::from_fn(move || {
        let mut segments = Vec::new();
        let mut free_count = GROUP_LENGTH;
        while free_count > 0
            && let Some((batch, range)) = remaining.peek_mut()
        {
            let length = range.len().min(free_count);
            segments.push((*batch, range.start..range.start + length));
            range.start += length;
            free_count -= length;
            remaining.next_if(|(_, range)| range.is_empty());
        }
        (!segments.is_empty()).then_some(segments)
    })
}

/// Consecutive confirmations of a block.
pub(crate) struct RequestGroup<'a> {
    segments: Vec<Segment<'a>>,
    pub identity_indexes: Vec<u32>,
    /// The parent's pending confirmation under each identity that this group adds to the block.
    pub inherited_pending: Vec<Option<PendingIndex>>,
    /// The ancestors' final results under those identities, by identity index, oldest first.
    pub inherited_entries: Vec<(usize, IndexEntry)>,
    /// The indexes in the group of the confirmations that a tombstone in the trade index refuses.
    superseded_indexes: BTreeSet<usize>,
}

impl<'a> RequestGroup<'a> {
    /// Adds the identities of `segments` to `identities`. It depends on no outcome of the block.
    pub fn new(
        parent: &State,
        history: Option<&History>,
        identities: &mut IdentityTable<IdentityDigest>,
        segments: Vec<Segment<'a>>,
    ) -> Self {
        let mut own_identities = Vec::with_capacity(GROUP_LENGTH);
        for (resolved, range) in &segments {
            own_identities
                .extend_from_slice(&resolved.batch.get_digests().identities[range.clone()]);
        }
        let first_new_index = identities.items().len();
        let identity_indexes = identities.intern_identities(&own_identities);
        let new_identities = &identities.items()[first_new_index..];
        let inherited_pending = parent.pending.find_indexes(new_identities);
        // An identity that is pending has no retained final result.
        let unmatched = (0..new_identities.len()).filter(|&i| inherited_pending[i].is_none());
        let (unmatched_indexes, unmatched): (Vec<_>, Vec<_>) =
            unmatched.map(|index| (first_new_index + index, new_identities[index])).unzip();
        let entries = history.map(|history| history.find_entries(&unmatched)).into_iter().flatten();
        let mut group = Self {
            segments,
            identity_indexes,
            inherited_pending,
            inherited_entries: entries
                .map(|(index, entry)| (unmatched_indexes[index], entry))
                .collect(),
            superseded_indexes: BTreeSet::new(),
        };
        if let Some(history) = history {
            group.superseded_indexes = group.find_superseded_indexes(parent, history);
        }
        group
    }

    /// Looks up only the trades whose signer or party has tombstones in the trade index.
    fn find_superseded_indexes(&self, parent: &State, history: &History) -> BTreeSet<usize> {
        let signers = parent.list_overflowed_signers();
        if signers.is_empty() {
            return BTreeSet::new();
        }
        let mut request_indexes = Vec::new();
        let mut keys = Vec::new();
        self.visit_requests(|request_index, request| {
            let TradeIndexes { buyer, seller, .. } = request.indexes;
            if [request.submitter, buyer, seller].iter().any(|i| signers.binary_search(i).is_ok()) {
                keys.push(get_overflow_key(request.trade_digest, true));
                if !request.batch.intent().is_correction() {
                    keys.push(get_overflow_key(request.trade_digest, false));
                }
                request_indexes.resize(keys.len(), request_index);
            }
        });
        history.find_tombstones(&keys).into_iter().map(|index| request_indexes[index]).collect()
    }

    /// Iterates over the participant index of the signer of each batch.
    pub fn iter_submitters(&self) -> impl Iterator<Item = usize> {
        self.segments.iter().map(|(resolved, _)| resolved.trades.get_signer_index())
    }

    /// Loads the first confirmations of each batch into the processor's cache. Small batches are too short
    /// for its own prefetcher.
    pub fn prefetch_requests(&self) {
        for (ResolvedBatch { batch, trades }, range) in &self.segments {
            prefetch_value(&batch.get_digests().trades[range.clone()]);
            batch.prefetch_trades(range.clone());
            trades.prefetch_indexes(range.clone());
        }
    }

    /// Calls `visit` with the index in the group of each confirmation, in order.
    #[inline(always)]
    pub fn visit_requests(&self, mut visit: impl FnMut(usize, &Request<'a>)) {
        let mut request_index = 0;
        for &(ResolvedBatch { batch, trades }, ref range) in &self.segments {
            let digests = batch.get_digests();
            for trade_index in range.clone() {
                let request = Request {
                    batch,
                    trade_index,
                    trade: batch.get_trade(trade_index),
                    identity: digests.identities[trade_index],
                    identity_index: self.identity_indexes[request_index] as usize,
                    trade_digest: &digests.trades[trade_index],
                    submitter: trades.get_signer_index(),
                    indexes: trades.get_indexes(trade_index),
                    has_indexed_tombstone: self.superseded_indexes.contains(&request_index),
                };
                visit(request_index, &request);
                request_index += 1;
            }
        }
    }
}
