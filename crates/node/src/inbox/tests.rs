use hinterland_types::testing::{Fixture, get_utility_name};
use hinterland_types::{Batch, Signature, Slot, encode};

use super::*;

fn create_batch(fixture: &Fixture) -> Arc<Batch> {
    fixture.sign_batch(get_utility_name(0), Slot(9), vec![fixture.create_trade("trade-1", 0, 1)])
}

#[test]
fn accepts_a_message_only_on_its_own_lane() {
    let fixture = Fixture::default();
    let batch = Message::Batches(vec![create_batch(&fixture)]);
    for (message, lane, other_lane) in
        [(Message::Heartbeat, Lane::Control, Lane::Bulk), (batch, Lane::Bulk, Lane::Control)]
    {
        let frame = encode(&message);
        assert_eq!(
            decode_message(&fixture.chain, fixture.chain.genesis_directory(), lane, &frame)
                .unwrap(),
            message
        );
        let result =
            decode_message(&fixture.chain, fixture.chain.genesis_directory(), other_lane, &frame);
        assert!(matches!(result, Err(FrameError::WrongLane { .. })), "{result:?}");
    }
}

#[test]
fn drops_every_truncated_or_extended_frame() {
    let fixture = Fixture::default();
    let mut frame = encode(&Message::Batches(vec![create_batch(&fixture)]));
    let valid_length = frame.len();
    frame.push(0);
    for length in (0..valid_length).chain([frame.len()]) {
        let result = decode_message(
            &fixture.chain,
            fixture.chain.genesis_directory(),
            Lane::Bulk,
            &frame[..length],
        );
        assert!(matches!(result, Err(FrameError::Malformed(_))), "length {length}: {result:?}");
    }
}

#[test]
fn drops_a_forwarded_batch_with_a_wrong_signature() {
    let fixture = Fixture::default();
    let batch = Batch::new(create_batch(&fixture).to_content(), Signature([1; 64]));
    let result = decode_message(
        &fixture.chain,
        fixture.chain.genesis_directory(),
        Lane::Bulk,
        &encode(&Message::Batches(vec![batch.into()])),
    );
    assert!(matches!(result, Err(FrameError::InvalidBatch(_))), "{result:?}");
}

#[test]
fn drops_a_long_frame_of_batches_without_verifying_one() {
    let fixture = Fixture::default();
    let forged = Batch::new(create_batch(&fixture).to_content(), Signature([1; 64]));
    let mut batches = vec![create_batch(&fixture); 20_000];
    batches.push(forged.into());
    let frame = encode(&Message::Batches(batches));
    let result =
        decode_message(&fixture.chain, fixture.chain.genesis_directory(), Lane::Bulk, &frame);
    assert!(matches!(result, Err(FrameError::TooLong { .. })), "{:?}", result.err());
}
