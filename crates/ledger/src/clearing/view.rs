//! Reads of the books and the cycles.

use hinterland_types::{Book, ClearingProof, Cycle, CycleLine, Hash, Name, Obligation};

use crate::LedgerView;

impl LedgerView {
    /// Returns `None` if the block's rules have no clearing. The methods that take a
    /// `participant_index` need a block that has.
    pub fn prove_clearing(&self) -> Option<ClearingProof> {
        let state = &*self.state;
        Some(ClearingProof {
            heads_root: state.head_coverage?.compute_heads_root(state.member_heads.root()),
            terms: (*state.clearing.terms).clone(),
            books_root: state.clearing.books.root(),
            cycles_root: state.clearing.cycles.root(),
            cancellations_root: state.clearing.cancellations.root(),
            last_cancellation_height: state.clearing.last_cancellation_height,
            core_digest: state.compute_core_digest(&state.get_roots()),
            settings_digest: state.directory.settings_digest(),
            directory_digest: state.directory.state_digest(),
            accounts_root: state.accounts.root(),
        })
    }

    /// Returns the book with its path to `books_root`.
    pub fn prove_book(&self, participant_index: usize) -> (Book, Vec<Hash>) {
        let clearing = &self.state.clearing;
        let book = clearing.get_book(participant_index).book.clone();
        (book, clearing.books.prove_entry(participant_index))
    }

    /// Returns them ordered by `cycle_number`.
    pub fn list_paid_obligations(&self, participant_index: usize) -> Vec<Obligation> {
        self.state.clearing.get_book(participant_index).list_paid_obligations()
    }

    /// Returns them in order of admission.
    pub fn list_books(&self) -> Vec<Book> {
        self.state.clearing.books.iter_entries().map(|entry| entry.book.clone()).collect()
    }

    /// Returns them ordered by `cycle_number`.
    pub fn list_cycles(&self) -> Vec<Cycle> {
        let mut cycles = self.state.clearing.cycles.list_entries();
        cycles.sort_unstable_by_key(|cycle| cycle.cycle_number);
        cycles
    }

    /// Returns them in order of admission, or `None` if no cycle has the id `cycle`.
    pub fn list_cycle_lines(&self, cycle: Name) -> Option<Vec<CycleLine>> {
        let clearing = &self.state.clearing;
        let cycle_number = clearing.cycles.find_entry(Cycle::compute_key(cycle))?.cycle_number;
        let lines = clearing.books.iter_entries().filter_map(|entry| {
            let Obligation { direction, amount, .. } = entry.find_obligation(cycle_number)?;
            Some(CycleLine { participant: entry.book.participant, direction, amount })
        });
        Some(lines.collect())
    }
}
