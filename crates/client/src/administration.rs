//! Administrative transactions, and the directory that they change.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use hinterland_api_types::{DirectoryResponse, ErrorCode, TransactionResponse};
use hinterland_client_core::limits::MAX_PROOF_BYTES;
use hinterland_client_core::quorum::{Quorum, QuorumRead};
use hinterland_types::{
    BatchError, Chain, Directory, EarlierPayment, Height, NodeId, ProofError,
    RECEIPT_FORMAT_VERSION, Role, SignedTransaction, Timestamp, Transaction, TransactionError,
    TransactionReceipt,
};

use crate::failover::Answer;
use crate::reader::{check_min_height, convert_answer};
use crate::transport::{NodeError, Payload, read_body};
use crate::{
    ChainReader, ClientOptions, ConfigError, Credentials, ReadError, ReadErrorKind,
    TransactionFailure,
};

const DIRECTORY_PATH: &str = "/v1/directory";
const TRANSACTIONS_PATH: &str = "/v1/transactions";
const READ_ROLES: [Role; 3] = [Role::Validator, Role::Archive, Role::Producer];

type SubmissionResult = Result<TransactionReceipt, TransactionFailure>;

impl ChainReader {
    /// Like [`ChainReader::new`], but checks a key against the current directory, so it also
    /// accepts a member that was added, or whose key was rotated, after genesis.
    pub async fn connect(
        chain: Arc<Chain>,
        credentials: Credentials,
        options: &ClientOptions,
    ) -> Result<Self, ConfigError> {
        let reader = Self::new_unchecked(chain, credentials, options)?;
        match *reader.credentials() {
            Credentials::Anonymous => {}
            Credentials::Token(_) => {
                drop(reader.fetch_directory(reader.refresh_height().await).await?)
            }
            Credentials::Key { name, .. } => {
                // A stall must not prevent writes, so only a refusal needs the current height.
                if !reader.is_key_valid(reader.refresh_height().await).await?
                    && !reader.is_key_valid(reader.select_min_height().await?).await?
                {
                    return Err(match reader.get_directory().find_member_key(name) {
                        Some(_) => ConfigError::WrongKey { name },
                        None => ConfigError::UnknownMember { name },
                    });
                }
            }
        }
        Ok(reader)
    }

    /// Reads the directory at or above the verified height, and checks later trades against it.
    pub async fn refresh_directory(&self) -> Result<Arc<Directory>, ReadError> {
        self.fetch_directory(self.select_min_height().await?).await
    }

    /// Applies `check` to the directory, and after a failure to one that includes every change that
    /// is final now.
    pub async fn check_directory<T, E>(
        &self,
        check: impl Fn(&Directory) -> Result<T, E>,
    ) -> Result<Result<T, E>, ReadError> {
        if let Ok(value) = check(&*self.refresh_directory().await?) {
            return Ok(Ok(value));
        }
        self.synchronize_height().await?;
        Ok(check(&*self.refresh_directory().await?))
    }

    async fn fetch_directory(&self, min_height: Height) -> Result<Arc<Directory>, ReadError> {
        let answer = self.query_directory(min_height).await;
        convert_answer(DIRECTORY_PATH, answer).map(|()| self.get_directory())
    }

    async fn query_directory(&self, min_height: Height) -> Answer<()> {
        let verify = |response, min_height| self.accept_directory(response, min_height);
        self.query_json_from(min_height, DIRECTORY_PATH, verify).await
    }

    /// Returns false if, at or above `min_height`, f + 1 validators refuse the key of this reader
    /// or a verified directory lacks it.
    pub(crate) async fn is_key_valid(&self, min_height: Height) -> Result<bool, ReadError> {
        match self.query_directory(min_height).await {
            // Without `height`, the cause is the token's expiry.
            (_, Err(NodeError::Refused(error)))
                if error.code == ErrorCode::Unauthenticated && error.height.is_some() =>
            {
                Ok(false)
            }
            answer => {
                convert_answer(DIRECTORY_PATH, answer).map(|()| self.check_credentials().is_ok())
            }
        }
    }

    /// Reads the directory of `node`, and returns the latest verified one.
    pub(crate) async fn fetch_node_directory(
        &self,
        node: NodeId,
        min_height: Height,
    ) -> Result<Arc<Directory>, NodeError> {
        let path = format!("{DIRECTORY_PATH}?min_height={min_height}");
        let token = self.create_token();
        let response = self.transport().get_json(node, &path, token.as_ref()).await?;
        self.accept_directory(response, min_height).map(|()| self.get_directory())
    }

