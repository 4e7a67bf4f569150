//! Observes the chain during a run: its verified headers and the producers' own timings. Both are
//! read as the run proceeds, because blocks may be pruned and producers killed before its end.

use std::time::{Duration, Instant};

use hinterland_api_types::TimingRecord;
use hinterland_client::ChainReader;
use hinterland_types::{BlockHeader, Chain, Height, NodeId, Role, Slot, Timestamp};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::latency::Distribution;
use crate::node_times::{MetricsSnapshot, NodeTimes};
use crate::{BlockReport, Percentiles};

const HEIGHT_POLL_INTERVAL: Duration = Duration::from_millis(5);
const HEADER_POLL_INTERVAL: Duration = Duration::from_millis(250);
const TIMINGS_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a paused producer can delay the report.
const TIMINGS_TIMEOUT: Duration = Duration::from_secs(1);
/// How long reading the last headers may take after the run.
const HEADER_DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct Monitor {
    /// The readers of the clients. Their verified heights rise with their feeds.
    pub client_readers: Vec<ChainReader>,
    /// The reader for headers and timings, which leaves the clients' heights alone.
    pub reader: ChainReader,
    /// Becomes true when the run has ended.
    pub has_ended: watch::Receiver<bool>,
}

impl Monitor {
    /// Returns the highest height that a client has verified.
    pub fn get_verified_height(&self) -> Height {
        self.client_readers.iter().map(ChainReader::get_verified_height).max().unwrap_or_default()
    }

    /// Reports on the blocks that become final until the run ends, and returns the timings
    /// of those that are sealed from `measurement_start` on, and the nodes' times since then.
    pub async fn observe_chain(
        self,
        measurement_start: Timestamp,
    ) -> (BlockReport, Vec<TimingRecord>, NodeTimes) {
        let start_height = self.get_verified_height();
        let mut counter = BlockCounter::default();
        let (_, longest_gap, timings, node_times) = tokio::join!(
            self.follow_headers(start_height, &mut counter),
            self.measure_longest_gap(start_height),
            self.collect_timings(start_height, measurement_start),
            self.measure_node_times(measurement_start)
        );
        let longest_gap_ms = longest_gap.as_millis() as u64;
        (BlockReport { longest_gap_ms, ..counter.report }, timings, node_times)
    }

    /// Sleeps for `interval` and returns true, or returns false as soon as the run has ended or
    /// has been dropped.
    async fn wait_for_next_poll(&self, interval: Duration) -> bool {
        let mut has_ended = self.has_ended.clone();
        timeout(interval, has_ended.wait_for(|has_ended| *has_ended)).await.is_err()
    }

    async fn measure_node_times(&self, start: Timestamp) -> NodeTimes {
        self.wait_for_next_poll(start.duration_since(Timestamp::now())).await;
        let earlier = MetricsSnapshot::read(&self.reader).await;
        self.wait_for_next_poll(Duration::MAX).await;
        MetricsSnapshot::read(&self.reader).await.compute_times_since(&earlier)
    }

    async fn measure_longest_gap(&self, mut height: Height) -> Duration {
        let mut last_increase = Instant::now();
        let mut longest_gap = Duration::ZERO;
        while self.wait_for_next_poll(HEIGHT_POLL_INTERVAL).await {
            longest_gap = longest_gap.max(last_increase.elapsed());
            let verified_height = self.get_verified_height();
            if verified_height > height {
                height = verified_height;
                last_increase = Instant::now();
            }
        }
        longest_gap
    }

    async fn follow_headers(&self, start_height: Height, counter: &mut BlockCounter) {
        let read_headers = async {
            // Genesis has no header.
            let mut next_height = start_height.max(Height(1));
            let mut is_running = true;
            while is_running {
                is_running = self.wait_for_next_poll(HEADER_POLL_INTERVAL).await;
                let verified_height = self.get_verified_height();
                while next_height <= verified_height
                    && let Ok(header) = self.reader.get_block(next_height).await
                {
                    counter.add_header(&self.reader.chain(), &header);
                    next_height = next_height.next();
                }
            }
        };
        let wait_for_drain_timeout = async {
            self.wait_for_next_poll(Duration::MAX).await;
            sleep(HEADER_DRAIN_TIMEOUT).await;
        };
        tokio::select! {
            () = read_headers => {}
            () = wait_for_drain_timeout => {}
        }
    }

    async fn collect_timings(&self, start_height: Height, start: Timestamp) -> Vec<TimingRecord> {
        let producers = self.reader.chain().iter_node_ids(Role::Producer);
        let polls = producers.map(|producer| self.poll_timings(producer, start_height, start));
        futures_util::future::join_all(polls).await.concat()
    }

    /// Returns the timings that `producer` reports. A failed poll is skipped.
    async fn poll_timings(
        &self,
        producer: NodeId,
        mut last_height: Height,
        start: Timestamp,
    ) -> Vec<TimingRecord> {
        let mut timings = Vec::new();
        let mut is_running = true;
        while is_running {
            is_running = self.wait_for_next_poll(TIMINGS_POLL_INTERVAL).await;
            let request = self.reader.get_timings(producer, last_height.next());
            let Ok(Ok(records)) = timeout(TIMINGS_TIMEOUT, request).await else { continue };
            let verified_height = self.get_verified_height();
            for record in records {
                if (last_height.next()..=verified_height).contains(&record.height) {
                    last_height = record.height;
                    if record.timing.sealed_unix_us / 1000 >= start.0 {
                        timings.push(record);
                    }
                }
            }
        }
        timings
    }
}

pub(crate) fn summarize_seal_to_final(records: &[TimingRecord]) -> Percentiles {
    let mut distribution = Distribution::default();
    for TimingRecord { timing, .. } in records {
        let duration_us = timing.finalized_unix_us.saturating_sub(timing.sealed_unix_us);
        distribution.record_latency(Some(Duration::from_micros(duration_us)));
    }
    distribution.compute_percentiles()
}

/// Counts headers of consecutive heights. The first one only marks the slot at which counting starts.
#[derive(Default)]
struct BlockCounter {
    last_slot: Option<Slot>,
    report: BlockReport,
}

impl BlockCounter {
    fn add_header(&mut self, chain: &Chain, header: &BlockHeader) {
        let Some(last_slot) = self.last_slot.replace(header.slot) else { return };
        let report = &mut self.report;
        let gap = chain.get_slot_start(header.slot).duration_since(chain.get_slot_start(last_slot));
        let rank = chain.get_header_rank(header);
        report.block_count += 1;
        report.missed_slot_count += header.slot.0.saturating_sub(last_slot.next().0);
        report.missed_slot_count += u64::from(header.is_fallback());
        report.backup_block_count += u64::from(rank > 0 && !header.is_fallback());
        report.longest_slot_gap_ms = report.longest_slot_gap_ms.max(gap.as_millis() as u64);
    }
}
