//! Delivers a chunk to a group as Reed-Solomon shards, one through each of its relays.
//!
//! A shard has no proof of its own. If a relay alters one, the chunk does not verify and is repaired.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::clock::Instant;
use hinterland_types::{NodeId, Role};

use crate::context::Context;
use crate::{Chunk, ChunkId, DataMessage, MAX_CHUNK_BYTES, RelayDuty};

/// One shard in this many is redundant.
const REDUNDANCY_DIVISOR: usize = 3;
const MAX_PARTIAL_CHUNKS: usize = 4_096;
const PARTIAL_CHUNK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub id: ChunkId,
    /// The original shards precede the recovery shards.
    pub index: u8,
    pub original_count: u8,
    pub recovery_count: u8,
    pub bytes: Vec<u8>,
}

/// Sends one shard of `chunk`, with its header, to each of `relays`.
pub(crate) fn send_shards(context: &mut Context, chunk: &Chunk, relays: &[NodeId]) {
    let recovery_count = (relays.len() / REDUNDANCY_DIVISOR).max(1);
    let original_count = relays.len() - recovery_count;
    let mut bytes = borsh::to_vec(chunk).expect("a chunk encodes");
    let shard_length = bytes.len().div_ceil(original_count).next_multiple_of(2);
    bytes.resize(shard_length * original_count, 0);
    let originals = bytes.chunks(shard_length);
    let recovery = reed_solomon_simd::encode(original_count, recovery_count, originals.clone());
    let shards = originals.map(<[u8]>::to_vec).chain(recovery.expect("the counts are supported"));
    for ((index, bytes), &relay) in (0..).zip(shards).zip(relays) {
        let shard = Shard {
            id: chunk.id(),
            index,
            original_count: original_count as u8,
            recovery_count: recovery_count as u8,
            bytes,
        };
        context.send_message(vec![relay], DataMessage::Shard(shard.into(), RelayDuty::Forward));
    }
}

/// Passes a shard from its producer on to the group.
pub(crate) fn forward_shard(context: &mut Context, sender: NodeId, shard: &Arc<Shard>) {
    if sender == shard.id.stream.producer.into() && context.node.role == Role::Validator {
        let message = DataMessage::Shard(shard.clone(), RelayDuty::None);
        crate::relay::send_to_group(context, shard.id, message);
    }
}

#[derive(Default)]
pub(crate) struct Decoder {
    /// When each chunk's first shard arrived, and its shards by sender.
    partial_chunks: BTreeMap<ChunkId, (Instant, BTreeMap<NodeId, Arc<Shard>>)>,
}

impl Decoder {
    /// Returns the unverified chunk that `shard` completes.
    pub fn insert_shard(
        &mut self,
        now: Instant,
        sender: NodeId,
        shard: Arc<Shard>,
    ) -> Option<Chunk> {
        let Shard { id, original_count, recovery_count, .. } = *shard;
        if shard.bytes.len() > MAX_CHUNK_BYTES || self.partial_chunks.len() > MAX_PARTIAL_CHUNKS {
            return None;
        }
        let (_, shards) = self.partial_chunks.entry(id).or_insert((now, BTreeMap::new()));
        shards.insert(sender, shard);
        let original_count = usize::from(original_count);
        if shards.len() < original_count {
            return None;
        }
        let (_, shards) = self.partial_chunks.remove(&id)?;
        let indexed = shards.values().map(|shard| (usize::from(shard.index), shard.bytes.clone()));
        let (mut originals, recovery): (BTreeMap<_, _>, BTreeMap<_, _>) =
            indexed.partition(|&(index, _)| index < original_count);
        let recovery = recovery.iter().map(|(index, bytes)| (index - original_count, bytes));
        let held = originals.iter().map(|(&index, bytes)| (index, bytes));
        let restored =
            reed_solomon_simd::decode(original_count, recovery_count.into(), held, recovery);
        originals.extend(restored.ok()?);
        Chunk::deserialize(&mut &Vec::from_iter(originals.into_values()).concat()[..]).ok()
    }

    pub fn remove_old_shards(&mut self, now: Instant) {
        self.partial_chunks.retain(|_, (started_at, _)| now < *started_at + PARTIAL_CHUNK_TIMEOUT);
    }
}
