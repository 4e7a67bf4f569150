//! Keeps an old file or a delayed batch from undoing a correction, from rules version 3.

use hinterland_types::{Hash, Intent, QuarterHour, RulesVersion};

use super::Transition;
use crate::mismatches::Tombstone;
use crate::request::Request;

/// Each participant has an equal share of it.
const MAX_TOMBSTONE_COUNT: i64 = 1_000_000;
/// How far beyond the horizon a delivery that gets `conflict` still has a tombstone, in
/// quarter-hours. It covers a wrong month, and keeps a wrong year from using up a share for that long.
const TOMBSTONE_HORIZON_MARGIN: u32 = 31 * 96;

impl Transition<'_> {
    /// Returns whether a replacement that expires later, and so was signed later, has executed.
    pub fn is_overtaken(&self, request: &Request) -> bool {
        request.batch.expiry_slot()
            < self.mismatches.get_history(request.identity).replacement_expiry
    }

    /// Returns whether an earlier result of the identity has superseded the terms of `request`. Terms
    /// that were only refused may be the next trade under the identity, which `Replace` declares.
    #[inline]
    pub fn is_superseded(&self, request: &Request) -> bool {
        self.mismatches.find_tombstone(request.identity, request.trade_digest).is_some_and(
            |found| {
                found.is_active
                    && (found.refuses_replace || request.batch.intent() != Intent::Replace)
            },
        )
    }

    /// Precedes the other effects of the outcome `Pending`.
    #[inline]
    pub(super) fn record_correction(&mut self, request: &Request) {
        if self.rules_version < RulesVersion::V3 || request.batch.intent() != Intent::Replace {
            return;
        }
        self.record_replaced_terms(request);
        let mut history = self.mismatches.get_history(request.identity);
        history.replacement_expiry = history.replacement_expiry.max(request.batch.expiry_slot());
        self.mismatches.set_history(request.identity, request.submitter, history);
    }

    /// Precedes the removal of a pending confirmation that `request` may replace or override.
    #[inline]
    pub(super) fn record_replaced_terms(&mut self, request: &Request) {
        if let Some(pending) = self.pending.find_confirmation(request.identity_index)
            && pending.trade_digest != request.trade_digest
        {
            let trade_digest = *pending.trade_digest;
            let tombstone = Tombstone {
                submitter: pending.submitter,
                delivery_start: pending.delivery_start,
                refuses_replace: true,
                is_active: false,
            };
            self.record_tombstone(request, &trade_digest, tombstone);
        }
    }

    /// Records terms that got `Conflict` if `has_result`, and otherwise `Mismatch`.
    #[cold]
    pub(super) fn record_refused_terms(&mut self, request: &Request, has_result: bool) {
        let delivery_start = request.trade.delivery_start;
        let last_delivery = self.cutoffs.last_open.0.saturating_add(TOMBSTONE_HORIZON_MARGIN);
        if request.batch.intent() != Intent::Withdraw
            && (self.cutoffs.oldest_result..=QuarterHour(last_delivery)).contains(&delivery_start)
        {
            let submitter = request.submitter;
            let tombstone = Tombstone {
                submitter,
                delivery_start,
                refuses_replace: request.batch.intent() == Intent::Replace,
                is_active: has_result,
            };
            self.record_tombstone(request, request.trade_digest, tombstone);
        }
    }

    /// Beyond the submitter's share, a pending identity's result is retained by the tombstone's
    /// delivery instead, which refuses all terms.
    #[cold]
    fn record_tombstone(&mut self, request: &Request, trade_digest: &Hash, tombstone: Tombstone) {
        if self.rules_version < RulesVersion::V3 {
            return;
        }
        let identity = request.identity;
        let limit = MAX_TOMBSTONE_COUNT / self.parent.directory.participants().len() as i64;
        let is_stored = self.mismatches.add_tombstone(identity, trade_digest, tombstone, limit);
        if let Some(pending) = self.pending.find_confirmation(request.identity_index) {
            let mut history = self.mismatches.get_history(identity);
            if !is_stored {
                history.latest_delivery = history.latest_delivery.max(tombstone.delivery_start);
            }
            self.mismatches.set_history(identity, pending.submitter, history);
        }
    }
}
