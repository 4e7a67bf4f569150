use super::*;

const SLOT: Duration = Duration::from_millis(500);

struct Feed {
    timing: FeedTiming,
    slot_start: Instant,
}

impl Feed {
    fn new(seed: u64) -> Self {
        Self {
            timing: FeedTiming::new(&mut StdRng::seed_from_u64(seed)),
            slot_start: Instant::now(),
        }
    }

    /// Returns the times in ms of the checks before a block that arrives after `delay_ms`.
    fn wait_for_block(&mut self, delay_ms: u64) -> Vec<u128> {
        let delay = Duration::from_millis(delay_ms);
        let mut plan = self.timing.plan_checks(Duration::ZERO);
        let (mut now, mut times_ms) = (self.slot_start, Vec::new());
        loop {
            now = self.timing.schedule_check(&mut plan, now, now - self.slot_start);
            if now >= self.slot_start + delay {
                break;
            }
            self.timing.record_check(now);
            times_ms.push((now - self.slot_start).as_millis());
        }
        self.timing.record_block(delay);
        self.slot_start += SLOT.max(delay);
        times_ms
    }

    fn count_checks(&mut self, delays_ms: impl IntoIterator<Item = u64>) -> usize {
        delays_ms.into_iter().map(|delay_ms| self.wait_for_block(delay_ms).len()).sum()
    }
}

#[test]
fn late_block_after_timely_ones_is_checked_within_125_ms_at_a_random_time() {
    let get_first_check = |seed| {
        let mut feed = Feed::new(seed);
        assert_eq!(feed.count_checks([40; 20]), 0);
        feed.wait_for_block(1_000)[0]
    };
    let times_ms = std::collections::BTreeSet::from_iter((0..100).map(get_first_check));
    assert!(times_ms.len() > 30 && times_ms.last() < Some(&125), "times {times_ms:?}");
}

#[test]
fn blocks_that_are_always_slow_cause_few_checks() {
    let mut feed = Feed::new(0);
    feed.count_checks([400; 10]);
    assert!(feed.count_checks([400; 1_000]) < 70);
}

#[test]
fn node_that_raises_the_delay_gradually_is_still_checked_before_it_delivers() {
    let mut feed = Feed::new(0);
    feed.count_checks((50..450).step_by(5));
    let times_ms = Vec::from_iter((0..200).flat_map(|_| feed.wait_for_block(450)));
    assert!(times_ms.iter().filter(|&&time_ms| time_ms < 400).count() >= 3, "times {times_ms:?}");
}

#[test]
fn checks_never_exceed_the_budget() {
    assert!(Feed::new(0).count_checks([60_000]) <= 40);
    // Two late blocks in five do not raise the median.
    assert!(Feed::new(0).count_checks([490, 490, 40, 40, 40].repeat(24)) <= 40);
}

#[test]
fn node_that_is_late_whenever_the_tolerance_allows_is_left_once_in_ten_blocks_at_most() {
    let mut timing = Feed::new(0).timing;
    let lag = Duration::from_millis(300);
    let is_left = |_: &u32| {
        let is_left = timing.draw_tolerance() < lag;
        if is_left {
            timing.record_late_node();
        }
        timing.record_block(lag);
        is_left
    };
    assert!((0..1_000).filter(is_left).count() < 100);
    assert!(!timing.allows_move());
    (0..60).for_each(|_| timing.record_block(Duration::ZERO));
    assert_eq!(timing.tolerance, MIN_TOLERANCE);
}

#[test]
fn requests_for_the_feed_start_fast_and_become_rare() {
    let mut timing = Feed::new(0).timing;
    let mut sum_hedge_delays =
        |count| (1..=count).map(|n| timing.draw_hedge_delay(n)).sum::<Duration>();
    assert!(sum_hedge_delays(3) < Duration::from_millis(625));
    assert!(sum_hedge_delays(11) > Duration::from_secs(5));
    let mut sum_pauses =
        |count| (0..count).map(|n| timing.draw_reconnect_delay(n)).sum::<Duration>();
    assert!(sum_pauses(9) < Duration::from_millis(100));
    assert!(sum_pauses(40) > Duration::from_secs(10));
}

#[test]
fn three_very_late_blocks_in_five_show_an_overload() {
    let mut feed = Feed::new(0);
    feed.count_checks([400, 400, 400, 900, 900]);
    assert!(!feed.timing.shows_overload());
    feed.count_checks([900]);
    assert!(feed.timing.shows_overload());
}
