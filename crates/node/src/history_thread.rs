//! The thread that runs the [`History`] state machine. It reads the log and verifies the blocks that
//! peers send, so that neither delays a vote. The storage thread performs its writes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use hinterland_consensus::{Event, SyncedBlock, select_verified_blocks};
use hinterland_history::{BlockMap, Fork, History, HistoryAction, Observation, Retention};
use hinterland_ledger::LedgerView;
use hinterland_storage::{StorageError, Store, StoreReader};
use hinterland_types::{
    ArchivedHeights, BlockRef, BranchProof, Chain, Directory, EpochRegistry, FinalityProof,
    ForkProof, Height, LostBlocks, NodeId, clock,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::NodeError;
use crate::disk_meter::DiskMeter;
use crate::health::{HistoryHealth, LocalHealth};
use crate::history::ignore_unreadable;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::storage::{Write, WriteQueue};

/// It paces the backfill: one answer of about 4 MiB per interval.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The interval while the node has nothing to fetch and gets no input.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What the thread needs of the latest published state.
pub(crate) struct FinalState {
    block: BlockRef,
    lost_blocks: Vec<LostBlocks>,
}

impl FinalState {
    pub fn new(view: &LedgerView) -> Self {
        Self { block: view.block(), lost_blocks: view.lost_blocks().to_vec() }
    }
}

pub(crate) enum HistoryInput {
    Published(FinalState),
    /// The log holds the block at this height, which follows the published one. A start applies the log
    /// only up to its first gap, and no peer may have the later blocks.
    NextBlockStored(Height),
    Statement {
        archive: NodeId,
        heights: ArchivedHeights,
        received_at: Instant,
    },
    /// The permit keeps the next answer out of the queues until this one is durable.
    Answer {
        blocks: Vec<Arc<SyncedBlock>>,
        directory: Arc<Directory>,
        permit: OwnedSemaphorePermit,
    },
    /// The blocks of an answer are durable and linked.
    Repaired,
    Stop,
}

/// Stops the thread when it is dropped. The queue never closes by itself, because this thread and the
/// storage thread hold each other's.
pub(crate) struct HistoryGuard(pub HistoryQueue);

impl Drop for HistoryGuard {
    fn drop(&mut self) {
        self.0.push_input(HistoryInput::Stop);
    }
}

/// An input is discarded if the thread has failed, which stops the node.
#[derive(Clone)]
pub(crate) struct HistoryQueue {
    sender: mpsc::Sender<HistoryInput>,
    answer_permits: Arc<Semaphore>,
}

impl HistoryQueue {
    pub fn new() -> (Self, Receiver<HistoryInput>) {
        let (sender, receiver) = mpsc::channel();
        (Self { sender, answer_permits: Semaphore::new(1).into() }, receiver)
    }

    pub fn push_input(&self, input: HistoryInput) {
        let _ = self.sender.send(input);
    }

    pub fn push_statement(&self, archive: NodeId, heights: ArchivedHeights) {
        let received_at = Instant::now();
        self.push_input(HistoryInput::Statement { archive, heights, received_at });
    }

    /// Discards `blocks` while an earlier answer is being verified or stored.
    pub fn push_answer(&self, blocks: Vec<Arc<SyncedBlock>>, directory: Arc<Directory>) {
        if let Ok(permit) = self.answer_permits.clone().try_acquire_owned() {
            self.push_input(HistoryInput::Answer { blocks, directory, permit });
        }
    }
}

/// Marks the blocks that an earlier run has pruned, so that they are not fetched again.
pub(crate) fn restore_pruned_height(
    store: &mut Store,
    retention: &Retention,
    chain: &Chain,
) -> Result<(), StorageError> {
    if retention.select_archives(chain).is_none() {
        return store.reset_pruned_height();
    }
    let blocks = store.create_reader().get_block_map();
    let expired_height = retention.get_expired_height(blocks.get_greatest_height());
    let absent_height = expired_height.min(Height(blocks.get_least_height().0.saturating_sub(1)));
    match store.get_stored_pruned_height() {
        // These blocks may never have been fetched, so they are missing until the archives state them.
        None if absent_height > Height(0) => store.set_estimated_pruned_height(absent_height),
        stored_height => store.store_pruned_height(stored_height.unwrap_or_default())?,
    }
    Ok(())
}

pub(crate) struct HistoryThread {
    pub history: History,
    pub final_state: FinalState,
    pub log: StoreReader,
    pub epochs: EpochRegistry,
    pub covered_height: Arc<AtomicU64>,
    pub disk_meter: DiskMeter,
    pub started_at: Instant,
    /// Whether a [`Write::Repair`] is queued. A poll would then report the gap that it is closing.
    pub is_repairing: bool,
    pub writes: WriteQueue,
    pub health: Arc<LocalHealth>,
    pub inbox: Inbox,
    pub metrics: Arc<Metrics>,
}

impl HistoryThread {
    /// Returns at [`HistoryInput::Stop`], or at the first error, which stops the node.
    pub fn run_history(mut self, inputs: Receiver<HistoryInput>) {
        self.run_polls(&inputs).unwrap_or_else(|error| self.inbox.push_failure(error));
    }

    fn run_polls(&mut self, inputs: &Receiver<HistoryInput>) -> Result<(), NodeError> {
        self.log.set_lost_blocks(&self.final_state.lost_blocks);
        let mut poll_at = Instant::now();
        let mut wake_at = poll_at;
        loop {
            match inputs.recv_timeout(wake_at.saturating_duration_since(Instant::now())) {
                Ok(HistoryInput::Stop) => break,
                Ok(input) => {
                    self.handle_input(input)?;
                    wake_at = poll_at;
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            if self.is_repairing {
                wake_at = Instant::now() + IDLE_POLL_INTERVAL;
                continue;
            }
            if Instant::now() < poll_at {
                continue;
            }
            poll_at = Instant::now() + POLL_INTERVAL;
            let actions = self.poll_actions()?;
            wake_at =
                if actions.is_empty() { Instant::now() + IDLE_POLL_INTERVAL } else { poll_at };
            for action in actions {
                match action {
                    HistoryAction::Fetch(heights) => {
                        self.inbox.push_event(Event::BlocksMissing { heights })
                    }
                    HistoryAction::Link(link) => self.writes.push_write(Write::Link(link)),
                    HistoryAction::Prune(height) => self.writes.push_write(Write::Prune(height)),
                    HistoryAction::Unprune => self.writes.push_write(Write::Unprune),
                    HistoryAction::Defer(height) => self.log.set_deferred_height(height),
                }
            }
        }
        Ok(())
    }

    fn handle_input(&mut self, input: HistoryInput) -> Result<(), NodeError> {
        match input {
            HistoryInput::Published(final_state) => {
                if final_state.lost_blocks != self.final_state.lost_blocks {
                    self.log.set_lost_blocks(&final_state.lost_blocks);
                }
                self.final_state = final_state;
            }
            HistoryInput::NextBlockStored(height) => {
                if let Some(finalized) = ignore_unreadable(self.log.read_finalized(height))? {
                    self.inbox
                        .push_event(Event::NextBlockRead(SyncedBlock::from(&finalized).into()));
                }
            }
            HistoryInput::Statement { archive, heights, received_at } => {
                let received_at = clock::Instant(received_at.duration_since(self.started_at));
                self.history.record_statement(archive, heights, received_at);
            }
            HistoryInput::Repaired => self.is_repairing = false,
            HistoryInput::Stop => {}
            HistoryInput::Answer { blocks, directory, permit } => {
                let blocks = select_verified_blocks(&self.epochs.get_chain(), &directory, &blocks);
                let map = self.log.get_block_map();
                let proofs = Vec::from_iter(blocks.iter().map(|block| block.proof.clone()));
                let repair = self
                    .run_step(&map, |history, view| history.select_repair(view, blocks))
                    .or_else(|fork| self.report_fork(fork, proofs).map(|()| None))?;
                if let Some(repair) = repair {
                    self.is_repairing = true;
                    self.writes.push_write(Write::Repair { repair, _permit: permit });
                }
            }
        }
        Ok(())
    }

    fn poll_actions(&mut self) -> Result<Vec<HistoryAction>, NodeError> {
        let blocks = self.log.get_block_map();
        let actions = self
            .run_step(&blocks, History::poll_actions)
            .or_else(|fork| self.report_fork(fork, Vec::new()).map(|()| Vec::new()))?;
        let missing_block_count = blocks.count_missing_blocks();
        let is_backfill_paused = self.history.is_backfill_paused();
        if is_backfill_paused && !self.health.get_history().is_backfill_paused {
            tracing::warn!(
                missing_block_count,
                "data_directory has no space for the missing blocks"
            );
        }
        let holds_lost_blocks = self.history.holds_lost_blocks();
        self.health.set_history(HistoryHealth {
            missing_block_count,
            is_backfill_paused,
            holds_lost_blocks,
            has_shared_store: self.history.has_shared_store(),
        });
        self.metrics.missing_blocks.set(missing_block_count);
        self.metrics.backfill_paused.set(is_backfill_paused.into());
        Ok(actions)
    }

    /// Halts the protocol if the keys of the current epoch have signed both the stored block at `height`
    /// and a conflicting child, which is stored or among `fetched_proofs`. Fails otherwise.
    fn report_fork(
        &self,
        Fork { height }: Fork,
        fetched_proofs: Vec<FinalityProof>,
    ) -> Result<(), NodeError> {
        let read_proof = |height| self.log.read_proof(height).ok().flatten();
        let child = fetched_proofs.into_iter().find(|proof| proof.header().height == height.next());
        let proofs = read_proof(height).zip(child.or_else(|| read_proof(height.next())));
        let proof =
            proofs.map(|proofs| ForkProof(<[_; 2]>::from(proofs).map(BranchProof::Finality)));
        let proof = proof.filter(|proof| proof.verify(&self.epochs.get_chain()));
        self.inbox
            .push_event(Event::ForkProofRead(proof.ok_or(NodeError::Fork { height })?.into()));
        Ok(())
    }

    /// Calls `step` with the current observation.
    fn run_step<T>(
        &mut self,
        blocks: &BlockMap,
        step: impl FnOnce(&mut History, &Observation) -> Result<T, Fork>,
    ) -> Result<T, Fork> {
        let disk = self.disk_meter.measure_budget();
        self.health.set_disk_space(disk, disk.capacity_bytes);
        let observation = Observation {
            now: clock::Instant(self.started_at.elapsed()),
            chain: &self.epochs.get_chain(),
            blocks,
            read_header: &|height| Some(self.log.read_proof(height).ok()??.header().clone()),
            final_block: self.final_state.block,
            lost_blocks: &self.final_state.lost_blocks,
            covered_height: Height(self.covered_height.load(Ordering::Relaxed)),
            disk,
        };
        step(&mut self.history, &observation)
    }
}

#[cfg(test)]
mod tests;
