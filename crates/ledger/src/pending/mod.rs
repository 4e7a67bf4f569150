//! The pending confirmations.
//!
//! The committed trie is ordered by arrival. A block therefore appends to it, and removes mostly
//! recent neighbours, so that few nodes change. A confirmation that is matched in its own block
//! never reaches the trie.

mod entry;
mod level;

use std::hint::black_box;

use hinterland_types::merkle::LeafHasher;
use hinterland_types::{Batch, Hash, Height, IdentityDigest, QuarterHour, append_encoding};

pub(crate) use self::entry::{PendingEntry, PendingRecord};
use self::level::{Levels, RecordIndex};
use crate::request::{Request, ResolvedBatch};
use crate::trie::Trie;

/// An immutable set of pending confirmations with distinct identities.
#[derive(Clone)]
pub(crate) struct PendingSet {
    trie: Trie<PendingEntry>,
    levels: Levels,
}

impl PendingSet {
    pub fn new(trie: Trie<PendingEntry>) -> Self {
        let mut levels = Levels::default();
        levels.append_records(trie.list_entries().iter().map(|entry| entry.record));
        Self { trie, levels }
    }

    pub fn trie(&self) -> &Trie<PendingEntry> {
        &self.trie
    }

    pub fn find_entry(&self, identity: IdentityDigest) -> Option<&PendingEntry> {
        let index = self.levels.find_indexes(&[identity])[0]?;
        self.trie.find_entry(self.levels.get_record(index).get_key())
    }

    pub fn find_indexes(&self, identities: &[IdentityDigest]) -> Vec<Option<PendingIndex>> {
        let indexes = self.levels.find_indexes(identities).into_iter();
        indexes.map(|index| index.map(PendingIndex::Inherited)).collect()
    }
}

/// Where a [`PendingDraft`] holds a confirmation.
#[derive(Clone, Copy)]
pub(crate) enum PendingIndex {
    Inherited(RecordIndex),
    Added(u32),
}

/// What the rules read of a pending confirmation.
pub(crate) struct PendingRef<'a> {
    /// The participant index of the signer.
    pub submitter: usize,
    pub delivery_start: QuarterHour,
    pub trade_digest: &'a Hash,
}

/// A confirmation of the draft's block.
struct NewPending<'a> {
    /// A copy, so that a match takes one cache miss.
    trade_digest: Hash,
    batch: &'a Batch,
    trade_index: u32,
    confirmation_index: u32,
    submitter: u32,
    delivery_start: QuarterHour,
    is_removed: bool,
}

impl NewPending<'_> {
    fn to_entry(&self, height: Height, buffer: &mut Vec<u8>) -> PendingEntry {
        let &Self { trade_digest, confirmation_index, submitter, delivery_start, .. } = self;
        let record = PendingRecord {
            identity: self.batch.get_digests().identities[self.trade_index as usize],
            height,
            confirmation_index,
            submitter,
            delivery_start,
            trade_digest,
        };
        buffer.clear();
        append_encoding(buffer, &self.batch.get_trade(self.trade_index as usize));
        PendingEntry { record, encoded_trade: buffer.as_slice().into() }
    }
}

/// A [`PendingSet`] with the changes of one block.
pub(crate) struct PendingDraft<'a> {
    parent: &'a PendingSet,
    levels: Levels,
    added: Vec<NewPending<'a>>,
    /// The pending confirmation of each identity of the block, by identity index.
    current: Vec<Option<PendingIndex>>,
}

impl<'a> PendingDraft<'a> {
    pub fn new(parent: &'a PendingSet, capacity: usize) -> Self {
        let (added, current) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        Self { parent, levels: parent.levels.clone(), added, current }
    }

    pub fn add_identities(&mut self, inherited: &[Option<PendingIndex>]) {
        self.current.extend_from_slice(inherited);
    }

    /// Adds the new identities of `batch`, and loads the confirmations that it can match into the
    /// processor's cache. The misses overlap here, whereas execution would wait for each.
    pub fn prepare_batch(&mut self, batch: &ResolvedBatch) {
        self.add_identities(&batch.inherited_pending);
        let indexes: Vec<_> =
            batch.identity_indexes.iter().map(|&i| self.current[i as usize]).collect();
        let get_digest = |&index| self.get_confirmation(index).trade_digest;
        let digests: Vec<_> = indexes.iter().flatten().map(get_digest).collect();
        black_box(digests.iter().fold(0, |sum, digest| sum ^ digest.0[0]));
    }

    #[inline(always)]
    pub fn find_confirmation(&self, identity_index: usize) -> Option<PendingRef<'_>> {
        self.current[identity_index].map(|index| self.get_confirmation(index))
    }

    #[inline(always)]
    fn get_confirmation(&self, index: PendingIndex) -> PendingRef<'_> {
        let (submitter, delivery_start, trade_digest) = match index {
            PendingIndex::Inherited(index) => {
                let record = self.levels.get_record(index);
                (record.submitter, record.delivery_start, &record.trade_digest)
            }
            PendingIndex::Added(index) => {
                let added = &self.added[index as usize];
                (added.submitter, added.delivery_start, &added.trade_digest)
            }
        };
        PendingRef { submitter: submitter as usize, delivery_start, trade_digest }
    }

    /// Returns the participant index of the signer of the confirmation that it removes.
    #[inline]
    pub fn remove_confirmation(&mut self, identity_index: usize) -> Option<usize> {
        let submitter = match self.current[identity_index].take()? {
            PendingIndex::Inherited(index) => {
                self.levels.remove_record(index);
                self.levels.get_record(index).submitter
            }
            PendingIndex::Added(index) => {
                let added = &mut self.added[index as usize];
                added.is_removed = true;
                added.submitter
            }
        };
        Some(submitter as usize)
    }

    /// Adds the block's confirmation at `confirmation_index`, whose identity has none pending.
    #[inline]
    pub fn add_confirmation(&mut self, request: &Request<'a>, confirmation_index: usize) {
        self.current[request.identity_index] = Some(PendingIndex::Added(self.added.len() as u32));
        self.added.push(NewPending {
            trade_digest: *request.trade_digest,
            batch: request.batch,
            trade_index: request.trade_index as u32,
            confirmation_index: confirmation_index as u32,
            submitter: request.submitter as u32,
            delivery_start: request.trade.delivery_start,
            is_removed: false,
        });
    }

    /// Returns the set after the block at `height`.
    pub fn commit(&self, hasher: &mut LeafHasher, height: Height) -> PendingSet {
        let removed = self.levels.iter_removed(&self.parent.levels);
        let removals: Vec<_> = removed.map(|record| (record.get_key(), ())).collect();
        let retained = self.parent.trie.update(hasher, &removals, &|_, ()| None);

        let added: Vec<_> = self.added.iter().filter(|added| !added.is_removed).collect();
        let mut buffer = Vec::new();
        let entries: Vec<_> =
            added.iter().map(|added| added.to_entry(height, &mut buffer)).collect();
        let mut levels = self.levels.clone();
        levels.append_records(entries.iter().map(|entry| entry.record));
        let appended = Trie::from_sorted(hasher, entries);
        PendingSet { trie: Trie::join(hasher, retained, appended), levels }
    }
}
