//! The clearing house's part of the state: its terms, a book per participant, and the cycles.

mod book;
mod cancellations;
mod deferred;
mod draft;
mod short_positions;
mod view;

use std::sync::Arc;

use hinterland_types::merkle::{LeafHasher, TrieEntry};
use hinterland_types::{
    Amount, ClearingTerms, Cycle, Directory, Hash, Height, Name, Price, QuarterHour,
    compute_clearing_root,
};

pub(crate) use self::book::BookEntry;
pub(crate) use self::cancellations::{CancellationEntry, get_cancellation_key};
pub(crate) use self::deferred::get_max_increase;
pub(crate) use self::draft::ClearingDraft;
use self::short_positions::ShortPositions;
use crate::member_table::MemberTable;
use crate::parallel::Parallelism;
use crate::state::AccountEntry;
use crate::trie::{Entry, Trie};

/// One block can index this many positions. With fewer, trades pay for the index only from the first risk price.
const MAX_UNINDEXED_POSITION_COUNT: usize = 1_000_000;

/// It is empty before rules version 4. A clone shares everything.
#[derive(Clone)]
pub(crate) struct ClearingState {
    pub terms: Arc<ClearingTerms>,
    pub books: MemberTable<BookEntry>,
    pub cycles: Trie<Cycle>,
    pub cancellations: Trie<CancellationEntry>,
    pub last_cancellation_height: Height,
    /// The risk prices of `terms` by zone index. It ends with the last one that is not zero.
    risk_prices: Arc<[Price]>,
    /// Whether the books have their [`ShortPositions`]. No root depends on it.
    has_short_positions: bool,
    /// Each book's collateral less its base exposure, so that a credit check reads no book.
    headroom_offsets: Arc<Vec<Amount>>,
}

impl Default for ClearingState {
    fn default() -> Self {
        Self {
            terms: Arc::default(),
            books: MemberTable::default(),
            cycles: Trie::EMPTY,
            cancellations: Trie::EMPTY,
            last_cancellation_height: Height(0),
            risk_prices: Arc::default(),
            has_short_positions: false,
            headroom_offsets: Arc::default(),
        }
    }
}

impl ClearingState {
    pub fn compute_root(&self) -> Hash {
        let roots = [self.books.root(), self.cycles.root(), self.cancellations.root()];
        compute_clearing_root(&self.terms, self.last_cancellation_height, roots)
    }

    /// Adopts the `books` of a snapshot, and computes the values that it omits because they follow from the rest.
    pub fn restore_books(
        &mut self,
        mut books: Vec<BookEntry>,
        directory: &Directory,
        accounts: &MemberTable<AccountEntry>,
        first_undelivered: QuarterHour,
    ) {
        self.risk_prices = index_risk_prices(&self.terms, directory.zones());
        self.has_short_positions =
            !books.is_empty() && needs_short_positions(accounts, &self.risk_prices);
        if self.has_short_positions {
            let accounts = Vec::from_iter(accounts.iter_entries());
            let indexes = Parallelism::Threads.map_chunks(&accounts, 1, |accounts| {
                ShortPositions::new(&accounts[0].positions, first_undelivered)
            });
            for (entry, short_positions) in books.iter_mut().zip(indexes) {
                entry.short_positions = short_positions;
                entry.update_exposure(&self.risk_prices);
            }
        }
        self.headroom_offsets =
            Arc::new(books.iter().map(BookEntry::get_headroom_offset).collect());
        self.books = MemberTable::from_entries(books);
    }
}

fn count_summands(accounts: &MemberTable<AccountEntry>) -> usize {
    accounts.iter_entries().map(|account| account.positions.count_summands()).sum()
}

/// A large state keeps the index without a risk price too, so that the first price is only a multiplication.
fn needs_short_positions(accounts: &MemberTable<AccountEntry>, risk_prices: &[Price]) -> bool {
    !risk_prices.is_empty() || count_summands(accounts) > MAX_UNINDEXED_POSITION_COUNT
}

fn index_risk_prices(terms: &ClearingTerms, zones: &[Name]) -> Arc<[Price]> {
    let find_price = |zone| {
        let index = terms.risk_prices.binary_search_by_key(zone, |entry| entry.zone);
        index.map_or(Price(0), |index| terms.risk_prices[index].risk_price)
    };
    let mut prices = Vec::from_iter(zones.iter().map(find_price));
    while prices.pop_if(|price| *price == Price(0)).is_some() {}
    prices.into()
}

impl Entry for Cycle {
    const BUCKET_SIZE: usize = <Self as TrieEntry>::BUCKET_SIZE;

    fn get_key(&self) -> u128 {
        TrieEntry::get_key(self)
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        TrieEntry::hash_bucket(hasher, entries)
    }
}
