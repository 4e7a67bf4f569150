//! The input is a sequence of steps, which a validator and a producer each undergo.
#![no_main]

use borsh::BorshDeserialize;
use hinterland_fuzz::data_path::{Step, run_steps};
use hinterland_types::{NodeId, Role};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for role in [Role::Validator, Role::Producer] {
        let mut remainder = input;
        let steps = std::iter::from_fn(|| Step::deserialize(&mut remainder).ok());
        run_steps(NodeId::new(role, 1), steps);
    }
});
