use std::ops::Range;
use std::sync::Arc;

use hinterland_types::clock::Instant;
use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::{Batch, BatchContent, Nonce, SessionId, Slot};

use super::super::tests::{FIXTURE, create_context};
use super::*;

/// Returns the confirmations by `signer` of the trades `numbers` between `parties`.
fn sign_trades(signer: u16, parties: [u16; 2], numbers: Range<usize>) -> Arc<Batch> {
    let create_trade =
        |number: usize| FIXTURE.create_trade(&number.to_string(), parties[0], parties[1]);
    FIXTURE.sign_batch(get_utility_name(signer), Slot(60), numbers.map(create_trade).collect())
}

/// The streams of a network, as one producer sees them.
struct Streams {
    context: Context,
    unmatched: Unmatched,
}

impl Streams {
    /// Returns streams in which participant 0 has matched the trades `0..1_000` with 1, 2 and 3.
    fn start() -> Self {
        let mut streams = Self { context: create_context(), unmatched: Unmatched::default() };
        for counterparty in 1..4 {
            streams.record_trades(counterparty, [0, counterparty], 0..1_000);
            streams.record_trades(0, [0, counterparty], 0..1_000);
        }
        streams.unmatched.handle_final_block();
        streams
    }

    fn record_trades(&mut self, signer: u16, parties: [u16; 2], numbers: Range<usize>) {
        for first in numbers.clone().step_by(1_000) {
            let batch = sign_trades(signer, parties, first..numbers.end.min(first + 1_000));
            self.unmatched.record_batch(&self.context, &batch);
        }
    }

    fn set_time(&mut self, time_ms: u64) {
        self.context.time.monotonic = Instant(Duration::from_millis(time_ms));
    }

    /// Returns whether the batch of 1,000 trades from `first`, admitted at time 0, waits in a congestion.
    fn is_ahead(&self, signer: u16, parties: [u16; 2], first: usize) -> bool {
        self.is_batch_ahead(sign_trades(signer, parties, first..first + 1_000), true)
    }

    fn is_batch_ahead(&self, batch: Arc<Batch>, is_congested: bool) -> bool {
        let queued = QueuedBatch::new(&create_context(), batch);
        let congestion = if is_congested { Congestion::FullBacklog } else { Congestion::None };
        !self.unmatched.has_spare_space(&self.context, congestion, 0)
            && self.unmatched.is_ahead(&self.context, &queued, congestion)
    }
}

#[test]
fn signer_is_ahead_until_its_counterparty_follows_and_only_in_a_congestion() {
    let mut streams = Streams::start();
    assert!(!streams.is_ahead(1, [0, 1], 1_000));
    streams.record_trades(1, [0, 1], 1_000..4_000);
    assert!(streams.is_ahead(1, [0, 1], 4_000));
    assert!(!streams.is_batch_ahead(sign_trades(1, [0, 1], 4_000..5_000), false));
    streams.record_trades(0, [0, 1], 1_000..4_000);
    assert!(!streams.is_ahead(1, [0, 1], 4_000));
}

#[test]
fn signer_waits_from_a_third_of_its_allowance_on_while_blocks_are_full() {
    for (surplus, expected) in [(500, false), (700, true)] {
        let mut streams = Streams::start();
        streams.record_trades(1, [0, 1], 1_000..1_000 + surplus);
        assert_eq!(streams.is_ahead(1, [0, 1], 2_000), expected, "surplus is {surplus}");
    }
}

#[test]
fn batch_that_matches_goes_although_its_signer_is_ahead() {
    let mut streams = Streams::start();
    streams.record_trades(0, [0, 1], 1_000..2_000);
    streams.record_trades(1, [0, 1], 2_000..5_000);
    assert_eq!([1_000, 5_000].map(|first| streams.is_ahead(1, [0, 1], first)), [false, true]);
}

#[test]
fn agent_matches_the_confirmation_of_a_party_and_is_never_ahead() {
    let mut streams = Streams::start();
    streams.record_trades(1, [0, 1], 1_000..4_000);
    let sign_as_agent = |first| {
        let trades = sign_trades(1, [0, 1], first..first + 1_000).to_content().trades;
        FIXTURE.sign_batch(parse_name("exchange"), Slot(60), trades)
    };
    for first in (1_000..9_000).step_by(1_000) {
        streams.unmatched.record_batch(&streams.context, &sign_as_agent(first));
    }
    assert_eq!(streams.unmatched.count_confirmations(), 0);
    assert!(!streams.is_batch_ahead(sign_as_agent(9_000), true));
}

