//! Relays the producers' streams through validators, so that a producer's egress does not grow with
//! the number of validators.
//!
//! This layer lies between `compaction` and the network. A producer sends each [`Message::Batches`]
//! to one member of each relay group, which forwards it to the others. Blocks still come from their
//! producer, which a validator asks for the batches that it lacks. A faulty relay can therefore only
//! delay its group by that request. `journal/relaying.md` compares this with erasure coding.

use std::sync::Arc;

use borsh::BorshSerialize;
use hinterland_types::api::NodeStatus;
use hinterland_types::{
    Batch, Chain, Hash, Height, MAX_BATCH_BYTES, NodeId, ProducerIndex, Role, Signable, SignerSet,
    SigningKey, ValidatorIndex, compute_payload_root,
};

use crate::{
    Action, Event, Instant, MAX_STREAM_MESSAGE_BYTES, Message, NodeSetup, Output, Protocol,
    RelayedBatches, Task, Time,
};

/// A relayed message is obsolete once this many more blocks are final, so that a relay cannot fill
/// a producer's share of the pool with that producer's old messages.
const MAX_HEIGHT_LAG: u64 = 8;

/// What the source of a [`RelayedBatches`] signs.
#[derive(BorshSerialize)]
struct RelayData {
    finalized_height: Height,
    payload_root: Hash,
}

impl RelayData {
    fn new(finalized_height: Height, batches: &[Arc<Batch>]) -> Self {
        Self { finalized_height, payload_root: compute_payload_root(batches) }
    }
}

impl Signable for RelayData {
    const DOMAIN: &'static str = "hinterland/relayed-batches";
}

pub(crate) struct RelayLayer {
    inner: Box<dyn Protocol>,
    inner_wake_at: Option<Instant>,
    chain: Arc<Chain>,
    node: NodeId,
    network_key: SigningKey,
    finalized_height: Height,
    /// The signers of the latest finalizing certificate.
    voters: Option<SignerSet>,
    /// Counts this producer's messages, so that the members of a group relay in turn.
    message_count: usize,
}

impl RelayLayer {
    pub fn new(inner: Box<dyn Protocol>, setup: &NodeSetup) -> Self {
        Self {
            inner,
            inner_wake_at: None,
            chain: Arc::new(setup.chain.get_latest_epoch()),
            node: setup.node,
            network_key: setup.keys.network_key.clone(),
            finalized_height: setup.finalized.as_ref().map_or(Height(0), |p| p.header().height),
            voters: None,
            message_count: setup.node.index.into(),
        }
    }

    fn is_group_member(&self, node: NodeId) -> bool {
        node.role == Role::Validator && self.chain.get_node(node).is_some()
    }

    /// Prefers the members that have just voted, since those are running and not overloaded.
    fn select_relay(&self, mut members: Vec<NodeId>) -> Option<NodeId> {
        let has_voted = |member: &NodeId| {
            self.voters.as_ref().is_some_and(|voters| voters.contains(ValidatorIndex(member.index)))
        };
        if members.iter().any(has_voted) {
            members.retain(has_voted);
        }
        Some(members[self.message_count.checked_rem(members.len())?])
    }

    fn send_batches(
        &mut self,
        source: ProducerIndex,
        recipients: &[NodeId],
        batches: &[Arc<Batch>],
    ) -> [Action; 2] {
        let (mut others, mut groups) =
            (Vec::new(), vec![Vec::new(); self.chain.count_relay_groups()]);
        for &recipient in recipients {
            match self.is_group_member(recipient) {
                true => groups[self.chain.get_relay_group(recipient)].push(recipient),
                false => others.push(recipient),
            }
        }
        self.message_count += 1;
        let relays = groups.into_iter().filter_map(|members| self.select_relay(members)).collect();
        let finalized_height = self.finalized_height;
        let signature =
            self.chain.sign(&self.network_key, &RelayData::new(finalized_height, batches));
        let relayed =
            RelayedBatches { source, finalized_height, batches: batches.to_vec(), signature };
        [
            Action::Send { recipients: others, message: Message::Batches(batches.to_vec()) },
            Action::Send { recipients: relays, message: Message::RelayedBatches(relayed.into()) },
        ]
    }

    /// Forwards `relayed` if it comes from its source. Returns whether it is authentic and current.
    fn accept_batches(
        &self,
        sender: NodeId,
        relayed: &Arc<RelayedBatches>,
        actions: &mut Vec<Action>,
    ) -> bool {
        let RelayedBatches { source, finalized_height, ref batches, signature } = **relayed;
        let byte_count: usize = batches.iter().map(|batch| batch.encoded_length()).sum();
        if !self.is_group_member(self.node)
            || byte_count > MAX_STREAM_MESSAGE_BYTES + MAX_BATCH_BYTES
        {
            return false;
        }
        if sender == source.into() {
            let members = self.chain.iter_group_members(self.chain.get_relay_group(self.node));
            let recipients = members.filter(|&member| member != self.node).collect();
            actions.push(Action::Send {
                recipients,
                message: Message::RelayedBatches(relayed.clone()),
            });
            return true;
        }
        finalized_height.0 >= self.finalized_height.0.saturating_sub(MAX_HEIGHT_LAG)
            && self.chain.get_node(source.into()).is_some_and(|producer| {
                let data = RelayData::new(finalized_height, batches);
                self.chain.verify(producer.keys.network_key, &data, signature)
            })
    }

    /// Returns the event that the protocol receives instead of `event`.
    fn filter_event(&mut self, event: Event, actions: &mut Vec<Action>) -> Option<Event> {
        match &event {
            Event::MessageReceived { sender, message: Message::RelayedBatches(relayed) } => {
                return self.accept_batches(*sender, relayed, actions).then(|| {
                    Event::MessageReceived {
                        sender: relayed.source.into(),
                        message: Message::Batches(relayed.batches.clone()),
                    }
                });
            }
            Event::KeysLoaded(keys) => self.network_key = keys.network_key.clone(),
            _ => {}
        }
        Some(event)
    }

    fn filter_action(&mut self, action: Action, actions: &mut Vec<Action>) {
        match (&action, self.node.as_producer()) {
            // A message for one peer answers a request.
            (Action::Send { recipients, message: Message::Batches(batches) }, Some(source))
                if self.chain.has_relays() && recipients.len() > 1 =>
            {
                return actions.extend(self.send_batches(source, recipients, batches));
            }
            (Action::Execute(Task::Finalize(proof)), _) => {
                self.finalized_height = proof.header().height;
                self.voters = Some(proof.certificate.votes.signers.clone());
            }
            (Action::EnterEpoch(chain), _) => self.chain = chain.clone(),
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

#[cfg(test)]
mod tests;
