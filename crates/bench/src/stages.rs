//! Attributes latency to the stages of the critical path.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use hinterland_api_types::TimingRecord;
use hinterland_types::{Height, Timestamp};
use serde::{Deserialize, Serialize};

use crate::node_times::NodeTimes;

/// The mean time of a trade in each stage, in milliseconds. Their sum is the mean latency of the
/// trades in the blocks whose producers reported timings.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    /// From the scheduled time until the client first sends the batch.
    pub client_queue: f64,
    /// Until a producer accepts the batch, including resends.
    pub ingress: f64,
    /// Until the block is sealed.
    pub slot_wait: f64,
    /// The producer's execution.
    pub build: f64,
    /// From the end of the build until the producer sees the proposal, less `replay`. It is 0 for
    /// a block that was proposed ahead, whose manifest travels within `votes`.
    pub dissemination: f64,
    /// One replay on a validator.
    pub replay: f64,
    /// A validator's sync before each of its votes.
    pub fsync: f64,
    /// The rest of the voting rounds: their messages, signatures and certificate verifications.
    pub votes: f64,
    /// The leader's aggregation and verification of each round's votes.
    pub aggregation: f64,
    /// Finalization and fsync on the producer.
    pub publication: f64,
    /// The feed, and the client's verification.
    pub receipt: f64,
}

const ROUND_COUNT: f64 = 2.0;

/// The mean of two times that are offsets from the start of the run.
#[derive(Debug, Default, Clone, Copy)]
struct MeanTimes {
    count: u32,
    sums: [Duration; 2],
}

impl MeanTimes {
    fn add_times(&mut self, times: [Duration; 2], count: u32) {
        self.count += count;
        self.sums = [0, 1].map(|index| self.sums[index] + times[index] * count);
    }

    fn compute_means_ms(&self) -> [f64; 2] {
        self.sums.map(|sum| (sum / self.count).as_secs_f64() * 1e3)
    }
}

#[derive(Debug, Default)]
pub(crate) struct TradeTimes {
    /// When the trades with a result in each block were scheduled, and had their receipts.
    trades: BTreeMap<Height, MeanTimes>,
    /// When the confirmations that each block executed were sent, and accepted.
    confirmations: BTreeMap<Height, MeanTimes>,
}

impl TradeTimes {
    pub fn add_trade(&mut self, height: Height, scheduled: Duration, receipt: Duration) {
        self.trades.entry(height).or_default().add_times([scheduled, receipt], 1);
    }

    pub fn add_batch(&mut self, height: Height, size: u32, sent: Duration, accepted: Duration) {
        self.confirmations.entry(height).or_default().add_times([sent, accepted], size);
    }

    /// `slot_wait` and `receipt` compare the producer's clock with this machine's.
    pub fn attribute_latency(
        &self,
        start: Timestamp,
        records: &[TimingRecord],
        node_times: NodeTimes,
    ) -> StageReport {
        let mut sums = [0.0; 8];
        let mut trade_count = 0.0;
        for TimingRecord { height, timing, .. } in records {
            let blocks = self.trades.get(height).zip(self.confirmations.get(height));
            let Some((trades, confirmations)) = blocks else { continue };
            let from_unix_us = |unix_us: u64| unix_us as f64 / 1e3 - start.0 as f64;
            let [scheduled, receipt] = trades.compute_means_ms();
            let [sent, accepted] = confirmations.compute_means_ms();
            let times_ms = [
                scheduled,
                sent,
                accepted,
                from_unix_us(timing.sealed_unix_us),
                from_unix_us(timing.built_unix_us),
                from_unix_us(timing.proposed_unix_us),
                from_unix_us(timing.finalized_unix_us),
                from_unix_us(timing.published_unix_us),
                receipt,
            ];
            for (sum, [begin, end]) in sums.iter_mut().zip(times_ms.array_windows()) {
                *sum += (end - begin) * f64::from(trades.count);
            }
            trade_count += f64::from(trades.count);
        }
        let [client_queue, ingress, slot_wait, build, proposal, rounds, publication, receipt] =
            sums.map(|sum| sum / f64::max(trade_count, 1.0));
        // A block that was proposed ahead is replayed within its first round.
        let replay = node_times.replay_ms.min(proposal + rounds);
        let dissemination = (proposal - replay).max(0.0);
        let rounds = proposal + rounds - dissemination - replay;
        let aggregation = (ROUND_COUNT * node_times.aggregation_ms).min(rounds);
        let fsync = (ROUND_COUNT * node_times.fsync_ms).min(rounds - aggregation);
        StageReport {
            client_queue,
            ingress,
            slot_wait,
            build,
            dissemination,
            replay,
            fsync,
            votes: rounds - aggregation - fsync,
            aggregation,
            publication,
            receipt,
        }
    }
}

impl fmt::Display for StageReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stages = [
            ("client queue", self.client_queue),
            ("ingress", self.ingress),
            ("slot wait", self.slot_wait),
            ("build", self.build),
            ("dissemination", self.dissemination),
            ("replay", self.replay),
            ("fsync", self.fsync),
            ("votes", self.votes),
            ("aggregation", self.aggregation),
            ("publication", self.publication),
            ("receipt", self.receipt),
        ];
        let stages = stages.map(|(name, time_ms)| format!("{name} {time_ms:.1}"));
        write!(formatter, "{} ms", stages.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use hinterland_api_types::BlockTiming;

    use super::*;

    #[test]
    fn stages_add_up_to_the_mean_latency() {
        let mut times = TradeTimes::default();
        for (scheduled_ms, receipt_ms) in [(100, 530), (300, 534)] {
            let [scheduled, receipt] = [scheduled_ms, receipt_ms].map(Duration::from_millis);
            times.add_trade(Height(1), scheduled, receipt);
        }
        for (size, sent_ms, accepted_ms) in [(3, 400, 402), (1, 480, 486)] {
            let [sent, accepted] = [sent_ms, accepted_ms].map(Duration::from_millis);
            times.add_batch(Height(1), size, sent, accepted);
        }
        let timing = BlockTiming {
            sealed_unix_us: 1_500_000,
            built_unix_us: 1_501_000,
            proposed_unix_us: 1_503_000,
            certified_unix_us: 1_513_000,
            finalized_unix_us: 1_521_000,
            published_unix_us: 1_524_000,
        };
        let record = TimingRecord { height: Height(1), trade_count: 2, timing };
        let node_times = NodeTimes { replay_ms: 1.5, fsync_ms: 2.0, aggregation_ms: 3.0 };
        assert_eq!(
            times.attribute_latency(Timestamp(1_000), &[record], node_times).to_string(),
            "client queue 220.0, ingress 3.0, slot wait 77.0, build 1.0, dissemination 0.5, \
             replay 1.5, fsync 4.0, votes 8.0, aggregation 6.0, publication 3.0, receipt 8.0 ms"
        );

        let timing = BlockTiming { proposed_unix_us: timing.built_unix_us, ..timing };
        let ahead = times.attribute_latency(
            Timestamp(1_000),
            &[TimingRecord { timing, ..record }],
            node_times,
        );
        assert_eq!([ahead.dissemination, ahead.replay, ahead.votes], [0.0, 1.5, 8.5]);
    }
}
