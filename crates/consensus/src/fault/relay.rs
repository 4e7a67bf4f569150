//! What the fault of a validator does to the batches that it relays: `mute` drops them, `invalid`
//! omits one, and `equivocate` sends them to every second member of its group.

use std::sync::Arc;

use hinterland_types::api::NodeStatus;

use super::Fault;
use crate::{Action, Event, Message, Output, Protocol, Time};

pub struct FaultyRelay {
    pub inner: Box<dyn Protocol>,
    pub fault: Fault,
}

impl Protocol for FaultyRelay {
    fn handle_event(&mut self, now: Time, event: Event) -> Output {
        let mut output = self.inner.handle_event(now, event);
        for action in &mut output.actions {
            let Action::Send { recipients, message } = action else { continue };
            match (self.fault, message) {
                (Fault::Mute, Message::RelayedBatches(_)) => recipients.clear(),
                (Fault::Equivocate, Message::RelayedBatches(_)) => {
                    *recipients = recipients.iter().copied().step_by(2).collect();
                }
                (Fault::Invalid, Message::RelayedBatches(relayed)) => {
                    Arc::make_mut(relayed).batches.pop();
                }
                _ => {}
            }
        }
        output
    }

    fn get_status(&self, now: Time) -> NodeStatus {
        self.inner.get_status(now)
    }
}
