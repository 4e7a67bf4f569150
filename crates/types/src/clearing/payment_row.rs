//! One payment of `record_payments`, and when two rows denote the same payment.

use std::{io, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::actions::{MAX_DATE, check_cents};
use crate::payment::check_payment_amount;
use crate::{
    AdminAction, Amount, DeliveryDay, Name, PaymentDirection, PaymentReference, PaymentTerms,
    TransactionError, check_payment_reference,
};

pub const MAX_OTHER_REFERENCE_COUNT: usize = 3;
/// In the tag of `cycle`, it announces the fields of rules version 5. A row without them therefore keeps
/// the encoding that stored blocks use.
const EXTENSION_FLAG: u8 = 2;

/// One payment of `record_payments`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct PaymentRow {
    pub participant: Name,
    pub direction: PaymentDirection,
    pub amount: Amount,
    pub reference: PaymentReference,
    /// The cycle whose obligation the payment settles. Without one it changes the cash balance.
    pub cycle: Option<Name>,
    /// The bank's further references of the same transaction. The ledger finds the payment under each.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_references: Vec<PaymentReference>,
    /// The day on which the bank has booked the payment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub booking_date: Option<DeliveryDay>,
    /// Records the payment even if a reference looks like that of an earlier, equal payment.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_similar_reference: bool,
}

impl PaymentRow {
    pub fn new(terms: PaymentTerms, reference: PaymentReference, cycle: Option<Name>) -> Self {
        let PaymentTerms { participant, direction, amount } = terms;
        Self {
            participant,
            direction,
            amount,
            reference,
            cycle,
            other_references: Vec::new(),
            booking_date: None,
            allow_similar_reference: false,
        }
    }

    pub fn get_terms(&self) -> PaymentTerms {
        let &Self { participant, direction, amount, .. } = self;
        PaymentTerms { participant, direction, amount }
    }

    /// Iterates over `reference` and then `other_references`.
    pub fn iter_references(&self) -> impl Iterator<Item = &PaymentReference> {
        iter::once(&self.reference).chain(&self.other_references)
    }

    /// Returns whether the row needs [`crate::Rules::has_payment_extensions`].
    pub fn has_extension(&self) -> bool {
        !self.other_references.is_empty()
            || self.booking_date.is_some()
            || self.allow_similar_reference
    }

    /// Returns whether both rows denote one bank transaction, whatever their cycles. A match of
    /// two `other_references` alone does not suffice.
    pub fn is_same_payment(&self, other: &Self) -> bool {
        let has_main_reference = |row: &Self, owner: &Self| {
            let main_reference = normalize_payment_reference(owner.reference.as_str());
            row.iter_references().any(|r| normalize_payment_reference(r.as_str()) == main_reference)
        };
        self.get_terms() == other.get_terms()
            && self.booking_date.zip(other.booking_date).is_none_or(|(own, other)| own == other)
            && (has_main_reference(self, other) || has_main_reference(other, self))
    }

    pub fn check_values(&self) -> Result<(), TransactionError> {
        check_payment_amount(self.amount)?;
        self.iter_references().try_for_each(check_payment_reference)?;
        let count = self.other_references.len();
        if count > MAX_OTHER_REFERENCE_COUNT {
            return Err(TransactionError::TooManyOtherReferences { count });
        }
        if let Some(booking_date) = self.booking_date.filter(|&date| date > MAX_DATE) {
            return Err(TransactionError::InvalidBookingDate { day_number: booking_date.0 });
        }
        check_cents(self.amount, self.cycle)
    }
}

/// Returns the text that is equal for all spellings of one reference.
pub fn normalize_payment_reference(reference: &str) -> String {
    reference.replace(' ', "").to_ascii_uppercase()
}

impl AdminAction {
    /// Returns the payments of `record_payment` or `record_payments` as rows.
    pub fn list_payments(&self) -> Vec<PaymentRow> {
        match self.as_payment() {
            Some((terms, reference)) => vec![PaymentRow::new(terms, reference.clone(), None)],
            None => self.get_payment_rows().to_vec(),
        }
    }

    /// Returns the action with `allow_similar_reference` in each of its payments. Only a row has that
    /// field, so `record_payment` becomes `record_payments`.
    pub fn allow_similar_references(self) -> Self {
        let mut payments = self.list_payments();
        payments.iter_mut().for_each(|row| row.allow_similar_reference = true);
        if payments.is_empty() { self } else { Self::RecordPayments { payments } }
    }
}

impl BorshSerialize for PaymentRow {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flag = if self.has_extension() { EXTENSION_FLAG } else { 0 };
        let tag = flag | u8::from(self.cycle.is_some());
        BorshSerialize::serialize(&(self.get_terms(), &self.reference, tag), writer)?;
        self.cycle.iter().try_for_each(|cycle| BorshSerialize::serialize(cycle, writer))?;
        if self.has_extension() {
            let extension =
                (&self.other_references, self.booking_date, self.allow_similar_reference);
            BorshSerialize::serialize(&extension, writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for PaymentRow {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (terms, reference, tag): (_, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        let cycle = (tag & 1 == 1).then(|| Name::deserialize_reader(reader)).transpose()?;
        let mut row = Self::new(terms, reference, cycle);
        if tag >= EXTENSION_FLAG {
            (row.other_references, row.booking_date, row.allow_similar_reference) =
                BorshDeserialize::deserialize_reader(reader)?;
            if tag & !1 != EXTENSION_FLAG || !row.has_extension() {
                return Err(io::Error::other("the tag of cycle does not match the payment row"));
            }
        }
        Ok(row)
    }
}
