use std::thread::sleep;
use std::time::Duration;

use hinterland_network::{Bytes, Lane};

use crate::harness::*;

fn create_frame(length: u32) -> Vec<u8> {
    (0..length).map(|index| (index.wrapping_add(length) % 251) as u8).collect()
}

#[test]
fn delivers_frames_of_every_size_in_order_in_both_directions() {
    let network = TestNetwork::new();
    let (acceptor, dialler) = network.start_pair();
    for (sender, sender_id, receiver, receiver_id) in
        [(&acceptor, ACCEPTOR, &dialler, DIALLER), (&dialler, DIALLER, &acceptor, ACCEPTOR)]
    {
        for lane in [Lane::Control, Lane::Bulk] {
            let limit = LIMITS[lane].max_frame_bytes;
            let lengths = (0..200).chain([limit, 0, limit / 512, limit / 512 + 1, limit - 1]);
            let frames: Vec<_> = lengths.map(create_frame).collect();
            assert!(frames.iter().all(|frame| sender.send_frame(receiver_id, lane, frame)));
            for frame in frames {
                receiver.expect_event(Event::Frame(sender_id, lane, frame));
            }
        }
    }
}

#[test]
fn control_frames_overtake_a_blocked_bulk_lane() {
    let network = TestNetwork::new();
    let (acceptor, dialler) = network.start_pair();
    let _pause = dialler.pause_lane(Lane::Bulk);
    for _ in 0..4 {
        assert!(acceptor.send_frame(DIALLER, Lane::Bulk, &create_frame(8 * MIB)));
    }
    assert!(acceptor.send_frame(DIALLER, Lane::Control, b"proposal"));
    dialler.expect_event(Event::Frame(ACCEPTOR, Lane::Control, b"proposal".into()));
}

#[test]
fn a_full_receive_window_stops_only_its_own_peer() {
    const WINDOW_FRAME_COUNT: u8 = 16;
    let network = TestNetwork::new();
    let (acceptor, dialler) = network.start_pair();
    let other_dialler = network.start_node(OTHER_DIALLER);
    acceptor.expect_event(Event::Connected(OTHER_DIALLER));
    while other_dialler.receive_event().0 != Event::Connected(ACCEPTOR) {}

    assert!((0..100).all(|index| dialler.send_frame(ACCEPTOR, Lane::Control, &[index])));
    let held_events: Vec<_> = (0..WINDOW_FRAME_COUNT).map(|_| acceptor.receive_event()).collect();
    acceptor.expect_silence();
    assert!(other_dialler.send_frame(ACCEPTOR, Lane::Control, b"vote"));
    acceptor.expect_event(Event::Frame(OTHER_DIALLER, Lane::Control, b"vote".into()));

    drop(held_events);
    for index in WINDOW_FRAME_COUNT..100 {
        acceptor.expect_event(Event::Frame(DIALLER, Lane::Control, vec![index]));
    }
}

#[test]
fn a_frame_that_fills_the_receive_window_is_held_alone() {
    let network = TestNetwork::new();
    let (acceptor, dialler) = network.start_pair();
    assert!(acceptor.send_frame(DIALLER, Lane::Bulk, &create_frame(2 * MIB)));
    assert!(acceptor.send_frame(DIALLER, Lane::Bulk, b"next"));
    let held_event = dialler.receive_event();
    dialler.expect_silence();
    drop(held_event);
    dialler.expect_event(Event::Frame(ACCEPTOR, Lane::Bulk, b"next".into()));
}