#[test]
fn counterparty_that_withholds_does_not_throttle_the_other_trades_of_a_signer() {
    let mut streams = Streams::start();
    for first in (0..10_000).step_by(1_000) {
        assert!(!streams.is_ahead(1, [1, 2], first), "first is {first}");
        streams.record_trades(1, [1, 2], first..first + 1_000);
        streams.record_trades(2, [0, 2], first + 1_000..first + 2_000);
        streams.unmatched.handle_final_block();
        assert!(!streams.is_ahead(1, [0, 1], 1_000), "first is {first}");
    }
}

#[test]
fn counterparty_that_stops_confirming_no_longer_counts_after_a_few_blocks() {
    let mut streams = Streams::start();
    streams.record_trades(1, [0, 1], 1_000..4_000);
    let count_block = |_: &usize| {
        streams.unmatched.handle_final_block();
        streams.is_ahead(1, [0, 1], 4_000)
    };
    assert!((1..10).contains(&(0..100).take_while(count_block).count()));
}

#[test]
fn nobody_waits_for_a_silent_counterparty() {
    let mut streams = Streams::start();
    streams.record_trades(1, [0, 1], 1_000..4_000);
    for (time_ms, expected) in [(1_499, true), (1_500, false)] {
        streams.set_time(time_ms);
        assert_eq!(streams.is_ahead(1, [0, 1], 4_000), expected, "time_ms is {time_ms}");
    }
}

#[test]
fn batch_waits_3_s_while_no_confirmation_of_its_signer_is_matched() {
    let mut streams = Streams::start();
    streams.record_trades(1, [0, 1], 1_000..4_000);
    for (time_ms, expected) in [(2_999, true), (3_000, false)] {
        streams.set_time(time_ms);
        streams.record_trades(0, [0, 2], 1_000..1_001);
        assert_eq!(streams.is_ahead(1, [0, 1], 4_000), expected, "time_ms is {time_ms}");
    }
}

#[test]
fn signer_near_the_quota_waits_for_a_counterparty_that_follows_even_without_congestion() {
    let mut streams = Streams::start();
    streams.record_trades(1, [0, 1], 1_000..140_000);
    streams.record_trades(0, [0, 1], 1_000..10_000);
    assert!(streams.is_batch_ahead(sign_trades(1, [0, 1], 140_000..141_000), false));
}

#[test]
fn without_congestion_the_confirmations_of_others_hold_a_batch_for_at_most_3_s() {
    let mut streams = Streams::start();
    streams.record_trades(2, [2, 3], 0..140_000);
    streams.record_trades(3, [2, 3], 0..10_000);
    streams.record_trades(1, [0, 1], 1_000..9_000);
    streams.set_time(2_500);
    streams.record_trades(0, [0, 1], 1_000..1_100);
    for (time_ms, expected) in [(2_999, true), (3_000, false)] {
        streams.set_time(time_ms);
        let is_ahead = streams.is_batch_ahead(sign_trades(1, [0, 1], 9_000..10_000), false);
        assert_eq!(is_ahead, expected, "time_ms is {time_ms}");
    }
}

#[test]
fn without_congestion_withheld_confirmations_do_not_tie_their_signer_to_a_slow_counterparty() {
    let mut streams = Streams::start();
    streams.record_trades(1, [1, 2], 0..260_000);
    streams.record_trades(1, [0, 1], 1_000..9_000);
    streams.unmatched.handle_final_block();
    assert!(!streams.is_batch_ahead(sign_trades(1, [0, 1], 9_000..10_000), false));
}

#[test]
fn without_congestion_a_counterparty_that_is_far_behind_holds_other_trades_for_at_most_3_s() {
    let mut streams = Streams::start();
    streams.record_trades(1, [0, 1], 1_000..140_000);
    streams.set_time(3_000);
    streams.record_trades(0, [0, 1], 1_000..10_000);
    streams.record_trades(2, [0, 2], 1_000..1_001);
    let is_ahead =
        |parties| streams.is_batch_ahead(sign_trades(1, parties, 140_000..140_010), false);
    assert_eq!([[0, 1], [1, 2]].map(is_ahead), [true, false]);
}

#[test]
fn once_the_surpluses_fill_a_third_of_the_pool_a_batch_follows_a_slow_and_quiet_counterparty() {
    let mut streams = Streams::start();
    streams.record_trades(2, [2, 3], 0..190_000);
    streams.record_trades(3, [2, 3], 0..10_000);
    streams.record_trades(1, [0, 1], 1_000..9_000);
    streams.set_time(2_500);
    streams.record_trades(0, [0, 1], 1_000..1_100);
    for (time_ms, expected) in [(5_499, true), (5_500, false)] {
        streams.set_time(time_ms);
        let is_ahead = streams.is_batch_ahead(sign_trades(1, [0, 1], 9_000..10_000), false);
        assert_eq!(is_ahead, expected, "time_ms is {time_ms}");
    }
}

