//! When the feed's next block counts as late, and how often the client may react to that.
//!
//! A late block is usually late for every client, and each reaction adds load to nodes that are short of
//! CPU time. So the thresholds follow the recent delays, are random, and draw on a budget.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

/// The mean time after the votes at which another node is first asked whether it has the block, and
/// the mean interval after that check. Each further interval is twice as long.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The budget allows this many checks at once, and regains one per `MAX_CHECK_INTERVAL`.
const CHECK_BURST_COUNT: u32 = 8;
const JITTER_FACTORS: Range<f64> = 0.75..1.25;
/// The usual delay is the median over this many blocks.
const DELAY_COUNT: usize = 5;
const MAX_USUAL_DELAY: Duration = Duration::from_secs(2);
const OVERLOAD_DELAY: Duration = Duration::from_millis(700);
/// A block is late after this multiple of the usual delay.
const LATE_FACTORS: Range<f64> = 1.2..1.5;
/// The share of blocks with one earlier check, which exposes a node that raises the usual delay.
const EARLY_CHECK_PROBABILITY: f64 = 1.0 / 16.0;
/// How much later than another node the feed's node may deliver a block. It doubles after each
/// change of node, so that blocks that take every node long to prove do arrive.
const MIN_TOLERANCE: Duration = Duration::from_millis(50);
const MAX_TOLERANCE: Duration = Duration::from_secs(2);
/// Each block lowers the tolerance by one part in this number, so 11 blocks undo one change of node.
const TOLERANCE_DECAY_DIVISOR: u32 = 16;
/// The time for an answer to the first request for the feed. The next two get half of it.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The pause before the third request for the feed, if the first two failed.
const RECONNECT_DELAY: Duration = Duration::from_millis(5);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);

pub struct FeedTiming {
    /// The times from the starts of the latest blocks' slots until their arrival.
    delays: VecDeque<Duration>,
    tolerance: Duration,
    /// When the budget of checks will be complete again.
    refilled_at: Option<Instant>,
    random: StdRng,
}

/// The checks for one block. Times count from the start of its slot.
pub struct CheckPlan {
    early_delay: Option<Duration>,
    next_delay: Duration,
    interval: Duration,
}

impl FeedTiming {
    pub fn new(random: &mut impl Rng) -> Self {
        let random = StdRng::from_rng(random);
        Self { delays: VecDeque::new(), tolerance: MIN_TOLERANCE, refilled_at: None, random }
    }

    /// Records a block that arrived `delay` after the start of its slot.
    pub fn record_block(&mut self, delay: Duration) {
        self.delays.truncate(DELAY_COUNT - 1);
        self.delays.push_front(delay.min(MAX_USUAL_DELAY));
        let lowered = self.tolerance - self.tolerance / TOLERANCE_DECAY_DIVISOR;
        self.tolerance = lowered.max(MIN_TOLERANCE);
    }

    /// Records that the feed leaves a node for being late or silent.
    pub fn record_late_node(&mut self) {
        self.tolerance = MAX_TOLERANCE.min(2 * self.tolerance);
    }

    /// Returns false after several recent moves for lateness, which a move by choice would undo.
    pub fn allows_move(&self) -> bool {
        self.tolerance <= 2 * MIN_TOLERANCE
    }

    /// Returns how long the feed's node may still take once another node has the block.
    pub fn draw_tolerance(&mut self) -> Duration {
        self.add_jitter(self.tolerance)
    }

    fn get_usual_delay(&self) -> Duration {
        // A few blocks from one node must not set the threshold by which that node is judged.
        let mut delays: [_; DELAY_COUNT] =
            std::array::from_fn(|index| self.delays.get(index).copied().unwrap_or_default());
        delays.sort_unstable();
        delays[DELAY_COUNT / 2]
    }

    /// Returns whether blocks arrive later than distance explains, so that probes meet queues too.
    pub fn shows_overload(&self) -> bool {
        self.get_usual_delay() > OVERLOAD_DELAY
    }

    /// `voting_time` is the least time that finality takes on the client's network.
    pub fn plan_checks(&mut self, voting_time: Duration) -> CheckPlan {
        let min_delay = voting_time + self.add_jitter(CHECK_INTERVAL);
        let late_delay = self.get_usual_delay().mul_f64(self.random.random_range(LATE_FACTORS));
        let has_early_check =
            min_delay < late_delay && self.random.random_bool(EARLY_CHECK_PROBABILITY);
        CheckPlan {
            early_delay: has_early_check.then(|| self.random.random_range(min_delay..late_delay)),
            next_delay: min_delay.max(late_delay),
            interval: CHECK_INTERVAL,
        }
    }

    /// Returns when the next check of `plan` is due. `age` is the time since the start of the slot,
    /// or since the wait began if that is later.
    pub fn schedule_check(&mut self, plan: &mut CheckPlan, now: Instant, age: Duration) -> Instant {
        let delay = plan.early_delay.take().unwrap_or_else(|| {
            let delay = plan.next_delay.max(age);
            plan.next_delay = delay + self.add_jitter(plan.interval);
            plan.interval = MAX_CHECK_INTERVAL.min(2 * plan.interval);
            delay
        });
        let debt = self.refilled_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(now));
        let budget_delay = debt.saturating_sub(MAX_CHECK_INTERVAL * (CHECK_BURST_COUNT - 1));
        now + delay.saturating_sub(age).max(budget_delay)
    }

    pub fn record_check(&mut self, now: Instant) {
        self.refilled_at = Some(self.refilled_at.unwrap_or(now).max(now) + MAX_CHECK_INTERVAL);
    }

    /// Returns how long `open_count` unanswered requests for the feed have before one more starts.
    pub fn draw_hedge_delay(&mut self, open_count: usize) -> Duration {
        let delay = match open_count {
            0 | 1 => HEDGE_DELAY,
            _ => (HEDGE_DELAY / 2).mul_f64(1.5_f64.powi(open_count.clamp(3, 12) as i32 - 3)),
        };
        self.add_jitter(delay.max(self.tolerance))
    }

    /// Returns the pause before a request for the feed, after `failure_count` failures in a row.
    pub fn draw_reconnect_delay(&mut self, failure_count: u32) -> Duration {
        let Some(exponent) = failure_count.checked_sub(2) else { return Duration::ZERO };
        let delay = RECONNECT_DELAY.mul_f64(1.25_f64.powi(exponent.min(32) as i32));
        self.add_jitter(delay.min(MAX_RECONNECT_DELAY))
    }

    fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration.mul_f64(self.random.random_range(JITTER_FACTORS))
    }
}
