//! Reads of an account and its positions.

use hinterland_api_types::{AccountResponse, PositionsResponse};
use hinterland_client_core::limits::get_max_positions_bytes;
use hinterland_types::{Account, BlockHeader, Height, Name, Position, ProofError};

use super::{ChainReader, Verified, check_min_height, convert_answer};
use crate::ReadError;
use crate::transport::{NodeError, Payload, read_body};

impl ChainReader {
    pub async fn get_account(&self, participant: Name) -> Result<Verified<Account>, ReadError> {
        let verify = |response: AccountResponse, min_height| {
            let header = self.verify_account_header(&response, participant, min_height)?;
            response.proof.verify_account(header, &response.account)?;
            Ok(Verified { height: header.height, value: response.account })
        };
        self.read_json(&format!("/v1/accounts/{participant}"), verify).await
    }

    /// Returns the participant's nonzero positions.
    pub async fn get_positions(
        &self,
        participant: Name,
    ) -> Result<Verified<Vec<Position>>, ReadError> {
        let min_height = self.select_min_height().await?;
        let path = format!("/v1/accounts/{participant}/positions");
        let query = async |node| {
            // The directory names the zones, whose number also limits the response.
            let directory = self.fetch_node_directory(node, min_height).await?;
            let max_bytes = get_max_positions_bytes(&self.chain(), directory.zones().len());
            let path = format!("{path}?min_height={min_height}");
            let token = self.create_token();
            let body =
                self.transport().send_request(node, &path, token.as_ref(), Payload::None).await?;
            let PositionsResponse { proven_account: response, positions } =
                serde_json::from_slice(&read_body(body, max_bytes).await?)
                    .map_err(NodeError::from_malformed)?;
            let header = self.verify_account_header(&response, participant, min_height)?;
            response.proof.verify_positions(&directory, header, &response.account, &positions)?;
            Ok(Verified { height: header.height, value: positions })
        };
        convert_answer(&path, self.query_read_nodes(query).await)
    }

    fn verify_account_header<'a>(
        &self,
        response: &'a AccountResponse,
        participant: Name,
        min_height: Height,
    ) -> Result<&'a BlockHeader, NodeError> {
        ProofError::check_field("participant", response.account.participant, participant)?;
        let header = self.verify_finality(&response.finality_proof)?;
        check_min_height(header.height, min_height)?;
        Ok(header)
    }
}
