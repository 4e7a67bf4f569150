//! The intent of a batch, and its encoding.

use serde::{Deserialize, Serialize};

use crate::{Outcome, Slot, encode};

/// What the signer of a batch does with each of its trades.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Intent {
    /// Confirms the terms, unless the signer's pending confirmation has other terms.
    #[default]
    Confirm,
    /// Confirms the terms, and replaces the signer's pending confirmation if there is one.
    Replace,
    /// Withdraws the signer's pending confirmation of the terms, permanently.
    Withdraw,
    /// Repeats a `Replace` whose first batch had this `expiry_slot`. It replaces only terms that
    /// were submitted no later than that batch.
    RepeatReplace(Slot),
    /// Repeats a `Confirm` whose first batch had this `expiry_slot`, so that it does not count as
    /// later than a replacement that was submitted in between.
    RepeatConfirm(Slot),
}

/// It omits the repetitions, because generated clients cannot decode a choice of strings and an object.
#[cfg(feature = "openapi")]
impl utoipa::PartialSchema for Intent {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        utoipa::openapi::ObjectBuilder::new()
            .schema_type(utoipa::openapi::Type::String)
            .description(Some("What the signer of a batch does with each of its trades."))
            .enum_values(Some(["confirm", "replace", "withdraw"]))
            .into()
    }
}

#[cfg(feature = "openapi")]
impl utoipa::ToSchema for Intent {}

impl Intent {
    pub fn is_confirm(&self) -> bool {
        *self == Self::Confirm
    }

    pub fn is_correction(self) -> bool {
        self.to_original() == Self::Replace
    }

    pub fn is_repetition(self) -> bool {
        self.to_original() != self
    }

    /// Returns the intent of the first batch.
    #[inline]
    pub fn to_original(self) -> Self {
        match self {
            Self::RepeatReplace(_) => Self::Replace,
            Self::RepeatConfirm(_) => Self::Confirm,
            _ => self,
        }
    }

    /// Returns the intent of the batches that follow one with this intent and `expiry_slot`.
    pub fn to_repetition(self, expiry_slot: Slot) -> Self {
        match self {
            Self::Replace => Self::RepeatReplace(expiry_slot),
            Self::Confirm => Self::RepeatConfirm(expiry_slot),
            _ => self,
        }
    }

    /// Returns false if `refusal` can only be the outcome of another intent.
    pub fn may_cause_refusal(self, refusal: Outcome) -> bool {
        match refusal {
            Outcome::NotPending => self == Self::Withdraw,
            Outcome::QuotaExceeded | Outcome::Suspended | Outcome::OutsideLimits => {
                self != Self::Withdraw
            }
            _ => true,
        }
    }

    /// Returns the bytes that follow the trades in the encoded content.
    pub(crate) fn encode_suffix(self) -> Vec<u8> {
        match self {
            Self::Confirm => Vec::new(),
            Self::Replace => vec![1],
            Self::Withdraw => vec![2],
            Self::RepeatReplace(first_expiry) => encode(&(3u8, first_expiry)),
            Self::RepeatConfirm(first_expiry) => encode(&(4u8, first_expiry)),
        }
    }

    pub(crate) fn from_suffix(suffix: &[u8]) -> Option<Self> {
        match suffix {
            [] => Some(Self::Confirm),
            [1] => Some(Self::Replace),
            [2] => Some(Self::Withdraw),
            [3, slot @ ..] => borsh::from_slice(slot).ok().map(Self::RepeatReplace),
            [4, slot @ ..] => borsh::from_slice(slot).ok().map(Self::RepeatConfirm),
            _ => None,
        }
    }
}
