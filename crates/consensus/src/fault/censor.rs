//! `censor`: acknowledges batches, and never includes or forwards one.

use super::wrapper::{Behaviour, Context};
use crate::{Action, Event, Task};

pub struct Censor;

impl Behaviour for Censor {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        match event {
            Event::BatchSubmitted { request_id, .. } => {
                context.actions.push(Action::AnswerSubmission { request_id, result: Ok(()) });
                None
            }
            event => Some(event),
        }
    }

    fn filter_action(&mut self, context: &mut Context, mut action: Action) {
        if let Action::Execute(Task::Build { candidates, .. }) = &mut action {
            candidates.clear();
        }
        context.actions.push(action);
    }
}
