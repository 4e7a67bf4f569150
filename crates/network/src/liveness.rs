//! Detects a connection that the kernel believes alive and that delivers nothing.
//!
//! The control lane is dead if a frame is unacknowledged and no byte arrives. For the other lanes, the
//! sender announces on the control lane how much it has written. Such a lane is dead if those bytes
//! do not arrive while pings show that the link is not congested. An idle session sends nothing.
//!
//! Time is counted in steps of the observing task, so that a node's own pause counts as one step.
//! See `journal/data-path/dead-lanes.md`.

mod schedule;
#[cfg(test)]
mod tests;

use std::future::pending;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

pub(crate) use self::schedule::Probe;
use self::schedule::{DATA_LANES, Sample, Schedule};
use crate::counted_socket::ByteCounts;
use crate::{Lane, Lanes};

/// A tick lasts this plus one network delay.
const BASE_TICK_DURATION: Duration = Duration::from_millis(450);
/// A round trip of over this plus two network delays shows a queue or a retransmission.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(50);
/// The number of consecutive fast round trips during which a lane must deliver nothing.
const STALL_PING_COUNT: u32 = 25;
const PINGS_PER_TICK: u32 = 5;

/// The state that the tasks of one session share.
pub(crate) struct Liveness {
    network_delay: Duration,
    lanes: Lanes<LaneProgress>,
    schedule: Mutex<Schedule>,
    probe_due: Notify,
    latest_pong: watch::Sender<u64>,
}

struct LaneProgress {
    counts: Arc<ByteCounts>,
    /// Whether the reader waits for the handler, and so reads nothing.
    is_blocked: AtomicBool,
    announced_bytes: watch::Sender<u64>,
}

impl Liveness {
    pub fn new(counts: Lanes<Arc<ByteCounts>>, network_delay: Duration, is_inbound: bool) -> Self {
        let lanes = Lanes::from_fn(|lane| LaneProgress {
            counts: counts[lane].clone(),
            is_blocked: AtomicBool::new(false),
            announced_bytes: watch::Sender::new(0),
        });
        Self {
            network_delay,
            lanes,
            schedule: Mutex::new(Schedule::new(is_inbound)),
            probe_due: Notify::new(),
            latest_pong: watch::Sender::new(0),
        }
    }

    /// Completes once `lane` is dead. It must run in the task that reads `lane`.
    pub async fn wait_until_dead(&self, lane: Lane) {
        match lane {
            Lane::Control => self.wait_until_unanswered().await,
            Lane::Stream | Lane::Bulk => self.wait_until_stalled(&self.lanes[lane]).await,
        }
    }

    async fn wait_until_unanswered(&self) {
        while !self.lock_schedule().is_answer_overdue() {
            sleep(self.get_tick_duration()).await;
            self.update_schedule(|schedule| schedule.advance_tick(&self.read_sample()));
        }
    }

    async fn wait_until_stalled(&self, progress: &LaneProgress) {
        let mut announced_bytes = progress.announced_bytes.subscribe();
        'observation: loop {
            let _ = announced_bytes.wait_for(|&count| count > progress.counts.count_read()).await;
            let read_bytes = progress.counts.count_read();
            let is_stalled =
                || progress.counts.count_read() == read_bytes && !progress.is_blocked.load(Relaxed);
            sleep(self.get_tick_duration()).await;
            for _ in 0..STALL_PING_COUNT {
                let interval = sleep(self.get_tick_duration() / PINGS_PER_TICK);
                if !is_stalled() || self.is_link_congested().await {
                    continue 'observation;
                }
                interval.await;
            }
            if is_stalled() {
                return;
            }
        }
    }

    /// Measures one round trip on the control lane.
    async fn is_link_congested(&self) -> bool {
        let start = Instant::now();
        let ping = self.update_schedule(Schedule::request_ping);
        let _ = self.latest_pong.subscribe().wait_for(|&pong| pong >= ping).await;
        start.elapsed() > ROUND_TRIP_TOLERANCE + 2 * self.network_delay
    }

    /// Completes when the writer of `lane` must call [`Liveness::prepare_write`] even without frames.
    pub async fn wait_for_probe(&self, lane: Lane) {
        match lane {
            Lane::Control => self.probe_due.notified().await,
            Lane::Stream | Lane::Bulk => pending().await,
        }
    }

    /// Records a write of `frame_count` frames to `lane`, and returns the probe that must follow them.
    pub fn prepare_write(&self, lane: Lane, frame_count: usize) -> Option<Probe> {
        (lane == Lane::Control)
            .then(|| self.lock_schedule().prepare_write(&self.read_sample(), frame_count))?
    }

    /// Records that a whole frame has been read from `lane`.
    pub fn record_frame(&self, lane: Lane) {
        if lane == Lane::Control {
            self.lock_schedule().record_frame();
        }
    }

    pub fn record_probe(&self, probe: &Probe) {
        self.update_schedule(|schedule| schedule.record_probe(probe));
        if let Some(pong) = probe.pong {
            self.latest_pong.send_replace(pong);
        }
        for (lane, &byte_count) in DATA_LANES.into_iter().zip(probe.written_bytes.iter().flatten())
        {
            let progress = &self.lanes[lane];
            if byte_count > progress.counts.count_read() {
                progress.announced_bytes.send_replace(byte_count);
            }
        }
    }

    pub fn set_blocked(&self, lane: Lane, is_blocked: bool) {
        self.lanes[lane].is_blocked.store(is_blocked, Relaxed);
    }

    fn get_tick_duration(&self) -> Duration {
        BASE_TICK_DURATION + self.network_delay
    }

    fn read_sample(&self) -> Sample {
        Sample {
            read_bytes: Lanes::from_fn(|lane| self.lanes[lane].counts.count_read()),
            written_bytes: DATA_LANES.map(|lane| self.lanes[lane].counts.count_written()),
            is_control_blocked: self.lanes.control.is_blocked.load(Relaxed),
        }
    }

    /// Wakes the writer if `update` makes a probe due.
    fn update_schedule<T>(&self, update: impl FnOnce(&mut Schedule) -> T) -> T {
        let mut schedule = self.lock_schedule();
        let result = update(&mut schedule);
        if schedule.is_probe_due() {
            self.probe_due.notify_one();
        }
        result
    }

    fn lock_schedule(&self) -> MutexGuard<'_, Schedule> {
        self.schedule.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
