//! Each test pauses the sender's lane, so that its frames stay in the outbox.

use std::thread::sleep;
use std::time::Duration;

use hinterland_network::Lane;

use crate::harness::*;

/// Returns a frame that fills one turn of its flow.
fn create_frame(flow: u8, index: u8) -> Vec<u8> {
    [flow, index].repeat(6_000)
}

fn send_frame(acceptor: &TestNode, flow: u8, index: u8) -> bool {
    let frame = create_frame(flow, index).into();
    acceptor.network.send_flow_frame(DIALLER, Lane::Stream, flow.into(), frame)
}

#[test]
fn a_full_flow_loses_frames_and_delays_another_flow_by_one_turn() {
    let network = TestNetwork::new();
    let (acceptor, dialler) = network.start_pair();
    let pause = acceptor.pause_lane(Lane::Stream);
    let queued_count = (0..200).filter(|&index| send_frame(&acceptor, 0, index)).count();
    assert!((80..88).contains(&queued_count), "queued_count is {queued_count}");
    assert!((0..2).all(|index| send_frame(&acceptor, 1, index)));
    drop(pause);
    for (flow, index) in [(0, 0), (1, 0), (0, 1), (1, 1), (0, 2), (0, 3)] {
        dialler.expect_event(Event::Frame(ACCEPTOR, Lane::Stream, create_frame(flow, index)));
    }
}

#[test]
fn a_frame_that_has_waited_1_s_is_dropped_and_the_session_continues() {
    let network = TestNetwork::new();
    let (acceptor, dialler) = network.start_pair();
    let pause = acceptor.pause_lane(Lane::Stream);
    assert!(send_frame(&acceptor, 0, 0));
    assert!(acceptor.send_frame(DIALLER, Lane::Control, b"vote"));
    dialler.expect_event(Event::Frame(ACCEPTOR, Lane::Control, b"vote".into()));
    sleep(Duration::from_millis(1_100));
    assert!(send_frame(&acceptor, 0, 1));
    drop(pause);
    dialler.expect_event(Event::Frame(ACCEPTOR, Lane::Stream, create_frame(0, 1)));
}
