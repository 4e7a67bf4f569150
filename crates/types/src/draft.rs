//! The inputs of a block that its producer is still building.

use std::sync::Arc;

use crate::{Batch, Block, BlockHeader, Hash, PayloadMismatch, Signature, SignedHeader};

impl BlockHeader {
    /// Returns the header with zeros in the fields that execution derives.
    pub fn to_draft(&self) -> Self {
        Self {
            trade_count: 0,
            leaf_count: 0,
            results_root: Hash::ZERO,
            state_root: Hash::ZERO,
            node_change: None,
            ..self.clone()
        }
    }
}

/// A block without a signature or any result of execution. Nodes execute it while its producer does.
/// It is never stored or voted for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Draft(Arc<Block>);

impl Draft {
    pub fn new(header: &BlockHeader, batches: Vec<Arc<Batch>>) -> Result<Self, PayloadMismatch> {
        let header = SignedHeader { header: header.to_draft(), signature: Signature::ZERO };
        Block::new(header, batches).map(|block| Self(Arc::new(block)))
    }

    pub fn header(&self) -> &BlockHeader {
        self.0.header()
    }

    /// The header of this block has no valid signature, and is that of [`BlockHeader::to_draft`].
    pub fn as_block(&self) -> &Arc<Block> {
        &self.0
    }
}
