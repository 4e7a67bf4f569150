//! Reads blocks and snapshots for peers.

use std::fmt::Display;
use std::sync::Arc;

use hinterland_types::{Height, NodeId};

use super::HistoryStore;
use super::state_chunks::read_chunk_answer;
use crate::{Event, Message, SYNC_RESPONSE_BYTES, SnapshotPart, SnapshotRequest, SyncOrder};

/// Returns the message of a [`crate::Action::ServeFinalized`].
pub fn answer_sync_request<S: HistoryStore>(
    store: &S,
    first_height: Height,
    max_count: u32,
    order: SyncOrder,
) -> Result<Message, S::Error> {
    let mut blocks = Vec::new();
    let mut byte_count = 0;
    for height in order.iter_heights(first_height, max_count).take_while(|&h| store.is_linked(h)) {
        let Some(block) = store.read_finalized(height)? else { break };
        byte_count += borsh::object_length(&block).expect("a stored block is encodable");
        blocks.push(block);
        if byte_count > SYNC_RESPONSE_BYTES {
            break;
        }
    }
    Ok(Message::FinalizedBlocks(blocks))
}

/// Returns the message of a [`crate::Action::ServeSnapshot`]. An error is answered as a missing
/// part, because a checkpoint may be deleted during the read.
pub fn answer_snapshot_request(
    store: &impl HistoryStore<Error: Display>,
    request: SnapshotRequest,
) -> Message {
    let part = read_snapshot_part(store, request).unwrap_or_else(|error| {
        tracing::debug!(?request, %error, "cannot serve a snapshot");
        None
    });
    Message::Snapshot { request, part: part.map(Arc::new) }
}

/// Returns the event that charges `answer` to the node's budget.
pub fn create_served_event(peer: NodeId, answer: &Message) -> Event {
    let byte_count = borsh::object_length(answer).expect("an answer is encodable") as u64;
    Event::Served { peer, byte_count }
}

fn read_snapshot_part<S: HistoryStore>(
    store: &S,
    request: SnapshotRequest,
) -> Result<Option<SnapshotPart>, S::Error> {
    Ok(match request {
        SnapshotRequest::Manifest { min_height } => {
            let Some((height, manifest)) = store.read_manifest(min_height)? else {
                return Ok(None);
            };
            let finalized = store.read_finalized(height)?;
            finalized.map(|finalized| SnapshotPart::Manifest { finalized, manifest })
        }
        SnapshotRequest::Chunk { height, chunk_id } => {
            read_chunk_answer(chunk_id, |chunk_id| store.read_chunk(height, chunk_id))?
                .map(SnapshotPart::Chunk)
        }
    })
}
