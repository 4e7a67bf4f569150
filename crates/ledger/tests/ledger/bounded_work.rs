//! The work of a block does not grow with the state. The tests count allocations or changed accounts.

use std::sync::Arc;

use hinterland_ledger::TradeStatus;
use hinterland_types::Intent::{Confirm, Replace, Withdraw};
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name, parse_name};
use hinterland_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::corrections::list_open_items;
use crate::harness::{AGENT, GATE_SLOT, Harness, QUARTER_HOUR};
use crate::snapshots::export_snapshot;

const MEMBER_COUNT: u16 = 200;

fn create_harness(participant_count: u16) -> Harness {
    let parameters = Parameters { base_block_size: 500_000, ..Parameters::default() };
    let credit_limit = MAX_CREDIT_LIMIT;
    let config =
        FixtureConfig { participant_count, parameters, credit_limit, ..Default::default() };
    let mut harness = Harness::from_config(&config);
    // Allocations are counted per thread.
    harness.producer.set_min_parallel_size(usize::MAX);
    harness
}

impl Harness {
    /// Appends a block, and returns what its execution has allocated.
    fn measure_block(
        &mut self,
        slot: u64,
        batches: &[Arc<Batch>],
    ) -> allocation_counter::AllocationInfo {
        let mut block = None;
        let info = allocation_counter::measure(|| {
            block = Some(self.build_block(self.get_view().block(), slot, batches));
        });
        self.finalize_block(&block.unwrap());
        info
    }

    /// Settles one trade of each odd member with its predecessor in each of `indexes`, which select the zone
    /// and the hour.
    fn settle_hours(&mut self, slot: u64, member_count: u16, indexes: std::ops::Range<u32>) {
        let pairs = (0..member_count).step_by(2);
        let trades = pairs.flat_map(|buyer| indexes.clone().map(move |index| (buyer, index)));
        let trades = Vec::from_iter(trades.map(|(buyer, index)| {
            let trade = self.fixture.create_trade(&format!("{slot}-{index}"), buyer, buyer + 1);
            Trade {
                zone: parse_name(&format!("zone-{}", index % 8)),
                delivery_start: QuarterHour(trade.delivery_start.0 + 4 * (index / 8)),
                duration_min: 60,
                ..trade
            }
        }));
        let block = self.append_block(slot, &self.sign_batches(AGENT, slot, &trades)).block;
        assert_eq!(block.header().trade_count as usize, trades.len());
    }

    fn count_unmerged_accounts(&self) -> usize {
        let view = self.get_view();
        let proofs = (0..MEMBER_COUNT).map(|index| view.prove_account(get_utility_name(index)));
        proofs.filter(|proof| !proof.as_ref().unwrap().1.recent_changes.is_empty()).count()
    }

    fn sign_all(
        &self,
        slot: u64,
        signer: u16,
        intent: Intent,
        trades: &[Trade],
    ) -> Vec<Arc<Batch>> {
        let sign_again = |batch: Arc<Batch>| {
            let key = &self.fixture.member_keys[&batch.signer()];
            Arc::new(Batch::sign_with_intent(&self.fixture.chain, key, batch.to_content(), intent))
        };
        self.sign_batches(signer, slot, trades).into_iter().map(sign_again).collect()
    }

    fn get_short_exposure(&self, utility: u32) -> Amount {
        self.get_view().prove_book(utility as usize).0.short_exposure
    }
}

fn set_risk_price(price: i64) -> [AdminAction; 1] {
    [AdminAction::SetRiskPrice(RiskPrice { zone: parse_name("zone-0"), risk_price: Price(price) })]
}

