//! The clearing state during one block.

use std::sync::Arc;

use hinterland_types::prefetch::prefetch_value;
use hinterland_types::{
    Amount, Chain, ClearingResults, ClearingTerms, Cycle, Hash, Height, Name, PositionChange,
    Price, QuarterHour, Rules, Slot,
};

use super::deferred::DeferredChanges;
use super::{
    BookEntry, CancellationEntry, ClearingState, ShortPositions, count_summands, index_risk_prices,
    needs_short_positions,
};
use crate::member_table::MemberTable;
use crate::parallel::Parallelism;
use crate::state::{AccountEntry, State, derive_salt};
use crate::trie_draft::TrieDraft;

/// The number of books that a thread edits at a time.
const BOOKS_PER_TASK: usize = 16;
/// This many positions are indexed or released in the time of one confirmation.
const POSITIONS_PER_WORK: usize = 16;
/// The change of a book takes as long as this many confirmations.
const WORK_PER_BOOK: usize = 2;

pub(crate) struct ClearingDraft<'a> {
    parent: &'a ClearingState,
    /// A new risk price takes effect at the end of the block.
    pub terms: Arc<ClearingTerms>,
    /// The changed books by participant index. It is only as long as they need.
    books: Vec<Option<Box<BookEntry>>>,
    deferred: DeferredChanges,
    pub cycles: TrieDraft<'a, Cycle>,
    pub cycle_count: u32,
    pub cancellations: TrieDraft<'a, CancellationEntry>,
    pub last_cancellation_height: Height,
    /// The quarter-hour of the block's timestamp.
    first_undelivered: QuarterHour,
    has_books: bool,
    min_parallel_size: usize,
    pub results: ClearingResults,
}

impl<'a> ClearingDraft<'a> {
    /// Starts the block of `slot`, in which the quarter-hours that have ended carry no exposure.
    pub fn new(
        chain: &Chain,
        parent: &'a State,
        slot: Slot,
        rules: Rules,
        min_parallel_size: usize,
    ) -> Self {
        let clearing = &parent.clearing;
        let get_quarter_hour = |slot| QuarterHour::containing(chain.get_slot_start(slot));
        let mut draft = Self {
            parent: clearing,
            terms: clearing.terms.clone(),
            books: Vec::new(),
            deferred: DeferredChanges::default(),
            cycles: TrieDraft::new(&clearing.cycles),
            cycle_count: clearing.cycles.entry_count() as u32,
            cancellations: TrieDraft::new(&clearing.cancellations),
            last_cancellation_height: clearing.last_cancellation_height,
            first_undelivered: get_quarter_hour(slot),
            has_books: rules.has_clearing,
            min_parallel_size,
            results: ClearingResults::default(),
        };
        if rules.has_clearing && !parent.rules.has_clearing {
            let participants = parent.directory.participants().iter().enumerate();
            participants.for_each(|(index, entry)| draft.open_book(index, entry.name));
        }
        let previous = get_quarter_hour(parent.fixed_state.slot);
        if clearing.has_short_positions && previous < draft.first_undelivered {
            draft.release_deliveries(parent, previous);
        }
        draft
    }

    fn release_deliveries(&mut self, parent: &'a State, previous: QuarterHour) {
        let (clearing, first_undelivered) = (self.parent, self.first_undelivered);
        let release_book = |&entry: &&BookEntry| {
            entry.short_positions.may_have_deliveries(first_undelivered).then(|| {
                let mut entry = Box::new(entry.clone());
                entry.short_positions.release_deliveries(previous..first_undelivered);
                entry.update_exposure(&clearing.risk_prices);
                entry
            })
        };
        let books = Vec::from_iter(clearing.books.iter_entries());
        let work = count_summands(&parent.accounts) / POSITIONS_PER_WORK;
        let parallelism = Parallelism::for_work(work, self.min_parallel_size);
        let groups = parallelism.map_chunks(&books, BOOKS_PER_TASK, |books| {
            Vec::from_iter(books.iter().map(release_book))
        });
        self.books = groups.into_iter().flatten().collect();
    }

    #[inline]
    fn get_draft_slot(&mut self, participant_index: usize) -> &mut Option<Box<BookEntry>> {
        if self.books.len() <= participant_index {
            self.books.resize_with(participant_index + 1, || None);
        }
        &mut self.books[participant_index]
    }

    pub fn open_book(&mut self, participant_index: usize, participant: Name) {
        let entry = BookEntry::new(participant_index, participant);
        *self.get_draft_slot(participant_index) = Some(entry.into());
    }

    #[inline]
    fn find_changed_book(&self, participant_index: usize) -> Option<&BookEntry> {
        self.books.get(participant_index)?.as_deref()
    }

    pub fn get_book(&self, participant_index: usize) -> &BookEntry {
        self.find_changed_book(participant_index)
            .unwrap_or_else(|| self.parent.get_book(participant_index))
    }

    #[inline]
    pub fn edit_book(&mut self, participant_index: usize) -> &mut BookEntry {
        let parent = self.parent;
        self.get_draft_slot(participant_index)
            .get_or_insert_with(|| parent.get_book(participant_index).clone().into())
    }

    /// Returns the participant's headroom less its cash balance and its credit limit. It is a lower bound
    /// while the participant has deferred changes.
    #[inline]
    pub fn get_headroom_offset(&self, participant_index: usize) -> Amount {
        let Amount(offset) = match self.find_changed_book(participant_index) {
            Some(entry) => entry.get_headroom_offset(),
            None => *self.parent.headroom_offsets.get(participant_index).unwrap_or(&Amount(0)),
        };
        Amount(offset - self.deferred.get_max_increase(participant_index).0)
    }

