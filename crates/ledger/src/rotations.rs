//! What the state remembers of the rotations of keys from rules version 5.
//!
//! A rotation only writes its height. That cancels the participant's earlier confirmations, which no
//! rule and no read sees from then on, and which the following blocks remove.

use hinterland_types::{Height, OpenItemCursor, ResultLocation};

use crate::markers::MarkerKind;
use crate::pending::BatchOrigin;
use crate::records::Record;
use crate::state::State;

const FIRST_LOCATION: ResultLocation = ResultLocation { height: Height(0), leaf_index: 0 };

fn get_rotation_key(participant_index: usize) -> u128 {
    let location = ResultLocation { leaf_index: participant_index as u32, ..FIRST_LOCATION };
    MarkerKind::KeyRotation.get_key(location)
}

pub(crate) fn get_cursor_key() -> u128 {
    MarkerKind::CancellationCursor.get_key(FIRST_LOCATION)
}

pub(crate) fn create_cursor_record(cursor: OpenItemCursor) -> Record {
    let location = ResultLocation { height: cursor.height, leaf_index: cursor.confirmation_index };
    Record::create_permanent(get_cursor_key(), location)
}

impl State {
    /// Returns the height of the participant's latest rotation and the number of its rotations, or zeros.
    fn get_rotations(&self, participant_index: usize) -> (Height, u32) {
        let record = self.records.find_entry(get_rotation_key(participant_index));
        let location = record.map_or(FIRST_LOCATION, |record| record.location);
        (location.height, location.leaf_index)
    }

    /// Returns the record of a rotation in a child of this state.
    pub fn create_rotation_record(&self, participant_index: usize) -> Record {
        let (_, rotation_count) = self.get_rotations(participant_index);
        let height = self.fixed_state.height.next();
        let location = ResultLocation { height, leaf_index: rotation_count.wrapping_add(1) };
        Record::create_permanent(get_rotation_key(participant_index), location)
    }

    /// Returns whether a rotation has cancelled the pending confirmations of the batch at `origin`.
    pub fn is_cancelled(&self, origin: BatchOrigin) -> bool {
        origin.height <= self.get_rotations(origin.submitter as usize).0
    }

    /// Returns a number that identifies the participant together with its current key.
    pub fn get_signer_id(&self, participant_index: usize) -> u32 {
        self.get_rotations(participant_index).1 << u16::BITS | participant_index as u32
    }

    /// Returns `None` if no pending confirmation is cancelled. None before the cursor is.
    pub fn find_cancellation_cursor(&self) -> Option<OpenItemCursor> {
        let ResultLocation { height, leaf_index } =
            self.records.find_entry(get_cursor_key())?.location;
        Some(OpenItemCursor { height, confirmation_index: leaf_index })
    }
}
