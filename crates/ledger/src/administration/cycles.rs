//! The rules of closing a settlement cycle.

use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{
    Amount, CENT, ClearingEvent, Cycle, CycleLine, DateTime, DeliveryDay, MAX_CYCLE_COUNT,
    MAX_UNPAID_OBLIGATION_COUNT, Name, Obligation, ObligationReference,
};

use super::{ActionResult, require};
use crate::state::derive_salt;
use crate::transition::Transition;

impl Transition<'_> {
    pub(super) fn close_cycle(&mut self, cycle: Name, value_date: DeliveryDay) -> ActionResult {
        require(self.find_cycle_number(cycle).is_none(), Outcome::NameInUse)?;
        require(self.clearing.cycle_count < MAX_CYCLE_COUNT, Outcome::LimitReached)?;
        self.clearing.cycle_count += 1;
        let cycle_number = self.clearing.cycle_count;
        let mut lines = Vec::new();
        for index in 0..self.parent.directory.participants().len() {
            let Some(line) = self.compute_cycle_line(index) else { continue };
            let CycleLine { participant, direction, amount } = line;
            self.clearing.edit_book(index).store_obligation(Obligation {
                cycle,
                cycle_number,
                value_date,
                direction,
                amount,
                paid_amount: Amount(0),
            });
            let reference = ObligationReference::new(
                self.chain.id(),
                (cycle_number, cycle),
                (index as u32, participant),
            );
            let event =
                ClearingEvent::Obligation { cycle, value_date, direction, amount, reference };
            self.post_entry(index, direction.get_cash_change(amount), event);
            lines.push(line);
        }
        let sum_lines = |direction| {
            Amount(
                lines.iter().filter(|line| line.direction == direction).map(|l| l.amount.0).sum(),
            )
        };
        let salt_seed = self.parent.fixed_state.salt_seed;
        self.clearing.cycles.insert_entry(Cycle {
            cycle,
            cycle_number,
            value_date,
            height: self.get_transaction_location().height,
            block_time: DateTime(self.chain.get_slot_start(self.slot)),
            obligation_count: lines.len() as u32,
            total_from_participants: sum_lines(FromParticipant),
            total_to_participants: sum_lines(ToParticipant),
            salt: derive_salt("hinterland/cycle-salt", salt_seed, cycle_number as usize),
            lines_digest: Cycle::compute_lines_digest(&lines),
        });
        Ok(())
    }

    /// Returns `None` if the participant's whole balance stays open.
    fn compute_cycle_line(&self, participant_index: usize) -> Option<CycleLine> {
        let book = &self.clearing.get_book(participant_index).book;
        let (direction, limit) = match self.accounts.get_cash_balance(participant_index) {
            Amount(balance @ ..0) => (FromParticipant, -balance),
            balance => (ToParticipant, balance.min(self.get_headroom(participant_index)).0),
        };
        let amount = Amount(limit - limit % CENT.0);
        (amount >= CENT
            && !book.is_house_account
            && book.unpaid_obligations.len() < MAX_UNPAID_OBLIGATION_COUNT)
            .then_some(CycleLine { participant: book.participant, direction, amount })
    }

    pub(super) fn find_cycle_number(&self, cycle: Name) -> Option<u32> {
        Some(self.clearing.cycles.find_entry(Cycle::compute_key(cycle))?.cycle_number)
    }

    pub(super) fn find_obligation(
        &self,
        participant_index: usize,
        cycle: Name,
    ) -> ActionResult<Obligation> {
        let entry = self.clearing.get_book(participant_index);
        let obligation = self.find_cycle_number(cycle).and_then(|n| entry.find_obligation(n));
        obligation.ok_or(Outcome::UnknownObligation)
    }

    /// A negative `amount` makes that much of the obligation unpaid again.
    pub(super) fn pay_obligation(
        &mut self,
        participant_index: usize,
        obligation: Obligation,
        amount: Amount,
    ) {
        let paid_amount = Amount(obligation.paid_amount.0 + amount.0);
        self.clearing
            .edit_book(participant_index)
            .store_obligation(Obligation { paid_amount, ..obligation });
    }
}
