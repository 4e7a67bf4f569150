//! `invalid`: sends blocks that fail replay, proposes such blocks, and sends bad vote signatures and
//! corrupt chunks.

use std::sync::Arc;

use hinterland_dissemination::{Chunk, DataMessage};
use hinterland_types::{
    Batch, BatchContent, Block, BlockHeader, Hash, NodeId, Nonce, Price, Quantity, QuarterHour,
    Role, SignatureShare, Slot, Trade, Vote, VoteData,
};

use super::wrapper::{Behaviour, Context};
use crate::{Event, ExecutionReport, Message, Proposal};

#[derive(Default)]
pub struct Invalid {
    /// The latest block of another producer that has failed replay.
    rejected_block: Option<Arc<Block>>,
}

/// Returns a batch that names an agent or a buyer as its signer, but has a forged signature.
fn forge_batch(context: &Context, slot: Slot) -> Option<Arc<Batch>> {
    let chain = &context.chain;
    let directory = context.chain.genesis_directory();
    let [buyer, seller, ..] = directory.participants() else { return None };
    let trade = Trade {
        trade_id: format!("forged-{slot}").parse().ok()?,
        buyer: buyer.name,
        seller: seller.name,
        zone: *directory.zones().first()?,
        delivery_start: QuarterHour(QuarterHour::containing(chain.get_slot_start(slot)).0 + 96),
        duration_min: 15,
        quantity_mwh: Quantity(1),
        price_per_mwh: Price(1),
    };
    let signer = buyer.agents.first().copied().unwrap_or(buyer.name);
    let content =
        BatchContent { signer, nonce: Nonce::ZERO, expiry_slot: slot, trades: vec![trade] };
    Some(Arc::new(Batch::sign(chain, &context.keys.network_key, content)))
}

/// Returns an invalid version of `block`. The defect changes with each turn of the producer.
fn corrupt_block(context: &Context, block: &Block) -> Arc<Block> {
    let mut header = block.header().clone();
    let mut batches = block.batches().to_vec();
    let turn = header.slot.0 / context.chain.count_nodes(Role::Producer) as u64;
    let extra_batch = match (turn + u64::from(context.node.index)) % 5 {
        0 => forge_batch(context, header.slot),
        1 => batches.first().cloned(),
        _ => None,
    };
    match (extra_batch, turn % 3) {
        (Some(batch), _) => {
            header.confirmation_count += batch.trade_count() as u32;
            batches.push(batch);
        }
        (None, 0) => header.state_root = Hash::ZERO,
        (None, 1) => header.results_root = Hash::ZERO,
        (None, _) => header.trade_count += 1,
    }
    context.sign_block(header, batches)
}

/// Returns a signature on another message, which only verification can tell from a valid one, or
/// in every eighth round a share that is no curve point.
fn corrupt_vote(context: &Context, data: VoteData) -> Message {
    let key = context.keys.voting_key.as_ref().expect("a voter has a voting_key");
    let share = match data.view.round.0 % 8 {
        7 => SignatureShare([0xff; _]),
        _ => context.chain.sign_share(key, &VoteData { epoch: data.epoch.next(), ..data }),
    };
    Message::Vote(Arc::new(Vote { data, share }))
}

impl Invalid {
    /// Returns an invalid sibling of the block that `proposal` adds to the chain, if it adds one.
    fn find_substitute(&self, context: &Context, proposal: &Proposal) -> Option<Arc<Block>> {
        let VoteData { block, justify_block, .. } = proposal.signed.data;
        let rejected = self.rejected_block.as_ref();
        match rejected.filter(|rejected| rejected.header().parent_id == justify_block.id) {
            _ if block == justify_block => None,
            Some(rejected) => Some(rejected.clone()),
            // A proposal that is sent ahead has no block yet, so the parent is the model.
            None => {
                let model = context.find_block(block.id).or(context.find_block(justify_block.id))?;
                let height = block.height;
                let slot = block.slot;
                let parent_id = justify_block.id;
                let header = BlockHeader { height, slot, parent_id, ..model.header().clone() };
                Some(corrupt_block(context, &context.sign_block(header, model.batches().to_vec())))
            }
        }
    }
}

impl Behaviour for Invalid {
    fn filter_event(&mut self, _context: &mut Context, event: Event) -> Option<Event> {
        if let Event::Executed(ExecutionReport::Replayed { block, result, .. }) = &event
            && let Err(hinterland_ledger::ExecutionError::Invalid(_)) = result
        {
            self.rejected_block = Some(block.clone());
        }
        Some(event)
    }

    fn filter_message(&mut self, context: &mut Context, recipients: Vec<NodeId>, message: Message) {
        let messages = match &message {
            Message::Block(block) if context.is_own_block(block) => {
                vec![Message::Block(corrupt_block(context, block))]
            }
            _ if let Some(header) = context.find_own_fallback_header(&message) => {
                let header = BlockHeader { state_root: Hash::ZERO, ..header.clone() };
                vec![
                    context
                        .replace_fallback_block(&message, &context.sign_block(header, Vec::new())),
                ]
            }
            Message::Proposal(proposal) => match self.find_substitute(context, proposal) {
                Some(block) => {
                    let data = VoteData { block: block.to_ref(), ..proposal.signed.data };
                    vec![context.sign_proposal(proposal, data), Message::Block(block)]
                }
                None => vec![message],
            },
            Message::Data(DataMessage::Chunk(chunk, duty)) if context.is_relaying(&message) => {
                let truncated = Chunk::new(
                    chunk.signed.clone(),
                    chunk.payload.iter().skip(1).copied().collect(),
                );
                vec![Message::Data(DataMessage::Chunk(truncated.into(), duty.clone()))]
            }
            Message::Vote(vote) => vec![corrupt_vote(context, vote.data); 2],
            _ => vec![message],
        };
        messages.into_iter().for_each(|message| context.send_message(recipients.clone(), message));
    }
}
