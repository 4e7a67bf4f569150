//! What a validator reports to the producers: its position in each stream, and how large a block it
//! replays in time.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{BlockHeader, Parameters, ProducerIndex};

use crate::collection::Collector;
use crate::context::Context;
use crate::producer::BASE_WINDOW_BYTES;
use crate::store::ChunkStore;
use crate::{Acknowledgement, DataMessage};

/// The smallest limit on a block, in confirmations.
pub const MIN_SIZE_LIMIT: u32 = 200;
/// Progress that is small beside the window is reported after this long, and not every period.
pub(crate) const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(200);
/// An unchanged report is repeated at this interval, for a producer that has missed it.
const REPETITION_INTERVAL: Duration = Duration::from_secs(1);
/// A replay that takes this many budgets may have been interrupted.
const PAUSE_FACTOR: u32 = 5;

pub(crate) struct Acknowledger {
    sent_at: Instant,
    /// The bytes of all streams that have arrived since then, if a report would differ.
    new_bytes: Option<usize>,
    capacity: ReplayCapacity,
    pub collector: Collector,
}

impl Acknowledger {
    pub fn new(parameters: &Parameters) -> Self {
        let capacity = ReplayCapacity { estimate: parameters.base_block_size, recent_overruns: 0 };
        Self {
            sent_at: Instant::default(),
            new_bytes: Some(0),
            capacity,
            collector: Collector::default(),
        }
    }

    pub fn record_progress(&mut self, byte_count: usize) {
        *self.new_bytes.get_or_insert(0) += byte_count;
    }

    pub fn record_replay(&mut self, context: &Context, header: &BlockHeader, duration: Duration) {
        let budget = get_replay_budget(context);
        let replay =
            Replay { size: header.confirmation_count, trade_count: header.trade_count, duration };
        self.capacity.update(context.chain.parameters(), replay, budget);
        self.record_progress(0);
    }

    /// Answers a producer that misses this validator's acknowledgements.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        store: &ChunkStore,
        producer: ProducerIndex,
    ) {
        if self.collector.handle_request(context, producer) {
            let message = DataMessage::Acknowledgement(self.create_acknowledgement(store));
            context.send_message(vec![producer.into()], message);
        }
    }

    pub fn get_deadline(&self, context: &Context) -> Instant {
        let report_at = self.get_report_time(context);
        self.collector.get_deadline().map_or(report_at, |flush_at| flush_at.min(report_at))
    }

    /// The collector's delay is a part of each delay, so producers get a report no later than a direct one.
    fn get_report_time(&self, context: &Context) -> Instant {
        let period = context.get_acknowledgement_period();
        let delay = match self.new_bytes {
            Some(byte_count) if byte_count >= BASE_WINDOW_BYTES / 2 => period,
            Some(_) => MAX_ACKNOWLEDGEMENT_DELAY,
            None => REPETITION_INTERVAL,
        };
        self.sent_at + (delay.max(period) - context.get_collection_delay())
    }

    pub fn send_if_due(&mut self, context: &mut Context, store: &ChunkStore) {
        if context.now() >= self.get_report_time(context) {
            self.sent_at = context.now();
            self.new_bytes = None;
            self.collector.send_acknowledgement(context, self.create_acknowledgement(store));
        }
        self.collector.flush_if_due(context);
    }

    fn create_acknowledgement(&self, store: &ChunkStore) -> Arc<Acknowledgement> {
        let positions = store.streams.iter().map(|(&id, stream)| (id, stream.position)).collect();
        Arc::new(Acknowledgement { positions, replay_capacity: self.capacity.estimate })
    }
}

pub(crate) fn get_replay_budget(context: &Context) -> Duration {
    context.get_slot_budget() * 4 / 5
}

/// Returns how many confirmations execute within `budget`, if `count` take `duration`.
pub(crate) fn scale_to_budget(count: u32, duration: Duration, budget: Duration) -> u32 {
    let scaled = u128::from(count) * budget.as_micros() / duration.as_micros().max(1);
    scaled.try_into().unwrap_or(u32::MAX)
}

struct Replay {
    size: u32,
    /// The trades that have got a result.
    trade_count: u32,
    duration: Duration,
}

/// The size of the block whose replay would fill the budget.
struct ReplayCapacity {
    estimate: u32,
    /// One bit for each of the latest blocks, set if its replay exceeded the budget.
    recent_overruns: u16,
}

