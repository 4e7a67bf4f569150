//! A token bucket that can be overdrawn, since the cost of work is known only afterwards.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::config::Rate;

/// A greater overdraft is forgiven, so a client is served again soon after its load ends.
const MAX_OVERDRAFT: Duration = Duration::from_secs(5);

pub struct TokenBucket {
    rate: Rate,
    /// When the bucket will be full again.
    full_at: Mutex<Instant>,
    /// Orders the waiting tasks first-in, first-out.
    queue: tokio::sync::Mutex<()>,
}

impl TokenBucket {
    pub fn new(rate: Rate) -> Self {
        Self { rate, full_at: Mutex::new(Instant::now()), queue: Default::default() }
    }

    fn compute_refill_time(&self, amount: u64) -> Duration {
        Duration::from_secs_f64(amount as f64 / self.rate.per_second as f64)
    }

    pub fn charge_amount(&self, amount: u64) {
        let now = Instant::now();
        let mut full_at = self.full_at.lock();
        let latest = now + self.compute_refill_time(self.rate.burst) + MAX_OVERDRAFT;
        *full_at = latest.min(now.max(*full_at) + self.compute_refill_time(amount));
    }

    /// Returns the time until the bucket holds `amount`, or `None` if it does now.
    pub fn get_delay(&self, amount: u64) -> Option<Duration> {
        let until_full = self.full_at.lock().saturating_duration_since(Instant::now());
        let tolerance = self.compute_refill_time(self.rate.burst.saturating_sub(amount));
        (until_full > tolerance).then(|| until_full - tolerance)
    }

    pub fn is_full(&self) -> bool {
        *self.full_at.lock() <= Instant::now()
    }

    /// Waits until the bucket is not overdrawn.
    pub async fn wait_for_balance(&self) {
        let _position = self.queue.lock().await;
        self.wait_for_refill().await;
    }

    /// Also lets the runtime's other tasks run, so that many waiting tasks do not run back to back.
    pub async fn yield_and_wait_for_balance(&self) {
        let _position = self.queue.lock().await;
        tokio::task::yield_now().await;
        self.wait_for_refill().await;
    }

    async fn wait_for_refill(&self) {
        while let Some(delay) = self.get_delay(0) {
            tokio::time::sleep(delay).await;
        }
    }
}
