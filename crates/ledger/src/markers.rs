//! Records whose keys are not hashes, so that those of one kind are adjacent. The first block of rules
//! version 3 marks what it finds outstanding, and a later transaction removes each such marker.

use hinterland_types::{Amount, Chain, Height, ResultLocation, Rules};

use crate::records::Record;
use crate::state::State;

const KIND_SHIFT: u32 = 88;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum MarkerKind {
    /// A payment of an earlier rules version whose reference has not been revealed.
    UnrevealedPayment,
    /// A participant of the genesis file whose credit limit has never been set.
    UnsetCreditLimit,
    /// The latest rotation of a participant's key. See [`crate::rotations`].
    KeyRotation,
    /// Where the removal of cancelled confirmations continues.
    CancellationCursor,
}

impl MarkerKind {
    pub fn get_key(self, location: ResultLocation) -> u128 {
        (self as u128) << KIND_SHIFT | location.to_key()
    }

    fn create_marker(self, location: ResultLocation) -> Record {
        Record::create_permanent(self.get_key(location), location)
    }
}

pub(crate) fn create_credit_limit_marker(participant_index: usize) -> Record {
    let location = ResultLocation { height: Height(0), leaf_index: participant_index as u32 };
    MarkerKind::UnsetCreditLimit.create_marker(location)
}

impl State {
    /// Iterates over the locations of the markers of `kind`, in order.
    pub fn iter_markers(&self, kind: MarkerKind) -> impl Iterator<Item = ResultLocation> {
        let records = self.records.iter_from((kind as u128) << KIND_SHIFT);
        records
            .take_while(move |record| record.key >> KIND_SHIFT == kind as u128)
            // A hash can fall in the range too.
            .filter(move |record| record.key == kind.get_key(record.location))
            .map(|record| record.location)
    }

    /// Returns the markers that a child under `rules` adds, ordered by key.
    pub fn list_new_markers(&self, chain: &Chain, rules: Rules) -> Vec<Record> {
        if self.rules.has_markers || !rules.has_markers {
            return Vec::new();
        }
        let genesis = chain.genesis();
        if self.records.entry_count() == 0 {
            let omits_limits = !genesis.development
                && !genesis.operators.is_empty()
                && genesis.participants.iter().all(|entry| entry.credit_limit == Amount(0));
            let indexes = (0..genesis.participants.len()).filter(|_| omits_limits);
            return indexes.map(create_credit_limit_marker).collect();
        }
        // Before version 3, only a payment has records beside that of its transaction.
        let mut locations = Vec::from_iter(self.records.iter_from(0).map(|record| record.location));
        locations.sort_unstable();
        let payments = locations.chunk_by(PartialEq::eq).filter(|group| group.len() > 1);
        payments.map(|group| MarkerKind::UnrevealedPayment.create_marker(group[0])).collect()
    }
}
