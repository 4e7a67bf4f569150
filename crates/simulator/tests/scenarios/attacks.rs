//! Timed attacks on the fallback, and the limits of P5 that they reach.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::adversary::Anchor::{self, *};
use crate::adversary::Payload::{self, *};
use crate::adversary::*;
use crate::support::*;

const TIMELY: Environment = Environment {
    delay_ms: 50,
    replay_ms: 400,
    has_slow_fault: false,
    checks_gap: true,
    load: NO_LOAD,
    is_large: false,
};
/// No replay is slow, so that the trades before the attack settle.
const SLOW_COLLECTOR: Environment = Environment {
    replay_ms: 200,
    has_slow_fault: true,
    load: Load { interval: Duration::from_secs(100), trade_count: 1 },
    ..TIMELY
};
const MAX_GAP: Duration = Duration::from_millis(4_100);
/// Its validators forward a finality proof 640 ms later.
const MAX_LARGE_NETWORK_GAP: Duration = Duration::from_millis(4_740);

fn deliver(
    anchor: Anchor,
    offset_ms: u64,
    payload: Payload,
    recipients: &'static [NodeId],
) -> Vec<Delivery> {
    vec![Delivery { anchor, offset_ms, payload, recipients }]
}

/// Arrives just before the recipients stop accepting items with `count` endorsements.
fn deliver_at_deadline(
    count: u16,
    payload: Payload,
    recipients: &'static [NodeId],
) -> Vec<Delivery> {
    let half_step_count = 2 * u64::from(count) + u64::from(recipients == STANDBY);
    deliver(Clock, half_step_count * STEP_MS / 2 - 3, payload, recipients)
}

fn reveal_qc(rank: usize, recipients: &'static [NodeId]) -> Vec<Delivery> {
    deliver_at_deadline(6, Qc { rank, endorsement_count: 6 }, recipients)
}

/// The producer broadcasts the block before the stall, and endorses it early in each attempt.
fn offer_block(producer: u16, is_valid: bool, recipients: &'static [NodeId]) -> Vec<Delivery> {
    let create_payload =
        |endorsement_count| FallbackBlock { producer, is_valid, endorsement_count };
    [
        deliver(Anchor::Height, 900, create_payload(0), recipients),
        deliver(Clock, 1, create_payload(1), recipients),
    ]
    .concat()
}

fn offer_blocks(is_valid: bool, recipients: &'static [NodeId]) -> Vec<Delivery> {
    (0..6).flat_map(|producer| offer_block(producer, is_valid, recipients)).collect()
}

/// No two validators then cast the same vote in round 1.
fn split_votes() -> Vec<Delivery> {
    [offer_block(4, true, FIRST), offer_block(5, true, LAST)].concat()
}

fn hide_block(anchor: Anchor, offset_ms: u64, rank: usize) -> Vec<Delivery> {
    deliver(anchor, offset_ms, RegularProposal { rank }, VOTERS)
}

/// Finalizes a fallback block, and shows the proof to `recipients` alone.
fn finalize_partly(anchor: Anchor, offset_ms: u64, recipients: &'static [NodeId]) -> Vec<Delivery> {
    [
        deliver(anchor, offset_ms, FallbackProposal, VOTERS),
        deliver(anchor, offset_ms + 10, CommitProposal, VOTERS),
        deliver(anchor, offset_ms + 40, SHOW_QC, recipients),
    ]
    .concat()
}

const SHOW_QC: Payload = Qc { rank: 0, endorsement_count: 0 };