    fn accept_directory(
        &self,
        response: DirectoryResponse,
        min_height: Height,
    ) -> Result<(), NodeError> {
        let header = self.verify_finality(&response.finality_proof)?;
        check_min_height(header.height, min_height)?;
        let directory = response.verify(self.chain().genesis(), header)?;
        self.update_directory(header.height, directory);
        Ok(())
    }

    /// Submits a fully signed transaction, and waits for at most `read_timeout` for its result.
    /// A transaction that has executed gets its original result, so a retry is always safe.
    ///
    /// The nodes refuse a payment whose reference looks like that of an earlier payment with the
    /// same participant, direction and amount, unless its row has `allow_similar_reference`.
    ///
    /// Unless the options have `allow_id_reuse`, the ids of a replacement or a close-out are looked up first,
    /// which needs the credentials of an operator or an auditor.
    pub async fn submit_transaction(
        &self,
        signed: &SignedTransaction,
    ) -> Result<TransactionReceipt, TransactionFailure> {
        let transaction = &signed.transaction;
        if self.chain().trust_file().is_some() {
            self.verify_trust_file().map_err(|error| TransactionFailure::Trust(error.into()))?;
            // After a contradiction, the requests below fail before they are sent.
            let _ = self.check_latest_block(self.get_status_timeout()).await;
            self.raise_verified_height(self.get_trusted_height());
        }
        if transaction.check_expiry(Timestamp::now()).is_err()
            && let Some(result) = self.find_final_result(transaction).await?
        {
            return result;
        }
        let mut result = self.check_transaction(signed).await?;
        let is_new_payment = result.is_none() && !transaction.action.list_payments().is_empty();
        if is_new_payment || matches!(result, Some(Err(_))) {
            // The validators may lack a change, or a similar payment, that is already final.
            self.synchronize_height().await?;
            result = self.check_transaction(signed).await?;
        }
        match result {
            Some(Ok(receipt)) => return Ok(receipt),
            Some(refusal) => return self.find_final_result(transaction).await?.unwrap_or(refusal),
            None => {}
        }
        if let Err(failure) = self.check_booked_ids(transaction).await {
            // A result may be that of this transaction, which the node above has not reached.
            return self.find_final_result(transaction).await?.unwrap_or(Err(failure));
        }
        let submit = async |node| match self.request_receipt(node, signed).await {
            // The producer may lack the block of the result, or the transaction may have expired.
            Err(NodeError::Refused(error))
                if matches!(
                    error.code,
                    ErrorCode::Pruned
                        | ErrorCode::StorageUnavailable
                        | ErrorCode::InvalidTransaction
                ) =>
            {
                let result = self.find_final_result(transaction).await;
                result.ok().flatten().ok_or(NodeError::Refused(error))
            }
            result => result.map(Ok),
        };
        let first_index = rand::random::<u8>().into();
        let answer =
            self.query_roles(&[Role::Producer], first_index, self.read_timeout(), submit).await;
        convert_answer(TRANSACTIONS_PATH, answer)?
    }

    /// Returns `None` if a block that is not final yet may execute `transaction`. No clock proves
    /// the contrary, because a block with an earlier timestamp can become final at any time.
    async fn find_final_result(
        &self,
        transaction: &Transaction,
    ) -> Result<Option<SubmissionResult>, ReadError> {
        self.synchronize_height().await?;
        let next_timestamp = self.read_next_timestamp().await?;
        if let Some(receipt) = self.find_transaction(transaction).await? {
            return Ok(Some(Ok(receipt)));
        }
        let error = transaction.check_expiry(next_timestamp).err().filter(|error| {
            // `expires_at` may be too far ahead only of a block that is old.
            next_timestamp >= transaction.expires_at.0
                || transaction.check_expiry(Timestamp::now()).as_ref() == Err(error)
        });
        Ok(error.map(|error| Err(BatchError::from(error).into())))
    }

    /// Returns the earliest timestamp of a block above the verified height.
    async fn read_next_timestamp(&self) -> Result<Timestamp, ReadError> {
        let header = self.get_block(self.get_verified_height()).await?;
        Ok(self.chain().get_slot_start(header.slot.next()))
    }