#[test]
fn a_paused_peer_keeps_its_session_and_loses_no_frame() {
    let network = TestNetwork::new();
    let (acceptor, dialler) = network.start_pair();
    let pauses = [Lane::Control, Lane::Bulk].map(|lane| dialler.pause_lane(lane));
    // 4 s exceeds the user timeout of the control lane, and 40 MiB closes the TCP window.
    for index in 0..80 {
        assert!(acceptor.send_frame(DIALLER, Lane::Control, &[index]));
        assert!(acceptor.send_frame(DIALLER, Lane::Bulk, &vec![index; MIB as usize / 2]));
        sleep(Duration::from_millis(50));
    }
    drop(pauses);
    let mut control_frames = vec![];
    let mut bulk_frames = vec![];
    for _ in 0..160 {
        match dialler.receive_event().0 {
            Event::Frame(_, Lane::Control, frame) => control_frames.push(frame[0]),
            Event::Frame(_, Lane::Bulk, frame) => bulk_frames.push(frame[0]),
            event => panic!("unexpected {event:?}"),
        }
    }
    assert_eq!((control_frames, bulk_frames), ((0..80).collect(), (0..80).collect()));
    acceptor.expect_silence();
}

#[test]
fn a_full_send_queue_ends_the_session_and_frees_its_bytes() {
    let network = TestNetwork::new();
    let (acceptor, dialler) = network.start_pair();
    let pause = dialler.pause_lane(Lane::Bulk);
    let frame = Bytes::from(create_frame(MIB));
    let send_frame = |_: &u32| acceptor.network.send_frame(DIALLER, Lane::Bulk, frame.clone());
    let queued_count = (0..1_000).take_while(send_frame).count();
    assert!((63..1_000).contains(&queued_count), "queued_count is {queued_count}");
    acceptor.expect_event(Event::Disconnected(DIALLER));
    assert_eq!(acceptor.network.sum_queued_bytes(Lane::Bulk), 0);

    drop(pause);
    while dialler.receive_event().0 != Event::Disconnected(ACCEPTOR) {}
    dialler.expect_event(Event::Connected(ACCEPTOR));
    acceptor.expect_event(Event::Connected(DIALLER));
}

#[test]
fn reports_a_stopped_peer_and_redials_it() {
    let network = TestNetwork::new();
    let (acceptor, dialler) = network.start_pair();
    drop(acceptor);
    dialler.expect_event(Event::Disconnected(ACCEPTOR));
    assert!(!dialler.send_frame(ACCEPTOR, Lane::Control, b"lost"));

    let acceptor = network.start_node(ACCEPTOR);
    dialler.expect_event(Event::Connected(ACCEPTOR));
    assert!(dialler.send_frame(ACCEPTOR, Lane::Control, b"delivered"));
    acceptor.expect_event(Event::Connected(DIALLER));
    acceptor.expect_event(Event::Frame(DIALLER, Lane::Control, b"delivered".into()));
}

#[test]
fn a_new_session_replaces_one_that_was_never_closed() {
    let network = TestNetwork::new();
    let (acceptor, old_dialler) = network.start_pair();
    let _pauses = [Lane::Control, Lane::Bulk].map(|lane| old_dialler.pause_lane(lane));
    let new_dialler = network.start_node(DIALLER);
    acceptor.expect_event(Event::Disconnected(DIALLER));
    acceptor.expect_event(Event::Connected(DIALLER));
    assert!(acceptor.send_frame(DIALLER, Lane::Bulk, b"block"));
    new_dialler.expect_event(Event::Connected(ACCEPTOR));
    new_dialler.expect_event(Event::Frame(ACCEPTOR, Lane::Bulk, b"block".into()));
}

#[test]
fn an_inbound_frame_over_the_limit_ends_the_session() {
    let network = TestNetwork::new();
    let acceptor = network.start_node(ACCEPTOR);
    let dialler =
        network.start_modified_node(DIALLER, |config| config.limits.control.max_frame_bytes += 1);
    dialler.expect_event(Event::Connected(ACCEPTOR));
    let frame = create_frame(LIMITS.control.max_frame_bytes + 1);
    assert!(dialler.send_frame(ACCEPTOR, Lane::Control, &frame));
    acceptor.expect_event(Event::Connected(DIALLER));
    acceptor.expect_event(Event::Disconnected(DIALLER));
}
