//! The format of an exported chain: a header, then one record per height from 1.
//!
//! A record has no results, because a replay derives them. Every byte of it is therefore covered
//! by a signature.

use std::io::{self, BufRead, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    Block, BlockId, BlockRef, Chain, ChainId, EpochProof, EpochRegistry, FinalityProof, Height,
    MAX_BLOCK_BYTES, ProofError, encode,
};

const MAGIC: [u8; 16] = *b"hinterland-chain";
const EXPORT_FORMAT_VERSION: u32 = 1;
/// Leaves as much room for the headers of a proof as for the block.
const MAX_RECORD_BYTES: usize = 2 * MAX_BLOCK_BYTES;

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error(
        "the export lacks the block of the checkpoint, {id} at height {height}. If a restore has \
         abandoned that block, replay with a new checkpoint directory"
    )]
    MissingBlock { height: Height, id: BlockId },
    #[error("the file is not an exported chain")]
    WrongMagic,
    #[error("the data ends within a record")]
    Truncated,
    #[error("the record's length field {length} is corrupt")]
    CorruptLength { length: u32 },
    #[error("the record does not decode: {0}")]
    Malformed(io::Error),
    #[error("the producer's signature does not verify")]
    InvalidProducerSignature,
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for ExportError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Truncated } else { Self::Io(error) }
    }
}

pub fn write_export_header(writer: &mut impl Write, chain: &Chain) -> io::Result<()> {
    (MAGIC, EXPORT_FORMAT_VERSION, chain.id()).serialize(writer)
}

pub fn read_export_header(reader: &mut impl Read, chain: &Chain) -> Result<(), ExportError> {
    let header = <([u8; 16], u32, ChainId)>::deserialize_reader(reader).ok();
    let (_, version, chain_id) =
        header.filter(|(magic, ..)| *magic == MAGIC).ok_or(ExportError::WrongMagic)?;
    ProofError::check_field("format_version", version, EXPORT_FORMAT_VERSION)?;
    Ok(ProofError::check_field("chain_id", chain_id, chain.id())?)
}

#[derive(Debug, Clone)]
pub struct ExportRecord {
    pub block: Arc<Block>,
    pub proof: FinalityProof,
    /// The certificates of the restores that start from the parent of `block`. They are encoded only
    /// if there are any.
    pub restores: Vec<Arc<EpochProof>>,
}

impl BorshSerialize for ExportRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.block, &self.proof).serialize(writer)?;
        self.restores.iter().try_for_each(|restore| restore.serialize(writer))
    }
}

impl ExportRecord {
    pub fn new(chain: &Chain, block: Arc<Block>, proof: FinalityProof) -> Self {
        Self { restores: list_restores(chain, &block), block, proof }
    }

    fn decode(mut payload: &[u8]) -> io::Result<Self> {
        let (block, proof) = BorshDeserialize::deserialize(&mut payload)?;
        let mut restores = Vec::new();
        while !payload.is_empty() {
            restores.push(BorshDeserialize::deserialize(&mut payload)?);
        }
        Ok(Self { block, proof, restores })
    }

    /// Returns whether later records need the epochs that [`ExportRecord::verify_signatures`] adds.
    pub fn adds_epochs(&self) -> bool {
        self.block.header().node_change.is_some() || !self.restores.is_empty()
    }

    /// The length is followed by its complement, so that corruption does not look like truncation.
    pub fn write_to(&self, writer: &mut impl Write) -> io::Result<()> {
        let payload = encode(self);
        let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
        (length, !length).serialize(writer)?;
        writer.write_all(&payload)
    }

    /// Returns `None` at the end of the data.
    pub fn read_from(reader: &mut impl BufRead) -> Result<Option<Self>, ExportError> {
        let Some(length) = read_record_length(reader)? else { return Ok(None) };
        let mut payload = vec![0; length as usize];
        reader.read_exact(&mut payload)?;
        Self::decode(&payload).map(Some).map_err(ExportError::Malformed)
    }

    pub fn check_parent(&self, parent: BlockRef) -> Result<(), ExportError> {
        let header = self.block.header();
        ProofError::check_field("height", header.height, parent.height.next())?;
        Ok(ProofError::check_field("parent_id", header.parent_id, parent.id)?)
    }

    /// Checks that the block is final and that its producer signed it. It adds the epochs of
    /// `restores` to `epochs`, and the next one if the block ends its epoch.
    pub fn verify_signatures(&self, epochs: &EpochRegistry) -> Result<(), ExportError> {
        self.restores.iter().try_for_each(|restore| epochs.add_epoch(restore))?;
        let chain = &epochs.get_chain();
        // A verifier that knows the restores must not accept a record that another one refuses.
        let expected = list_restores(chain, &self.block);
        let list_epochs = |proofs: &[Arc<EpochProof>]| {
            format!("{:?}", Vec::from_iter(proofs.iter().map(|proof| proof.get_next_epoch().0)))
        };
        ProofError::check_field(
            "the epochs of restores",
            list_epochs(&self.restores),
            list_epochs(&expected),
        )?;
        let proven_id = self.proof.verify(chain)?.compute_id();
        ProofError::check_field("block_id", self.block.id(), proven_id)?;
        let is_signed = self.block.signed_header().verify(chain);
        is_signed.then_some(()).ok_or(ExportError::InvalidProducerSignature)?;
        if let Some(proof) = EpochProof::for_block(&self.block, &self.proof.certificate) {
            epochs.add_epoch(&Arc::new(proof))?;
        }
        Ok(())
    }
}

fn list_restores(chain: &Chain, block: &Block) -> Vec<Arc<EpochProof>> {
    let mut proofs = chain.list_epoch_proofs(block.header().epoch);
    let parent_id = block.header().parent_id;
    proofs.retain(|proof| proof.as_restore().is_some_and(|r| r.start_block.id == parent_id));
    proofs
}

/// Returns `None` at the end of the data.
fn read_record_length(reader: &mut impl BufRead) -> Result<Option<u32>, ExportError> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut prefix = [[0; 4]; 2];
    reader.read_exact(prefix.as_flattened_mut())?;
    let [length, complement] = prefix.map(u32::from_le_bytes);
    if complement != !length || length as usize > MAX_RECORD_BYTES {
        return Err(ExportError::CorruptLength { length });
    }
    Ok(Some(length))
}
