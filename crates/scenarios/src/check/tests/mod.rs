//! Each test alters a true history in one way, and expects exactly the checks that must fail.

mod builder;
mod keys;
mod lookups;
mod transactions;

use hinterland_api_types::ErrorCode;
use hinterland_types::testing::{FixtureConfig, get_utility_name};
use hinterland_types::{Amount, BlockId, Height, NodeState, Outcome, Slot, compute_payload_root};

use self::builder::*;
use super::Check::{self, *};
use super::liveness::check_empty_blocks;
use super::{Verdict, Violations, check_history};
use crate::history::{History, Refusal, Response};

fn build_history(alter_chain: impl FnOnce(&mut Builder)) -> History {
    let mut builder = Builder::new(&FixtureConfig::default());
    alter_chain(&mut builder);
    builder.build_history()
}

#[track_caller]
fn assert_failures(history: &History, expected: &[Check]) {
    let violations = check_history(history).violations;
    assert_eq!(violations.list_checks(), expected, "{violations}");
}

#[track_caller]
fn assert_altered_history_fails(expected: &[Check], alter: impl FnOnce(&mut History)) {
    let mut history = build_history(|_| {});
    alter(&mut history);
    assert_failures(&history, expected);
}

/// Appends `responses` of the validator, which has reported height 4.
#[track_caller]
fn assert_responses_fail(expected: &[Check], responses: impl IntoIterator<Item = Response>) {
    let observe = |response| create_observation(VALIDATOR, get_time(2_100), response);
    assert_altered_history_fails(expected, |h| {
        h.observations.extend(responses.into_iter().map(observe))
    });
}

/// The last block comes 10 s after the third, which is final at 1.5 s.
fn build_history_with_gap() -> History {
    build_history(|builder| builder.blocks[3].0 = Slot(23))
}

fn create_refusal(code: ErrorCode) -> Refusal {
    Refusal { code, has_retry_after: true }
}

#[test]
fn true_history_passes_the_strictest_conditions() {
    assert_altered_history_fails(&[], |history| {
        history.conditions.filled_slots = Some(create_window(500, 2_500));
        history.conditions.primary_slots = history.conditions.filled_slots;
    });
}

#[test]
fn detects_missing_result_truncated_history_and_bench_failure() {
    let expected = [EveryResultArrives];
    assert_altered_history_fails(&expected, |history| history.rows[1].result = None);
    assert_altered_history_fails(&expected, |history| history.report.trade_count += 1);
    assert_altered_history_fails(&expected, |h| h.report.failures.push("failure".into()));
}

#[test]
fn detects_receipt_that_the_chain_lacks() {
    let expected = [ReceiptIsKept];
    assert_altered_history_fails(&expected, |h| h.rows[1].block_id = Some(BlockId::ZERO));
    assert_altered_history_fails(&expected, |history| {
        let mut row = history.rows[3].clone();
        row.trade_id = "lost".parse().unwrap();
        history.rows.push(row);
        history.report.trade_count += 1;
    });
}

#[test]
fn detects_block_whose_results_are_not_served() {
    assert_altered_history_fails(&[ReceiptIsKept, CorrectAccounts], |history| {
        history.results.pop();
        history.rows.pop();
        history.audit.lookups.pop();
        history.report.trade_count -= 1;
    });
}

#[test]
fn detects_false_lookup() {
    assert_altered_history_fails(&[ReceiptIsKept], |h| h.audit.lookups[0].1.receipt = None);
    assert_altered_history_fails(&[ReceiptIsKept], |history| {
        let (_, lookup) = &mut history.audit.lookups[0];
        lookup.trade.price_per_mwh.0 += 1;
        lookup.receipt.as_mut().unwrap().trade = lookup.trade.clone();
    });
}

#[test]
fn detects_trade_that_settles_twice() {
    assert_failures(&build_history(|b| b.blocks[2].2 = b.blocks[0].2.clone()), &[ExactlyOnce]);
}

#[test]
fn detects_two_valid_proofs_for_one_height() {
    let fork = build_history(|builder| builder.blocks[3].1 = 1);
    let mut history = build_history(|_| {});
    history.audit.proofs.extend(fork.audit.proofs);
    assert_failures(&history, &[OneBlockPerHeight]);
}

