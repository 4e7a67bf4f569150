#!/usr/bin/env python3
"""Weakens each liveness rule in turn, and requires a named test to fail without it.

A temporary copy of the tree is compiled once with every variant, and the environment variable
VARIANT selects one at run time.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parent.parent


class Variant(NamedTuple):
    name: str
    path: str  # Relative to crates/consensus/src.
    old_text: str
    new_text: str  # WEAK is true in this variant, and OLD stands for `old_text`.
    test: str


ATTACKS = "attacks::first_attempt_survives_each_scripted_attack"
VARIANTS = [
    Variant(
        "no-finality-forwarding",
        "fallback/forwarder.rs",
        "final_height != self.final_height",
        "OLD && !(WEAK && context.node.role == Role::Validator)",
        ATTACKS,
    ),
    Variant(
        "no-tc-forwarding",
        "fallback/forwarder.rs",
        "&& peer.role.can_lead()",
        "OLD && !WEAK",
        "attacks::block_is_final_within_5_s_of_a_partition_under_attack",
    ),
    Variant(
        "forward-best-qc-only",
        "replica/certificates.rs",
        "|qc| qc.view() < self.high_qc.view()",
        "OLD && !WEAK",
        "attacks::certificates_of_two_siblings_spread_from_one_validator",
    ),
    Variant("serial-replay", "replica/execution.rs", "is_certified || self.tasks", "!WEAK && OLD", ATTACKS),
    Variant(
        "fallback-replay-queues",
        "replica/tasks.rs",
        "!= block.batches().is_empty()",
        "OLD && !WEAK",
        "fallback::replay_of_up_to_20_s_ends_no_term",
    ),
    Variant("one-step-fewer", "fallback/attempt.rs", "timing.open_step_count", "(OLD - u32::from(WEAK))", ATTACKS),
    Variant(
        "confirm-late-qc",
        "validator/attempt_rounds.rs",
        "let view = round.to_view(attempt.term());",
        "let is_late = WEAK && round == AttemptRound::Early && high_qc.view() == round.to_view(attempt.term());"
        "let (round, justify) = if is_late { (AttemptRound::EarlyCommit, high_qc.clone()) } else { (round, justify) };"
        "let block = if is_late { Some(high_qc.block()) } else { block }; OLD",
        ATTACKS,
    ),
    Variant(
        "no-owner-endorsement",
        "fallback/mod.rs",
        "message.endorsements.contains_key(&signed.header.producer)",
        "WEAK || OLD",
        "attacks::old_invalid_block_does_not_disqualify_a_repaired_producer",
    ),
    Variant(
        "no-height-limit",
        "validator/rounds.rs",
        "block.height.0 <= max_height",
        "(WEAK || OLD)",
        "attacks::block_is_final_within_5_s_of_a_partition_under_attack",
    ),
    Variant(
        "delay-every-attempt",
        "fallback/attempt.rs",
        "u32::from(term.find_attempt_number() == Some(0)",
        "OLD || WEAK",
        "attacks::attempt_without_a_choice_ends_at_its_close",
    ),
    Variant(
        "no-clock-delay",
        "fallback/attempt.rs",
        "now + step *",
        "OLD u32::from(!WEAK) *",
        "fallback::gap_stays_under_2_s_while_nine_responsive_leaders_propose_nothing",
    ),
    Variant(
        "no-retry-at-close",
        "validator/pacemaker.rs",
        "(_, false) =>",
        "(AttemptPhase::Closed, _) if WEAK => None, OLD",
        "attacks::attempt_without_a_choice_ends_at_its_close",
    ),
    Variant(
        "no-resume",
        "fallback/resume.rs",
        "term == self.skipped_term",
        "OLD && !WEAK",
        "attacks::block_is_final_within_5_s_of_a_long_outage_under_attack",
    ),
    Variant(
        "one-resume",
        "fallback/resume.rs",
        "*skip_count < context.chain.count_nodes(Role::Validator)",
        "OLD && !(WEAK && *skip_count > 0)",
        "attacks::block_is_final_within_5_s_of_a_long_outage_under_attack",
    ),
    Variant(
        "resume-before-build",
        "fallback/resume.rs",
        "if has_own_block",
        "if (WEAK || has_own_block)",
        "fallback::honest_producer_that_returns_after_many_failed_attempts_ends_the_stall",
    ),
    Variant(
        "timeout-without-block",
        "validator/pacemaker.rs",
        "fallback.blocks.iter().next().is_some()",
        "(WEAK || OLD)",
        "fallback::term_stays_while_every_producer_is_dead",
    ),
    Variant(
        "no-long-attempts",
        "fallback/attempt.rs",
        "|number| number % 2 == 1",
        "OLD && !WEAK",
        "attacks::attacks_on_a_slow_network_end_within_minutes",
    ),
    Variant(
        "no-early-vote",
        "validator/attempt_rounds.rs",
        "if voter.can_vote(replica)",
        "OLD && !(WEAK && round == AttemptRound::Early)",
        "fallback::gap_stays_under_2_s_while_nine_responsive_leaders_propose_nothing",
    ),
    Variant(
        "always-suspect",
        "validator/leader_monitor.rs",
        "context.is_due(self.leader_since",
        "WEAK || OLD",
        "starvation::honest_standby_that_inherits_a_stall_keeps_its_turn",
    ),
    Variant(
        "no-own-first-block",
        "leader/proposer.rs",
        "&& !self.has_own_block",
        "OLD && !WEAK",
        "starvation::trades_wait_under_60_s_although_each_faulty_leader_uses_up_its_term",
    ),
    Variant(
        "term-restarts-leader-timers",
        "validator/leader_monitor.rs",
        "if is_first || leader !=",
        "if WEAK && term != self.current.term || is_first || leader !=",
        "starvation::faulty_standby_that_proposes_nothing_loses_its_turn_although_each_handover_is_late",
    ),
    Variant(
        "every-leader-restarts-omission",
        "validator/suspicion.rs",
        "if starts_rotation",
        "OLD || WEAK",
        "starvation::trades_wait_under_60_s_although_each_faulty_leader_uses_up_its_term",
    ),
    Variant(
        "empty-block-ends-omission",
        "producer/mod.rs",
        "!block.batches().is_empty()",
        "(WEAK || OLD)",
        "starvation::only_producer_complains_although_its_fallback_blocks_are_final",
    ),
    Variant(
        "no-complaint",
        "producer/mod.rs",
        "&& self.complaint.poll_tick(",
        "&& !WEAK OLD",
        "leaders::leader_cannot_keep_the_blocks_of_honest_producers_empty",
    ),
    Variant(
        "no-early-backup",
        "leader/scheduler.rs",
        "self.miss_counts.contains_key(&producer)",
        "OLD && !WEAK",
        "producers::producer_that_takes_450_ms_regains_its_slots_after_one_late_block",
    ),
    Variant(
        "no-size-reduction",
        "replica/execution.rs",
        "context.data.record_replay(block, duration",
        "OLD * u32::from(!WEAK)",
        "replay_lag::blocks_shrink_to_what_a_slow_quorum_replays_in_400_ms",
    ),
    Variant(
        "no-overload-exemption",
        "replica/tasks.rs",
        "&& context.is_due(*started_at",
        "&& !WEAK OLD",
        "fallback::replay_of_up_to_20_s_ends_no_term",
    ),
    Variant(
        "exemption-at-any-size",
        "replica/tasks.rs",
        "block.header().confirmation_count <= context.chain.parameters().base_block_size",
        "(WEAK || OLD)",
        "validator::pacemaker::tests::only_the_slow_replay_of_a_small_block_excuses_a_leader_from_a_complaint",
    ),
    Variant(
        "no-repair-time",
        "leader/proposer.rs",
        "u32::from(has_vote",
        "OLD && !WEAK",
        "regressions::backup_fills_an_overdue_slot_although_a_needed_validator_repairs_a_chunk",
    ),
    Variant(
        "no-skip",
        "validator/pacemaker.rs",
        ".chain(skip",
        "OLD.filter(|_| !WEAK)",
        "time_bounds::nine_paused_leaders_cost_no_slot_at_the_greatest_delay",
    ),
    Variant(
        "replace-only-leader",
        "validator/leader_monitor.rs",
        "!context.iter_leaders()",
        "!WEAK && OLD",
        "time_bounds::only_slow_standby_keeps_its_term_although_its_certificates_are_late",
    ),
    Variant(
        "no-bulk-copy",
        "message.rs",
        "pub fn has_bulk_copy(&self) -> bool {",
        "OLD if WEAK { return false; }",
        "time_bounds::gap_stays_under_5_s_with_33_validators_down_nine_mute_leaders_and_retransmissions",
    ),
    Variant(
        "term-restarts-producer-timeout",
        "leader/scheduler.rs",
        "context.is_due(fallback_at)",
        "OLD || WEAK",
        "time_bounds::backup_fills_the_slot_of_a_silent_primary_although_the_leader_changes",
    ),
]


def apply_variant(tree: Path, variant: Variant) -> None:
    path = tree / "crates/consensus/src" / variant.path
    text = path.read_text()
    if text.count(variant.old_text) != 1:
        sys.exit(f"error: {variant.path} must contain exactly one occurrence of: {variant.old_text}")
    is_selected = f'std::env::var("VARIANT").is_ok_and(|name| name == "{variant.name}")'
    new_text = variant.new_text.replace("WEAK", is_selected).replace("OLD", variant.old_text)
    path.write_text(text.replace(variant.old_text, new_text))


def build_tests() -> list[str]:
    """Returns the executables of the tests, compiled with every variant."""
    with tempfile.TemporaryDirectory() as directory:
        tree = Path(directory) / "tree"
        ignore = shutil.ignore_patterns(".git", "target", "node_modules", "corpus")
        shutil.copytree(REPOSITORY, tree, ignore=ignore, copy_function=shutil.copy)
        for variant in VARIANTS:
            apply_variant(tree, variant)
        environment = os.environ | {
            "CARGO_TARGET_DIR": str(REPOSITORY / "target/mutations"),
            "CARGO_PROFILE_RELEASE_LTO": "off",
            "CARGO_PROFILE_RELEASE_DEBUG": "0",
            "CARGO_PROFILE_RELEASE_INCREMENTAL": "false",
        }
        command = "cargo test --quiet --release -p hinterland-simulator -p hinterland-consensus --lib --test scenarios"
        arguments = [*command.split(), "--no-run", "--message-format=json-render-diagnostics"]
        output = subprocess.run(arguments, cwd=tree, env=environment, stdout=subprocess.PIPE, check=True).stdout
    artifacts = (json.loads(line) for line in output.splitlines())
    return [artifact["executable"] for artifact in artifacts if artifact.get("profile", {}).get("test")]


def run_test(executables: list[str], test: str, variant_name: str) -> str:
    environment = os.environ | {"VARIANT": variant_name}
    commands = ([executable, "--exact", test] for executable in executables)
    return "".join(subprocess.run(c, env=environment, capture_output=True, text=True).stdout for c in commands)


def main() -> int:
    executables = build_tests()
    runs = [(test, "none", "1 passed") for test in sorted({variant.test for variant in VARIANTS})]
    runs += [(variant.test, variant.name, "1 failed") for variant in VARIANTS]
    error_count = 0
    with ThreadPoolExecutor(min(os.cpu_count() or 1, 8)) as pool:
        outputs = pool.map(lambda run: run_test(executables, *run[:2]), runs)
        for (test, name, expected), output in zip(runs, outputs, strict=True):
            is_expected = f" {expected};" in output
            error_count += not is_expected
            print(f"{'ok' if is_expected else 'error'}: expected {expected} in {test} with variant {name}")
    return int(error_count > 0)


if __name__ == "__main__":
    sys.exit(main())