impl ReplayCapacity {
    fn update(&mut self, parameters: &Parameters, replay: Replay, budget: Duration) {
        let Replay { size, trade_count, duration } = replay;
        let get_capacity =
            |count| scale_to_budget(count, duration, budget).min(parameters.max_block_size);
        let is_overrun = size > 0 && duration > budget;
        self.recent_overruns = self.recent_overruns << 1 | u16::from(is_overrun);
        // Fixed costs dominate a small block, so one that is in time proves no lack of capacity.
        let is_small = size < self.estimate.min(parameters.base_block_size) / 2;
        // A large block that was expected to fit, and alone takes this long, has met a pause of the machine.
        let is_paused = self.recent_overruns == 1
            && duration > PAUSE_FACTOR * budget
            && (parameters.base_block_size + 1..=self.estimate).contains(&size);
        let min_estimate = match (is_paused, is_small && !is_overrun) {
            (true, _) => self.estimate / 2,
            (_, true) => self.estimate,
            _ => MIN_SIZE_LIMIT,
        };
        // A confirmation that becomes pending costs less than the one that matches it.
        let proven = get_capacity(trade_count.saturating_mul(2));
        // The cost also varies between blocks, so near the capacity the estimate rises at most halfway to
        // twice this block's size.
        let max_estimate = if self.recent_overruns.count_ones() > 1 {
            let halfway = self.estimate.midpoint(proven.min(size.saturating_mul(2)));
            halfway.max(self.estimate + self.estimate / 8)
        } else {
            proven.max(self.estimate.saturating_mul(2))
        };
        self.estimate = get_capacity(size).max(min_estimate).min(max_estimate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimate after each replay of a two-sided `(confirmation_count, duration_ms)`.
    fn list_estimates(replays: &[(u32, u64)]) -> Vec<u32> {
        let mut capacity = ReplayCapacity { estimate: 6_000, recent_overruns: 0 };
        let update = |&(size, duration_ms)| {
            let [duration, budget] = [duration_ms, 400].map(Duration::from_millis);
            let replay = Replay { size, trade_count: size / 2, duration };
            capacity.update(&Parameters::default(), replay, budget);
            capacity.estimate
        };
        replays.iter().map(update).collect()
    }

    #[test]
    fn small_block_raises_the_estimate_and_lowers_it_only_by_an_overrun() {
        assert_eq!(
            list_estimates(&[(100, 1), (10, 5), (0, 900), (600, 800)]),
            [40_000, 40_000, 40_000, 300]
        );
    }

    #[test]
    fn estimate_recovers_at_once_from_one_overrun_and_by_at_most_half_from_two() {
        let replays = [(6_000, 600), (4_000, 40), (40_000, 800), (20_000, 40), (9_000, 9)];
        assert_eq!(list_estimates(&replays), [4_000, 40_000, 20_000, 30_000, 33_750]);
    }

    #[test]
    fn pause_during_a_replay_halves_the_estimate_unless_it_repeats() {
        let replays = [(100_000, 200), (200_000, 4_000), (100_000, 4_000)];
        assert_eq!(list_estimates(&replays), [200_000, 100_000, 10_000]);
    }

    #[test]
    fn block_that_settles_little_at_most_doubles_the_estimate() {
        let mut capacity = ReplayCapacity { estimate: 6_000, recent_overruns: 0 };
        let replay = Replay { size: 6_000, trade_count: 100, duration: Duration::from_millis(10) };
        capacity.update(&Parameters::default(), replay, Duration::from_millis(400));
        assert_eq!(capacity.estimate, 12_000);
    }

    #[test]
    fn one_full_block_sets_the_estimate_to_what_is_replayed_within_the_budget() {
        for size in [3_000, 100_000] {
            assert_eq!(list_estimates(&[(size, (size / 5).into())]), [2_000]);
        }
    }

    #[test]
    fn small_block_raises_the_estimate_no_further_than_it_proves() {
        assert_eq!(list_estimates(&[(400, 100), (400, 20)]), [6_000, 8_000]);
    }

    #[test]
    fn estimate_grows_freely_again_16_blocks_after_an_overrun() {
        let replays = [&[(6_000, 800), (3_000, 1_000)], &[(1_200, 400); 14][..], &[(1_200, 40)]];
        assert_eq!(list_estimates(&replays.concat())[15..], [1_200, 12_000]);
    }

    #[test]
    fn estimate_stays_between_the_minimum_and_max_block_size() {
        let expected = [MIN_SIZE_LIMIT, Parameters::default().max_block_size];
        assert_eq!(list_estimates(&[(300, 60_000), (u32::MAX, 0)]), expected);
    }
}
