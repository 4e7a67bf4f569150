//! A final block in the form in which it travels to a node that lacks it.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    Block, BlockResults, FinalityProof, FinalizedBlock, Height, PackedBlock, encode,
};

use crate::SYNC_RESPONSE_BYTES;

/// The confirmations at which an answer takes no further block. It bounds the memory of an answer
/// that is decoded at once.
pub const SYNC_RESPONSE_CONFIRMATIONS: u64 = 50_000;

/// It stays encoded until the node uses it, so an unrequested frame cannot expand. A waiting block
/// also takes less memory, and is passed on to peers without work.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncedBlock {
    /// `None` for a node that holds the block, and has asked only for its write set.
    pub block: Option<PackedBlock>,
    encoded_results: Vec<u8>,
    pub proof: FinalityProof,
}

impl SyncedBlock {
    pub fn new(block: Option<PackedBlock>, results: &BlockResults, proof: FinalityProof) -> Self {
        Self { block, encoded_results: encode(results), proof }
    }

    pub fn to_write_set(&self) -> Self {
        let Self { encoded_results, proof, .. } = self;
        Self { block: None, encoded_results: encoded_results.clone(), proof: proof.clone() }
    }

    /// Returns the height that the proof claims, or 0 if it has no header.
    pub fn get_height(&self) -> Height {
        self.proof.headers.last().map(|header| header.height).unwrap_or_default()
    }

    pub fn count_bytes(&self) -> u64 {
        borsh::object_length(self).expect("a block is encodable") as u64
    }

    /// The caller must have verified the block's header, which limits the memory that this takes.
    pub fn unpack_block(&self) -> io::Result<Arc<Block>> {
        let packed = self.block.as_ref().ok_or_else(|| io::Error::other("block is absent"))?;
        packed.unpack_final_block().map(Arc::new)
    }

    /// Takes `held_block`, if there is one, instead of decoding the same block again.
    pub fn decode(&self, held_block: Option<Arc<Block>>) -> io::Result<FinalizedBlock> {
        let block = held_block.map_or_else(|| self.unpack_block(), Ok)?;
        let results = borsh::from_slice(&self.encoded_results)?;
        FinalizedBlock { block, results, proof: self.proof.clone() }.check_outcome_count()
    }
}

impl From<&FinalizedBlock> for SyncedBlock {
    fn from(FinalizedBlock { block, results, proof }: &FinalizedBlock) -> Self {
        Self::new(Some(PackedBlock::new(block)), results, proof.clone())
    }
}

/// Takes as many of `blocks` as one answer holds, and at least one.
pub(crate) fn take_answer(
    mut blocks: impl Iterator<Item = Arc<SyncedBlock>>,
) -> Vec<Arc<SyncedBlock>> {
    let mut answer = Vec::new();
    let (mut byte_count, mut confirmation_count) = (0, 0);
    while byte_count <= SYNC_RESPONSE_BYTES as u64
        && confirmation_count <= SYNC_RESPONSE_CONFIRMATIONS
        && let Some(synced) = blocks.next()
    {
        byte_count += synced.count_bytes();
        let header = synced.proof.headers.last();
        confirmation_count += header.map_or(0, |header| u64::from(header.confirmation_count));
        answer.push(synced);
    }
    answer
}
