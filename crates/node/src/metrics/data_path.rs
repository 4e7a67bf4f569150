//! The metrics of the data path.

use std::sync::atomic::Ordering;

use hinterland_dissemination::{Counters, Statistics};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;

use super::{Builder, FloatGauge, Gauge, Labels};

type ReadCounter = fn(&Counters) -> u64;

pub(crate) struct DataPathMetrics {
    counters: Vec<(Counter, ReadCounter)>,
    store_bytes: Gauge,
    repair_delay_seconds: FloatGauge,
    stream_lag_chunks: Family<Labels, Gauge>,
    stream_unacknowledged_bytes: Family<Labels, Gauge>,
    stream_window_bytes: Family<Labels, Gauge>,
    size_limit: Gauge,
    backlog_size: Gauge,
    unmatched_count: Gauge,
    admission_queue_bytes: Gauge,
    pub oldest_batch_age_seconds: FloatGauge,
}

impl DataPathMetrics {
    pub(super) fn new(builder: &mut Builder) -> Self {
        let chunks = builder.add_family("chunks", "Chunks by what has happened to them", "event");
        let requests = builder.add_family("repair_requests", "Requests for missing data", "item");
        let counters: [(Counter, ReadCounter); _] = [
            (chunks("received"), |c| c.received_chunk_count),
            (chunks("duplicate"), |c| c.duplicate_chunk_count),
            (chunks("forwarded"), |c| c.forwarded_chunk_count),
            (chunks("announced"), |c| c.announced_chunk_count),
            (chunks("evicted"), |c| c.evicted_chunk_count),
            (requests("chunk"), |c| c.chunk_request_count),
            (requests("payload_index"), |c| c.payload_index_request_count),
            (requests("batches"), |c| c.batch_request_count),
            (builder.add("refused_batches", "Batches refused because of overload"), |c| {
                c.refused_batch_count
            }),
            (
                builder.add(
                    "stream_restrictions",
                    "Times that blocks were restricted to the own stream",
                ),
                |c| c.stream_restriction_count,
            ),
        ];
        Self {
            counters: counters.into(),
            store_bytes: builder.add("chunk_store_bytes", "Estimated memory of the chunk store"),
            repair_delay_seconds: builder
                .add("repair_delay_seconds", "Wait before a missing chunk is requested"),
            stream_lag_chunks: builder
                .add("stream_lag_chunks", "Known chunks beyond this node's position"),
            stream_unacknowledged_bytes: builder
                .add("stream_unacknowledged_bytes", "Bytes beyond the quorum position"),
            stream_window_bytes: builder
                .add("stream_window_bytes", "Limit on the bytes beyond the quorum position"),
            size_limit: builder
                .add("block_size_limit", "Confirmations that the next own block may hold"),
            backlog_size: builder
                .add("backlog_confirmations", "Confirmations in all streams that are not final"),
            unmatched_count: builder.add(
                "unmatched_confirmations",
                "Recent confirmations whose counterparts are in no stream",
            ),
            admission_queue_bytes: builder
                .add("admission_queue_bytes", "Admitted bytes that are not yet streamed"),
            oldest_batch_age_seconds: builder
                .add("oldest_batch_age_seconds", "Age of the oldest admitted, unexecuted batch"),
        }
    }

    pub fn record_statistics(&self, statistics: &Statistics) {
        for (counter, read_value) in &self.counters {
            counter.inner().store(read_value(&statistics.counters), Ordering::Relaxed);
        }
        self.store_bytes.set(statistics.store_bytes as u64);
        self.repair_delay_seconds.set(statistics.repair_delay.as_secs_f64());
        let families =
            [&self.stream_lag_chunks, &self.stream_unacknowledged_bytes, &self.stream_window_bytes];
        families.iter().for_each(|family| family.clear());
        for stream in &statistics.streams {
            let labels = [("producer", stream.producer.to_string())];
            let byte_counts =
                [stream.unacknowledged_bytes, stream.window_bytes].map(|count| Some(count? as u64));
            for (family, value) in
                families.iter().zip([Some(stream.lag_chunk_count)].into_iter().chain(byte_counts))
            {
                // A producer has two streams just after its restart.
                value.map(|value| family.get_or_create(&labels).inc_by(value));
            }
        }
        if let Some(producer) = &statistics.producer {
            self.size_limit.set(producer.size_limit as u64);
            self.backlog_size.set(producer.backlog_size as u64);
            self.unmatched_count.set(producer.unmatched_count as u64);
            self.admission_queue_bytes.set(producer.queued_bytes as u64);
            self.oldest_batch_age_seconds.set(producer.oldest_batch_age.as_secs_f64());
        }
    }
}
