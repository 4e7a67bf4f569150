//! The rules of the payments between the participants and the clearing house.

use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{PaymentDirection, PaymentReference, PaymentTerms, ReferenceMatching};

use super::{ActionResult, require};
use crate::payments::{PaymentEntry, find_duplicated_payment};
use crate::transition::{CashAccount, Posting, Transition};

impl Transition<'_> {
    pub(super) fn record_payment(
        &mut self,
        terms: PaymentTerms,
        reference: &PaymentReference,
    ) -> ActionResult {
        let PaymentTerms { participant, direction, amount } = terms;
        let index = self.find_participant_index(participant)?;
        require(!self.is_duplicate_reference(reference), Outcome::DuplicateReference)?;
        let (debit, credit) = match direction {
            PaymentDirection::FromParticipant => {
                (CashAccount::Clearing, CashAccount::Participant(index))
            }
            PaymentDirection::ToParticipant => {
                let available_credit = self.accounts.get_available_credit(index);
                require(amount <= available_credit, Outcome::CreditExceeded)?;
                (CashAccount::Participant(index), CashAccount::Clearing)
            }
        };
        self.accounts.post(Posting { debit, credit, amount });
        self.record_reference(terms, reference);
        Ok(())
    }

    fn is_duplicate_reference(&mut self, reference: &PaymentReference) -> bool {
        if self.rules.reference_matching != ReferenceMatching::NormalizedAscii {
            return self.is_legacy_duplicate(reference);
        }
        find_duplicated_payment(&self.records, &self.payments, &mut self.reference_forms, reference)
            .is_some()
    }

    fn record_reference(&mut self, terms: PaymentTerms, reference: &PaymentReference) {
        let location = self.get_transaction_location();
        if self.rules.reference_matching != ReferenceMatching::NormalizedAscii {
            return self.record_legacy_reference(reference, location);
        }
        let entry = PaymentEntry { location, terms, reference: reference.clone() };
        entry.list_records().into_iter().for_each(|record| self.records.insert_entry(record));
        self.payments.insert_entry(entry);
    }
}
