//! The storage thread. It appends everything that is queued, syncs once, and only then reports.

use std::iter;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use hinterland_api::Api;
use hinterland_api_types::BlockTiming;
use hinterland_consensus::{Event, Publication};
use hinterland_history::{Link, Repair};
use hinterland_storage::{CheckpointWriter, Eviction, StorageError, Store, store_fork_proof};
use hinterland_types::{Block, Draft, Evidence, ForkProof, Height, SafetyRecord};
use tokio::sync::OwnedSemaphorePermit;

use crate::NodeError;
use crate::checkpoints::CheckpointJob;
use crate::epoch_files::EpochWrite;
use crate::health::LocalHealth;
use crate::history_thread::{FinalState, HistoryInput, HistoryQueue};
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::timing::read_unix_us;
use crate::watermark::EpochWatermark;

/// Bounds the time for which one [`Write::Prune`] can delay a vote.
const MAX_SEGMENTS_PER_PRUNE: usize = 4;

/// A smaller block adds too little to the sync before a vote to be worth one of its own.
const MIN_SYNCED_BLOCK_BYTES: usize = 64 << 10;
/// After the write of a vote has taken this long, a sync waits for the next vote for an eighth of that time.
const SLOW_GROUP_DURATION: Duration = Duration::from_millis(200);
const MAX_VOTE_WAIT: Duration = Duration::from_millis(250);

pub(crate) enum Write {
    Persist {
        sequence: u64,
        blocks: Vec<Arc<Block>>,
        record: Box<SafetyRecord>,
    },
    Block(Arc<Block>),
    /// A block that needs no sync of its own, because that of a later publication covers it.
    Descendant(Arc<Block>),
    /// Is only encoded.
    Draft(Draft),
    Epoch(EpochWrite),
    Publication(Box<Publication>, Option<BlockTiming>),
    /// The writer of an installed snapshot, which precedes that snapshot's publication.
    Snapshot(Box<CheckpointWriter>),
    /// The permit keeps the next repair out of the queue until this one is durable.
    Repair {
        repair: Repair,
        _permit: OwnedSemaphorePermit,
    },
    Link(Link),
    Prune(Height),
    Unprune,
    Evict(Eviction),
    Evidence(Evidence),
    ForkProof(Arc<ForkProof>),
}

impl Write {
    fn needs_sync(&self) -> bool {
        match self {
            Self::Block(block) => block.count_payload_bytes() >= MIN_SYNCED_BLOCK_BYTES,
            Self::Descendant(_) | Self::Draft(_) => false,
            _ => true,
        }
    }
}

/// Adds `writes` to `group` until it has the record of a vote, for at most `timeout`. A vote that just
/// misses a sync waits for two.
fn wait_for_vote(writes: &Receiver<Write>, group: &mut Vec<Write>, timeout: Duration) {
    let deadline = Instant::now() + timeout;
    while !group.iter().any(|write| matches!(write, Write::Persist { .. }))
        && let Ok(write) = writes.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        group.push(write);
    }
}

/// The protocol bounds the queue: it issues few writes beyond those that have been reported.
#[derive(Clone)]
pub(crate) struct WriteQueue {
    sender: mpsc::Sender<Write>,
    metrics: Arc<Metrics>,
}

impl WriteQueue {
    pub fn new(metrics: Arc<Metrics>) -> (Self, Receiver<Write>) {
        let (sender, receiver) = mpsc::channel();
        (Self { sender, metrics }, receiver)
    }

    /// The write is discarded, and never reported, if the store has failed.
    pub fn push_write(&self, write: Write) {
        self.metrics.storage_queue_length.inc();
        let _ = self.sender.send(write);
    }
}

pub(crate) struct StorageThread {
    pub store: Store,
    pub data_directory: PathBuf,
    pub watermark: Arc<EpochWatermark>,
    pub api: Api,
    pub checkpoint_jobs: SyncSender<CheckpointJob>,
    pub history: HistoryQueue,
    pub health: Arc<LocalHealth>,
    pub inbox: Inbox,
    pub metrics: Arc<Metrics>,
}

impl StorageThread {
    /// Returns when every [`WriteQueue`] is dropped, or at the first error, which stops the node.
    pub fn run_writes(mut self, writes: Receiver<Write>) {
        let health = self.health.clone();
        let mut vote_duration = Duration::ZERO;
        for first in &writes {
            let mut group = Vec::from_iter(iter::once(first).chain(writes.try_iter()));
            if vote_duration >= SLOW_GROUP_DURATION {
                wait_for_vote(&writes, &mut group, (vote_duration / 8).min(MAX_VOTE_WAIT));
            }
            let has_vote = group.iter().any(|write| matches!(write, Write::Persist { .. }));
            let started_at = Instant::now();
            if let Err(error) = health.time_write(|| self.commit_group(group)) {
                return self.inbox.push_failure(error);
            }
            if has_vote {
                vote_duration = started_at.elapsed();
            }
        }
        self.watermark.close_file();
    }

