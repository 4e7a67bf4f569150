//! When the client flushes its queue.
//!
//! Every node verifies every batch's signature, so a trade waits for others while it has time to
//! spare. Flushes become more frequent towards the slot, which limits the cost of one that is late.
//! The members of a [`Crowd`] spread their flushes at random, and flush only once per block if the
//! network is also busy or was recently late. While their results are late they skip flushes, so lateness lowers the load.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_types::{Chain, Slot};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::clock::{Now, get_slot_time};
use crate::crowd::Crowd;
use crate::router::{Router, SMALL_BATCH_CONFIRMATIONS, Target};

/// The time that a batch has to reach another producer after a timeout.
const RESEND_MARGIN: Duration = Duration::from_millis(12);
/// Long enough for the nodes to verify the middle batches before the block arrives.
const MIDDLE_MARGIN: Duration = Duration::from_millis(20);
/// Between sites, an only flush leaves time for the relays' queues, because a late one delays all of a
/// member's trades by a block (`journal/measurements/bare-quorum.md`).
const DISTANT_MARGIN: Duration = Duration::from_millis(30);
/// With a shorter block interval a missed slot costs less than the signatures of further batches.
const MIN_SPLIT_INTERVAL: Duration = Duration::from_millis(200);
/// Between sites, a flush leaves a random fraction of the spare time for queues and retransmissions.
const SLACK_FRACTIONS: Range<f64> = 0.3..0.5;
/// The longest wait of a trade in a busy network. It is random, so the clients' sum is steady.
const BUSY_WAITS: Range<Duration> = Duration::from_millis(50)..Duration::from_millis(150);
/// Between sites those waits shrink towards the slot, or the last flushes would fill the near links.
const BUSY_SLACK_FRACTIONS: Range<f64> = 0.5..0.7;
/// The network is busy while a block's confirmations times the validators exceed this.
const BUSY_COPY_COUNT: usize = 1_000_000;
/// About as many confirmations per slot fill one connection between sites that loses 0.1% of its packets.
const MAX_SINGLE_STREAM_BLOCK_SIZE: u32 = 5_000;
/// Fewer validators do not make a validator's own link faster.
const MIN_VALIDATOR_COUNT: usize = 100;
/// The least time between flushes of a queue that holds a small batch. Faster traffic makes larger ones.
const MIN_FLUSH_INTERVAL: Duration = Duration::from_millis(10);

/// An early flush delays no trade, so it is spread more widely than an only one.
const EARLY_SPREAD_FACTOR: u32 = 3;
/// From this size, a batch's signature costs a node less than its trades.
const CROWDED_BATCH_CONFIRMATIONS: usize = 48;
/// Within one site, the larger burst before the slot fills no link, so larger batches can save signatures.
const LOCAL_CROWDED_BATCH_CONFIRMATIONS: usize = 128;
/// How long a member flushes only once per block after a late one, because the nodes may be short of CPU time.
/// It is random, so the load of the further flushes returns gradually.
const SINGLE_FLUSH_HOLDS: Range<Duration> = Duration::from_secs(120)..Duration::from_secs(360);
/// Skipped flushes add over a second to a trade, so one missed block and a slow quorum do not cause them.
const SKIP_SLOT_COUNT: u64 = 2;
/// The least time between the flushes of a member whose results are late. After 1.5 s, the producers
/// would stop keeping its counterparties at its pace.
const LATE_FLUSH_INTERVAL: Duration = Duration::from_millis(1_200);

pub struct Schedule {
    chain: Arc<Chain>,
    slot: Slot,
    /// How long before the last flush for `slot` the next one is due. `None` while nothing waits.
    slack: Option<Duration>,
    flushed_at: Option<Instant>,
    /// The confirmations that the next block is expected to hold.
    expected_block_size: u32,
    pub crowd: Crowd,
    /// Whether the network has many members, and a block that this client awaits is late.
    is_late: bool,
    /// Whether that block is over `SKIP_SLOT_COUNT` slots later still.
    skips_flushes: bool,
    /// Until then it flushes once per block, whatever the size of the blocks.
    single_flush_until: Option<Instant>,
    /// The latest slot that has had its only flush, or has been skipped.
    closed_slot: Slot,
    /// The slot of the latest flush.
    flushed_slot: Slot,
    random: StdRng,
}

