//! The batches of all streams that no final block has executed.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hinterland_types::clock::Instant;
use hinterland_types::{Batch, BatchId, Block, Chain, Name, ProducerIndex, Slot};

use super::is_expired;
use crate::store::Run;
use crate::{ChunkId, StreamId};

/// Sizes are counted in confirmations, and every 128 bytes count as at least one.
const BYTES_PER_CONFIRMATION: usize = 128;

pub(super) fn get_size(batch: &Batch) -> usize {
    batch.trade_count().max(batch.encoded_length().div_ceil(BYTES_PER_CONFIRMATION))
}

/// The last chunk of a run, and the index of a batch in that run.
pub(super) type Location = (ChunkId, usize);

pub(super) fn get_first_location(stream: StreamId, index: u64) -> Location {
    (ChunkId { stream, index }, 0)
}

#[derive(Clone)]
pub(super) struct Candidate {
    pub batch: Arc<Batch>,
    pub arrived_at: Instant,
    pub is_verified: bool,
    /// The chunks of its run, the digest of the last, and the number of batches in them.
    pub run_indexes: Range<u64>,
    pub run_digest: u128,
    pub run_length: usize,
}

/// No result depends on the order of the hash tables.
#[derive(Default)]
pub(super) struct Pool {
    candidates: BTreeMap<Location, Candidate>,
    locations: HashMap<BatchId, Vec<Location>>,
    /// The unexpired batches of the final blocks, by expiry.
    executed: BTreeMap<Slot, HashSet<BatchId>>,
    /// These two omit transactions, because a faulty producer can stream any number under any name.
    size: usize,
    signer_sizes: HashMap<Name, usize>,
    producer_sizes: HashMap<ProducerIndex, usize>,
    streamed_sizes: HashMap<(ProducerIndex, Name), usize>,
}

impl Pool {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn get_producer_size(&self, producer: ProducerIndex) -> usize {
        self.producer_sizes.get(&producer).copied().unwrap_or_default()
    }

    pub fn get_signer_size(&self, signer: Name) -> usize {
        self.signer_sizes.get(&signer).copied().unwrap_or_default()
    }

    /// Returns the size of the batches of `signer` in the streams of `producer`.
    pub fn get_streamed_size(&self, producer: ProducerIndex, signer: Name) -> usize {
        self.streamed_sizes.get(&(producer, signer)).copied().unwrap_or_default()
    }

    pub fn count_signers(&self) -> usize {
        self.signer_sizes.len()
    }

    pub fn is_executed(&self, batch: &Batch) -> bool {
        self.executed.get(&batch.expiry_slot()).is_some_and(|ids| ids.contains(&batch.id()))
    }

    /// Iterates over the candidates of `stream` whose runs end at or after the chunk `first_index`.
    pub fn iter_stream(
        &self,
        stream: StreamId,
        first_index: u64,
    ) -> impl Iterator<Item = (&Location, &Candidate)> {
        self.candidates
            .range(get_first_location(stream, first_index)..get_first_location(stream, u64::MAX))
    }

    /// Iterates over the copies of `batch` with the same signature.
    pub fn iter_copies(&self, batch: &Batch) -> impl Iterator<Item = (Location, &Candidate)> {
        let locations = self.locations.get(&batch.id()).into_iter().flatten();
        let copies = locations.map(|&location| (location, &self.candidates[&location]));
        copies.filter(move |(_, copy)| copy.batch.signature() == batch.signature())
    }

    /// Inserts the batches of `run` that are neither executed nor already in their stream.
    pub fn insert_run(&mut self, now: Instant, run: &Run, is_verified: bool) {
        let last_chunk = ChunkId { stream: run.stream, index: run.indexes.end - 1 };
        for (batch_index, batch) in run.batches.iter().enumerate() {
            if self.is_executed(batch) {
                continue;
            }
            let locations = self.locations.entry(batch.id()).or_default();
            // A batch that is signed again after a rotation keeps its id.
            if locations.iter().filter(|(id, _)| id.stream == run.stream).count() > 1 {
                continue;
            }
            let location = (last_chunk, batch_index);
            let size = get_size(batch);
            let candidate = Candidate {
                batch: batch.clone(),
                arrived_at: now,
                is_verified,
                run_indexes: run.indexes.clone(),
                run_digest: run.last_digest.truncate(),
                run_length: run.batches.len(),
            };
            if let std::collections::btree_map::Entry::Vacant(entry) =
                self.candidates.entry(location)
            {
                entry.insert(candidate);
                locations.push(location);
                if batch.transaction().is_none() {
                    self.size += size;
                    *self.signer_sizes.entry(batch.signer()).or_default() += size;
                }
                *self.producer_sizes.entry(run.stream.producer).or_default() += size;
                *self.streamed_sizes.entry((run.stream.producer, batch.signer())).or_default() +=
                    size;
            } else if locations.is_empty() {
                self.locations.remove(&batch.id());
            }
        }
    }

    /// Marks the candidate at `location` as valid, and returns its batch.
    pub fn mark_verified(&mut self, location: Location) -> Option<&Arc<Batch>> {
        let candidate = self.candidates.get_mut(&location)?;
        candidate.is_verified = true;
        Some(&candidate.batch)
    }

    pub fn remove_candidate(&mut self, location: Location) {
        let Some(Candidate { batch, .. }) = self.candidates.remove(&location) else { return };
        let locations = self.locations.get_mut(&batch.id()).expect("every candidate is indexed");
        locations.retain(|&other| other != location);
        if locations.is_empty() {
            self.locations.remove(&batch.id());
        }
        let size = get_size(&batch);
        if batch.transaction().is_none() {
            self.size -= size;
            subtract_size(&mut self.signer_sizes, batch.signer(), size);
        }
        subtract_size(&mut self.producer_sizes, location.0.stream.producer, size);
        subtract_size(&mut self.streamed_sizes, (location.0.stream.producer, batch.signer()), size);
    }

    pub fn remove_matching(&mut self, must_remove: impl Fn(ChunkId, &Batch) -> bool) {
        let candidates = self.candidates.iter();
        let matching = candidates.filter(|((id, _), candidate)| must_remove(*id, &candidate.batch));
        for location in Vec::from_iter(matching.map(|(&location, _)| location)) {
            self.remove_candidate(location);
        }
    }

    /// Removes the candidates of `stream` whose runs end before the chunk `end_index`.
    pub fn remove_before(&mut self, stream: StreamId, end_index: u64) {
        let range = get_first_location(stream, 0)..get_first_location(stream, end_index);
        for location in Vec::from_iter(self.candidates.range(range).map(|(&location, _)| location))
        {
            self.remove_candidate(location);
        }
    }

    /// Removes the batches that the final `block` has executed or outlived.
    pub fn remove_final_batches(&mut self, chain: &Chain, block: &Block) {
        for batch in block.batches() {
            self.executed.entry(batch.expiry_slot()).or_default().insert(batch.id());
            for location in self.locations.get(&batch.id()).cloned().unwrap_or_default() {
                self.remove_candidate(location);
            }
        }
        let next_slot = block.header().slot.next();
        self.executed = self.executed.split_off(&next_slot);
        self.remove_matching(|_, batch| is_expired(chain, batch, next_slot));
    }
}

fn subtract_size<K: Eq + Hash>(sizes: &mut HashMap<K, usize>, key: K, size: usize) {
    let total = sizes.get_mut(&key).expect("every candidate is counted");
    *total -= size;
    if *total == 0 {
        sizes.remove(&key);
    }
}
