//! `mute`: sends only heartbeats, its readiness for a change, and the requests that it needs to follow the chain.

use hinterland_dissemination::DataMessage;
use hinterland_types::NodeId;

use super::wrapper::{Behaviour, Context};
use crate::{Action, Message};

pub struct Mute;

impl Behaviour for Mute {
    fn filter_message(&mut self, context: &mut Context, recipients: Vec<NodeId>, message: Message) {
        if let Message::Heartbeat
        | Message::BulkHeartbeat
        | Message::LeaderHeartbeat { .. }
        | Message::SignedHeartbeat { .. }
        | Message::Readiness { .. }
        | Message::RecoveryRequest { .. }
        | Message::ProgressRequest { .. }
        | Message::Data(DataMessage::Request(_))
        | Message::SyncRequest { .. }
        | Message::SnapshotRequest(_) = message
        {
            context.send_message(recipients, message);
        }
    }

    fn filter_action(&mut self, context: &mut Context, action: Action) {
        if !matches!(action, Action::ServeFinalized { .. } | Action::ServeSnapshot { .. }) {
            context.actions.push(action);
        }
    }
}
