//! The compression of runs, which encodes their batches by column. It halves the bytes, packets and chunks
//! per trade. See `journal/data-path/column-encoding.md`.

use std::sync::Arc;

use hinterland_types::{Batch, append_columns, decode_columns};

use crate::MAX_RUN_BYTES;

/// A payload expands by at most this factor, so the limits on bytes also bound the receivers' work.
const MAX_EXPANSION: usize = 3;

/// Returns the columns of `batches`, padded to stay within `MAX_EXPANSION`. Returns `None` unless that is
/// shorter than `encoded_length`, the sum of their encoded lengths.
pub(crate) fn compress_run(batches: &[Arc<Batch>], encoded_length: usize) -> Option<Vec<u8>> {
    let mut payload = Vec::with_capacity(encoded_length);
    append_columns(&mut payload, batches);
    payload.resize(payload.len().max(encoded_length.div_ceil(MAX_EXPANSION)), 0);
    (payload.len() < encoded_length).then_some(payload)
}

/// Returns `None` if `payload` is malformed, or expands beyond `MAX_EXPANSION` or the longest run.
pub(crate) fn decompress_run(payload: &[u8]) -> Option<Vec<Arc<Batch>>> {
    decode_columns(payload, (payload.len() * MAX_EXPANSION).min(MAX_RUN_BYTES)).ok()
}

#[cfg(test)]
mod tests {
    use hinterland_types::Slot;
    use hinterland_types::testing::{Fixture, get_utility_name};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Returns batches of `trade_count` equal trades each, and their encoded length.
    fn create_run(batch_count: usize, trade_count: usize) -> (Vec<Arc<Batch>>, usize) {
        let fixture = Fixture::default();
        let trades = vec![fixture.create_trade("repeated", 0, 1); trade_count];
        let batch = fixture.sign_batch(get_utility_name(0), Slot(1), trades);
        let encoded_length = batch_count * batch.encoded_length();
        (vec![batch; batch_count], encoded_length)
    }

    #[test]
    fn repetitive_run_is_padded_to_the_expansion_limit_and_refused_without_the_padding() {
        let (batches, encoded_length) = create_run(2, 1_000);
        let payload = compress_run(&batches, encoded_length).unwrap();
        assert_eq!(payload.len(), encoded_length.div_ceil(3));
        assert_eq!(decompress_run(&payload), Some(batches));
        assert_eq!(decompress_run(&payload[..payload.len() - 1]), None);
    }

    #[test]
    fn payload_that_expands_beyond_the_longest_run_is_refused() {
        let fitting_count = MAX_RUN_BYTES / create_run(1, 1_000).1;
        for (batch_count, is_accepted) in [(fitting_count, true), (fitting_count + 1, false)] {
            let (batches, encoded_length) = create_run(batch_count, 1_000);
            let payload = compress_run(&batches, encoded_length).unwrap();
            assert_eq!(decompress_run(&payload).is_some(), is_accepted);
        }
    }

    #[test]
    fn single_trade_is_not_compressed_and_random_bytes_do_not_decompress() {
        let (batches, encoded_length) = create_run(1, 1);
        assert_eq!(compress_run(&batches, encoded_length), None);
        let mut bytes = vec![0; 5_000];
        ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut bytes);
        for payload in [&bytes[..], &bytes[..3], &[]] {
            assert_eq!(decompress_run(payload), None);
        }
    }
}
