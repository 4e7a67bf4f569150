use std::iter::repeat_n;

use super::*;

const CAPACITY: usize = 4_000;
const START: Instant = Instant(Duration::from_secs(1));

fn start_overload() -> Overload {
    let mut overload = Overload::default();
    overload.record_overload(START, 4);
    overload
}

/// Records a full batch of `signer` with trades between `parties`.
fn record_batch(overload: &mut Overload, signer: usize, parties: [usize; 2], has_full_share: bool) {
    overload.record_batch(START, signer, repeat_n(parties, 1_000), has_full_share, CAPACITY);
}

fn list_ahead(overload: &Overload) -> [bool; 4] {
    [0, 1, 2, 3].map(|signer| overload.is_ahead(signer, 1_000, CAPACITY))
}

#[test]
fn signer_is_ahead_until_its_backlogged_counterparty_follows() {
    let mut overload = start_overload();
    record_batch(&mut overload, 0, [0, 1], true);
    assert_eq!(list_ahead(&overload), [true, false, false, false]);
    (0..2).for_each(|_| record_batch(&mut overload, 1, [0, 1], false));
    assert_eq!(list_ahead(&overload), [false, true, false, false]);
    record_batch(&mut overload, 0, [0, 1], false);
    assert_eq!(list_ahead(&overload), [false; 4]);
}

#[test]
fn flood_of_an_agent_puts_nobody_ahead_even_if_a_counterparty_is_absent() {
    let mut overload = start_overload();
    for _ in 0..10 {
        record_batch(&mut overload, 3, [0, 1], true);
        record_batch(&mut overload, 0, [0, 1], false);
    }
    assert_eq!(list_ahead(&overload), [false; 4]);
    let backlogged = [0, 1, 2, 3].map(|index| overload.is_backlogged(START, index));
    assert_eq!(backlogged, [false, false, false, true]);
}

#[test]
fn signer_whose_counterparty_never_follows_keeps_the_minimum_share() {
    let mut overload = start_overload();
    // With three leads, a part of the total decay is less than the minimum share.
    for signer in [0, 2, 3] {
        record_batch(&mut overload, signer, [signer, 1], true);
    }
    overload.record_final_block(START, 64_000);
    assert!(overload.is_ahead(0, 501, CAPACITY) && !overload.is_ahead(0, 500, CAPACITY));
}

#[test]
fn lead_limit_is_a_share_of_a_quarter_of_a_large_mempool() {
    let mut overload = start_overload();
    record_batch(&mut overload, 0, [0, 1], true);
    assert!(overload.is_ahead(0, 1_001, 32_000) && !overload.is_ahead(0, 1_000, 32_000));
}

#[test]
fn lead_over_half_the_limit_makes_its_signer_backlogged_for_30_s() {
    for (lead, is_backlogged) in [(500, false), (501, true)] {
        let mut overload = start_overload();
        overload.record_batch(START, 1, [].into_iter(), true, CAPACITY);
        overload.record_batch(START, 0, repeat_n([0, 1], lead), false, CAPACITY);
        overload.record_batch(START, 0, [].into_iter(), false, CAPACITY);
        let states = [29, 30].map(|s| overload.is_backlogged(START + Duration::from_secs(s), 0));
        assert_eq!(states, [is_backlogged, false], "lead is {lead}");
    }
}

#[test]
fn leads_end_with_the_overload() {
    let mut overload = start_overload();
    record_batch(&mut overload, 0, [0, 1], true);
    overload.record_final_block(START + OVERLOAD_DURATION, 0);
    record_batch(&mut overload, 0, [0, 1], true);
    assert_eq!((overload.is_active(), list_ahead(&overload)), (false, [false; 4]));
}

const BLOCK_SIZE: usize = 51_200;

/// Returns an overload of 40 participants, in which participant 0 floods as an agent.
fn start_agent_flood() -> Overload {
    let mut overload = Overload::default();
    overload.record_overload(START, 40);
    record_batch(&mut overload, 0, [38, 39], true);
    overload
}

/// Queues `trade_count` confirmations of `signer` for trades with participant 0.
fn record_trades_with_agent(overload: &mut Overload, signer: usize, trade_count: usize) {
    overload.record_batch(START, signer, repeat_n([0, signer], trade_count), false, CAPACITY);
}

#[test]
fn agent_that_floods_and_withholds_does_not_throttle_a_counterparty_at_a_usual_rate() {
    let mut overload = start_agent_flood();
    for block_index in 0..100 {
        assert!(!overload.is_ahead(1, 500, CAPACITY), "block_index is {block_index}");
        record_trades_with_agent(&mut overload, 1, 500);
        overload.record_final_block(START, BLOCK_SIZE);
    }
    assert!(!overload.is_backlogged(START, 1));
}

#[test]
fn confirmations_that_name_a_participant_do_not_put_it_ahead() {
    let mut overload = start_overload();
    (0..10).for_each(|_| record_batch(&mut overload, 0, [0, 1], true));
    assert_eq!(list_ahead(&overload), [true, false, false, false]);
    assert!(!overload.is_backlogged(START, 1));
}

#[test]
fn positive_leads_divide_the_total_decay_and_each_gets_the_minimum_share() {
    let cases: [(&[usize], &[i64]); 3] =
        [(&[1_000], &[200]), (&[1_000, 20, 900], &[610, 0, 510]), (&[1_000; 30], &[960; 30])];
    for (leads, expected) in cases {
        let mut overload = start_agent_flood();
        for (signer, &lead) in (1..).zip(leads) {
            record_trades_with_agent(&mut overload, signer, lead);
        }
        overload.record_final_block(START, BLOCK_SIZE);
        let actual: Vec<_> =
            overload.participants[1..=leads.len()].iter().map(|p| p.lead).collect();
        assert_eq!(actual, expected, "leads are {leads:?}");
    }
}
