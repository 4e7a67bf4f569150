//! The *fallback blocks* of the final block: its empty children in the next slot.
//!
//! Every producer builds one when finality is late. It is the same after a restart and never
//! expires, so one broadcast serves a stall of any length.

use std::sync::Arc;

use hinterland_types::{Block, BlockRef, SignedHeader};

use super::{BlockState, Replica};
use crate::context::{Context, PeerError};

/// Two blocks prove that their producer is faulty.
pub(crate) const MAX_FALLBACK_BLOCKS_PER_PRODUCER: usize = 2;

impl Replica {
    /// Iterates over the fallback blocks of the highest block that is known to be final.
    pub fn iter_fallback_blocks(&self) -> impl Iterator<Item = &Arc<Block>> {
        let parent_id = self.certificates.final_block().id;
        self.fallback_blocks.iter().filter(move |block| block.header().parent_id == parent_id)
    }

    /// Returns the verified block of `signed`, unless it is no fallback block of the final block.
    pub fn handle_fallback_block(
        &mut self,
        context: &mut Context,
        signed: &SignedHeader,
    ) -> Result<Option<Arc<Block>>, PeerError> {
        let (header, parent) = (&signed.header, self.certificates.final_block());
        if !header.is_fallback()
            || (header.parent_id, header.height, header.slot, header.epoch)
                != (parent.id, parent.height.next(), parent.slot.next(), context.chain.epoch())
        {
            return Ok(None);
        }
        self.fallback_blocks.retain(|block| block.header().parent_id == parent.id);
        if let Some(held) = self.fallback_blocks.iter().find(|held| held.header() == header) {
            return Ok(Some(held.clone()));
        }
        let block = Block::new(signed.clone(), Vec::new()).ok().map(Arc::new);
        let block = (block.filter(|_| signed.verify(context.chain)))
            .ok_or(PeerError::Unverifiable { message: "fallback block" })?;
        let blocks = self.fallback_blocks.iter();
        if blocks.filter(|held| held.header().producer == header.producer).count()
            < MAX_FALLBACK_BLOCKS_PER_PRODUCER
        {
            self.fallback_blocks.push(block.clone());
        } else if self.is_missing(&block) {
            self.handle_block(context, header.producer.into(), block.clone())?;
        }
        Ok(Some(block))
    }

    /// Holds `block`, which an attempt has accepted, instead of the oldest one of its producer.
    pub fn keep_fallback_block(&mut self, block: &Arc<Block>) {
        self.fallback_blocks.retain(|held| held.id() != block.id());
        let is_sibling = |held: &Arc<Block>| held.header().producer == block.header().producer;
        if self.fallback_blocks.iter().filter(|held| is_sibling(held)).count()
            == MAX_FALLBACK_BLOCKS_PER_PRODUCER
        {
            self.fallback_blocks.extract_if(.., |held| is_sibling(held)).next();
        }
        self.fallback_blocks.push(block.clone());
    }

    /// Forgets the fallback blocks that have failed replay. They would otherwise disqualify their
    /// producer in every attempt, even after its repair.
    pub fn remove_invalid_fallback_blocks(&mut self) {
        self.fallback_blocks.retain(|block| !self.tree.is_invalid(block.to_ref()));
        self.tree.remove_branches(|entry| {
            entry.state == BlockState::Invalid && entry.block.header().is_fallback()
        });
    }

    pub fn chosen_block(&self) -> Option<BlockRef> {
        self.chosen_block
    }

    pub fn set_chosen_block(&mut self, block: Option<BlockRef>) {
        self.chosen_block = block;
    }

    /// Returns whether the leader has turned to a fallback block. No other uncertified block is then
    /// replayed, because it would delay that one.
    pub(super) fn is_fallback_due(&self, context: &Context) -> bool {
        context.is_due(self.progress_at() + context.timing.fallback_proposal_delay)
            && self.iter_fallback_blocks().any(|block| !self.tree.is_invalid(block.to_ref()))
    }

    /// Adds to the tree those of the `required` blocks that the node holds as fallback blocks.
    pub(super) fn insert_required_fallback_blocks(&mut self, required: &[BlockRef]) {
        for block in self.fallback_blocks.iter().filter(|block| required.contains(&block.to_ref()))
        {
            self.tree.insert_block(block.clone());
        }
    }
}