fn list_attacks() -> Vec<(&'static str, Vec<Delivery>)> {
    let height = Anchor::Height;
    let early_tc = || deliver(Anchor::Timeout, 0, Tc, FIRST);
    let voters_tc = || deliver(Anchor::Timeout, 0, Tc, VOTERS);
    let create_block =
        |producer, endorsement_count| FallbackBlock { producer, is_valid: true, endorsement_count };
    let late_blocks =
        (2..7).flat_map(|count| deliver_at_deadline(count, create_block(6 - count, count), LAST));
    let hidden_qc =
        |anchor| [hide_block(anchor, 400, 0), reveal_qc(0, LAST), split_votes()].concat();
    let late_lock =
        [7 * STEP_MS - 3, 11 * STEP_MS + 100].map(|ms| deliver(Clock, ms, SHOW_QC, FIRST));
    let two_chains =
        [hide_block(height, 1, 0), hide_block(height, 411, 1), hide_block(height, 821, 1)];
    let attacks = [
        ("silence", vec![]),
        ("invalid blocks", vec![offer_blocks(false, HONEST)]),
        ("valid blocks", vec![offer_blocks(true, HONEST)]),
        ("partial delivery", vec![offer_blocks(true, VOTERS)]),
        ("equivocation", vec![offer_blocks(true, VOTERS), offer_blocks(false, LAST)]),
        ("blocks at each deadline", vec![split_votes(), late_blocks.collect(), early_tc()]),
        (
            "one endorsement too few",
            vec![split_votes(), deliver_at_deadline(7, create_block(0, 6), LAST)],
        ),
        ("one validator ahead", vec![early_tc()]),
        ("late lock", vec![offer_blocks(true, VOTERS), late_lock.concat()]),
        ("hidden lock", vec![hide_block(height, 400, 0), deliver(height, 1_550, SHOW_QC, FIRST)]),
        ("hidden certificate", vec![hidden_qc(height), early_tc()]),
        (
            "certificate for the standby",
            vec![hide_block(height, 400, 0), split_votes(), reveal_qc(0, STANDBY)],
        ),
        ("partial finality", vec![finalize_partly(EvenHeight, 400, FIRST), split_votes()]),
        (
            "hidden certificate after partial finality",
            vec![finalize_partly(EvenHeight, 400, FIRST), hidden_qc(OddHeight)],
        ),
        (
            "finality for the standby",
            vec![finalize_partly(EvenHeight, 400, STANDBY), hidden_qc(OddHeight)],
        ),
        (
            "hidden finality",
            vec![
                hide_block(height, 400, 0),
                deliver(height, 820, CommitProposal, VOTERS),
                reveal_qc(0, LAST),
            ],
        ),
        (
            "hidden siblings",
            vec![
                hide_block(height, 1, 0),
                hide_block(height, 411, 1),
                deliver(Clock, 6 * STEP_MS + 84, Qc { rank: 1, endorsement_count: 6 }, STANDBY),
                reveal_qc(0, STANDBY),
                split_votes(),
                voters_tc(),
            ],
        ),
        (
            "hidden chain",
            vec![
                [1, 411, 821].map(|offset_ms| hide_block(height, offset_ms, 0)).concat(),
                reveal_qc(0, STANDBY),
                split_votes(),
                voters_tc(),
            ],
        ),
        (
            "two hidden chains",
            vec![
                two_chains.concat(),
                deliver(height, 1_300, Qc { rank: 1, endorsement_count: 0 }, VOTERS),
                reveal_qc(0, LAST),
                split_votes(),
                early_tc(),
            ],
        ),
        (
            "unfinalized chain",
            (0..16).map(|index| hide_block(height, 1 + index * 500, 0)).collect(),
        ),
        ("every attempt", vec![offer_blocks(true, VOTERS), reveal_qc(0, LAST), early_tc()]),
    ];
    attacks.into_iter().map(|(name, parts)| (name, parts.concat())).collect()
}

fn find_attack(name: &str) -> Vec<Delivery> {
    list_attacks().into_iter().find(|attack| attack.0 == name).expect("the attack exists").1
}

/// Returns the longest gap of an honest validator in the first `block_count` heights of the attack.
fn measure_gap(
    environment: Environment,
    deliveries: &[Delivery],
    block_count: u64,
) -> Result<Duration, Violation> {
    let mut adversary = Adversary::start(environment, deliveries)?;
    adversary.run_until_final(block_count, 600 * SECOND)?;
    Ok(adversary.longest_gap)
}

