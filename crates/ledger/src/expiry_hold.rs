//! Suspends expiry after an outage, so that a gate extension that could not be submitted during the
//! outage executes before the pending confirmations expire and the results are dropped.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Chain, RulesVersion, Slot};

use crate::state::State;

/// The number of further outages that restart a hold. Without a limit, expiry could stop for ever.
const MAX_RENEWAL_COUNT: u8 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExpiryHold {
    /// The slot of the last block before the outage. Expiry and retention use its timestamp.
    pub slot: Slot,
    /// The number of further blocks that the hold covers.
    remaining_block_count: u64,
    renewal_count: u8,
}

impl ExpiryHold {
    /// Returns the hold that covers the child of `parent` in `slot`.
    pub fn find_for_child(
        chain: &Chain,
        parent: &State,
        slot: Slot,
        rules_version: RulesVersion,
    ) -> Option<Self> {
        let parent_slot = parent.fixed_state.slot;
        let is_outage = chain.is_outage(parent_slot, slot);
        let can_extend_gates = !parent.directory.settings().operators.is_empty();
        let block_count = chain.count_expiry_hold_blocks();
        let new_hold =
            Self { slot: parent_slot, remaining_block_count: block_count - 1, renewal_count: 0 };
        match parent.expiry_hold.filter(|hold| hold.remaining_block_count > 0) {
            Some(hold) if is_outage && hold.renewal_count < MAX_RENEWAL_COUNT => {
                Some(Self { slot: hold.slot, renewal_count: hold.renewal_count + 1, ..new_hold })
            }
            Some(hold) => {
                Some(Self { remaining_block_count: hold.remaining_block_count - 1, ..hold })
            }
            None => (rules_version >= RulesVersion::V2 && is_outage && can_extend_gates)
                .then_some(new_hold),
        }
    }
}
