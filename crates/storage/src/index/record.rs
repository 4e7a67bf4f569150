//! The latest final result of every identity, for a node whose trade index drops expired entries.

use std::fs;
use std::path::Path;

use hinterland_types::{
    BlockRef, Height, IdentityDigest, IndexEntry, QuarterHour, ResultLocation, TradeIndex,
};

use super::{DiskTradeIndex, IndexFailure, IndexLoader};
use crate::error::{IoContext, Result};

/// The entry under this key names the last block. It is in the same run as that block's results.
const LAST_BLOCK_KEY: IdentityDigest = IdentityDigest(0);

/// It is derived from the log, and is deleted if it does not match. Like the trade index, a read that
/// meets damage panics, and the next [`Self::open`] discards the damaged part.
pub struct IdentityRecord {
    index: DiskTradeIndex,
    failure: IndexFailure,
}

impl IdentityRecord {
    /// Discards what is damaged or above `finalized_height`.
    pub fn open(directory: &Path, finalized_height: Height) -> Result<Self> {
        let failure = IndexFailure::default();
        let loader = IndexLoader::open(directory, finalized_height, Some(failure.clone()))?;
        let mut index = loader.finish(Height(0))?;
        // Each call of `append_blocks` becomes a run, so that a restart does not read its blocks again.
        index.set_memtable_capacity(1);
        Ok(Self { index, failure })
    }

    /// Returns the height up to which the record holds every result.
    pub fn get_height(&self) -> Height {
        self.index.get_indexed_height()
    }

    /// Returns whether the record was built from the branch that ends with `block`.
    pub fn ends_with(&self, block: BlockRef) -> bool {
        self.index.find_entry(LAST_BLOCK_KEY) == Some(create_last_block_entry(block))
    }

    /// Adds the results of the blocks up to `last_block`, in the order of their execution.
    pub fn append_blocks(&self, mut entries: Vec<IndexEntry>, last_block: BlockRef) -> Result<()> {
        self.failure.take_error().map_or(Ok(()), Err)?;
        entries.push(create_last_block_entry(last_block));
        self.index.insert_entries(last_block.height, &entries, QuarterHour(0));
        Ok(())
    }

    /// Returns the entries of `identities`, each with its index in them.
    pub fn find_entries(&self, identities: &[IdentityDigest]) -> Vec<(usize, IndexEntry)> {
        self.index.find_entries(identities)
    }

    /// Deletes the record in `directory`, if there is one. It must not be open.
    pub fn remove_files(directory: &Path) -> Result<()> {
        if directory.exists() {
            fs::remove_dir_all(directory).context("remove", directory)?;
        }
        Ok(())
    }
}

fn create_last_block_entry(block: BlockRef) -> IndexEntry {
    IndexEntry {
        identity: LAST_BLOCK_KEY,
        terms_digest: u128::from_le_bytes(*block.id.0.first_chunk().expect("an id has 32 bytes")),
        delivery_start: QuarterHour(0),
        location: ResultLocation { height: block.height, leaf_index: 0 },
    }
}