#[track_caller]
fn assert_gaps(gaps: &[(String, Duration)], limit: Duration) {
    gaps.iter().for_each(|(name, gap)| println!("{name}: gap {gap:.3?}"));
    let excessive = Vec::from_iter(gaps.iter().filter(|(_, gap)| *gap > limit));
    assert!(excessive.is_empty(), "gaps exceed {limit:?}: {excessive:?}");
}

fn measure_attacks(environment: Environment) -> Result<Vec<(String, Duration)>, Violation> {
    let measure_attack = |(name, deliveries): (&str, Vec<_>)| {
        Ok((name.into(), measure_gap(environment, &deliveries, 3)?))
    };
    list_attacks().into_iter().map(measure_attack).collect()
}

#[test]
fn first_attempt_survives_each_scripted_attack() -> TestResult {
    let gaps = measure_attacks(TIMELY)?;
    assert_gaps(&gaps, MAX_GAP);
    assert!(gaps.iter().any(|(_, gap)| *gap > MAX_GAP - SECOND / 4), "no block was withheld");
    Ok(())
}

#[test]
fn first_attempt_of_a_large_network_survives_each_attack() -> TestResult {
    let environment = Environment { is_large: true, ..TIMELY };
    assert_gaps(&measure_attacks(environment)?, MAX_LARGE_NETWORK_GAP);
    run_random_attacks(environment, MAX_LARGE_NETWORK_GAP)
}

#[test]
fn first_attempt_survives_random_attacks() -> TestResult {
    run_random_attacks(TIMELY, MAX_GAP)
}

fn run_random_attacks(environment: Environment, max_gap: Duration) -> TestResult {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut longest_gap = Duration::ZERO;
    for _ in 0..60 {
        let deliveries = Vec::from_iter((0..8).flat_map(|_| {
            let producer = random.random_range(0..6);
            let rank = random.random_range(0..2);
            let recipients =
                [VOTERS, FIRST, SECOND_VOTER, LAST, STANDBY][random.random_range(0..5)];
            match random.random_range(0..15) {
                endorsement_count @ 1..7 if random.random() => {
                    let payload =
                        FallbackBlock { producer, is_valid: random.random(), endorsement_count };
                    deliver_at_deadline(endorsement_count, payload, recipients)
                }
                endorsement_count @ 1..7 => deliver_at_deadline(
                    endorsement_count,
                    Qc { rank, endorsement_count },
                    recipients,
                ),
                0 => deliver(Anchor::Timeout, random.random_range(0..100), Tc, recipients),
                7..10 => hide_block(Anchor::Height, random.random_range(0..1_500), rank),
                10 => deliver(Anchor::Height, random.random_range(0..1_700), SHOW_QC, recipients),
                _ => offer_block(producer, true, recipients),
            }
        }));
        let gap = measure_gap(environment, &deliveries, 2)?;
        assert!(gap <= max_gap, "gap is {gap:?} under {deliveries:?}");
        longest_gap = longest_gap.max(gap);
    }
    println!("random attacks: longest gap {longest_gap:.3?}");
    assert!(longest_gap > 3 * SECOND, "no attack has defeated round 1");
    Ok(())
}

/// The honest producer has signed the invalid block before its repair, and is the only eligible one.
#[test]
fn old_invalid_block_does_not_disqualify_a_repaired_producer() -> TestResult {
    let create_block = |producer, is_valid, endorsement_count| FallbackBlock {
        producer,
        is_valid,
        endorsement_count,
    };
    let deliveries = [
        deliver(Anchor::Height, 900, create_block(0, true, 0), FIRST),
        deliver(Clock, 1, create_block(6, false, 6), HONEST),
    ];
    let gap = measure_gap(TIMELY, &deliveries.concat(), 1)?;
    assert!((3 * SECOND..MAX_GAP).contains(&gap), "gap is {gap:?}, and round 3 must decide");
    Ok(())
}

