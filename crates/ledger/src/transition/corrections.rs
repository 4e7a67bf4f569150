//! Keeps an old file or a delayed batch from undoing a correction, from rules version 3.

use hinterland_types::{IdentityDigest, Intent, QuarterHour, RulesVersion};

use super::Transition;
use crate::request::Request;

impl Transition<'_> {
    /// Returns whether a replacement that expires later, and so was signed later, has executed.
    pub fn is_overtaken(&self, request: &Request) -> bool {
        request.batch.expiry_slot()
            < self.mismatches.get_history(request.identity).replacement_expiry
    }

    /// Returns the latest `delivery_start` of any terms that have been pending under the identity.
    /// Its result is retained by that delivery, or else those terms could settle as a new trade.
    #[inline]
    pub(super) fn get_latest_delivery(
        &self,
        identity_index: usize,
        identity: IdentityDigest,
    ) -> QuarterHour {
        match self.pending.find_confirmation(identity_index) {
            Some(pending) if self.rules_version >= RulesVersion::V3 => {
                pending.delivery_start.max(self.mismatches.get_history(identity).latest_delivery)
            }
            _ => QuarterHour(0),
        }
    }

    /// Precedes the other effects of the outcome `Pending`. Terms that get `mismatch` are no correction:
    /// they may be those of the next trade under the identity.
    #[inline]
    pub(super) fn record_correction(&mut self, request: &Request) {
        let delivery_start = request.trade.delivery_start;
        let pending = self.pending.find_confirmation(request.identity_index);
        let differing = pending.filter(|pending| pending.delivery_start != delivery_start);
        let is_replacement = request.batch.intent() == Intent::Replace;
        if self.rules_version < RulesVersion::V3 || (differing.is_none() && !is_replacement) {
            return;
        }
        let mut history = self.mismatches.get_history(request.identity);
        if let Some(pending) = differing {
            history.latest_delivery =
                history.latest_delivery.max(pending.delivery_start).max(delivery_start);
        }
        if is_replacement {
            history.replacement_expiry =
                history.replacement_expiry.max(request.batch.expiry_slot());
        }
        self.mismatches.set_history(request.identity, request.submitter, history);
    }
}
