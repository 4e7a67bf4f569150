//! A frame decodes without a panic, and only if it is the canonical encoding of its message.
//! A relayed heartbeat verifies only if the leader has signed it.
#![no_main]

use hinterland_consensus::Message;
use hinterland_fuzz::{FIXTURE, HEARTBEAT};
use hinterland_types::encode;

libfuzzer_sys::fuzz_target!(|frame: &[u8]| {
    if let Ok(message) = borsh::from_slice::<Message>(frame) {
        assert_eq!(encode(&message), frame);
        if let Message::SignedHeartbeat { heartbeat, .. } = message
            && heartbeat.verify(&FIXTURE.chain)
        {
            assert_eq!(heartbeat.data, HEARTBEAT.data);
        }
    }
});
