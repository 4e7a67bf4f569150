//! A request that the outbox has accepted, and the rule that recognises a repetition of it.

use std::str::FromStr;

use derive_more::Display;
use hinterland_types::{DateTime, Height, Intent, Outcome, Slot, Trade};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub type SubmissionId = u64;

/// `accepted` and `pending` change later. Every other status is the submission's one result, except that
/// the operators can cancel a settled trade.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Status {
    /// Stored durably, and not yet executed, or waiting for quota.
    Accepted,
    Pending,
    Settled,
    /// It has settled, and the operators have since reversed the trade. The outbox stores `Settled`.
    Cancelled,
    CreditRejected,
    Expired,
    Withdrawn,
    /// A later replacement has taken effect, or came before these terms were sent.
    Superseded,
    /// A later withdrawal came before these terms were pending.
    Retracted,
    Conflict,
    Mismatch,
    QuotaExceeded,
    OutsideWindow,
    Unauthorised,
    Suspended,
    NotPending,
    OutsideLimits,
    /// A restore of the network has removed a name or a limit that the terms need.
    Invalid,
    /// It may have settled before a restart, and a party has since revoked this agent. With a
    /// `height`, it has settled, both have revoked this agent, and it may be cancelled.
    Unknown,
}

impl Status {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Accepted | Self::Pending)
    }

    /// Returns whether this is a final result of the ledger, which has a receipt.
    pub fn is_final(self) -> bool {
        matches!(
            self,
            Self::Settled
                | Self::Cancelled
                | Self::CreditRejected
                | Self::Expired
                | Self::Withdrawn
        )
    }

    /// Returns whether the ledger has refused the submission, so that another attempt may succeed.
    pub fn is_refusal(self) -> bool {
        !(self.is_open()
            || self.is_final()
            || matches!(self, Self::Superseded | Self::Retracted | Self::Unknown))
    }
}

impl From<Outcome> for Status {
    fn from(outcome: Outcome) -> Self {
        outcome.to_string().parse().expect("a resolution has the name of a status")
    }
}

impl FromStr for Status {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

/// One request to confirm, replace or withdraw a trade.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct Submission {
    /// Increases in the order of acceptance.
    pub id: u64,
    pub status: Status,
    /// The block of a final result.
    pub height: Option<Height>,
    pub intent: Intent,
    pub trade: Trade,
    pub accepted_at: DateTime,
    /// The slot by which the ledger orders it among the submissions of its identity.
    #[serde(skip)]
    pub first_expiry: Slot,
    #[serde(skip)]
    pub leaf_index: Option<u32>,
    /// Whether it had been pending or final when it was read, even on an abandoned branch.
    #[serde(skip)]
    pub was_executed: bool,
    #[serde(skip)]
    pub options: RequestOptions,
}

#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct RequestOptions {
    pub allow_id_reuse: bool,
    pub idempotency_key: Option<Box<str>>,
}

/// Returns the index in `history`, which holds the submissions of one identity in order, of the one
/// that a request repeats.
pub fn find_repeated_index(
    history: &[Submission],
    trade: &Trade,
    intent: Intent,
    idempotency_key: Option<&str>,
) -> Option<usize> {
    let is_same = |earlier: &Submission| earlier.trade == *trade && earlier.intent == intent;
    if idempotency_key.is_some() {
        let has_key = |s: &Submission| s.options.idempotency_key.as_deref() == idempotency_key;
        // The terms of a withdrawal are those that were pending, which may change between attempts.
        let is_withdrawal = |s: &Submission| [s.intent, intent] == [Intent::Withdraw; 2];
        return history.iter().position(|s| has_key(s) && (is_same(s) || is_withdrawal(s)));
    }
    let index = history.iter().rposition(is_same)?;
    let (earlier, later) = (&history[index], &history[index + 1..]);
    let is_repetition = match intent {
        // A withdrawal must also end what was submitted after the earlier one.
        Intent::Withdraw if earlier.status.is_open() => later.is_empty(),
        Intent::Withdraw => !earlier.status.is_refusal(),
        // Another attempt after a refusal could reverse a later correction.
        _ => {
            let may_count =
                |s: &&Submission| s.intent == Intent::Withdraw || !s.status.is_refusal();
            !earlier.status.is_refusal()
                || later.iter().filter(may_count).any(|s| !s.intent.is_confirm())
        }
    };
    is_repetition.then_some(index)
}

/// Returns the result that the later submission `correction` gives to `trade` if those terms are not
/// on the ledger, or `None` unless it overtakes them.
pub fn find_overtaken_status(trade: &Trade, correction: &Submission) -> Option<Status> {
    match correction.intent {
        Intent::Withdraw => Some(Status::Retracted),
        Intent::Replace if correction.trade != *trade => Some(Status::Superseded),
        _ => None,
    }
}
