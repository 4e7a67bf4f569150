//! One participant's book, as the state holds it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, TrieEntry};
use hinterland_types::{Amount, Book, Hash, Name, Obligation, ObligationStatus, Price, Salt};

use super::ShortPositions;
use crate::member_table::MemberEntry;
use crate::trie::{Entry, Trie};

#[derive(Clone)]
pub(crate) struct BookEntry {
    pub book: Book,
    paid_obligations: Trie<Obligation>,
    /// The source of `book.short_exposure`. No digest covers it.
    pub(super) short_positions: ShortPositions,
}

impl BookEntry {
    pub fn new(participant_index: usize, participant: Name) -> Self {
        let book = Book {
            salt: Salt::ZERO,
            participant_index: participant_index as u32,
            participant,
            is_house_account: false,
            collateral: Amount(0),
            short_exposure: Amount(0),
            unpaid_obligations: Vec::new(),
            paid_root: Hash::ZERO,
            cancellations_head: Hash::ZERO,
        };
        Self { book, paid_obligations: Trie::EMPTY, short_positions: ShortPositions::default() }
    }

    /// Follows every change of `short_positions` or of the risk prices.
    pub(super) fn update_exposure(&mut self, risk_prices: &[Price]) {
        self.book.short_exposure = self.short_positions.revalue_quantities(risk_prices);
    }

    /// Returns the headroom less the cash balance and the credit limit.
    #[inline]
    pub fn get_headroom_offset(&self) -> Amount {
        Amount(self.book.collateral.0 - self.book.get_base_exposure().0)
    }

    pub fn list_paid_obligations(&self) -> Vec<Obligation> {
        self.paid_obligations.list_entries()
    }

    pub fn find_obligation(&self, cycle_number: u32) -> Option<Obligation> {
        let mut unpaid = self.book.unpaid_obligations.iter();
        let unpaid = unpaid.find(|obligation| obligation.cycle_number == cycle_number);
        unpaid.or_else(|| self.paid_obligations.find_entry(cycle_number.into())).copied()
    }

    /// Stores `obligation` according to its status, in place of any with its `cycle_number`.
    pub fn store_obligation(&mut self, obligation: Obligation) {
        let unpaid = &mut self.book.unpaid_obligations;
        unpaid.retain(|other| other.cycle_number != obligation.cycle_number);
        let is_paid = obligation.get_status() == ObligationStatus::Paid;
        if !is_paid {
            let index =
                unpaid.partition_point(|other| other.cycle_number < obligation.cycle_number);
            unpaid.insert(index, obligation);
        }
        let key = obligation.cycle_number.into();
        if is_paid || self.paid_obligations.find_entry(key).is_some() {
            let changes = [(key, is_paid.then_some(obligation))];
            self.paid_obligations =
                self.paid_obligations.update(&mut LeafHasher::default(), &changes, &|_, new| *new);
            self.book.paid_root = self.paid_obligations.root();
        }
    }
}

impl MemberEntry for BookEntry {
    /// What a change reads depends on the change, so the block loads it.
    const PREFETCH_DEPTH: usize = 0;

    fn prefetch(&self, _: usize) {}
}

/// With consecutive keys and one entry per bucket, the trie has the shape of a `MerkleTree`.
impl Entry for BookEntry {
    const BUCKET_SIZE: usize = 1;

    fn get_key(&self) -> u128 {
        self.book.participant_index.into()
    }

    fn get_weight(&self) -> usize {
        2 + self.book.unpaid_obligations.len() + self.paid_obligations.entry_count()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        entries[0].book.hash_leaf(hasher)
    }
}

impl Entry for Obligation {
    const BUCKET_SIZE: usize = <Self as TrieEntry>::BUCKET_SIZE;

    fn get_key(&self) -> u128 {
        TrieEntry::get_key(self)
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        TrieEntry::hash_bucket(hasher, entries)
    }
}

impl BorshSerialize for BookEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.book, self.list_paid_obligations()).serialize(writer)
    }
}

impl BorshDeserialize for BookEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (book, paid): (Book, _) = BorshDeserialize::deserialize_reader(reader)?;
        let paid_obligations = Trie::try_from_sorted(&mut LeafHasher::default(), paid)
            .filter(|trie| trie.root() == book.paid_root)
            .ok_or_else(|| io::Error::other("the paid obligations do not lead to paid_root"))?;
        Ok(Self { book, paid_obligations, short_positions: ShortPositions::default() })
    }
}
