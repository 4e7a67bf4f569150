//! What the protocol, its peers and its driver exchange to load a snapshot or to backfill blocks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_ledger::{ChunkId, IndexChunk, Ledger, SnapshotError, SnapshotImporter};
use hinterland_types::{
    Chain, Directory, FinalityProof, FinalizedBlock, Height, ProofError, ResultTree, SignedHeader,
    TradeIndex,
};

use crate::Publication;

/// The number of hash chains that are fetched at a time, each from another peer.
const MAX_PARALLEL_CHUNK_COUNT: usize = 8;
/// A fetched proof is stored and copied into receipts, and any later certificate would give a valid
/// one. An honest proof spans only the blocks that its author held at one time.
pub(crate) const MAX_PROOF_HEADERS: usize = 1_024;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotRequest {
    /// Asks for the recipient's latest snapshot, if it is at or above `min_height`.
    Manifest {
        min_height: Height,
    },
    Chunk {
        height: Height,
        chunk_id: ChunkId,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a part is always in an Arc")]
pub enum SnapshotPart {
    Manifest { finalized: FinalizedBlock, manifest: Vec<u8> },
    Chunk(Vec<u8>),
}

#[derive(Debug, Clone)]
pub enum ImportTask {
    /// Verifies and stores a peer's answer. A manifest replaces an unfinished import.
    Verify(SnapshotRequest, Arc<SnapshotPart>),
    /// Replaces the ledger with the complete snapshot.
    Install,
    /// Frees the memory and the files of an unfinished import, if there is one.
    Discard,
}

/// The chunks to fetch next, of which there are none if the snapshot is complete.
pub type ImportResult = Result<Vec<ChunkId>, ImportError>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error("the producer's signature of the block at height {height} does not verify")]
    Signature { height: Height },
    #[error("the finality proof has {header_count} headers; the limit is {MAX_PROOF_HEADERS}")]
    ProofTooLong { header_count: usize },
}

pub enum ImportOutput {
    /// To be delivered as [`crate::Event::Imported`].
    Verified(SnapshotRequest, ImportResult),
    /// The snapshot's block. The driver makes its view durable, and then treats it as
    /// [`crate::TaskOutput::Finalized`].
    Installed(Box<Publication>),
}

/// Where a driver keeps the verified index entries of a snapshot.
pub trait SnapshotStore {
    type Error;

    fn start_import(&mut self, height: Height) -> Result<(), Self::Error>;

    /// Does nothing unless an import is unfinished.
    fn discard_import(&mut self) -> Result<(), Self::Error>;

    fn store_chunks(&mut self, chunks: Vec<IndexChunk>) -> Result<(), Self::Error>;

    fn build_index(&mut self) -> Result<Arc<dyn TradeIndex>, Self::Error>;
}

/// Checks that a peer's block is final and has those results, without its parent's state.
/// `directory` is from the block's height or a later one.
pub fn verify_finalized_block(
    chain: &Chain,
    directory: &Directory,
    finalized: &FinalizedBlock,
) -> Result<ResultTree, ImportError> {
    verify_final_header(chain, finalized.block.signed_header(), &finalized.proof)?;
    Ok(ResultTree::rebuild(directory, finalized)?)
}

/// Checks that `proof` makes the block of `signed` final, and that its producer has signed it.
pub(crate) fn verify_final_header(
    chain: &Chain,
    signed: &SignedHeader,
    proof: &FinalityProof,
) -> Result<(), ImportError> {
    if proof.headers.len() > MAX_PROOF_HEADERS {
        return Err(ImportError::ProofTooLong { header_count: proof.headers.len() });
    }
    let header = proof.verify(chain)?;
    ProofError::check_field("block_id", signed.header.compute_id(), header.compute_id())?;
    if !signed.verify(chain) {
        return Err(ImportError::Signature { height: header.height });
    }
    Ok(())
}

/// The executor's state between the manifest of a snapshot and its installation.
pub(crate) struct Import {
    pub importer: SnapshotImporter,
    finalized: FinalizedBlock,
    tree: Arc<ResultTree>,
}

impl Import {
    pub fn start(
        chain: &Arc<Chain>,
        finalized: &FinalizedBlock,
        manifest: &[u8],
    ) -> Result<Self, ImportError> {
        let header = finalized.block.header();
        let importer = SnapshotImporter::new(chain.clone(), header, Height(0), manifest)?;
        let tree = Arc::new(verify_finalized_block(chain, importer.directory(), finalized)?);
        Ok(Self { importer, finalized: finalized.clone(), tree })
    }

    pub fn list_next_chunk_ids(&self) -> Vec<ChunkId> {
        self.importer.iter_next_chunk_ids().take(MAX_PARALLEL_CHUNK_COUNT).collect()
    }

    pub fn finish(self, index: Arc<dyn TradeIndex>) -> (Ledger, Publication) {
        let Self { importer, finalized, tree } = self;
        let ledger = importer.finish(index).expect("only a complete snapshot is installed");
        let view = ledger.get_view();
        (ledger, Publication { finalized, tree, view, entries: Vec::new() })
    }
}
