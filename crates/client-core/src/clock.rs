//! The chain's time, from the system clock and the timestamps of verified blocks.

use std::time::{Duration, Instant};

use hinterland_types::{Chain, Slot, Timestamp};

/// A system clock that is further than this and a block interval ahead of every verified block is
/// not used.
const MAX_FINALITY_DELAY: Duration = Duration::from_secs(2);
/// The assumed time from a slot's start to finality, when the system clock is not used. Too large
/// a value makes a flush early, whereas too small a value makes it miss its slot.
const ASSUMED_FINALITY_DELAY: Duration = Duration::from_millis(150);
/// The monotonic clock is assumed to gain less than one part in this number.
const DRIFT_DIVISOR: u32 = 1_000;

/// One reading of the clocks. The durations count from the Unix epoch.
#[derive(Debug, Clone, Copy)]
pub struct Now {
    pub instant: Instant,
    /// The best estimate of the chain's time. Only latency depends on it.
    pub estimate: Duration,
    /// A time that the chain has reached, whatever the system clock says. Expiry depends on it.
    pub lower_bound: Duration,
    /// Whether the system clock is implausibly far ahead of `lower_bound`: it is wrong, or the
    /// verified blocks are old.
    pub is_system_time_ahead: bool,
}

impl Now {
    pub fn get_next_slot(&self, chain: &Chain) -> Slot {
        chain.get_slot_at(Timestamp(0) + self.estimate).next()
    }
}

/// Returns the start of `slot`, counted from the Unix epoch.
pub fn get_slot_time(chain: &Chain, slot: Slot) -> Duration {
    Duration::from_millis(chain.get_slot_start(slot).0)
}

#[derive(Debug, Default)]
pub struct ChainClock {
    /// The block that gives the greatest lower bound: when it was verified, and its timestamp.
    reference: Option<(Instant, Duration)>,
    /// The latest block can be this old when a client starts.
    block_interval: Duration,
}

impl ChainClock {
    pub fn new(block_interval: Duration) -> Self {
        Self { reference: None, block_interval }
    }

    /// Records that a block with the timestamp `slot_time` was final at `instant`.
    pub fn observe_block(&mut self, instant: Instant, slot_time: Duration) {
        if self.get_lower_bound(instant).is_none_or(|bound| slot_time > bound) {
            self.reference = Some((instant, slot_time));
        }
    }

    /// `system_time` counts from the Unix epoch.
    pub fn read_at(&self, instant: Instant, system_time: Duration) -> Now {
        let lower_bound = self.get_lower_bound(instant).unwrap_or(system_time);
        let max_lag = MAX_FINALITY_DELAY + self.block_interval;
        let is_plausible = (lower_bound..lower_bound + max_lag).contains(&system_time);
        let estimate =
            if is_plausible { system_time } else { lower_bound + ASSUMED_FINALITY_DELAY };
        Now {
            instant,
            estimate,
            lower_bound,
            is_system_time_ahead: system_time >= lower_bound + max_lag,
        }
    }

    fn get_lower_bound(&self, instant: Instant) -> Option<Duration> {
        let (verified_at, slot_time) = self.reference?;
        let elapsed = instant.saturating_duration_since(verified_at);
        Some(slot_time + elapsed - elapsed / DRIFT_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_TIME: Duration = Duration::from_secs(1_000_000);

    #[test]
    fn uses_the_system_clock_only_if_it_agrees_with_the_blocks() {
        let mut clock = ChainClock::default();
        let instant = Instant::now();
        clock.observe_block(instant, BLOCK_TIME);
        let accurate = BLOCK_TIME + Duration::from_millis(40);
        assert_eq!(clock.read_at(instant, accurate).estimate, accurate);
        for system_time in [BLOCK_TIME / 2, BLOCK_TIME * 2] {
            let now = clock.read_at(instant, system_time);
            assert_eq!(now.estimate, BLOCK_TIME + ASSUMED_FINALITY_DELAY);
            assert_eq!(now.lower_bound, BLOCK_TIME);
        }
    }

    #[test]
    fn uses_the_system_clock_if_the_first_block_is_almost_an_interval_old() {
        let mut clock = ChainClock::new(Duration::from_secs(60));
        let (instant, system_time) = (Instant::now(), BLOCK_TIME + Duration::from_secs(59));
        clock.observe_block(instant, BLOCK_TIME);
        assert_eq!(clock.read_at(instant, system_time).estimate, system_time);
    }

    #[test]
    fn an_old_block_does_not_lower_the_bound() {
        let mut clock = ChainClock::default();
        let instant = Instant::now();
        clock.observe_block(instant, BLOCK_TIME);
        clock.observe_block(instant, BLOCK_TIME / 2);
        assert_eq!(clock.read_at(instant, BLOCK_TIME).lower_bound, BLOCK_TIME);
    }
}
