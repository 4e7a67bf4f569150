//! Adds final blocks to the member index.

use std::path::Path;
use std::sync::Arc;

use hinterland_storage::{MemberIndex, StorageError, ignore_corruption};
use hinterland_types::{Height, ResultTree};

use crate::state::ServerState;

/// Its caller decides how much CPU time it gets. Reads are correct whatever it has indexed.
pub struct MemberIndexer {
    state: Arc<ServerState>,
    index: Arc<MemberIndex>,
    last_height: Height,
}

impl MemberIndexer {
    pub(crate) fn open(
        state: Arc<ServerState>,
        directory: &Path,
        uploads_parts: bool,
    ) -> Result<Self, StorageError> {
        let index =
            Arc::new(MemberIndex::open(directory, state.blocks.get_store(), uploads_parts)?);
        assert!(state.blocks.member_index.set(index.clone()).is_ok(), "a server has one indexer");
        Ok(Self { state, index, last_height: Height(0) })
    }

    /// Returns whether a read has needed a block that is not indexed yet.
    pub fn is_requested(&self) -> bool {
        self.state.blocks.requested_height.lock().is_some()
    }

    /// Returns false if every published block of the log is indexed.
    pub fn index_next_block(&mut self) -> Result<bool, StorageError> {
        self.index.remove_pruned_parts()?;
        let blocks = &self.state.blocks;
        let latest_block = blocks.latest_block.lock().take();
        let Some(height) = self.select_height() else { return Ok(false) };
        let directory = blocks.get_directory();
        let latest_block = latest_block.filter(|block| block.height() == height);
        if let Some(block) = latest_block.or_else(|| blocks.peek_cached(height)) {
            self.index.append_block(block.block.to_ref(), &block.tree, &directory)?;
        } else if let Some(stored) = ignore_corruption(blocks.get_store().read_finalized(height))? {
            let tree = ResultTree::rebuild(&directory, &stored)?;
            self.index.append_block(stored.block.to_ref(), &tree, &directory)?;
        }
        self.last_height = height;
        Ok(true)
    }

    /// [`Self::index_next_block`] does this too.
    pub fn remove_pruned_parts(&self) -> Result<(), StorageError> {
        self.index.remove_pruned_parts()
    }

    /// Frees disk space. Returns false if the index has no file left.
    pub fn remove_oldest_part(&self) -> Result<bool, StorageError> {
        self.index.remove_oldest_part()
    }

    /// Moves what is in memory to a file, as [`Self::index_next_block`] does when a part is full.
    pub fn flush_index(&self) -> Result<(), StorageError> {
        self.index.store_open_part()
    }

    /// Prefers the blocks from the requested height on, and then those that continue the open part.
    fn select_height(&self) -> Option<Height> {
        let published_height = self.state.get_published_height()?;
        let find_height =
            |base| self.index.find_unindexed_height(base).filter(|&h| h <= published_height);
        let mut requested_height = self.state.blocks.requested_height.lock();
        *requested_height = requested_height.and_then(|height| find_height(Height(height.0 - 1)));
        requested_height
            .or_else(|| find_height(self.last_height))
            .or_else(|| find_height(Height(0)))
    }
}
