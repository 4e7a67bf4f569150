//! Reads of final headers, and of results by their location.

use hinterland_api_types::{BlockResponse, ResultsRequest};
use hinterland_client_core::limits::get_max_results_bytes;
use hinterland_types::{BlockHeader, Height, NodeId, ProofError, ProvenResults, VerifiedResults};

use super::ChainReader;
use crate::ReadError;
use crate::failover::Answer;
use crate::transport::{NodeError, Payload, read_body};

impl ChainReader {
    /// Returns the header of the final block at `height`.
    pub async fn get_block(&self, height: Height) -> Result<BlockHeader, ReadError> {
        let verify = |response, _| self.verify_block(&response, height);
        let path = format!("/v1/blocks/{height}");
        let min_height = self.refresh_height().await;
        // Only the absence of a block depends on the current height.
        if !self.has_min_height()
            && let (_, Ok(header)) = self.query_json_from(min_height, &path, verify).await
        {
            return Ok(header);
        }
        self.read_json(&path, verify).await
    }

    /// Returns the verified header of the block that `node` claims to be its latest.
    pub(crate) async fn fetch_latest_header(&self, node: NodeId) -> Result<BlockHeader, NodeError> {
        let height = self.fetch_status(node).await?.status.finalized_height;
        self.fetch_header(node, height).await
    }

    pub(super) async fn fetch_header(
        &self,
        node: NodeId,
        height: Height,
    ) -> Result<BlockHeader, NodeError> {
        let path = format!("/v1/blocks/{height}");
        self.verify_block(&self.transport().get_json(node, &path, None).await?, height)
    }

    /// Returns exactly the results that `request` names, whose indexes are strictly increasing.
    pub(crate) async fn fetch_results(&self, request: &ResultsRequest) -> Answer<VerifiedResults> {
        self.query_read_nodes(|node| self.fetch_node_results(node, request)).await
    }

    pub(super) async fn fetch_node_results(
        &self,
        node: NodeId,
        request: &ResultsRequest,
    ) -> Result<VerifiedResults, NodeError> {
        let max_bytes = get_max_results_bytes(request.leaf_indexes.len());
        let payload =
            Payload::Json(serde_json::to_vec(request).expect("the request is JSON").into());
        let token = self.create_token();
        let body =
            self.transport().send_request(node, "/v1/results", token.as_ref(), payload).await?;
        let proven = borsh::from_slice::<ProvenResults>(&read_body(body, max_bytes).await?);
        let results = proven.map_err(NodeError::from_malformed)?.verify(&self.chain())?;
        ProofError::check_field("height", results.header().height, request.height)?;
        if !results.results().iter().map(|result| &result.leaf_index).eq(&request.leaf_indexes) {
            return Err(NodeError::from_malformed("the results differ from leaf_indexes"));
        }
        Ok(results)
    }

    pub(super) fn verify_block(
        &self,
        response: &BlockResponse,
        height: Height,
    ) -> Result<BlockHeader, NodeError> {
        let header = self.verify_finality(&response.finality_proof)?;
        ProofError::check_field("height", header.height, height)?;
        Ok(header.clone())
    }
}
