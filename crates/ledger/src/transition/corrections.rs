//! Keeps an old file or a delayed batch from undoing a correction, from rules version 3.

use hinterland_types::{Hash, IndexEntry, Intent, Outcome, QuarterHour};

use super::Transition;
use crate::mismatches::{Tombstone, get_overflow_key};
use crate::pending::PendingRecord;
use crate::request::Request;

/// Each participant has an equal share of it.
const MAX_TOMBSTONE_COUNT: i64 = 1_000_000;
/// How far beyond the horizon a refused delivery still has a tombstone, in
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
        let tombstone = self.mismatches.find_tombstone(request.identity, request.trade_digest);
        request.has_indexed_tombstone
            || tombstone.is_some_and(|found| {
                found.is_active
                    && (found.refuses_replace || request.batch.intent() != Intent::Replace)
            })
    }

    /// Precedes the other effects of the outcome `Pending`.
    #[inline]
    pub(super) fn record_correction(&mut self, request: &Request) {
        if !self.rules.has_tombstones || request.batch.intent() != Intent::Replace {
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

    /// Records the terms of a confirmation that a rotation has cancelled.
    pub(super) fn record_cancelled_terms(&mut self, record: &PendingRecord) {
        if !self.rules.has_tombstones {
            return;
        }
        let tombstone = Tombstone {
            submitter: record.submitter(),
            delivery_start: record.delivery_start,
            refuses_replace: true,
            is_active: false,
        };
        let limit = self.get_tombstone_limit();
        self.mismatches.add_tombstone(record.identity, &record.trade_digest, tombstone, limit);
    }

    /// Records the terms of `request`, whose `outcome` is neither final nor `Pending`.
    #[cold]
    pub(super) fn record_refused_terms(&mut self, request: &Request, outcome: Outcome) {
        let delivery_start = request.trade.delivery_start;
        let last_delivery = self.cutoffs.last_open.0.saturating_add(TOMBSTONE_HORIZON_MARGIN);
        if request.batch.intent() != Intent::Withdraw
            && !matches!(outcome, Outcome::Duplicate(_) | Outcome::Unauthorised)
            && (self.cutoffs.oldest_result..=QuarterHour(last_delivery)).contains(&delivery_start)
        {
            let submitter = request.submitter;
            let tombstone = Tombstone {
                submitter,
                delivery_start,
                refuses_replace: request.batch.intent() == Intent::Replace,
                is_active: outcome == Outcome::Conflict,
            };
            self.record_tombstone(request, request.trade_digest, tombstone);
        }
    }

    /// Beyond the submitter's share, an active tombstone goes to the trade index. In place of a
    /// provisional one, a pending identity's result is retained by the tombstone's delivery, which
    /// refuses all terms.
    #[cold]
    fn record_tombstone(&mut self, request: &Request, trade_digest: &Hash, tombstone: Tombstone) {
        let identity = request.identity;
        let limit = self.get_tombstone_limit();
        if !self.rules.has_tombstones
            || self.mismatches.add_tombstone(identity, trade_digest, tombstone, limit)
        {
            return;
        }
        let Tombstone { submitter, delivery_start, refuses_replace, is_active } = tombstone;
        if is_active {
            self.mismatches.add_overflow_marker(submitter, delivery_start);
            self.entries.add_tombstone(IndexEntry {
                identity: get_overflow_key(trade_digest, refuses_replace),
                terms_digest: 0,
                delivery_start,
                location: self.next_location,
            });
        } else if let Some(pending) = self.pending.find_confirmation(request.identity_index) {
            let mut history = self.mismatches.get_history(identity);
            history.latest_delivery = history.latest_delivery.max(delivery_start);
            self.mismatches.set_history(identity, pending.submitter, history);
        }
    }

    fn get_tombstone_limit(&self) -> i64 {
        MAX_TOMBSTONE_COUNT / self.parent.directory.participants().len() as i64
    }
}