    /// Returns the receipt that any node has, or the error with which f + 1 validators refuse
    /// `signed`, because a producer's refusal proves nothing. Every node checks a transaction, and
    /// then answers `not_producer`.
    async fn check_transaction(
        &self,
        signed: &SignedTransaction,
    ) -> Result<Option<SubmissionResult>, ReadError> {
        let check = async |node| match self.request_receipt(node, signed).await {
            Err(NodeError::Refused(error)) if error.code == ErrorCode::NotProducer => {
                // The producers may have changed. Without these proofs, a failed round reveals that.
                let _ = self.fetch_epochs(node).await;
                Ok(None)
            }
            result => result.map(|receipt| Some(Ok(receipt))),
        };
        let first_index = rand::random::<u16>().into();
        match self.query_roles(&READ_ROLES, first_index, self.read_timeout(), check).await {
            (_, Err(NodeError::Refused(error))) if error.code.get_http_status() == 400 => {
                Ok(Some(Err(TransactionFailure::Refused(error))))
            }
            answer => convert_answer(TRANSACTIONS_PATH, answer),
        }
    }

    /// Returns the payment because of which `signed` has got `duplicate_reference`. It has no proof,
    /// so f + 1 validators must agree. They name none unless a current operator has signed.
    pub async fn find_earlier_payment(
        &self,
        signed: &SignedTransaction,
    ) -> Result<Option<EarlierPayment>, ReadError> {
        let answers = Mutex::new(QuorumRead::new(Quorum::with_honest_validator(&self.chain())));
        let query = async |node| {
            let response = self.post_transaction(node, signed).await?;
            let payment = response.earlier_payment;
            let mut answers = answers.lock().expect("no holder of the lock panics");
            answers.record_answer(node, payment.clone());
            let error = "fewer than f + 1 validators name the same earlier_payment";
            answers
                .is_confirmed(&payment)
                .then_some(payment)
                .ok_or(NodeError::from_transport(error))
        };
        let first_index = rand::random::<u16>().into();
        let answer =
            self.query_roles(&[Role::Validator], first_index, self.read_timeout(), query).await;
        convert_answer(TRANSACTIONS_PATH, answer)
    }

    async fn request_receipt(
        &self,
        node: NodeId,
        signed: &SignedTransaction,
    ) -> Result<TransactionReceipt, NodeError> {
        let response = self.post_transaction(node, signed).await?;
        Ok(self.create_receipt(&signed.transaction, response)?)
    }

    async fn post_transaction(
        &self,
        node: NodeId,
        signed: &SignedTransaction,
    ) -> Result<TransactionResponse, NodeError> {
        let min_height = self.get_verified_height();
        let path = format!("{TRANSACTIONS_PATH}?min_height={min_height}");
        let json = Bytes::from(serde_json::to_vec(signed).expect("the request is JSON"));
        let body = self.transport().send_request(node, &path, None, Payload::Json(json)).await?;
        let bytes = read_body(body, MAX_PROOF_BYTES).await?;
        serde_json::from_slice(&bytes).map_err(NodeError::from_malformed)
    }

    /// Returns `None` if f + 1 validators know no result of `transaction`. Fails for a participant's
    /// transaction once the ledger has dropped its record, 1 h after `expires_at`.
    pub async fn find_transaction(
        &self,
        transaction: &Transaction,
    ) -> Result<Option<TransactionReceipt>, ReadError> {
        let path = format!("/v1/transactions/{}", transaction.compute_id());
        let verify = |response, _| Ok(Some(self.create_receipt(transaction, response)?));
        match self.query_json_from(self.select_min_height().await?, &path, verify).await {
            (node, Err(NodeError::Refused(error)))
                if error.code == ErrorCode::UnknownTransaction =>
            {
                if self.read_next_timestamp().await? < transaction.expires_at.0 {
                    return Ok(None);
                }
                // The validators may have answered at a later height, which dropped the record.
                self.synchronize_height().await?;
                match transaction.check_expiry(self.read_next_timestamp().await?) {
                    Err(cause @ TransactionError::ResultNotRetained { .. }) => {
                        let kind = ReadErrorKind::Refused(error.code);
                        Err(ReadError { path, node, kind, reason: cause.to_string() })
                    }
                    _ => Ok(None),
                }
            }
            answer => convert_answer(&path, answer),
        }
    }

    fn create_receipt(
        &self,
        transaction: &Transaction,
        TransactionResponse { result, .. }: TransactionResponse,
    ) -> Result<TransactionReceipt, ProofError> {
        let format_version = RECEIPT_FORMAT_VERSION;
        let transaction = transaction.clone();
        result.finality_proof.verify(&self.chain())?;
        let epoch_proofs = self.chain().list_epoch_proofs(result.finality_proof.get_epoch());
        let receipt = TransactionReceipt { format_version, transaction, result, epoch_proofs };
        self.observe_header(receipt.verify(&self.chain())?);
        Ok(receipt)
    }
}
