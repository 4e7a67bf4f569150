//! The order of the leaves: summaries, transactions, expired confirmations, and then the
//! confirmations of each batch that are not `Pending`.

use std::ops::Range;
use std::sync::Arc;

use crate::{Batch, BlockResults, Confirmation, Outcome, ResultRef};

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

    /// Yields one value per result leaf, in order. `map_expired` and `map_batch` also get the index
    /// of their argument. `map_batch` returns the function of a trade's index and its outcome.
    #[inline]
    pub(super) fn map_result_leaves<'a, T, F: FnMut(usize, Outcome) -> T>(
        &'a self,
        batches: &'a [Arc<Batch>],
        mut map_expired: impl FnMut(usize, &'a Confirmation) -> T,
        mut map_batch: impl FnMut(usize, &'a Batch) -> F,
    ) -> impl Iterator<Item = T> {
        let expired =
            self.expired.iter().enumerate().map(move |(i, expired)| map_expired(i, expired));
        let batches = iter_batch_outcomes(batches, self).enumerate();
        expired.chain(batches.flat_map(move |(batch_index, (batch, outcomes))| {
            let mut map_trade = map_batch(batch_index, batch);
            let outcomes = outcomes.iter().enumerate().filter(|(_, outcome)| outcome.has_leaf());
            outcomes.map(move |(trade_index, &outcome)| map_trade(trade_index, outcome))
        }))
    }

    /// Iterates over the results in the order of their leaves.
    pub fn iter_results<'a>(
        &'a self,
        batches: &'a [Arc<Batch>],
    ) -> impl Iterator<Item = ResultRef<'a>> {
        self.map_result_leaves(
            batches,
            |_, expired| expired.to_expired_result(),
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