    /// Returns `None` for a risk price of zero.
    #[inline]
    pub fn find_risk_price(&self, zone_index: usize) -> Option<Price> {
        self.parent.risk_prices.get(zone_index).copied().filter(|price| price.0 != 0)
    }

    /// Returns by how much `change` would raise the `short_exposure` of a participant that has no
    /// deferred changes.
    pub fn predict_exposure_change(
        &self,
        participant_index: usize,
        change: &PositionChange,
    ) -> Amount {
        let Some(price) = self.find_risk_price(change.zone_index.into()) else { return Amount(0) };
        let entry = self.get_book(participant_index);
        let exposure =
            entry.short_positions.predict_exposure(change, price, self.first_undelivered);
        Amount(exposure.0 - entry.book.short_exposure.0)
    }

    /// Accompanies every change of a participant's positions.
    #[inline]
    pub fn apply_position_change(&mut self, participant_index: usize, change: &PositionChange) {
        if self.parent.has_short_positions {
            let price = self.find_risk_price(change.zone_index.into()).unwrap_or(Price(0));
            self.deferred.push_change(participant_index, *change, price);
        }
    }

    /// Makes the participant's `short_exposure` and headroom exact.
    #[cold]
    pub fn apply_deferred(&mut self, participant_index: usize) {
        if self.deferred.has_changes(participant_index) {
            self.edit_book(participant_index);
            let mut entry = self.books[participant_index].take().expect("the book has a draft");
            self.add_deferred(&mut entry);
            entry.update_exposure(&self.parent.risk_prices);
            self.books[participant_index] = Some(entry);
            self.deferred.remove_changes(participant_index);
        }
    }

    /// Has the effect of [`Self::apply_deferred`] on every participant.
    pub fn apply_all_deferred(&mut self) {
        (0..self.deferred.get_index_bound()).for_each(|index| self.apply_deferred(index));
        self.deferred = DeferredChanges::default();
    }

    fn add_deferred(&self, entry: &mut BookEntry) {
        let changes = self.deferred.iter_changes(entry.book.participant_index as usize);
        entry.short_positions.apply_changes(changes, self.first_undelivered);
    }

    /// Loads what [`Self::add_deferred`] reads for `indexes` into the processor's cache.
    fn prefetch_books(&self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| prefetch_value(self.get_book(index)));
        for depth in 0..ShortPositions::PREFETCH_DEPTH {
            for &index in indexes {
                let positions = &self.get_book(index).short_positions;
                positions.prefetch_pages(self.deferred.iter_changes(index), depth);
            }
        }
    }

    /// Returns the state after the block, whose `accounts` are committed. `list_zones` is called only
    /// if a risk price has changed.
    pub fn commit(
        self,
        accounts: &MemberTable<AccountEntry>,
        list_zones: impl FnOnce() -> Vec<Name>,
        salt_seed: Hash,
        confirmation_count: usize,
    ) -> ClearingState {
        let parent = self.parent;
        let has_new_prices = self.terms.risk_prices != parent.terms.risk_prices;
        let mut risk_prices = parent.risk_prices.clone();
        if has_new_prices {
            risk_prices = index_risk_prices(&self.terms, &list_zones());
        }
        let builds_short_positions = self.has_books
            && !parent.has_short_positions
            && needs_short_positions(accounts, &risk_prices);
        let indexes = if has_new_prices || builds_short_positions {
            Vec::from_iter(0..accounts.entry_count())
        } else {
            let is_changed = |&index: &usize| {
                self.find_changed_book(index).is_some() || self.deferred.has_changes(index)
            };
            let index_bound = self.books.len().max(self.deferred.get_index_bound());
            Vec::from_iter((0..index_bound).filter(is_changed))
        };
        let indexed_count = if builds_short_positions { count_summands(accounts) } else { 0 };
        let work =
            confirmation_count + WORK_PER_BOOK * indexes.len() + indexed_count / POSITIONS_PER_WORK;
        let parallelism = Parallelism::for_work(work, self.min_parallel_size);
        let prefetch_books = |indexes: &[usize]| self.prefetch_books(indexes);
        let books = parent.books.update_with_prefetch(
            &indexes,
            parallelism,
            prefetch_books,
            |_, index, old| {
                let mut entry = self.get_book(index).clone();
                if builds_short_positions {
                    let account = accounts.find_entry(index).expect("a book has an account");
                    entry.short_positions =
                        ShortPositions::new(&account.positions, self.first_undelivered);
                } else if self.deferred.has_changes(index) {
                    self.add_deferred(&mut entry);
                }
                entry.update_exposure(&risk_prices);
                if old.is_none_or(|old| old.book != entry.book) {
                    entry.book.salt = derive_salt("hinterland/book-salt", salt_seed, index);
                }
                entry
            },
        );
        let mut headroom_offsets = parent.headroom_offsets.clone();
        if !indexes.is_empty() {
            let offsets = Arc::make_mut(&mut headroom_offsets);
            offsets.resize(accounts.entry_count(), Amount(0));
            for &index in &indexes {
                let entry = books.find_entry(index).expect("the update has added the book");
                offsets[index] = entry.get_headroom_offset();
            }
        }
        ClearingState {
            terms: self.terms,
            books,
            cycles: self.cycles.commit(),
            cancellations: self.cancellations.commit(),
            last_cancellation_height: self.last_cancellation_height,
            risk_prices,
            has_short_positions: parent.has_short_positions || builds_short_positions,
            headroom_offsets,
        }
    }
}

impl ClearingState {
    pub fn get_book(&self, participant_index: usize) -> &BookEntry {
        self.books.find_entry(participant_index).expect("a participant has a book")
    }
}
