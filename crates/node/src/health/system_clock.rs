//! The system clock without its unconfirmed steps forward.
//!
//! A final block's time never goes back. So a step of all clocks would expire trades early, and its
//! correction would halt the chain for as long as the step. See `journal/protocol/clock-steps.md`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};

use hinterland_types::Timestamp;
use rustix::time::{ClockId, clock_gettime};

use super::clock::convert_timestamp;

/// A step up to this size is followed. Its correction then stalls the chain for less than 5 s.
const MAX_STEP_MS: i64 = 2_000;

/// It never steps, and counts the time in which the machine is suspended.
#[cfg(target_os = "linux")]
const UPTIME_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME_CLOCK: ClockId = ClockId::Monotonic;

/// It outlives a restart within the process.
pub(crate) static SYSTEM_CLOCK: LazyLock<SystemClock> =
    LazyLock::new(|| SystemClock::new(Reading::read_clocks()));

#[derive(Debug, Clone, Copy)]
struct Reading {
    system_ms: i64,
    uptime_ms: i64,
}

fn read_uptime_ms() -> i64 {
    let uptime = clock_gettime(UPTIME_CLOCK);
    uptime.tv_sec * 1_000 + uptime.tv_nsec / 1_000_000
}

impl Reading {
    /// A pause between the two clocks would look like a step, so such a reading is repeated.
    fn read_clocks() -> Self {
        loop {
            let (uptime_ms, system_time) = (read_uptime_ms(), Timestamp::now());
            if read_uptime_ms() - uptime_ms < MAX_STEP_MS / 20 {
                return Self { system_ms: convert_timestamp(system_time), uptime_ms };
            }
        }
    }
}

pub(crate) struct SystemClock {
    /// The system clock less the uptime, when that clock was last confirmed. A step back leaves it
    /// unchanged, so that the clock may return.
    boot_time_ms: AtomicI64,
}

impl SystemClock {
    fn new(reading: Reading) -> Self {
        Self { boot_time_ms: AtomicI64::new(reading.system_ms - reading.uptime_ms) }
    }

    pub fn read_time(&self) -> Timestamp {
        Timestamp(self.get_time_ms(Reading::read_clocks()).max(0) as u64)
    }

    /// Returns whether the system clock is ahead of [`Self::read_time`].
    pub(super) fn is_stepped(&self) -> bool {
        self.find_step_ms(Reading::read_clocks()).is_some()
    }

    /// Follows the system clock from its current time on.
    pub fn confirm_time(&self) {
        self.confirm_reading(Reading::read_clocks());
    }

    /// Confirms the system clock if it agrees with the time of the latest final block. A step forward
    /// may also agree with `reached_ms`, the time of f + 1 validators, which leave out their own steps.
    pub(super) fn compare_times(&self, block_time: Timestamp, reached_ms: Option<i64>) {
        self.compare_reading(Reading::read_clocks(), convert_timestamp(block_time), reached_ms);
    }

    fn compare_reading(&self, reading: Reading, block_ms: i64, reached_ms: Option<i64>) {
        let is_near = |time_ms: i64| (reading.system_ms - time_ms).abs() <= MAX_STEP_MS;
        if is_near(block_ms)
            || (self.find_step_ms(reading).is_some() && reached_ms.is_some_and(is_near))
        {
            self.confirm_reading(reading);
        }
    }

    fn confirm_reading(&self, reading: Reading) {
        if let Some(step_ms) = self.find_step_ms(reading) {
            tracing::warn!(step_ms, "following a confirmed step of the system clock");
        }
        self.boot_time_ms.store(reading.system_ms - reading.uptime_ms, Ordering::Relaxed);
    }

    fn find_step_ms(&self, Reading { system_ms, uptime_ms }: Reading) -> Option<i64> {
        let step_ms = system_ms - uptime_ms - self.boot_time_ms.load(Ordering::Relaxed);
        (step_ms > MAX_STEP_MS).then_some(step_ms)
    }

    fn get_time_ms(&self, reading: Reading) -> i64 {
        reading.system_ms - self.find_step_ms(reading).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The true time.
    const NOW_MS: i64 = 1 << 40;
    const HOUR_MS: i64 = 3_600_000;

    fn create_reading(error_ms: i64) -> Reading {
        Reading { system_ms: NOW_MS + error_ms, uptime_ms: 1_000 }
    }

    /// The clock starts with the first of `errors_ms`, and steps to each other one. Returns the last error
    /// of its time, on a chain whose latest block and validators have `block_error_ms` and `reached_error_ms`.
    fn compute_error_ms(errors_ms: &[i64], block_error_ms: i64, reached_error_ms: i64) -> i64 {
        let clock = SystemClock::new(create_reading(errors_ms[0]));
        let times_ms = errors_ms.iter().copied().map(create_reading).map(|reading| {
            clock.compare_reading(
                reading,
                NOW_MS + block_error_ms,
                Some(NOW_MS + reached_error_ms),
            );
            clock.get_time_ms(reading)
        });
        times_ms.collect::<Vec<_>>().last().unwrap() - NOW_MS
    }

    #[test]
    fn only_a_large_step_forward_is_left_out() {
        for error_ms in [-HOUR_MS, MAX_STEP_MS] {
            assert_eq!(compute_error_ms(&[0, error_ms], 0, 0), error_ms);
        }
        for error_ms in [MAX_STEP_MS + 1, 72 * HOUR_MS] {
            assert_eq!(compute_error_ms(&[0, error_ms], 0, 0), 0);
        }
    }

    #[test]
    fn clocks_that_were_all_set_back_may_return() {
        assert_eq!(compute_error_ms(&[0, -HOUR_MS, 0], -10_000, -HOUR_MS), 0);
    }

    #[test]
    fn a_slow_clock_is_corrected_if_the_chain_or_enough_validators_agree() {
        assert_eq!(compute_error_ms(&[-HOUR_MS, 0], -500, -HOUR_MS), 0);
        assert_eq!(compute_error_ms(&[-HOUR_MS, 0], -60_000, 0), 0);
        assert_eq!(compute_error_ms(&[-HOUR_MS, 0], -HOUR_MS, -HOUR_MS), -HOUR_MS);
    }

    #[test]
    fn a_corrected_clock_does_not_follow_its_earlier_error() {
        assert_eq!(compute_error_ms(&[HOUR_MS, 0, HOUR_MS], -500, 0), 0);
    }
}
