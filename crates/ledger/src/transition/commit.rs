//! Writes the changes of a block to the tries, once and sorted by key.

use std::borrow::Cow;
use std::sync::Arc;

use hinterland_types::merkle::LeafHasher;
use hinterland_types::{
    Batch, BlockResults, Directory, Epoch, Hash, ResultTree, Rules, Settings, Slot,
};

use super::merge_plan::MergePlan;
use super::{GovernanceDraft, Transition};
use crate::day_heads::extend_heads;
use crate::entries::BlockEntries;
use crate::hash_chain::extend_accumulators;
use crate::parallel::Parallelism;
use crate::state::{BatchEntry, FixedState, State};
use crate::trie::{Entry, Trie, sort_changes};

/// Per block. It exceeds the number of records with an expiry that a block can add.
const MAX_EXPIRED_RECORD_COUNT: usize = 12_000;
/// A block removes at most this many more batch ids than it adds.
const BASE_EXPIRED_BATCH_COUNT: usize = 50_000;

impl Transition<'_> {
    /// Returns the new state, the result tree and the index entries of the block of `batches`.
    pub fn commit(
        self,
        batches: &[Arc<Batch>],
        parallelism: Parallelism,
    ) -> (State, ResultTree, BlockEntries) {
        let fixed_state = self.commit_fixed_state(batches);
        let Self { chain, parent, rules, cutoffs, accounts, pending, entries, .. } = self;
        let GovernanceDraft { directory, setting_overrides, lost_blocks, pending_change, .. } =
            self.governance;
        let FixedState { salt_seed, height, slot, .. } = fixed_state;
        let timestamp = chain.get_slot_start(slot);
        let confirmation_count = self.results.outcomes.len();
        let mut clearing = self.clearing;
        let results = Arc::new(BlockResults {
            salt_seed,
            expired: self.results.expired,
            outcomes: self.results.outcomes,
            participant_count: parent.directory.participants().len() as u32,
            transaction_outcomes: self.results.transaction_outcomes,
            clearing: std::mem::take(&mut clearing.results),
        });
        let create_tree = || {
            ResultTree::from_subtrees(
                &parent.directory,
                batches,
                results,
                |indexes, hash_subtree| {
                    parallelism.map_chunks(indexes, 1, |indexes| hash_subtree(indexes[0]))
                },
            )
        };
        let commit_members = || {
            let settlements = &self.settlements.group_by_party(directory.participants.len());
            let commit_accounts = || {
                let cutoff = cutoffs.oldest_position;
                let plan = MergePlan::new(&parent.accounts, settlements, cutoff, rules);
                let work = confirmation_count + plan.work;
                let parallelism = Parallelism::for_work(work, self.min_parallel_size);
                accounts.commit(&directory, settlements, &plan, salt_seed, cutoff, parallelism)
            };
            let commit_heads = || {
                let (stored, block) = (&parent.member_heads, (salt_seed, height, timestamp));
                let extend = || extend_heads(stored, settlements, &directory, block, parallelism);
                rules.has_day_heads.then(extend).unwrap_or_default()
            };
            parallelism.run_both(commit_accounts, commit_heads)
        };
        let commit_trades = || {
            parallelism.run_both(
                || pending.commit(height, parallelism),
                || {
                    let (stored, cutoff) = (&parent.accumulators, cutoffs.oldest_result);
                    let accumulators = extend_accumulators(stored, &entries.added, cutoff);
                    (accumulators, commit_batches(&parent.batches, batches, slot, rules))
                },
            )
        };
        let (tree, ((pending, (accumulators, batch_entries)), (accounts, member_heads))) =
            parallelism
                .run_both(create_tree, || parallelism.run_both(commit_trades, commit_members));
        let list_zones = || Settings::new(chain.genesis(), &setting_overrides).zones;
        let clearing = clearing.commit(&accounts, list_zones, salt_seed, confirmation_count);
        let record_limit =
            if rules.bounds_maintenance { MAX_EXPIRED_RECORD_COUNT } else { usize::MAX };
        let state = State {
            rules,
            fixed_state,
            expiry_hold: self.expiry_hold,
            directory: match (directory, setting_overrides) {
                (Cow::Borrowed(_), Cow::Borrowed(_)) => parent.directory.clone(),
                (state, overrides) => Arc::new(Directory::from_state(
                    chain.genesis(),
                    state.into_owned(),
                    overrides.into_owned(),
                )),
            },
            accounts,
            pending,
            corrections: self.corrections.commit(),
            correction_filter: parent.correction_filter.derive_child_filter(),
            batches: batch_entries,
            accumulators,
            records: self.records.commit_with_expiry(timestamp.0, record_limit),
            head_coverage: parent
                .head_coverage
                .or_else(|| rules.has_day_heads.then(|| parent.compute_head_coverage(chain))),
            member_heads,
            lost_blocks,
            clearing,
            pending_change,
            payments: self.payments.commit(),
        };
        (state, tree, entries)
    }

    fn commit_fixed_state(&self, batches: &[Arc<Batch>]) -> FixedState {
        let parent = &self.parent.fixed_state;
        let batch_ids: Vec<_> = batches.iter().map(|batch| batch.id()).collect();
        let seed_input = (parent.salt_seed, self.slot, batch_ids);
        let mut recent_sizes = parent.recent_sizes;
        recent_sizes.rotate_right(1);
        recent_sizes[0] = self.results.outcomes.len() as u32;
        FixedState {
            salt_seed: Hash::of_value("hinterland/salt-seed", &seed_input),
            height: parent.height.next(),
            slot: self.slot,
            recent_sizes,
            clearing_balance: self.accounts.clearing_balance(),
            // After a restore, the block's epoch is not the one that its parent expected.
            epoch: Epoch(self.chain.epoch().0 + u32::from(self.governance.node_change.is_some())),
        }
    }
}

fn commit_batches(
    stored: &Trie<BatchEntry>,
    batches: &[Arc<Batch>],
    slot: Slot,
    rules: Rules,
) -> Trie<BatchEntry> {
    let hasher = &mut LeafHasher::default();
    let entries = batches.iter().map(|batch| BatchEntry::new(batch));
    let changes = sort_changes(entries.map(|entry| (entry.get_key(), entry)));
    let limit = if rules.bounds_maintenance {
        BASE_EXPIRED_BATCH_COUNT + batches.len()
    } else {
        usize::MAX
    };
    stored.remove_expired(hasher, slot.0, limit).update(hasher, &changes, &|_, entry| Some(*entry))
}
