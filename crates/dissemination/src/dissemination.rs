//! One node's part of the data path: it passes each input to the components.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::{Instant, Time};
use hinterland_types::{
    Batch, Block, BlockRef, Chain, Directory, Hash, NodeId, Nonce, Role, SigningKey, Slot,
    SubmissionError, Topology,
};

use crate::acknowledgement::Acknowledger;
use crate::assembly::{Assembler, MAX_PENDING_REQUESTS, REPAIR_SPAN};
use crate::collection::{Collector, TagVerifier};
use crate::context::Context;
use crate::fetcher::{Demand, Fetcher};
use crate::manifest_relay::ManifestRelay;
use crate::producer::Producer;
use crate::relay::Relay;
use crate::server::Server;
use crate::store::ChunkStore;
use crate::verification::Verifier;
use crate::{
    BlockKey, Chunk, ChunkId, DataError, DataMessage, Item, Lag, Manifest, Output, RelayDuty,
    SignedChunkHeader, Statistics, StreamStatistics, VerificationReport,
};

const CLEANUP_INTERVAL: Duration = Duration::from_millis(250);

pub struct Setup<'a> {
    pub chain: Arc<Chain>,
    pub topology: Arc<Topology>,
    /// The directory at the published height.
    pub directory: Arc<Directory>,
    pub node: NodeId,
    pub network_key: &'a SigningKey,
    /// Different at every start.
    pub nonce: Nonce,
    /// Set in every real node. Tests that size their load in bytes clear it, which is the worst case of
    /// incompressible trades.
    pub compresses_runs: bool,
}

/// How late the slot of a new block is.
#[derive(Debug, Clone, Copy, Default)]
pub struct SlotStatus {
    /// Whether the fallback block is due before a withheld stream can be repaired.
    pub is_overdue: bool,
    /// Whether the block takes an equal share of what a quorum replays in time, because every backup builds.
    pub is_limited: bool,
}

/// For each event, the caller calls [`Self::set_time`], then any other methods, then
/// [`Self::poll_timers`], and takes every output with [`Self::poll_output`].
pub struct Dissemination {
    context: Context,
    pub(crate) store: ChunkStore,
    relay: Relay,
    manifest_relay: ManifestRelay,
    verifier: Verifier,
    assembler: Assembler,
    fetcher: Fetcher,
    server: Server,
    acknowledger: Option<Acknowledger>,
    tag_verifier: TagVerifier,
    producer: Option<Producer>,
    /// The producer removes their batches at the next event, so that the receipts do not wait for that.
    final_blocks: Vec<Arc<Block>>,
    cleanup_at: Instant,
}

impl Dissemination {
    pub fn new(setup: Setup, time: Time) -> Self {
        let Setup { chain, topology, directory, node, network_key, nonce, compresses_runs } = setup;
        let derive_seed = |domain| Hash::of_value(domain, &(network_key.seed(), nonce));
        let create_producer = |index| {
            Producer::new(index, derive_seed("hinterland/stream-key").into(), compresses_runs)
        };
        Self {
            store: ChunkStore::default(),
            relay: Relay::default(),
            manifest_relay: ManifestRelay::default(),
            verifier: Verifier::default(),
            assembler: Assembler::default(),
            fetcher: Fetcher::new(derive_seed("hinterland/peer-selection")),
            server: Server::default(),
            acknowledger: node.as_validator().map(|_| Acknowledger::new(chain.parameters())),
            tag_verifier: TagVerifier::default(),
            producer: node.as_producer().map(create_producer),
            final_blocks: Vec::new(),
            cleanup_at: Instant::default(),
            context: Context::new(
                chain,
                topology,
                directory,
                node,
                derive_seed("hinterland/key-seed"),
                time,
            ),
        }
    }

    pub fn set_time(&mut self, time: Time) {
        self.context.time = time;
        self.remove_final_batches();
    }

    /// Does at once what [`Self::handle_final_block`] leaves to the next event.
    pub fn remove_final_batches(&mut self) {
        let Self { context, store, producer: Some(producer), final_blocks, .. } = self else {
            return;
        };
        final_blocks
            .drain(..)
            .for_each(|block| producer.handle_final_block(context, store, &block));
    }

