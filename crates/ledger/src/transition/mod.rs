//! The state transition of one block: it applies outcomes, and decides none except expiry.
//!
//! Changes collect over the parent's state, and `commit` writes them to the tries.

mod commit;
mod corrections;
mod rotation;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use hinterland_types::{
    AdminAction, Amount, Batch, Chain, Confirmation, DeliveryDay, DirectoryState, Hash, HeadEvent,
    IdentityDigest, IndexEntry, LostBlocks, MAX_EXPIRIES_PER_BLOCK, Outcome, PositionChange,
    Quantity, QuarterHour, ResultLocation, Rules, Setting, Slot, TransactionOutcome,
    iter_transactions,
};

use crate::cutoffs::Cutoffs;
use crate::day_heads::HeadEvents;
use crate::entries::BlockEntries;
use crate::expiry_hold::ExpiryHold;
use crate::markers::create_credit_limit_marker;
use crate::mismatches::MismatchDraft;
use crate::payment_reference::prefix_tree::FormCache;
use crate::pending::{PendingDraft, PendingRecord, count_quota_units};
use crate::quota::PendingQuota;
use crate::records::Record;
use crate::request::{Request, ResolvedBatch};
use crate::state::{AccountEntry, State};

/// The number of position changes that most accounts do not exceed in a small block.
const INITIAL_CHANGE_CAPACITY: usize = 16;

/// An account that the block has changed.
#[derive(Clone, Default)]
pub(crate) struct AccountDraft {
    pub cash_balance: Amount,
    pub credit_limit: Amount,
    pending_count: u64,
    /// The greatest `pending_count` since the end of the parent block.
    peak_pending_count: u64,
    position_changes: Vec<PositionChange>,
    head_events: HeadEvents,
}

pub(crate) struct Transition<'a> {
    pub chain: &'a Chain,
    pub parent: &'a State,
    pub slot: Slot,
    pub rules: Rules,
    cutoffs: Cutoffs,
    pub expiry_hold: Option<ExpiryHold>,
    /// Indexed by participant.
    accounts: Vec<Option<AccountDraft>>,
    pending: PendingDraft<'a>,
    mismatches: MismatchDraft<'a>,
    quota: PendingQuota<'a>,
    entries: BlockEntries,
    next_location: ResultLocation,
    expired: Vec<Confirmation>,
    outcomes: Vec<Outcome>,
    /// The directory after the block. Confirmations read the parent's.
    pub directory: Cow<'a, DirectoryState>,
    /// The settings after the block that differ from the genesis file.
    pub setting_overrides: Cow<'a, [Setting]>,
    pub clearing_balance: Amount,
    /// The digest of the change with which the block ends its epoch.
    pub node_change: Option<Hash>,
    pub lost_blocks: Arc<[LostBlocks]>,
    pub records: Vec<Record>,
    /// The keys of those `records` that are edges of the prefix tree of payment references.
    pub reference_edges: BTreeSet<u128>,
    pub reference_forms: FormCache,
    /// Ordered by key. Only the first block of rules version 3 has any.
    new_markers: Vec<Record>,
    pub removed_marker_keys: Vec<u128>,
    pub transaction_outcomes: Vec<TransactionOutcome>,
}

