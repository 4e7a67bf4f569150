//! The confirmations of a batch, with what execution needs of each looked up in advance.
//!
//! The distinct identities of a block are numbered in order of appearance. Each is looked up once in
//! the parent's state, and what the block records under it is in arrays at that number.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use hinterland_types::{
    Batch, BatchError, Chain, Hash, IdentityDigest, IndexEntry, ResolvedTrades, TradeIndexes,
    TradeRef,
};

use crate::corrections::get_overflow_key;
use crate::execution::History;
use crate::identity_table::IdentityTable;
use crate::pending::PendingIndex;
use crate::state::State;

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

pub(crate) struct ResolvedBatch<'a> {
    batch: &'a Arc<Batch>,
    pub submitter: usize,
    trades: Cow<'a, ResolvedTrades>,
    pub identity_indexes: Vec<u32>,
    /// The parent's pending confirmation under each identity that this batch adds to the block.
    pub inherited_pending: Vec<Option<PendingIndex>>,
    /// The ancestors' final results under those identities, by identity index, oldest first.
    pub inherited_entries: Vec<(usize, IndexEntry)>,
    /// The indexes of the trades that a tombstone in the trade index refuses.
    superseded_indexes: BTreeSet<usize>,
}

impl<'a> ResolvedBatch<'a> {
    /// Adds the identities of `batch` to `identities`. It depends on no outcome of the block.
    pub fn new(
        chain: &Chain,
        parent: &State,
        history: Option<&History>,
        identities: &mut IdentityTable<IdentityDigest>,
        batch: &'a Arc<Batch>,
    ) -> Result<Self, BatchError> {
        let trades = batch.resolve_trades(chain, &parent.directory)?;
        let first_new_index = identities.items().len();
        let identity_indexes = identities.intern_identities(&batch.get_digests().identities);
        let new_identities = &identities.items()[first_new_index..];
        let inherited_pending = parent.pending.find_indexes(new_identities);
        // An identity that is pending has no retained final result.
        let unmatched = (0..new_identities.len()).filter(|&i| inherited_pending[i].is_none());
        let (unmatched_indexes, unmatched): (Vec<_>, Vec<_>) =
            unmatched.map(|index| (first_new_index + index, new_identities[index])).unzip();
        let entries = history.map(|history| history.find_entries(&unmatched)).into_iter().flatten();
        let mut resolved = Self {
            batch,
            submitter: trades.get_signer_index(),
            trades,
            identity_indexes,
            inherited_pending,
            inherited_entries: entries
                .map(|(index, entry)| (unmatched_indexes[index], entry))
                .collect(),
            superseded_indexes: BTreeSet::new(),
        };
        if let Some(history) = history {
            resolved.superseded_indexes = resolved.find_superseded_indexes(parent, history);
        }
        Ok(resolved)
    }

    /// Looks up only the trades whose signer or party has tombstones in the trade index.
    fn find_superseded_indexes(&self, parent: &State, history: &History) -> BTreeSet<usize> {
        let signers = parent.list_overflowed_signers();
        if signers.is_empty() {
            return BTreeSet::new();
        }
        let mut trade_indexes = Vec::new();
        let mut keys = Vec::new();
        for (trade_index, trade_digest) in self.batch.get_digests().trades.iter().enumerate() {
            let TradeIndexes { buyer, seller, .. } = self.trades.get_indexes(trade_index);
            if [self.submitter, buyer, seller].iter().any(|i| signers.binary_search(i).is_ok()) {
                keys.push(get_overflow_key(trade_digest, true));
                if !self.batch.intent().is_correction() {
                    keys.push(get_overflow_key(trade_digest, false));
                }
                trade_indexes.resize(keys.len(), trade_index);
            }
        }
        history.find_tombstones(&keys).into_iter().map(|index| trade_indexes[index]).collect()
    }

    #[inline(always)]
    pub fn get_request(&self, trade_index: usize) -> Request<'a> {
        let digests = self.batch.get_digests();
        Request {
            batch: self.batch,
            trade_index,
            trade: self.batch.get_trade(trade_index),
            identity: digests.identities[trade_index],
            identity_index: self.identity_indexes[trade_index] as usize,
            trade_digest: &digests.trades[trade_index],
            submitter: self.submitter,
            indexes: self.trades.get_indexes(trade_index),
            has_indexed_tombstone: self.superseded_indexes.contains(&trade_index),
        }
    }
}
