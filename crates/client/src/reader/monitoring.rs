//! What nodes report about themselves. None of it has a proof.

use hinterland_api_types::{
    BlockRangesResponse, ChangeResponse, Diagnosis, StatusResponse, TimingRecord, TimingsResponse,
};
use hinterland_client_core::limits::MAX_METRICS_BYTES;
use hinterland_types::{Height, NodeId, NodeStatus, ProofError};

use super::{ChainReader, check_min_height, convert_answer};
use crate::ReadError;
use crate::transport::{NodeError, Payload, read_body};

pub(super) const STATUS_PATH: &str = "/v1/status";

impl ChainReader {
    /// Returns the report of a node that answers reads at the verified height. It has no proof.
    pub async fn get_status(&self) -> Result<NodeStatus, ReadError> {
        let verify = |StatusResponse { chain_id, status, .. }, min_height| {
            ProofError::check_field("chain_id", chain_id, self.chain().id())?;
            check_min_height(status.finalized_height, min_height)?;
            if !status.state.may_answer_reads() {
                return Err(NodeError::Transport(format!("the node is {}", status.state)));
            }
            Ok(status)
        };
        self.read_json(STATUS_PATH, verify).await
    }

    /// Asks `node` once for its report, whatever its state. It has no proof.
    pub async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus, ReadError> {
        Ok(self.get_status_response(node).await?.status)
    }

    /// Like [`ChainReader::get_node_status`], with every field of `GET /v1/status`.
    pub async fn get_status_response(&self, node: NodeId) -> Result<StatusResponse, ReadError> {
        let verify = |response: StatusResponse| {
            ProofError::check_field("chain_id", response.chain_id, self.chain().id())?;
            ProofError::check_field("name", response.status.name, node)?;
            Ok(response)
        };
        convert_answer(STATUS_PATH, (node, self.fetch_status(node).await.and_then(verify)))
    }

    /// Asks `node` once which blocks it holds. The answer has no proof.
    pub async fn get_block_ranges(&self, node: NodeId) -> Result<BlockRangesResponse, ReadError> {
        const PATH: &str = "/v1/blocks";
        convert_answer(PATH, (node, self.transport().get_json(node, PATH, None).await))
    }

    /// Waits up to 12 s for the DNS lookups of all nodes, so that those use up no request's timeout.
    pub async fn wait_for_lookups(&self) {
        self.transport().wait_for_lookups().await;
    }

    /// Asks `node` once what is wrong with the network. The answer has no proof.
    pub async fn get_diagnosis(&self, node: NodeId) -> Result<Diagnosis, ReadError> {
        const PATH: &str = "/v1/diagnosis";
        convert_answer(PATH, (node, self.transport().get_json(node, PATH, None).await))
    }

    /// Asks `node` once whether it is ready for the pending change. The answer has no proof.
    pub async fn get_change(&self, node: NodeId) -> Result<ChangeResponse, ReadError> {
        const PATH: &str = "/v1/change";
        convert_answer(PATH, (node, self.transport().get_json(node, PATH, None).await))
    }

    /// Asks `producer` once for the timings of its own recent blocks. They have no proof.
    pub async fn get_timings(
        &self,
        producer: NodeId,
        from_height: Height,
    ) -> Result<Vec<TimingRecord>, ReadError> {
        let path = format!("/v1/timings?from_height={from_height}");
        let response = self.transport().get_json(producer, &path, None).await;
        convert_answer(&path, (producer, response.map(|body: TimingsResponse| body.timings)))
    }

    /// Asks `node` once for its metrics, in the OpenMetrics text format. They have no proof.
    pub async fn get_metrics(&self, node: NodeId) -> Result<String, ReadError> {
        const PATH: &str = "/metrics";
        let request = async {
            let body = self.transport().send_request(node, PATH, None, Payload::None).await?;
            String::from_utf8(read_body(body, MAX_METRICS_BYTES).await?)
                .map_err(NodeError::from_malformed)
        };
        convert_answer(PATH, (node, request.await))
    }

    pub(crate) async fn fetch_status(&self, node: NodeId) -> Result<StatusResponse, NodeError> {
        self.transport().get_json(node, STATUS_PATH, None).await
    }
}
