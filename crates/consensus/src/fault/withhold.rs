//! `withhold`: sends data and certificates to only some peers.

use hinterland_dissemination::DataMessage;
use hinterland_types::{NodeId, Role};

use super::wrapper::{Behaviour, Context};
use crate::{Action, Message};

pub struct Withhold;

/// Data reaches every second node, which includes the first leader but no quorum.
fn receives_data(peer: NodeId) -> bool {
    peer.index.is_multiple_of(2)
}

impl Behaviour for Withhold {
    fn filter_message(
        &mut self,
        context: &mut Context,
        mut recipients: Vec<NodeId>,
        message: Message,
    ) {
        match message {
            // Certificates reach a bare quorum, so that the chain advances without the others.
            Message::Proposal(_) | Message::Progress(_) => {
                recipients.retain(|&peer| match peer.role {
                    Role::Validator => usize::from(peer.index) < context.chain.quorum_threshold(),
                    _ => receives_data(peer),
                })
            }
            Message::Data(
                DataMessage::Chunk(..) | DataMessage::PayloadIndex(_) | DataMessage::Batches(..),
            )
            | Message::Block(_)
            | Message::FallbackBlock(_) => recipients.retain(|&peer| receives_data(peer)),
            _ => {}
        }
        context.send_message(recipients, message);
    }

    fn filter_action(&mut self, context: &mut Context, action: Action) {
        if !matches!(action, Action::ServeFinalized { peer, .. } | Action::ServeSnapshot { peer, .. }
            if !receives_data(peer))
        {
            context.actions.push(action);
        }
    }
}
