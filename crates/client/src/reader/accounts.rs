//! Reads of accounts and positions.

use std::sync::Arc;

use hinterland_api_types::{AccountResponse, AccountsResponse, PositionsResponse};
use hinterland_client_core::limits::{AccountWithDirectory, get_max_positions_bytes};
use hinterland_types::{
    Account, Amount, BlockHeader, Directory, Height, Name, Position, ProofError,
};

use super::{ChainReader, Verified, check_min_height, convert_answer};
use crate::ReadError;
use crate::transport::{NodeError, Payload, read_body};

/// All accounts of one block.
#[derive(Debug, Clone)]
pub struct AccountList {
    /// In order of admission.
    pub accounts: Vec<Account>,
    /// The other side of all payments and obligations. With it, the cash balances sum to zero.
    pub clearing_balance: Amount,
    pub directory: Arc<Directory>,
}

impl ChainReader {
    /// Needs the credentials of an operator or an auditor. The proof shows that none is missing.
    pub async fn list_accounts(&self) -> Result<Verified<AccountList>, ReadError> {
        let verify = |response: AccountsResponse, min_height| {
            let header = self.verify_finality(&response.directory.finality_proof)?;
            check_min_height(header.height, min_height)?;
            let directory = Arc::new(response.verify(self.chain().genesis(), header)?);
            let AccountsResponse { accounts, clearing_balance, .. } = response;
            let accounts = accounts.into_iter().map(|row| row.account).collect();
            let value = AccountList { accounts, clearing_balance, directory };
            Ok(Verified { height: header.height, value })
        };
        self.read_json("/v1/accounts", verify).await
    }

    /// Returns an account and the directory of the same block.
    pub async fn get_account_with_directory(
        &self,
        participant: Name,
    ) -> Result<Verified<(Account, Arc<Directory>)>, ReadError> {
        let verify = |AccountWithDirectory(response), min_height| {
            let header = self.verify_account_header(&response, participant, min_height)?;
            response.proof.verify_account(header, &response.account)?;
            let directory = response.directory.as_ref();
            let directory = directory.ok_or(NodeError::from_malformed("directory is absent"))?;
            let directory = Arc::new(directory.verify(self.chain().genesis(), header)?);
            Ok(Verified { height: header.height, value: (response.account, directory) })
        };
        self.read_json(&format!("/v1/accounts/{participant}?with_directory=true"), verify).await
    }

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
        let Verified { height, value } = self.get_account_with_positions(participant).await?;
        Ok(Verified { height, value: value.1 })
    }

    /// Returns an account and its nonzero positions in the same block.
    pub async fn get_account_with_positions(
        &self,
        participant: Name,
    ) -> Result<Verified<(Account, Vec<Position>)>, ReadError> {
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
            Ok(Verified { height: header.height, value: (response.account, positions) })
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
