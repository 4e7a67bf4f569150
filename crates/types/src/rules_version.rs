//! The versions of the ledger's rules, and the features of each.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;

/// The rules under which a block executes. The state after the block commits to the version, and no
/// block has a lower version than its parent.
#[derive(
    Debug, Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
pub enum RulesVersion {
    /// The rules of release 0.1.0.
    #[display("1")]
    V1 = 1,
    #[display("2")]
    V2 = 2,
    #[display("3")]
    V3 = 3,
    #[display("4")]
    V4 = 4,
    #[display("5")]
    V5 = 5,
    #[cfg(feature = "next-release")]
    #[display("6")]
    V6 = 6,
}

impl RulesVersion {
    /// The version of the blocks that producers build until the chain activates a [`crate::Release`].
    pub const WITHOUT_RELEASE: Self = Self::V5;
    /// The version of this binary's release.
    #[cfg(not(feature = "next-release"))]
    pub const LATEST: Self = Self::V5;
    #[cfg(feature = "next-release")]
    pub const LATEST: Self = Self::V6;

    /// Returns `None` for a version that this binary does not have.
    pub fn from_number(number: u32) -> Option<Self> {
        Self::try_from_slice(&[u8::try_from(number).ok()?]).ok()
    }

    /// Returns the version after this one, unless only a release can start that.
    pub fn get_next(self) -> Option<Self> {
        Self::from_number(self as u32 + 1).filter(|&next| next <= Self::WITHOUT_RELEASE)
    }

    /// The features of a released version never change, because its stored blocks must keep their
    /// outcomes and roots.
    pub fn get_rules(self) -> Rules {
        let [from_v2, from_v3, from_v4, from_v5] =
            [Self::V2, Self::V3, Self::V4, Self::V5].map(|first| self >= first);
        Rules {
            version: self,
            has_intents: from_v2,
            has_repeat_intents: from_v4,
            keeps_first_confirmation: from_v4,
            has_settings: from_v2,
            records_mismatches: from_v2,
            holds_expiry_after_outage: from_v2,
            extension_covers_own_block: from_v2,
            rotation_cancels_pending: from_v2,
            exempts_revoked_agents: from_v2,
            has_tombstones: from_v3,
            has_markers: from_v3,
            retires_keys: from_v3,
            defers_admissions: from_v3,
            holds_every_missed_gate: from_v3,
            hold_supersedes_nothing: from_v4,
            has_day_heads: from_v4,
            has_lost_blocks: from_v4,
            has_clearing: from_v4,
            has_pending_changes: from_v4,
            has_payment_extensions: from_v5,
            bounds_maintenance: from_v5,
            orders_refused_replacements: from_v5,
            operator_submits_bookings: from_v5,
            min_quota_pool_units: match self {
                Self::V1 => None,
                Self::V2 => Some(750_000),
                _ => Some(500_000),
            },
            reference_matching: match self {
                Self::V1 => ReferenceMatching::Identical,
                Self::V2 => ReferenceMatching::CanonicalForm,
                Self::V3 => ReferenceMatching::LookAlike,
                _ => ReferenceMatching::NormalizedAscii,
            },
        }
    }
}

/// The features of one [`RulesVersion`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rules {
    pub version: RulesVersion,
    /// A batch may replace or withdraw. Otherwise `confirm` acts as `replace`.
    pub has_intents: bool,
    pub has_repeat_intents: bool,
    /// Confirming the pending terms again leaves them in their group, with its first expiry.
    pub keeps_first_confirmation: bool,
    /// Transactions change the settings, and `state_root` covers them, the version, the corrections
    /// and the hold.
    pub has_settings: bool,
    /// The state keeps the terms that the other party's pending confirmation contradicts.
    pub records_mismatches: bool,
    pub holds_expiry_after_outage: bool,
    /// A gate extension also covers the expiries and confirmations of the block that applies it.
    pub extension_covers_own_block: bool,
    /// The rotation of a key cancels the participant's pending confirmations and revokes its agents.
    pub rotation_cancels_pending: bool,
    /// `revoked_agents` do not count toward the limit on a participant's agents.
    pub exempts_revoked_agents: bool,
    /// Replaced and refused terms leave tombstones, and `expiry_slot` orders replacements.
    pub has_tombstones: bool,
    /// The state marks the unrevealed payments and the credit limits that were never set.
    pub has_markers: bool,
    /// No retired key of a member or a node returns.
    pub retires_keys: bool,
    /// No action finds a participant that its own block has admitted.
    pub defers_admissions: bool,
    /// Every gap during which a gate closes is an outage, and outages renew a hold without limit.
    pub holds_every_missed_gate: bool,
    /// A result or a confirmation that is past its retention, and that only a hold has kept, does
    /// not supersede the terms that it delays.
    pub hold_supersedes_nothing: bool,
    /// The state has a hash chain per participant and delivery day.
    pub has_day_heads: bool,
    /// The operators can declare blocks lost.
    pub has_lost_blocks: bool,
    /// The state has a book per participant and the settlement cycles, and blocks hold clearing actions.
    pub has_clearing: bool,
    /// A change of the nodes ends the epoch only once its nodes are ready, and can name a release.
    pub has_pending_changes: bool,
    /// A payment row can have further references and a booking date. A reference that looks like that
    /// of an equal payment is a duplicate, unless its row allows it.
    pub has_payment_extensions: bool,
    /// Each block merges and drops a limited amount of positions, and removes a limited number of
    /// cancelled confirmations, expired records and expired batch ids.
    pub bounds_maintenance: bool,
    /// A replacement that contradicts the other party's pending confirmation outranks its signer's
    /// earlier batches.
    pub orders_refused_replacements: bool,
    /// The `submitter` of a booked trade is never the member that confirms a close-out.
    pub operator_submits_bookings: bool,
    /// The least size of the common pool of pending confirmations. `None` leaves `pending_quota` as
    /// the only limit.
    pub min_quota_pool_units: Option<u64>,
    pub reference_matching: ReferenceMatching,
}

/// When two payment references denote the same payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReferenceMatching {
    Identical,
    /// Their canonical forms under Unicode's confusable characters are equal.
    CanonicalForm,
    /// Each character resembles that of the other reference.
    LookAlike,
    /// References are printable ASCII, and equal apart from letter case and spaces.
    NormalizedAscii,
}
