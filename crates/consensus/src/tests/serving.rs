//! The budget for serving peers that catch up.

use hinterland_types::testing::{Fixture, FixtureConfig};

use super::harness::*;

const ANSWER_BYTES: u64 = 4_000_000;

/// Returns whether `node` answers, with `ANSWER_BYTES`, or else says that it is busy.
fn request_snapshot(node: &mut TestNode, peer: NodeId) -> bool {
    let message = Message::SnapshotRequest(SnapshotRequest::Manifest { min_height: Height(1) });
    let actions = node.list_actions(Event::MessageReceived { sender: peer, message });
    let is_served = actions.iter().any(|action| matches!(action, Action::ServeSnapshot { .. }));
    let is_busy = actions.iter().any(|action| {
        matches!(action, Action::Send { message: Message::SyncProgress(_, SyncProgress::Busy), .. })
    });
    assert_ne!(is_served, is_busy);
    if is_served {
        node.deliver_event(Event::Served { peer, byte_count: ANSWER_BYTES });
    }
    is_served
}

#[test]
fn peers_that_request_continuously_get_8_mb_per_s_and_do_not_exclude_another() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let mut answer_count = 0;
    for _ in 0..1_000 {
        validator.advance_time_ms(10);
        for peer in [LEADER, PRODUCER] {
            answer_count += u64::from(request_snapshot(&mut validator, peer));
        }
    }
    assert!((80_000_000..=84_000_000).contains(&(answer_count * ANSWER_BYTES)), "{answer_count}");
    assert!(request_snapshot(&mut validator, NodeId::new(Role::Validator, 1)));
}

#[test]
fn only_an_archive_at_the_start_block_of_a_restore_exceeds_the_budget() {
    let archive = NodeId::new(Role::Archive, 0);
    let fixture = Fixture::new(&FixtureConfig { archive_count: 1, ..Default::default() });
    let restored = fixture.restore(fixture.chain.genesis_block(), Epoch(100));
    for (fixture, id, expected) in
        [(&restored, archive, true), (&fixture, archive, false), (&restored, VALIDATOR, false)]
    {
        let mut node = TestNode::start(PRODUCER, |setup| *setup = create_setup(fixture, id));
        let is_unlimited = (0..10).all(|_| request_snapshot(&mut node, LEADER));
        assert_eq!(is_unlimited, expected, "{id}");
    }
}