impl<'a> Transition<'a> {
    /// Starts the block of `slot` on `parent` by expiring confirmations whose gate has closed.
    /// Their identities are the first of the block.
    pub fn begin(
        chain: &'a Chain,
        parent: &'a State,
        slot: Slot,
        rules: Rules,
        batches: &[Arc<Batch>],
    ) -> Self {
        let expiry_hold = ExpiryHold::find_for_child(chain, parent, slot, rules);
        let mut cutoffs = Cutoffs::with_hold(chain, &parent.directory, slot, expiry_hold);
        for transaction in iter_transactions(batches) {
            if let AdminAction::ExtendGate(extension) = &transaction.action
                && rules.extension_covers_own_block
                && cutoffs.allows_extension(extension, chain.get_slot_start(slot))
            {
                cutoffs.open_gates(extension.first_delivery);
            }
        }
        let expired = parent.pending.list_expired(cutoffs.first_unexpired, MAX_EXPIRIES_PER_BLOCK);
        let capacity = batches.iter().fold(expired.len(), |sum, batch| sum + batch.trade_count());
        let participant_count = parent.directory.participants().len();
        let leaf_index = hinterland_types::get_first_result_index(
            participant_count,
            iter_transactions(batches).count(),
        );
        let height = parent.fixed_state.height.next();
        let mut transition = Self {
            chain,
            parent,
            slot,
            rules,
            cutoffs,
            expiry_hold,
            accounts: vec![None; participant_count],
            pending: PendingDraft::new(&parent.pending, capacity),
            mismatches: MismatchDraft::new(&parent.mismatches),
            quota: PendingQuota::new(parent, rules),
            entries: BlockEntries::with_capacity(capacity),
            next_location: ResultLocation { height, leaf_index },
            expired: Vec::new(),
            outcomes: Vec::with_capacity(capacity),
            directory: Cow::Borrowed(parent.directory.state()),
            setting_overrides: Cow::Borrowed(parent.directory.overrides()),
            clearing_balance: parent.fixed_state.clearing_balance,
            node_change: None,
            lost_blocks: parent.lost_blocks.clone(),
            records: Vec::new(),
            reference_edges: BTreeSet::new(),
            reference_forms: FormCache::default(),
            new_markers: parent.list_new_markers(chain, rules),
            removed_marker_keys: Vec::new(),
            transaction_outcomes: Vec::new(),
        };
        transition.mismatches.remove_expired_tombstones(cutoffs.oldest_result);
        let identities: Vec<_> = expired.iter().map(|(record, _)| record.identity).collect();
        transition.pending.add_identities(&parent.pending.find_indexes(&identities));
        transition.entries.add_identities(identities.len());
        for (index, (record, confirmation)) in expired.into_iter().enumerate() {
            let PendingRecord { identity, trade_digest, delivery_start, .. } = record;
            transition.record_final_result(
                index,
                identity,
                trade_digest.truncate(),
                delivery_start,
            );
            transition.next_location.leaf_index += 1;
            transition.expired.push(confirmation);
        }
        transition
    }

    pub fn cutoffs(&self) -> &Cutoffs {
        &self.cutoffs
    }

    pub fn entries(&self) -> &BlockEntries {
        &self.entries
    }

