//! Measures the round trip to a node and its clock, on one connection.

use std::time::Duration;

use hinterland_api_types::StatusResponse;
use hinterland_types::NodeId;
use tokio::time::timeout;

use crate::ChainReader;
use crate::transport::NodeError;

/// Round trips that differ by less than this count as equal, and a shorter one is within a site.
pub(crate) const NEAR_ROUND_TRIP: Duration = Duration::from_millis(10);
/// The first sample may include the handshakes.
const SAMPLE_COUNT: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits the delay that a producer with a wrong clock adds to the trades of its slots.
const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(250);

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Probe {
    /// On an open connection.
    pub round_trip: Duration,
    /// How far the node's clock is ahead of the client's. A clock that is behind counts as zero, so
    /// that an error of measurement never makes a flush late.
    pub clock_offset: Duration,
    /// The node's claim of the current setting, or 0.
    pub network_delay_ms: u64,
}

/// Returns the sample with the shortest round trip, or `None` if `node` does not answer.
pub(crate) async fn probe_node(reader: ChainReader, node: NodeId) -> (NodeId, Option<Probe>) {
    let probing = async {
        let mut probe = take_sample(&reader, node).await.ok()?;
        for _ in 1..SAMPLE_COUNT {
            probe = probe.min(take_sample(&reader, node).await.ok()?);
        }
        Some(probe)
    };
    (node, timeout(PROBE_TIMEOUT, probing).await.ok().flatten())
}

async fn take_sample(reader: &ChainReader, node: NodeId) -> Result<Probe, NodeError> {
    let sent = reader.read_clock();
    let StatusResponse { time_ms, network_delay_ms, .. } = reader.fetch_status(node).await?;
    let round_trip = sent.instant.elapsed();
    let offset = Duration::from_millis(time_ms.0).saturating_sub(sent.estimate + round_trip / 2);
    Ok(Probe { round_trip, clock_offset: offset.min(MAX_CLOCK_OFFSET), network_delay_ms })
}
