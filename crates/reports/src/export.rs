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
    #[error("the export lacks the block of the checkpoint, {id} at height {height}")]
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

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct ExportRecord {
    pub block: Arc<Block>,
    pub proof: FinalityProof,
}

impl ExportRecord {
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
        borsh::from_slice(&payload).map(Some).map_err(ExportError::Malformed)
    }

    pub fn check_parent(&self, parent: BlockRef) -> Result<(), ExportError> {
        let header = self.block.header();
        ProofError::check_field("height", header.height, parent.height.next())?;
        Ok(ProofError::check_field("parent_id", header.parent_id, parent.id)?)
    }

    /// Checks that the block is final and that its producer signed it. If it ends its
    /// epoch, it adds the next one to `epochs`.
    pub fn verify_signatures(&self, epochs: &EpochRegistry) -> Result<(), ExportError> {
        let chain = &epochs.get_chain();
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
