//! The next trade under an identity that becomes free during an outage.

use hinterland_types::Outcome::*;
use hinterland_types::*;

use crate::harness::{AGENT, GATE_SLOT, HOLD_BLOCK_COUNT, Harness, QUARTER_HOUR};

/// The first slot after an outage that outlasts the retention of the first trade's result.
const RESUME_SLOT: u64 = GATE_SLOT + 8 * QUARTER_HOUR;

/// Returns the first trade, which `signer` has confirmed, and the next one under its identity.
fn confirm_first_trade(version: RulesVersion, signer: u16) -> (Harness, Trade, Trade) {
    let mut harness = Harness::default();
    harness.producer.set_build_version(version);
    let first = harness.fixture.create_trade("a", 0, 1);
    let next = Trade { delivery_start: QuarterHour(first.delivery_start.0 + 96), ..first.clone() };
    harness.submit_confirmations(1, &[(signer, &first)]);
    (harness, first, next)
}

fn submit_as_agent(harness: &mut Harness, slot: u64, intent: Intent, trade: &Trade) -> Outcome {
    let batch = harness.sign_intent(slot, (AGENT, intent, trade));
    harness.append_block(slot, &[batch]).tree.results().outcomes[0]
}

/// Returns the outcomes of `trade` in the hold that starts at `slot`, and after it.
fn submit_around_hold(
    harness: &mut Harness,
    slot: u64,
    intent: Intent,
    trade: &Trade,
) -> [Outcome; 2] {
    let held = submit_as_agent(harness, slot, intent, trade);
    let end_slot = slot + HOLD_BLOCK_COUNT + 2;
    harness.run_until(end_slot);
    [held, submit_as_agent(harness, end_slot, intent, trade)]
}

#[test]
fn next_trade_settles_after_the_hold_from_version_4() {
    for intent in [Intent::Confirm, Intent::Replace] {
        for (version, first_signer, expected) in [
            (RulesVersion::V3, AGENT, [Conflict, Conflict]),
            (RulesVersion::V3, 0, [Mismatch, Conflict]),
            (RulesVersion::LATEST, AGENT, [Suspended, Settled]),
            (RulesVersion::LATEST, 0, [Mismatch, Settled]),
        ] {
            let (mut harness, _, next) = confirm_first_trade(version, first_signer);
            let outcomes = submit_around_hold(&mut harness, RESUME_SLOT, intent, &next);
            assert_eq!(outcomes, expected, "version {version}, {intent:?}");
        }
    }
}

#[test]
fn terms_that_would_conflict_without_the_hold_stay_superseded() {
    for (first_signer, held) in [(AGENT, Conflict), (0, Mismatch)] {
        let (mut harness, _, next) = confirm_first_trade(RulesVersion::LATEST, first_signer);
        let slot = GATE_SLOT + 3 * QUARTER_HOUR;
        assert_eq!(
            submit_around_hold(&mut harness, slot, Intent::Confirm, &next),
            [held, Conflict]
        );
        let outcomes = submit_around_hold(&mut harness, RESUME_SLOT, Intent::Confirm, &next);
        assert_eq!(outcomes, [Conflict; 2]);
    }
}

#[test]
fn held_result_is_still_a_duplicate_and_supersedes_again_once_its_gate_reopens() {
    let (mut harness, first, next) = confirm_first_trade(RulesVersion::LATEST, AGENT);
    let outcomes = harness.submit_confirmations(RESUME_SLOT, &[(AGENT, &next), (AGENT, &first)]);
    assert!(matches!(outcomes[..], [Suspended, Duplicate(_)]), "{outcomes:?}");
    let slot = RESUME_SLOT + 1;
    let batches = [
        harness.sign_batches(AGENT, slot, &[first, next]),
        harness.wrap_actions(slot, &[harness.create_extension(slot + 99)]),
    ];
    let outcomes = harness.append_block(slot, &batches.concat()).tree.results().outcomes.clone();
    assert!(matches!(outcomes[..], [Duplicate(_), Conflict]), "{outcomes:?}");
}

#[test]
fn terms_that_the_hold_delayed_do_not_settle_after_their_correction() {
    let (mut harness, _, corrected) = confirm_first_trade(RulesVersion::LATEST, AGENT);
    let delivery_start = QuarterHour(corrected.delivery_start.0 + 96);
    let wrong = Trade { delivery_start, ..corrected.clone() };
    assert_eq!(submit_as_agent(&mut harness, RESUME_SLOT, Intent::Confirm, &wrong), Suspended);
    let outcomes = submit_around_hold(&mut harness, RESUME_SLOT + 1, Intent::Confirm, &corrected);
    assert_eq!(outcomes, [Suspended, Settled]);
    let slot = RESUME_SLOT + 96 * QUARTER_HOUR;
    assert_eq!(submit_around_hold(&mut harness, slot, Intent::Confirm, &wrong), [Conflict; 2]);
}

#[test]
fn terms_that_conflict_after_their_delay_stay_superseded() {
    let (mut harness, _, next) = confirm_first_trade(RulesVersion::LATEST, AGENT);
    assert_eq!(submit_as_agent(&mut harness, RESUME_SLOT, Intent::Confirm, &next), Suspended);
    let slot = RESUME_SLOT + 1;
    let extension = harness.wrap_actions(slot, &[harness.create_extension(slot + 99)]);
    harness.append_block(slot, &extension);
    assert_eq!(submit_as_agent(&mut harness, slot + 1, Intent::Confirm, &next), Conflict);
    let slot = RESUME_SLOT + 8 * QUARTER_HOUR;
    harness.run_until(slot);
    assert_eq!(submit_as_agent(&mut harness, slot, Intent::Confirm, &next), Conflict);
}
