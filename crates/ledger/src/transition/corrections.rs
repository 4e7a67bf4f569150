//! Keeps an old file or a delayed batch from undoing a correction.

use hinterland_types::{Hash, IndexEntry, Intent, Outcome, QuarterHour, Slot};

use super::Transition;
use crate::corrections::{ReplaceRefusal, Tombstone, get_overflow_key};
use crate::pending::PendingRecord;
use crate::request::Request;

/// Each participant has an equal share of it.
const MAX_TOMBSTONE_COUNT: i64 = 1_000_000;
/// How far beyond the horizon a refused delivery still has a tombstone, in
/// quarter-hours. It covers a wrong month, and keeps a wrong year from using up a share for that long.
const TOMBSTONE_HORIZON_MARGIN: u32 = 31 * 96;

/// Returns the tombstone of terms that were pending.
fn create_provisional_tombstone(delivery_start: QuarterHour) -> Tombstone {
    Tombstone { delivery_start, is_active: false, replace_refusal: ReplaceRefusal::Always }
}

impl Transition<'_> {
    /// Returns whether terms that expire later, and so were signed later, have executed. A first
    /// `Replace` outranks every `Confirm`, whatever lifetimes the signer has chosen.
    pub fn has_later_terms(&self, request: &Request) -> bool {
        let first_expiry = Some(request.batch.get_first_expiry());
        first_expiry < Some(self.corrections.get_history(request.identity).replacement_expiry)
            || (request.batch.intent().is_repetition()
                && first_expiry < self.pending.find_first_expiry(request.identity_index))
    }

    /// Returns whether the signer, whose counterparty's confirmation is pending, has sent a later
    /// replacement that got `Mismatch`.
    #[inline]
    pub fn has_later_refusal(&self, request: &Request) -> bool {
        request.batch.get_first_expiry()
            < self.corrections.get_history(request.identity).refusal_expiry
            && self.has_refused_terms(request)
    }

    /// Returns whether the identity has refused terms that the signer's current key has signed.
    fn has_refused_terms(&self, request: &Request) -> bool {
        let signer_id = self.parent.get_signer_id(request.submitter);
        self.corrections.find_refused_signer_id(request.identity) == Some(signer_id)
    }

    /// Returns whether an earlier result of the identity has superseded the terms of `request`. Terms
    /// that were only refused may be the next trade under the identity, which `Replace` declares.
    #[inline]
    pub fn is_superseded(&self, request: &Request) -> bool {
        let tombstone = self.corrections.find_tombstone(request.identity, request.trade_digest);
        request.has_indexed_tombstone
            || tombstone.is_some_and(|found| {
                found.is_active
                    && (found.refuses_replace() || !request.batch.intent().is_correction())
            })
    }

    /// Precedes the other effects of the outcome `Pending`.
    #[inline]
    pub(super) fn record_correction(&mut self, request: &Request) {
        if !self.rules.has_tombstones || !request.batch.intent().is_correction() {
            return;
        }
        self.record_replaced_terms(request);
        let mut history = self.corrections.get_history(request.identity);
        history.replacement_expiry =
            history.replacement_expiry.max(request.batch.get_first_expiry());
        self.corrections.set_history(request.identity, request.submitter, history);
    }

    /// Precedes the removal of a pending confirmation that `request` may replace or override.
    #[inline]
    pub(super) fn record_replaced_terms(&mut self, request: &Request) {
        if let Some(pending) = self.pending.find_confirmation(request.identity_index)
            && pending.trade_digest != request.trade_digest
        {
            let trade_digest = *pending.trade_digest;
            let tombstone = create_provisional_tombstone(pending.delivery_start);
            self.record_tombstone(request, &trade_digest, pending.submitter, tombstone);
        }
    }

    /// Records the terms of a confirmation that a rotation has cancelled.
    pub(super) fn record_cancelled_terms(&mut self, record: &PendingRecord) {
        if !self.rules.has_tombstones {
            return;
        }
        let PendingRecord { identity, ref trade_digest, delivery_start, .. } = *record;
        let tombstone = create_provisional_tombstone(delivery_start);
        let limit = self.get_tombstone_limit();
        self.corrections.add_tombstone(
            identity,
            trade_digest,
            record.submitter(),
            tombstone,
            limit,
        );
    }

    /// Keeps the terms of a party that the other party's pending confirmation contradicts.
    #[cold]
    pub(super) fn record_mismatch(&mut self, request: &Request) {
        let pending = self.pending.find_confirmation(request.identity_index);
        let Some(pending_submitter) = pending.map(|pending| pending.submitter) else { return };
        if !self.rules.records_mismatches
            || request.is_from_agent()
            || pending_submitter == request.submitter
            || self.has_later_refusal(request)
        {
            return;
        }
        let mut history = self.corrections.get_history(request.identity);
        let is_replacement =
            self.rules.orders_refused_replacements && request.batch.intent().is_correction();
        // A rotation has voided the earlier refusal.
        let is_void = history.refusal_expiry > Slot(0) && !self.has_refused_terms(request);
        self.corrections.set_refused_terms(request, self.parent.get_signer_id(request.submitter));
        if is_replacement || is_void {
            history.refusal_expiry =
                if is_replacement { request.batch.get_first_expiry() } else { Slot(0) };
            self.corrections.set_history(request.identity, pending_submitter, history);
        }
    }

    /// Records the terms of `request`, whose `outcome` is neither final nor `Pending`.
    #[cold]
    pub(super) fn record_refused_terms(&mut self, request: &Request, outcome: Outcome) {
        let delivery_start = request.trade.delivery_start;
        let last_delivery = self.cutoffs.last_open.0.saturating_add(TOMBSTONE_HORIZON_MARGIN);
        let replace_refusal = match request.batch.intent() {
            Intent::Confirm | Intent::RepeatConfirm(_) => ReplaceRefusal::Never,
            Intent::Replace | Intent::RepeatReplace(_) => ReplaceRefusal::Always,
            Intent::Withdraw => return,
        };
        if !matches!(outcome, Outcome::Duplicate(_) | Outcome::Unauthorised)
            && (self.cutoffs.oldest_result..=QuarterHour(last_delivery)).contains(&delivery_start)
            && !self.has_overdue_confirmation(request)
        {
            let is_active = outcome == Outcome::Conflict;
            // Terms that a hold has delayed have a provisional tombstone beside a retained result.
            if is_active && self.rules.hold_supersedes_nothing {
                self.corrections.activate_tombstone(request.identity, request.trade_digest);
            }
            let tombstone = Tombstone { delivery_start, is_active, replace_refusal };
            self.record_tombstone(request, request.trade_digest, request.submitter, tombstone);
        }
    }

    /// Returns whether the identity would be free if its pending confirmation had expired on time.
    /// The late expiry would activate a tombstone of what may be the identity's next trade.
    fn has_overdue_confirmation(&self, request: &Request) -> bool {
        self.pending.find_confirmation(request.identity_index).is_some_and(|pending| {
            let history = self.corrections.get_history(request.identity);
            pending.delivery_start.max(history.latest_delivery) < self.oldest_superseding
        })
    }

    /// Beyond the submitter's share, an active tombstone goes to the trade index. In place of a
    /// provisional one, a pending identity's result is retained by the tombstone's delivery, which
    /// refuses all terms.
    #[cold]
    fn record_tombstone(
        &mut self,
        request: &Request,
        trade_digest: &Hash,
        submitter: usize,
        tombstone: Tombstone,
    ) {
        let identity = request.identity;
        let limit = self.get_tombstone_limit();
        if !self.rules.has_tombstones
            || self.corrections.add_tombstone(identity, trade_digest, submitter, tombstone, limit)
        {
            return;
        }
        let Tombstone { delivery_start, is_active, .. } = tombstone;
        if is_active {
            self.corrections.add_overflow_marker(submitter, delivery_start);
            self.entries.add_tombstone(IndexEntry {
                identity: get_overflow_key(trade_digest, tombstone.refuses_replace()),
                terms_digest: 0,
                delivery_start,
                location: self.results.next_location,
            });
        } else if let Some(pending) = self.pending.find_confirmation(request.identity_index) {
            let mut history = self.corrections.get_history(identity);
            history.latest_delivery = history.latest_delivery.max(delivery_start);
            self.corrections.set_history(identity, pending.submitter, history);
        }
    }

    fn get_tombstone_limit(&self) -> i64 {
        MAX_TOMBSTONE_COUNT / self.parent.directory.participants().len() as i64
    }
}
