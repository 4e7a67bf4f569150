//! The cancellations, as the state holds them: once for the buyer and once for the seller.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{Cancellation, Hash, ResultLocation};

use crate::LedgerView;
use crate::trie::Entry;

/// The bits of a key below the participant index.
const LOCATION_BITS: u32 = 96;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct CancellationEntry {
    pub participant_index: u32,
    pub transaction_location: ResultLocation,
    pub cancellation: Cancellation,
}

impl Entry for CancellationEntry {
    const BUCKET_SIZE: usize = 4;

    fn get_key(&self) -> u128 {
        u128::from(self.participant_index) << LOCATION_BITS | self.transaction_location.to_key()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::InternalState, &entries)
    }
}

/// Returns the key of the record that the trade at `location` is cancelled.
pub(crate) fn get_cancellation_key(location: ResultLocation) -> u128 {
    Hash::of_value("hinterland/cancelled-location", &location).truncate()
}

impl LedgerView {
    /// Iterates over the cancelled trades of a participant, in order of cancellation.
    pub fn iter_cancellations(
        &self,
        participant_index: usize,
    ) -> impl Iterator<Item = &Cancellation> {
        let entries = self
            .state
            .clearing
            .cancellations
            .iter_from((participant_index as u128) << LOCATION_BITS);
        let own =
            entries.take_while(move |entry| entry.participant_index as usize == participant_index);
        own.map(|entry| &entry.cancellation)
    }

    /// Returns the cancellation of the trade at `location`, to which the participant is a party.
    pub fn find_cancellation(
        &self,
        participant_index: usize,
        location: ResultLocation,
    ) -> Option<&Cancellation> {
        let record = self.state.records.find_entry(get_cancellation_key(location))?;
        let key = (participant_index as u128) << LOCATION_BITS | record.location.to_key();
        Some(&self.state.clearing.cancellations.find_entry(key)?.cancellation)
    }
}
