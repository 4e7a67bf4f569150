//! Limits the rate of the work that a peer can cause with valid messages.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Instant;
use crate::context::Context;

/// The generic cell rate algorithm, with one budget per key. Each operation costs a duration, and
/// a key may be `max_block_age` ahead of the clock.
pub(crate) struct RateLimiter<K> {
    /// When the operations of each key are paid for.
    idle_times: BTreeMap<K, Instant>,
}

impl<K: Ord> RateLimiter<K> {
    pub fn new() -> Self {
        Self { idle_times: BTreeMap::new() }
    }

    /// Charges `cost` to `key` and returns true, unless its budget is exhausted. Then the node wakes
    /// up when there is budget again.
    pub fn try_acquire(&mut self, context: &mut Context, key: K, cost: Duration) -> bool {
        let now = context.now.monotonic;
        self.idle_times.retain(|_, idle_at| *idle_at > now);
        let idle_at = self.idle_times.entry(key).or_insert(now);
        let is_allowed = context.has_passed(*idle_at - context.timing.max_block_age);
        if is_allowed {
            *idle_at = *idle_at + cost;
        }
        is_allowed
    }
}