/// Returns the allocations of a new risk price and of the block after an outage.
fn measure_exposure_blocks(hour_count: u32) -> [u64; 2] {
    let mut harness = create_harness(4);
    harness.submit_actions(1, &set_risk_price(100));
    harness.settle_hours(2, 4, 0..8 * hour_count);
    let unit = harness.get_short_exposure(1).0 / i128::from(hour_count);
    let revaluation = harness.measure_block(3, &harness.wrap_actions(3, &set_risk_price(300)));
    let release = harness.measure_block(GATE_SLOT + 4 * QUARTER_HOUR, &[]);
    assert_eq!(harness.get_short_exposure(1), Amount(3 * unit * i128::from(hour_count - 1)));
    assert_ne!(unit, 0);
    // These releases find pages that have ended before the previous one.
    for hour in [30, 31] {
        harness.append_block(GATE_SLOT + 4 * u64::from(hour) * QUARTER_HOUR, &[]);
        assert_eq!(harness.get_short_exposure(1), Amount(3 * unit * i128::from(hour_count - hour)));
    }
    [revaluation.count_total, release.count_total]
}

#[test]
fn risk_price_and_outage_allocate_no_more_for_more_positions() {
    let [few, many] = [35, 140].map(measure_exposure_blocks);
    assert!(many[0] <= few[0] + 10 && many[1] <= few[1] + 10, "{few:?} and {many:?}");
}

#[test]
fn trade_copies_only_the_indexed_positions_of_nearby_zones() {
    let mut fixture =
        Fixture::new(&FixtureConfig { credit_limit: MAX_CREDIT_LIMIT, ..Default::default() });
    let zones =
        Vec::from_iter((0..MAX_ZONE_COUNT).map(|index| parse_name(&format!("zone-{index}"))));
    let genesis = Genesis { zones: zones.clone(), ..fixture.chain.genesis().clone() };
    fixture.chain = Arc::new(Chain::new(genesis).unwrap());
    let mut harness = Harness::from_fixture(fixture);
    let risk_price = RiskPrice { zone: zones[999], risk_price: Price(100) };
    harness.submit_actions(1, &[AdminAction::SetRiskPrice(risk_price)]);
    let mut trades = harness.create_trades("t", 4 * zones.len() + 13);
    for (trade, index) in trades.iter_mut().zip(0..) {
        trade.zone = zones[index as usize % zones.len()];
        trade.delivery_start.0 += 4 * (index / 1_000 % 4);
    }
    let (first, last) = trades.split_at(4 * zones.len());
    harness.append_block(2, &harness.sign_batches(AGENT, 2, first));
    let info = harness.measure_block(3, &harness.sign_batches(AGENT, 3, last));
    assert!(info.bytes_total < 250_000, "{info:?}");
    harness.append_block(GATE_SLOT + 8 * QUARTER_HOUR, &[]);
    assert_eq!(harness.get_short_exposure(1), Amount(2 * 100_000));
}

#[test]
fn first_risk_price_of_a_large_state_builds_no_index() {
    let mut harness = create_harness(240);
    harness.settle_hours(1, 240, 0..8 * 140);
    harness.reload_validator();
    let info = harness.measure_block(2, &harness.wrap_actions(2, &set_risk_price(100)));
    assert!(info.bytes_total < 1_000_000, "{info:?} for 1,075,200 positions");
    assert_eq!(harness.get_short_exposure(239), Amount(140 * 100_000));
}

/// Appends empty blocks until every account is merged, and returns the most that one block has merged.
fn merge_all_accounts(harness: &mut Harness, first_slot: u64, mut unmerged_count: usize) -> usize {
    let mut max_count = 0;
    for slot in first_slot..first_slot + 10 {
        harness.append_block(slot, &[]);
        harness.reload_validator();
        let previous_count =
            std::mem::replace(&mut unmerged_count, harness.count_unmerged_accounts());
        max_count = max_count.max(previous_count - unmerged_count);
    }
    assert_eq!(unmerged_count, 0);
    max_count
}

