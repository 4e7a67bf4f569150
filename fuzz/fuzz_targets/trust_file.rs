//! A trust file or a certificate yields only epochs of the chain, and the state survives a round trip.
#![no_main]

use std::fs;

use hinterland_fuzz::FIXTURE;
use hinterland_fuzz::restore::{RESTORED_CHAIN, assert_genuine_epochs};
use hinterland_trust::{TrustFile, TrustState, encode_state, read_certificate};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let temporary_file = tempfile::NamedTempFile::new().unwrap();
    let file = TrustFile::new(temporary_file.path());
    fs::write(file.path(), bytes).unwrap();
    read_certificate(file.path(), &FIXTURE.chain).iter().for_each(assert_genuine_epochs);
    // The proofs that `RESTORED_CHAIN` has are compared, and not verified again.
    if let Ok(state) = file.read(&RESTORED_CHAIN) {
        assert_genuine_epochs(&state.chain);
        drop(state.merge(&TrustState::new(RESTORED_CHAIN.clone())));
        drop(state.import(&RESTORED_CHAIN));
        let text = encode_state(&state);
        fs::write(file.path(), &text).unwrap();
        assert_eq!(encode_state(&file.read(&RESTORED_CHAIN).unwrap()), text);
    }
});
