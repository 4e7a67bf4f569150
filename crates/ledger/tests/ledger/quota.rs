//! The bound on the sum of all participants' pending confirmations.

use hinterland_types::testing::{FixtureConfig, get_utility_name};
use hinterland_types::*;

use crate::administration::{create_admission, create_key};
use crate::harness::Harness;

/// The number of trades with ids of 400 bytes, and thus 10 units, that fit in a batch.
const BATCH_SIZE: usize = 250;

fn create_harness() -> Harness {
    let parameters = Parameters { base_block_size: 100_000, ..Parameters::default() };
    Harness::new(parameters, FixtureConfig::default().credit_limit)
}

fn create_trade(harness: &Harness, buyer: u16, index: usize) -> Trade {
    let seller = get_utility_name((buyer + 1) % 3);
    let buyer = get_utility_name(buyer);
    Trade { buyer, seller, ..harness.create_sized_trade(index, 400) }
}

/// Finalizes a block in which `buyer` confirms `count` trades of 10 units each.
fn confirm_trades(harness: &mut Harness, slot: u64, buyer: u16, count: usize) {
    let trades = Vec::from_iter((0..count).map(|index| create_trade(harness, buyer, index)));
    let batches =
        trades.chunks(BATCH_SIZE).flat_map(|chunk| harness.sign_batches(buyer, slot, chunk));
    harness.append_block(slot, &batches.collect::<Vec<_>>());
}

#[test]
fn a_full_pool_refuses_only_those_beyond_their_fair_share() {
    check_full_pool(RulesVersion::V2, 750_000);
    check_full_pool(RulesVersion::LATEST, 500_000);
}

fn check_full_pool(rules_version: RulesVersion, pool_units: u64) {
    let mut harness = create_harness();
    harness.producer.set_build_version(rules_version);
    let fair_share = 250_000 / harness.get_view().directory().participants().len() as u64;
    confirm_trades(&mut harness, 1, 0, 50_001);
    confirm_trades(&mut harness, 2, 1, 50_000);
    confirm_trades(&mut harness, 3, 2, fair_share as usize / 10 + 5);
    let counts = [0, 1, 2].map(|utility| harness.get_pending_count(utility));
    let expected = [500_000, pool_units - 500_000 + 2 * fair_share, fair_share];
    assert_eq!(counts, expected.map(|count| count.next_multiple_of(10)));

    // Units return to the pool in the next block, and to a fair share at once.
    let [pooled, reserved] = [0, 2].map(|buyer| create_trade(&harness, buyer, 0));
    let [second, third] = [1, 2].map(|buyer| create_trade(&harness, buyer, 60_000));
    let confirmations = [(1, &pooled), (1, &second), (0, &reserved), (2, &third)];
    let [settled, refused, pending] = [Outcome::Settled, Outcome::QuotaExceeded, Outcome::Pending];
    let outcomes = harness.submit_confirmations(4, &confirmations);
    assert_eq!(outcomes, [settled, refused, settled, pending]);
    assert_eq!(harness.submit_confirmations(5, &[(1, &second)]), [pending]);
}

#[test]
fn version_1_has_no_pool() {
    let mut harness = create_harness();
    harness.producer.set_build_version(RulesVersion::V1);
    confirm_trades(&mut harness, 1, 0, 50_000);
    confirm_trades(&mut harness, 2, 1, 50_000);
    assert_eq!([0, 1].map(|utility| harness.get_pending_count(utility)), [500_000; 2]);
}

/// Lets each utility of the genesis file, and then each of `admission_count` new ones, confirm until
/// it is refused. Returns the sum of their units.
fn fill_quotas(admission_count: u16) -> u64 {
    let parameters = Parameters { base_block_size: 100_000, ..Parameters::default() };
    let config = FixtureConfig { parameters, participant_count: 3, ..Default::default() };
    let mut harness = Harness::from_config(&config);
    let mut unit_count = 0;
    for (utility, slot) in (0..3 + admission_count).zip((1..).step_by(2)) {
        if utility >= 3 {
            harness.submit_actions(slot, &[create_admission(utility, utility as u8)]);
            harness
                .fixture
                .member_keys
                .insert(get_utility_name(utility), create_key(utility as u8));
        }
        let fair_share = 250_000 / harness.get_view().directory().participants().len();
        let trade_count = if utility < 2 { 50_000 } else { fair_share / 10 + 5 };
        confirm_trades(&mut harness, slot + 1, utility, trade_count);
        assert!(harness.get_pending_count(utility) >= fair_share as u64);
        unit_count += harness.get_pending_count(utility);
    }
    unit_count
}

#[test]
fn admitted_participants_get_their_fair_shares_within_the_bound_on_the_sum() {
    let unit_count = fill_quotas(6);
    assert!(unit_count <= 1_000_000, "{unit_count} units are pending");
}

/// A known defect: the fair shares of successive admissions are a harmonic series.
#[test]
#[should_panic(expected = "units are pending")]
fn the_bound_on_the_sum_holds_while_the_participants_quadruple() {
    let unit_count = fill_quotas(13);
    assert!(unit_count <= 1_000_000, "{unit_count} units are pending");
}
