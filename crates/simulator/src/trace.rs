//! The hash of a run, and its readable form.

use std::fmt;
use std::hash::{BuildHasher, Hash, Hasher};
use std::mem::discriminant;
use std::time::Duration;

use foldhash::fast::FixedState;
use hinterland_consensus::{Action, Event, ExecutionReport, Message, Progress, Task};
use hinterland_dissemination::{DataMessage, Item};
use hinterland_types::{Block, BlockRef, VoteData};

use crate::HostId;

pub struct Trace {
    is_printed: bool,
    hasher: <FixedState as BuildHasher>::Hasher,
}

impl Trace {
    pub fn new(is_printed: bool) -> Self {
        Self { is_printed, hasher: FixedState::default().build_hasher() }
    }

    pub fn compute_hash(&self) -> u64 {
        self.hasher.finish()
    }

    pub fn print_line(&self, now: Duration, line: fmt::Arguments) {
        if self.is_printed {
            println!("{:10.4} {line}", now.as_secs_f64());
        }
    }

    pub fn record_event(&mut self, now: Duration, host: HostId, event: &Event) {
        (now, host.node, discriminant(event)).hash(&mut self.hasher);
        if let Event::MessageReceived { sender, message } = event {
            (sender, discriminant(message)).hash(&mut self.hasher);
            if let Message::Block(block) = message {
                block.id().hash(&mut self.hasher);
            }
        }
        if self.is_printed
            && let Some(description) = describe_event(event)
        {
            self.print_line(now, format_args!("{host:?} <- {description}"));
        }
    }

    pub fn record_action(&self, now: Duration, host: HostId, action: &Action) {
        if self.is_printed
            && let Some(description) = describe_action(action)
        {
            self.print_line(now, format_args!("{host:?} -> {description}"));
        }
    }
}

fn describe_ref(block: BlockRef) -> String {
    format!("h{}/s{}/{:.6}", block.height, block.slot, block.id.to_string())
}

fn describe_block(block: &Block) -> String {
    let header = block.header();
    format!(
        "{} parent {:.6} producer {} attempt {} size {}",
        describe_ref(block.to_ref()),
        header.parent_id.to_string(),
        header.producer,
        header.attempt,
        header.confirmation_count
    )
}

fn describe_vote(data: &VoteData) -> String {
    format!("{} {} justify {}", data.view, describe_ref(data.block), data.justify_view)
}

fn describe_progress(progress: &Progress) -> String {
    let term = progress.timeout_certificate.as_ref().map(|certificate| certificate.data.term.0);
    format!("qc {} tc {term:?}", describe_vote(&progress.high_qc.data))
}

/// Returns `None` for a heartbeat, since heartbeats would be most of the trace.
fn describe_message(message: &Message) -> Option<String> {
    Some(match message {
        Message::Heartbeat
        | Message::BulkHeartbeat
        | Message::SignedHeartbeat { .. }
        | Message::LeaderHeartbeat { handback_term: None, .. } => return None,
        Message::Data(
            DataMessage::Acknowledgement(_)
            | DataMessage::TaggedAcknowledgement(_)
            | DataMessage::AcknowledgementBundle(_)
            | DataMessage::StreamStatus(_),
        ) => {
            return None;
        }
        Message::Data(DataMessage::Chunk(chunk, duty)) => {
            let id = chunk.id();
            format!(
                "Chunk {} of producer {} ({} bytes) {duty:?}",
                id.index,
                id.stream.producer,
                chunk.payload.len()
            )
        }
        Message::Data(DataMessage::Request(Item::Chunk(id))) => {
            format!("Request chunk {} of producer {}", id.index, id.stream.producer)
        }
        Message::Data(DataMessage::Manifest(manifest)) => {
            let header = &manifest.header.header;
            format!(
                "Manifest h{}/s{}/{:.6}",
                header.height,
                header.slot,
                header.compute_id().to_string()
            )
        }
        Message::Data(DataMessage::Draft(manifest)) => {
            format!("Draft h{}/s{}", manifest.header.header.height, manifest.header.header.slot)
        }
        Message::BuildRequest(request) => format!(
            "BuildRequest term {} slot {} parent {}",
            request.term,
            request.slot,
            describe_ref(request.parent)
        ),
        Message::Block(block) => format!("Block {}", describe_block(block)),
        Message::FallbackBlock(signed) => {
            format!("FallbackBlock h{} of {}", signed.header.height, signed.header.producer)
        }
        Message::Proposal(proposal) => format!("Proposal {}", describe_vote(&proposal.signed.data)),
        Message::Vote(vote) => format!("Vote {}", describe_vote(&vote.data)),
        Message::Progress(progress) => format!("Progress {}", describe_progress(progress)),
        Message::Timeout(timeout) => format!("Timeout term {}", timeout.term),
        Message::TimeoutJoin(certificate) => format!("TimeoutJoin term {}", certificate.data.term),
        Message::Status(status) => format!("Status {:?}", status.nonce_root),
        Message::RecoveryCertificate(certificate) => {
            format!("RecoveryCertificate {}", describe_progress(&certificate.progress))
        }
        Message::FinalizedBlocks(blocks) => {
            let heights: Vec<_> = blocks.iter().map(|b| b.get_height().0).collect();
            format!("FinalizedBlocks {heights:?}")
        }
        other => format!("{:.120}", format!("{other:?}")),
    })
}

fn describe_event(event: &Event) -> Option<String> {
    Some(match event {
        Event::Tick | Event::BatchesVerified(_) => return None,
        Event::MessageReceived { sender, message } => {
            format!("{} from {sender}", describe_message(message)?)
        }
        Event::BatchSubmitted { batch, .. } => format!("BatchSubmitted {:?}", batch.id()),
        Event::Executed(
            ExecutionReport::Replayed { block, result, .. }
            | ExecutionReport::Applied { block, result },
        ) => format!("Executed {} {result:?}", describe_ref(block.to_ref())),
        Event::Executed(ExecutionReport::DraftExecuted { draft, result }) => {
            let result = result.as_ref().map(|header| describe_ref(header.to_ref()));
            format!("DraftExecuted h{} {result:?}", draft.header().height)
        }
        Event::Executed(ExecutionReport::Built { result, .. }) => {
            format!("Built {:?}", result.as_deref().map(describe_block))
        }
        other => format!("{other:?}"),
    })
}

fn describe_action(action: &Action) -> Option<String> {
    Some(match action {
        Action::Send { recipients, message } => match recipients.len() {
            0..=4 => format!("{} to {recipients:?}", describe_message(message)?),
            count => format!("{} to {count} nodes", describe_message(message)?),
        },
        Action::VerifyBatches(_) => return None,
        Action::Execute(Task::Replay(block)) => format!("Replay {}", describe_ref(block.to_ref())),
        Action::Execute(Task::ExecuteDraft(draft)) => {
            format!("ExecuteDraft h{}", draft.header().height)
        }
        Action::Execute(Task::Apply { synced, .. }) => {
            format!("Apply {}", describe_ref(synced.proof.header().to_ref()))
        }
        Action::Execute(Task::Build { template, .. }) => {
            format!("Build slot {} parent {}", template.slot, describe_ref(template.parent))
        }
        Action::Execute(Task::Finalize(proof)) => format!("Finalize h{}", proof.header().height),
        Action::Persist { sequence, record, .. } => {
            let last_view = record.last_vote.map(|vote| vote.view).unwrap_or_default();
            format!("Persist {sequence} voted {last_view} locked {}", record.locked_qc.view())
        }
        other => format!("{:.120}", format!("{other:?}")),
    })
}
