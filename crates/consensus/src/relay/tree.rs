//! The producer sends each message to one member of each group, which forwards it to the others.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    Batch, Hash, Height, NodeId, ProducerIndex, Role, Signature, ValidatorIndex,
    compute_payload_root,
};

use super::{Member, RelayData};
use crate::{Action, Message};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayedBatches {
    pub source: ProducerIndex,
    pub finalized_height: Height,
    pub batches: Vec<Arc<Batch>>,
    pub signature: Signature,
}

fn compute_digest(batches: &[Arc<Batch>]) -> Hash {
    compute_payload_root(batches)
}

pub(super) fn send_batches(
    member: &Member,
    source: ProducerIndex,
    message_count: usize,
    recipients: &[NodeId],
    batches: &[Arc<Batch>],
    actions: &mut Vec<Action>,
) {
    let chain = &member.chain;
    let (mut others, mut groups) = (Vec::new(), vec![Vec::new(); chain.count_relay_groups()]);
    for &recipient in recipients {
        match recipient.role == Role::Validator && chain.get_node(recipient).is_some() {
            true => groups[chain.get_relay_group(recipient)].push(recipient),
            false => others.push(recipient),
        }
    }
    let has_voted = |node: &NodeId| {
        member.voters.as_ref().is_some_and(|voters| voters.contains(ValidatorIndex(node.index)))
    };
    let select_relay = |mut members: Vec<NodeId>| {
        if members.iter().any(has_voted) {
            members.retain(has_voted);
        }
        Some(members[(message_count + usize::from(source.0)).checked_rem(members.len())?])
    };
    let relays = groups.into_iter().filter_map(select_relay).collect();
    let finalized_height = member.finalized_height;
    let data = RelayData { source, finalized_height, digest: compute_digest(batches) };
    let signature = chain.sign(&member.network_key, &data);
    let relayed = RelayedBatches { source, finalized_height, batches: batches.to_vec(), signature };
    actions.push(Action::Send { recipients: others, message: Message::Batches(batches.to_vec()) });
    actions.push(Action::Send {
        recipients: relays,
        message: Message::RelayedBatches(relayed.into()),
    });
}

pub(super) fn receive_batches(
    member: &Member,
    sender: NodeId,
    relayed: &Arc<RelayedBatches>,
    actions: &mut Vec<Action>,
) -> Option<(ProducerIndex, Vec<Arc<Batch>>)> {
    let RelayedBatches { source, finalized_height, ref batches, signature } = **relayed;
    if sender == source.into() {
        actions.push(member.forward_message(Message::RelayedBatches(relayed.clone())));
    } else {
        let data = RelayData { source, finalized_height, digest: compute_digest(batches) };
        member.verify_source(&data, signature).then_some(())?;
    }
    Some((source, batches.clone()))
}
