//! Replacement, withdrawal, open items, and what a rotation cancels.

use std::sync::Arc;

use hinterland_ledger::{Finalization, LedgerView, TradeStatus};
use hinterland_types::Intent::{Confirm, Replace, Withdraw};
use hinterland_types::Outcome::*;
use hinterland_types::testing::get_utility_name;
use hinterland_types::*;

use crate::administration::create_key;
use crate::harness::{AGENT, GATE_SLOT, HOLD_BLOCK_COUNT, Harness, QUARTER_HOUR};
use crate::snapshots::{export_snapshot, import_snapshot};

impl Harness {
    pub fn sign_intent(
        &self,
        slot: u64,
        (signer, intent, trade): (u16, Intent, &Trade),
    ) -> Arc<Batch> {
        let content = self.sign_batches(signer, slot, std::slice::from_ref(trade))[0].to_content();
        let key = &self.fixture.member_keys[&content.signer];
        Arc::new(Batch::sign_with_intent(&self.fixture.chain, key, content, intent))
    }

    fn execute_intents(&mut self, slot: u64, entries: &[(u16, Intent, &Trade)]) -> Finalization {
        let batches = Vec::from_iter(entries.iter().map(|&entry| self.sign_intent(slot, entry)));
        self.append_block(slot, &batches)
    }

    pub fn submit_intents(&mut self, slot: u64, entries: &[(u16, Intent, &Trade)]) -> Vec<Outcome> {
        self.execute_intents(slot, entries).tree.results().outcomes.clone()
    }

    /// Returns the batch that rotates the key of `utility`, which signs with the new key from now.
    pub fn rotate_key(&mut self, slot: u64, utility: u16) -> Vec<Arc<Batch>> {
        let participant = get_utility_name(utility);
        let key = create_key(utility as u8);
        let action = AdminAction::RotateKey { participant, public_key: key.public_key() };
        self.fixture.member_keys.insert(participant, key);
        self.wrap_actions(slot, &[action])
    }
}

/// Returns the items of all pages, and the number of pages.
pub fn list_open_items(view: &LedgerView, utility: u16) -> (Vec<OpenItem>, usize) {
    let mut items = Vec::new();
    let mut page_count = 0;
    let mut next = Some(OpenItemCursor::default());
    while let Some(cursor) = next {
        let page = view.list_open_items(get_utility_name(utility), cursor);
        assert!(page.open_items.len() <= MAX_OPEN_ITEMS_PER_PAGE);
        items.extend(page.open_items);
        (page_count, next) = (page_count + 1, page.next_cursor);
    }
    (items, page_count)
}

/// Returns a trade between utilities 0 and 1, and the same trade at another price.
fn create_variants(harness: &Harness) -> (Trade, Trade) {
    let trade = harness.fixture.create_trade("a", 0, 1);
    (trade.clone(), Trade { price_per_mwh: Price(8_420), ..trade })
}

#[test]
fn only_a_replacement_changes_the_terms_of_an_own_confirmation() {
    let mut harness = Harness::default();
    let (old, new) = &create_variants(&harness);
    let entries = [(0, Confirm, old), (0, Confirm, new), (0, Replace, new), (0, Confirm, old)];
    assert_eq!(harness.submit_intents(1, &entries), [Pending, Mismatch, Pending, Mismatch]);
    assert_eq!(list_open_items(&harness.get_view(), 0).0[0].refused_trade, None);
    let entries = [(0, Confirm, old), (0, Confirm, new), (1, Replace, old), (1, Replace, new)];
    assert_eq!(harness.submit_intents(2, &entries), [Mismatch, Pending, Mismatch, Settled]);
}

#[test]
fn version_1_blocks_keep_their_outcomes_and_have_no_intent() {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V1);
    let (old, new) = &create_variants(&harness);
    let outcomes = harness.submit_confirmations(1, &[(0, old), (0, new), (1, old)]);
    assert_eq!(outcomes, [Pending, Pending, Mismatch]);
    let rotation = harness.rotate_key(2, 0);
    harness.append_block(2, &rotation);
    let expected = OpenItem::new(get_utility_name(0), new.clone(), None);
    assert_eq!(list_open_items(&harness.get_view(), 0).0, [expected]);
    harness.producer.set_build_version(RulesVersion::LATEST);
    assert_eq!(harness.submit_intents(3, &[(0, Withdraw, new)]), [Withdrawn]);
}

