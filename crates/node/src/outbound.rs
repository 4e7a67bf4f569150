//! Sends messages to peers.

use std::sync::Arc;

use hinterland_consensus::{MAX_BULK_MESSAGE_BYTES, MAX_CONTROL_MESSAGE_BYTES, Message};
use hinterland_dissemination::{MAX_CHUNK_BYTES, TrafficClass};
use hinterland_network::{Bytes, Lane, LaneLimits, Lanes, Network};
use hinterland_types::{NodeId, encode};

use crate::metrics::Metrics;

const MIB: u32 = 1024 * 1024;

pub(crate) const LANE_LIMITS: Lanes<LaneLimits> = Lanes {
    control: LaneLimits {
        max_frame_bytes: MAX_CONTROL_MESSAGE_BYTES as u32,
        send_queue_bytes: MIB,
        receive_window_bytes: MAX_CONTROL_MESSAGE_BYTES as u32,
    },
    stream: LaneLimits {
        max_frame_bytes: MAX_CHUNK_BYTES as u32 + 1_024,
        send_queue_bytes: 8 * MIB,
        receive_window_bytes: MIB / 4,
    },
    bulk: LaneLimits {
        max_frame_bytes: MAX_BULK_MESSAGE_BYTES as u32,
        send_queue_bytes: MAX_BULK_MESSAGE_BYTES as u32 + 32 * MIB,
        receive_window_bytes: 4 * MIB,
    },
};

/// Returns the lane of `message`, and its flow there.
pub(crate) fn get_route(message: &Message) -> (Lane, u16) {
    match message.get_class() {
        TrafficClass::Control => (Lane::Control, 0),
        TrafficClass::Stream(producer) => (Lane::Stream, producer.0),
        TrafficClass::Bulk => (Lane::Bulk, 0),
    }
}

#[derive(Clone)]
pub(crate) struct MessageSender {
    pub network: Arc<Network>,
    pub metrics: Arc<Metrics>,
}

impl MessageSender {
    /// Encodes `message` once, and shares the bytes among the queues of `recipients`.
    pub fn send_message(&self, recipients: &[NodeId], message: &Message) {
        let frame = Bytes::from(encode(message));
        self.send_frame(recipients, get_route(message), frame.clone());
        if message.has_bulk_copy() {
            self.send_frame(recipients, (Lane::Bulk, 0), frame);
        }
    }

    pub fn send_frame(&self, recipients: &[NodeId], (lane, flow): (Lane, u16), frame: Bytes) {
        for &recipient in recipients {
            if self.network.send_flow_frame(recipient, lane, flow, frame.clone()) {
                self.metrics.sent_bytes[lane].inc_by(frame.len() as u64);
            }
        }
    }
}
