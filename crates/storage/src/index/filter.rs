//! The Bloom filter over all runs. It has one shard per range of hashes, so that it can be resized
//! and cleared of expired entries one shard at a time.

use std::ops::RangeInclusive;

pub const SHARD_COUNT: usize = 256;
const SHARD_SHIFT: u32 = u64::BITS - SHARD_COUNT.ilog2();
/// From 256 MiB on, the filter spends fewer bits per entry instead of growing.
const TARGET_SHARD_BITS: usize = (256 << 20) * 8 / SHARD_COUNT;
const BITS_PER_ENTRY: RangeInclusive<usize> = 6..=16;
/// The filter starts at 512 KiB, because each doubling reads a page of every run for every shard.
const MIN_SHARD_CAPACITY: usize = 1 << 10;

pub fn get_shard_index(hash: u64) -> usize {
    (hash >> SHARD_SHIFT) as usize
}

pub fn get_shard_hashes(shard_index: usize) -> RangeInclusive<u64> {
    let first_hash = (shard_index as u64) << SHARD_SHIFT;
    first_hash..=first_hash | ((1 << SHARD_SHIFT) - 1)
}

/// A split-block Bloom filter: a lookup touches one cache line.
pub struct FilterShard {
    filter: sbbf_rs_safe::Filter,
    inserted_count: usize,
    capacity: usize,
}

/// The bits of a shard, its `inserted_count` and its `capacity`.
pub type ShardContent = (Vec<u8>, usize, usize);

impl FilterShard {
    /// Creates a shard that holds `hashes` and has capacity for at least a quarter more.
    pub fn new(hashes: &[u64]) -> Self {
        let (min_bits, max_bits) = BITS_PER_ENTRY.into_inner();
        let entry_count = hashes.len();
        let capacity = (TARGET_SHARD_BITS / max_bits).clamp(entry_count * 5 / 4, entry_count * 2);
        let capacity = capacity.max(MIN_SHARD_CAPACITY);
        let bit_count = TARGET_SHARD_BITS.clamp(capacity * min_bits, capacity * max_bits);
        let filter = sbbf_rs_safe::Filter::new(1, bit_count);
        let mut shard = Self { filter, inserted_count: 0, capacity };
        hashes.iter().for_each(|&hash| shard.insert(hash));
        shard
    }

    pub fn from_content((bytes, inserted_count, capacity): ShardContent) -> Option<Self> {
        Some(Self { filter: sbbf_rs_safe::Filter::from_bytes(&bytes)?, inserted_count, capacity })
    }

    pub fn copy_content(&self) -> ShardContent {
        (self.filter.as_bytes().to_vec(), self.inserted_count, self.capacity)
    }

    pub fn insert(&mut self, hash: u64) {
        self.filter.insert_hash(remove_shard_bits(hash));
        self.inserted_count += 1;
    }

    pub fn contains(&self, hash: u64) -> bool {
        self.filter.contains_hash(remove_shard_bits(hash))
    }

    /// A full shard stays correct, but its false positive rate rises.
    pub fn is_full(&self) -> bool {
        self.inserted_count > self.capacity
    }
}

/// The upper half of a hash selects the block, and its first bits are constant within a shard.
fn remove_shard_bits(hash: u64) -> u64 {
    const LOWER_HALF: u64 = u32::MAX as u64;
    ((hash << SHARD_COUNT.ilog2()) & !LOWER_HALF) | (hash & LOWER_HALF)
}