#[test]
fn only_the_next_batch_of_a_signer_may_use_up_its_allowance() {
    let mut streams = Streams::start();
    let sign_numbered = |number: u16, trade_count| {
        let first = 1_000 * usize::from(number);
        let content = sign_trades(1, [0, 1], first..first + trade_count).to_content();
        let nonce = Nonce::ZERO.with_sequence_number(SessionId::ZERO, number);
        let key = &FIXTURE.member_keys[&content.signer];
        Arc::new(Batch::sign(&FIXTURE.chain, key, BatchContent { nonce, ..content }))
    };
    let cases = [(4, 1_000), (6, 1_000), (7, 1_000), (7, 50)];
    for (numbers, expected) in
        [(vec![1, 2, 5, 3], [false, true, true, false]), (vec![4], [false, false, true, false])]
    {
        for &number in &numbers {
            streams.unmatched.record_batch(&streams.context, &sign_numbered(number, 1));
        }
        let is_ahead = |(number, size)| streams.is_batch_ahead(sign_numbered(number, size), true);
        assert_eq!(cases.map(is_ahead), expected, "numbers are {numbers:?}");
    }
}

#[test]
fn withheld_confirmations_count_in_a_congestion_once_they_fill_half_of_the_pool() {
    let mut streams = Streams::start();
    for (numbers, expected) in [(0..250_000, false), (250_000..251_000, true)] {
        streams.record_trades(1, [1, 2], numbers);
        assert_eq!(streams.is_ahead(1, [1, 2], 300_000), expected);
        assert!(!streams.is_batch_ahead(sign_trades(1, [1, 2], 300_000..301_000), false));
    }
}

#[test]
fn long_trade_ids_fill_the_pool_sooner_and_a_fuller_pool_leaves_less_to_each_signer() {
    let mut streams = Streams::start();
    streams.record_trades(1, [1, 2], 0..4_000);
    let mut fill_pool = |batch_numbers: Range<usize>| {
        for number in batch_numbers {
            let create_trade =
                |index| FIXTURE.create_trade(&format!("{number:050}{index:050}"), 2, 3);
            let trades = (0..333).map(create_trade).collect();
            let batch = FIXTURE.sign_batch(get_utility_name(3), Slot(60), trades);
            streams.unmatched.record_batch(&streams.context, &batch);
        }
        streams.unmatched.handle_final_block();
        streams.is_ahead(1, [1, 2], 4_000)
    };
    assert_eq!([fill_pool(0..300), fill_pool(300..350)], [false, true]);
}

#[test]
fn unmatched_confirmations_are_forgotten() {
    let mut streams = Streams::start();
    streams.record_trades(1, [0, 1], 1_000..2_000);
    for expected in [1_000, 0] {
        (0..100).for_each(|_| streams.unmatched.handle_final_block());
        assert_eq!(streams.unmatched.count_confirmations(), expected);
        assert_eq!(streams.unmatched.count_units(), expected);
    }
    assert_eq!(streams.unmatched.totals().active_count, 0);
}

#[test]
fn batch_is_ready_once_seven_eighths_are_matched_or_withheld_or_else_after_1_s() {
    let mut streams = Streams::start();
    let [followed, withheld] =
        [[0, 1], [1, 2]].map(|parties| sign_trades(1, parties, 1_000..2_000));
    let get_ready_ms = |streams: &Streams, batch| {
        streams.unmatched.readiness.find_ready_time(batch).map(|time| time.0.as_millis())
    };
    for batch in [&followed, &withheld] {
        streams.unmatched.record_batch(&streams.context, batch);
    }
    assert_eq!(get_ready_ms(&streams, &withheld), Some(0));
    streams.set_time(200);
    for (numbers, expected_ms) in [(1_000..1_874, 1_000), (1_874..1_875, 200)] {
        streams.record_trades(0, [0, 1], numbers);
        assert_eq!(get_ready_ms(&streams, &followed), Some(expected_ms));
    }
}

/// With thousands of members that send bursts, most counterparties are silent for this long.
#[test]
#[should_panic(expected = "the batch enters a full pool")]
fn signer_waits_near_the_limit_of_the_pool_although_its_counterparty_is_silent() {
    let mut streams = Streams::start();
    streams.record_trades(1, [0, 1], 1_000..MAX_POOL_SIZE);
    streams.set_time(2_000);
    assert!(streams.is_ahead(1, [0, 1], MAX_POOL_SIZE), "the batch enters a full pool");
}
