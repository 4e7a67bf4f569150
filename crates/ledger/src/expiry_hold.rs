//! Suspends expiry after an outage, so that a gate extension that could not be submitted during the
//! outage executes before the pending confirmations expire and the results are dropped.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Chain, MAX_GATE_EXTENSION, Rules, Slot, Timestamp};

use crate::cutoffs::Cutoffs;
use crate::state::State;

/// The number of further outages that restart a hold under rules version 2.
const MAX_RENEWAL_COUNT: u8 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExpiryHold {
    /// The slot of the last block before the outage. Expiry and retention use its timestamp.
    pub slot: Slot,
    /// The number of further blocks that the hold covers.
    remaining_block_count: u64,
    /// It limits the renewals only under rules version 2.
    renewal_count: u8,
}

impl ExpiryHold {
    /// Returns the hold that covers the child of `parent` in `slot`.
    pub fn find_for_child(chain: &Chain, parent: &State, slot: Slot, rules: Rules) -> Option<Self> {
        let parent_slot = parent.fixed_state.slot;
        let get_first_open = |slot| Cutoffs::new(chain, &parent.directory, slot).first_open;
        let is_outage = chain.is_outage(parent_slot, slot)
            || (rules.holds_every_missed_gate
                && slot > parent_slot.next()
                && get_first_open(slot) > get_first_open(parent_slot));
        let can_extend_gates = !parent.directory.settings().operators.is_empty();
        let block_count = chain.count_expiry_hold_blocks();
        let new_hold =
            Self { slot: parent_slot, remaining_block_count: block_count - 1, renewal_count: 0 };
        match parent.expiry_hold.filter(|hold| hold.remaining_block_count > 0) {
            Some(hold) if is_outage && rules.holds_every_missed_gate => {
                Some(Self { slot: hold.slot.max(get_earliest_hold_slot(chain, slot)), ..new_hold })
            }
            Some(hold) if is_outage && hold.renewal_count < MAX_RENEWAL_COUNT => {
                Some(Self { slot: hold.slot, renewal_count: hold.renewal_count + 1, ..new_hold })
            }
            Some(hold) => {
                Some(Self { remaining_block_count: hold.remaining_block_count - 1, ..hold })
            }
            None => (rules.holds_expiry_after_outage && is_outage && can_extend_gates)
                .then_some(new_hold),
        }
    }
}

/// Returns the latest slot at which every gate was open that a block in `slot` can still extend. A
/// renewed hold advances to it, so that endless outages do not stop expiry for ever.
fn get_earliest_hold_slot(chain: &Chain, slot: Slot) -> Slot {
    let gate_closure_ms = u64::from(chain.parameters().gate_closure_min) * 60_000;
    let max_delay_ms = MAX_GATE_EXTENSION.as_millis() as u64 + gate_closure_ms;
    chain.get_slot_at(Timestamp(chain.get_slot_start(slot).0.saturating_sub(max_delay_ms)))
}
