//! What the rotation of a key does to the confirmations and authorisations of the old key.

use std::sync::Arc;

use hinterland_types::{
    AdminAction, Batch, Confirmation, OpenItemCursor, TransactionOutcome, iter_transactions,
};

use super::Transition;
use crate::pending::PendingRecord;
use crate::rotations::{create_cursor_record, get_cursor_key};

/// A block's sweep ends at the group before which it has found this many cancelled confirmations.
const MAX_SWEPT_CONFIRMATION_COUNT: usize = 5_000;
/// It also ends after this many groups.
const MAX_EXAMINED_GROUP_COUNT: usize = 20_000;
/// Per block, before rules version 5.
const MAX_CANCELLED_TOMBSTONE_COUNT: usize = 25_000;

impl Transition<'_> {
    /// Cancels the pending confirmations and revokes the agents, this block's included, of each
    /// participant whose key the transactions of `batches` have rotated. The identities stay free. It
    /// follows all execution.
    pub fn complete_rotations(&mut self, batches: &[Arc<Batch>]) {
        let transactions = iter_transactions(batches).zip(&self.results.transaction_outcomes);
        let rotated = transactions.filter_map(|(transaction, outcome)| {
            match (&transaction.action, outcome) {
                (AdminAction::RotateKey { participant, .. }, TransactionOutcome::Applied) => {
                    self.parent.directory.find_participant_index(*participant)
                }
                _ => None,
            }
        });
        let rotated: Vec<_> = rotated.collect();
        if rotated.is_empty() || !self.rules.rotation_cancels_pending {
            return;
        }
        for &index in &rotated {
            self.accounts.edit_account(index).pending_count = 0;
            let entry = &mut self.governance.directory.to_mut().participants[index];
            entry.revoked_agents.append(&mut entry.agents);
        }
        if !self.rules.bounds_maintenance {
            return self.remove_all_confirmations(&rotated);
        }
        for index in rotated {
            self.records.insert_entry(self.parent.create_rotation_record(index));
        }
        self.records.insert_entry(create_cursor_record(OpenItemCursor::default()));
    }

    /// Before rules version 5, the block of a rotation removes all that it cancels.
    fn remove_all_confirmations(&mut self, rotated: &[usize]) {
        let mut is_rotated = vec![false; self.governance.directory.participants.len()];
        rotated.iter().for_each(|&index| is_rotated[index] = true);
        self.corrections.remove_submitters(|index| is_rotated[index]);
        let height = self.results.next_location.height;
        let cancelled = self.pending.remove_submitters(height, |index| is_rotated[index]);
        cancelled.iter().for_each(|record| self.corrections.remove_identity(record.identity));
        for record in cancelled.iter().take(MAX_CANCELLED_TOMBSTONE_COUNT) {
            self.record_cancelled_terms(record);
        }
    }

    /// Removes the cancelled confirmations among `expired`, and the next ones from the cursor. Returns the
    /// rest of `expired`. It precedes all expiries and confirmations.
    pub(super) fn sweep_cancelled_confirmations(
        &mut self,
        mut expired: Vec<(PendingRecord, Confirmation)>,
    ) -> Vec<(PendingRecord, Confirmation)> {
        let Some(cursor) = self.cancellation_cursor else { return expired };
        let parent = self.parent;
        let cancelled = expired.extract_if(.., |(record, _)| parent.is_cancelled(record.origin));
        let mut identities = Vec::from_iter(cancelled.map(|(record, _)| record.identity));
        let mut groups = parent.pending.iter_groups(cursor).peekable();
        for _ in 0..MAX_EXAMINED_GROUP_COUNT {
            let has_capacity = identities.len() < MAX_SWEPT_CONFIRMATION_COUNT;
            let Some(group) = groups.next_if(|_| has_capacity) else { break };
            if parent.is_cancelled(group.origin()) {
                identities.extend(group.list_identities());
            }
        }
        match groups.next() {
            Some(next) => {
                self.records.insert_entry(create_cursor_record(next.origin().to_cursor()))
            }
            None => self.records.remove_entry(get_cursor_key()),
        }
        for record in self.pending.remove_inherited(&identities) {
            self.complete_cancellation(&record);
        }
        expired
    }

    /// Removes the identity's pending confirmation if it is cancelled. It precedes each use of the identity.
    #[inline]
    pub fn remove_cancelled_confirmation(&mut self, identity_index: usize) {
        let parent = self.parent;
        if self.cancellation_cursor.is_some()
            && let Some(record) =
                self.pending.remove_cancelled(identity_index, |origin| parent.is_cancelled(origin))
        {
            self.complete_cancellation(&record);
        }
    }

    /// The rotation has already released the quota.
    #[cold]
    fn complete_cancellation(&mut self, record: &PendingRecord) {
        self.corrections.remove_identity(record.identity);
        self.record_cancelled_terms(record);
    }
}
