//! Reads blocks and snapshots for peers.

use std::fmt::Display;
use std::sync::Arc;

use hinterland_types::{Height, NodeId};

use super::HistoryStore;
use super::state_chunks::read_chunk_answer;
use crate::synced_block::take_answer;
use crate::{Event, Message, SnapshotPart, SnapshotRequest, SyncKind};

/// Returns the message of a [`crate::Action::ServeFinalized`].
pub fn answer_sync_request<S: HistoryStore>(
    store: &S,
    first_height: Height,
    max_count: u32,
    kind: SyncKind,
) -> Result<Message, S::Error> {
    let mut error = None;
    let read_block = |height| {
        let result = store.read_synced(height, kind != SyncKind::WriteSets);
        result.map_err(|cause| error = Some(cause)).ok()?.map(Arc::new)
    };
    let heights = kind.iter_heights(first_height, max_count).take_while(|&h| store.is_linked(h));
    let blocks = take_answer(heights.map_while(read_block));
    error.map_or(Ok(Message::FinalizedBlocks(blocks)), Err)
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
