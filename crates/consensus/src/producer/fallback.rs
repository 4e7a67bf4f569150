//! Builds the producer's fallback block when finality is late, and sends it to every node.

use std::sync::Arc;

use hinterland_ledger::BlockTemplate;
use hinterland_types::{Block, BlockHeader, BlockRef, NodeId, ProducerIndex, SignedHeader};

use crate::context::Context;
use crate::replica::Replica;
use crate::{Action, Decision, FallbackStep, Message, Task};

#[derive(Default)]
pub(super) struct FallbackBuilder {
    /// The parent of the latest build.
    parent: Option<BlockRef>,
    header: Option<Arc<SignedHeader>>,
}

impl FallbackBuilder {
    pub fn handle_built_block(&mut self, context: &mut Context, block: &Block) {
        let signed = self.header.insert(Arc::new(block.signed_header().clone()));
        let recipients = context.connected_peers.iter().copied().chain([context.node]);
        context.multicast(recipients, Message::FallbackBlock(signed.clone()));
    }

    /// Sends the block to `peer`, unless a later block is final.
    pub fn repeat_block(&self, context: &mut Context, replica: &Replica, peer: NodeId) {
        let parent = replica.certificates().final_block();
        if let Some(signed) = self.header.as_ref().filter(|s| s.header.parent_id == parent.id) {
            context.send(peer, Message::FallbackBlock(signed.clone()));
        }
    }

    pub fn advance(&mut self, context: &mut Context, replica: &Replica, producer: ProducerIndex) {
        let parent = replica.certificates().final_block();
        if self.parent != Some(parent)
            && replica.tree().finalized() == parent
            && context.poll_deadline(replica.progress_at() + context.timing.fallback_build_delay)
        {
            self.parent = Some(parent);
            let detail = format_args!("final height {}", parent.height);
            context.record_decision(Decision::Fallback(FallbackStep::BlockBuilt), detail);
            let (slot, attempt) = (parent.slot.next(), BlockHeader::FALLBACK_ATTEMPT);
            let template = BlockTemplate { parent, slot, producer, attempt, size_limit: 0 };
            context.emit(Action::Execute(Task::Build { template, candidates: Vec::new() }));
        }
    }
}