    /// Switches to the nodes of another epoch. The streams continue.
    pub fn enter_epoch(&mut self, chain: Arc<Chain>, topology: Arc<Topology>) {
        self.context.enter_epoch(chain, topology);
    }

    pub fn set_directory(&mut self, directory: Arc<Directory>) {
        if let Some(producer) = &mut self.producer {
            producer.handle_directory(&self.context.directory, &directory);
        }
        self.context.directory = directory;
    }

    pub fn handle_connection(&mut self, peer: NodeId) {
        self.context.set_connected(peer, true);
        if let Some(producer) = &self.producer {
            producer.send_status(&mut self.context, vec![peer]);
        }
        if let (Some(_), Some(producer)) = (&self.acknowledger, peer.as_producer()) {
            Collector::send_key(&mut self.context, producer);
        }
    }

    pub fn handle_disconnection(&mut self, peer: NodeId) {
        self.context.set_connected(peer, false);
    }

    /// `find_block` returns an unfinalized block that the node holds.
    pub fn handle_message(
        &mut self,
        sender: NodeId,
        message: DataMessage,
        find_block: impl Fn(BlockKey) -> Option<Arc<Block>>,
    ) -> Result<(), DataError> {
        let Self { context, store, assembler, fetcher, .. } = self;
        let now = context.now();
        if !matches!(
            message,
            DataMessage::Acknowledgement(_)
                | DataMessage::TaggedAcknowledgement(_)
                | DataMessage::AcknowledgementBundle(_)
                | DataMessage::Request(_)
        ) {
            fetcher.schedule_pass();
        }
        if let (DataMessage::Manifest(manifest), Role::Producer) = (&message, sender.role) {
            context.lags.record_manifest(manifest);
        }
        match message {
            DataMessage::Chunk(..)
            | DataMessage::Announcement(_)
            | DataMessage::Manifest(_)
            | DataMessage::Draft(_)
                if context.lags.own_lag == Lag::Long => {}
            DataMessage::LagNotice(lag) => context.lags.handle_notice(now, sender, lag),
            DataMessage::StreamStatus(status) => {
                if sender == status.stream.producer.into() {
                    store.handle_status(now, status);
                }
            }
            DataMessage::Chunk(chunk, duty) => self.handle_chunk(sender, chunk, duty)?,
            DataMessage::Announcement(signed) => self.handle_announcement(sender, &signed)?,
            DataMessage::Acknowledgement(acknowledgement) => {
                if let (Some(producer), Role::Validator) = (&mut self.producer, sender.role) {
                    producer.handle_acknowledgement(now, store, sender, &acknowledgement);
                }
            }
            DataMessage::SharedKey(key) => {
                if self.producer.is_some() && sender.role == Role::Validator {
                    self.tag_verifier.handle_key(context, sender, key);
                }
            }
            DataMessage::TaggedAcknowledgement(tagged) => {
                if let Some(acknowledger) = &mut self.acknowledger {
                    acknowledger.collector.collect_acknowledgement(context, sender, tagged);
                }
            }
            DataMessage::AcknowledgementBundle(bundle) => {
                let Some(producer) = &mut self.producer else { return Ok(()) };
                for tagged in bundle.iter_acknowledgements() {
                    if self.tag_verifier.verify_acknowledgement(context, &tagged) {
                        producer.handle_acknowledgement(
                            now,
                            store,
                            tagged.validator,
                            &tagged.acknowledgement,
                        );
                    }
                }
            }
            DataMessage::SignedManifest(signed) => {
                let producer = signed.statement.stream.producer.into();
                if let Some(message) =
                    self.manifest_relay.handle_manifest(context, store, sender, signed)?
                {
                    self.handle_message(producer, message, find_block)?;
                }
            }
            DataMessage::AcknowledgementRequest => {
                if let (Some(acknowledger), Some(producer)) =
                    (&mut self.acknowledger, sender.as_producer())
                {
                    acknowledger.handle_request(context, store, producer);
                }
            }
            DataMessage::Manifest(manifest) => {
                assembler.handle_manifest(context, store, sender, manifest)
            }
            DataMessage::Draft(manifest) => {
                assembler.drafts.handle_manifest(context, store, sender, manifest)
            }
            DataMessage::Request(item) => {
                if let Some(producer) = &mut self.producer {
                    producer.record_request(&item);
                }
                self.server.handle_request(context, store, find_block, (sender, item));
            }
            DataMessage::Unavailable(item) => fetcher.handle_answer(now, sender, &item),
            DataMessage::PayloadIndex(index) => {
                let key = (index.header.header.height, index.header.header.compute_id());
                if fetcher.was_requested(&Item::PayloadIndex(key)) {
                    fetcher.handle_answer(now, sender, &Item::PayloadIndex(key));
                    assembler.handle_index(context, store, (sender, key), &index)?;
                }
            }
            DataMessage::Batches(item, batches) => {
                fetcher.handle_answer(now, sender, &item);
                if let Item::Batches(key, _) = item {
                    assembler.handle_batches(context, store, key, &batches);
                }
            }
        }
        Ok(())
    }

