//! A request that the outbox has accepted, and the rule that recognises a repetition of it.

use std::str::FromStr;
use std::time::Duration;

use derive_more::Display;
use hinterland_types::{DateTime, Height, Intent, Outcome, Slot, Timestamp, Trade};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub type SubmissionId = u64;

/// How long a refused withdrawal of a past delivery, which may be mistyped, counts as one of the current trade.
const REFUSED_WITHDRAWAL_LIFETIME: Duration = Duration::from_hours(1);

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
    /// A party has revoked this agent, and the agent's feed does not show the result. With a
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
    /// The highest verified height when the status was set.
    #[serde(skip)]
    pub recorded_height: Option<Height>,
    #[serde(skip)]
    pub options: RequestOptions,
}

#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct RequestOptions {
    pub allow_id_reuse: bool,
    pub idempotency_key: Option<Box<str>>,
}

/// Returns the index in `history`, which holds the submissions of one identity in order, of the one
/// that a request repeats. `time` is not before the chain's.
pub fn find_repeated_index(
    history: &[Submission],
    trade: &Trade,
    intent: Intent,
    idempotency_key: Option<&str>,
    time: Timestamp,
    is_retained_at: impl Fn(&Trade, Timestamp) -> bool,
) -> Option<usize> {
    let is_same = |earlier: &Submission| earlier.trade == *trade && earlier.intent == intent;
    if idempotency_key.is_some() {
        let has_key = |s: &Submission| s.options.idempotency_key.as_deref() == idempotency_key;
        // The terms of a withdrawal are those that were pending, which may change between attempts.
        // Once the identity may be free again, other terms are those of another trade.
        let is_same_trade = |s: &Submission| {
            let is_recent = time < s.accepted_at.0 + REFUSED_WITHDRAWAL_LIFETIME;
            s.status.is_open()
                || is_retained_at(&s.trade, time)
                || (s.status.is_refusal() && is_recent)
        };
        let is_withdrawal = |s: &Submission| [s.intent, intent] == [Intent::Withdraw; 2];
        let is_repeated = |s: &Submission| is_same(s) || (is_withdrawal(s) && is_same_trade(s));
        return history.iter().rposition(|s| has_key(s) && is_repeated(s));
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

/// Returns whether `submission` is a withdrawal that ends whichever of the member's terms are pending:
/// it follows a confirmation in `history` or a restore has abandoned its result, and the terms that it
/// names have no final result there.
pub fn has_any_terms(submission: &Submission, history: &[Submission]) -> bool {
    let mut earlier = history.iter().take_while(|other| other.id < submission.id);
    submission.intent == Intent::Withdraw
        && (submission.was_executed || earlier.clone().any(|s| s.intent != Intent::Withdraw))
        && !earlier.any(|other| other.status.is_final() && other.trade == submission.trade)
}
