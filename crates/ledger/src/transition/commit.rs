//! Writes the changes of a block to the tries, once and sorted by key.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use hinterland_types::merkle::LeafHasher;
use hinterland_types::{
    Amount, Batch, BlockResults, Directory, Epoch, Hash, IndexEntry, QuarterHour, ResultTree, Salt,
};

use super::{AccountDraft, Transition};
use crate::day_heads::{HeadEvents, MemberHeads};
use crate::entries::BlockEntries;
use crate::hash_chain::{accumulate_link, are_in_same_link};
use crate::parallel::Parallelism;
use crate::records::Record;
use crate::state::{AccountEntry, Accumulator, BatchEntry, FixedState, State};
use crate::trie::{Entry, Trie, sort_changes};

impl Transition<'_> {
    /// Returns the new state, the result tree and the index entries of the block of `batches`.
    pub fn commit(
        mut self,
        batches: &[Arc<Batch>],
        parallelism: Parallelism,
    ) -> (State, ResultTree, BlockEntries) {
        let parent = self.parent;
        let fixed_state = self.commit_fixed_state(batches);
        let results = Arc::new(BlockResults {
            salt_seed: fixed_state.salt_seed,
            expired: mem::take(&mut self.expired),
            outcomes: mem::take(&mut self.outcomes),
            participant_count: parent.directory.participants().len() as u32,
            transaction_outcomes: mem::take(&mut self.transaction_outcomes),
        });
        let mut drafts = self.take_account_drafts();
        let head_events = self.take_head_events(&mut drafts);
        let ((tree, (accumulators, member_heads)), (accounts, pending)) = parallelism.run_both(
            || {
                let create_tree = || ResultTree::new(&parent.directory, batches, results);
                parallelism.run_both(create_tree, || {
                    (self.commit_accumulators(), self.commit_heads(head_events, &fixed_state))
                })
            },
            || {
                let accounts = self.commit_accounts(drafts, fixed_state.salt_seed);
                (accounts, self.pending.commit(&mut LeafHasher::default(), fixed_state.height))
            },
        );
        let state = State {
            rules: self.rules,
            fixed_state,
            expiry_hold: self.expiry_hold,
            accounts,
            batches: self.commit_batches(batches),
            accumulators,
            head_coverage: parent.head_coverage.or_else(|| {
                self.rules.has_day_heads.then(|| parent.compute_head_coverage(self.chain))
            }),
            member_heads,
            lost_blocks: self.lost_blocks.clone(),
            records: self.commit_records(),
            pending,
            mismatches: self.mismatches.commit(&mut LeafHasher::default()),
            directory: match (self.directory, self.setting_overrides) {
                (Cow::Borrowed(_), Cow::Borrowed(_)) => parent.directory.clone(),
                (state, overrides) => Arc::new(Directory::from_state(
                    self.chain.genesis(),
                    state.into_owned(),
                    overrides.into_owned(),
                )),
            },
        };
        (state, tree, self.entries)
    }

    fn commit_fixed_state(&self, batches: &[Arc<Batch>]) -> FixedState {
        let mut fixed_state = self.parent.fixed_state.clone();
        let batch_ids: Vec<_> = batches.iter().map(|batch| batch.id()).collect();
        let seed_input = (fixed_state.salt_seed, self.slot, batch_ids);
        fixed_state.salt_seed = Hash::of_value("hinterland/salt-seed", &seed_input);
        (fixed_state.height, fixed_state.slot) = (self.next_location.height, self.slot);
        fixed_state.recent_sizes.rotate_right(1);
        fixed_state.recent_sizes[0] = self.outcomes.len() as u32;
        fixed_state.clearing_balance = self.clearing_balance;
        fixed_state.epoch = Epoch(self.chain.epoch().0 + u32::from(self.node_change.is_some()));
        fixed_state
    }

    /// Includes the accounts that have an expired position.
    fn take_account_drafts(&mut self) -> Vec<Option<AccountDraft>> {
        let oldest_position = self.cutoffs.oldest_position.0.into();
        for entry in self.parent.accounts.list_expired(oldest_position, usize::MAX) {
            self.edit_account(entry.participant_index as usize);
        }
        mem::take(&mut self.accounts)
    }

    fn commit_accounts(
        &self,
        drafts: Vec<Option<AccountDraft>>,
        salt_seed: Hash,
    ) -> Trie<AccountEntry> {
        let hasher = &mut LeafHasher::default();
        let oldest_position = self.cutoffs.oldest_position.0.into();
        let mut changes = Vec::new();
        for (index, draft) in drafts.into_iter().enumerate() {
            let Some(draft) = draft else { continue };
            let name = self.directory.participants[index].name;
            let stored = self.parent.accounts.find_entry(index as u128).cloned();
            let mut entry = stored.unwrap_or_else(|| AccountEntry::new(index, name, Amount(0)));
            entry.salt = derive_salt("hinterland/account-salt", salt_seed, index);
            entry.account.cash_balance = draft.cash_balance;
            entry.account.credit_limit = draft.credit_limit;
            entry.pending_count = draft.pending_count;
            entry.positions.update(hasher, draft.position_changes, oldest_position);
            changes.push((entry.get_key(), entry));
        }
        self.parent.accounts.update(hasher, &changes, &|_, entry| Some(entry.clone()))
    }

    /// Returns the events of each participant that has any, or that has no leaf of heads yet.
    fn take_head_events(&self, drafts: &mut [Option<AccountDraft>]) -> Vec<(usize, HeadEvents)> {
        if !self.rules.has_day_heads {
            return Vec::new();
        }
        let leaf_count = self.parent.member_heads.entry_count();
        let take_events = |draft: &mut AccountDraft| mem::take(&mut draft.head_events);
        let events = drafts.iter_mut().map(|draft| draft.as_mut().map_or(Vec::new(), take_events));
        events
            .enumerate()
            .filter(|(index, events)| !events.is_empty() || *index >= leaf_count)
            .collect()
    }

    fn commit_heads(
        &self,
        head_events: Vec<(usize, HeadEvents)>,
        fixed_state: &FixedState,
    ) -> Trie<MemberHeads> {
        let hasher = &mut LeafHasher::default();
        let timestamp = self.chain.get_slot_start(self.slot);
        let mut changes = Vec::with_capacity(head_events.len());
        for (index, events) in head_events {
            let name = self.directory.participants[index].name;
            let stored = self.parent.member_heads.find_entry(index as u128).cloned();
            let mut entry = stored.unwrap_or_else(|| MemberHeads::new(index, name));
            entry.salt = derive_salt("hinterland/heads-salt", fixed_state.salt_seed, index);
            entry.append_events(hasher, fixed_state.height, timestamp, events);
            changes.push((entry.get_key(), entry));
        }
        self.parent.member_heads.update(hasher, &changes, &|_, entry| Some(entry.clone()))
    }

    fn commit_batches(&self, batches: &[Arc<Batch>]) -> Trie<BatchEntry> {
        let hasher = &mut LeafHasher::default();
        let entries = batches.iter().map(|batch| BatchEntry::new(batch));
        let changes = sort_changes(entries.map(|entry| (entry.get_key(), entry)));
        let unexpired = self.parent.batches.remove_expired(hasher, self.slot.0);
        unexpired.update(hasher, &changes, &|_, entry| Some(*entry))
    }

    fn commit_records(&self) -> Trie<Record> {
        let hasher = &mut LeafHasher::default();
        let mut changes = BTreeMap::new();
        changes.extend(
            self.new_markers.iter().chain(&self.records).map(|&record| (record.key, Some(record))),
        );
        changes.extend(self.removed_marker_keys.iter().map(|&key| (key, None)));
        let timestamp = self.chain.get_slot_start(self.slot);
        let retained = self.parent.records.remove_expired(hasher, timestamp.0);
        retained.update(hasher, &Vec::from_iter(changes), &|_, record| *record)
    }

    fn commit_accumulators(&self) -> Trie<Accumulator> {
        let hasher = &mut LeafHasher::default();
        let old = &self.parent.accumulators;
        let mut chains = HashMap::<QuarterHour, (Hash, Vec<&IndexEntry>)>::new();
        for entries in self.entries.added.chunk_by(are_in_same_link) {
            let mut deliveries = Vec::new();
            for entry in entries {
                let (_, link) = chains.entry(entry.delivery_start).or_insert_with(|| {
                    let stored = old.find_entry(entry.delivery_start.0.into());
                    (stored.map_or(Hash::ZERO, |accumulator| accumulator.head), Vec::new())
                });
                deliveries.extend(link.is_empty().then_some(entry.delivery_start));
                link.push(entry);
            }
            for delivery_start in deliveries {
                chains.entry(delivery_start).and_modify(|(head, link)| {
                    *head = accumulate_link(hasher, *head, link);
                    link.clear();
                });
            }
        }
        let changes = sort_changes(chains.into_iter().map(|(delivery_start, (head, _))| {
            (delivery_start.0.into(), Accumulator { delivery_start, head })
        }));
        let updated = old.update(hasher, &changes, &|_, new| Some(*new));
        updated.remove_expired(hasher, self.cutoffs.oldest_result.0.into())
    }
}

fn derive_salt(domain: &str, salt_seed: Hash, participant_index: usize) -> Salt {
    Salt(Hash::of_value(domain, &(salt_seed, participant_index as u32)).truncate().to_le_bytes())
}
