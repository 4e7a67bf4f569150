//! Changes of the zones, the limits and the quota, and gate extensions around an outage.

use hinterland_types::AdminAction::*;
use hinterland_types::Outcome::*;
use hinterland_types::TransactionOutcome::{Applied, NameInUse, TooLate, UnknownZone};
use hinterland_types::testing::parse_name;
use hinterland_types::*;

use crate::harness::{AGENT, GATE_SLOT, HOLD_BLOCK_COUNT, Harness, QUARTER_HOUR};
use crate::snapshots::{export_snapshot, import_snapshot};

#[test]
fn a_zone_is_added_suspended_and_reinstated() {
    let mut harness = Harness::default();
    let zone = parse_name("baltic");
    let [first, second] =
        ["a", "b"].map(|id| Trade { zone, ..harness.fixture.create_trade(id, 0, 1) });
    assert_eq!(harness.submit_confirmations(1, &[(AGENT, &first)]), []);
    let actions = [SuspendZone { zone }, AddZone { zone }, AddZone { zone: parse_name("zone-0") }];
    assert_eq!(harness.submit_actions(2, &actions), [UnknownZone, Applied, NameInUse]);
    assert_eq!(harness.submit_confirmations(3, &[(AGENT, &first)]), [Settled]);
    assert_eq!(harness.list_positions(0)[0].zone, zone);

    harness.submit_actions(4, &[SuspendZone { zone }]);
    let outcomes = harness.submit_confirmations(5, &[(AGENT, &first), (AGENT, &second)]);
    assert!(matches!(outcomes[..], [Duplicate(_), Suspended]), "{outcomes:?}");
    harness.submit_actions(6, &[ReinstateZone { zone }]);
    assert_eq!(harness.submit_confirmations(7, &[(AGENT, &second)]), [Settled]);
}

#[test]
fn a_lowered_limit_refuses_new_confirmations_and_invalidates_no_batch() {
    let price_limit = Price(2_000_000);
    let quantity_limit = Quantity(2_000_000_000);
    let cases = [
        (
            Price(-price_limit.0),
            Quantity(1),
            [price_limit, Price(1)].map(|price_limit| SetPriceLimit { price_limit }),
        ),
        (
            Price(1),
            quantity_limit,
            [quantity_limit, Quantity(1)].map(|quantity_limit| SetQuantityLimit { quantity_limit }),
        ),
    ];
    for (price_per_mwh, quantity_mwh, [raising, lowering]) in cases {
        let mut harness = Harness::default();
        let [settled, open, late] = ["a", "b", "c"].map(|id| Trade {
            price_per_mwh,
            quantity_mwh,
            ..harness.fixture.create_trade(id, 0, 1)
        });
        let small = Trade {
            price_per_mwh: Price(1),
            quantity_mwh: Quantity(1),
            ..harness.fixture.create_trade("d", 0, 1)
        };
        assert_eq!(harness.submit_confirmations(1, &[(AGENT, &settled)]), []);
        harness.submit_actions(2, &[raising]);
        assert_eq!(
            harness.submit_confirmations(3, &[(AGENT, &settled), (0, &open)]),
            [Settled, Pending]
        );
        harness.submit_actions(4, &[lowering]);
        let batches = harness.sign_batches(AGENT, 5, &[settled, late, small]);
        let outcomes = harness.append_block(5, &batches).tree.results().outcomes.clone();
        assert!(matches!(outcomes[..], [Duplicate(_), OutsideLimits, Settled]), "{outcomes:?}");
        let entries = [(1, Intent::Confirm, &open), (0, Intent::Withdraw, &open)];
        assert_eq!(harness.submit_intents(6, &entries), [OutsideLimits, Withdrawn]);
    }
}

#[test]
fn the_quota_applies_from_the_next_block() {
    let mut harness = Harness::default();
    let trades = harness.create_trades("t", 2);
    harness.submit_actions(1, &[SetPendingQuota { pending_quota: 1 }]);
    assert_eq!(
        harness.submit_confirmations(2, &[(0, &trades[0]), (0, &trades[1])]),
        [Pending, QuotaExceeded]
    );
    harness.submit_actions(3, &[SetPendingQuota { pending_quota: 2 }]);
    assert_eq!(harness.submit_confirmations(4, &[(0, &trades[1])]), [Pending]);
}

/// Returns a chain with a pending and a settled trade, whose last block is just before their gate.
fn approach_gate() -> (Harness, [Trade; 2]) {
    approach_gate_under(RulesVersion::LATEST)
}

fn approach_gate_under(rules_version: RulesVersion) -> (Harness, [Trade; 2]) {
    let mut harness = Harness::default();
    harness.producer.set_build_version(rules_version);
    let [open, settled] = ["a", "b"].map(|id| harness.fixture.create_trade(id, 0, 1));
    harness.submit_confirmations(1, &[(0, &open), (AGENT, &settled)]);
    harness.run_until(GATE_SLOT);
    (harness, [open, settled])
}

