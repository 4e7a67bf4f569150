//! The compression of block records. Both confirmations of a trade repeat its terms.

use borsh::BorshDeserialize;
use hinterland_types::{Block, append_encoding};
use lz4_flex::block::{compress_into, get_maximum_output_size};

use super::record::RecordKey;

/// Compression delays the vote for a block of this length by about 10 ms, part of which overlaps its
/// replay. For longer blocks it costs more than it saves. See `journal/storage/log.md`.
const MAX_LENGTH: usize = 2 << 20;

/// Reuses its buffers, because new ones of this size cost a page fault per 4 KiB.
#[derive(Default)]
pub struct BlockCompressor {
    encoded: Vec<u8>,
    compressed: Vec<u8>,
}

impl BlockCompressor {
    /// Returns the encoded length and the compressed bytes, or `None` if `block` is too long.
    pub fn compress_block(&mut self, block: &Block) -> Option<(u32, &[u8])> {
        let Self { encoded, compressed } = self;
        // This comparison avoids encoding a long block twice.
        if block.count_payload_bytes() > MAX_LENGTH {
            return None;
        }
        encoded.clear();
        append_encoding(encoded, block);
        (encoded.len() <= MAX_LENGTH).then(|| {
            compressed.resize(compressed.len().max(get_maximum_output_size(encoded.len())), 0);
            let length =
                compress_into(encoded, compressed).expect("the buffer has the maximum size");
            (encoded.len() as u32, &compressed[..length])
        })
    }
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
