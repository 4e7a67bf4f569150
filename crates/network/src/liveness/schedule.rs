//! Decides when a session sends a probe, and when its control lane is dead. It has no I/O or clock.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Lane, Lanes};

/// How long an acknowledgement waits for a frame whose packet it can share. It exceeds the
/// heartbeat interval.
const ACK_DELAY_TICKS: u32 = 4;
/// How long no byte may arrive while a control frame is unacknowledged.
const ANSWER_TIMEOUT_TICKS: u32 = 14;
/// The same for an acceptor whose peer is silent on every lane. That peer is either paused, or will
/// itself replace the session once it has sent a frame.
const SILENT_DIALLER_TIMEOUT_TICKS: u32 = 60;
/// How long an announcement waits for a control frame whose packet it can share.
const ANNOUNCEMENT_DELAY_TICKS: u32 = 3;
/// The same, while bytes arrive on the lane, which can then be dead in one direction only.
const MAX_ANNOUNCEMENT_DELAY_TICKS: u32 = 20;
pub(super) const DATA_LANES: [Lane; 2] = [Lane::Stream, Lane::Bulk];

/// A message of the control lane that the handler does not get.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Probe {
    /// The number of control frames and announcements that have arrived.
    received_count: u64,
    /// Announces the bytes that have been written to each of `DATA_LANES`.
    pub(super) written_bytes: Option<[u64; 2]>,
    /// A number that the peer returns at once as `pong`.
    ping: Option<u64>,
    pub(super) pong: Option<u64>,
}

#[derive(Default)]
pub(super) struct Sample {
    pub read_bytes: Lanes<u64>,
    /// By index in `DATA_LANES`.
    pub written_bytes: [u64; 2],
    pub is_control_blocked: bool,
}

#[derive(Default)]
pub(super) struct Schedule {
    is_inbound: bool,
    /// At the previous tick.
    read_bytes: Lanes<u64>,
    /// Since the previous tick.
    has_received_probe: bool,
    received_count: u64,
    /// For how long the peer has been owed an acknowledgement.
    ack_delay_ticks: Option<u32>,
    sent_count: u64,
    acknowledged_count: u64,
    unanswered_ticks: u32,
    data_lanes: [DataLane; 2],
    ping_count: u64,
    due_ping: Option<u64>,
    due_pong: Option<u64>,
}

#[derive(Default)]
struct DataLane {
    announced_bytes: u64,
    unannounced_ticks: u32,
    silent_ticks: u32,
}

impl Schedule {
    pub fn new(is_inbound: bool) -> Self {
        Self { is_inbound, ..Self::default() }
    }

    pub fn advance_tick(&mut self, sample: &Sample) {
        let has_progress = Lanes::from_fn(|lane| sample.read_bytes[lane] != self.read_bytes[lane]);
        self.read_bytes = sample.read_bytes;
        // The peer also needs bytes from this node while its frame arrives slowly or is not read.
        let has_received_probe = std::mem::take(&mut self.has_received_probe);
        if sample.is_control_blocked || (has_progress.control && !has_received_probe) {
            self.ack_delay_ticks.get_or_insert(0);
        }
        self.ack_delay_ticks = self.ack_delay_ticks.map(|count| count.saturating_add(1));
        let is_answered = self.acknowledged_count >= self.sent_count
            || has_progress.control
            || sample.is_control_blocked;
        self.unanswered_ticks = if is_answered { 0 } else { self.unanswered_ticks + 1 };
        for (index, lane) in self.data_lanes.iter_mut().enumerate() {
            if sample.written_bytes[index] > lane.announced_bytes {
                lane.unannounced_ticks = lane.unannounced_ticks.saturating_add(1);
            }
            lane.silent_ticks = match has_progress[DATA_LANES[index]] {
                true => 0,
                false => lane.silent_ticks.saturating_add(1),
            };
        }
    }

    pub fn record_frame(&mut self) {
        self.received_count += 1;
        self.ack_delay_ticks.get_or_insert(0);
    }

    pub fn record_probe(&mut self, probe: &Probe) {
        self.has_received_probe = true;
        self.acknowledged_count = probe.received_count;
        self.due_pong = probe.ping.or(self.due_pong);
        if probe.written_bytes.is_some() {
            self.record_frame();
        }
    }

    /// Returns the number of the ping.
    pub fn request_ping(&mut self) -> u64 {
        self.ping_count += 1;
        *self.due_ping.insert(self.ping_count)
    }

    pub fn is_answer_overdue(&self) -> bool {
        let is_silent = self.data_lanes.iter().all(|lane| lane.silent_ticks > 0);
        let timeout_ticks = match self.is_inbound && is_silent {
            true => SILENT_DIALLER_TIMEOUT_TICKS,
            false => ANSWER_TIMEOUT_TICKS,
        };
        self.unanswered_ticks >= timeout_ticks
    }

    pub fn is_probe_due(&self) -> bool {
        self.ack_delay_ticks >= Some(ACK_DELAY_TICKS)
            || self.due_ping.or(self.due_pong).is_some()
            || self.is_announcement_due()
    }

    fn is_announcement_due(&self) -> bool {
        self.data_lanes.iter().any(|lane| {
            lane.unannounced_ticks.min(lane.silent_ticks) >= ANNOUNCEMENT_DELAY_TICKS
                || lane.unannounced_ticks >= MAX_ANNOUNCEMENT_DELAY_TICKS
        })
    }

    pub fn prepare_write(&mut self, sample: &Sample, frame_count: usize) -> Option<Probe> {
        // An announcement needs an acknowledgement, so one in each of those would never end.
        let has_announcement = match frame_count {
            0 => self.is_announcement_due(),
            _ => self.data_lanes.iter().any(|lane| lane.unannounced_ticks > 0),
        };
        let has_ack = frame_count > 0 && self.ack_delay_ticks.is_some();
        self.sent_count += frame_count as u64 + u64::from(has_announcement);
        if !(has_announcement || has_ack || self.is_probe_due()) {
            return None;
        }
        self.ack_delay_ticks = None;
        if has_announcement {
            for (lane, written_bytes) in self.data_lanes.iter_mut().zip(sample.written_bytes) {
                lane.announced_bytes = written_bytes;
                lane.unannounced_ticks = 0;
            }
        }
        Some(Probe {
            received_count: self.received_count,
            written_bytes: has_announcement.then_some(sample.written_bytes),
            ping: self.due_ping.take(),
            pong: self.due_pong.take(),
        })
    }
}
