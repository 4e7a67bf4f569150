//! The rate at which a faulty peer can cause encodings, verifications and writes.

use std::time::Duration;

use hinterland_types::NodeState;

use super::harness::*;

/// Delivers `create_message(index)` from `LEADER` once per millisecond, for 1 s.
fn flood_node(node: &mut TestNode, create_message: impl Fn(u64) -> Message) {
    node.sent_messages.clear();
    for index in 1..=1_000 {
        node.deliver_message(LEADER, create_message(index));
        node.advance_time_ms(1);
    }
}

fn count_blocks(node: &TestNode) -> usize {
    node.count_sent(|message| message.find_block_header().is_some())
}

#[test]
fn flood_of_build_requests_is_limited_and_the_last_one_is_answered() {
    let mut producer = TestNode::start_recovered(PRODUCER);
    let parent = FIXTURE.chain.genesis_block();
    let request = BuildRequest { term: Term(0), slot: Slot(3), parent, is_overdue: false };
    flood_node(&mut producer, |_| Message::BuildRequest(request));
    producer.deliver_message(LEADER, Message::BuildRequest(request));
    let block_count = count_blocks(&producer);
    assert!((1..=13).contains(&block_count), "block_count is {block_count}");
    producer.advance_time_ms(250);
    assert_eq!(count_blocks(&producer), block_count + 1);
}

#[test]
fn flood_of_commit_rounds_is_limited_and_the_last_one_gets_a_vote() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let justify = create_genesis_qc();
    flood_node(&mut validator, |round| create_proposal(round, justify.block(), &justify));
    let vote_count = validator.count_sent(|message| matches!(message, Message::Vote(_)));
    assert!((1..=49).contains(&vote_count), "vote_count is {vote_count}");
    validator.advance_time_ms(63);
    let is_last_vote =
        |m: &Message| matches!(m, Message::Vote(v) if v.data.view == create_view(1_000));
    assert_eq!(validator.count_sent(is_last_vote), 1);
}

#[test]
fn false_recovery_certificate_is_penalized_and_one_for_an_earlier_start_is_not() {
    let valid = create_recovery_certificate(VALIDATOR, NONCE, &[1, 2, 3]);
    let stale = create_recovery_certificate(VALIDATOR, Nonce([1; _]), &[1, 2, 3]);
    let forged = RecoveryCertificate { statuses: stale.statuses.clone(), ..valid.clone() };
    for (first, is_penalized) in [(stale, false), (forged, true)] {
        let mut validator = TestNode::start(VALIDATOR, |_| {});
        for certificate in [first, valid.clone()] {
            validator.deliver_message(LEADER, Message::RecoveryCertificate(certificate.into()));
        }
        assert_eq!(validator.get_status().state == NodeState::Recovering, is_penalized);
    }
}

#[test]
fn flood_of_conflicting_votes_is_stored_once_per_offender() {
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let justify = create_genesis_qc();
    let blocks = [0, 1].map(|attempt| build_block(attempt).to_ref());
    let mut count_records = |voter: u16, round: u64| {
        let votes = Box::new(blocks.map(|block| {
            let data = create_vote_data(round, block, &justify);
            Vote { data, share: FIXTURE.chain.sign_share(get_voting_key(voter), &data) }
        }));
        let evidence = Evidence::ConflictingVotes { voter: ValidatorIndex(voter), votes };
        let message = Message::Evidence(evidence);
        let actions = validator.list_actions(Event::MessageReceived { sender: LEADER, message });
        actions.iter().filter(|action| matches!(action, Action::StoreEvidence(_))).count()
    };
    assert_eq!([count_records(1, 1), count_records(1, 2), count_records(2, 2)], [1, 0, 1]);
}

#[test]
fn flood_of_archive_statuses_is_relayed_at_a_limited_rate_and_a_later_one_passes() {
    let fixture =
        testing::Fixture::new(&testing::FixtureConfig { archive_count: 1, ..Default::default() });
    let (chain, archive) = (&fixture.chain, NodeId::new(Role::Archive, 0));
    let create_message = |offset_ms| {
        let timestamp = chain.genesis().genesis_time_ms + Duration::from_millis(offset_ms);
        let heights = Default::default();
        let status = ArchiveStatus { archive, epoch: chain.epoch(), heights, timestamp };
        Message::ArchiveStatus(
            status,
            chain.sign(&fixture.node_keys[&archive].network_key, &status),
        )
    };
    let count_statuses =
        |node: &TestNode| node.count_sent(|message| matches!(message, Message::ArchiveStatus(..)));
    let mut producer = TestNode::start(PRODUCER, |setup| setup.chain = chain.clone());
    flood_node(&mut producer, create_message);
    let status_count = count_statuses(&producer);
    assert!((16..=19).contains(&status_count), "status_count is {status_count}");
    producer.advance_time_ms(500);
    producer.deliver_message(LEADER, create_message(1_500));
    assert_eq!(count_statuses(&producer), status_count + 1);
}
