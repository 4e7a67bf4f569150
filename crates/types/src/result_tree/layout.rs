//! The order of the leaves: summaries, transactions, expired confirmations, the
//! confirmations of each batch that are not `Pending`, and then the trades that the operators booked.

use std::ops::Range;
use std::sync::Arc;

use crate::{Batch, BlockResults, Outcome, ResultRef};

pub fn get_first_result_index(participant_count: usize, transaction_count: usize) -> u32 {
    (participant_count + transaction_count) as u32
}

impl Outcome {
    #[inline]
    pub fn has_leaf(self) -> bool {
        !matches!(self, Self::Pending)
    }
}

impl BlockResults {
    pub fn get_first_result_index(&self) -> u32 {
        get_first_result_index(self.participant_count as usize, self.transaction_outcomes.len())
    }

    /// Indexes the results whose trades are in the write set and in no batch: the expired ones, and then
    /// the booked ones.
    pub(super) fn get_stored_result(&self, index: usize) -> ResultRef<'_> {
        match index.checked_sub(self.expired.len()) {
            None => self.expired[index].to_result(Outcome::Expired),
            Some(index) => self.clearing.booked_trades[index].to_result(Outcome::Settled),
        }
    }

    /// Yields one value per result leaf, in order. `map_stored` and `map_batch` also get the index
    /// of their argument. `map_batch` returns the function of a trade's index and its outcome.
    #[inline]
    pub(super) fn map_result_leaves<'a, T, F: FnMut(usize, Outcome) -> T>(
        &'a self,
        batches: &'a [Arc<Batch>],
        map_stored: impl Fn(usize, ResultRef<'a>) -> T + Copy,
        mut map_batch: impl FnMut(usize, &'a Batch) -> F,
    ) -> impl Iterator<Item = T> {
        let map_range = move |indexes: Range<usize>| {
            indexes.map(move |index| map_stored(index, self.get_stored_result(index)))
        };
        let first_booked = self.expired.len();
        let booked = map_range(first_booked..first_booked + self.clearing.booked_trades.len());
        let batches = iter_batch_outcomes(batches, self).enumerate();
        map_range(0..first_booked)
            .chain(batches.flat_map(move |(batch_index, (batch, outcomes))| {
                let mut map_trade = map_batch(batch_index, batch);
                let outcomes =
                    outcomes.iter().enumerate().filter(|(_, outcome)| outcome.has_leaf());
                outcomes.map(move |(trade_index, &outcome)| map_trade(trade_index, outcome))
            }))
            .chain(booked)
    }

    /// Iterates over the results in the order of their leaves.
    pub fn iter_results<'a>(
        &'a self,
        batches: &'a [Arc<Batch>],
    ) -> impl Iterator<Item = ResultRef<'a>> {
        self.map_result_leaves(
            batches,
            |_, result| result,
            |_, batch| {
                let submitter = batch.signer();
                move |index, outcome| ResultRef {
                    submitter,
                    outcome,
                    trade: batch.get_trade(index),
                }
            },
        )
    }

    /// Pairs each batch with the outcomes of its confirmations and the indexes of their leaves.
    pub fn iter_batch_leaves<'a>(
        &'a self,
        batches: &'a [Arc<Batch>],
    ) -> impl Iterator<Item = (&'a Batch, &'a [Outcome], Range<u32>)> {
        let mut end = self.get_first_result_index() + self.expired.len() as u32;
        iter_batch_outcomes(batches, self).map(move |(batch, outcomes)| {
            let start = end;
            end += outcomes.iter().filter(|outcome| outcome.has_leaf()).count() as u32;
            (batch, outcomes, start..end)
        })
    }
}

/// Pairs each batch with the outcomes of its confirmations.
pub(super) fn iter_batch_outcomes<'a>(
    batches: &'a [Arc<Batch>],
    results: &'a BlockResults,
) -> impl Iterator<Item = (&'a Batch, &'a [Outcome])> {
    batches.iter().scan(&results.outcomes[..], |outcomes, batch| {
        Some((&**batch, outcomes.split_off(..batch.trade_count())?))
    })
}