#[test]
fn the_earlier_of_a_withdrawal_and_a_confirmation_decides_the_trade() {
    let mut harness = Harness::default();
    let [first, second] = &harness.create_trades("t", 2)[..] else { unreachable!() };
    harness.submit_confirmations(1, &[(0, first), (0, second)]);
    let entries =
        [(0, Withdraw, first), (1, Confirm, first), (1, Confirm, second), (0, Withdraw, second)];
    let Finalization { tree, .. } = harness.execute_intents(2, &entries);
    let [withdrawal, settlement] =
        [5, 7].map(|leaf_index| ResultLocation { height: Height(2), leaf_index });
    assert_eq!(tree.results().outcomes, [Withdrawn, Conflict, Settled, Duplicate(settlement)]);
    let recipients = Vec::from_iter(tree.get_result(5).unwrap().iter_recipients());
    assert_eq!(recipients, [get_utility_name(0)]);
    assert_eq!(harness.get_view().find_trade(&first.to_identity()), TradeStatus::Final(withdrawal));
    assert_eq!(harness.get_pending_count(0), 0);

    let entries =
        [(0, Withdraw, first), (0, Confirm, first), (1, Confirm, first), (AGENT, Confirm, first)];
    let expected = [Duplicate(withdrawal), Duplicate(withdrawal), Conflict, Conflict];
    assert_eq!(harness.submit_intents(3, &entries), expected);
    assert_eq!(harness.get_balance(1), second.compute_amount().0);
}

#[test]
fn only_the_signer_withdraws_its_exact_terms_and_may_do_so_while_suspended() {
    let mut harness = Harness::default();
    let (trade, other) = &create_variants(&harness);
    assert_eq!(
        harness.submit_intents(1, &[(0, Withdraw, trade), (0, Confirm, trade)]),
        [NotPending, Pending]
    );
    harness.submit_actions(2, &[AdminAction::SuspendParticipant { participant: trade.buyer }]);
    let entries = [
        (1, Withdraw, trade),
        (AGENT, Withdraw, trade),
        (0, Withdraw, other),
        (0, Withdraw, trade),
    ];
    assert_eq!(harness.submit_intents(3, &entries), [NotPending, NotPending, Mismatch, Withdrawn]);
}

#[test]
fn the_signature_covers_the_intent() {
    let harness = Harness::default();
    let chain = &harness.fixture.chain;
    let trade = harness.fixture.create_trade("a", 0, 1);
    for signed_intent in [Confirm, Replace, Withdraw] {
        let batch = harness.sign_intent(1, (0, signed_intent, &trade));
        assert_eq!(borsh::from_slice::<Batch>(&encode(&batch)).unwrap().intent(), signed_intent);
        for intent in [Confirm, Replace, Withdraw] {
            let altered = Batch::with_intent(batch.to_content(), intent, batch.signature());
            assert_eq!(
                altered.verify(chain, chain.genesis_directory()).is_ok(),
                intent == signed_intent
            );
        }
    }
}

#[test]
fn rotation_cancels_the_confirmations_of_the_old_key_up_to_its_own_block() {
    let mut harness = Harness::default();
    let [early, late, awaited] = &harness.create_trades("t", 3)[..] else { unreachable!() };
    let [other_early, other_awaited] =
        [early, awaited].map(|trade| Trade { duration_min: 30, ..trade.clone() });
    harness.submit_confirmations(
        1,
        &[(0, early), (1, &other_early), (1, awaited), (0, &other_awaited)],
    );
    let late_batch = harness.sign_intent(2, (0, Confirm, late));
    let batches = [harness.rotate_key(2, 0), vec![late_batch]].concat();
    assert_eq!(harness.append_block(2, &batches).tree.results().outcomes, [Pending]);
    let expected = OpenItem::new(get_utility_name(1), awaited.clone(), None);
    assert_eq!(list_open_items(&harness.get_view(), 0).0, [expected]);
    assert_eq!([0, 1].map(|utility| harness.get_pending_count(utility)), [0, 1]);

    assert_eq!(harness.submit_confirmations(3, &[(1, early), (1, late)]), [Pending, Pending]);
    assert!(
        list_open_items(&harness.get_view(), 0).0.iter().all(|item| item.refused_trade.is_none())
    );
    assert_eq!(harness.submit_confirmations(4, &[(0, early)]), [Settled]);
}

#[test]
fn rotation_revokes_the_agents_up_to_its_own_block_from_version_2() {
    for (version, expected) in [(RulesVersion::V1, Settled), (RulesVersion::V2, Unauthorised)] {
        let mut harness = Harness::default();
        harness.producer.set_build_version(version);
        let authorise = |utility, agent| AdminAction::AuthoriseAgent {
            participant: get_utility_name(utility),
            agent: get_utility_name(agent),
        };
        harness.submit_actions(1, &[authorise(0, 2), authorise(1, 2)]);
        let late_batches = harness.wrap_actions(2, &[authorise(0, 3), authorise(1, 3)]);
        let batches = [harness.rotate_key(2, 0), late_batches].concat();
        let outcomes =
            harness.append_block(2, &batches).tree.results().transaction_outcomes.clone();
        assert_eq!(outcomes, [TransactionOutcome::Applied; 3]);
        let [a, b, c] = &harness.create_trades("t", 3)[..] else { unreachable!() };
        assert_eq!(harness.submit_confirmations(3, &[(2, a), (3, b)]), [expected; 2]);

        harness.submit_actions(4, &[authorise(0, 2)]);
        assert_eq!(harness.submit_confirmations(5, &[(2, c)]), [Settled]);
    }
}

