//! `equivocate`: signs conflicting blocks, proposals and votes, and relays to every second member.

use std::collections::VecDeque;
use std::sync::Arc;

use hinterland_ledger::BlockTemplate;
use hinterland_types::{
    Block, BlockHeader, BlockId, BlockRef, Hash, NodeId, QuorumCertificate, Vote, VoteData,
};

use super::wrapper::{Behaviour, Context, push_recent};
use crate::{Action, Event, ExecutionReport, Message, Proposal, Task};

#[derive(Default)]
pub struct Equivocate {
    /// Each build runs twice. The result that comes first is the conflicting block.
    conflicting_builds: Vec<(BlockTemplate, Option<Arc<Block>>)>,
    /// The conflicting versions of the latest blocks that the honest node has built.
    conflicting_blocks: VecDeque<(BlockId, Arc<Block>)>,
    previous_justify: Option<QuorumCertificate>,
    /// The latest proposal that was sent ahead. Every child of its parent gets a vote.
    ahead_data: Option<VoteData>,
}

fn send_vote(context: &mut Context, data: VoteData) {
    if let Some(key) = &context.keys.voting_key {
        let vote = Arc::new(Vote { data, share: context.chain.sign_share(key, &data) });
        let leader = context.chain.get_leader(data.view.term);
        context.send_message(vec![leader], Message::Vote(vote));
    }
}

/// Sends each version to a third of the recipients, and both to the rest. `rotation` varies the
/// assignment.
fn send_both(context: &mut Context, recipients: &[NodeId], rotation: u64, versions: [Message; 2]) {
    for (excluded_group, message) in (0..).zip(versions) {
        let get_group = |peer: &NodeId| (u64::from(peer.index) + rotation % 3) % 3;
        let recipients = recipients.iter().filter(|peer| get_group(peer) != excluded_group);
        context.send_message(recipients.copied().collect(), message);
    }
}

impl Equivocate {
    fn record_conflicting(
        &mut self,
        context: &mut Context,
        block: &Block,
        built: Option<Arc<Block>>,
    ) {
        let conflicting = match built.filter(|conflicting| conflicting.id() != block.id()) {
            Some(conflicting) => {
                if context.find_block(conflicting.id()).is_none() {
                    context.actions.push(Action::Execute(Task::Discard(conflicting.id())));
                }
                conflicting
            }
            // An empty block has no valid conflicting version.
            None => {
                let header = BlockHeader { state_root: Hash::ZERO, ..block.header().clone() };
                context.sign_block(header, block.batches().to_vec())
            }
        };
        push_recent(&mut self.conflicting_blocks, (block.id(), conflicting));
    }

    /// Proposes a sibling of the proposed block, its parent again, or else the block of the previous
    /// justification.
    fn create_conflicting_proposal(
        &mut self,
        context: &Context,
        proposal: &Proposal,
    ) -> Option<Message> {
        let data = proposal.signed.data;
        let previous_justify = self.previous_justify.replace(proposal.justify.clone());
        let blocks = context
            .recent_blocks
            .iter()
            .chain(self.conflicting_blocks.iter().map(|(_, conflicting)| conflicting));
        let children = blocks.filter(|block| block.header().parent_id == data.justify_block.id);
        let mut candidates = children.map(|block| block.to_ref()).chain([data.justify_block]);
        if let Some(block) = candidates.find(|&block| block != data.block) {
            return Some(context.sign_proposal(proposal, VoteData { block, ..data }));
        }
        let justify = previous_justify?;
        let block = justify.block();
        let justify_view = justify.view();
        let data = VoteData { block, justify_view, justify_block: block, ..data };
        Some(context.sign_proposal(&Proposal { justify, ..proposal.clone() }, data))
    }
}

impl Behaviour for Equivocate {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        match &event {
            Event::Executed(ExecutionReport::Built { template, result, .. }) => {
                let builds = &mut self.conflicting_builds;
                let Some((_, conflicting)) = builds.extract_if(.., |b| b.0 == *template).next()
                else {
                    builds.push((*template, result.clone().ok()));
                    return None;
                };
                if let Ok(block) = result {
                    self.record_conflicting(context, block, conflicting);
                }
            }
            Event::MessageReceived { message: Message::Proposal(proposal), .. } => {
                match proposal.find_assigned_producer() {
                    Some(_) => self.ahead_data = Some(proposal.signed.data),
                    None => send_vote(context, proposal.signed.data),
                }
            }
            Event::MessageReceived { message, .. } => {
                if let (Some(header), Some(data)) = (message.find_block_header(), self.ahead_data)
                    && header.parent_id == data.justify_block.id
                {
                    let height = header.height;
                    let slot = header.slot;
                    let id = header.compute_id();
                    send_vote(context, VoteData { block: BlockRef { height, slot, id }, ..data });
                }
            }
            _ => {}
        }
        Some(event)
    }

    fn filter_message(
        &mut self,
        context: &mut Context,
        mut recipients: Vec<NodeId>,
        message: Message,
    ) {
        if context.is_relaying(&message) {
            recipients = recipients.into_iter().step_by(2).collect();
        }
        let conflicting = match &message {
            Message::Block(block) => {
                let entry =
                    self.conflicting_blocks.iter().find(|(block_id, _)| *block_id == block.id());
                entry.map(|(_, conflicting)| {
                    (block.header().slot.0 / 2, Message::Block(conflicting.clone()))
                })
            }
            _ if let Some(header) = context.find_own_fallback_header(&message) => {
                let id = header.compute_id();
                let entry = self.conflicting_blocks.iter().find(|(block_id, _)| *block_id == id);
                entry.map(|(_, block)| {
                    (header.slot.0, context.replace_fallback_block(&message, block))
                })
            }
            Message::Proposal(proposal) => {
                let conflicting = self.create_conflicting_proposal(context, proposal);
                conflicting.map(|conflicting| (proposal.signed.data.view.round.0, conflicting))
            }
            _ => None,
        };
        match conflicting {
            Some((rotation, conflicting)) => {
                send_both(context, &recipients, rotation, [message, conflicting])
            }
            None => context.send_message(recipients, message),
        }
    }

    fn filter_action(&mut self, context: &mut Context, action: Action) {
        if let Action::Execute(Task::Build { template, candidates }) = &action {
            let candidates = candidates.iter().skip(1).cloned().collect();
            context.actions.push(Action::Execute(Task::Build { template: *template, candidates }));
        }
        context.actions.push(action);
    }
}
