//! The position changes of a block that have not reached the books yet.
//!
//! Most participants are far from their limits, so an upper bound on their exposure decides their trades.
//! Their changes are applied together, which takes each cache miss once and can use several threads.

use std::iter;

use hinterland_types::{Amount, PositionChange, Price};

/// Returns an upper bound on what `change` adds to an exposure.
#[inline]
pub(crate) fn get_max_increase(change: &PositionChange, risk_price: Price) -> Amount {
    Amount(-i128::from(change.quantity_mwh.0.min(0)) * i128::from(risk_price.0))
}

#[derive(Default, Clone, Copy)]
struct ParticipantChanges {
    max_increase: Amount,
    last_index: Option<u32>,
}

#[derive(Default)]
pub(super) struct DeferredChanges {
    /// By participant index. It is only as long as they need.
    participants: Vec<ParticipantChanges>,
    /// Each change with the index of its participant's previous one, so that no participant needs an allocation.
    changes: Vec<(PositionChange, Option<u32>)>,
}

impl DeferredChanges {
    #[inline]
    pub fn push_change(&mut self, participant_index: usize, change: PositionChange, price: Price) {
        if self.participants.len() <= participant_index {
            self.participants.resize_with(participant_index + 1, Default::default);
        }
        let participant = &mut self.participants[participant_index];
        participant.max_increase.0 += get_max_increase(&change, price).0;
        let previous_index = participant.last_index.replace(self.changes.len() as u32);
        self.changes.push((change, previous_index));
    }

    /// Returns an upper bound on what the participant's changes add to its exposure.
    #[inline]
    pub fn get_max_increase(&self, participant_index: usize) -> Amount {
        self.participants.get(participant_index).map_or(Amount(0), |entry| entry.max_increase)
    }

    pub fn has_changes(&self, participant_index: usize) -> bool {
        self.iter_changes(participant_index).next().is_some()
    }

    /// Iterates from the participant's last change to its first.
    pub fn iter_changes(
        &self,
        participant_index: usize,
    ) -> impl Iterator<Item = &PositionChange> + Clone {
        let find_entry = |index: Option<u32>| Some(&self.changes[index? as usize]);
        let last_index = self.participants.get(participant_index).and_then(|p| p.last_index);
        iter::successors(find_entry(last_index), move |entry| find_entry(entry.1))
            .map(|entry| &entry.0)
    }

    pub fn remove_changes(&mut self, participant_index: usize) {
        self.participants[participant_index] = ParticipantChanges::default();
    }

    /// Returns a number above the index of each participant that has changes.
    pub fn get_index_bound(&self) -> usize {
        self.participants.len()
    }
}
