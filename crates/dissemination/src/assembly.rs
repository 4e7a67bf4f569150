//! Completes blocks from their manifests, and otherwise from their payload indexes.
//!
//! A manifest needs only the chunks that are on their way anyway. It fails if it names a stream that
//! this node lacks, or holds in another version. The payload index always works.

mod drafts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::{Instant, RateLimiter};
use hinterland_types::{
    Batch, Block, Height, MAX_BLOCK_BYTES, NodeId, SignedHeader, hash_payload_entries,
};

use self::drafts::DraftAssembler;
use crate::context::{Context, Output};
use crate::fetcher::{Demand, Fetcher};
use crate::manifest::get_batch_key;
use crate::store::ChunkStore;
use crate::{
    BASE_CHUNK_BYTES, BatchKey, BlockKey, ChunkId, DataError, Item, Manifest, PayloadIndex,
};

/// An honest producer has at most this many blocks under way.
const MAX_BLOCKS_PER_PRODUCER: usize = 3;
/// A producer may send this many manifests per block interval, and a burst of `MAX_ASSEMBLY_TIME`.
const MAX_MANIFESTS_PER_INTERVAL: u32 = 8;
/// A block that consensus has not asked for is given up after this long.
const MAX_ASSEMBLY_TIME: Duration = Duration::from_secs(2);
/// Twice the full chunks of the largest block.
const MAX_MISSING_CHUNKS: usize = 2 * MAX_BLOCK_BYTES / BASE_CHUNK_BYTES;
/// The number of missing chunks of a stream or block that a pass of the fetcher considers.
pub(crate) const REPAIR_SPAN: usize = 64;
/// The limit on unanswered requests per stream or block.
pub(crate) const MAX_PENDING_REQUESTS: usize = 4;
/// A request for batches covers about this many confirmations, and at most this many batches.
const REQUEST_SIZE: usize = 500;

/// A block of which this node knows the header.
struct Assembly {
    /// The node that has supplied the header, and so holds the block.
    sender: NodeId,
    started_at: Instant,
    state: State,
}

enum State {
    /// Waits for the `missing` chunks of the manifest.
    Chunks {
        manifest: Arc<Manifest>,
        missing: BTreeSet<ChunkId>,
    },
    /// The manifest has failed.
    Index,
    Batches(Box<Download>),
}

struct Download {
    header: SignedHeader,
    batches: Vec<Option<Arc<Batch>>>,
    /// The index of each batch that has not arrived.
    missing: BTreeMap<BatchKey, u32>,
    byte_count: usize,
}

impl Download {
    fn insert_batches<'a>(&mut self, batches: impl IntoIterator<Item = &'a Arc<Batch>>) {
        for batch in batches {
            if let Some(index) = self.missing.remove(&get_batch_key(batch)) {
                self.byte_count += batch.encoded_length();
                self.batches[index as usize] = Some(batch.clone());
            }
        }
    }

    /// Divides the missing batches into requests at fixed boundaries, so that the arrival of one
    /// changes no other request.
    fn iter_items(&self, key: BlockKey) -> impl Iterator<Item = Item> {
        let average_size =
            self.header.header.confirmation_count as usize / self.batches.len().max(1);
        let span = (REQUEST_SIZE / average_size.max(1)).max(1);
        let spans = (0..).step_by(span).zip(self.batches.chunks(span));
        spans.filter_map(move |(first_index, batches)| {
            let missing = (first_index..).zip(batches).filter(|(_, batch)| batch.is_none());
            let indexes: Vec<u32> = missing.map(|(index, _)| index).collect();
            (!indexes.is_empty()).then_some(Item::Batches(key, indexes))
        })
    }
}

#[derive(Default)]
pub(crate) struct Assembler {
    assemblies: BTreeMap<BlockKey, Assembly>,
    /// The blocks that consensus needs and lacks, and a node that should hold them.
    required_blocks: Vec<BlockKey>,
    likely_holder: Option<NodeId>,
    final_height: Height,
    manifest_limiter: RateLimiter<NodeId>,
    pub drafts: DraftAssembler,
}

impl Assembler {
    /// Returns whether `blocks` differ from the previous ones.
    pub fn set_required_blocks(&mut self, blocks: &[BlockKey], likely_holder: NodeId) -> bool {
        self.likely_holder = Some(likely_holder);
        let has_changed = self.required_blocks != blocks;
        if has_changed {
            self.required_blocks = blocks.to_vec();
        }
        has_changed
    }

    pub fn set_final_height(&mut self, height: Height) {
        self.final_height = height;
        self.assemblies.retain(|key, _| key.0 > height);
    }

