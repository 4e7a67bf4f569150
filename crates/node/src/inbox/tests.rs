use hinterland_consensus::Progress;
use hinterland_dissemination::{DataMessage, Item};
use hinterland_types::testing::{Fixture, get_utility_name};
use hinterland_types::{BlockId, Height, QuorumCertificate, Slot, Term, encode};

use super::*;

fn create_bulk_message() -> Message {
    let fixture = Fixture::default();
    let trades = vec![fixture.create_trade("trade-1", 0, 1)];
    let batch = fixture.sign_batch(get_utility_name(0), Slot(9), trades);
    Message::Data(DataMessage::Batches(
        Item::Batches((Height(1), BlockId::ZERO), vec![0]),
        vec![batch],
    ))
}

#[test]
fn accepts_a_message_only_on_its_own_lane() {
    for (message, own_lane) in
        [(Message::Heartbeat, Lane::Control), (create_bulk_message(), Lane::Bulk)]
    {
        for lane in Lane::ALL {
            match decode_message(lane, &encode(&message)) {
                Ok(decoded) => assert_eq!((lane, &decoded), (own_lane, &message)),
                Err(error) => {
                    assert!(lane != own_lane && matches!(error, FrameError::WrongLane { .. }))
                }
            }
        }
    }
}

#[test]
fn accepts_a_certificate_on_the_bulk_lane_only_if_it_is_of_an_attempt() {
    for term in [Term(0), Term::for_first_attempt(Height(0))] {
        let mut qc = QuorumCertificate::for_genesis(&Fixture::default().chain);
        qc.data.view.term = term;
        let frame = encode(&Message::Progress(Progress::for_qc(qc).into()));
        let results = Lane::ALL.map(|lane| decode_message(lane, &frame).is_ok());
        assert_eq!(results, [true, false, term.is_attempt()], "term is {term}");
    }
}

#[test]
fn drops_every_truncated_or_extended_frame() {
    let mut frame = encode(&create_bulk_message());
    let valid_length = frame.len();
    frame.push(0);
    for length in (0..valid_length).chain([frame.len()]) {
        let result = decode_message(Lane::Bulk, &frame[..length]);
        assert!(matches!(result, Err(FrameError::Malformed(_))), "length {length}: {result:?}");
    }
}