#[test]
fn positions_of_many_accounts_expire_over_several_blocks() {
    let mut harness = create_harness(MEMBER_COUNT);
    harness.settle_hours(1, MEMBER_COUNT, 0..224);
    let expiry_slot = GATE_SLOT + 7 * 96 * QUARTER_HOUR;
    assert_eq!(merge_all_accounts(&mut harness, expiry_slot, MEMBER_COUNT.into()), 64);
    assert_eq!(harness.list_positions(MEMBER_COUNT - 1).len(), 4 * 224 - 8);
}

#[test]
fn replay_of_the_first_block_after_a_common_restart_does_no_work_of_version_4() {
    let mut harness = create_harness(MEMBER_COUNT);
    harness.producer.set_build_version(RulesVersion::V4);
    harness.settle_hours(1, MEMBER_COUNT, 0..224);
    harness.producer.set_build_version(RulesVersion::V5);
    let mut validator = harness.producer.clone();
    let build = harness.measure_block(GATE_SLOT + 7 * 96 * QUARTER_HOUR, &[]);
    let block = harness.fixture.sign_block(harness.last_header.clone().unwrap(), Vec::new());
    let replay = allocation_counter::measure(|| validator.replay_block(&block).unwrap());
    assert!(replay.count_total < 2 * build.count_total, "{replay:?} and {build:?}");
}

#[test]
fn accounts_that_become_full_together_are_merged_over_several_blocks() {
    let mut harness = create_harness(MEMBER_COUNT);
    harness.settle_hours(1, MEMBER_COUNT, 0..255);
    harness.settle_hours(2, MEMBER_COUNT, 255..256);
    let unmerged_count = harness.count_unmerged_accounts();
    assert_eq!(unmerged_count, usize::from(MEMBER_COUNT) - 30);
    assert_eq!(merge_all_accounts(&mut harness, 3, unmerged_count), 29);
    assert_eq!(harness.list_positions(MEMBER_COUNT - 1).len(), 4 * 256);
}

fn change_prices(trades: &[Trade], price: i64) -> Vec<Trade> {
    trades.iter().map(|trade| Trade { price_per_mwh: Price(price), ..trade.clone() }).collect()
}

/// Gives utility 0 `count` replaced confirmations that utility 1 contradicts, and utility 1 one that utility 0 does.
fn create_corrected_confirmations(harness: &mut Harness, count: usize) -> Vec<Trade> {
    let trades = harness.create_trades("t", count + 1);
    let (own, foreign) = trades.split_at(count);
    let steps =
        [(0, Confirm, own), (0, Replace, own), (1, Confirm, &trades), (0, Confirm, foreign)];
    for ((signer, intent, trades), slot) in steps.into_iter().zip(1..) {
        let trades = change_prices(trades, slot as i64);
        harness.append_block(slot, &harness.sign_all(slot, signer, intent, &trades));
    }
    trades
}

fn measure_snapshot(harness: &Harness) -> usize {
    let header = harness.last_header.as_ref().unwrap();
    export_snapshot(harness, (&harness.get_view(), header), header.height)
        .iter()
        .map(Vec::len)
        .sum()
}

/// Returns the most allocations of the block of a rotation and of the following ones.
fn measure_rotation(confirmation_count: usize) -> u64 {
    let mut harness = create_harness(400);
    let trades = create_corrected_confirmations(&mut harness, confirmation_count);
    let rotation = harness.rotate_key(5, 0);
    let mut counts = vec![harness.measure_block(5, &rotation).count_total];
    let view = harness.get_view();
    assert_eq!(
        view.find_trade(&trades[confirmation_count - 1].to_identity()),
        TradeStatus::Unknown
    );
    let (items, _) = list_open_items(&view, 1);
    assert_eq!(Vec::from_iter(items.iter().map(|item| &item.refused_trade)), [&None]);
    assert_eq!(harness.get_pending_count(0), 0);
    counts.extend((6..16).map(|slot| harness.measure_block(slot, &[]).count_total));
    assert!(measure_snapshot(&harness) < 400_000, "{} bytes", measure_snapshot(&harness));
    counts.into_iter().max().unwrap()
}