    fn handle_chunk(
        &mut self,
        sender: NodeId,
        chunk: Arc<Chunk>,
        duty: RelayDuty,
    ) -> Result<(), DataError> {
        let id = chunk.id();
        let item = Item::Chunk(chunk.id());
        let Some(stream) = self.store.streams.get(&id.stream) else { return Ok(()) };
        match stream.chunks.get(&id.index) {
            Some(stored) => {
                self.context.counters.duplicate_chunk_count += 1;
                if stored.chunk.signed != chunk.signed {
                    return Ok(());
                }
            }
            None if id.index < stream.first_needed && !self.fetcher.is_missing(&item) => {
                return Ok(());
            }
            None if chunk.verify(&self.context.chain) => {
                self.fetcher.record_response(sender);
                self.store_chunk(chunk);
            }
            None => return Err(DataError::for_chunk(id)),
        }
        let Some(stored) = self.store.find_chunk_mut(id) else { return Ok(()) };
        // Only the first copy finds the request.
        if let Some(request) = self.fetcher.remove_item(&item) {
            (stored.known_at, stored.was_requested) = request;
        }
        if duty == RelayDuty::None
            && let Some(group) = self.context.topology.find_group(self.context.node)
        {
            let now = self.context.now();
            let lateness = now.duration_since(stored.known_at);
            self.fetcher.reordering.record_copy(
                now,
                &group.validators,
                sender,
                id.stream.producer,
                lateness,
            );
        }
        let announcement_delay =
            self.fetcher.reordering.get_stream_repair_delay(id.stream.producer) * 3 / 4;
        self.relay.handle_copy(&mut self.context, stored, (sender, duty), announcement_delay);
        Ok(())
    }

    fn store_chunk(&mut self, chunk: Arc<Chunk>) {
        let Self { context, store, .. } = self;
        let id = chunk.id();
        context.counters.received_chunk_count += 1;
        if let Some(acknowledger) = &mut self.acknowledger {
            acknowledger.record_progress(chunk.payload.len());
        }
        let run = store.insert_chunk(context, chunk);
        let batches = run.as_ref().map_or(&[][..], |run| &run.batches);
        self.assembler.handle_chunk(context, store, id, batches);
        if let Some(run) = &run {
            self.verifier.push_run(context, run);
        }
        let has_evicted = store.evict_chunks(context);
        if let Some(producer) = &mut self.producer {
            producer.handle_chunk(context, store, run, has_evicted);
        }
    }

    fn handle_announcement(
        &mut self,
        sender: NodeId,
        signed: &SignedChunkHeader,
    ) -> Result<(), DataError> {
        let id = signed.header.id;
        let Some(stream) = self.store.streams.get_mut(&id.stream) else { return Ok(()) };
        if stream.chunks.contains_key(&id.index) {
            return Ok(());
        }
        if id.index >= stream.known_count {
            if !signed.verify(&self.context.chain) {
                return Err(DataError::for_chunk(id));
            }
            stream.known_count = id.index + 1;
        }
        self.fetcher.handle_announcement(self.context.now(), sender, Item::Chunk(id));
        Ok(())
    }

    pub fn handle_verification(&mut self, report: &VerificationReport) {
        self.verifier.handle_report(self.context.now(), report);
        if let Some(producer) = &mut self.producer {
            producer.handle_verification(&self.context, report);
        }
    }

