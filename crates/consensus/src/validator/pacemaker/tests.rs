use super::{AttemptPhase, State};
use crate::tests::harness::*;

#[test]
fn each_state_has_its_targets_and_reasons() {
    use AttemptPhase::*;
    use TimeoutReason::*;
    let first = Term::for_first_attempt(Height(1));
    let stall = (first, Stall);
    let next = first.next();
    let failure = (Term(1), HeartbeatMissing);
    let last_failure = (Term(Term::FIRST_ATTEMPT_OFFSET), HeartbeatMissing);
    let following = |replacement, is_stalled| State::Following { replacement, is_stalled };
    let attempting =
        |phase, has_choice, is_skipped| State::Attempting { phase, has_choice, is_skipped };
    let handing_over = |is_stalled| State::HandingOver { standby_term: Term(2), is_stalled };
    let cases = [
        (following(None, false), vec![]),
        (following(None, true), vec![stall]),
        (following(Some(failure), true), vec![failure, stall]),
        (following(Some(last_failure), false), vec![(first, HeartbeatMissing)]),
        (attempting(Open, false, false), vec![]),
        (attempting(Open, true, true), vec![(next, AttemptSkipped)]),
        (attempting(Closed, true, false), vec![]),
        (attempting(Closed, false, false), vec![(next, AttemptWithoutChoice)]),
        (attempting(Expired, true, false), vec![(next, AttemptExpired)]),
        (handing_over(false), vec![(Term(2), Handover)]),
        (handing_over(true), vec![(Term(2), Handover), stall]),
    ];
    for (state, expected) in cases {
        assert_eq!(state.list_targets(first, first), expected, "{state:?}");
    }
}

#[test]
fn validator_times_out_for_an_attempt_only_once_it_holds_a_fallback_block() {
    let is_for_attempt =
        |message: &_| matches!(message, Message::Timeout(t) if t.term.is_attempt());
    let mut validator = TestNode::start_recovered(VALIDATOR);
    validator.advance_time_ms(10_000);
    assert_eq!(validator.count_sent(is_for_attempt), 0);
    let header = build_block(BlockHeader::FALLBACK_ATTEMPT).signed_header().clone();
    validator.deliver_message(PRODUCER, Message::FallbackBlock(header.into()));
    assert_eq!(validator.count_sent(is_for_attempt), 1);
}

#[test]
fn validator_that_joined_a_later_term_still_asks_for_the_next_leader() {
    let chain = &FIXTURE.chain;
    let joined_term = Term(5);
    let data = TimeoutData { epoch: Epoch(0), term: joined_term };
    let shares = [1, 2].map(|index| chain.sign_share(get_voting_key(index), &data));
    let timeouts = AggregateSignature {
        signers: SignerSet::new(chain, [1, 2].map(ValidatorIndex)),
        signature: chain.scheme().aggregate_shares(&shares).unwrap(),
    };
    let mut validator = TestNode::start_recovered(VALIDATOR);
    let request = Message::TimeoutJoin(TimeoutCertificate { data, timeouts }.into());
    validator.deliver_message(LEADER, request);
    validator.sent_messages.clear();
    validator.advance_time_ms(2_000);
    for term in [Term(1), joined_term] {
        let is_timeout = |message: &_| matches!(message, Message::Timeout(t) if t.term == term);
        assert_eq!(validator.count_sent(is_timeout), 1, "timeouts for term {term}");
    }
}

/// Otherwise a faulty leader could keep its term by sending blocks that are too large to be in time.
#[test]
fn only_the_slow_replay_of_a_small_block_excuses_a_leader_from_a_complaint() {
    let base_block_size = FIXTURE.chain.parameters().base_block_size;
    for (confirmation_count, is_excused) in [(base_block_size, true), (base_block_size + 1, false)]
    {
        let trades = Vec::from_iter(
            (0..confirmation_count).map(|i| FIXTURE.create_trade(&format!("t{i}"), 0, 1)),
        );
        let sign_batch = |trades: &[Trade]| {
            FIXTURE.sign_batch(testing::parse_name("exchange"), Slot(9), trades.to_vec())
        };
        let batches = Vec::from_iter(trades.chunks(500).map(sign_batch));
        let payload_root = compute_payload_root(&batches);
        let header =
            BlockHeader { confirmation_count, payload_root, ..build_block(0).header().clone() };
        let block = FIXTURE.sign_block(header, batches);
        let mut validator = TestNode::start_recovered(VALIDATOR);
        validator.deliver_message(LEADER, create_proposal(1, block.to_ref(), &create_genesis_qc()));
        // The replay starts, and never ends.
        validator.list_actions(Event::MessageReceived {
            sender: PRODUCER,
            message: Message::Block(block),
        });
        validator.advance_time_ms(8_000);
        validator.deliver_message(
            LEADER,
            Message::LeaderHeartbeat { term: Term(0), handback_term: None },
        );
        validator.sent_messages.clear();
        validator.deliver_message(PRODUCER, Message::Complaint);
        let timeout_count = validator.count_sent(|message| matches!(message, Message::Timeout(_)));
        assert_eq!(timeout_count == 0, is_excused, "confirmation_count {confirmation_count}");
    }
}