    pub fn is_idle(&self) -> bool {
        self.assemblies.is_empty()
    }

    pub fn handle_manifest(
        &mut self,
        context: &mut Context,
        store: &ChunkStore,
        sender: NodeId,
        manifest: Arc<Manifest>,
    ) {
        let header = &manifest.header.header;
        let key = (header.height, header.compute_id());
        let now = context.now();
        let cost = context.chain.parameters().block_interval() / MAX_MANIFESTS_PER_INTERVAL;
        if sender != header.producer.into()
            || header.height <= self.final_height
            || self.assemblies.contains_key(&key)
            || self.manifest_limiter.try_acquire(now, sender, cost, MAX_ASSEMBLY_TIME).is_err()
        {
            return;
        }
        self.drafts.remove_draft(sender);
        let siblings = (self.assemblies.iter())
            .filter(|(key, held)| held.sender == sender && !self.required_blocks.contains(key));
        if siblings.clone().count() >= MAX_BLOCKS_PER_PRODUCER {
            let (&oldest, _) =
                siblings.min_by_key(|(_, held)| held.started_at).expect("there are siblings");
            self.assemblies.remove(&oldest);
        }
        let state = match list_missing_chunks(store, &manifest) {
            Some(missing) => State::Chunks { manifest, missing },
            None => State::Index,
        };
        self.assemblies.insert(key, Assembly { sender, started_at: now, state });
        self.complete_blocks(context, store);
    }

    /// Handles the arrival of the chunk `id`, with the `batches` of the run that it has completed.
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        store: &ChunkStore,
        id: ChunkId,
        batches: &[Arc<Batch>],
    ) {
        self.drafts.handle_chunk(context, store, id);
        for assembly in self.assemblies.values_mut() {
            match &mut assembly.state {
                State::Chunks { missing, .. } => drop(missing.remove(&id)),
                State::Index => {}
                State::Batches(download) => download.insert_batches(batches),
            }
        }
        self.complete_blocks(context, store);
    }

    /// Starts the download of a block whose index has been requested.
    pub fn handle_index(
        &mut self,
        context: &mut Context,
        store: &ChunkStore,
        (sender, key): (NodeId, BlockKey),
        index: &PayloadIndex,
    ) -> Result<(), DataError> {
        let PayloadIndex { header, batch_keys, batches } = index;
        if hash_payload_entries(batch_keys) != header.header.payload_root
            || !header.verify(&context.chain)
        {
            return Err(DataError::InvalidPayloadIndex { height: key.0 });
        }
        let mut download = Download {
            header: header.clone(),
            batches: vec![None; batch_keys.len()],
            missing: batch_keys.iter().copied().zip(0..).collect(),
            byte_count: 0,
        };
        download.insert_batches(store.iter_batches().chain(batches));
        // The block's producer stays its sender, because a replica takes an unrequested block from no validator.
        let sender = self.assemblies.get(&key).map_or(sender, |assembly| assembly.sender);
        let assembly =
            Assembly { sender, started_at: context.now(), state: State::Batches(download.into()) };
        self.assemblies.insert(key, assembly);
        self.complete_blocks(context, store);
        Ok(())
    }

    pub fn handle_batches(
        &mut self,
        context: &mut Context,
        store: &ChunkStore,
        key: BlockKey,
        batches: &[Arc<Batch>],
    ) {
        if let Some(Assembly { state: State::Batches(download), .. }) =
            self.assemblies.get_mut(&key)
        {
            download.insert_batches(batches);
            self.complete_blocks(context, store);
        }
    }

    /// Delivers the blocks that lack nothing. A download with a repeated batch or too many bytes is
    /// dropped, because its block is invalid and would only cost memory.
    fn complete_blocks(&mut self, context: &mut Context, store: &ChunkStore) {
        self.assemblies.retain(|_, Assembly { sender, state, .. }| {
            let block = match state {
                State::Chunks { manifest, missing } if missing.is_empty() => {
                    let Some(block) = assemble_block(store, manifest) else {
                        *state = State::Index;
                        return true;
                    };
                    Some(block)
                }
                State::Batches(download) if download.byte_count > MAX_BLOCK_BYTES => None,
                State::Batches(download) if download.missing.is_empty() => {
                    let batches = download.batches.drain(..).collect::<Option<_>>();
                    batches.and_then(|batches| Block::new(download.header.clone(), batches).ok())
                }
                _ => return true,
            };
            context
                .outputs
                .extend(block.map(|block| Output::Block { sender: *sender, block: block.into() }));
            false
        });
    }

    /// Names what each block lacks, in one pass of `fetcher`.
    pub fn request_missing_items(&mut self, context: &mut Context, fetcher: &mut Fetcher) {
        if self.is_idle() && self.required_blocks.is_empty() {
            return;
        }
        let now = context.now();
        let network_delay = context.get_network_delay();
        self.assemblies.retain(|key, assembly| {
            self.required_blocks.contains(key) || now < assembly.started_at + MAX_ASSEMBLY_TIME
        });
        // A block cannot wait for a long queue, and holds few chunks that are still in one.
        let repair_delay = fetcher.reordering.get_repair_delay().min(context.get_slot_budget() / 2);
        let mut request_items =
            |fetcher: &mut Fetcher,
             origins: &[NodeId],
             delay,
             items: &mut dyn Iterator<Item = Item>| {
                let demand = Demand { origins, delay, max_pending_count: MAX_PENDING_REQUESTS };
                fetcher.request_items(context, demand, items.take(REPAIR_SPAN));
            };
        for (&key, Assembly { sender, state, .. }) in &self.assemblies {
            let origins = Vec::from_iter([*sender].into_iter().chain(self.likely_holder));
            let mut index = [Item::PayloadIndex(key)].into_iter();
            match state {
                State::Chunks { missing, .. } => {
                    let mut streams: Vec<_> = missing.iter().map(|id| id.stream).collect();
                    streams.dedup();
                    for stream in streams {
                        let ids = missing.range(
                            ChunkId { stream, index: 0 }..=ChunkId { stream, index: u64::MAX },
                        );
                        let origins = [*sender, stream.producer.into()];
                        let delay = fetcher
                            .reordering
                            .get_stream_repair_delay(stream.producer)
                            .min(repair_delay);
                        request_items(fetcher, &origins, delay, &mut ids.copied().map(Item::Chunk));
                    }
                    // A faulty producer may have named chunks that do not exist.
                    if self.required_blocks.contains(&key) {
                        request_items(
                            fetcher,
                            &origins,
                            repair_delay + network_delay * 3,
                            &mut index,
                        );
                    }
                }
                State::Index => request_items(fetcher, &origins, Duration::ZERO, &mut index),
                State::Batches(download) => {
                    request_items(fetcher, &origins, Duration::ZERO, &mut download.iter_items(key));
                }
            }
        }
        // The manifest of a block that consensus has just named is usually on its way.
        let unknown = self.required_blocks.iter().filter(|key| !self.assemblies.contains_key(key));
        for &key in unknown {
            let mut index = [Item::PayloadIndex(key)].into_iter();
            request_items(fetcher, self.likely_holder.as_slice(), network_delay / 2, &mut index);
        }
    }
}

