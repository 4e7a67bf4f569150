//! The compression of block records. Both confirmations of a trade repeat its terms.

use borsh::BorshDeserialize;
use hinterland_types::{Block, encode};

use super::record::RecordKey;

/// Compression delays the vote for a block of this length by about 10 ms, part of which overlaps its
/// replay. For longer blocks it costs more than it saves. See `journal/log.md`.
const MAX_LENGTH: usize = 2 << 20;

/// Returns `None` if `block` is too long to compress.
pub fn compress_block(block: &Block) -> Option<(u32, Vec<u8>)> {
    // The first comparison avoids encoding a long block twice.
    let bytes = (block.count_payload_bytes() <= MAX_LENGTH).then(|| encode(block))?;
    (bytes.len() <= MAX_LENGTH).then(|| (bytes.len() as u32, lz4_flex::block::compress(&bytes)))
}

/// Decodes the start of the `payload` of a record with `key`.
pub fn decode_payload<T: BorshDeserialize>(key: RecordKey, mut payload: &[u8]) -> Option<T> {
    let RecordKey::Block { is_compressed: true, .. } = key else {
        return T::deserialize(&mut payload).ok();
    };
    let (length, compressed): (u32, Vec<u8>) = borsh::from_slice(payload).ok()?;
    let length = Some(length as usize).filter(|&length| length <= MAX_LENGTH)?;
    borsh::from_slice(&lz4_flex::block::decompress(&compressed, length).ok()?).ok()
}
