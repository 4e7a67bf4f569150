//! The bounded queues of frames to one peer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::{Lane, LaneLimits, Lanes};

/// In its turn, a flow takes no further frame beyond this size.
const TURN_BYTES: usize = 8 * 1024;
/// A frame of the stream lane that has waited this long is dropped. Its receiver has asked another
/// peer for it by then.
const MAX_STREAM_FRAME_AGE: Duration = Duration::from_secs(1);

/// A frame that counts against `send_queue_bytes` until it is dropped.
pub(crate) struct QueuedFrame {
    pub header: [u8; 4],
    pub body: Bytes,
    flow: u16,
    expires_at: Option<Instant>,
    _permit: OwnedSemaphorePermit,
}

/// The frames of one lane of a session.
pub(crate) struct FrameQueue {
    receiver: mpsc::UnboundedReceiver<QueuedFrame>,
    flows: BTreeMap<u16, VecDeque<QueuedFrame>>,
}

impl FrameQueue {
    /// Waits for frames, and appends one turn of each flow to `frames`. Returns `false` once the
    /// queue is closed and empty.
    pub async fn take_turns(&mut self, frames: &mut Vec<QueuedFrame>) -> bool {
        while frames.is_empty() {
            let is_empty = self.flows.values().all(VecDeque::is_empty);
            if is_empty || !self.receiver.is_empty() {
                if self.receiver.recv_many(frames, usize::MAX).await == 0 {
                    return false;
                }
                frames
                    .drain(..)
                    .for_each(|frame| self.flows.entry(frame.flow).or_default().push_back(frame));
            }
            for flow in self.flows.values_mut() {
                let mut byte_count = 0;
                while let Some(frame) = flow.pop_front_if(|_| byte_count < TURN_BYTES) {
                    if frame.expires_at.is_none_or(|expires_at| Instant::now() < expires_at) {
                        byte_count += frame.header.len() + frame.body.len();
                        frames.push(frame);
                    }
                }
            }
        }
        true
    }
}

pub(crate) struct Outbox {
    limits: Lanes<LaneLimits>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By lane and flow. It outlives sessions, because their frames may.
    free_bytes: BTreeMap<(Lane, u16), Arc<Semaphore>>,
    session: Option<SessionSenders>,
}

struct SessionSenders {
    frames: Lanes<mpsc::UnboundedSender<QueuedFrame>>,
    _close_on_drop: oneshot::Sender<()>,
}

impl Outbox {
    pub fn new(limits: Lanes<LaneLimits>) -> Self {
        Self { limits, state: Mutex::default() }
    }

    /// Returns the queues of a new session, and a future that completes when they are closed.
    pub fn open_queues(&self) -> (Lanes<FrameQueue>, oneshot::Receiver<()>) {
        let mut senders = Vec::new();
        let queues = Lanes::from_fn(|_| {
            let (sender, receiver) = mpsc::unbounded_channel();
            senders.push(sender);
            FrameQueue { receiver, flows: BTreeMap::new() }
        });
        let (_close_on_drop, closed) = oneshot::channel();
        let frames = Lanes::from_fn(|_| senders.remove(0));
        self.lock_state().session = Some(SessionSenders { frames, _close_on_drop });
        (queues, closed)
    }

    pub fn has_session(&self) -> bool {
        self.lock_state().session.is_some()
    }

    pub fn close_queues(&self) {
        self.lock_state().session = None;
    }

    /// Returns whether `body` was queued. Closes the queues if it exceeds a limit of a lane that must
    /// lose no frame.
    pub fn push_frame(&self, lane: Lane, flow: u16, body: Bytes) -> bool {
        let State { free_bytes, session } = &mut *self.lock_state();
        let Some(senders) = session else { return false };
        let LaneLimits { max_frame_bytes, send_queue_bytes, .. } = self.limits[lane];
        let budget = free_bytes
            .entry((lane, flow))
            .or_insert_with(|| Semaphore::new(send_queue_bytes as usize).into());
        let length = u32::try_from(body.len()).ok().filter(|&length| length <= max_frame_bytes);
        let is_queued = length.is_some_and(|length| {
            let cost = length.saturating_add(size_of::<QueuedFrame>() as u32);
            let Ok(_permit) = budget.clone().try_acquire_many_owned(cost) else { return false };
            let expires_at = (lane == Lane::Stream).then(|| Instant::now() + MAX_STREAM_FRAME_AGE);
            let frame =
                QueuedFrame { header: length.to_le_bytes(), body, flow, expires_at, _permit };
            senders.frames[lane].send(frame).is_ok()
        });
        if !is_queued && lane != Lane::Stream {
            *session = None;
        }
        is_queued
    }

    pub fn count_queued_bytes(&self, lane: Lane) -> usize {
        let state = self.lock_state();
        let budgets = state.free_bytes.range((lane, 0)..=(lane, u16::MAX));
        budgets
            .map(|(_, budget)| {
                self.limits[lane].send_queue_bytes as usize - budget.available_permits()
            })
            .sum()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
