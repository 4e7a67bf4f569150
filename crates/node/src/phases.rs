//! Logs when this node ends each phase of a block, with `RUST_LOG=info,phase=debug`.

use hinterland_consensus::{Action, Event, ExecutionReport, Message, Task};
use hinterland_types::Height;

fn log_phase(phase: &'static str, height: Height) {
    tracing::debug!(target: "phase", phase, height = height.0);
}

pub(crate) fn log_event(event: &Event) {
    match event {
        Event::Executed(ExecutionReport::Built { result: Ok(block), .. }) => {
            log_phase("built", block.header().height);
        }
        Event::Executed(ExecutionReport::Replayed { block, .. }) => {
            log_phase("replayed", block.header().height);
        }
        Event::Executed(ExecutionReport::DraftExecuted { draft, .. }) => {
            log_phase("draft_executed", draft.header().height);
        }
        Event::Published { height, .. } => log_phase("published", *height),
        _ => {}
    }
}

pub(crate) fn log_action(action: &Action) {
    match action {
        Action::Execute(Task::Replay(block)) => log_phase("assembled", block.header().height),
        Action::Execute(Task::ExecuteDraft(draft)) => {
            log_phase("draft_assembled", draft.header().height);
        }
        Action::Execute(Task::Finalize(proof)) => log_phase("finalized", proof.header().height),
        Action::Send { message: Message::Vote(vote), .. } => {
            let is_commit = vote.data.block == vote.data.justify_block;
            log_phase(if is_commit { "commit_voted" } else { "voted" }, vote.data.block.height);
        }
        _ => {}
    }
}
