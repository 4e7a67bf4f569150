//! The rules of the payments between the participants and the clearing house.

use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{
    Amount, ClearingEvent, PaymentDirection, PaymentReference, PaymentRow, PaymentTerms,
    ReferenceMatching,
};

use super::{ActionResult, require};
use crate::payments::PaymentEntry;
use crate::transition::Transition;

impl Transition<'_> {
    pub(super) fn record_payment(
        &mut self,
        terms: PaymentTerms,
        reference: &PaymentReference,
    ) -> ActionResult {
        let row = PaymentRow::new(terms, reference.clone(), None);
        let (index, cash_change) = self.register_payment(&row)?;
        self.post_cash(index, cash_change);
        Ok(())
    }

    pub(super) fn record_payments(&mut self, rows: &[PaymentRow]) {
        for row in rows {
            let outcome = self.record_payment_row(row).err().unwrap_or(Outcome::Applied);
            self.clearing.results.row_outcomes.push(outcome);
        }
    }

    fn record_payment_row(&mut self, row: &PaymentRow) -> ActionResult {
        if let Some((earlier, true)) = self.payments.find_recorded(row)
            && earlier.row.cycle == row.cycle
        {
            self.payments.merge_repetition(earlier.clone(), row);
            return Err(Outcome::AlreadyRecorded);
        }
        let (index, cash_change) = self.register_payment(row)?;
        let PaymentRow { direction, amount, reference, cycle, .. } = row.clone();
        self.post_entry(
            index,
            cash_change,
            ClearingEvent::Payment { direction, amount, reference, cycle },
        );
        Ok(())
    }

    /// Decides a payment, and stores it and its effect on an obligation. Returns the participant's
    /// index and the change of its cash balance, which the caller posts.
    fn register_payment(&mut self, row: &PaymentRow) -> ActionResult<(usize, Amount)> {
        let &PaymentRow { participant, direction, amount, ref reference, cycle, .. } = row;
        let index = self.find_participant_index(participant)?;
        require(!self.has_duplicate_reference(row), Outcome::DuplicateReference)?;
        let is_receipt = direction == PaymentDirection::FromParticipant;
        let mut obligation_amount = Amount(0);
        if let Some(cycle) = cycle {
            let obligation = self.find_obligation(index, cycle)?;
            require(obligation.direction == direction, Outcome::UnknownObligation)?;
            obligation_amount = amount.min(obligation.get_unpaid_amount());
            // The bank already has a participant's excess, which therefore raises its balance.
            require(is_receipt || obligation_amount == amount, Outcome::ObligationExceeded)?;
            self.pay_obligation(index, obligation, obligation_amount);
        } else {
            require(is_receipt || amount <= self.get_headroom(index), Outcome::CreditExceeded)?;
        }
        let location = self.get_transaction_location();
        let height = location.height;
        let entry =
            PaymentEntry { height, row: row.clone(), obligation_amount, is_reversed: false };
        let cash_change = entry.get_cash_change();
        if self.rules.reference_matching == ReferenceMatching::NormalizedAscii {
            if !self.rules.has_payment_extensions {
                self.records.insert_entry(entry.create_terms_record(location));
            }
            self.payments.insert_entry(entry);
        } else {
            self.record_legacy_reference(reference, location);
        }
        Ok((index, cash_change))
    }

    pub(super) fn reverse_payment(
        &mut self,
        terms: PaymentTerms,
        reference: &PaymentReference,
    ) -> ActionResult {
        let index = self.find_participant_index(terms.participant)?;
        let entry = self.payments.find_entry(reference);
        let entry = entry.filter(|entry| entry.row.get_terms() == terms);
        let entry = entry.ok_or(Outcome::UnknownPayment)?.clone();
        require(!entry.is_reversed, Outcome::AlreadyReversed)?;
        let PaymentRow { direction, amount, reference, cycle, .. } = entry.row.clone();
        if let Some(cycle) = cycle {
            let obligation = self.find_obligation(index, cycle)?;
            self.pay_obligation(index, obligation, Amount(-entry.obligation_amount.0));
        }
        let event = ClearingEvent::PaymentReversal { direction, amount, reference, cycle };
        self.post_entry(index, Amount(-entry.get_cash_change().0), event);
        self.payments.insert_entry(PaymentEntry { is_reversed: true, ..entry });
        Ok(())
    }

    fn has_duplicate_reference(&mut self, row: &PaymentRow) -> bool {
        if self.rules.reference_matching != ReferenceMatching::NormalizedAscii {
            return self.is_legacy_duplicate(&row.reference);
        }
        let Self { payments, records, .. } = self;
        let refuses_similar = self.rules.has_payment_extensions && !row.allow_similar_reference;
        row.iter_references().any(|reference| {
            payments.find_duplicated(records, reference).is_some()
                || (refuses_similar
                    && payments.find_similar(records, row.get_terms(), reference).is_some())
        })
    }
}