    /// Replaces the blocks that consensus needs and lacks. `likely_holder` is asked for them first.
    pub fn set_required_blocks(&mut self, blocks: &[BlockKey], likely_holder: NodeId) {
        if self.assembler.set_required_blocks(blocks, likely_holder) {
            self.fetcher.schedule_pass();
        }
    }

    /// Records how far this node is behind the chain. With [`Lag::Long`] it delivers no block.
    pub fn set_lag(&mut self, lag: Lag) {
        if std::mem::replace(&mut self.context.lags.own_lag, lag) != lag {
            self.fetcher.schedule_pass();
        }
    }

    pub fn lag(&self) -> Lag {
        self.context.lags.own_lag
    }

    /// Returns about the greatest `confirmation_count` of the latest blocks, whether or not they were assembled.
    pub fn get_announced_block_size(&self) -> u32 {
        self.context.lags.announced_block_size
    }

    /// Records that the replay of a valid block took `duration`.
    pub fn record_replay(&mut self, block: &Block, duration: Duration) {
        if let Some(acknowledger) = &mut self.acknowledger {
            acknowledger.record_replay(&self.context, block.header(), duration);
        }
        if let Some(producer) = &mut self.producer {
            producer.record_replay(&self.context, block.header(), duration);
        }
    }

    pub fn handle_final_block(&mut self, block: &Arc<Block>) {
        self.assembler.set_final_height(block.header().height);
        self.server.record_final_block(block);
        self.store.record_final_block(block.header().confirmation_count);
        self.fetcher.schedule_pass();
        if self.producer.is_some() {
            self.final_blocks.push(block.clone());
        }
    }

    /// Queues a client's verified batch for this producer's stream.
    pub fn submit_batch(&mut self, batch: Arc<Batch>) -> Result<(), SubmissionError> {
        let producer = self.producer.as_mut().ok_or(SubmissionError::NotProducer)?;
        producer.submit_batch(&mut self.context, batch)
    }

    /// Returns since when a batch that this producer has admitted waits for a block. Its time in the queue
    /// counts only while the blocks omit a streamed batch as well, and so not in an overload.
    pub fn find_omission_start(&self) -> Option<Instant> {
        self.producer.as_ref()?.find_omission_start(&self.store)
    }

    /// Returns the batches of this producer's block of `slot`, in order of execution. `ancestors` are
    /// the block's unfinalized ones, newest first. Every batch satisfies `is_eligible`.
    pub fn select_batches(
        &mut self,
        slot: Slot,
        ancestors: &[&Block],
        status: SlotStatus,
        is_eligible: &dyn Fn(&Batch) -> bool,
    ) -> Vec<Arc<Batch>> {
        self.remove_final_batches();
        let Self { context, store, verifier, producer, .. } = self;
        let producer = producer.as_mut().expect("only a producer builds blocks");
        producer.select_batches(context, (store, verifier), slot, ancestors, status, is_eligible)
    }

    /// Returns whether a quorum needs more than the replay budget for a block of `MIN_SIZE_LIMIT`.
    pub fn is_quorum_overrun(&self) -> bool {
        self.producer.as_ref().is_some_and(Producer::is_quorum_overrun)
    }

    /// Records the block that the ledger has built from the latest selection.
    pub fn record_built_block(&mut self, block: &Block) {
        let producer = self.producer.as_mut().expect("only a producer builds blocks");
        producer.record_built_block(&self.context, block);
    }

    /// Returns the manifest of a recent block of this producer, or of a block that holds a part of
    /// the latest selection.
    pub fn find_manifest(&self, block: &Block) -> Option<Arc<Manifest>> {
        self.producer.as_ref()?.find_manifest(block)
    }

    /// Sends this producer's `manifest` to the validators through relays. Returns false if the caller must send
    /// it to them instead.
    pub fn relay_manifest(&mut self, manifest: &Arc<Manifest>, is_draft: bool) -> bool {
        let producer = self.producer.as_mut().expect("only a producer builds blocks");
        producer.relay_manifest(&mut self.context, &self.store, manifest, is_draft)
    }

    /// Forgets the blocks up to `block`, which a snapshot has made final.
    pub fn skip_to_block(&mut self, block: BlockRef) {
        self.assembler.set_final_height(block.height);
    }

