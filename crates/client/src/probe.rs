//! Measures the path to a producer, and opens the connections that a slot's flushes need.

use std::time::Duration;

use futures_util::future::try_join_all;
use hinterland_types::{NodeId, ProducerIndex};
use tokio::time::timeout;

use crate::ChainReader;
use crate::transport::NodeError;

/// The last flush leaves before a distant producer has acknowledged the middle one.
pub(crate) const CONNECTION_COUNT: usize = 2;
const SAMPLE_COUNT: usize = 2;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits the delay that a producer with a wrong clock adds to the trades of its slots.
const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Probe {
    /// On an open connection.
    pub round_trip: Duration,
    /// How far the producer's clock is ahead of the client's. A clock that is behind counts as
    /// zero, so that an error of measurement never makes a flush late.
    pub clock_offset: Duration,
}

/// Returns the sample with the shortest round trip, or `None` if `producer` does not answer.
pub(crate) async fn probe_producer(
    reader: ChainReader,
    producer: ProducerIndex,
) -> (ProducerIndex, Option<Probe>) {
    let probing = async {
        let take_sample = || take_sample(&reader, producer.into());
        let requests = (0..CONNECTION_COUNT).map(|_| take_sample());
        let mut probe = try_join_all(requests).await.ok()?.into_iter().min()?;
        for _ in 0..SAMPLE_COUNT {
            probe = probe.min(take_sample().await.ok()?);
        }
        Some(probe)
    };
    (producer, timeout(PROBE_TIMEOUT, probing).await.ok().flatten())
}

async fn take_sample(reader: &ChainReader, node: NodeId) -> Result<Probe, NodeError> {
    let sent = reader.read_clock();
    let time_ms = reader.fetch_status(node).await?.time_ms;
    let round_trip = sent.instant.elapsed();
    let offset = Duration::from_millis(time_ms.0).saturating_sub(sent.estimate + round_trip / 2);
    Ok(Probe { round_trip, clock_offset: offset.min(MAX_CLOCK_OFFSET) })
}
