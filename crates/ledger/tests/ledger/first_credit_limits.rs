//! A chain whose genesis file omits the credit limits.

use hinterland_types::Outcome::*;
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name};
use hinterland_types::*;

use crate::administration::create_payment;
use crate::harness::{AGENT, Harness};

fn create_consortium() -> Harness {
    let fixture = Fixture::new(&FixtureConfig { credit_limit: Amount(0), ..Default::default() });
    let genesis = Genesis { development: false, ..fixture.chain.genesis().clone() };
    Harness::from_fixture(Fixture { chain: Chain::new(genesis).unwrap().into(), ..fixture })
}

fn set_credit_limit(harness: &mut Harness, slot: u64, utility: u16, credit_limit: Amount) {
    let participant = get_utility_name(utility);
    harness.submit_actions(slot, &[AdminAction::SetCreditLimit { participant, credit_limit }]);
}

#[test]
fn a_trade_before_the_first_credit_limit_of_its_payer_settles_afterwards() {
    let mut harness = create_consortium();
    let [first, second] = ["a", "b"].map(|id| harness.fixture.create_trade(id, 0, 1));
    assert_eq!(harness.submit_confirmations(1, &[(0, &first), (1, &first)]), [Pending, Suspended]);
    set_credit_limit(&mut harness, 2, 1, first.compute_amount());
    assert_eq!(harness.submit_confirmations(3, &[(AGENT, &second)]), [Suspended]);
    set_credit_limit(&mut harness, 4, 0, first.compute_amount());
    let outcomes = harness.submit_confirmations(5, &[(1, &first), (AGENT, &second)]);
    assert_eq!(outcomes, [Settled, CreditRejected]);
}

#[test]
fn a_first_credit_limit_of_zero_rejects_a_trade() {
    let mut harness = create_consortium();
    set_credit_limit(&mut harness, 1, 0, Amount(0));
    let trade = harness.fixture.create_trade("a", 0, 1);
    assert_eq!(harness.submit_confirmations(2, &[(AGENT, &trade)]), [CreditRejected]);
}

#[test]
fn an_upgraded_chain_awaits_credit_limits_only_if_it_has_executed_no_transaction() {
    let deposit = [create_payment(2, PaymentDirection::FromParticipant, 1, "P-1")];
    for (actions, expected) in [(&[][..], Suspended), (&deposit, CreditRejected)] {
        let mut harness = create_consortium();
        let [first, second] = ["a", "b"].map(|id| harness.fixture.create_trade(id, 0, 1));
        harness.producer.set_build_version(RulesVersion::V2);
        harness.submit_actions(1, actions);
        assert_eq!(harness.submit_confirmations(2, &[(AGENT, &first)]), [CreditRejected]);
        harness.producer.set_build_version(RulesVersion::LATEST);
        assert_eq!(harness.submit_confirmations(3, &[(AGENT, &second)]), [expected]);
    }
}
