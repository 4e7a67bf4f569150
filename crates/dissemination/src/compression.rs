//! The compression of runs, which encodes their batches by column. It halves the bytes, packets and chunks
//! per trade. See `journal/data-path/column-encoding.md`. The hints of the batches' signatures precede the
//! columns.

use std::sync::Arc;

use borsh::BorshDeserialize;
use hinterland_types::{Batch, SignatureHint, append_columns, decode_columns, encode};

use crate::MAX_RUN_BYTES;

/// A payload expands by at most this factor, so the limits on bytes also bound the receivers' work.
const MAX_EXPANSION: usize = 3;

/// Returns the hints and the columns of `batches`, padded to stay within `MAX_EXPANSION`. Returns `None`
/// unless the columns are shorter than `encoded_length`, the sum of the batches' encoded lengths.
pub(crate) fn compress_run(batches: &[Arc<Batch>], encoded_length: usize) -> Option<Vec<u8>> {
    let mut hints = Vec::from_iter(batches.iter().map(|batch| batch.get_hint()));
    while hints.pop_if(|hint| hint.is_none()).is_some() {}
    let mut payload = encode(&hints);
    let max_length = MAX_RUN_BYTES.min(payload.len() + encoded_length);
    payload.reserve(encoded_length);
    append_columns(&mut payload, batches);
    payload.resize(payload.len().max(encoded_length.div_ceil(MAX_EXPANSION)), 0);
    (payload.len() < max_length).then_some(payload)
}

/// Returns `None` if `payload` is malformed, or expands beyond `MAX_EXPANSION` or the longest run.
pub(crate) fn decompress_run(mut payload: &[u8]) -> Option<Vec<Arc<Batch>>> {
    let max_bytes = (payload.len() * MAX_EXPANSION).min(MAX_RUN_BYTES);
    let hints = Vec::<Option<SignatureHint>>::deserialize(&mut payload).ok()?;
    let batches = decode_columns(payload, max_bytes).ok()?;
    for (batch, hint) in batches.iter().zip(hints) {
        hint.into_iter().for_each(|hint| batch.set_hint(hint));
    }
    Some(batches)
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
    fn run_carries_the_hints_that_its_batches_have() {
        let batches = Vec::from_iter((1..=4).map(|count| create_run(1, 10 * count).0.remove(0)));
        [&batches[0], &batches[2]].into_iter().for_each(|batch| batch.compute_hint());
        let encoded_length = batches.iter().map(|batch| batch.encoded_length()).sum();
        let decoded = decompress_run(&compress_run(&batches, encoded_length).unwrap()).unwrap();
        let list_hints = |run: &[Arc<Batch>]| Vec::from_iter(run.iter().map(|b| b.get_hint()));
        assert_eq!(list_hints(&decoded), list_hints(&batches));
        assert_eq!(list_hints(&decoded).into_iter().flatten().count(), 2);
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
