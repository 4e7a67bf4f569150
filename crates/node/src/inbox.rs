//! The queues of the protocol thread, and the decoding of peers' frames into them.

use std::sync::Arc;

use hinterland_consensus::{Event, Message};
use hinterland_network::{Credit, Handler, Lane};
use hinterland_types::{EpochProof, NodeId};
use tokio::sync::{Semaphore, mpsc};

use crate::NodeError;
use crate::frame_admission::FrameAdmission;
use crate::health::{Heartbeat, PeerEvent};
use crate::metrics::Metrics;
use crate::outbound::get_route;
use crate::reference_relay::ReceivedReferences;

pub(crate) enum Input {
    /// The credit is returned to the sending peer once the event is handled.
    Event(Event, Option<Credit>),
    /// Stops the node.
    Failure(Box<NodeError>),
}

/// The receiving ends. Chunks have their own queue, so that no vote or heartbeat waits behind them.
pub(crate) struct Inputs {
    pub events: mpsc::UnboundedReceiver<Input>,
    pub chunks: mpsc::Receiver<(Event, Credit)>,
}

/// The sending ends of the queues. Each peer's share is bounded by its receive windows, and every
/// other event answers an action of the protocol.
#[derive(Clone)]
pub(crate) struct Inbox {
    events: mpsc::UnboundedSender<Input>,
    chunks: mpsc::Sender<(Event, Credit)>,
}

impl Inbox {
    pub fn new() -> (Self, Inputs) {
        let (events, event_receiver) = mpsc::unbounded_channel();
        let (chunks, chunk_receiver) = mpsc::channel(Semaphore::MAX_PERMITS);
        (Self { events, chunks }, Inputs { events: event_receiver, chunks: chunk_receiver })
    }

    pub fn push_event(&self, event: Event) {
        self.push_input(Input::Event(event, None));
    }

    pub fn push_epoch_proofs(&self, proofs: &[Arc<EpochProof>]) {
        proofs.iter().for_each(|proof| self.push_event(Event::EpochProofFetched(proof.clone())));
    }

    pub fn push_failure(&self, error: impl Into<NodeError>) {
        self.push_input(Input::Failure(Box::new(error.into())));
    }

    /// The input is discarded if the node is stopping.
    fn push_input(&self, input: Input) {
        let _ = self.events.send(input);
    }
}

#[derive(Debug, thiserror::Error)]
enum FrameError {
    #[error("the frame does not decode: {0}")]
    Malformed(#[from] std::io::Error),
    #[error("the message does not belong on lane {lane:?}")]
    WrongLane { lane: Lane },
}

pub(crate) struct PeerHandler {
    pub inbox: Inbox,
    /// The queue of the health monitor. An event is discarded if the node is stopping.
    pub monitor: mpsc::UnboundedSender<(NodeId, PeerEvent)>,
    pub metrics: Arc<Metrics>,
    pub admission: FrameAdmission,
    pub references: ReceivedReferences,
}

impl Handler for PeerHandler {
    fn handle_connection(&self, peer: NodeId, credit: Credit) {
        self.metrics.connected_peers.inc();
        let _ = self.monitor.send((peer, PeerEvent::Connected));
        self.inbox.push_input(Input::Event(Event::PeerConnected(peer), Some(credit)));
    }

    fn admit_frame(&self, sender: NodeId, length: u32) -> bool {
        let is_admitted = self.admission.admit_frame(sender, length);
        if !is_admitted {
            self.metrics.dropped_messages.inc();
            tracing::debug!(%sender, length, "dropped an unrequested frame");
        }
        is_admitted
    }

    fn handle_frame(&self, sender: NodeId, lane: Lane, frame: Vec<u8>, credit: Credit) {
        self.metrics.received_bytes[lane].inc_by(frame.len() as u64);
        if let Some(heartbeat) = Heartbeat::decode_frame(lane, &frame) {
            let _ = self.monitor.send((sender, PeerEvent::Heartbeat(heartbeat, credit)));
            return;
        }
        if self.references.accept_frame(sender, lane, &frame) {
            return;
        }
        match decode_message(lane, &frame) {
            Ok(message) => {
                let event = Event::MessageReceived { sender, message };
                if lane == Lane::Stream {
                    let _ = self.inbox.chunks.try_send((event, credit));
                } else {
                    self.inbox.push_input(Input::Event(event, Some(credit)));
                }
            }
            Err(error) => {
                self.metrics.dropped_messages.inc();
                tracing::debug!(%sender, %error, "dropped a message");
            }
        }
    }

    fn handle_epoch_proofs(&self, proofs: &[Arc<EpochProof>]) {
        self.inbox.push_epoch_proofs(proofs);
    }

    fn handle_disconnection(&self, peer: NodeId) {
        self.metrics.connected_peers.dec();
        self.metrics.disconnections.inc();
        let _ = self.monitor.send((peer, PeerEvent::Disconnected));
        self.inbox.push_event(Event::PeerDisconnected(peer));
    }
}

/// Verifies no signature, so a frame costs time only in proportion to its length.
fn decode_message(lane: Lane, frame: &[u8]) -> Result<Message, FrameError> {
    let message = borsh::from_slice(frame)?;
    if get_route(&message).0 != lane && !(lane == Lane::Bulk && message.has_bulk_copy()) {
        return Err(FrameError::WrongLane { lane });
    }
    Ok(message)
}

#[cfg(test)]
mod tests;