#[test]
fn detects_node_that_serves_another_block() {
    let expected = [OneBlockPerHeight];
    assert_responses_fail(
        &expected,
        [Response::Block { height: Height(2), block_id: BlockId::ZERO }],
    );
    assert_altered_history_fails(&expected, |history| {
        history.audit.chains.insert(PRODUCER, vec![Some(BlockId::ZERO)]);
    });
}

#[test]
fn detects_slot_that_does_not_increase() {
    assert_failures(&build_history(|builder| builder.blocks[2].0 = Slot(2)), &[OneBlockPerHeight]);
}

#[test]
fn detects_certificate_below_the_quorum() {
    let fixture = Builder::new(&FixtureConfig::default()).fixture;
    assert_altered_history_fails(&[ValidProof], |history| {
        let certificate = &mut history.audit.proofs[1].certificate;
        certificate.votes = fixture.sign_aggregate(&certificate.data, 2);
    });
}

#[test]
fn detects_account_that_its_proof_does_not_cover() {
    assert_altered_history_fails(&[ValidProof], |history| {
        history.audit.accounts[0].proven_account.proof.pending_count += 1;
    });
}

#[test]
fn detects_settlement_on_terms_that_no_client_submitted() {
    assert_altered_history_fails(&[SubmittedTerms], |history| {
        history.submitted_trades.as_mut().unwrap()[0].price_per_mwh.0 += 1;
    });
    assert_altered_history_fails(&[SubmittedTerms], |history| {
        history.submitted_trades = None;
        history.rows.pop();
        history.report.trade_count -= 1;
    });
}

#[test]
fn detects_wrong_balance_or_position_that_a_quorum_signed() {
    assert_failures(&build_history(|builder| builder.cash_per_trade += 1), &[CorrectAccounts]);
    assert_failures(&build_history(|builder| builder.energy_per_trade += 1), &[CorrectAccounts]);
}

#[test]
fn detects_settlement_beyond_the_credit_limit() {
    for (units, expected) in [(20_000_000, &[][..]), (19_999_999, &[CorrectAccounts])] {
        let config = FixtureConfig { credit_limit: Amount(units), ..FixtureConfig::default() };
        assert_failures(&Builder::new(&config).build_history(), expected);
    }
}

#[test]
fn detects_rejection_within_the_credit_limit() {
    for (units, expected) in [(4_999_999, &[][..]), (5_000_000, &[CorrectAccounts])] {
        let config = FixtureConfig { credit_limit: Amount(units), ..FixtureConfig::default() };
        let outcome = Outcome::CreditRejected;
        let builder = Builder::new(&config);
        let builder = Builder { outcome, cash_per_trade: 0, ..builder };
        let mut history = builder.build_history();
        // The builder adds a position whatever the outcome is.
        history.audit.accounts.clear();
        assert_failures(&history, expected);
    }
}

#[test]
fn height_may_fall_only_while_the_node_answers_no_read() {
    let recovering = || create_status(NodeState::Recovering, 0);
    let old_account = build_history(|_| {}).observations.swap_remove(1).response;
    assert_responses_fail(&[], [recovering(), create_status(NodeState::Active, 4)]);
    assert_responses_fail(&[MonotonicHeight], [recovering(), create_status(NodeState::Active, 3)]);
    assert_responses_fail(&[MonotonicHeight], [recovering(), old_account]);
}

#[test]
fn ignores_the_answers_of_byzantine_nodes() {
    assert_altered_history_fails(&[], |history| {
        let response = Response::Block { height: Height(2), block_id: BlockId::ZERO };
        history.observations.push(create_observation(PRODUCER, get_time(2_000), response));
        history.conditions.byzantine_nodes.insert(PRODUCER);
    });
}

#[test]
fn detects_read_that_must_not_be_refused() {
    let refuse_read = |code| Response::RefusedRead(create_refusal(code));
    let stalled = || create_status(NodeState::Stalled, 4);
    assert_responses_fail(&[], [refuse_read(ErrorCode::Syncing)]);
    assert_responses_fail(&[ReadIsAnswered], [refuse_read(ErrorCode::UnknownBlock)]);
    assert_responses_fail(
        &[ReadIsAnswered],
        [stalled(), refuse_read(ErrorCode::Syncing), stalled()],
    );
    assert_altered_history_fails(&[ReadIsAnswered], |history| {
        history.audit.failures.push((VALIDATOR, "catch-up".into()));
    });
}

