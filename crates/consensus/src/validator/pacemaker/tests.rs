use super::get_next_standby_term;
use crate::tests::harness::*;

#[test]
fn validator_that_joined_a_later_term_still_asks_for_the_next_standby() {
    let (chain, joined_term) = (&FIXTURE.chain, Term(5));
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
    for term in [get_next_standby_term(chain, Term(0)), joined_term] {
        let is_timeout = |message: &_| matches!(message, Message::Timeout(t) if t.term == term);
        assert_eq!(validator.count_sent(is_timeout), 1, "timeouts for term {term}");
    }
}
