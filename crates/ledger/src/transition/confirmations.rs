//! Applies the outcomes of confirmations, and their expiry.

use hinterland_types::{
    Confirmation, HeadEvent, IdentityDigest, IndexEntry, Outcome, QuarterHour, TradeIndexes,
    TradeRef,
};

use super::{CashAccount, Posting, Transition};
use crate::markers::create_credit_limit_marker;
use crate::pending::{PendingRecord, count_quota_units};
use crate::request::{Request, RequestGroup};

impl<'a> Transition<'a> {
    /// Precedes all confirmations.
    pub(super) fn expire_confirmations(&mut self, expired: Vec<(PendingRecord, Confirmation)>) {
        let identities: Vec<_> = expired.iter().map(|(record, _)| record.identity).collect();
        self.add_identities(&identities);
        for (index, (record, confirmation)) in expired.into_iter().enumerate() {
            let PendingRecord { identity, trade_digest, delivery_start, .. } = record;
            self.record_final_result(index, identity, trade_digest.truncate(), delivery_start);
            self.results.next_location.leaf_index += 1;
            self.results.expired.push(confirmation);
        }
    }

    /// Makes room for `identities`, which are new to the block. It does not look up their earlier results.
    pub fn add_identities(&mut self, identities: &[IdentityDigest]) {
        self.pending.add_identities(&self.parent.pending.find_indexes(identities));
        self.entries.add_identities(identities.len());
    }

    /// Precedes the confirmations of `group`.
    pub fn prepare_group(&mut self, group: &RequestGroup) {
        group.prefetch_requests();
        self.entries.prepare_group(group);
        self.pending.prepare_group(group);
        self.accounts.prefetch_accounts(group.iter_submitters());
    }

    /// The result does not depend on the confirmation, whose units may therefore exceed the rest of
    /// the quota. Clients rely on it: after a refusal, only a final result can release quota.
    pub fn has_pending_quota(&self, participant_index: usize) -> bool {
        self.quota.has_capacity(self.accounts.get_pending_count(participant_index))
    }

    /// Returns whether the genesis file omits the participant's credit limit, and no earlier block
    /// has set it. Transactions execute after the confirmations.
    #[cold]
    pub fn is_credit_limit_unset(&self, participant_index: usize) -> bool {
        self.records.find_entry(create_credit_limit_marker(participant_index).key).is_some()
    }

    /// Applies the outcome of the block's next confirmation. A false outcome, such as a peer may
    /// send, gives a state with another root and never a panic.
    #[inline]
    pub fn apply_outcome(&mut self, request: &Request<'a>, outcome: Outcome) {
        let &Request { ref trade, identity, identity_index, trade_digest, submitter, .. } = request;
        // A copy of `outcome` would wait for the narrower store that has just written it.
        match outcome {
            Outcome::Pending => self.results.outcomes.push(Outcome::Pending),
            Outcome::Settled => self.results.outcomes.push(Outcome::Settled),
            _ => self.results.outcomes.push(outcome),
        }
        if outcome == Outcome::Pending {
            self.record_correction(request);
            let pending = self.pending.find_confirmation(identity_index);
            if pending.is_some_and(|pending| pending.trade_digest == trade_digest)
                && self.rules.keeps_first_confirmation
            {
                return;
            }
            self.remove_pending(identity_index);
            let draft = self.accounts.edit_account(submitter);
            draft.pending_count += u64::from(count_quota_units(trade));
            let old_peak = draft.peak_pending_count;
            let new_peak = draft.pending_count;
            draft.peak_pending_count = old_peak.max(new_peak);
            self.quota.record_peak(old_peak, new_peak);
            return self.pending.add_confirmation(request, self.results.outcomes.len() - 1);
        }
        if outcome == Outcome::Settled {
            self.transfer_cash_and_energy(
                trade,
                request.indexes,
                Some(HeadEvent::Settlement(*trade_digest)),
            );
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
        self.results.next_location.leaf_index += 1;
    }

    /// A cancellation has a negative quantity, and no `event` for the day heads.
    #[inline(always)]
    pub fn transfer_cash_and_energy(
        &mut self,
        trade: &TradeRef,
        indexes: TradeIndexes,
        event: Option<HeadEvent>,
    ) {
        self.accounts.post(Posting {
            debit: CashAccount::Participant(indexes.buyer),
            credit: CashAccount::Participant(indexes.seller),
            amount: trade.compute_amount(),
        });
        let changes = trade.list_position_changes(indexes.zone);
        let parties = [indexes.buyer, indexes.seller];
        for (party, change) in parties.into_iter().zip(&changes) {
            self.clearing.apply_position_change(party, change);
        }
        self.settlements.push(parties, changes[0], event);
    }

    /// Gives the next leaf to a trade that a transaction has settled.
    pub fn record_booked_result(
        &mut self,
        identity_index: usize,
        identity: IdentityDigest,
        terms_digest: u128,
        delivery_start: QuarterHour,
    ) {
        self.record_final_result(identity_index, identity, terms_digest, delivery_start);
        self.results.next_location.leaf_index += 1;
    }

    #[inline]
    fn remove_pending(&mut self, identity_index: usize) {
        if let Some((submitter, quota_units)) = self.pending.remove_confirmation(identity_index) {
            self.accounts.edit_account(submitter).pending_count -= u64::from(quota_units);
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
            delivery_start.max(self.corrections.get_history(identity).latest_delivery);
        self.remove_pending(identity_index);
        self.corrections.remove_identity(identity);
        self.corrections.resolve_tombstones(identity, delivery_start);
        let location = self.results.next_location;
        let entry = IndexEntry { identity, terms_digest, delivery_start, location };
        self.entries.add_entry(identity_index, entry);
    }
}
