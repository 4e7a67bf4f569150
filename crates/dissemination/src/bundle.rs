//! The acknowledgements of a group, with each distinct position written once.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{NodeId, ProducerIndex};

use crate::{Acknowledgement, StreamId, StreamOffset, Tag, TaggedAcknowledgement};

/// The acknowledgements of one bundle have at most this many positions in all, which take 64 KB.
pub(crate) const MAX_MESSAGE_POSITION_COUNT: usize = 1_024;

#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcknowledgementBundle {
    positions: Vec<(StreamId, StreamOffset)>,
    entries: Vec<Entry>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Entry {
    validator: NodeId,
    sequence: u64,
    position_indexes: Vec<u16>,
    replay_capacity: u32,
    tags: Vec<(ProducerIndex, Tag)>,
}

impl AcknowledgementBundle {
    /// The `acknowledgements` must have fewer than 2¹⁶ positions.
    pub fn new(acknowledgements: &[Arc<TaggedAcknowledgement>]) -> Self {
        let mut bundle = Self::default();
        let mut indexes = BTreeMap::new();
        for tagged in acknowledgements {
            let Acknowledgement { positions, replay_capacity } = &*tagged.acknowledgement;
            let insert_position = |&position| {
                *indexes.entry(position).or_insert_with(|| {
                    bundle.positions.push(position);
                    (bundle.positions.len() - 1) as u16
                })
            };
            bundle.entries.push(Entry {
                validator: tagged.validator,
                sequence: tagged.sequence,
                position_indexes: positions.iter().map(insert_position).collect(),
                replay_capacity: *replay_capacity,
                tags: tagged.tags.clone(),
            });
        }
        bundle
    }

    /// Omits an entry with an invalid index, or with more positions than the bundle has. Stops at
    /// `MAX_MESSAGE_POSITION_COUNT`, because an index of 2 bytes stands for 58 that the recipient hashes.
    pub fn iter_acknowledgements(&self) -> impl Iterator<Item = TaggedAcknowledgement> {
        let mut position_count = 0;
        let entries = self.entries.iter().take_while(move |entry| {
            position_count += entry.position_indexes.len().max(1);
            position_count <= MAX_MESSAGE_POSITION_COUNT
        });
        entries.filter(|entry| entry.position_indexes.len() <= self.positions.len()).filter_map(
            |entry| {
                let Entry { validator, sequence, ref position_indexes, replay_capacity, ref tags } =
                    *entry;
                let find_position = |&index| self.positions.get(usize::from(index)).copied();
                let positions =
                    position_indexes.iter().map(find_position).collect::<Option<_>>()?;
                let acknowledgement = Arc::new(Acknowledgement { positions, replay_capacity });
                Some(TaggedAcknowledgement {
                    validator,
                    sequence,
                    acknowledgement,
                    tags: tags.clone(),
                })
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use hinterland_types::Role;

    use super::*;
    use crate::testing::ScriptedStream;

    #[test]
    fn bundle_expands_to_no_more_positions_than_a_collector_sends() {
        let get_position =
            |index| (ScriptedStream::new(ProducerIndex(index), 0).id(), StreamOffset::default());
        let positions = (0..16).map(get_position).collect();
        let tagged = Arc::new(TaggedAcknowledgement {
            validator: NodeId::new(Role::Validator, 0),
            sequence: 1,
            acknowledgement: Acknowledgement { positions, replay_capacity: 0 }.into(),
            tags: Vec::new(),
        });
        for entry_count in [64, 4_000] {
            let bundle = AcknowledgementBundle::new(&vec![tagged.clone(); entry_count]);
            assert_eq!(bundle.iter_acknowledgements().count(), 64, "entry_count is {entry_count}");
        }
    }
}