#[test]
fn an_extension_precedes_the_expiries_of_its_own_block() {
    let (mut harness, [open, _]) = approach_gate();
    let mut batches = harness.sign_batches(1, GATE_SLOT, &[open]);
    batches.extend(harness.wrap_actions(GATE_SLOT, &[harness.create_extension(GATE_SLOT + 9)]));
    assert_eq!(harness.append_block(GATE_SLOT, &batches).tree.results().outcomes, [Settled]);
}

#[test]
fn an_extension_shortly_after_an_outage_keeps_pending_confirmations_and_results() {
    // The longer outage outlasts the retention of the results.
    for resumption_slot in [GATE_SLOT + 10, GATE_SLOT + 8 * QUARTER_HOUR] {
        let (mut harness, [open, settled]) = approach_gate();
        let last_slot = resumption_slot + HOLD_BLOCK_COUNT - 1;
        for slot in resumption_slot..last_slot {
            assert_eq!(harness.submit_confirmations(slot, &[(1, &open)]), [OutsideWindow]);
        }
        let extension = harness.create_extension(last_slot + 100);
        assert_eq!(harness.submit_actions(last_slot, &[extension]), [Applied]);
        let outcomes =
            harness.submit_confirmations(last_slot + 1, &[(1, &open), (AGENT, &settled)]);
        assert!(matches!(outcomes[..], [Settled, Duplicate(_)]), "{outcomes:?}");
    }
}

#[test]
fn a_hold_survives_a_snapshot_and_ends_after_its_blocks() {
    let (mut harness, _) = approach_gate();
    let resumption_slot = GATE_SLOT + 8 * QUARTER_HOUR;
    let actions = harness.wrap_actions(resumption_slot, &[AddZone { zone: parse_name("baltic") }]);
    let first = harness.append_block(resumption_slot, &actions);
    let snapshot = export_snapshot(&harness, (&first.view, first.block.header()), Height(0));
    let mut imported = import_snapshot(&harness, first.block.header(), &snapshot).unwrap();
    for offset in 1..=HOLD_BLOCK_COUNT {
        let next = harness.append_block(resumption_slot + offset, &[]);
        imported.replay_block(&next.block).unwrap();
        assert_eq!(next.tree.results().expired.len(), usize::from(offset == HOLD_BLOCK_COUNT));
    }
    let extension = harness.create_extension(resumption_slot + 100);
    assert_eq!(harness.submit_actions(resumption_slot + 30, &[extension]), [TooLate]);
}

#[test]
fn repeated_outages_renew_a_hold_four_times_under_version_2() {
    let (mut harness, _) = approach_gate_under(RulesVersion::V2);
    let mut slots = (1..100).map(|index| GATE_SLOT + 20 * index);
    let block_count =
        slots.position(|slot| !harness.append_block(slot, &[]).tree.results().expired.is_empty());
    assert_eq!(block_count, Some(HOLD_BLOCK_COUNT as usize + 4));
}

#[test]
fn an_extension_keeps_pending_confirmations_after_many_outages_and_after_a_short_one() {
    let repeated = Vec::from_iter((1..100).map(|index| GATE_SLOT + 20 * index));
    for slots in [repeated, vec![GATE_SLOT + 1]] {
        let (mut harness, [open, _]) = approach_gate();
        for &slot in &slots {
            assert_eq!(harness.append_block(slot, &[]).tree.results().expired, [], "slot {slot}");
        }
        let slot = slots.last().unwrap() + 1;
        assert_eq!(harness.submit_actions(slot, &[harness.create_extension(slot + 9)]), [Applied]);
        assert_eq!(harness.submit_confirmations(slot + 1, &[(1, &open)]), [Settled]);
    }
}

#[test]
fn endless_outages_postpone_expiry_only_while_the_gate_can_be_extended() {
    let (mut harness, _) = approach_gate();
    let mut slots = (1..200).map(|index| GATE_SLOT + QUARTER_HOUR * index);
    let slot =
        slots.find(|&slot| !harness.append_block(slot, &[]).tree.results().expired.is_empty());
    assert_eq!(slot, Some(GATE_SLOT + 96 * QUARTER_HOUR));
}

#[test]
fn a_short_outage_over_the_closure_of_an_extended_gate_starts_a_hold() {
    let mut harness = Harness::default();
    let open = harness.fixture.create_trade("a", 0, 1);
    let closing_slot = GATE_SLOT + 100;
    harness.submit_confirmations(1, &[(0, &open)]);
    harness.submit_actions(2, &[harness.create_extension(closing_slot)]);
    harness.run_until(closing_slot);
    assert_eq!(harness.append_block(closing_slot + 1, &[]).tree.results().expired, []);
    harness.submit_actions(closing_slot + 2, &[harness.create_extension(closing_slot + 9)]);
    assert_eq!(harness.submit_confirmations(closing_slot + 3, &[(1, &open)]), [Settled]);
}
