use clap::Parser;
use hinterland_spec::{Config, Verdict, Violation, check_model};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VOTING_BOUNDS: &str = "--byzantine 1 --terms 2 --rounds 3 --max-height 3 --max-open-votes 0";
const RECOVERY_BOUNDS: &str = "--max-losses 2 --max-height 1";

fn run_checker(arguments: &str) -> Verdict {
    let config = Config::parse_from(["hinterland-spec"].into_iter().chain(arguments.split(' ')));
    let verdict = check_model(&config);
    println!("{arguments}\n{verdict}");
    verdict
}

fn assert_safe(arguments: &str) {
    assert!(run_checker(arguments).counterexample.is_none());
}

fn assert_fork(arguments: &str) {
    let violation = run_checker(arguments).counterexample.map(|example| example.violation);
    assert!(matches!(violation, Some(Violation::ConflictingBlocks { .. })), "{violation:?}");
}

fn assert_fork_for_each(bounds: &str, mutations: &[&str]) {
    for mutation in mutations {
        assert_fork(&format!("{bounds} --mutation {mutation}"));
    }
}

#[test]
fn voting_rules_are_safe_with_one_byzantine_validator_of_four() {
    assert_safe(VOTING_BOUNDS);
    assert_safe("--byzantine 1 --max-open-votes 2");
}

/// The rounds of an attempt restart at 1, and follow or precede a regular term or another attempt.
#[test]
fn voting_rules_are_safe_across_two_terms_with_the_four_rounds_of_an_attempt() {
    assert_safe("--byzantine 1 --terms 2 --rounds 4 --max-height 1 --max-open-votes 0");
}

#[test]
fn voting_rules_are_safe_with_two_byzantine_validators_of_seven() {
    assert_safe("--validators 7 --byzantine 2 --terms 2 --rounds 3 --max-open-votes 0");
}

#[test]
fn recovery_is_safe_across_two_losses() {
    assert_safe(RECOVERY_BOUNDS);
}

#[test]
fn restart_before_the_recovered_lock_is_stored_forks_only_without_a_new_recovery() {
    let bounds = format!("{RECOVERY_BOUNDS} --max-restarts 1");
    assert_safe(&bounds);
    assert_fork_for_each(&bounds, &["skip-recovery-after-restart"]);
}

#[test]
fn forks_without_rule_1() {
    assert_fork_for_each(VOTING_BOUNDS, &["skip-certificate-check", "skip-parent-check"]);
}

/// A certificate of view v proves that a quorum has voted at v, which rule 2 then keeps from
/// voting at or below v.
#[test]
fn rule_2_makes_the_justify_view_check_redundant() {
    assert_safe(&format!("{VOTING_BOUNDS} --mutation skip-justify-view-check"));
}

#[test]
fn forks_without_rule_2() {
    assert_fork_for_each(VOTING_BOUNDS, &["skip-last-voted-check", "skip-lock-check"]);
}

#[test]
fn finalizes_an_invalid_block_without_rule_3() {
    let verdict = run_checker(&format!("{VOTING_BOUNDS} --mutation skip-replay"));
    assert!(matches!(verdict.counterexample.unwrap().violation, Violation::InvalidBlock { .. }));
}

#[test]
fn forks_without_rule_4() {
    assert_fork_for_each(VOTING_BOUNDS, &["skip-last-voted-update", "skip-lock-update"]);
    assert_fork("--byzantine 1 --max-losses 1 --max-height 1 --mutation skip-fsync");
}

#[test]
fn forks_with_a_weaker_rule_5() {
    let mutations =
        ["finalize-across-rounds", "finalize-across-terms", "finalize-on-certificate-pair"];
    assert_fork_for_each(VOTING_BOUNDS, &mutations);
}

#[test]
fn forks_with_a_weaker_recovery() {
    let mutations = ["skip-recovery", "one-status-fewer", "count-own-status"];
    assert_fork_for_each(RECOVERY_BOUNDS, &mutations);
}

#[test]
fn forks_beyond_the_fault_threshold() {
    assert_fork("--byzantine 2");
    assert_fork("--byzantine 1 --max-losses 1 --max-height 1 --mutation exceed-fault-threshold");
    let mutations = ["reset-faults-on-recovery", "activate-on-first-certificate"];
    assert_fork_for_each(RECOVERY_BOUNDS, &mutations);
}

