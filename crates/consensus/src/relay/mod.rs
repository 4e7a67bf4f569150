//! Relays the producers' streams through validators, so that a producer's egress does not grow with
//! the number of validators.
//!
//! This layer lies between `compaction` and the network, and carries only [`Message::Batches`].
//! Blocks still come from their producer, which a validator asks for the batches that it lacks. A
//! faulty relay can therefore only delay its group by that request.

mod erasure;
mod tree;

use std::sync::Arc;

pub use erasure::Shard;
use hinterland_types::api::NodeStatus;
use hinterland_types::{
    Batch, Chain, Directory, Hash, Height, NodeId, ProducerIndex, Signable, Signature, SignerSet,
    SigningKey,
};
pub use tree::RelayedBatches;

use crate::{Action, Event, Message, NodeSetup, Output, Protocol, Task, Time};

/// A relayed message is obsolete once this many more blocks are final, so that a relay cannot fill
/// a producer's share of the pool with its old messages.
const MAX_HEIGHT_LAG: u64 = 8;

/// What a producer signs with its `network_key`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct RelayData {
    pub source: ProducerIndex,
    /// The finalized height of `source` when it sent the message.
    pub finalized_height: Height,
    pub digest: Hash,
}

impl Signable for RelayData {
    const DOMAIN: &'static str = "hinterland/relayed-batches";
}

/// What both ways of relaying need.
struct Member {
    chain: Arc<Chain>,
    node: NodeId,
    network_key: SigningKey,
    directory: Arc<Directory>,
    finalized_height: Height,
    /// The signers of the latest finalizing certificate.
    voters: Option<SignerSet>,
}

impl Member {
    fn verify_source(&self, data: &RelayData, signature: Signature) -> bool {
        data.finalized_height.0 >= self.finalized_height.0.saturating_sub(MAX_HEIGHT_LAG)
            && (self.chain.get_node(data.source.into()))
                .is_some_and(|source| self.chain.verify(source.keys.network_key, data, signature))
    }

    fn forward_message(&self, message: Message) -> Action {
        let members = self.chain.iter_group_members(self.chain.get_relay_group(self.node));
        Action::Send {
            recipients: members.filter(|&member| member != self.node).collect(),
            message,
        }
    }
}

pub(crate) struct RelayLayer {
    inner: Box<dyn Protocol>,
    inner_wake_at: Option<crate::Instant>,
    member: Member,
    message_count: usize,
    decoder: erasure::Decoder,
}

impl RelayLayer {
    pub fn new(inner: Box<dyn Protocol>, setup: &NodeSetup) -> Self {
        let member = Member {
            chain: Arc::new(setup.chain.get_latest_epoch()),
            node: setup.node,
            network_key: setup.keys.network_key.clone(),
            directory: setup.directory.clone(),
            finalized_height: setup.finalized.as_ref().map_or(Height(0), |p| p.header().height),
            voters: None,
        };
        Self { inner, inner_wake_at: None, member, message_count: 0, decoder: Default::default() }
    }

    /// Returns the event that the protocol receives in place of `event`.
    fn filter_event(&mut self, event: Event, actions: &mut Vec<Action>) -> Option<Event> {
        let (source, batches): (ProducerIndex, Vec<Arc<Batch>>) = match &event {
            Event::MessageReceived { sender, message: Message::RelayedBatches(relayed) } => {
                tree::receive_batches(&self.member, *sender, relayed, actions)?
            }
            Event::MessageReceived { sender, message: Message::Shard(shard) } => {
                self.decoder.receive_shard(&self.member, *sender, shard, actions)?
            }
            Event::KeysLoaded(keys) => {
                self.member.network_key = keys.network_key.clone();
                return Some(event);
            }
            Event::Published { directory, .. } => {
                self.member.directory = directory.clone();
                return Some(event);
            }
            _ => return Some(event),
        };
        Some(Event::MessageReceived { sender: source.into(), message: Message::Batches(batches) })
    }

    fn filter_action(&mut self, action: Action, actions: &mut Vec<Action>) {
        let member = &mut self.member;
        match (&action, member.node.as_producer()) {
            (Action::Send { recipients, message: Message::Batches(batches) }, Some(source))
                if member.chain.has_relays() && recipients.len() > 1 =>
            {
                self.message_count += 1;
                return match member.chain.parameters().relay_coding {
                    true => erasure::send_batches(member, source, recipients, batches, actions),
                    false => tree::send_batches(
                        member,
                        source,
                        self.message_count,
                        recipients,
                        batches,
                        actions,
                    ),
                };
            }
            (Action::Execute(Task::Finalize(proof)), _) => {
                member.finalized_height = proof.header().height;
                member.voters = Some(proof.certificate.votes.signers.clone());
            }
            (Action::EnterEpoch(chain), _) => member.chain = chain.clone(),
            _ => {}
        }
        actions.push(action);
    }
}

impl Protocol for RelayLayer {
    fn handle_event(&mut self, now: Time, event: Event) -> Output {
        let mut actions = Vec::new();
        if let Some(event) = self.filter_event(event, &mut actions) {
            let output = self.inner.handle_event(now, event);
            self.inner_wake_at = output.wake_at;
            output.actions.into_iter().for_each(|action| self.filter_action(action, &mut actions));
        }
        Output { actions, wake_at: self.inner_wake_at }
    }

    fn get_status(&self, now: Time) -> NodeStatus {
        self.inner.get_status(now)
    }
}
