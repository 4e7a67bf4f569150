//! Verifies and decodes the received chunks before the protocol thread gets them. See
//! `journal/data-path/producer-thread.md`.

use std::sync::Arc;

use hinterland_consensus::{Event, Message};
use hinterland_dissemination::DataMessage;
use hinterland_network::Credit;
use hinterland_types::Chain;
use tokio::sync::mpsc::{Receiver, channel};

/// The receive windows count encoded bytes, so this bounds the memory of the decoded batches.
const MAX_PREPARED_CHUNKS: usize = 32;

/// Puts a stage in front of `chunks`, and returns the task of that stage. The chunks keep their order.
pub(crate) fn insert_preparation(
    chain: Arc<Chain>,
    chunks: &mut Receiver<(Event, Credit)>,
) -> impl Future<Output = ()> + use<> {
    let (sender, prepared) = channel(MAX_PREPARED_CHUNKS);
    let mut received = std::mem::replace(chunks, prepared);
    async move {
        while let Some((event, credit)) = received.recv().await {
            if let Event::MessageReceived {
                message: Message::Data(DataMessage::Chunk(chunk, _)),
                ..
            } = &event
            {
                chunk.prepare(&chain);
            }
            // The event is discarded if the node is stopping.
            let _ = sender.send((event, credit)).await;
        }
    }
}
