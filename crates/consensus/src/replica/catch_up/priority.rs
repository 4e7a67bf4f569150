//! Decides which write sets are applied at low priority.

use std::time::Duration;

use crate::Instant;

/// A node applies at least this many blocks per block interval, however busy its machine is.
const MIN_BLOCKS_PER_INTERVAL: u32 = 3;
/// A longer delay is probably a pause of the process.
const MAX_DEBT: Duration = Duration::from_secs(5);

/// A thread at low priority may starve, so the following blocks make up for its delay at normal priority.
#[derive(Default)]
pub struct ApplyPriority {
    /// When the running task started.
    started_at: Option<Instant>,
    /// How much longer the latest blocks have taken than `MIN_BLOCKS_PER_INTERVAL` allows.
    debt: Duration,
}

impl ApplyPriority {
    /// Returns whether the block may be applied in the background.
    pub fn start_block(&mut self, now: Instant) -> bool {
        self.started_at = Some(now);
        self.debt.is_zero()
    }

    pub fn finish_block(&mut self, now: Instant, block_interval: Duration) {
        self.debt = self.compute_debt(now, block_interval);
        self.started_at = None;
    }

    /// Returns whether the debt, with the running task, exceeds `block_interval`. The processor then limits
    /// the node, and not its link or its peers.
    pub fn is_overloaded(&self, now: Instant, block_interval: Duration) -> bool {
        self.debt.max(self.compute_debt(now, block_interval)) > block_interval
    }

    fn compute_debt(&self, now: Instant, block_interval: Duration) -> Duration {
        let elapsed = self.started_at.map_or(Duration::ZERO, |at| now.duration_since(at));
        (self.debt + elapsed).saturating_sub(block_interval / MIN_BLOCKS_PER_INTERVAL).min(MAX_DEBT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_after_a_starved_one_have_normal_priority_until_the_rate_is_restored() {
        let (mut priority, mut now) = (ApplyPriority::default(), Instant::default());
        let are_background = [10, 700, 10, 10, 10, 10].map(|duration_ms| {
            let is_background = priority.start_block(now);
            now = now + Duration::from_millis(duration_ms);
            priority.finish_block(now, Duration::from_millis(600));
            is_background
        });
        assert_eq!(are_background, [true, true, false, false, false, true]);
    }
}
