//! The encoding of a partition. The salted hash of an identity selects a bucket, and consecutive buckets
//! form a shard. A shard is one object: the headers of its buckets, and then their entries.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    BlockRef, Hash, Height, IdentityDigest, IndexEntry, QuarterHour, ResultLocation,
    append_encoding,
};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

pub const HEADER_LENGTH: u64 = 128;
pub const ENTRY_LENGTH: u64 = 32;
const FILTER_LENGTH: usize = 104;
/// With 16 bits per entry, a filter passes about one absent identity in 1,000.
const ENTRIES_PER_BUCKET: u64 = 52;
const PROBE_COUNT: usize = 8;
/// Bounds the memory of a merge.
const ENTRIES_PER_SHARD: u64 = 1 << 18;

/// A participant cannot choose identities that share a bucket, because the salt is random.
#[derive(Clone, Copy)]
pub struct IdentityHash {
    pub position: u64,
    probe_seed: u64,
}

impl IdentityHash {
    pub fn new(salt: u64, identity: IdentityDigest) -> Self {
        let hash = xxh3_128_with_seed(&identity.0.to_le_bytes(), salt);
        Self { position: (hash >> 64) as u64, probe_seed: hash as u64 }
    }

    fn iter_filter_bits(&self) -> impl Iterator<Item = usize> + use<> {
        let mut state = self.probe_seed;
        (0..PROBE_COUNT).map(move |_| {
            state = state.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
            scale_position(state, 8 * FILTER_LENGTH as u64) as usize
        })
    }
}

/// Maps `position` to `0..count`, and keeps the order.
fn scale_position(position: u64, count: u64) -> u64 {
    ((u128::from(position) * u128::from(count)) >> 64) as u64
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Partition {
    pub salt: u64,
    /// The number of merges that its entries have passed.
    pub level: u8,
    pub first_height: Height,
    pub last_block: BlockRef,
    /// The heights whose blocks it lacks.
    pub skipped: Vec<Range<u64>>,
    /// Before the removal of superseded entries. It determines the number of buckets.
    pub entry_count: u64,
}

impl Partition {
    /// The fields determine the content, so their digest names it.
    pub fn compute_id(&self) -> Hash {
        Hash::of_value("identity-partition", self)
    }

    /// It is 0 for a partition without entries.
    pub fn count_shards(&self) -> u64 {
        self.entry_count.div_ceil(ENTRIES_PER_SHARD)
    }

    pub fn count_buckets_per_shard(&self) -> u64 {
        self.entry_count.div_ceil(self.count_shards() * ENTRIES_PER_BUCKET)
    }

    pub fn get_bucket_index(&self, position: u64) -> u64 {
        scale_position(position, self.count_shards() * self.count_buckets_per_shard())
    }

    pub fn get_shard_buckets(&self, shard_index: u64) -> Range<u64> {
        let count = self.count_buckets_per_shard();
        shard_index * count..(shard_index + 1) * count
    }

    pub fn get_shard_positions(&self, shard_index: u64) -> RangeInclusive<u64> {
        let get_start = |index: u64| (u128::from(index) << 64).div_ceil(self.count_shards().into());
        get_start(shard_index) as u64..=(get_start(shard_index + 1) - 1) as u64
    }
}

pub fn format_shard_name(partition_id: Hash, shard_index: u64) -> String {
    format!("identities/{partition_id}/{shard_index:09}")
}

/// Binds the checksums of a bucket to its partition and its index.
pub fn compute_bucket_seed(partition_id: Hash, bucket_index: u64) -> u64 {
    (partition_id.truncate() as u64).wrapping_add(bucket_index)
}

/// Its encoding is followed by a checksum.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BucketHeader {
    /// The indexes of its entries among those of the shard.
    pub entries: Range<u32>,
    entries_checksum: u64,
    filter: [u8; FILTER_LENGTH],
}

impl BucketHeader {
    /// Returns `None` if `bytes` are damaged.
    pub fn decode(bytes: &[u8], seed: u64) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        let is_intact = xxh3_64_with_seed(content, seed) == u64::from_le_bytes(*checksum);
        borsh::from_slice(content).ok().filter(|_| is_intact)
    }

    pub fn may_contain(&self, hash: &IdentityHash) -> bool {
        hash.iter_filter_bits().all(|bit| self.filter[bit / 8] >> (bit % 8) & 1 == 1)
    }

    /// Appends the entries in `bytes` to `output`. Returns `None` if they are damaged.
    pub fn decode_entries(
        &self,
        bytes: &[u8],
        seed: u64,
        output: &mut Vec<IndexEntry>,
    ) -> Option<()> {
        (xxh3_64_with_seed(bytes, seed) == self.entries_checksum).then_some(())?;
        for bytes in bytes.chunks(ENTRY_LENGTH as usize) {
            let (identity, delivery_start, location): (
                IdentityDigest,
                QuarterHour,
                ResultLocation,
            ) = borsh::from_slice(bytes).ok()?;
            output.push(IndexEntry { identity, terms_digest: 0, delivery_start, location });
        }
        Some(())
    }
}

/// Encodes the latest entry of each identity of `entries` that belongs to the shard. Returns the object.
pub fn encode_shard<'a>(
    partition: &Partition,
    shard_index: u64,
    entries: impl Iterator<Item = &'a IndexEntry>,
) -> Vec<u8> {
    let positions = partition.get_shard_positions(shard_index);
    let hashed = entries.map(|entry| (IdentityHash::new(partition.salt, entry.identity), entry));
    let mut hashed = Vec::from_iter(hashed.filter(|(hash, _)| positions.contains(&hash.position)));
    hashed.sort_unstable_by(|(first_hash, first), (second_hash, second)| {
        let compare_entries =
            || (first.identity, second.location).cmp(&(second.identity, first.location));
        first_hash.position.cmp(&second_hash.position).then_with(compare_entries)
    });
    hashed.dedup_by_key(|(_, entry)| entry.identity);

    let (id, buckets) = (partition.compute_id(), partition.get_shard_buckets(shard_index));
    let headers_length = (partition.count_buckets_per_shard() * HEADER_LENGTH) as usize;
    let mut object = Vec::with_capacity(headers_length + hashed.len() * ENTRY_LENGTH as usize);
    object.resize(headers_length, 0);
    let (mut headers, mut start) = (Vec::with_capacity(headers_length), 0);
    for bucket_index in buckets {
        let is_in_bucket = |(hash, _): &&(IdentityHash, _)| {
            partition.get_bucket_index(hash.position) == bucket_index
        };
        let end = start + hashed[start..].iter().take_while(is_in_bucket).count();
        let (mut filter, offset) = ([0; FILTER_LENGTH], object.len());
        for (hash, entry) in &hashed[start..end] {
            hash.iter_filter_bits().for_each(|bit| filter[bit / 8] |= 1 << (bit % 8));
            append_encoding(&mut object, &(entry.identity, entry.delivery_start, entry.location));
        }
        let seed = compute_bucket_seed(id, bucket_index);
        let entries_checksum = xxh3_64_with_seed(&object[offset..], seed);
        let header = BucketHeader { entries: start as u32..end as u32, entries_checksum, filter };
        let header_offset = headers.len();
        append_encoding(&mut headers, &header);
        headers.extend(xxh3_64_with_seed(&headers[header_offset..], seed).to_le_bytes());
        start = end;
    }
    object[..headers_length].copy_from_slice(&headers);
    object
}