impl Schedule {
    pub fn new(chain: Arc<Chain>, random: &mut impl Rng) -> Self {
        Self {
            chain,
            slot: Slot(0),
            slack: None,
            flushed_at: None,
            expected_block_size: 0,
            crowd: Crowd::default(),
            is_late: false,
            skips_flushes: false,
            single_flush_until: None,
            closed_slot: Slot(0),
            flushed_slot: Slot(0),
            random: StdRng::from_rng(random),
        }
    }

    /// Lowers the expectation by at most half, because a backlog follows the empty block of a stall.
    pub fn record_block_size(&mut self, confirmation_count: u32) {
        self.expected_block_size = confirmation_count.max(self.expected_block_size / 2);
        self.crowd.record_block_size(confirmation_count);
    }

    /// `slot` is the one that the oldest unexecuted batch should have reached.
    pub fn set_awaited_slot(&mut self, now: Now, slot: Option<Slot>) {
        let is_late = |slot| self.crowd.is_late(&self.chain, now, slot);
        self.is_late = slot.is_some_and(is_late);
        self.skips_flushes = slot.is_some_and(|slot| is_late(Slot(slot.0 + SKIP_SLOT_COUNT)));
        self.single_flush_until = match self.is_late {
            true => Some(now.instant + self.random.random_range(SINGLE_FLUSH_HOLDS)),
            false => self.single_flush_until.filter(|&until| now.instant < until),
        };
    }

    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// Returns the time over which the members spread their flushes, if the network is crowded.
    fn find_spread(&self) -> Option<Duration> {
        let block_interval = self.chain.parameters().block_interval();
        let spread = self.crowd.find_spread().filter(|_| block_interval >= MIN_SPLIT_INTERVAL);
        spread.map(|spread| spread.min(block_interval / 4))
    }

    fn flushes_once(&self, router: &Router) -> bool {
        self.find_spread().is_some()
            && (self.single_flush_until.is_some()
                || is_busy_size(self.crowd.get_block_size(), router))
    }

    /// Returns the number of queued trades that are flushed ahead of the schedule.
    pub fn get_flush_size(&self, router: &Router) -> usize {
        match self.flushes_once(router) && !self.skips_flushes {
            true if router.has_distant_producer() => CROWDED_BATCH_CONFIRMATIONS,
            true => LOCAL_CROWDED_BATCH_CONFIRMATIONS,
            false => SMALL_BATCH_CONFIRMATIONS,
        }
    }

    /// Returns the block that a batch that leaves now should reach.
    pub fn get_target(&self, now: Now, router: &Router) -> Target {
        let slot = self.slot.max(now.get_next_slot(&self.chain));
        let time_left = get_slot_time(&self.chain, slot).saturating_sub(now.estimate);
        let exceeds_one_stream = self.expected_block_size > MAX_SINGLE_STREAM_BLOCK_SIZE;
        let (is_busy, is_crowded) = (self.is_busy(router), self.flushes_once(router));
        Target { slot, time_left, is_busy, is_crowded, exceeds_one_stream }
    }

    fn is_busy(&self, router: &Router) -> bool {
        is_busy_size(self.expected_block_size, router) || self.flushes_once(router)
    }

    /// Returns the time until `queued_count` trades must be flushed, if a flush is scheduled.
    pub fn get_delay(&self, now: Now, router: &Router, queued_count: usize) -> Option<Duration> {
        let delay = self.get_spare_time(now, router).saturating_sub(self.slack?);
        // The estimate can move backward when the system clock is set.
        if delay > 2 * self.chain.parameters().block_interval() {
            return Some(Duration::ZERO);
        }
        let allowed_at = self.flushed_at.map_or(now.instant, |at| at + MIN_FLUSH_INTERVAL);
        Some(match queued_count >= self.get_flush_size(router) {
            true => delay.min(allowed_at.saturating_duration_since(now.instant)),
            false => delay,
        })
    }

