//! Any columns decode without a panic and within their limit, to batches that agree with their own bytes.
//! Those batches, and any in the plain encoding, survive a round trip.
#![no_main]

use std::sync::Arc;

use hinterland_types::{Batch, append_columns, decode_columns, encode};

const MAX_BYTES: usize = 1 << 16;

fn assert_round_trip(batches: &[Arc<Batch>]) {
    let mut columns = Vec::new();
    append_columns(&mut columns, batches);
    assert_eq!(encode(&decode_columns(&columns, usize::MAX).unwrap()), encode(&batches));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(batches) = decode_columns(input, MAX_BYTES) {
        assert!(batches.iter().map(|batch| batch.encoded_length()).sum::<usize>() <= MAX_BYTES);
        let parsed: Vec<Batch> = borsh::from_slice(&encode(&batches)).unwrap();
        assert_eq!(format!("{batches:?}"), format!("{parsed:?}"));
        assert_round_trip(&batches);
    }
    if let Ok(batches) = borsh::from_slice::<Vec<Arc<Batch>>>(input) {
        assert_round_trip(&batches);
    }
});
