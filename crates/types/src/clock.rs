//! Time as the state machines without I/O receive it from their driver.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};
use std::time::Duration;

use crate::Timestamp;

/// A reading of the driver's monotonic clock, as the time since an arbitrary origin.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub Duration);

impl Instant {
    pub fn duration_since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration))
    }
}

/// The current time. Slots follow `wall`, which may jump. Timeouts follow `monotonic`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Time {
    pub wall: Timestamp,
    pub monotonic: Instant,
}

/// The generic cell rate algorithm, with one budget per key. Each operation costs a duration.
pub struct RateLimiter<K> {
    /// When the operations of each key are paid for.
    idle_times: BTreeMap<K, Instant>,
}

impl<K> Default for RateLimiter<K> {
    fn default() -> Self {
        Self { idle_times: BTreeMap::new() }
    }
}

impl<K: Ord> RateLimiter<K> {
    /// Charges `cost` to `key`, unless its earlier operations are more than `max_burst` ahead of
    /// `now`. The error is the time from which they no longer are.
    pub fn try_acquire(
        &mut self,
        now: Instant,
        key: K,
        cost: Duration,
        max_burst: Duration,
    ) -> Result<(), Instant> {
        self.idle_times.retain(|_, idle_at| *idle_at > now);
        let idle_at = self.idle_times.entry(key).or_insert(now);
        if *idle_at > now + max_burst {
            return Err(*idle_at - max_burst);
        }
        *idle_at = *idle_at + cost;
        Ok(())
    }
}