#[test]
fn refused_rotation_cancels_nothing() {
    let mut harness = Harness::default();
    let trade = harness.fixture.create_trade("a", 0, 1);
    harness.submit_confirmations(1, &[(0, &trade)]);
    let public_key = harness.fixture.member_keys[&trade.seller].public_key();
    let outcomes = harness
        .submit_actions(2, &[AdminAction::RotateKey { participant: trade.buyer, public_key }]);
    assert_eq!(outcomes, [TransactionOutcome::KeyInUse]);
    assert_eq!(harness.submit_confirmations(3, &[(1, &trade)]), [Settled]);
}

#[test]
fn mismatch_survives_a_snapshot_and_a_correction_and_ends_with_its_confirmation() {
    let mut harness = Harness::default();
    let (wrong, right) = &create_variants(&harness);
    let Finalization { block, view, .. } =
        harness.execute_intents(1, &[(0, Confirm, wrong), (1, Confirm, right)]);
    let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    let imported = import_snapshot(&harness, block.header(), &snapshot).unwrap().get_view();
    for utility in [0, 1] {
        let [item] = list_open_items(&imported, utility).0.try_into().unwrap();
        assert_eq!((&item.trade, item.refused_trade.as_ref()), (wrong, Some(right)));
        assert_eq!(item.differing_fields, ["price_per_mwh"]);
        assert_eq!(item.action_required_by, [right.seller, right.buyer]);
    }
    harness.submit_intents(2, &[(0, Replace, right)]);
    let [item] = list_open_items(&harness.get_view(), 1).0.try_into().unwrap();
    assert_eq!((item.differing_fields, item.action_required_by), (vec![], vec![right.seller]));

    harness.run_until(GATE_SLOT + 1);
    harness.run_until(GATE_SLOT + 10_000);
    let reused =
        Trade { delivery_start: QuarterHour(right.delivery_start.0 + 96), ..right.clone() };
    assert_eq!(harness.submit_confirmations(GATE_SLOT + 10_000, &[(0, &reused)]), [Pending]);
    assert_eq!(list_open_items(&harness.get_view(), 1).0[0].refused_trade, None);
}

#[test]
fn pages_of_open_items_are_bounded_and_hold_only_the_trades_of_the_participant() {
    let parameters = Parameters { base_block_size: 100_000, ..Parameters::default() };
    let mut harness = Harness::new(parameters, Amount(0));
    let trades = harness.create_trades("t", 21_500);
    let last = harness.fixture.create_trade("z", 2, 3);
    let batches = [
        harness.sign_batches(0, 1, &trades),
        harness.sign_batches(2, 1, std::slice::from_ref(&last)),
    ];
    let view = harness.append_block(1, &batches.concat()).view;
    for (utility, expected) in [(1, (trades, 22)), (3, (vec![last], 2))] {
        let (items, page_count) = list_open_items(&view, utility);
        assert_eq!(
            (Vec::from_iter(items.into_iter().map(|item| item.trade)), page_count),
            expected
        );
    }
}

/// Returns a trade with a delivery that is two days too late, and the corrected trade.
fn create_late_and_corrected(harness: &Harness) -> (Trade, Trade) {
    let trade = harness.fixture.create_trade("a", 0, 1);
    (Trade { delivery_start: QuarterHour(trade.delivery_start.0 + 192), ..trade.clone() }, trade)
}

/// Two hours after the corrected gate.
const REUSE_SLOT: u64 = GATE_SLOT + 8 * QUARTER_HOUR;

/// Returns the outcome of the agent's confirmation of `trade` in `REUSE_SLOT`.
fn submit_after_retention(harness: &mut Harness, trade: &Trade) -> Outcome {
    harness.run_until(REUSE_SLOT);
    harness.submit_confirmations(REUSE_SLOT, &[(AGENT, trade)])[0]
}

#[test]
fn superseded_terms_with_a_later_delivery_never_settle_as_a_new_trade() {
    let (old, new) = &create_late_and_corrected(&Harness::default());
    for entries in [
        &[(0, Confirm, old), (0, Replace, new), (1, Confirm, new)][..],
        &[(0, Confirm, old), (0, Replace, new), (0, Withdraw, new)],
        &[(0, Confirm, old), (0, Replace, new), (0, Confirm, new)],
        &[(0, Confirm, old), (AGENT, Confirm, new)],
    ] {
        for block_size in [1, 3] {
            let mut harness = Harness::default();
            for (slot, block_entries) in (1..).zip(entries.chunks(block_size)) {
                harness.submit_intents(slot, block_entries);
            }
            assert_eq!(submit_after_retention(&mut harness, old), Conflict, "{entries:?}");
        }
    }
}

