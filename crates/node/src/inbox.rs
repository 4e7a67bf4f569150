//! The queue of the protocol thread, and the decoding of peers' frames into it.

use std::sync::Arc;

use hinterland_api::Api;
use hinterland_consensus::{Event, MAX_STREAM_MESSAGE_BYTES, Message};
use hinterland_network::{Credit, Handler, Lane};
use hinterland_types::{Batch, BatchError, Chain, Directory, MAX_BATCH_BYTES, NodeId};
use tokio::sync::mpsc;

use crate::NodeError;
use crate::metrics::Metrics;
use crate::outbound::get_lane;

/// Bounds the signatures that one frame makes the node verify.
const MAX_BATCHES_FRAME_BYTES: usize = MAX_STREAM_MESSAGE_BYTES + 2 * MAX_BATCH_BYTES;

pub(crate) enum Input {
    /// The credit is returned to the sending peer once the event is handled.
    Event(Event, Option<Credit>),
    /// Stops the node.
    Failure(Box<NodeError>),
}

/// The sending end of the queue. Each peer's share is bounded by its receive windows, and every
/// other event answers an action of the protocol.
#[derive(Clone)]
pub(crate) struct Inbox(mpsc::UnboundedSender<Input>);

impl Inbox {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Input>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    pub fn push_event(&self, event: Event) {
        self.push_input(Input::Event(event, None));
    }

    pub fn push_failure(&self, error: impl Into<NodeError>) {
        self.push_input(Input::Failure(Box::new(error.into())));
    }

    /// The input is discarded if the node is stopping.
    fn push_input(&self, input: Input) {
        let _ = self.0.send(input);
    }
}

#[derive(Debug, thiserror::Error)]
enum FrameError {
    #[error("the frame does not decode: {0}")]
    Malformed(#[from] std::io::Error),
    #[error("the message does not belong on lane {lane:?}")]
    WrongLane { lane: Lane },
    #[error("the message has {length} bytes; the limit of its kind is {limit}")]
    TooLong { length: usize, limit: usize },
    #[error(transparent)]
    InvalidBatch(#[from] BatchError),
}

pub(crate) struct PeerHandler {
    pub chain: Arc<Chain>,
    /// The source of the directory under which forwarded batches are verified.
    pub api: Api,
    pub inbox: Inbox,
    pub metrics: Arc<Metrics>,
}

impl Handler for PeerHandler {
    fn handle_connection(&self, peer: NodeId, credit: Credit) {
        self.metrics.connected_peers.inc();
        self.inbox.push_input(Input::Event(Event::PeerConnected(peer), Some(credit)));
    }

    fn handle_frame(&self, sender: NodeId, lane: Lane, frame: Vec<u8>, credit: Credit) {
        self.metrics.received_bytes[lane].inc_by(frame.len() as u64);
        match decode_message(&self.chain, &self.api.get_directory(), lane, &frame) {
            Ok(message) => {
                let event = Event::MessageReceived { sender, message };
                self.inbox.push_input(Input::Event(event, Some(credit)));
            }
            Err(error) => {
                self.metrics.dropped_messages.inc();
                tracing::debug!(%sender, %error, "dropped a message");
            }
        }
    }

    fn handle_disconnection(&self, peer: NodeId) {
        self.metrics.connected_peers.dec();
        self.metrics.disconnections.inc();
        self.inbox.push_event(Event::PeerDisconnected(peer));
    }
}

/// Verifies streamed batches too. The verdict is memoised, so replay does not repeat the work.
fn decode_message(
    chain: &Chain,
    directory: &Directory,
    lane: Lane,
    frame: &[u8],
) -> Result<Message, FrameError> {
    let mut message = borsh::from_slice(frame)?;
    if get_lane(&message) != lane {
        return Err(FrameError::WrongLane { lane });
    }
    let has_batches = matches!(message, Message::Batches(_) | Message::RelayedBatches(_));
    if has_batches && frame.len() > MAX_BATCHES_FRAME_BYTES {
        return Err(FrameError::TooLong { length: frame.len(), limit: MAX_BATCHES_FRAME_BYTES });
    }
    let verify_all = |batches: &[Arc<Batch>]| {
        Batch::verify_all(chain, directory, batches.iter().map(Arc::as_ref))
    };
    match &mut message {
        Message::Batches(batches) => {
            if let Err(error) = verify_all(batches) {
                // An honest sender may have accepted one of them before a key was rotated.
                batches.retain(|batch| batch.verify(chain, directory).is_ok());
                if batches.is_empty() {
                    return Err(error.into());
                }
            }
        }
        Message::Backlog(batch) => batch.verify(chain, directory)?,
        // The producer's signature covers them all, so an invalid one stays until a replay needs it.
        Message::RelayedBatches(relayed) => drop(verify_all(&relayed.batches)),
        _ => {}
    }
    Ok(message)
}

#[cfg(test)]
mod tests;
