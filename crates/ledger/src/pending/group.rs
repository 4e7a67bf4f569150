//! The pending confirmations of one batch, as the state stores them and commits to them.
//!
//! A group shares the batch with its block and marks the pending trades in a bitmap. Storing a
//! confirmation therefore copies and hashes none of its bytes, and removing one clears a bit.

use std::sync::Arc;
use std::{io, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{
    Batch, Confirmation, Hash, Height, MAX_BATCH_CONFIRMATIONS, Name, OpenItemCursor, QuarterHour,
    Slot, encode,
};

use super::{PendingRecord, count_quota_units};

/// At least one of this many stored trades of a group is pending, which bounds its memory.
const MAX_STORED_RATIO: usize = 4;
/// The size of a group's batch is at most this per quota unit of its pending trades, plus this once
/// for its header. A compacted batch has at most 190 per unit, so compactions are amortized.
const MAX_STORED_BYTES_PER_UNIT: usize = 256;
/// What each name of a batch adds to its size, for the entry in the decoded table of names.
const DECODED_NAME_BYTES: usize = 32;

/// A set of indexes of the trades of an executed batch.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct TradeSet([u64; MAX_BATCH_CONFIRMATIONS.div_ceil(64)]);

impl TradeSet {
    /// Returns the set of all indexes that are less than `end`.
    fn below(end: usize) -> Self {
        let count_bits = |word_index: usize| end.saturating_sub(64 * word_index).min(64);
        Self(std::array::from_fn(|word_index| ((1_u128 << count_bits(word_index)) - 1) as u64))
    }

    fn contains(&self, index: usize) -> bool {
        self.0[index / 64] >> (index % 64) & 1 == 1
    }

    pub fn count_indexes(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        self.0.into_iter().enumerate().flat_map(|(word_index, mut word)| {
            iter::from_fn(move || {
                let bit_index = (word != 0).then(|| word.trailing_zeros() as usize)?;
                word &= word - 1;
                Some(64 * word_index + bit_index)
            })
        })
    }

    fn subtract_set(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }
}

impl FromIterator<usize> for TradeSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut set = Self::default();
        indexes.into_iter().for_each(|index| set.0[index / 64] |= 1 << (index % 64));
        set
    }
}

/// Where a batch executed.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchOrigin {
    pub height: Height,
    /// The index of the batch's first confirmation among those of the block.
    pub confirmation_index: u32,
    /// The participant index of the signer.
    pub submitter: u32,
}

impl BatchOrigin {
    pub fn get_key(&self) -> u128 {
        get_group_key(self.to_cursor())
    }

    pub fn to_cursor(self) -> OpenItemCursor {
        OpenItemCursor { height: self.height, confirmation_index: self.confirmation_index }
    }
}

pub(super) fn get_group_key(cursor: OpenItemCursor) -> u128 {
    u128::from(cursor.height.0) << u32::BITS | u128::from(cursor.confirmation_index)
}

#[derive(Clone, BorshSerialize)]
pub(super) struct PendingGroup {
    origin: BatchOrigin,
    /// The trades that `batch` holds.
    stored: TradeSet,
    /// A subset of `stored` that is not empty.
    pending: TradeSet,
    /// The executed batch, or an unsigned copy of it with fewer trades.
    batch: Arc<Batch>,
    /// The earliest delivery in `pending`, and the index of a trade that has it.
    #[borsh(skip)]
    earliest: (QuarterHour, usize),
}

impl PendingGroup {
    /// Returns the group of the `pending` trades of the executed `batch`, unless there is none.
    pub fn new(origin: BatchOrigin, batch: Arc<Batch>, pending: TradeSet) -> Option<Self> {
        let stored = TradeSet::below(batch.trade_count());
        Some(Self::from_parts(origin, stored, pending, batch)?.compact_if_sparse())
    }

    fn from_parts(
        origin: BatchOrigin,
        stored: TradeSet,
        pending: TradeSet,
        batch: Arc<Batch>,
    ) -> Option<Self> {
        let group = Self { origin, stored, pending, batch, earliest: (QuarterHour(0), 0) };
        Some(Self { earliest: group.find_earliest()?, ..group })
    }

    /// Encodes `prefix`, and then all but the origin, with lists of indexes instead of the bitmaps.
    pub fn encode_sparse(&self, prefix: impl BorshSerialize) -> Box<[u8]> {
        let [stored, pending] = [&self.stored, &self.pending]
            .map(|set| set.iter_indexes().map(|index| index as u16).collect::<Vec<_>>());
        // A copy, because an allocator may keep the spare capacity of a vector that shrinks.
        encode(&(prefix, stored, pending, &self.batch)).as_slice().into()
    }

    /// Panics unless `bytes` are a result of [`Self::encode_sparse`] without its prefix.
    pub fn decode_sparse(origin: BatchOrigin, bytes: &[u8]) -> Self {
        let (sets, batch): ([Vec<u16>; 2], _) =
            borsh::from_slice(bytes).expect("an encoded group decodes");
        let [stored, pending] = sets.map(|set| set.into_iter().map(usize::from).collect());
        Self::from_parts(origin, stored, pending, batch).expect("a group has a pending trade")
    }

