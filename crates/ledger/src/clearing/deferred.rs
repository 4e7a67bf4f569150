//! The position changes of a block that have not reached the books yet.
//!
//! Most participants are far from their limits, so an upper bound on their exposure decides their trades.
//! Their changes are applied together, which takes each cache miss once and can use several threads.

use hinterland_types::{Amount, PositionChange, Price};

/// Returns an upper bound on what `change` adds to an exposure.
#[inline]
pub(crate) fn get_max_increase(change: &PositionChange, risk_price: Price) -> Amount {
    Amount(-i128::from(change.quantity_mwh.0.min(0)) * i128::from(risk_price.0))
}

#[derive(Default)]
struct ParticipantChanges {
    max_increase: Amount,
    changes: Vec<PositionChange>,
}

#[derive(Default)]
pub(super) struct DeferredChanges {
    /// By participant index. It is only as long as they need.
    participants: Vec<ParticipantChanges>,
}

impl DeferredChanges {
    #[inline]
    pub fn push_change(&mut self, participant_index: usize, change: PositionChange, price: Price) {
        if self.participants.len() <= participant_index {
            self.participants.resize_with(participant_index + 1, Default::default);
        }
        let participant = &mut self.participants[participant_index];
        participant.max_increase.0 += get_max_increase(&change, price).0;
        participant.changes.push(change);
    }

    /// Returns an upper bound on what the participant's changes add to its exposure.
    #[inline]
    pub fn get_max_increase(&self, participant_index: usize) -> Amount {
        self.participants.get(participant_index).map_or(Amount(0), |entry| entry.max_increase)
    }

    pub fn take_changes(&mut self, participant_index: usize) -> Vec<PositionChange> {
        self.participants.get_mut(participant_index).map(std::mem::take).unwrap_or_default().changes
    }

    /// Lists the participants that have changes, each by its index.
    pub fn take_all_changes(&mut self) -> Vec<(usize, Vec<PositionChange>)> {
        let lists = self.participants.drain(..).map(|entry| entry.changes).enumerate();
        lists.filter(|(_, changes)| !changes.is_empty()).collect()
    }
}
