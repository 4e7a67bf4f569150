//! The storage thread. It appends everything that is queued, syncs once, and only then reports.

use std::iter;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use hinterland_api::Api;
use hinterland_api_types::BlockTiming;
use hinterland_consensus::{Event, GapSelector, Message, Publication};
use hinterland_storage::{
    CheckpointWriter, StateDirectory, StorageError, Store, StoreReader, ignore_corruption,
};
use hinterland_types::{Block, Evidence, FinalizedBlock, Height, NodeId, Role, SafetyRecord};
use tokio::sync::OwnedSemaphorePermit;

use crate::NodeError;
use crate::checkpoints::CheckpointJob;
use crate::driver::Clock;
use crate::epoch_files::EpochWrite;
use crate::health::LocalHealth;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::pruning::{ArchiveStatement, Pruner};
use crate::timing::read_unix_us;

/// It also paces the backfill: one response of at most 4 MiB and one block per interval.
const GAP_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The backfill yields one second in this many to the child of the last block before a snapshot.
const LINK_PERIOD_S: u64 = 4;
/// Where no node prunes, an active node of an abandoned branch gets that child, and exits, within this time.
const LINK_TIMEOUT: Duration = Duration::from_secs(3 * LINK_PERIOD_S);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum Write {
    Persist {
        sequence: u64,
        blocks: Vec<Arc<Block>>,
        record: Box<SafetyRecord>,
    },
    Block(Arc<Block>),
    /// A block that needs no sync of its own, because that of a later publication covers it.
    Descendant(Arc<Block>),
    Epoch(EpochWrite),
    Publication(Box<Publication>, Option<BlockTiming>),
    /// The writer of an installed snapshot, which precedes that snapshot's publication.
    Snapshot(Box<CheckpointWriter>),
    /// The permit keeps the next repair out of the queue until this one is durable.
    Repair {
        blocks: Vec<FinalizedBlock>,
        _permit: OwnedSemaphorePermit,
    },
    Archived(ArchiveStatement),
    Evidence(Evidence),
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
    pub node: NodeId,
    pub store: Store,
    pub api: Api,
    pub checkpoint_jobs: SyncSender<CheckpointJob>,
    pub pruner: Pruner,
    pub data_directory: PathBuf,
    pub state: StateDirectory,
    /// Caches [`StateDirectory::find_complete_index_height`] once an archive has skipped blocks.
    pub complete_index_height: Option<Height>,
    pub health: Arc<LocalHealth>,
    pub inbox: Inbox,
    pub metrics: Arc<Metrics>,
}

