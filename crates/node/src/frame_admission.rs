//! Admits a large frame only from a peer that the node has asked for one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use hinterland_consensus::Message;
use hinterland_dissemination::{DataMessage, Item};
use hinterland_types::NodeId;

/// Only final blocks, parts of a snapshot and payload indexes are longer.
const MAX_UNREQUESTED_FRAME_BYTES: u32 = 1 << 20;
/// The request that the protocol waits for, and the previous one, whose answer may be late.
const MAX_REQUESTS_PER_PEER: usize = 2;
/// The time within which an answer must start. The protocol repeats a request that gets none.
const REQUEST_LIFETIME: Duration = Duration::from_secs(60);

/// When each peer got its latest requests, newest first.
type RequestTimes = BTreeMap<NodeId, VecDeque<Instant>>;

#[derive(Clone, Default)]
pub(crate) struct FrameAdmission(Arc<Mutex<RequestTimes>>);

impl FrameAdmission {
    /// Allows each of `recipients` one large frame, if the answer to `message` can be one.
    pub fn record_message(&self, recipients: &[NodeId], message: &Message) {
        let has_large_answer = matches!(
            message,
            Message::SyncRequest { .. }
                | Message::SnapshotRequest(_)
                | Message::Data(DataMessage::Request(Item::PayloadIndex(_)))
        );
        for &peer in recipients.iter().filter(|_| has_large_answer) {
            let mut request_times = self.lock_request_times();
            let times = request_times.entry(peer).or_default();
            times.push_front(Instant::now());
            times.truncate(MAX_REQUESTS_PER_PEER);
        }
    }

    pub fn admit_frame(&self, peer: NodeId, length: u32) -> bool {
        length <= MAX_UNREQUESTED_FRAME_BYTES
            || self.lock_request_times().get_mut(&peer).is_some_and(|times| {
                times.retain(|time| time.elapsed() < REQUEST_LIFETIME);
                times.pop_back().is_some()
            })
    }

    fn lock_request_times(&self) -> MutexGuard<'_, RequestTimes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
