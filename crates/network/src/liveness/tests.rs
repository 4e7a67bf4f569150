//! Schedules on a link without delay.

use super::*;

#[derive(Default)]
struct Node {
    schedule: Schedule,
    sample: Sample,
}

impl Node {
    /// Returns whether the write has a probe.
    fn write_control(&mut self, peer: &mut Self, frame_count: usize) -> bool {
        let probe = self.schedule.prepare_write(&self.sample, frame_count);
        (0..frame_count).for_each(|_| peer.schedule.record_frame());
        probe.iter().for_each(|probe| peer.schedule.record_probe(probe));
        peer.sample.read_bytes.control += u64::from(frame_count > 0 || probe.is_some());
        probe.is_some()
    }
}

/// Returns the additional packets of both nodes in 120 ticks, which last 60 s by default.
fn count_probe_packets(are_streaming: [bool; 2], has_heartbeats: bool) -> usize {
    let (mut sender, mut receiver) = (Node::default(), Node::default());
    let mut packet_count = 0;
    for tick in 0..120 {
        for is_streaming in are_streaming {
            sender.sample.written_bytes[0] += u64::from(is_streaming);
            receiver.sample.read_bytes.stream += u64::from(is_streaming);
            if has_heartbeats && tick % 2 == 0 {
                sender.write_control(&mut receiver, 1);
            }
            sender.schedule.advance_tick(&sender.sample);
            assert!(!sender.schedule.is_answer_overdue());
            packet_count += usize::from(sender.write_control(&mut receiver, 0));
            std::mem::swap(&mut sender, &mut receiver);
        }
    }
    packet_count
}

#[test]
fn idle_sessions_and_sessions_with_heartbeats_need_no_packet() {
    assert_eq!(count_probe_packets([false, false], false), 0);
    for are_streaming in [[false, false], [true, false], [true, true]] {
        assert_eq!(count_probe_packets(are_streaming, true), 0);
    }
}

#[test]
fn relays_without_control_frames_need_few_packets() {
    let counts = [[true, true], [true, false]].map(|lanes| count_probe_packets(lanes, false));
    assert_eq!(counts, [17, 60]);
}

#[test]
fn only_an_acceptor_waits_longer_for_a_peer_that_is_silent_on_every_lane() {
    for (is_inbound, is_streaming, expected) in
        [(false, false, 14), (true, true, 14), (true, false, 60)]
    {
        let mut schedule = Schedule::new(is_inbound);
        let mut sample = Sample::default();
        schedule.prepare_write(&sample, 1);
        let overdue_tick = (1..100).find(|_| {
            sample.read_bytes.stream += u64::from(is_streaming);
            schedule.advance_tick(&sample);
            schedule.is_answer_overdue()
        });
        assert_eq!(overdue_tick, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_lane_is_dead_only_if_the_link_is_not_congested() {
    for (round_trip_ms, is_dead) in [(100, true), (200, false)] {
        let liveness = Liveness::new(Lanes::default(), Duration::from_millis(50), false);
        liveness.lanes.bulk.announced_bytes.send_replace(1);
        let answer_pings = async {
            let mut peer = Schedule::default();
            for _ in 0..1_000 {
                liveness.wait_for_probe(Lane::Control).await;
                peer.record_probe(&liveness.prepare_write(Lane::Control, 0).unwrap());
                sleep(Duration::from_millis(round_trip_ms)).await;
                liveness.record_probe(&peer.prepare_write(&Sample::default(), 0).unwrap());
            }
        };
        tokio::select! {
            () = liveness.wait_until_dead(Lane::Bulk) => assert!(is_dead),
            () = answer_pings => assert!(!is_dead),
        }
    }
}