impl StorageThread {
    /// Returns when every [`WriteQueue`] is dropped, or at the first error, which stops the node.
    pub fn run_writes(mut self, writes: Receiver<Write>) {
        let reader = self.store.create_reader();
        let clock = Clock::start(self.health.clone());
        let mut gap_selector = GapSelector::default();
        let mut gap_check_at = Instant::now();
        let mut space_check_at = Instant::now();
        let mut has_gap = true;
        let mut link_wait_start = Instant::now();
        let mut unlinked_height =
            reader.find_next_height(Height(0)).and_then(|base| find_unlinked_height(&reader, base));
        let health = self.health.clone();
        // The node may have stopped between the checkpoint of a snapshot and its block.
        if let Err(error) = self.record_snapshot(reader.get_greatest_height()) {
            return self.inbox.push_failure(error);
        }
        loop {
            let wake_at = if has_gap { gap_check_at } else { space_check_at };
            match writes.recv_timeout(wake_at.saturating_duration_since(Instant::now())) {
                Ok(first) => {
                    let group: Vec<_> = iter::once(first).chain(writes.try_iter()).collect();
                    let previous_height = reader.get_greatest_height();
                    // The blocks of an abandoned branch are on no archive.
                    let may_prune = unlinked_height.is_none();
                    if let Err(error) = health.time_write(|| self.commit_group(group, may_prune)) {
                        return self.inbox.push_failure(error);
                    }
                    unlinked_height =
                        unlinked_height.or_else(|| find_unlinked_height(&reader, previous_height));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            // Otherwise one block that no node has would hide all earlier ones for ever.
            if reader.find_unlinked_height().is_none()
                || !health.is_active()
                || self.pruner.may_peers_prune()
            {
                link_wait_start = Instant::now();
            } else if link_wait_start.elapsed() > LINK_TIMEOUT
                && let Err(error) = health.time_write(|| self.store.forget_snapshots())
            {
                return self.inbox.push_failure(error);
            }
            if let Err(error) = self.check_skipped_blocks(&reader) {
                return self.inbox.push_failure(error);
            }
            if space_check_at <= Instant::now() {
                space_check_at = Instant::now() + SPACE_CHECK_INTERVAL;
                health.measure_disk_space(&self.data_directory);
            }
            if gap_check_at <= Instant::now() {
                gap_check_at = Instant::now() + GAP_CHECK_INTERVAL;
                self.metrics.missing_blocks.set(reader.count_missing_blocks());
                let now = clock.read_time().monotonic;
                let gaps = reader.list_gaps();
                has_gap = !gaps.is_empty();
                if has_gap {
                    health.measure_disk_space(&self.data_directory);
                }
                let disk = health.get_disk();
                let is_half_full = disk.available_bytes < disk.capacity_bytes / 2;
                let gaps =
                    self.pruner.limit_backfill(gaps, reader.get_greatest_height(), is_half_full);
                // Only its child shows whether the last block before a snapshot is of an abandoned branch.
                unlinked_height.take_if(|height| !lacks_child(&reader, *height));
                let is_link_due = gaps.is_empty() || now.0.as_secs().is_multiple_of(LINK_PERIOD_S);
                let child = unlinked_height.filter(|_| is_link_due).map(Height::next);
                let link = child.map(|child| child..=child);
                if let Some(heights) = link.or_else(|| gap_selector.select_heights(now, &gaps)) {
                    self.inbox.push_event(Event::BlocksMissing { heights });
                }
            }
        }
    }

    /// Fails with [`NodeError::RestartRequired`] once the log of an archive has the blocks that its
    /// snapshot has skipped.
    fn check_skipped_blocks(&mut self, reader: &StoreReader) -> Result<(), NodeError> {
        let Some(height) = self.health.get_imported_height() else { return Ok(()) };
        let base = match self.complete_index_height {
            Some(base) => base,
            None => *self.complete_index_height.insert(self.state.find_complete_index_height()?),
        };
        if reader.get_contiguous_height(base) >= height {
            return Err(NodeError::RestartRequired { height });
        }
        Ok(())
    }

    fn commit_group(&mut self, group: Vec<Write>, may_prune: bool) -> Result<(), StorageError> {
        self.metrics.storage_queue_length.dec_by(group.len() as u64);
        group.iter().try_for_each(|write| self.append_write(write))?;
        if group.iter().all(|write| matches!(write, Write::Descendant(_))) {
            return Ok(());
        }
        let start = Instant::now();
        self.store.sync()?;
        self.metrics.fsync_seconds.observe(start.elapsed().as_secs_f64());

        // A vote waits for `Persisted`, so it precedes the publications.
        for write in &group {
            if let &Write::Persist { sequence, .. } = write {
                self.inbox.push_event(Event::Persisted { sequence });
            }
        }
        // The gap must be visible before a block of the epoch is.
        self.pruner.follow_epoch(&mut self.store)?;
        self.supply_next_block(&group)?;
        for write in group {
            match write {
                Write::Publication(publication, timing) => self.publish_block(*publication, timing),
                Write::Snapshot(writer) => self.push_checkpoint_job(CheckpointJob::Writer(writer)),
                Write::Archived(statement) if may_prune => {
                    self.pruner.record_archived_height(
                        &mut self.store,
                        statement,
                        Instant::now(),
                    )?;
                }
                Write::Persist { .. }
                | Write::Archived(_)
                | Write::Block(_)
                | Write::Descendant(_)
                | Write::Epoch(_)
                | Write::Repair { .. }
                | Write::Evidence(_) => {}
            }
        }
        Ok(())
    }

    /// Passes the block after the publications of `group` to the protocol if the log holds it already.
    /// A start applies the log only up to its first gap, and no peer may have the later blocks.
    fn supply_next_block(&self, group: &[Write]) -> Result<(), StorageError> {
        let last_height = group.iter().rev().find_map(|write| match write {
            Write::Publication(publication, _) => Some(publication.finalized.block.header().height),
            _ => None,
        });
        if let Some(height) = last_height
            && let Some(next) =
                ignore_corruption(self.store.create_reader().read_finalized(height.next()))?
        {
            let message = Message::FinalizedBlocks(vec![next]);
            self.inbox.push_event(Event::MessageReceived { sender: self.node, message });
        }
        Ok(())
    }

    fn append_write(&mut self, write: &Write) -> Result<(), StorageError> {
        match write {
            Write::Persist { blocks, record, .. } => {
                blocks.iter().try_for_each(|block| self.store.append_block(block))?;
                self.store.append_safety_record(record)
            }
            Write::Epoch(epoch) => epoch.store_epoch(),
            Write::Block(block) | Write::Descendant(block) => self.store.append_block(block),
            Write::Publication(publication, _) => {
                self.store.append_finalized(&publication.finalized)
            }
            Write::Repair { blocks, .. } => {
                blocks.iter().try_for_each(|finalized| self.store.append_finalized(finalized))
            }
            Write::Snapshot(writer) => {
                self.health.set_imported_height(writer.get_imported_height());
                self.record_snapshot(writer.get_height())
            }
            Write::Archived(_) => Ok(()),
            Write::Evidence(evidence) => self.store.append_evidence(evidence),
        }
    }

    /// An archive loads a snapshot only if no node has its next block. The others have then pruned that
    /// on this archive's own statement, so its blocks are of their branch, unless it was
    /// restored from a backup of an abandoned one.
    fn record_snapshot(&mut self, height: Height) -> Result<(), StorageError> {
        if self.node.role == Role::Archive { Ok(()) } else { self.store.record_snapshot(height) }
    }

    fn publish_block(&self, publication: Publication, timing: Option<BlockTiming>) {
        let event = publication.create_event();
        let Publication { finalized, tree, view, entries } = publication;
        let header = finalized.block.header();
        let height = header.height;
        self.metrics.finalized_trades.inc_by(header.trade_count.into());
        if let Some(BlockTiming { sealed_unix_us, finalized_unix_us, .. }) = timing {
            let duration = Duration::from_micros(finalized_unix_us.saturating_sub(sealed_unix_us));
            self.metrics.seal_to_final_seconds.observe(duration.as_secs_f64());
        }
        tracing::debug!(%height, slot = %header.slot, header.trade_count, "finalized");
        let job = CheckpointJob::Block(view.clone(), finalized.proof.clone(), entries);
        let timing =
            timing.map(|timing| BlockTiming { published_unix_us: read_unix_us(), ..timing });
        self.api.publish_block(finalized, tree, view, timing);
        self.inbox.push_event(event);
        self.push_checkpoint_job(job);
    }

    /// The job is discarded if the checkpoint thread has failed, which stops the node.
    fn push_checkpoint_job(&self, job: CheckpointJob) {
        let _ = self.checkpoint_jobs.send(job);
    }
}

/// Returns the last height of the stored range that starts at `base`, if a gap follows it.
fn find_unlinked_height(reader: &StoreReader, base: Height) -> Option<Height> {
    let height = reader.get_contiguous_height(base);
    (height < reader.get_greatest_height()).then_some(height)
}

/// Returns whether the block at `height` is stored, and the next one is not.
fn lacks_child(reader: &StoreReader, height: Height) -> bool {
    height > Height(0) && reader.get_contiguous_height(Height(height.0 - 1)) == height
}
