//! Follows parent ids down from the blocks that are known to be on the chain.
//!
//! A block of an abandoned branch has a valid finality proof, and may have a parent on the chain. Only
//! the id in a child shows that a block is on the chain, so links are never followed upward.

use std::collections::BTreeMap;

use hinterland_types::{BlockHeader, BlockId, BlockState, Height};

use crate::{Link, Observation};

/// The chain has another block at `height` than the one that the node has stored as final.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fork {
    pub height: Height,
}

/// The id that the block at some height must have.
#[derive(Clone, Copy)]
pub(crate) enum Anchor {
    /// The `parent_id` of the linked block at the next height.
    Child,
    Proven(BlockId),
    /// Operators can mistype an id, so a stored block that differs shows no fork.
    Declared(BlockId),
}

impl Observation<'_> {
    /// Returns the heights whose block is not linked although its id is known.
    pub(crate) fn list_anchors(&self) -> BTreeMap<Height, Anchor> {
        let greatest_height = self.blocks.get_greatest_height();
        let declared = self.lost_blocks.iter().map(|lost| {
            (Height(lost.first_height.0 - 1), Anchor::Declared(lost.previous_block_id))
        });
        // A final block below the end of the log may precede a snapshot of another branch.
        let final_block = Some(self.final_block).filter(|block| block.height == greatest_height);
        let start_blocks = self.chain.iter_epochs().map(|chain| chain.start_block());
        let proven =
            start_blocks.chain(final_block).map(|block| (block.height, Anchor::Proven(block.id)));
        let children =
            self.blocks.list_ranges().into_iter().filter(|(_, state)| *state == BlockState::Linked);
        let children = children.map(|(heights, _)| (Height(heights.start().0 - 1), Anchor::Child));
        let anchors = declared.chain(proven).chain(children).filter(|&(height, _)| {
            (Height(1)..=greatest_height).contains(&height)
                && self.blocks.get_state(height) != BlockState::Linked
        });
        anchors.collect()
    }

    /// Returns `None` if the child has turned out to be damaged.
    pub(crate) fn read_expected_id(&self, height: Height, anchor: Anchor) -> Option<BlockId> {
        match anchor {
            Anchor::Child => (self.read_header)(height.next()).map(|child| child.parent_id),
            Anchor::Proven(id) | Anchor::Declared(id) => Some(id),
        }
    }

    /// Links the stored block at `height`, and the stored blocks directly below it, if it has the id
    /// of `anchor`.
    pub(crate) fn link_stored_blocks(
        &self,
        height: Height,
        anchor: Anchor,
    ) -> Result<Option<Link>, Fork> {
        let Some(stored_heights) = self.blocks.find_stored_range(height) else { return Ok(None) };
        let ids = self.read_expected_id(height, anchor).zip((self.read_header)(height));
        let Some((expected_id, header)) = ids else { return Ok(None) };
        if header.compute_id() == expected_id {
            return Ok(Some(self.blocks.create_link(*stored_heights.start()..=height)));
        }
        let is_declared = matches!(anchor, Anchor::Declared(_)) || self.blocks.is_lost(height);
        if is_declared { Ok(None) } else { Err(Fork { height }) }
    }

    /// Returns the stored block below `child`, if it is not the parent of `child`.
    pub(crate) fn find_conflicting_parent(&self, child: &BlockHeader) -> Option<BlockHeader> {
        (self.read_header)(Height(child.height.0 - 1))
            .filter(|parent| parent.compute_id() != child.parent_id)
    }
}