    pub fn pending(&self) -> &PendingDraft<'a> {
        &self.pending
    }

    /// Precedes the confirmations of `batch`.
    pub fn prepare_batch(&mut self, batch: &ResolvedBatch) {
        self.entries.prepare_batch(batch);
        self.pending.prepare_batch(batch);
    }

    /// The result does not depend on the confirmation, whose units may therefore exceed the rest of
    /// the quota. Clients rely on it: after a refusal, only a final result can release quota.
    pub fn has_pending_quota(&self, participant_index: usize) -> bool {
        let pending_count = match &self.accounts[participant_index] {
            Some(draft) => draft.pending_count,
            None => self.parent.get_account(participant_index).pending_count,
        };
        self.quota.has_capacity(pending_count)
    }

    /// Returns the greatest amount that the participant may pay.
    pub fn get_available_credit(&self, participant_index: usize) -> Amount {
        if let Some(draft) = &self.accounts[participant_index] {
            return Amount(draft.cash_balance.0 + draft.credit_limit.0);
        }
        let account = &self.parent.get_account(participant_index).account;
        Amount(account.cash_balance.0 + account.credit_limit.0)
    }

    /// Returns whether the genesis file omits the participant's credit limit, and no earlier block
    /// has set it.
    #[cold]
    pub fn is_credit_limit_unset(&self, participant_index: usize) -> bool {
        let key = create_credit_limit_marker(participant_index).key;
        self.parent.records.find_entry(key).is_some()
            || self.new_markers.binary_search_by_key(&key, |marker| marker.key).is_ok()
    }

    /// Applies the outcome of the block's next confirmation. A false outcome, such as a peer may
    /// send, gives a state with another root and never a panic.
    #[inline]
    pub fn apply_outcome(&mut self, request: &Request<'a>, outcome: Outcome) {
        let &Request { ref trade, identity, identity_index, trade_digest, submitter, .. } = request;
        // A copy of `outcome` would wait for the narrower store that has just written it.
        match outcome {
            Outcome::Pending => self.outcomes.push(Outcome::Pending),
            Outcome::Settled => self.outcomes.push(Outcome::Settled),
            _ => self.outcomes.push(outcome),
        }
        if outcome == Outcome::Pending {
            self.record_correction(request);
            self.remove_pending(identity_index);
            let draft = self.edit_account(submitter);
            draft.pending_count += u64::from(count_quota_units(trade));
            let old_peak = draft.peak_pending_count;
            let new_peak = draft.pending_count;
            draft.peak_pending_count = old_peak.max(new_peak);
            self.quota.record_peak(old_peak, new_peak);
            return self.pending.add_confirmation(request, self.outcomes.len() - 1);
        }
        if outcome == Outcome::Settled {
            let amount = trade.compute_amount().0;
            let indexes = request.indexes;
            self.settle_side(indexes.buyer, request, -amount, trade.quantity_mwh.0);
            self.settle_side(indexes.seller, request, amount, -trade.quantity_mwh.0);
        }
        if outcome.is_final() {
            self.record_replaced_terms(request);
            let terms_digest = match outcome {
                Outcome::Withdrawn => request.get_withdrawal_digest(),
                _ => trade_digest.truncate(),
            };
            self.record_final_result(identity_index, identity, terms_digest, trade.delivery_start);
        }
        if outcome == Outcome::Mismatch {
            self.record_mismatch(request);
        }
        if !outcome.is_final() {
            self.record_refused_terms(request, outcome);
        }
        self.next_location.leaf_index += 1;
    }

    /// Keeps the terms of a party that the other party's pending confirmation contradicts.
    #[cold]
    fn record_mismatch(&mut self, request: &Request) {
        let pending = self.pending.find_confirmation(request.identity_index);
        if self.rules.records_mismatches
            && !request.is_from_agent()
            && pending.is_some_and(|pending| pending.submitter != request.submitter)
        {
            self.mismatches.add_entry(request);
        }
    }

    /// Returns the location of the leaf of the block's next transaction.
    pub fn get_transaction_location(&self) -> ResultLocation {
        let leaf_index =
            self.parent.directory.participants().len() + self.transaction_outcomes.len();
        ResultLocation { leaf_index: leaf_index as u32, ..self.next_location }
    }

    /// Adds the account of the participant that has just been appended to the directory.
    pub fn open_account(&mut self, credit_limit: Amount) {
        self.accounts.push(Some(AccountDraft { credit_limit, ..AccountDraft::default() }));
    }

    #[inline]
    pub fn edit_account(&mut self, participant_index: usize) -> &mut AccountDraft {
        self.accounts[participant_index].get_or_insert_with(|| {
            let AccountEntry { account, pending_count, .. } =
                self.parent.get_account(participant_index);
            AccountDraft {
                cash_balance: account.cash_balance,
                credit_limit: account.credit_limit,
                pending_count: *pending_count,
                peak_pending_count: *pending_count,
                position_changes: Vec::with_capacity(INITIAL_CHANGE_CAPACITY),
                head_events: HeadEvents::new(),
            }
        })
    }

    #[inline]
    fn settle_side(&mut self, party: usize, request: &Request, cash: i128, quantity: i64) {
        let draft = self.edit_account(party);
        draft.cash_balance.0 += cash;
        draft.position_changes.push(PositionChange {
            zone_index: request.indexes.zone as u16,
            delivery_start: request.trade.delivery_start,
            duration_min: request.trade.duration_min,
            quantity_mwh: Quantity(quantity),
        });
        let day = DeliveryDay::containing(request.trade.delivery_start);
        draft.head_events.push((day, HeadEvent::Settlement(*request.trade_digest)));
    }

    #[inline]
    fn remove_pending(&mut self, identity_index: usize) {
        if let Some((submitter, quota_units)) = self.pending.remove_confirmation(identity_index) {
            self.edit_account(submitter).pending_count -= u64::from(quota_units);
        }
    }

    #[inline]
    fn record_final_result(
        &mut self,
        identity_index: usize,
        identity: IdentityDigest,
        terms_digest: u128,
        delivery_start: QuarterHour,
    ) {
        let delivery_start =
            delivery_start.max(self.mismatches.get_history(identity).latest_delivery);
        self.remove_pending(identity_index);
        self.mismatches.remove_entry(identity);
        self.mismatches.resolve_tombstones(identity, delivery_start);
        let location = self.next_location;
        let entry = IndexEntry { identity, terms_digest, delivery_start, location };
        self.entries.add_entry(identity_index, entry);
    }
}
