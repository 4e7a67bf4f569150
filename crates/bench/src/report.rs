//! What a run measured, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use hinterland_types::{Height, Name, Timestamp};
use serde::{Deserialize, Serialize};

use crate::StageReport;

/// Percentiles in milliseconds. `None` is infinitely slow, or means that there is no sample.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p90: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

/// The samples behind `latency_ms`, from which reports are merged.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// Each latency in microseconds with its number of trades.
    pub counts: Vec<(u64, u64)>,
    pub infinite_count: u64,
}

/// The state of a run in progress.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct Progress {
    pub elapsed: Duration,
    /// The number of trades in the whole workload.
    pub trade_count: u64,
    pub submitted_count: u64,
    /// The number of trades with a verified result.
    pub completed_count: u64,
    pub settled_count: u64,
    /// The greatest height of a result.
    pub height: Height,
    /// The latency of the trades that have a result so far.
    pub latency_ms: Percentiles,
}

/// The trades that were scheduled in one second of the run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SecondReport {
    pub offset_s: u64,
    pub trade_count: u64,
    pub missing_count: u64,
    pub latency_ms: Percentiles,
}

/// The final blocks of the run, from verified headers.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct BlockReport {
    pub block_count: u64,
    /// The number of slots between those blocks that have no block.
    pub missed_slot_count: u64,
    /// The number of blocks from another producer than their slot's primary.
    pub backup_block_count: u64,
    /// The greatest difference between the timestamps of two consecutive blocks.
    pub longest_slot_gap_ms: u64,
    /// The longest time in which no client verified a new final block.
    pub longest_gap_ms: u64,
}

#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The participants that bought or sold.
    pub parties: Vec<Name>,
    pub started_unix_ms: Timestamp,
    pub last_receipt_unix_ms: Timestamp,
    /// The number of rows in the workload, resubmissions included.
    pub trade_count: u64,
    /// The number of rows whose result is `settled`, resubmissions included.
    pub settled_count: u64,
    /// The number of those that were scheduled after the warm-up.
    pub measured_settled_count: u64,
    pub missing_count: u64,
    /// The number of the clients' batches that blocks have executed, each with one signature.
    #[serde(default)]
    pub batch_count: u64,
    pub result_counts: BTreeMap<String, u64>,
    /// Settled trades per second, from the end of the warm-up to the last receipt.
    pub trades_per_s: f64,
    pub warm_up_s: f64,
    pub latency_ms: Percentiles,
    pub seal_to_final_ms: Percentiles,
    pub mean_stage_ms: StageReport,
    #[serde(flatten)]
    pub blocks: BlockReport,
    /// The number of standalone receipts that were verified again from the genesis file alone.
    pub sampled_receipt_count: u64,
    /// The number of accounts whose proven final balance is the expected one.
    pub checked_account_count: u64,
    /// The checks that failed. The run has passed if there is none.
    pub failures: Vec<String>,
    pub seconds: Vec<SecondReport>,
    pub latency_histogram: LatencyHistogram,
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p90, p99, max] = [self.p50, self.p90, self.p99, self.max]
            .map(|value| value.map_or("none".to_owned(), |value| format!("{value:.1} ms")));
        write!(formatter, "p50 {p50}, p90 {p90}, p99 {p99}, max {max}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BlockReport {
            block_count, missed_slot_count, backup_block_count, longest_gap_ms, ..
        } = self.blocks;
        write!(formatter, "Trades         {} scheduled", self.trade_count)?;
        for (result, count) in &self.result_counts {
            write!(formatter, ", {count} {result}")?;
        }
        writeln!(formatter, ", {} missing", self.missing_count)?;
        writeln!(formatter, "Throughput     {:.0} settled trades/s", self.trades_per_s)?;
        writeln!(formatter, "Latency        {}", self.latency_ms)?;
        writeln!(formatter, "Seal to final  {}", self.seal_to_final_ms)?;
        writeln!(formatter, "Mean stages    {}", self.mean_stage_ms)?;
        writeln!(
            formatter,
            "Blocks         {block_count} final, {backup_block_count} from a backup, \
             {missed_slot_count} missed slots, longest gap {longest_gap_ms} ms"
        )?;
        write!(
            formatter,
            "Verified       {} results, {} standalone receipts, {} balances",
            self.trade_count - self.missing_count,
            self.sampled_receipt_count,
            self.checked_account_count
        )?;
        self.failures.iter().try_for_each(|failure| write!(formatter, "\nFAILED         {failure}"))
    }
}