#[test]
fn terms_that_first_arrive_after_the_result_never_settle_as_a_new_trade() {
    let mut harness = Harness::default();
    let (old, new) = &create_late_and_corrected(&harness);
    assert_eq!(harness.submit_confirmations(1, &[(AGENT, new), (AGENT, old)]), [Settled, Conflict]);
    let outcome = submit_after_retention(&mut harness, old);
    assert_eq!(outcome, Conflict, "the refused terms have settled as a new trade");
}

#[test]
fn a_delayed_replacement_does_not_revert_a_later_one() {
    let mut harness = Harness::default();
    let (old, new) = &create_variants(&harness);
    for (slot, expiry_slot, trade, expected) in [(1, 61, new, Pending), (2, 60, old, Mismatch)] {
        let batch = harness.sign_intent(expiry_slot, (0, Replace, trade));
        assert_eq!(harness.append_block(slot, &[batch]).tree.results().outcomes, [expected]);
    }
    assert_eq!(harness.submit_confirmations(3, &[(1, new)]), [Settled]);
}

#[test]
fn a_repeated_replacement_yields_only_to_terms_that_were_first_signed_later() {
    let (repeat_confirm, repeat_replace) =
        (|slot| Intent::RepeatConfirm(Slot(slot)), |slot| Intent::RepeatReplace(Slot(slot)));
    // Each case has the intents and expiries of the confirmations that precede the replacement.
    let cases: [(&[(Intent, u64)], _, _); 8] = [
        (&[(Confirm, 61)], repeat_replace(60), Mismatch),
        (&[(Confirm, 60)], repeat_replace(60), Pending),
        (&[(Confirm, 59), (Confirm, 70)], repeat_replace(60), Pending),
        (&[(Confirm, 59), (Replace, 70)], repeat_replace(60), Mismatch),
        (&[(Confirm, 100)], Replace, Pending),
        (&[(repeat_confirm(59), 70)], repeat_replace(60), Pending),
        (&[(repeat_confirm(61), 70)], repeat_replace(60), Mismatch),
        (&[(Confirm, 61), (repeat_confirm(59), 70)], repeat_replace(60), Mismatch),
    ];
    for (confirmations, intent, expected) in cases {
        let mut harness = Harness::default();
        let (old, new) = &create_variants(&harness);
        // The other trades settle, so that the group of `old` is compacted.
        for (index, &(intent, expiry_slot)) in confirmations.iter().enumerate() {
            let others = harness.create_trades(&format!("other-{index}"), 8);
            let trades = [&others[..], std::slice::from_ref(old)].concat();
            let content = harness.sign_batches(0, expiry_slot, &trades)[0].to_content();
            let key = &harness.fixture.member_keys[&content.signer];
            let batch = Batch::sign_with_intent(&harness.fixture.chain, key, content, intent);
            let batches = [vec![Arc::new(batch)], harness.sign_batches(1, 60, &others)].concat();
            harness.append_block(1 + index as u64, &batches);
        }
        let batch = harness.sign_intent(80, (0, intent, new));
        let outcomes = harness.append_block(3, &[batch]).tree.results().outcomes.clone();
        assert_eq!(outcomes, [expected], "{confirmations:?}, {intent:?}");
    }
}

#[test]
fn a_later_delivery_that_only_got_mismatch_does_not_delay_the_reuse_of_the_identity() {
    let (later, first) = &create_late_and_corrected(&Harness::default());
    for early_signer in [0, 1] {
        let create_harness = || {
            let mut harness = Harness::default();
            let entries = [(0, first), (early_signer, later), (1, first)];
            assert_eq!(harness.submit_confirmations(1, &entries), [Pending, Mismatch, Settled]);
            harness
        };
        let next = Trade { price_per_mwh: Price(1), ..later.clone() };
        assert_eq!(submit_after_retention(&mut create_harness(), &next), Settled);
        let mut harness = create_harness();
        assert_eq!(submit_after_retention(&mut harness, later), Conflict);
        let entries = [(0, Confirm), (0, Replace), (0, Confirm), (1, Confirm)];
        let entries = entries.map(|(signer, intent)| (signer, intent, later));
        let outcomes = harness.submit_intents(REUSE_SLOT + 1, &entries);
        assert_eq!(outcomes, [Conflict, Pending, Pending, Settled]);
    }
}

#[test]
fn a_replaced_later_delivery_does_not_delay_the_reuse_of_the_identity_with_other_terms() {
    let mut harness = Harness::default();
    let (old, new) = &create_late_and_corrected(&harness);
    harness.submit_intents(1, &[(0, Confirm, old), (0, Replace, new), (1, Confirm, new)]);
    let next = Trade { price_per_mwh: Price(1), ..old.clone() };
    assert_eq!(submit_after_retention(&mut harness, &next), Settled, "the identity is not free");
}

