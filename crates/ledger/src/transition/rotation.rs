//! What the rotation of a key does to the confirmations and authorisations of the old key.

use std::sync::Arc;

use hinterland_types::{AdminAction, Batch, TransactionOutcome, iter_transactions};

use super::Transition;

/// Per block. A block's size limit does not count cancellations, so this bounds their replay time.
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
        let mut is_rotated = vec![false; self.governance.directory.participants.len()];
        for index in rotated {
            is_rotated[index] = true;
            self.accounts.edit_account(index).pending_count = 0;
            let entry = &mut self.governance.directory.to_mut().participants[index];
            entry.revoked_agents.append(&mut entry.agents);
        }
        self.corrections.remove_submitters(|index| is_rotated[index]);
        let height = self.results.next_location.height;
        let cancelled = self.pending.remove_submitters(height, |index| is_rotated[index]);
        cancelled.iter().for_each(|record| self.corrections.remove_identity(record.identity));
        for record in cancelled.iter().take(MAX_CANCELLED_TOMBSTONE_COUNT) {
            self.record_cancelled_terms(record);
        }
    }
}
