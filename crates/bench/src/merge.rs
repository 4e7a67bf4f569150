//! Combines the reports of runs that loaded one chain at the same time.

use std::collections::BTreeMap;

use hinterland_types::Name;

use crate::latency::Distribution;
use crate::{Percentiles, Report, SecondReport};

#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    #[error("{party} is a party in two reports; each run needs its own --shard")]
    SharedParty { party: Name },
    #[error("the runs start {difference_ms} ms apart; at most {MAX_START_DIFFERENCE_MS} is valid")]
    DifferentStarts { difference_ms: u64 },
    #[error("a report has warm_up_s {actual}; the first has {expected}")]
    DifferentWarmUps { actual: f64, expected: f64 },
}

const MAX_START_DIFFERENCE_MS: u64 = 1000;

impl Report {
    /// Adds `other`. Counts, throughput and overall latency are those of all trades. The per-second
    /// latencies and the block figures, which every run observes, are the worse of the two.
    pub fn merge_report(mut self, other: Self) -> Result<Self, MergeError> {
        self.check_compatibility(&other)?;
        self.started_unix_ms = self.started_unix_ms.min(other.started_unix_ms);
        self.last_receipt_unix_ms = self.last_receipt_unix_ms.max(other.last_receipt_unix_ms);
        self.parties.extend(other.parties);
        self.trade_count += other.trade_count;
        self.settled_count += other.settled_count;
        self.measured_settled_count += other.measured_settled_count;
        self.missing_count += other.missing_count;
        self.batch_count += other.batch_count;
        self.sampled_receipt_count += other.sampled_receipt_count;
        self.checked_account_count += other.checked_account_count;
        self.failures.extend(other.failures);
        for (result, count) in other.result_counts {
            *self.result_counts.entry(result).or_default() += count;
        }
        let measured_time = self.last_receipt_unix_ms.duration_since(self.started_unix_ms);
        let measured_s = (measured_time.as_secs_f64() - self.warm_up_s).max(f64::MIN_POSITIVE);
        self.trades_per_s = self.measured_settled_count as f64 / measured_s;

        let mut latencies = Distribution::default();
        latencies.add_histogram(&self.latency_histogram);
        latencies.add_histogram(&other.latency_histogram);
        self.latency_ms = latencies.compute_percentiles();
        self.latency_histogram = latencies.to_histogram();
        self.seconds = merge_seconds(self.seconds.into_iter().chain(other.seconds));

        self.seal_to_final_ms = select_worse(self.seal_to_final_ms, other.seal_to_final_ms);
        let blocks = &mut self.blocks;
        let other = other.blocks;
        for (value, other_value) in [
            (&mut blocks.block_count, other.block_count),
            (&mut blocks.missed_slot_count, other.missed_slot_count),
            (&mut blocks.backup_block_count, other.backup_block_count),
            (&mut blocks.longest_slot_gap_ms, other.longest_slot_gap_ms),
            (&mut blocks.longest_gap_ms, other.longest_gap_ms),
        ] {
            *value = other_value.max(*value);
        }
        Ok(self)
    }

    fn check_compatibility(&self, other: &Self) -> Result<(), MergeError> {
        if let Some(&party) = other.parties.iter().find(|party| self.parties.contains(party)) {
            return Err(MergeError::SharedParty { party });
        }
        let difference_ms = self.started_unix_ms.0.abs_diff(other.started_unix_ms.0);
        if difference_ms > MAX_START_DIFFERENCE_MS {
            return Err(MergeError::DifferentStarts { difference_ms });
        }
        let actual = other.warm_up_s;
        let expected = self.warm_up_s;
        if actual != expected {
            return Err(MergeError::DifferentWarmUps { actual, expected });
        }
        Ok(())
    }
}

fn merge_seconds(seconds: impl Iterator<Item = SecondReport>) -> Vec<SecondReport> {
    let mut merged = BTreeMap::<u64, SecondReport>::new();
    for mut second in seconds {
        if let Some(other) = merged.get(&second.offset_s) {
            second.trade_count += other.trade_count;
            second.missing_count += other.missing_count;
            second.latency_ms = select_worse(second.latency_ms, other.latency_ms);
        }
        merged.insert(second.offset_s, second);
    }
    merged.into_values().collect()
}

/// Returns an upper bound on each percentile of the union of two sets of samples.
fn select_worse(first: Percentiles, second: Percentiles) -> Percentiles {
    let select = |first: Option<f64>, second: Option<f64>| Some(first?.max(second?));
    Percentiles {
        p50: select(first.p50, second.p50),
        p90: select(first.p90, second.p90),
        p99: select(first.p99, second.p99),
        max: select(first.max, second.max),
    }
}
