//! The encoding of a chunk in the journal, which takes 34 bytes per entry.
//!
//! Format version 3 has the plain encoding of an [`IndexChunk`], with 48. A stored chunk has an entry, so
//! an empty list in that encoding marks the compact one, which follows it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_ledger::IndexChunk;
use hinterland_types::{Height, IdentityDigest, IndexEntry, QuarterHour, ResultLocation};

/// The entries of a group differ only in their digests and the low 16 bits of `leaf_index`.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct GroupKey {
    delivery_start: QuarterHour,
    height: Height,
    high_leaf_bits: u16,
}

impl GroupKey {
    fn new(entry: &IndexEntry) -> Self {
        let ResultLocation { height, leaf_index } = entry.location;
        let high_leaf_bits = (leaf_index >> u16::BITS) as u16;
        Self { delivery_start: entry.delivery_start, height, high_leaf_bits }
    }
}

pub struct StoredChunk<T>(pub T);

impl BorshSerialize for StoredChunk<&IndexChunk> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let IndexChunk { previous_head, entries } = self.0;
        let groups = entries.chunk_by(|left, right| GroupKey::new(left) == GroupKey::new(right));
        (previous_head, 0u32, groups.clone().count() as u32).serialize(writer)?;
        for group in groups {
            (GroupKey::new(&group[0]), group.len() as u32).serialize(writer)?;
            for entry in group {
                let low_leaf_bits = entry.location.leaf_index as u16;
                (entry.identity, entry.terms_digest, low_leaf_bits).serialize(writer)?;
            }
        }
        Ok(())
    }
}

impl BorshDeserialize for StoredChunk<IndexChunk> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut chunk = IndexChunk::deserialize_reader(reader)?;
        let group_count =
            if chunk.entries.is_empty() { u32::deserialize_reader(reader)? } else { 0 };
        for _ in 0..group_count {
            let (GroupKey { delivery_start, height, high_leaf_bits }, entry_count): (_, u32) =
                BorshDeserialize::deserialize_reader(reader)?;
            for _ in 0..entry_count {
                let (identity, terms_digest, low_leaf_bits): (IdentityDigest, _, u16) =
                    BorshDeserialize::deserialize_reader(reader)?;
                let leaf_index = u32::from(high_leaf_bits) << u16::BITS | u32::from(low_leaf_bits);
                let location = ResultLocation { height, leaf_index };
                chunk.entries.push(IndexEntry { identity, terms_digest, delivery_start, location });
            }
        }
        Ok(Self(chunk))
    }
}

#[cfg(test)]
mod tests {
    use hinterland_types::{Hash, encode};

    use super::*;

    #[test]
    fn both_encodings_restore_the_chunk_and_the_compact_one_takes_34_bytes_per_entry() {
        let create_entry = |index: u32| IndexEntry {
            identity: IdentityDigest(rand::random()),
            terms_digest: rand::random(),
            delivery_start: QuarterHour(7),
            location: ResultLocation {
                height: Height(u64::from(index / 2_000) + (1 << 40)),
                leaf_index: index % 2_000 * 50,
            },
        };
        let entries = (0..4_000).map(create_entry).collect();
        let chunk = IndexChunk { previous_head: Hash([1; 32]), entries };
        let compact = encode(&StoredChunk(&chunk));
        assert_eq!(compact.len() / 4_000, 34);
        for bytes in [compact, encode(&chunk)] {
            assert_eq!(borsh::from_slice::<StoredChunk<IndexChunk>>(&bytes).unwrap().0, chunk);
        }
    }
}
