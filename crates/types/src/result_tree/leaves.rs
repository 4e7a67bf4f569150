//! The digests of any range of a block's leaves, so that subtrees can be hashed independently.

use std::ops::Range;
use std::sync::Arc;

use crate::merkle::LeafHasher;
use crate::prefetch::prefetch_value;
use crate::results::{encode_outcomes, hash_result_leaves};
use crate::transaction_receipt::hash_transaction_leaf;
use crate::{Batch, BlockResults, Hash, Name, Outcome, ParticipantSummary, Salt, hash_results};

/// The salts absorb the outcomes, so that the root also commits to the indexes of the `Pending`
/// ones, which have no leaf.
pub(super) struct SaltStream(blake3::OutputReader);

impl SaltStream {
    pub fn new(salt_seed: Hash, encoded_outcomes: &[u8]) -> Self {
        Self(blake3::Hasher::new_keyed(&salt_seed.0).update(encoded_outcomes).finalize_xof())
    }

    pub fn list_salts(&self, leaf_indexes: Range<u32>) -> Vec<Salt> {
        let mut salts = vec![[0; size_of::<Salt>()]; leaf_indexes.len()];
        let mut reader = self.0.clone();
        reader.set_position(u64::from(leaf_indexes.start) * size_of::<Salt>() as u64);
        reader.fill(salts.as_flattened_mut());
        salts.into_iter().map(Salt).collect()
    }

    pub fn get_salt(&self, leaf_index: u32) -> Salt {
        self.list_salts(leaf_index..leaf_index + 1)[0]
    }
}

pub(super) struct Leaves<'a> {
    summaries: &'a [ParticipantSummary],
    /// The digests of the transactions and the expired confirmations, which follow the summaries.
    earlier_digests: Vec<Hash>,
    batches: Vec<(&'a Batch, &'a [Outcome], Range<u32>)>,
    /// The digests of the booked trades, which are the last leaves.
    later_digests: Vec<Hash>,
    first_later_index: u32,
    pub salts: SaltStream,
}

/// Returns the part of `items` that is in `leaf_indexes`, given the leaf index of the first item.
fn select_items<'a, T>(items: &'a [T], first_index: u32, leaf_indexes: &Range<u32>) -> &'a [T] {
    let get_offset = |index: u32| (index.saturating_sub(first_index) as usize).min(items.len());
    &items[get_offset(leaf_indexes.start)..get_offset(leaf_indexes.end)]
}

impl<'a> Leaves<'a> {
    pub fn new(
        batches: &'a [Arc<Batch>],
        results: &'a BlockResults,
        summaries: &'a [ParticipantSummary],
    ) -> Self {
        let salts = SaltStream::new(results.salt_seed, &encode_outcomes(&results.outcomes));
        let transactions = results.iter_transaction_leaves(batches).zip(summaries.len() as u32..);
        let mut earlier_digests =
            Vec::from_iter(transactions.map(|((transaction, outcome, details), leaf_index)| {
                let salt = salts.get_salt(leaf_index);
                hash_transaction_leaf(salt, transaction.compute_id(), outcome, details.as_ref())
            }));
        let hash_stored = |first_index: u32, indexes: Range<usize>| {
            let salts = salts.list_salts(first_index..first_index + indexes.len() as u32);
            hash_results(salts.into_iter().zip(indexes.map(|i| results.get_stored_result(i))))
        };
        let expired_count = results.expired.len();
        earlier_digests.extend(hash_stored(results.get_first_result_index(), 0..expired_count));
        let batches = Vec::from_iter(results.iter_batch_leaves(batches));
        let first_batch_index = results.get_first_result_index() + expired_count as u32;
        let first_later_index = batches.last().map_or(first_batch_index, |batch| batch.2.end);
        let booked = expired_count..expired_count + results.clearing.booked_trades.len();
        let later_digests = hash_stored(first_later_index, booked);
        Self { summaries, earlier_digests, batches, later_digests, first_later_index, salts }
    }

    pub fn list_digests(&self, leaf_indexes: Range<u32>) -> Vec<Hash> {
        let mut digests = Vec::with_capacity(leaf_indexes.len());
        let salts = self.salts.list_salts(leaf_indexes.clone());
        let hasher = &mut LeafHasher::default();
        let summaries = select_items(self.summaries, 0, &leaf_indexes).iter().zip(&salts);
        digests.extend(summaries.map(|(summary, &salt)| summary.hash_leaf(hasher, salt)));
        let first_index = self.summaries.len() as u32;
        digests.extend(select_items(&self.earlier_digests, first_index, &leaf_indexes));
        let results = self.list_batch_results(&leaf_indexes);
        hash_result_leaves(salts[digests.len()..].iter().zip(results))
            .for_each(|group| digests.extend(group));
        digests.extend(select_items(&self.later_digests, self.first_later_index, &leaf_indexes));
        digests
    }

    /// Returns the trade's digest, the outcome and the submitter of each leaf of a batch.
    fn list_batch_results(&self, leaf_indexes: &Range<u32>) -> Vec<(&Hash, &Outcome, &Name)> {
        let first = self.batches.partition_point(|batch| batch.2.end <= leaf_indexes.start);
        let batches = self.batches[first..].iter().take_while(|b| b.2.start < leaf_indexes.end);
        let mut results = Vec::with_capacity(leaf_indexes.len());
        let mut trade_indexes = Vec::new();
        for (batch, outcomes, leaves) in batches {
            // Without a branch, because `Pending` is unpredictable.
            trade_indexes.resize(outcomes.len(), 0);
            let mut count = 0;
            for (index, outcome) in outcomes.iter().enumerate() {
                trade_indexes[count] = index;
                count += usize::from(outcome.has_leaf());
            }
            let digests = &batch.get_digests().trades;
            let selected = select_items(&trade_indexes[..count], leaves.start, leaf_indexes);
            results.extend(selected.iter().map(|&index| {
                prefetch_value(&digests[index]);
                (&digests[index], &outcomes[index], batch.get_signer_ref())
            }));
        }
        results
    }
}