/// Returns `None` if the manifest is malformed, or names an unknown stream or another version of one.
fn list_missing_chunks(store: &ChunkStore, manifest: &Manifest) -> Option<BTreeSet<ChunkId>> {
    let mut missing = BTreeSet::new();
    let mut end_indexes = BTreeMap::new();
    for range in &manifest.ranges {
        let chunks = &store.streams.get(&range.stream)?.chunks;
        let previous_end = end_indexes.insert(range.stream, range.indexes.end).unwrap_or(0);
        if range.indexes.is_empty() || range.indexes.start < previous_end {
            return None;
        }
        let last = chunks.get(&(range.indexes.end - 1));
        if last.is_some_and(|last| last.digest.truncate() != range.last_digest) {
            return None;
        }
        for index in range.indexes.clone().filter(|index| !chunks.contains_key(index)) {
            missing.insert(ChunkId { stream: range.stream, index });
            if missing.len() > MAX_MISSING_CHUNKS {
                return None;
            }
        }
    }
    Some(missing)
}

/// Returns `None` unless the named batches are those of `payload_root`.
fn assemble_block(store: &ChunkStore, manifest: &Manifest) -> Option<Block> {
    Block::new(manifest.header.clone(), collect_batches(store, manifest)?).ok()
}

/// Returns `None` if the manifest names an unknown stream, or more bytes than a block may have.
fn collect_batches(store: &ChunkStore, manifest: &Manifest) -> Option<Vec<Arc<Batch>>> {
    let mut batches = Vec::new();
    for range in &manifest.ranges {
        let chunks = store.streams.get(&range.stream)?.chunks.range(range.indexes.clone());
        let candidates = chunks.flat_map(|(_, stored)| stored.batches()).enumerate();
        let included = candidates.filter(|&(batch_index, _)| range.includes_batch(batch_index));
        batches.extend(included.map(|(_, batch)| batch.clone()));
    }
    let byte_count: usize = batches.iter().map(|batch| batch.encoded_length()).sum();
    (byte_count <= MAX_BLOCK_BYTES).then_some(batches)
}
