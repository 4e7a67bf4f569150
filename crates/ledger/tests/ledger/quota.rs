//! The bound on the sum of all participants' pending confirmations.

use hinterland_types::testing::{FixtureConfig, get_utility_name};
use hinterland_types::*;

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
    let mut harness = create_harness();
    let fair_share = 250_000 / harness.get_view().directory().participants().len() as u64;
    confirm_trades(&mut harness, 1, 0, 50_001);
    confirm_trades(&mut harness, 2, 1, 50_000);
    confirm_trades(&mut harness, 3, 2, fair_share as usize / 10 + 5);
    let counts = [0, 1, 2].map(|utility| harness.get_pending_count(utility));
    let expected = [500_000, 250_000 + 2 * fair_share, fair_share];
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