#[test]
fn terms_that_got_mismatch_and_were_corrected_never_settle_as_a_new_trade() {
    let mut harness = Harness::default();
    let (old, new) = &create_late_and_corrected(&harness);
    harness.submit_intents(1, &[(0, Confirm, new), (1, Confirm, old), (1, Replace, new)]);
    assert_ne!(submit_after_retention(&mut harness, old), Settled, "the old terms settle");
}

#[test]
fn all_superseded_terms_of_an_identity_stay_refused_after_a_rotation_and_a_snapshot() {
    let mut harness = Harness::default();
    let (late, new) = &create_late_and_corrected(&harness);
    let [a, b, c, d, next] =
        &[1, 2, 3, 4, 5].map(|price| Trade { price_per_mwh: Price(price), ..late.clone() });
    let entries = [(0, Confirm, a), (0, Confirm, b), (1, Confirm, c), (0, Replace, d)];
    assert_eq!(harness.submit_intents(1, &entries), [Pending, Mismatch, Mismatch, Pending]);
    let entries = [(0, Replace, new), (0, Withdraw, next), (0, Withdraw, new), (0, Withdraw, next)];
    assert_eq!(harness.submit_intents(2, &entries), [Pending, Mismatch, Withdrawn, Conflict]);
    assert_eq!(submit_after_retention(&mut harness, a), Conflict);
    let outcomes = harness.submit_intents(REUSE_SLOT + 1, &[(0, Confirm, next), (0, Replace, d)]);
    assert_eq!(outcomes, [Pending, Conflict]);

    let rotation = harness.rotate_key(REUSE_SLOT + 2, 0);
    let Finalization { block, view, .. } = harness.append_block(REUSE_SLOT + 2, &rotation);
    let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    harness.validator = import_snapshot(&harness, block.header(), &snapshot).unwrap();
    let entries = [a, b, c, d, next].map(|trade| (1, trade));
    let outcomes = harness.submit_confirmations(REUSE_SLOT + 3, &entries);
    assert_eq!(outcomes, [Conflict, Conflict, Conflict, Conflict, Pending]);
}

#[test]
fn a_confirmation_that_a_rotation_cancels_supersedes_no_terms() {
    let (genuine, forged) = &create_late_and_corrected(&Harness::default());
    let entries = [(0, Confirm, genuine), (0, Replace, forged), (1, Confirm, genuine)];
    for entries in [&entries[..], &entries[1..]] {
        let mut harness = Harness::default();
        harness.submit_intents(1, entries);
        let rotation = harness.rotate_key(2, 0);
        harness.append_block(2, &rotation);
        let outcomes = harness.submit_confirmations(3, &[(1, genuine), (0, genuine)]);
        assert_eq!(outcomes, [Pending, Settled]);
    }
}

/// Returns a chain of 100 participants, each of which has at most 10,000 tombstones in the state.
fn create_harness_with_small_shares() -> Harness {
    let parameters = Parameters { base_block_size: 100_000, ..Parameters::default() };
    let config = testing::FixtureConfig { parameters, participant_count: 99, ..Default::default() };
    Harness::from_config(&config)
}

/// Returns a chain on which utility 0 has its 10,000 tombstones, all for the delivery at `GATE_SLOT`.
fn fill_tombstone_share() -> Harness {
    let mut harness = create_harness_with_small_shares();
    let trade = harness.fixture.create_trade("filler", 0, 1);
    let create_variant = |index: i64| Trade { price_per_mwh: Price(-index), ..trade.clone() };
    let variants = Vec::from_iter((0..10_000).map(create_variant));
    let batches = [harness.sign_batches(AGENT, 1, &[trade]), harness.sign_batches(0, 1, &variants)];
    harness.append_block(1, &batches.concat());
    harness
}

#[test]
fn beyond_the_share_of_tombstones_a_result_is_retained_until_the_latest_gate() {
    let (old, new) = &create_late_and_corrected(&Harness::default());
    let next = &Trade { price_per_mwh: Price(1), ..old.clone() };
    for entries in [
        [(0, Confirm, old), (0, Replace, new), (1, Confirm, new)],
        [(1, Confirm, new), (0, Confirm, old), (0, Confirm, new)],
    ] {
        let mut harness = fill_tombstone_share();
        harness.submit_intents(2, &entries);
        assert_eq!(submit_after_retention(&mut harness, old), Conflict);
        assert_eq!(harness.submit_confirmations(REUSE_SLOT + 1, &[(AGENT, next)]), [Conflict]);
    }
}

#[test]
fn expired_tombstones_return_to_the_share() {
    let mut harness = fill_tombstone_share();
    let (old, _) = &create_late_and_corrected(&harness);
    let new = &Trade { delivery_start: QuarterHour(old.delivery_start.0 - 96), ..old.clone() };
    assert_eq!(submit_after_retention(&mut harness, new), Settled);
    assert_eq!(harness.submit_confirmations(REUSE_SLOT + 1, &[(0, old)]), [Conflict]);
    harness.run_until(REUSE_SLOT + GATE_SLOT);
    assert_eq!(harness.submit_confirmations(REUSE_SLOT + GATE_SLOT, &[(0, old)]), [Conflict]);
}