const EPOCH_BOUNDS: &str = "--epochs --byzantine 1 --rounds 3 --max-height 3";

#[test]
fn consecutive_changes_to_disjoint_sets_are_safe() {
    assert_safe(EPOCH_BOUNDS);
}

#[test]
fn forks_without_rule_6_or_if_a_set_is_active_before_its_block_is_final() {
    assert_fork_for_each(EPOCH_BOUNDS, &["skip-epoch-end-check", "activate-on-certificate"]);
}

#[test]
fn restoring_the_validators_of_an_ended_epoch_forks_only_without_the_watermark() {
    let bounds = "--epochs --byzantine 1 --rounds 3 --max-height 2 --max-losses 1";
    assert_safe(bounds);
    assert_fork_for_each(bounds, &["skip-epoch-watermark"]);
}

const READINESS_BOUNDS: &str = "--readiness --byzantine 1";

#[test]
fn only_the_pending_change_activates_and_only_with_prepared_validators() {
    assert_safe(READINESS_BOUNDS);
}

#[test]
fn change_activates_wrongly_without_any_one_readiness_rule() {
    for mutation in [
        "sign-unprepared",
        "skip-readiness-age",
        "skip-change-digest",
        "skip-ready-quorum",
        "skip-required-nodes",
    ] {
        assert_eq!(find_violation(READINESS_BOUNDS, mutation), Violation::UnreadyActivation);
    }
    assert_eq!(
        find_violation(READINESS_BOUNDS, "skip-pending-check"),
        Violation::UnscheduledActivation
    );
}

const RESTORE_BOUNDS: &str = "--byzantine 1 --max-restores 2 --max-losses 2 --rounds 2";
/// A dead branch needs five views.
const BRANCH_BOUNDS: &str = "--byzantine 1 --max-restores 1 --max-losses 1 --rounds 5";

fn find_violation(bounds: &str, mutation: &str) -> Violation {
    run_checker(&format!("{bounds} --mutation {mutation}")).counterexample.unwrap().violation
}

#[test]
fn two_rollbacks_and_two_restores_are_safe() {
    assert_safe(RESTORE_BOUNDS);
    assert_safe("--byzantine 1 --max-restores 1 --max-losses 1 --rounds 3");
    assert_safe("--max-restores 1 --max-losses 2 --rounds 2");
}

#[test]
fn quorum_forks_if_it_signs_statuses_after_a_rollback() {
    assert_fork_for_each(RESTORE_BOUNDS, &["sign-status-after-rollback"]);
}

#[test]
fn ended_epoch_continues_if_the_signers_of_a_restore_vote_in_it() {
    let violation = find_violation(RESTORE_BOUNDS, "sign-in-old-epoch");
    assert!(matches!(violation, Violation::CertificateAfterRestore { .. }));
}

#[test]
fn restore_loses_a_final_block_with_outdated_reports_or_the_greatest_height() {
    for (bounds, mutation) in
        [(RESTORE_BOUNDS, "sign-outdated-plan"), (BRANCH_BOUNDS, "select-greatest-height")]
    {
        assert!(matches!(find_violation(bounds, mutation), Violation::LostBlock { .. }));
    }
}

#[test]
fn abandoned_block_verifies_if_an_epoch_number_repeats_or_ancestors_are_unlisted() {
    for (bounds, mutation) in
        [(RESTORE_BOUNDS, "count-reported-epochs"), (BRANCH_BOUNDS, "skip-ancestor-ids")]
    {
        assert!(matches!(find_violation(bounds, mutation), Violation::AbandonedBlock { .. }));
    }
}

#[test]
fn watermark_shows_every_forgotten_vote_and_no_power_loss() {
    assert_safe("--watermark --rounds 8");
    for (mutation, expected) in [
        ("skip-watermark-sync", Violation::ForgottenVote),
        ("skip-record-adoption", Violation::ForgottenVote),
        ("mark-unsynced-vote", Violation::FalseRollback),
        ("overwrite-newest-slot", Violation::FalseRollback),
    ] {
        let verdict = run_checker(&format!("--watermark --mutation {mutation}"));
        assert_eq!(verdict.counterexample.map(|example| example.violation), Some(expected));
    }
}
