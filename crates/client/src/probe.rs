//! Measures the round trip to a node and its clock, on one connection.

use std::time::{Duration, Instant};

use hinterland_api_types::StatusResponse;
use hinterland_client_core::probe::{NEGLIGIBLE_ROUND_TRIP, Probe};
use hinterland_types::NodeId;
use tokio::time::timeout;

use crate::ChainReader;
use crate::transport::NodeError;

/// The first sample may include the handshakes.
const SAMPLE_COUNT: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const DETACHED_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the sample with the shortest round trip, or `None` if `node` does not answer. Only
/// the first probe of a node takes several.
pub(crate) async fn probe_node(
    reader: ChainReader,
    node: NodeId,
    is_first: bool,
) -> (NodeId, Option<Probe>) {
    let probing = async {
        let mut probe = take_sample(&reader, node).await.ok()?;
        for _ in 1..SAMPLE_COUNT {
            if !is_first || probe.round_trip < NEGLIGIBLE_ROUND_TRIP {
                break;
            }
            probe = probe.min(take_sample(&reader, node).await.ok()?);
        }
        Some(probe)
    };
    (node, timeout(PROBE_TIMEOUT, probing).await.ok().flatten())
}

async fn take_sample(reader: &ChainReader, node: NodeId) -> Result<Probe, NodeError> {
    let sent = reader.read_clock();
    let StatusResponse { time_ms, network_delay_ms, .. } =
        fetch_status_detached(reader, node).await?;
    Ok(Probe::new(sent, Instant::now(), time_ms, network_delay_ms))
}

/// The request outlives this future, because cancelling it would close its connection. A later flush
/// would then need a new handshake, from a node that is already slow.
pub(crate) async fn fetch_status_detached(
    reader: &ChainReader,
    node: NodeId,
) -> Result<StatusResponse, NodeError> {
    let reader = reader.clone();
    let request = async move { timeout(DETACHED_TIMEOUT, reader.fetch_status(node)).await };
    let result = tokio::spawn(request).await.map_err(NodeError::from_transport)?;
    result.unwrap_or(Err(NodeError::Timeout))
}
