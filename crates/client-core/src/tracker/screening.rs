//! Keeps a submission out of the batches until its `trade_id` is known to have no earlier result.
//!
//! It has its index in the order of the calls meanwhile, so a correction can stop it or waits for it.

use hinterland_types::Intent;

use super::{State, Tracker};
use crate::resolution::Resolution;
use crate::submission::{EntryKey, UpdateSink};

impl<R> Tracker<R> {
    pub(super) fn request_screening(&mut self, key: EntryKey) {
        let entry = &self.entries[key];
        if entry.intent == Intent::Withdraw || !(self.needs_screening)(&entry.queued.recipient) {
            return;
        }
        // With a pending confirmation, the member has already declared that it uses the identity.
        let trade = &entry.queued.trade;
        let mut others = self.iter_hashed_entries(entry.identity_hash, trade);
        if !others.any(|(_, other)| other.state == State::Pending) {
            drop(others);
            self.required_reads.unscreened.push((key, trade.clone()));
            self.entries[key].is_unscreened = true;
        }
    }

    /// Queues the submission, unless it has ended during the check.
    pub fn accept_id(&mut self, key: EntryKey) {
        if let Some(entry) = self.entries.get_mut(key) {
            entry.is_unscreened = false;
            self.enqueue_entry(key);
        }
    }

    /// Ends the submission, which has never been signed.
    pub fn refuse_id(
        &mut self,
        key: EntryKey,
        resolution: Resolution,
        updates: &mut impl UpdateSink<R>,
    ) {
        if self.entries.contains_key(key) {
            updates.add_resolution(self.remove_entry(key), resolution);
        }
    }
}