#[test]
fn terms_that_get_conflict_beyond_the_share_of_tombstones_never_settle_as_a_new_trade() {
    let mut harness = fill_tombstone_share();
    let (old, new) = &create_late_and_corrected(&harness);
    assert_eq!(harness.submit_confirmations(2, &[(AGENT, new), (0, old)]), [Settled, Conflict]);
    let outcome = submit_after_retention(&mut harness, old);
    assert_eq!(outcome, Conflict, "the refused terms have settled as a new trade");
}

#[test]
fn tombstones_in_the_index_keep_their_intent_through_repetitions_and_a_snapshot() {
    let mut harness = fill_tombstone_share();
    let (late, new) = &create_late_and_corrected(&harness);
    let [early, replaced, next] =
        &[1, 2, 3].map(|price| Trade { price_per_mwh: Price(price), ..late.clone() });
    let refused = [(0, Replace, replaced), (0, Confirm, replaced), (0, Confirm, early)];
    let entries = [&[(AGENT, Confirm, new)][..], &refused, &refused].concat();
    let Finalization { block, view, .. } = harness.execute_intents(2, &entries);
    assert_eq!(block.header().trade_count, 1);
    let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    harness.validator = import_snapshot(&harness, block.header(), &snapshot).unwrap();
    assert_eq!(harness.submit_intents(3, &refused[1..]), [Conflict; 2]);

    harness.run_until(REUSE_SLOT);
    let entries = [
        (0, Replace, replaced),
        (1, Confirm, early),
        (0, Confirm, next),
        (0, Replace, early),
        (1, Confirm, early),
    ];
    let outcomes = harness.submit_intents(REUSE_SLOT, &entries);
    assert_eq!(outcomes, [Conflict, Conflict, Pending, Pending, Settled]);
}

#[test]
fn a_tombstone_in_the_index_of_an_unfinalized_ancestor_refuses_its_terms() {
    let mut harness = fill_tombstone_share();
    let (old, new) = &create_late_and_corrected(&harness);
    let mut batches =
        [(AGENT, Confirm, new), (0, Confirm, old)].map(|e| harness.sign_intent(2, e)).to_vec();
    let mut blocks = vec![harness.build_block(harness.get_view().block(), 2, &batches)];
    for slot in REUSE_SLOT - HOLD_BLOCK_COUNT - 1..=REUSE_SLOT {
        batches = vec![harness.sign_intent(slot, (1, Confirm, old))];
        batches.retain(|_| slot == REUSE_SLOT);
        blocks.push(harness.build_block(blocks.last().unwrap().to_ref(), slot, &batches));
    }
    let trees = Vec::from_iter(blocks.iter().map(|block| harness.finalize_block(block).tree));
    assert_eq!(trees.last().unwrap().results().outcomes, [Conflict]);
}

#[test]
fn a_stored_mismatch_does_not_extend_the_retention_of_a_withdrawal() {
    let mut harness = Harness::default();
    let (late, own) = &create_late_and_corrected(&harness);
    let entries = [(0, Confirm, own), (1, Confirm, late), (0, Withdraw, own)];
    assert_eq!(harness.submit_intents(1, &entries), [Pending, Mismatch, Withdrawn]);
    let next = Trade { price_per_mwh: Price(1), ..late.clone() };
    assert_eq!(submit_after_retention(&mut harness, &next), Settled);
}

#[test]
fn a_refused_replacement_never_settles_when_it_is_repeated() {
    let mut harness = Harness::default();
    let (late, first) = &create_late_and_corrected(&harness);
    harness.submit_intents(1, &[(AGENT, Confirm, first), (0, Confirm, late), (0, Replace, late)]);
    harness.run_until(REUSE_SLOT);
    let outcomes = harness.submit_intents(REUSE_SLOT, &[(0, Replace, late), (1, Confirm, late)]);
    assert_eq!(outcomes, [Conflict; 2]);
}

#[test]
fn terms_that_were_replaced_before_a_rotation_never_settle_as_a_second_trade() {
    let mut harness = Harness::default();
    let (old, new) = &create_late_and_corrected(&harness);
    harness.submit_intents(1, &[(0, Confirm, old), (0, Replace, new)]);
    let rotation = harness.rotate_key(2, 0);
    harness.append_block(2, &rotation);
    assert_eq!(harness.submit_confirmations(3, &[(0, new), (1, new)]), [Pending, Settled]);
    harness.run_until(REUSE_SLOT);
    let outcomes = harness.submit_confirmations(REUSE_SLOT, &[(0, old), (1, old)]);
    assert_eq!(outcomes, [Conflict; 2], "the old terms settle");
}

