//! Decides which submissions a restore of the network opens again.

use hinterland_types::{Height, Intent, Slot, Trade};

use super::submission::{Status, Submission, SubmissionId};

#[derive(Default)]
pub struct Reopening {
    pub ids: Vec<SubmissionId>,
    /// Terms that had executed and were then replaced. They join `ids` only if the ledger has them
    /// again, because sending them would undo the replacement, which may be another process's.
    pub replaced_terms: Vec<(SubmissionId, Trade)>,
    /// Terms that another process had withdrawn, with their first expiry. Each gets a withdrawal, so
    /// that it is not confirmed again.
    pub withdrawals: Vec<(Trade, Slot)>,
}

impl Reopening {
    /// Adds those submissions of one identity whose status depends on a block above `height`. A refusal
    /// stays, because the member may have booked that trade in another way, except that of a trade's
    /// last withdrawal, whose terms may be pending again.
    pub fn add_history(&mut self, history: &[Submission], height: Height) {
        let first_withdrawal_index = self.withdrawals.len();
        let mut has_later_withdrawal = false;
        for (index, submission) in history.iter().enumerate().rev() {
            let &Submission { id, status, intent, was_executed, ref trade, .. } = submission;
            let (later, is_withdrawal) = (&history[index + 1..], intent == Intent::Withdraw);
            let is_abandoned = !status.is_open()
                && submission.height.or(submission.recorded_height) > Some(height);
            let is_reopened = match is_withdrawal {
                true => is_abandoned && (was_executed || later.is_empty()),
                false => status == Status::Pending || (is_abandoned && status.is_final()),
            };
            if is_reopened {
                self.ids.push(id);
            } else if is_abandoned && was_executed {
                self.replaced_terms.push((id, trade.clone()));
            }
            has_later_withdrawal |= is_withdrawal && (is_reopened || status.is_open());
            let is_next_trade =
                |s: &Submission| s.height > submission.height || s.status == Status::Pending;
            if is_abandoned
                && status == Status::Withdrawn
                && !has_later_withdrawal
                && !later.iter().any(is_next_trade)
                && self.withdrawals[first_withdrawal_index..].iter().all(|(t, _)| t != trade)
            {
                self.withdrawals.push((trade.clone(), submission.first_expiry));
            }
        }
    }
}
