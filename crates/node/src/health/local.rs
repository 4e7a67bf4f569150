//! What the threads of this node record about its disk, its clock and its keys.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use hinterland_history::DiskBudget;
use hinterland_types::{ForkProof, Timestamp};

use super::SYSTEM_CLOCK;
use super::empty_blocks::EmptyBlocks;
use super::objects::ObjectHealth;
use crate::signing_state::SigningState;

/// A group of writes that takes longer than this counts as blocked.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct LocalHealth {
    clock_correction_ms: AtomicI64,
    signing_state: Mutex<SigningState>,
    /// The latest proof that has halted the node. Its epoch may have ended since.
    fork_proof: Mutex<Option<Arc<ForkProof>>>,
    has_scrubbed: AtomicBool,
    refuses_trades: AtomicBool,
    disk: Mutex<Disk>,
    history: Mutex<HistoryHealth>,
    objects: Mutex<ObjectHealth>,
    empty_blocks: Mutex<EmptyBlocks>,
}

#[derive(Default, Clone, Copy)]
pub(crate) struct HistoryHealth {
    pub missing_block_count: u64,
    /// Whether the disk has no space for some of those blocks.
    pub is_backfill_paused: bool,
    /// Whether pruning waits at a stored block that is declared lost.
    pub holds_lost_blocks: bool,
    /// Whether pruning waits because the archives use one object store.
    pub has_shared_store: bool,
}

#[derive(Default, Clone, Copy)]
pub(crate) struct Disk {
    write_started_at: Option<Instant>,
    pub available_bytes: u64,
    pub capacity_bytes: u64,
    /// `None` until the first measurement.
    pub budget: Option<DiskBudget>,
}

impl Disk {
    /// Returns how long the current group of writes has taken so far.
    pub fn get_write_duration(&self) -> Duration {
        self.write_started_at.map_or(Duration::ZERO, |start| start.elapsed())
    }

    pub fn is_blocked(&self) -> bool {
        self.get_write_duration() > WRITE_TIMEOUT
    }

    /// Returns whether less than 5% of the file system is available.
    pub fn is_nearly_full(&self) -> bool {
        self.available_bytes < self.capacity_bytes / 20
    }
}

impl LocalHealth {
    /// Returns the time that slots follow: the system clock with the current correction.
    pub fn read_time(&self) -> Timestamp {
        let correction_ms = self.clock_correction_ms.load(Ordering::Relaxed);
        Timestamp(SYSTEM_CLOCK.read_time().0.saturating_add_signed(correction_ms))
    }

    pub(super) fn set_clock_correction(&self, correction_ms: i64) {
        self.clock_correction_ms.store(correction_ms, Ordering::Relaxed);
    }

    pub fn set_signing_state(&self, state: SigningState) {
        *self.signing_state.lock().unwrap_or_else(PoisonError::into_inner) = state;
    }

    pub(super) fn get_signing_state(&self) -> SigningState {
        *self.signing_state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_fork_proof(&self, proof: Arc<ForkProof>) {
        *self.fork_proof.lock().unwrap_or_else(PoisonError::into_inner) = Some(proof);
    }

    pub(super) fn get_fork_proof(&self) -> Option<Arc<ForkProof>> {
        self.fork_proof.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Records that the process has read every stored block.
    pub fn record_first_scrub(&self) {
        self.has_scrubbed.store(true, Ordering::Release);
    }

    pub fn has_scrubbed(&self) -> bool {
        self.has_scrubbed.load(Ordering::Acquire)
    }

    pub(super) fn set_trade_refusal(&self, refuses_trades: bool) {
        self.refuses_trades.store(refuses_trades, Ordering::Relaxed);
    }

    /// Returns whether further trades would fill disks that the chain needs.
    pub fn refuses_trades(&self) -> bool {
        self.refuses_trades.load(Ordering::Relaxed)
    }

    pub fn set_history(&self, history: HistoryHealth) {
        *self.history.lock().unwrap_or_else(PoisonError::into_inner) = history;
    }

    pub fn get_history(&self) -> HistoryHealth {
        *self.history.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_objects(&self) -> MutexGuard<'_, ObjectHealth> {
        self.objects.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_empty_blocks(&self) -> MutexGuard<'_, EmptyBlocks> {
        self.empty_blocks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_disk(&self) -> Disk {
        *self.lock_disk()
    }

    /// Runs `write`, and exposes its duration meanwhile.
    pub fn time_write<T>(&self, write: impl FnOnce() -> T) -> T {
        self.lock_disk().write_started_at = Some(Instant::now());
        let result = write();
        self.lock_disk().write_started_at = None;
        result
    }

    pub fn set_disk_space(&self, budget: DiskBudget, capacity_bytes: u64) {
        let mut disk = self.lock_disk();
        (disk.available_bytes, disk.capacity_bytes) = (budget.available_bytes, capacity_bytes);
        disk.budget = Some(budget);
    }

    fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.disk.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
