//! The encodings of block records. See `journal/data-path/column-encoding.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Block, PackedBlock};

use super::record::MAX_PAYLOAD_LENGTH;

/// Encoding a block of this length takes about 15 ms. Longer ones come at rates at which the processor is
/// the limit.
const MAX_PACKED_LENGTH: usize = 4 << 20;
/// No release has compressed a longer block with LZ4.
const MAX_LZ4_LENGTH: usize = 2 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockEncoding {
    Plain,
    /// Only earlier releases write it.
    Lz4,
    /// A [`PackedBlock`].
    Columns,
}

/// Returns `None` if `block` is too long.
pub fn pack_block(block: &Block) -> Option<PackedBlock> {
    (block.count_payload_bytes() <= MAX_PACKED_LENGTH).then(|| PackedBlock::new(block))
}

/// Like [`decode_block`], but does no work on a record that is packed already.
pub fn decode_packed_block(encoding: BlockEncoding, payload: &[u8]) -> Option<PackedBlock> {
    match encoding {
        BlockEncoding::Columns => borsh::from_slice(payload).ok(),
        _ => decode_block(encoding, payload).map(|block| PackedBlock::new(&block)),
    }
}

/// Returns `None` unless `payload` is a block in `encoding`.
pub fn decode_block(encoding: BlockEncoding, payload: &[u8]) -> Option<Block> {
    match encoding {
        BlockEncoding::Plain => borsh::from_slice(payload).ok(),
        BlockEncoding::Lz4 => {
            let (length, compressed): (u32, Vec<u8>) = borsh::from_slice(payload).ok()?;
            let length = Some(length as usize).filter(|&length| length <= MAX_LZ4_LENGTH)?;
            borsh::from_slice(&lz4_flex::block::decompress(&compressed, length).ok()?).ok()
        }
        BlockEncoding::Columns => {
            borsh::from_slice::<PackedBlock>(payload).ok()?.unpack_block(MAX_PAYLOAD_LENGTH).ok()
        }
    }
}