    /// Schedules a flush unless one is scheduled, and returns whether it is due.
    pub fn take_due_flush(&mut self, now: Now, router: &Router, queued_count: usize) -> bool {
        if self.slack.is_none() {
            self.slack = Some(self.select_slack(now, router));
        }
        if self.get_delay(now, router, queued_count) != Some(Duration::ZERO) {
            return false;
        }
        let is_skipped = self.skips_flushes
            && queued_count < self.get_flush_size(router)
            && self.flushed_at.is_some_and(|at| now.instant < at + LATE_FLUSH_INTERVAL);
        let is_scheduled = Some(self.get_spare_time(now, router)) <= self.slack;
        if is_skipped || is_scheduled && self.flushes_once(router) {
            self.closed_slot = self.slot;
        }
        if is_skipped {
            self.slack = Some(self.select_slack(now, router));
        } else {
            (self.slack, self.flushed_at, self.flushed_slot) = (None, Some(now.instant), self.slot);
        }
        !is_skipped
    }

    /// Notes that the queue has become empty.
    pub fn cancel_flush(&mut self) {
        self.slack = None;
    }

    /// Selects the first slot that a batch can still reach, and returns the slack of the next flush.
    fn select_slack(&mut self, now: Now, router: &Router) -> Duration {
        self.slot = now.get_next_slot(&self.chain);
        while self.get_spare_time(now, router).is_zero() || self.slot == self.closed_slot {
            self.slot = self.slot.next();
        }
        if self.chain.parameters().block_interval() < MIN_SPLIT_INTERVAL {
            return Duration::ZERO;
        }
        let spare_time = self.get_spare_time(now, router);
        let timeout = router.get_lead_time_and_timeout(now.instant, self.slot).1;
        // The early flush can be resent if its recipient is silent. The longer the time since then,
        // the more a late middle flush costs.
        let early = timeout + RESEND_MARGIN;
        let middle = MIDDLE_MARGIN.max(timeout / 4);
        // A member that has flushed for this slot has few trades left, and few members are as active.
        let spread = self.find_spread().filter(|_| self.flushed_slot != self.slot);
        let draw_offset = |spread| self.random.random_range(Duration::ZERO..spread);
        let offset = spread.map(draw_offset).unwrap_or_default();
        if self.flushes_once(router) {
            // The batches for a near primary must still reach the distant validators before the block.
            let margin = match router.has_distant_producer() {
                true => DISTANT_MARGIN + router.get_primary_advantage(self.slot),
                false => MIDDLE_MARGIN,
            };
            return margin.min(self.chain.parameters().block_interval() / 4) + offset;
        }
        let spread_early = early + offset * EARLY_SPREAD_FACTOR;
        let fixed = [spread_early, early, middle]
            .into_iter()
            .find(|&slack| slack < spare_time)
            .unwrap_or_default();
        let busy_slack = spare_time.saturating_sub(self.random.random_range(BUSY_WAITS));
        let steady = match (self.is_busy(router), router.has_distant_producer()) {
            (true, true) => {
                let slack = busy_slack
                    .max(spare_time.mul_f64(self.random.random_range(BUSY_SLACK_FRACTIONS)));
                return if slack > 2 * middle { slack } else { fixed.min(middle) };
            }
            (true, false) => busy_slack,
            (false, true) => spare_time.mul_f64(self.random.random_range(SLACK_FRACTIONS)),
            (false, false) => Duration::ZERO,
        };
        if steady > early + BUSY_WAITS.start { steady } else { fixed }
    }

    /// Returns the time until the last flush for `slot`.
    fn get_spare_time(&self, now: Now, router: &Router) -> Duration {
        let lead_time = router.get_lead_time_and_timeout(now.instant, self.slot).0;
        get_slot_time(&self.chain, self.slot).saturating_sub(now.estimate + lead_time)
    }
}

fn is_busy_size(block_size: u32, router: &Router) -> bool {
    block_size as usize * router.count_validators().max(MIN_VALIDATOR_COUNT) > BUSY_COPY_COUNT
}