/// A withheld certificate could name a child of either block, which must then be the only replay left.
#[test]
fn certificates_of_two_siblings_spread_from_one_validator() -> TestResult {
    let deliveries = [
        hide_block(Anchor::Height, 400, 0),
        deliver(Anchor::Height, 850, SHOW_QC, FIRST),
        hide_block(Anchor::Height, 860, 1),
        deliver(Anchor::Height, 1_300, SHOW_QC, FIRST),
    ];
    let mut adversary = Adversary::start(TIMELY, &deliveries.concat())?;
    adversary.run_until_final(1, MAX_GAP)?;
    assert_eq!(adversary.forwarded_blocks.len(), 2);
    Ok(())
}

/// The sum after a partition counts seven steps for such an attempt.
#[test]
fn attempt_without_a_choice_ends_at_its_close() -> TestResult {
    let deliveries = [offer_block(5, false, HONEST), deliver(Anchor::Timeout, 0, Tc, HONEST)];
    let mut adversary = Adversary::start(TIMELY, &deliveries.concat())?;
    adversary.cluster.kill_process(producer(6));
    // The stall timeout, the eight steps of attempt 0, and seven for each of two more.
    for (duration_ms, expected) in [(1_500 + 22 * STEP_MS - 50, 2), (100, 3)] {
        adversary.run_until_final(1, Duration::from_millis(duration_ms))?;
        let term = get_status(&adversary.cluster, validator(0)).term;
        assert_eq!(term.find_attempt_number(), Some(expected));
    }
    Ok(())
}

#[derive(Debug, Clone, Copy)]
struct Outage {
    node: NodeId,
    start_ms: u64,
    duration_ms: u64,
    /// Otherwise the node is cut off.
    is_crash: bool,
}

/// Returns the time from the end of `outage` to the next final block.
fn measure_recovery(
    environment: Environment,
    deliveries: &[Delivery],
    outage: Outage,
) -> Result<(String, Duration), Violation> {
    let mut adversary = Adversary::start(environment, deliveries)?;
    adversary.run_until_final(u64::MAX, Duration::from_millis(outage.start_ms))?;
    let side = vec![outage.node.into()];
    match outage.is_crash {
        true => adversary.cluster.kill_process(outage.node),
        false => adversary.cluster.add_partition(&Partition {
            side,
            is_one_way: false,
            detection_time: Some(Duration::ZERO),
        }),
    }
    adversary.run_until_final(u64::MAX, Duration::from_millis(outage.duration_ms))?;
    let block_count = adversary.count_final_blocks() + 1;
    adversary.cluster.heal_cluster();
    Ok((format!("{outage:?}"), adversary.run_until_final(block_count, 60 * SECOND)?))
}

fn measure_recoveries(
    environment: Environment,
    names: &[&str],
) -> Result<Vec<(String, Duration)>, Violation> {
    let mut gaps = Vec::new();
    for name in names {
        for (node, duration_ms) in
            [producer(6), validator(2)].into_iter().cycle().zip((300..7_000).step_by(450))
        {
            let outage = Outage { node, start_ms: 1_505, duration_ms, is_crash: false };
            let (description, gap) = measure_recovery(environment, &find_attack(name), outage)?;
            gaps.push((format!("{name}, {description}"), gap));
        }
    }
    Ok(gaps)
}

const PARTITION_ATTACKS: &[&str] =
    &["certificate for the standby", "unfinalized chain", "every attempt"];

#[test]
fn block_is_final_within_5_s_of_a_partition_under_attack() -> TestResult {
    assert_gaps(&measure_recoveries(TIMELY, PARTITION_ATTACKS)?, Duration::from_millis(4_900));
    Ok(())
}