#[test]
fn terms_that_a_rotation_cancelled_never_settle_after_their_correction() {
    let (old, new) = &create_late_and_corrected(&Harness::default());
    for confirmation_slot in [1, 2] {
        let mut harness = Harness::default();
        let mut batches = vec![harness.sign_intent(2, (0, Confirm, old))];
        if confirmation_slot == 1 {
            harness.append_block(1, &std::mem::take(&mut batches));
        }
        batches.extend(harness.rotate_key(2, 0));
        harness.append_block(2, &batches);
        assert_eq!(harness.submit_confirmations(3, &[(0, new), (1, new)]), [Pending, Settled]);
        harness.run_until(REUSE_SLOT);
        assert_eq!(harness.submit_confirmations(REUSE_SLOT, &[(0, old), (1, old)]), [Conflict; 2]);
    }
}

#[test]
fn terms_that_were_declared_a_new_trade_and_then_replaced_never_settle() {
    let mut harness = Harness::default();
    let (old, first) = &create_late_and_corrected(&harness);
    let second = &Trade { delivery_start: QuarterHour(first.delivery_start.0 + 96), ..old.clone() };
    assert_eq!(harness.submit_confirmations(1, &[(AGENT, first), (0, old)]), [Settled, Conflict]);
    harness.run_until(REUSE_SLOT);
    let entries = [(0, Replace, old), (0, Replace, second), (1, Confirm, second)];
    assert_eq!(harness.submit_intents(REUSE_SLOT, &entries), [Pending, Pending, Settled]);
    let slot = REUSE_SLOT + GATE_SLOT;
    harness.run_until(slot);
    assert_eq!(harness.submit_intents(slot, &[(0, Replace, old)]), [Conflict]);
}

/// Lets utility 0 confirm `old` beyond the horizon and the agent settle it with an earlier delivery.
/// Returns the outcome of `old` once it is within the horizon and its identity is free.
fn repeat_terms_beyond_the_horizon(mut harness: Harness) -> Outcome {
    let new = &harness.fixture.create_trade("a", 0, 1);
    let old = &Trade { delivery_start: QuarterHour(new.delivery_start.0 + 7 * 96), ..new.clone() };
    assert_eq!(harness.submit_confirmations(2, &[(0, old)]), [OutsideWindow]);
    assert_eq!(harness.submit_confirmations(3, &[(AGENT, new)]), [Settled]);
    submit_after_retention(&mut harness, old)
}

#[test]
fn terms_beyond_the_horizon_never_settle_after_their_correction() {
    assert_eq!(repeat_terms_beyond_the_horizon(Harness::default()), Conflict);
}

#[test]
fn temporarily_refused_terms_settle_later_unless_they_were_corrected() {
    let (old, new) = &create_late_and_corrected(&Harness::default());
    let participant = old.buyer;
    let set_quota = |pending_quota| AdminAction::SetPendingQuota { pending_quota };
    let set_limit = |price_limit| AdminAction::SetPriceLimit { price_limit };
    for (restriction, expected, removal) in [
        (
            AdminAction::SuspendParticipant { participant },
            Suspended,
            AdminAction::ReinstateParticipant { participant },
        ),
        (set_limit(Price(1)), OutsideLimits, set_limit(old.price_per_mwh)),
        (set_quota(1), QuotaExceeded, set_quota(10)),
    ] {
        for is_corrected in [false, true] {
            let mut harness = Harness::default();
            harness.submit_confirmations(1, &[(0, &harness.fixture.create_trade("other", 0, 1))]);
            harness.submit_actions(2, std::slice::from_ref(&restriction));
            assert_eq!(harness.submit_confirmations(3, &[(0, old)]), [expected]);
            harness.submit_actions(4, std::slice::from_ref(&removal));
            if is_corrected {
                assert_eq!(harness.submit_confirmations(5, &[(AGENT, new)]), [Settled]);
            }
            let outcome = submit_after_retention(&mut harness, old);
            assert_eq!(outcome, if is_corrected { Conflict } else { Settled }, "{expected}");
        }
    }
}

#[test]
fn provisional_tombstones_without_a_result_expire_and_return_to_the_share() {
    let mut harness = create_harness_with_small_shares();
    let suspended = harness.create_trades("t", 10_000);
    let participant = get_utility_name(1);
    harness.submit_actions(1, &[AdminAction::SuspendParticipant { participant }]);
    harness.append_block(2, &harness.sign_batches(0, 2, &suspended));
    harness.submit_actions(3, &[AdminAction::ReinstateParticipant { participant }]);
    harness.run_until(REUSE_SLOT);
    let trade = harness.fixture.create_trade("a", 0, 1);
    let [new, old] = &[96, 9 * 96 - 1].map(|offset| Trade {
        delivery_start: QuarterHour(trade.delivery_start.0 + offset),
        ..trade.clone()
    });
    let outcomes = harness.submit_confirmations(REUSE_SLOT, &[(0, old), (AGENT, new)]);
    assert_eq!(outcomes, [OutsideWindow, Settled]);
    let slot = REUSE_SLOT + 2 * GATE_SLOT;
    harness.run_until(slot);
    assert_eq!(harness.submit_confirmations(slot, &[(AGENT, old)]), [Conflict]);
}