#[test]
fn rotation_cancels_at_once_and_removes_a_limited_number_of_confirmations_per_block() {
    let [few, many] = [10_000, 40_000].map(measure_rotation);
    assert!(many < 2 * few, "{few} and {many}");
}

/// Version 4 removes everything in the block of the rotation.
#[test]
fn confirmations_that_await_their_removal_affect_no_outcome_and_no_read() {
    let results = [RulesVersion::V4, RulesVersion::V5].map(|version| {
        let mut harness = create_harness(2);
        harness.producer.set_build_version(version);
        let trades = create_corrected_confirmations(&mut harness, 22_000);
        let rotation = harness.rotate_key(5, 0);
        harness.append_block(5, &rotation);
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut results = Vec::new();
        for slot in (6..9).chain(GATE_SLOT..GATE_SLOT + 22) {
            let create_batch = |_| {
                let index = 22_000 - 250 * random.random_range(0..=88);
                let trade = change_prices(&trades[index..=index], random.random_range(1..4));
                let signer = [0, 0, 1, 1, AGENT][random.random_range(0..5)];
                let intent = [Confirm, Replace, Withdraw][random.random_range(0..3)];
                harness.sign_intent(
                    slot,
                    (signer, if signer == AGENT { Confirm } else { intent }, &trade[0]),
                )
            };
            let batches = Vec::from_iter((0..60).map(create_batch));
            let block_results = harness.append_block(slot, &batches).tree.results().clone();
            if slot == 6 {
                harness.reload_validator();
            }
            let pending_counts = [0, 1].map(|utility| harness.get_pending_count(utility));
            let items = list_open_items(&harness.get_view(), 0).0;
            results.push((
                block_results.outcomes.clone(),
                block_results.expired.clone(),
                pending_counts,
                items,
            ));
        }
        results
    });
    assert!(results[0].iter().any(|(_, expired, ..)| !expired.is_empty()));
    results[0].iter().zip(&results[1]).for_each(|(expected, actual)| assert_eq!(actual, expected));
}

#[test]
fn cancelled_confirmation_whose_gate_closes_before_its_removal_has_no_result() {
    let mut harness = create_harness(2);
    create_corrected_confirmations(&mut harness, 12_000);
    harness.run_until(GATE_SLOT - 1);
    let rotation = harness.rotate_key(GATE_SLOT - 1, 0);
    harness.append_block(GATE_SLOT - 1, &rotation);
    let blocks = (GATE_SLOT..GATE_SLOT + 3).map(|slot| harness.append_block(slot, &[]).tree);
    let expired = Vec::from_iter(blocks.flat_map(|tree| tree.results().expired.clone()));
    assert_eq!(Vec::from_iter(expired.iter().map(|entry| entry.submitter)), [get_utility_name(1)]);
    assert_eq!([0, 1].map(|utility| harness.get_pending_count(utility)), [0, 0]);
}

#[test]
fn records_that_expire_together_leave_over_several_blocks() {
    let mut harness = create_harness(1_000);
    let mut transaction_ids = Vec::new();
    for slot in 1..=13 {
        let actions = Vec::from_iter((0..1_000).map(|index| AdminAction::AuthoriseAgent {
            participant: get_utility_name(index),
            agent: parse_name("exchange"),
        }));
        let block = harness.append_block(slot, &harness.wrap_actions(slot, &actions)).block;
        transaction_ids.extend(iter_transactions(block.batches()).map(Transaction::compute_id));
    }
    for (slot, expected) in [(GATE_SLOT, 1_000), (GATE_SLOT + 1, 0)] {
        let view = harness.append_block(slot, &[]).view;
        assert_eq!(
            transaction_ids.iter().filter_map(|&id| view.find_transaction(id)).count(),
            expected
        );
    }
}