/// The adversary starts each attempt, so they lengthen. It also makes the standby send `Resume` early.
#[test]
fn block_is_final_within_5_s_of_a_long_outage_under_attack() -> TestResult {
    let deliveries = [
        offer_block(5, false, HONEST),
        deliver(Anchor::Timeout, 0, Tc, HONEST),
        deliver(Anchor::Height, 20_000, Reconnection, STANDBY),
        deliver(Anchor::Height, 21_000, ValidatorProgress, STANDBY),
    ];
    let environment = Environment { has_slow_fault: true, ..TIMELY };
    let mut gaps = Vec::new();
    let causes = [(producer(6), true), (producer(6), false), (validator(2), false)];
    for ((node, is_crash), duration_ms) in
        causes.into_iter().cycle().zip((60_000..80_000).step_by(1_100))
    {
        let outage = Outage { node, start_ms: 100, duration_ms, is_crash };
        gaps.push(measure_recovery(environment, &deliveries.concat(), outage)?);
    }
    assert_gaps(&gaps, Duration::from_millis(4_900));
    Ok(())
}

#[test]
fn slow_collector_under_attack_stays_within_its_limits() -> TestResult {
    let environment = Environment { checks_gap: false, ..SLOW_COLLECTOR };
    assert_gaps(&measure_attacks(environment)?, Duration::from_millis(6_200));
    let gaps = measure_recoveries(environment, &["every attempt"])?;
    assert_gaps(&gaps, Duration::from_millis(5_700));
    Ok(())
}

fn create_resume_attack() -> Vec<Delivery> {
    [find_attack("every attempt"), deliver(Clock, 906, Resume, HONEST)].concat()
}

#[test]
fn attacks_on_a_slow_network_end_within_minutes() -> TestResult {
    let mut gaps = Vec::new();
    for delay_ms in [52, 100, 150, 1_000] {
        let attacks = ["blocks at each deadline", "hidden certificate", "every attempt"]
            .map(|name| (name, find_attack(name)));
        for (name, deliveries) in
            attacks.into_iter().chain([("false Resume", create_resume_attack())])
        {
            let gap = measure_gap(Environment { delay_ms, ..TIMELY }, &deliveries, 1)?;
            gaps.push((format!("{name}, delay_ms {delay_ms}"), gap));
        }
    }
    assert_gaps(&gaps, 300 * SECOND);
    Ok(())
}

#[test]
fn gap_stays_under_5_s_under_attack_although_certified_blocks_take_600_ms_to_replay() -> TestResult
{
    let environment = Environment { replay_ms: 600, ..TIMELY };
    assert_gaps(&measure_attacks(environment)?, MAX_FINALITY_GAP);
    assert_gaps(&measure_recoveries(environment, PARTITION_ATTACKS)?, MAX_FINALITY_GAP);
    Ok(())
}

#[test]
fn gap_stays_under_5_s_with_a_slow_collector_under_attack() -> TestResult {
    assert_gaps(&measure_attacks(SLOW_COLLECTOR)?, MAX_FINALITY_GAP);
    Ok(())
}

#[test]
#[should_panic(expected = "gaps exceed")]
fn slow_collector_finalizes_within_5_s_of_a_partition_under_attack() {
    let environment = Environment { checks_gap: false, ..SLOW_COLLECTOR };
    for duration_ms in (2_000..7_000).step_by(50) {
        let outage = Outage { node: producer(6), start_ms: 1_505, duration_ms, is_crash: false };
        let gap = measure_recovery(environment, &find_attack("every attempt"), outage);
        assert_gaps(&[gap.unwrap()], MAX_FINALITY_GAP);
    }
}

#[test]
#[should_panic(expected = "gaps exceed")]
fn gap_stays_under_5_s_with_false_resume_messages_on_a_slow_network() {
    let gap = measure_gap(Environment { delay_ms: 150, ..TIMELY }, &create_resume_attack(), 1);
    assert_gaps(&[("false Resume".into(), gap.unwrap())], MAX_FINALITY_GAP);
}
