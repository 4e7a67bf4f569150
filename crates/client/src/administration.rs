//! Administrative transactions, and the directory that they change.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::api::{DirectoryResponse, ErrorCode, TransactionResponse};
use hinterland_types::{
    Batch, BatchError, Chain, Directory, Height, ProofError, RECEIPT_FORMAT_VERSION, Role,
    SignedTransaction, Slot, Timestamp, Transaction, TransactionReceipt,
};
use tokio::time::timeout;

use crate::limits::MAX_PROOF_BYTES;
use crate::reader::{check_min_height, convert_answer};
use crate::transport::{NodeError, Payload, read_body};
use crate::{ChainReader, ClientOptions, ConfigError, Credentials, ReadError, TransactionFailure};

const DIRECTORY_PATH: &str = "/v1/directory";
/// How long after its slot the next block is waited for.
const NEXT_BLOCK_MARGIN: Duration = Duration::from_secs(2);

impl ChainReader {
    /// Like [`ChainReader::new`], but checks a key against the current directory, so it also
    /// accepts a participant that was admitted, or whose key was rotated, after genesis.
    pub async fn connect(
        chain: Arc<Chain>,
        credentials: Credentials,
        options: &ClientOptions,
    ) -> Result<Self, ConfigError> {
        let reader = Self::new_unchecked(chain, credentials, options)?;
        reader.check_directory(|_| reader.check_credentials()).await??;
        Ok(reader)
    }

    /// Reads the directory at or above the verified height, and checks later trades against it.
    pub async fn refresh_directory(&self) -> Result<Arc<Directory>, ReadError> {
        let verify = |response, min_height| self.accept_directory(response, min_height);
        self.read_json(DIRECTORY_PATH, verify).await?;
        Ok(self.get_directory())
    }

    /// Applies `check` to the current directory. A node may not have published a change that is
    /// already final, so after a failure it asks f + 1 validators, waits for their next block and
    /// applies `check` again.
    pub async fn check_directory<T, E>(
        &self,
        check: impl Fn(&Directory) -> Result<T, E>,
    ) -> Result<Result<T, E>, ReadError> {
        if let Ok(value) = check(&*self.refresh_directory().await?) {
            return Ok(Ok(value));
        }
        self.collect_directories(self.get_verified_height()).await?;
        let next_block = self.collect_directories(self.get_verified_height().next());
        // A stalled chain has no next block.
        let _ = timeout(self.chain().parameters().block_interval() + NEXT_BLOCK_MARGIN, next_block)
            .await;
        Ok(check(&self.get_directory()))
    }

    /// Reads the directories of f + 1 validators at or above `min_height`, and keeps the latest.
    async fn collect_directories(&self, min_height: Height) -> Result<(), ReadError> {
        let verify = |response, min_height| {
            self.accept_directory(response, min_height).and(Err(NodeError::MayBeStale))
        };
        match self.query_json_from(min_height, DIRECTORY_PATH, verify).await {
            (_, Err(NodeError::MayBeStale)) => Ok(()),
            answer => convert_answer(DIRECTORY_PATH, answer),
        }
    }

    fn accept_directory(
        &self,
        response: DirectoryResponse,
        min_height: Height,
    ) -> Result<(), NodeError> {
        let header = self.verify_finality(&response.finality_proof)?;
        check_min_height(header.height, min_height)?;
        response.proof.verify(header, &response.directory)?;
        let directory = Directory::from_state(self.chain().genesis(), response.directory);
        self.update_directory(header.height, directory);
        Ok(())
    }

    /// Submits a fully signed transaction, and waits for at most `read_timeout` for its result.
    /// A transaction that has executed gets its original result, so a retry is always safe.
    pub async fn submit_transaction(
        &self,
        signed: &SignedTransaction,
    ) -> Result<TransactionReceipt, TransactionFailure> {
        const PATH: &str = "/v1/transactions";
        let check = |directory: &Directory| check_transaction(self.chain(), directory, signed);
        if let Err(error) = self.check_directory(check).await? {
            // It may have executed before it expired, or before its signer's key was rotated.
            return self.find_transaction(&signed.transaction).await?.ok_or(error.into());
        }
        let json = bytes::Bytes::from(serde_json::to_vec(signed).expect("the request is JSON"));
        let submit = async |node| {
            let body = self.transport().send_request(node, PATH, None, Payload::Json(json.clone()));
            let response = serde_json::from_slice(&read_body(body.await?, MAX_PROOF_BYTES).await?);
            Ok(self.create_receipt(
                &signed.transaction,
                response.map_err(NodeError::from_malformed)?,
            )?)
        };
        let first_index = rand::random::<u8>().into();
        let answer =
            self.query_roles(&[Role::Producer], first_index, self.read_timeout(), submit).await;
        Ok(convert_answer(PATH, answer)?)
    }

    /// Returns `None` if f + 1 validators know no result of `transaction`.
    pub async fn find_transaction(
        &self,
        transaction: &Transaction,
    ) -> Result<Option<TransactionReceipt>, ReadError> {
        let path = format!("/v1/transactions/{}", transaction.compute_id());
        let verify = |response, _| Ok(Some(self.create_receipt(transaction, response)?));
        match self.query_json(&path, verify).await {
            (_, Err(NodeError::Refused(error))) if error.code == ErrorCode::UnknownTransaction => {
                Ok(None)
            }
            answer => convert_answer(&path, answer),
        }
    }

    fn create_receipt(
        &self,
        transaction: &Transaction,
        TransactionResponse { result, .. }: TransactionResponse,
    ) -> Result<TransactionReceipt, ProofError> {
        let (format_version, transaction) = (RECEIPT_FORMAT_VERSION, transaction.clone());
        result.finality_proof.verify(self.chain())?;
        let epoch_proofs = self.chain().list_epoch_proofs(result.finality_proof.get_epoch());
        let receipt = TransactionReceipt { format_version, transaction, result, epoch_proofs };
        self.observe_header(receipt.verify(self.chain())?);
        Ok(receipt)
    }
}

/// Makes the checks of a producer, because a producer's refusal proves nothing.
fn check_transaction(
    chain: &Chain,
    directory: &Directory,
    signed: &SignedTransaction,
) -> Result<(), BatchError> {
    Batch::from_transaction(signed.clone(), Slot(0))?.verify(chain, directory)?;
    Ok(signed.transaction.check_expiry(Timestamp::now())?)
}