#[test]
fn gap_counts_before_and_after_an_outage_but_not_during_it() {
    let mut history = build_history_with_gap();
    assert_failures(&history, &[FinalityGap]);
    for (start_ms, end_ms, expected) in
        [(1_600, 6_600, &[][..]), (1_600, 6_400, &[FinalityGap]), (6_600, 11_400, &[FinalityGap])]
    {
        history.conditions.outages = vec![create_window(start_ms, end_ms)];
        assert_failures(&history, expected);
    }
}

#[test]
fn detects_trade_that_waits_while_only_empty_blocks_are_final() {
    let mut history = build_history(|builder| {
        let create_trade = |slot| builder.fixture.create_trade(&format!("T-{slot}"), 0, 1);
        builder.blocks.extend((5..=30).map(|slot| (Slot(slot), 0, create_trade(slot))));
    });
    let Verdict { final_chain, progress, .. } = check_history(&history);
    let mut headers = Vec::from_iter(final_chain.iter_headers().cloned());
    headers[2..28].iter_mut().for_each(|header| header.payload_root = compute_payload_root(&[]));
    let list_failures = |history: &History| {
        let mut violations = Violations::default();
        check_empty_blocks(history, headers.iter(), &progress, &mut violations);
        violations.list_checks()
    };
    history.rows[29].scheduled_unix_ms = get_time(14_500);
    history.rows[28].scheduled_unix_ms = get_time(10_000);
    assert_eq!(list_failures(&history), []);
    history.rows[28].scheduled_unix_ms = get_time(2_000);
    assert_eq!(list_failures(&history), [OnlyEmptyBlocks]);
    history.conditions.outages = vec![create_window(6_000, 8_000)];
    assert_eq!(list_failures(&history), []);
}

#[test]
fn detects_chain_that_never_resumes() {
    assert_altered_history_fails(&[FinalityGap], |h| h.audit.end_unix_ms = get_time(7_000));
}

#[test]
fn detects_block_that_is_final_without_a_quorum() {
    let mut history = build_history_with_gap();
    history.conditions.outages = vec![create_window(1_600, 12_000)];
    history.conditions.stalls = history.conditions.outages.clone();
    assert_failures(&history, &[StallWithoutQuorum]);
}

#[test]
fn late_report_and_late_refusal_in_a_stall_depend_on_speed() {
    let write = Response::Write { signer: get_utility_name(0), refusal: None };
    for response in [create_status(NodeState::Active, 4), write] {
        let mut history = build_history_with_gap();
        history.conditions.outages = vec![create_window(1_600, 11_000)];
        history.conditions.stalls = history.conditions.outages.clone();
        history.observations.push(create_observation(PRODUCER, get_time(9_000), response));
        assert_failures(&history, &[StallIsPrompt]);
    }
    let checks = [StallIsPrompt, StallWithoutQuorum, WriteIsRefused];
    assert_eq!(checks.map(|check| check.depends_on_speed()), [true, false, false]);
}

#[test]
fn detects_write_that_a_stalled_chain_accepts_or_refuses_for_good() {
    let refusal = create_refusal(ErrorCode::Stalled);
    for (time_ms, refusal, expected) in [
        (4_000, None, &[][..]),
        (9_000, Some(refusal), &[]),
        (9_000, None, &[WriteIsRefused]),
        (9_000, Some(Refusal { has_retry_after: false, ..refusal }), &[WriteIsRefused]),
    ] {
        let mut history = build_history_with_gap();
        history.conditions.outages = vec![create_window(1_600, 11_000)];
        history.conditions.stalls = history.conditions.outages.clone();
        let status = create_status(NodeState::Active, 3);
        history.observations.push(create_observation(PRODUCER, get_time(2_000), status));
        let response = Response::Write { signer: get_utility_name(0), refusal };
        history.observations.push(create_observation(PRODUCER, get_time(time_ms), response));
        assert_failures(&history, expected);
    }
}

#[test]
fn detects_missed_slot_and_backup_block_where_they_are_ruled_out() {
    let mut history = build_history(|builder| {
        (builder.blocks[3].0, builder.blocks[1].1) = (Slot(5), 1);
    });
    assert_failures(&history, &[]);
    history.conditions.filled_slots = Some(create_window(500, 3_000));
    assert_failures(&history, &[SlotIsFilled]);
    history.conditions.primary_slots = history.conditions.filled_slots;
    assert_failures(&history, &[SlotIsFilled, PrimaryKeepsSlot]);
}
