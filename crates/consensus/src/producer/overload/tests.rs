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
    record_batch(&mut overload, 0, [0, 1], true);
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