    fn commit_group(&mut self, group: Vec<Write>) -> Result<(), NodeError> {
        self.metrics.storage_queue_length.dec_by(group.len() as u64);
        group.iter().try_for_each(|write| self.append_write(write))?;
        if !group.iter().any(Write::needs_sync) {
            return Ok(());
        }
        let start = Instant::now();
        let record = group.iter().rev().find_map(|write| match write {
            Write::Persist { record, .. } => Some(record),
            _ => None,
        });
        match record {
            Some(record) => self.watermark.store_record(record, || self.store.sync())?,
            None => self.store.sync()?,
        }
        self.metrics.fsync_seconds.observe(start.elapsed().as_secs_f64());

        // A vote waits for `Persisted`, so it precedes the publications.
        for write in &group {
            if let &Write::Persist { sequence, .. } = write {
                self.inbox.push_event(Event::Persisted { sequence });
            }
        }
        let mut next_height = None;
        for write in group {
            match write {
                Write::Publication(publication, timing) => {
                    next_height = Some(publication.view.block().height.next());
                    self.publish_block(*publication, timing);
                }
                Write::Snapshot(writer) => self.push_checkpoint_job(CheckpointJob::Writer(writer)),
                Write::Repair { repair, _permit: permit } => {
                    self.store.link_blocks(&repair.link)?;
                    self.history.push_input(HistoryInput::Repaired);
                    drop(permit);
                }
                Write::Link(link) => self.store.link_blocks(&link)?,
                Write::Prune(height) => self.prune_segments(height)?,
                Write::Evict(eviction) => while self.store.evict_segment(&eviction)? {},
                Write::Unprune => self.store.reset_pruned_height()?,
                Write::Persist { .. }
                | Write::Block(_)
                | Write::Descendant(_)
                | Write::Draft(_)
                | Write::Epoch(_)
                | Write::Evidence(_)
                | Write::ForkProof(_) => {}
            }
        }
        if let Some(height) =
            next_height.filter(|&height| self.store.create_reader().has_height(height))
        {
            self.history.push_input(HistoryInput::NextBlockStored(height));
        }
        Ok(())
    }

    fn prune_segments(&mut self, height: Height) -> Result<(), StorageError> {
        for _ in 0..MAX_SEGMENTS_PER_PRUNE {
            if !self.store.prune_segment(height)? {
                break;
            }
        }
        Ok(())
    }

    fn append_write(&mut self, write: &Write) -> Result<(), StorageError> {
        match write {
            Write::Persist { blocks, record, .. } => {
                blocks.iter().try_for_each(|block| self.store.append_block(block))?;
                self.store.append_safety_record(record)
            }
            Write::Draft(draft) => {
                self.store.pack_draft(draft);
                Ok(())
            }
            Write::Epoch(epoch) => epoch.store_epoch(),
            Write::Block(block) | Write::Descendant(block) => self.store.append_block(block),
            Write::Publication(publication, _) => {
                self.store.append_finalized(&publication.finalized)
            }
            Write::Repair { repair, .. } => repair
                .blocks
                .iter()
                .try_for_each(|finalized| self.store.append_finalized(finalized)),
            Write::Snapshot(writer) => self.store.record_snapshot(writer.get_height()),
            Write::Link(_) | Write::Prune(_) | Write::Unprune | Write::Evict(_) => Ok(()),
            Write::Evidence(evidence) => self.store.append_evidence(evidence),
            Write::ForkProof(proof) => store_fork_proof(&self.data_directory, proof),
        }
    }

    fn publish_block(&self, publication: Publication, timing: Option<BlockTiming>) {
        let event = publication.create_event();
        let Publication { finalized, tree, view, entries } = publication;
        let header = finalized.block.header();
        let height = header.height;
        self.health.lock_empty_blocks().record_block(&finalized.block);
        self.metrics.finalized_trades.inc_by(header.trade_count.into());
        if let Some(BlockTiming { sealed_unix_us, finalized_unix_us, .. }) = timing {
            let duration = Duration::from_micros(finalized_unix_us.saturating_sub(sealed_unix_us));
            self.metrics.seal_to_final_seconds.observe(duration.as_secs_f64());
        }
        tracing::debug!(%height, slot = %header.slot, header.trade_count, "finalized");
        let job = CheckpointJob::Block(view.clone(), finalized.proof.clone(), entries);
        let timing =
            timing.map(|timing| BlockTiming { published_unix_us: read_unix_us(), ..timing });
        self.history.push_input(HistoryInput::Published(FinalState::new(&view)));
        self.api.publish_block(finalized, tree, view, timing);
        self.inbox.push_event(event);
        self.push_checkpoint_job(job);
    }

    /// The job is discarded if the checkpoint thread has failed, which stops the node.
    fn push_checkpoint_job(&self, job: CheckpointJob) {
        let _ = self.checkpoint_jobs.send(job);
    }
}
