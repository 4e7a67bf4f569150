//! Which blocks a replica keeps. The limits bound the memory that faulty producers can occupy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Block, Chain, Evidence, MAX_BLOCK_BYTES, NodeId};

use super::Replica;
use super::block_tree::{BlockState, Entry, get_key};
use crate::context::{Context, PeerError};
use crate::{Action, Task};

/// An honest producer rebuilds a slot only when the parent changes.
const MAX_BLOCKS_PER_PRODUCER_AND_SLOT: usize = 4;
const MAX_BYTES_PER_PRODUCER: usize = 3 * MAX_BLOCK_BYTES;
/// A node that lags further stops keeping certified blocks, and fetches them once it has caught up.
/// Validators vote at most 128 heights above what they have published, so a peer can serve them.
const MAX_RETAINED_LAG: u64 = 256;

impl Replica {
    pub fn handle_block(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        block: Arc<Block>,
    ) -> Result<(), PeerError> {
        if !self.tree.is_new(&block) || is_excluded(context.chain, &block) {
            return Ok(());
        }
        let is_needed = self.is_missing(&block);
        self.evict_blocks(context, is_needed.then_some(&block));
        if !is_needed && !self.admits_unrequested(context, sender, &block) {
            return Ok(());
        }
        if !block.signed_header().verify(context.chain) {
            return Err(PeerError::Unverifiable { message: "block" });
        }
        let is_conflicting = |entry: &&Entry| entry.block.header().conflicts_with(block.header());
        if let Some(Entry { block: held, .. }) = self.tree.iter_entries().find(is_conflicting) {
            let headers = Box::new([held.signed_header().clone(), block.signed_header().clone()]);
            self.evidence.report(context, Evidence::ConflictingBlocks(headers))?;
        }
        self.tree.insert_block(block);
        Ok(())
    }

    /// Returns whether the node has asked the data path for `block`.
    pub fn is_missing(&self, block: &Block) -> bool {
        self.missing_blocks.contains(&get_key(block.to_ref()))
    }

    fn admits_unrequested(&self, context: &Context, sender: NodeId, block: &Block) -> bool {
        sender.role.can_lead()
            && get_slot_distance(context, block)
                <= self.get_max_block_age(context, block.header().slot)
            && self.fits_quota(block)
    }

    /// Returns whether `block` and the other held blocks of its producer are within the limits.
    fn fits_quota(&self, block: &Block) -> bool {
        let header = block.header();
        let mut slot_count = 1;
        let mut byte_count = block.count_payload_bytes();
        for Entry { block: held, .. } in self.tree.iter_entries() {
            if held.header().producer == header.producer && held.id() != block.id() {
                slot_count += usize::from(held.header().slot == header.slot);
                byte_count += held.count_payload_bytes();
            }
        }
        slot_count <= MAX_BLOCKS_PER_PRODUCER_AND_SLOT && byte_count <= MAX_BYTES_PER_PRODUCER
    }

    /// A node that can lead never leaves the streams. While large blocks await its disk, it keeps only as
    /// many further ones. The validators hold every certified block, so it can fetch the others later.
    fn get_max_retained_lag(&self, context: &Context) -> u64 {
        if context.node.role.can_lead() && self.unpublished_blocks.is_full() {
            self.unpublished_blocks.count_blocks()
        } else {
            MAX_RETAINED_LAG
        }
    }

    /// Removes the blocks that are too old to be proposed, and all blocks of the producer of
    /// `new_block` if that exceeds its quota. Their descendants are removed too.
    ///
    /// A block stays if it is final, and while a role or a task needs it or a certificate can depend on it.
    /// A block with this node's vote may have a hidden certificate until a higher one is known.
    pub(super) fn evict_blocks(&mut self, context: &mut Context, new_block: Option<&Block>) {
        let excess_block = new_block.filter(|block| !self.fits_quota(block));
        let excess_producer = excess_block.map(|block| block.header().producer);
        let height_limit = self.tree.finalized().height.0 + self.get_max_retained_lag(context);
        let certified_entries = (self.iter_certified_blocks())
            .filter(|tip| tip.height.0 <= height_limit)
            .chain(self.tasks.iter_blocks())
            .flat_map(|tip| self.tree.iter_ancestors(get_key(tip)));
        let required_ids: BTreeSet<_> = (certified_entries.map(|entry| entry.block.id()))
            .chain(self.applying.iter().map(|(_, proof)| proof.header().compute_id()))
            .chain(self.uncertified_blocks.iter().map(|block| block.id))
            .collect();
        let keeps_final_blocks = self.certificates.final_block().height.0 <= height_limit;
        let high_view = self.certificates.high_qc().view();
        let discards = self.discard_branches(|Entry { block, voted_view, is_final, .. }| {
            let is_old = get_slot_distance(context, block) > 2 * context.timing.max_block_age;
            (is_old || excess_producer == Some(block.header().producer))
                && !required_ids.contains(&block.id())
                && !(*is_final && keeps_final_blocks)
                && voted_view.is_none_or(|view| view < high_view)
        });
        discards.into_iter().for_each(|action| context.emit(action));
    }

    /// Removes the blocks that satisfy `is_root` with their descendants, and returns the executor's tasks.
    pub(super) fn discard_branches(&mut self, is_root: impl Fn(&Entry) -> bool) -> Vec<Action> {
        let removed = self.tree.remove_branches(is_root).into_iter();
        let executed = removed.filter(|entry| entry.state == BlockState::Executed);
        executed.map(|entry| Action::Execute(Task::Discard(entry.block.id()))).collect()
    }
}

/// Returns whether the end of an epoch excludes `block`. A child of a restore's start block would fail
/// replay in the new epoch, although its producer is honest.
pub(super) fn is_excluded(chain: &Chain, block: &Block) -> bool {
    let epoch = block.header().epoch;
    epoch < chain.epoch() && chain.check_block(epoch, block.to_ref()).is_err()
}

/// Returns the time between now and the start of the slot of `block`, which may be in the future.
fn get_slot_distance(context: &Context, block: &Block) -> Duration {
    let slot_start = context.chain.get_slot_start(block.header().slot);
    Duration::from_millis(slot_start.0.abs_diff(context.now.wall.0))
}