/// A ledger that starts from a snapshot holds its pending confirmations in other tables.
#[test]
fn a_rotation_beyond_the_share_of_tombstones_keeps_the_same_ones_after_a_snapshot() {
    let mut harness = create_harness_with_small_shares();
    let mut trades = harness.create_trades("t", 12_000);
    trades.iter_mut().for_each(|trade| trade.delivery_start.0 += 192);
    for (slot, chunk) in (1..).zip(trades.chunks(1_000)) {
        harness.append_block(slot, &harness.sign_batches(0, slot, chunk));
    }
    let Finalization { block, view, .. } = harness.append_block(20, &[]);
    let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    harness.validator = import_snapshot(&harness, block.header(), &snapshot).unwrap();
    let rotation = harness.rotate_key(21, 0);
    harness.append_block(21, &rotation);
    let corrected = &harness.fixture.create_trade("t9999", 0, 1);
    let outcomes = harness.submit_confirmations(22, &[(0, corrected), (1, corrected)]);
    assert_eq!(outcomes, [Pending, Settled]);
    harness.run_until(REUSE_SLOT);
    assert_eq!(harness.submit_confirmations(REUSE_SLOT, &[(0, &trades[9_999])]), [Conflict]);
}

#[test]
fn a_replacement_that_a_rotation_cancels_does_not_free_refused_terms() {
    let mut harness = Harness::default();
    let (old, new) = &create_late_and_corrected(&harness);
    assert_eq!(harness.submit_confirmations(1, &[(AGENT, new), (1, old)]), [Settled, Conflict]);
    harness.run_until(REUSE_SLOT);
    assert_eq!(harness.submit_intents(REUSE_SLOT, &[(0, Replace, old)]), [Pending]);
    let rotation = harness.rotate_key(REUSE_SLOT + 1, 0);
    harness.append_block(REUSE_SLOT + 1, &rotation);
    let entries = [(0, Confirm, old), (1, Confirm, old), (0, Replace, old), (1, Confirm, old)];
    let outcomes = harness.submit_intents(REUSE_SLOT + 2, &entries);
    assert_eq!(outcomes, [Conflict, Conflict, Pending, Settled]);
}

#[test]
fn terms_that_came_too_early_beyond_the_share_of_tombstones_settle_within_the_horizon() {
    let mut harness = fill_tombstone_share();
    let mut trade = harness.fixture.create_trade("a", 0, 1);
    trade.delivery_start.0 += 7 * 96;
    assert_eq!(harness.submit_confirmations(2, &[(0, &trade)]), [OutsideWindow]);
    assert_eq!(submit_after_retention(&mut harness, &trade), Settled);
}

#[test]
fn delayed_batch_does_not_match_after_a_later_replacement_got_mismatch() {
    for intent in [Confirm, Replace, Intent::RepeatConfirm(Slot(40))] {
        for (version, expected) in [(RulesVersion::V4, Settled), (RulesVersion::V5, Mismatch)] {
            let mut harness = Harness::default();
            harness.producer.set_build_version(version);
            let (trade, corrected) = create_variants(&harness);
            let mut execute_batch = |slot, expiry_slot, entry| {
                let batch = harness.sign_intent(expiry_slot, entry);
                let outcome = harness.append_block(slot, &[batch]).tree.results().outcomes[0];
                harness.reload_validator();
                (outcome, list_open_items(&harness.get_view(), 0).0)
            };
            assert_eq!(execute_batch(1, 1, (1, Confirm, &trade)).0, Pending);
            assert_eq!(execute_batch(2, 50, (0, Replace, &corrected)).0, Mismatch);
            let (outcome, items) = execute_batch(3, 40, (0, intent, &trade));
            assert_eq!(outcome, expected);
            if outcome == Mismatch {
                assert_eq!(items[0].refused_trade.as_ref(), Some(&corrected));
                assert_eq!(execute_batch(4, 50, (0, Confirm, &trade)).0, Settled);
            }
        }
    }
}

#[test]
fn rotation_voids_a_refused_replacement() {
    for has_further_mismatch in [false, true] {
        let mut harness = Harness::default();
        let (trade, corrected) = create_variants(&harness);
        harness.submit_confirmations(1, &[(1, &trade)]);
        let mut batches = vec![harness.sign_intent(100, (0, Replace, &corrected))];
        batches.extend(harness.rotate_key(2, 0));
        assert_eq!(harness.append_block(2, &batches).tree.results().outcomes, [Mismatch]);
        if has_further_mismatch {
            assert_eq!(harness.submit_confirmations(3, &[(0, &corrected)]), [Mismatch]);
        }
        assert_eq!(harness.submit_confirmations(4, &[(0, &trade)]), [Settled]);
    }
}
