//! A settlement cycle, which never changes after the block that closes it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{LeafHasher, LeafKind, TrieEntry};
use crate::{Amount, DateTime, DeliveryDay, Hash, Height, Name, PaymentDirection, Salt};

/// It keeps the obligations of one participant within one chunk of a snapshot.
pub const MAX_CYCLE_COUNT: u32 = 50_000;

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Cycle {
    pub cycle: Name,
    /// The cycles of a chain count from 1.
    pub cycle_number: u32,
    pub value_date: DeliveryDay,
    /// The block that closed the cycle, after its confirmations.
    pub height: Height,
    pub block_time: DateTime,
    pub obligation_count: u32,
    /// The sum of the obligations with the direction `from_participant`.
    pub total_from_participants: Amount,
    pub total_to_participants: Amount,
    pub salt: Salt,
    /// The digest of the cycle's lines, in order of admission.
    pub lines_digest: Hash,
}

/// The part of an obligation that never changes.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct CycleLine {
    pub participant: Name,
    pub direction: PaymentDirection,
    pub amount: Amount,
}

impl Cycle {
    pub fn compute_key(cycle: Name) -> u128 {
        Hash::of_value("hinterland/cycle", &cycle).truncate()
    }

    pub fn compute_lines_digest(lines: &[CycleLine]) -> Hash {
        Hash::of_value("hinterland/cycle-lines", &lines)
    }

    /// Returns the house's line: what it keeps once all is paid. It is negative if it pays out more.
    pub fn get_house_amount(&self) -> Amount {
        Amount(self.total_from_participants.0 - self.total_to_participants.0)
    }
}

impl TrieEntry for Cycle {
    const BUCKET_SIZE: usize = 8;

    fn get_key(&self) -> u128 {
        Self::compute_key(self.cycle)
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::Cycles, &entries)
    }
}
