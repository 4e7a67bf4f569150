//! The *fallback blocks* of the final block: its empty children in the next slot.
//!
//! Every producer builds one when finality is late. It is the same after a restart and never
//! expires, so one broadcast serves a stall of any length.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hinterland_ledger::BlockTemplate;
use hinterland_types::{Block, BlockHeader, BlockRef, NodeId, SignedHeader};

use crate::context::{Context, PeerError};
use crate::replica::{Demand, Replica};
use crate::{Decision, FallbackStep, Message};

pub(crate) struct FallbackBlocks {
    parent: BlockRef,
    /// The latest block that each producer has sent itself.
    blocks: BTreeMap<NodeId, Arc<Block>>,
    has_started_build: bool,
}

impl FallbackBlocks {
    pub fn new(parent: BlockRef) -> Self {
        Self { parent, blocks: BTreeMap::new(), has_started_build: false }
    }

    pub fn parent(&self) -> BlockRef {
        self.parent
    }

    /// Iterates in the order of the producers.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.blocks.values()
    }

    pub fn find_own_block(&self, context: &Context) -> Option<&Arc<Block>> {
        self.blocks.get(&context.node)
    }

    pub fn insert_block(&mut self, block: Arc<Block>) {
        self.blocks.insert(block.header().producer.into(), block);
    }

    /// Returns the block of `signed`, unless it is no fallback block of the final block.
    pub fn verify_block(
        &self,
        context: &Context,
        signed: &SignedHeader,
    ) -> Result<Option<Arc<Block>>, PeerError> {
        let header = &signed.header;
        let BlockRef { id, height, slot } = self.parent;
        if !header.is_fallback()
            || (header.parent_id, header.height, header.slot, header.epoch)
                != (id, height.next(), slot.next(), context.chain.epoch())
        {
            return Ok(None);
        }
        let held = self.iter().find(|held| held.header() == header).cloned();
        let create_block = || Block::new(signed.clone(), Vec::new()).ok().map(Arc::new);
        let block = held.or_else(|| create_block().filter(|_| signed.verify(context.chain)));
        block.map(Some).ok_or(PeerError::Unverifiable { message: "fallback block" })
    }

    pub fn repeat_own_block(&self, context: &mut Context, peer: NodeId) {
        if let Some(block) = self.find_own_block(context) {
            context.send(peer, Message::for_fallback_block(block));
        }
    }

    pub fn build_own_block(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        demand: &mut Demand,
    ) {
        let (parent, slot) = (self.parent, self.parent.slot.next());
        if let Some(producer) = context.node.as_producer()
            && !self.has_started_build
            && replica.tree().finalized() == parent
            // Attempts would otherwise move the chain further ahead of a clock that was set back.
            && context.poll_deadline(context.get_slot_deadline(slot, Duration::ZERO))
            && context.poll_deadline(replica.progress_at() + context.timing.fallback_build_delay)
        {
            self.has_started_build = true;
            let detail = format_args!("final height {}", parent.height);
            context.record_decision(Decision::Fallback(FallbackStep::BlockBuilt), detail);
            let attempt = BlockHeader::FALLBACK_ATTEMPT;
            let template = BlockTemplate { parent, slot, producer, attempt, size_limit: 0 };
            demand.builds.push((template, Vec::new()));
        }
    }
}
