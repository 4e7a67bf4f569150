//! `equivocate`: signs conflicting blocks, proposals and votes, and relays to every second member.

use std::collections::VecDeque;
use std::sync::Arc;

use hinterland_types::{
    Block, BlockHeader, BlockId, Hash, NodeId, QuorumCertificate, Vote, VoteData,
};

use super::wrapper::{Behaviour, Context, push_recent};
use crate::{Action, Event, ExecutionReport, Message, Proposal, Task};

#[derive(Default)]
pub struct Equivocate {
    /// Each build runs twice, first for the rival. This is its result, until the second one ends.
    rival_build: Option<Option<Arc<Block>>>,
    /// The rivals of the latest blocks that the honest node has built.
    rivals: VecDeque<(BlockId, Arc<Block>)>,
    previous_justify: Option<QuorumCertificate>,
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
    fn record_rival(&mut self, context: &mut Context, block: &Block, built: Option<Arc<Block>>) {
        let rival = match built.filter(|rival| rival.id() != block.id()) {
            Some(rival) => {
                if context.find_block(rival.id()).is_none() {
                    context.actions.push(Action::Execute(Task::Discard(rival.id())));
                }
                rival
            }
            // An empty block has no valid rival.
            None => {
                let header = BlockHeader { state_root: Hash::ZERO, ..block.header().clone() };
                context.sign_block(header, block.batches().to_vec())
            }
        };
        push_recent(&mut self.rivals, (block.id(), rival));
    }

    /// Proposes a sibling of the proposed block, the confirmation of its parent, or else a
    /// confirmation on the previous justification.
    fn create_rival_proposal(&mut self, context: &Context, proposal: &Proposal) -> Option<Message> {
        let data = proposal.signed.data;
        let previous_justify = self.previous_justify.replace(proposal.justify.clone());
        let blocks = context.recent_blocks.iter().chain(self.rivals.iter().map(|(_, rival)| rival));
        let children = blocks.filter(|block| block.header().parent_id == data.justify_block.id);
        let mut candidates = children.map(|block| block.to_ref()).chain([data.justify_block]);
        if let Some(block) = candidates.find(|&block| block != data.block) {
            return Some(context.sign_proposal(proposal, VoteData { block, ..data }));
        }
        let justify = previous_justify?;
        let (block, justify_view) = (justify.block(), justify.view());
        let data = VoteData { block, justify_view, justify_block: block, ..data };
        Some(context.sign_proposal(&Proposal { justify, ..proposal.clone() }, data))
    }
}

impl Behaviour for Equivocate {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        match &event {
            Event::Executed(ExecutionReport::Built { result, .. }) => {
                let Some(rival) = self.rival_build.take() else {
                    self.rival_build = Some(result.clone().ok());
                    return None;
                };
                if let Ok(block) = result {
                    self.record_rival(context, block, rival);
                }
            }
            Event::MessageReceived { message: Message::Proposal(proposal), .. } => {
                if let Some(key) = &context.keys.voting_key {
                    let data = proposal.signed.data;
                    let vote = Arc::new(Vote { data, share: context.chain.sign_share(key, &data) });
                    let leader = context.chain.get_leader(data.view.term);
                    context.send_message(vec![leader], Message::Vote(vote));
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
        let rival = match &message {
            Message::Block(block) => {
                let entry = self.rivals.iter().find(|(block_id, _)| *block_id == block.id());
                entry.map(|(_, rival)| (block.header().slot.0 / 2, Message::Block(rival.clone())))
            }
            Message::Proposal(proposal) => {
                let rival = self.create_rival_proposal(context, proposal);
                rival.map(|rival| (proposal.signed.data.view.round.0, rival))
            }
            _ => None,
        };
        match rival {
            Some((rotation, rival)) => send_both(context, &recipients, rotation, [message, rival]),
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
