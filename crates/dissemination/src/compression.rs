//! The compression of runs. It halves the bytes, packets and chunks per trade, and every node pays
//! for those, while only the producer compresses. See `journal/data-path/validator-cpu.md`.

use std::cell::RefCell;

use hinterland_types::encode;
use zstd::bulk::{Compressor, Decompressor};

use crate::{MAX_CHUNK_BYTES, MAX_RUN_CHUNKS};

const COMPRESSION_LEVEL: i32 = 1;
/// A payload expands by at most this factor, so the limits on bytes also bound the receivers' work.
const MAX_EXPANSION: usize = 3;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Returns a length-prefixed Zstandard frame, padded to stay within `MAX_EXPANSION`. Returns `None`
/// unless that is shorter than `encoded_run`.
pub(crate) fn compress_run(encoded_run: &[u8]) -> Option<Vec<u8>> {
    let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(encoded_run)).ok()?;
    let mut payload = encode(&frame);
    payload.resize(payload.len().max(encoded_run.len().div_ceil(MAX_EXPANSION)), 0);
    (payload.len() < encoded_run.len()).then_some(payload)
}

/// Returns `None` if `payload` is malformed, or expands beyond `MAX_EXPANSION` or the longest run.
pub(crate) fn decompress_run(payload: &[u8]) -> Option<Vec<u8>> {
    let (&frame_length, padded_frame) = payload.split_first_chunk()?;
    let frame = padded_frame.get(..u32::from_le_bytes(frame_length) as usize)?;
    let mut encoded_run =
        vec![0; (payload.len() * MAX_EXPANSION).min(MAX_RUN_CHUNKS * MAX_CHUNK_BYTES)];
    let length = DECOMPRESSOR.with_borrow_mut(|decompressor| {
        decompressor.decompress_to_buffer(frame, encoded_run.as_mut_slice())
    });
    encoded_run.truncate(length.ok()?);
    Some(encoded_run)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn repetitive_run_is_padded_to_the_expansion_limit_and_refused_without_the_padding() {
        let encoded_run = vec![7; 30_000];
        let payload = compress_run(&encoded_run).unwrap();
        assert_eq!(payload.len(), 10_000);
        assert_eq!(decompress_run(&payload), Some(encoded_run));
        assert_eq!(decompress_run(&payload[..9_999]), None);
    }

    #[test]
    fn payload_that_expands_beyond_the_longest_run_is_refused() {
        let payload = compress_run(&vec![7; MAX_RUN_CHUNKS * MAX_CHUNK_BYTES + 1]).unwrap();
        assert_eq!(decompress_run(&payload), None);
    }

    #[test]
    fn random_bytes_neither_compress_nor_decompress() {
        let mut bytes = vec![0; 5_000];
        ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut bytes);
        assert_eq!(compress_run(&bytes), None);
        for payload in [&bytes[..], &bytes[..3], &encode(&bytes)] {
            assert_eq!(decompress_run(payload), None);
        }
    }
}
