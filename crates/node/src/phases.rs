//! Logs when this node ends each phase of a block, with `RUST_LOG=info,phase=debug`. `phase=trace` adds
//! each batch, chunk, request and vote, which show what a late node has waited for.

use hinterland_consensus::{Action, Event, ExecutionReport, Message, Task};
use hinterland_dissemination::{ChunkId, DataMessage, Item};
use hinterland_types::{Height, NodeId, VoteData};
use tracing::{debug, trace};

fn log_phase(phase: &'static str, height: Height) {
    debug!(target: "phase", phase, height = height.0);
}

fn is_commit(vote: &VoteData) -> bool {
    vote.block == vote.justify_block
}

pub(crate) fn log_event(event: &Event) {
    match event {
        Event::Executed(ExecutionReport::Built { result: Ok(block), .. })
            if !block.header().is_fallback() =>
        {
            log_phase("built", block.header().height);
        }
        Event::Executed(ExecutionReport::Replayed { block, .. }) => {
            log_phase("replayed", block.header().height);
        }
        Event::Executed(ExecutionReport::DraftExecuted { draft, .. }) => {
            log_phase("draft_executed", draft.header().height);
        }
        Event::Published { height, .. } => log_phase("published", *height),
        Event::MessageReceived { sender, message } => log_received_message(*sender, message),
        Event::BatchSubmitted { batch, .. } => {
            trace!(target: "phase", event = "batch_submitted", size = batch.trade_count());
        }
        Event::BatchesVerified(_) => trace!(target: "phase", event = "verification_ended"),
        _ => {}
    }
}

fn log_received_message(peer: NodeId, message: &Message) {
    match message {
        Message::Data(DataMessage::Draft(manifest)) => {
            log_phase("draft_received", manifest.header.header.height);
        }
        Message::Data(DataMessage::Manifest(manifest)) => {
            log_phase("manifest_received", manifest.header.header.height);
        }
        Message::Data(DataMessage::SignedManifest(signed)) => {
            let phase =
                if signed.statement.is_draft { "draft_received" } else { "manifest_received" };
            log_phase(phase, signed.statement.manifest.header.header.height);
        }
        Message::Data(DataMessage::Chunk(chunk, duty)) => {
            let (id, bytes) = (ChunkName(chunk.id()), chunk.payload.len());
            trace!(target: "phase", event = "chunk_received", %peer, %id, ?duty, bytes);
        }
        Message::Vote(vote) => {
            let (height, is_commit) = (vote.data.block.height.0, is_commit(&vote.data));
            trace!(target: "phase", event = "vote_received", %peer, height, is_commit);
        }
        _ => {}
    }
}

pub(crate) fn log_action(action: &Action) {
    match action {
        Action::Execute(Task::Build { template, candidates }) if !candidates.is_empty() => {
            let (height, slot) = (template.parent.height.next().0, template.slot.0);
            let size = || candidates.iter().map(|batch| batch.trade_count()).sum::<usize>();
            debug!(target: "phase", phase = "sealed", height, slot, size = size());
        }
        Action::Execute(Task::Replay(block)) => log_phase("assembled", block.header().height),
        Action::Execute(Task::ExecuteDraft(draft)) => {
            log_phase("draft_assembled", draft.header().height);
        }
        Action::Execute(Task::Finalize(proof)) => log_phase("finalized", proof.header().height),
        Action::VerifyBatches(_) => trace!(target: "phase", event = "verification_started"),
        Action::Send { recipients, message } => log_sent_message(recipients, message),
        _ => {}
    }
}

fn log_sent_message(recipients: &[NodeId], message: &Message) {
    match message {
        Message::Vote(vote) => {
            let phase = if is_commit(&vote.data) { "commit_voted" } else { "voted" };
            log_phase(phase, vote.data.block.height);
        }
        Message::Data(DataMessage::Chunk(chunk, duty)) => {
            let (id, bytes) = (ChunkName(chunk.id()), chunk.payload.len());
            trace!(target: "phase", event = "chunk_sent", %id, ?duty, bytes, count = recipients.len());
        }
        Message::Data(DataMessage::Request(Item::Chunk(id))) => {
            trace!(target: "phase", event = "chunk_requested", id = %ChunkName(*id), peer = %recipients[0]);
        }
        Message::Data(DataMessage::Draft(manifest)) => {
            for range in &manifest.ranges {
                let last =
                    ChunkName(ChunkId { stream: range.stream, index: range.indexes.end - 1 });
                let height = manifest.header.header.height.0;
                trace!(target: "phase", event = "range_sealed", height, id = %last);
            }
        }
        _ => {}
    }
}

/// Displays a chunk as `PRODUCER/INDEX`.
struct ChunkName(ChunkId);

impl std::fmt::Display for ChunkName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.0.stream.producer.0, self.0.index)
    }
}
