//! The rules of the house's own accounts, and of the entries between them and the members.

use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{
    Amount, ClearingEvent, Hash, Name, Obligation, PaymentReference, PublicKey, TransferRow,
};

use super::{ActionResult, require};
use crate::payments::get_reference_key;
use crate::records::Record;
use crate::transition::Transition;

impl Transition<'_> {
    pub(super) fn open_house_account(
        &mut self,
        name: Name,
        public_key: PublicKey,
        credit_limit: Amount,
    ) -> ActionResult {
        self.admit_participant(name, public_key, credit_limit)?;
        let index = self.governance.directory.participants.len() - 1;
        self.clearing.edit_book(index).book.is_house_account = true;
        Ok(())
    }

    /// Applies all `rows` or none. Their amounts sum to zero, and no two have the same participant and cycle.
    pub(super) fn post_entries(
        &mut self,
        reference: &PaymentReference,
        rows: &[TransferRow],
    ) -> ActionResult {
        let record_key =
            Hash::of_value("hinterland/entries-reference", &get_reference_key(reference))
                .truncate();
        require(self.records.find_entry(record_key).is_none(), Outcome::DuplicateReference)?;
        let checked =
            rows.iter().map(|row| self.check_transfer(row)).collect::<ActionResult<Vec<_>>>()?;
        let has_house_account =
            checked.iter().any(|&(index, _)| self.clearing.get_book(index).book.is_house_account);
        require(has_house_account, Outcome::NoHouseAccount)?;

        self.records
            .insert_entry(Record::create_permanent(record_key, self.get_transaction_location()));
        for (&TransferRow { amount, cycle, .. }, (index, obligation)) in rows.iter().zip(checked) {
            if let Some(obligation) = obligation {
                self.pay_obligation(index, obligation, Amount(amount.0.abs()));
            }
            let cash_change = if obligation.is_some() { Amount(0) } else { amount };
            let event = ClearingEvent::Transfer { amount, reference: reference.clone(), cycle };
            self.post_entry(index, cash_change, event);
        }
        Ok(())
    }

    /// Returns the participant's index, and the obligation that `row` pays.
    fn check_transfer(&self, row: &TransferRow) -> ActionResult<(usize, Option<Obligation>)> {
        let &TransferRow { participant, amount: Amount(amount), cycle } = row;
        let index = self.find_participant_index(participant)?;
        let Some(cycle) = cycle else {
            // A member owes a fee whatever its credit, but the house cannot spend what it lacks.
            let is_limited = amount < 0 && self.clearing.get_book(index).book.is_house_account;
            require(!is_limited || -amount <= self.get_headroom(index).0, Outcome::CreditExceeded)?;
            return Ok((index, None));
        };
        let obligation = self.find_obligation(index, cycle)?;
        let direction = if amount > 0 { FromParticipant } else { ToParticipant };
        require(obligation.direction == direction, Outcome::UnknownObligation)?;
        require(amount.abs() <= obligation.get_unpaid_amount().0, Outcome::ObligationExceeded)?;
        Ok((index, Some(obligation)))
    }
}