    pub fn origin(&self) -> BatchOrigin {
        self.origin
    }

    pub fn earliest_delivery(&self) -> QuarterHour {
        self.earliest.0
    }

    pub fn get_first_expiry(&self) -> Slot {
        self.batch.get_first_expiry()
    }

    pub fn count_pending(&self) -> usize {
        self.pending.count_indexes()
    }

    pub fn encoded_length(&self) -> usize {
        size_of::<BatchOrigin>() + 2 * size_of::<TradeSet>() + self.batch.encoded_length()
    }

    pub fn compute_leaf(&self, hasher: &mut LeafHasher) -> Hash {
        let Self { origin, stored, pending, batch, .. } = self;
        let leaf = (origin, stored, pending, batch.id(), batch.signature());
        hasher.hash_leaf(LeafKind::InternalState, &leaf)
    }

    /// Returns the group without the `removed` trades, unless none remains.
    pub fn remove_trades(&self, removed: &TradeSet) -> Option<Self> {
        let mut group = Self { pending: self.pending.subtract_set(removed), ..self.clone() };
        if removed.contains(self.earliest.1) {
            group.earliest = group.find_earliest()?;
        }
        Some(group.compact_if_sparse())
    }

    pub fn iter_records(&self) -> impl Iterator<Item = PendingRecord> {
        let digests = self.batch.get_digests();
        self.iter_pending().map(|(stored_index, trade_index)| PendingRecord {
            identity: digests.identities[stored_index],
            trade_digest: digests.trades[stored_index],
            origin: self.origin,
            trade_index: trade_index as u32,
            delivery_start: self.batch.get_trade(stored_index).delivery_start,
            quota_units: count_quota_units(&self.batch.get_trade(stored_index)),
        })
    }

    /// Returns the confirmation of `record`, which is in this group.
    pub fn get_confirmation(&self, record: &PendingRecord) -> Confirmation {
        let earlier = self.stored.iter_indexes().take_while(|&i| i < record.trade_index as usize);
        let trade = self.batch.get_trade(earlier.count()).to_trade();
        Confirmation { submitter: self.batch.signer(), trade }
    }

    /// Returns the confirmations of the trades to which `participant` is a party.
    pub fn list_party_confirmations(&self, participant: Name) -> Vec<Confirmation> {
        let trades = self.iter_pending().map(|(index, _)| self.batch.get_trade(index));
        let trades = trades.filter(|t| t.has_party(participant));
        let submitter = self.batch.signer();
        trades.map(|trade| Confirmation { submitter, trade: trade.to_trade() }).collect()
    }

    /// Iterates over each pending trade's index in `batch` and its index in the executed batch.
    fn iter_pending(&self) -> impl Iterator<Item = (usize, usize)> {
        self.stored.iter_indexes().enumerate().filter(|&(_, index)| self.pending.contains(index))
    }

    fn find_earliest(&self) -> Option<(QuarterHour, usize)> {
        let get_delivery = |index| self.batch.get_trade(index).delivery_start;
        self.iter_pending().map(|(stored_index, index)| (get_delivery(stored_index), index)).min()
    }

    /// Returns whether `batch` exceeds [`MAX_STORED_RATIO`] or [`MAX_STORED_BYTES_PER_UNIT`].
    fn is_sparse(&self) -> bool {
        let batch = &self.batch;
        let pending_count = self.count_pending();
        let size = batch.encoded_length() + DECODED_NAME_BYTES * batch.name_count();
        let is_oversized = |unit_count| size > MAX_STORED_BYTES_PER_UNIT * (unit_count + 1);
        let count_units = |(index, _)| usize::from(count_quota_units(&batch.get_trade(index)));
        // A trade has at least one unit, so most groups need no pass over their trades.
        MAX_STORED_RATIO * pending_count < batch.trade_count()
            || (is_oversized(pending_count)
                && is_oversized(self.iter_pending().map(count_units).sum()))
    }

    fn compact_if_sparse(self) -> Self {
        if !self.is_sparse() {
            return self;
        }
        let indexes = Vec::from_iter(self.iter_pending().map(|(index, _)| index));
        let batch = Arc::new(self.batch.copy_trades(&indexes));
        Self { stored: self.pending.clone(), batch, ..self }
    }
}

impl BorshDeserialize for PendingGroup {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (origin, stored, pending, batch): (_, TradeSet, _, Arc<Batch>) =
            BorshDeserialize::deserialize_reader(reader)?;
        let is_complete = stored.count_indexes() == batch.trade_count();
        let group = is_complete.then(|| Self::from_parts(origin, stored, pending, batch)).flatten();
        group.ok_or_else(|| io::Error::other("the bitmaps of a group do not match its batch"))
    }
}
