//! What the data path reports for metrics.

use std::time::Duration;

use hinterland_types::ProducerIndex;

/// Totals since the node started.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Counters {
    pub received_chunk_count: u64,
    /// The further copies of chunks that the node already held.
    pub duplicate_chunk_count: u64,
    pub forwarded_chunk_count: u64,
    pub announced_chunk_count: u64,
    /// The chunks that left the store before their time, for lack of memory.
    pub evicted_chunk_count: u64,
    pub chunk_request_count: u64,
    pub payload_index_request_count: u64,
    pub batch_request_count: u64,
    /// The batches that a producer has refused because of overload.
    pub refused_batch_count: u64,
    /// The times that a producer has restricted its blocks to its own stream.
    pub stream_restriction_count: u64,
}

#[derive(Debug, Default, Clone)]
pub struct Statistics {
    pub counters: Counters,
    pub store_bytes: usize,
    pub repair_delay: Duration,
    pub streams: Vec<StreamStatistics>,
    pub producer: Option<ProducerStatistics>,
}

#[derive(Debug, Clone)]
pub struct StreamStatistics {
    pub producer: ProducerIndex,
    /// The chunks that are known to exist beyond this node's position.
    pub lag_chunk_count: u64,
    /// The bytes beyond the quorum position. Only a producer knows this and `window_bytes`.
    pub unacknowledged_bytes: Option<usize>,
    pub window_bytes: Option<usize>,
}

#[derive(Debug, Clone)]
pub struct ProducerStatistics {
    /// The number of confirmations that its next block may hold.
    pub size_limit: usize,
    /// The bytes of the admitted batches that are not yet in the stream.
    pub queued_bytes: usize,
    /// The confirmations in all streams that no final block has executed.
    pub backlog_size: usize,
    /// The recent confirmations whose counterparts are in no stream.
    pub unmatched_count: usize,
    /// The age of the oldest admitted batch that is not executed.
    pub oldest_batch_age: Duration,
}