    /// Does whatever is due, and returns when to call it again at the latest.
    pub fn poll_timers(&mut self) -> Instant {
        let Self { context, store, .. } = self;
        let now = context.now();
        if let Some(producer) = &mut self.producer {
            producer.send_due_chunks(context, store);
        }
        if now >= self.cleanup_at {
            self.cleanup_at = now + CLEANUP_INTERVAL;
            store.remove_obsolete_chunks(now);
            context.lags.remove_expired_notices(now);
            if !self.assembler.is_idle() {
                self.fetcher.schedule_pass();
            }
            if let Some(producer) = &mut self.producer {
                producer.remove_dropped_chunks(store);
            }
        }
        if let Some(lag) = context.lags.poll_notice(now) {
            let producers = context.chain.iter_node_ids(Role::Producer);
            let recipients = BTreeSet::from_iter(producers.chain(context.group_peers().to_vec()));
            context.send_message(Vec::from_iter(recipients), DataMessage::LagNotice(lag));
        }
        self.relay.send_announcements(context, store);
        self.verifier.start_due_task(context, store);
        if let Some(acknowledger) = &mut self.acknowledger {
            acknowledger.send_if_due(context, store);
        }
        if self.fetcher.get_deadline().is_some_and(|at| now >= at) {
            self.request_missing_items();
        }
        let deadlines = [
            self.context.lags.get_deadline(),
            self.relay.get_deadline(),
            self.verifier.get_deadline(),
            self.fetcher.get_deadline(),
            self.acknowledger.as_ref().map(|acknowledger| acknowledger.get_deadline(&self.context)),
            self.producer.as_ref().map(|producer| producer.get_deadline(&self.context)),
        ];
        deadlines.into_iter().flatten().fold(now + CLEANUP_INTERVAL * 4, Instant::min)
    }

    fn request_missing_items(&mut self) {
        let Self { context, fetcher, .. } = self;
        fetcher.begin_pass();
        let own_lag = context.lags.own_lag;
        if own_lag == Lag::Long {
            return fetcher.end_pass(context.now());
        }
        self.assembler.request_missing_items(context, fetcher);
        // The earlier chunks belong to the blocks that a lagging node fetches whole.
        let streams = self.store.streams.iter().filter(|_| own_lag == Lag::None);
        for (&id, stream) in streams {
            let first_index = stream.get_resume_index();
            if first_index >= stream.known_count {
                continue;
            }
            // Held chunks do not count, so one that is slow to come hides no later loss.
            let indexes = (first_index..stream.known_count).take(16 * REPAIR_SPAN);
            let missing =
                indexes.filter(|index| !stream.chunks.contains_key(index)).take(REPAIR_SPAN);
            let demand = Demand {
                origins: &[id.producer.into()],
                delay: fetcher.reordering.get_stream_repair_delay(id.producer),
                max_pending_count: MAX_PENDING_REQUESTS,
            };
            let items = missing.map(|index| Item::Chunk(ChunkId { stream: id, index }));
            fetcher.request_items(context, demand, items);
        }
        fetcher.end_pass(context.now());
    }

    /// Returns how long chunks wait in the queues of this node's relay group, up to 245 ms.
    pub fn estimate_queue_delay(&self) -> Duration {
        self.fetcher.reordering.median_lateness()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    pub fn get_statistics(&self) -> Statistics {
        let Self { context, store, producer, .. } = self;
        let streams = store.streams.iter().map(|(&id, stream)| {
            let flow = producer.as_ref().map(|producer| producer.get_flow(context, id, stream));
            StreamStatistics {
                producer: id.producer,
                lag_chunk_count: stream.known_count.saturating_sub(stream.get_resume_index()),
                unacknowledged_bytes: flow.map(|(unacknowledged_bytes, _)| unacknowledged_bytes),
                window_bytes: flow.map(|(_, window_bytes)| window_bytes),
            }
        });
        Statistics {
            counters: context.counters,
            store_bytes: store.count_memory_bytes(),
            repair_delay: self.fetcher.reordering.get_repair_delay(),
            streams: streams.collect(),
            producer: producer.as_ref().map(|producer| producer.get_statistics(context)),
        }
    }
}
