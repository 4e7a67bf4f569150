//! Administrative transactions: the changes that the operators or a participant sign.

mod action;
mod error;
mod limits;
mod outcome;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_encoding::define_byte_string;
use serde::{Deserialize, Serialize};

pub use self::action::*;
pub use self::error::*;
pub use self::limits::*;
pub use self::outcome::*;
use crate::{
    Chain, ChainId, DateTime, Directory, Hash, Name, Nonce, PublicKey, Signable, Signature,
    SignatureClaim, SigningKey, Timestamp,
};

define_byte_string!(
    /// The digest of a [`Transaction`], which omits its signatures.
    TransactionId,
    32
);

impl Signable for TransactionId {
    const DOMAIN: &'static str = "hinterland/transaction";
}

/// What the signers sign. It executes at most once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    pub chain_id: ChainId,
    /// Random. It makes the transaction id unique and unpredictable.
    pub nonce: Nonce,
    /// Only a block with an earlier timestamp may execute the transaction.
    pub expires_at: DateTime,
    pub action: AdminAction,
}

impl Transaction {
    pub fn compute_id(&self) -> TransactionId {
        TransactionId(Hash::of_value("hinterland/transaction-id", self).0)
    }

    /// Returns the latest timestamp of a block whose state still records the result.
    pub fn get_retention_end(&self) -> Timestamp {
        match self.action.get_authority() {
            Authority::Operators => Timestamp(u64::MAX),
            Authority::Participant(_) => self.expires_at.0 + PARTICIPANT_RECORD_RETENTION,
        }
    }

    /// Checks that a block with `timestamp` may execute the transaction.
    pub fn check_expiry(&self, timestamp: Timestamp) -> Result<(), TransactionError> {
        let expires_at = self.expires_at;
        if timestamp > self.get_retention_end() {
            return Err(TransactionError::ResultNotRetained { expires_at });
        }
        if timestamp >= expires_at.0 {
            return Err(TransactionError::Expired { expires_at });
        }
        if self.action.get_authority() != Authority::Operators
            && expires_at.0 > timestamp + MAX_PARTICIPANT_TRANSACTION_LIFETIME
        {
            return Err(TransactionError::ExpiryTooLate { expires_at });
        }
        Ok(())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionSignature {
    pub signer: Name,
    pub signature: Signature,
}

/// A transaction with the signatures that have been collected so far.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct SignedTransaction {
    pub transaction: Transaction,
    pub signatures: Vec<TransactionSignature>,
}

impl SignedTransaction {
    pub fn new(transaction: Transaction) -> Self {
        Self { transaction, signatures: Vec::new() }
    }

    /// Adds or replaces the signature of `signer`.
    pub fn add_signature(&mut self, chain: &Chain, signer: Name, key: &SigningKey) {
        let signature = chain.sign(key, &self.transaction.compute_id());
        self.signatures.retain(|entry| entry.signer != signer);
        self.signatures.push(TransactionSignature { signer, signature });
    }

    /// Removes the signatures that do not count under `directory`, such as those of a removed
    /// operator or of a replaced key, if the others reach the threshold.
    pub fn remove_foreign_signatures(&mut self, chain: &Chain, directory: &Directory) {
        let authority = self.transaction.action.get_authority();
        let transaction_id = self.transaction.compute_id();
        let is_valid = |entry: &&TransactionSignature| {
            let key = self.find_signing_key(directory, entry.signer);
            key.is_some_and(|key| chain.verify(key, &transaction_id, entry.signature))
        };
        let examined = self.signatures.iter().take(MAX_EXAMINED_SIGNATURES);
        let mut signatures = Vec::from_iter(examined.filter(is_valid).cloned());
        signatures.sort_by_key(|entry| entry.signer);
        signatures.dedup_by_key(|entry| entry.signer);
        let cosigner_count = usize::from(self.transaction.action.get_cosigner().is_some());
        if signatures.len() >= directory.get_threshold(authority) + cosigner_count {
            self.signatures = signatures;
        }
    }

    fn find_signing_key(&self, directory: &Directory, signer: Name) -> Option<PublicKey> {
        let action = &self.transaction.action;
        let cosigner = action.get_cosigner().filter(|&cosigner| cosigner == signer);
        directory.find_signing_key(
            cosigner.map_or(action.get_authority(), Authority::Participant),
            signer,
        )
    }

    /// Checks everything except expiry and the signatures, which it returns for verification.
    pub(crate) fn list_claims(
        &self,
        chain: &Chain,
        directory: &Directory,
    ) -> Result<Vec<(Name, SignatureClaim)>, TransactionError> {
        let transaction = &self.transaction;
        let signatures = &self.signatures;
        let actual = transaction.chain_id;
        let expected = chain.id();
        if actual != expected {
            return Err(TransactionError::WrongChain { actual, expected });
        }
        transaction.action.check_values()?;
        if let Some(pair) = signatures.windows(2).find(|pair| pair[0].signer >= pair[1].signer) {
            return Err(TransactionError::RepeatedSigner { signer: pair[1].signer });
        }
        let authority = transaction.action.get_authority();
        let cosigner = transaction.action.get_cosigner();
        let count = signatures.iter().filter(|entry| Some(entry.signer) != cosigner).count();
        if let Some(cosigner) = cosigner.filter(|_| count == signatures.len()) {
            return Err(TransactionError::MissingCosigner { cosigner });
        }
        let threshold = directory.get_threshold(authority);
        let is_exempt = count == 0
            && matches!(
                transaction.action,
                AdminAction::RevealReferences { .. } | AdminAction::ActivateChange { .. }
            );
        if count < threshold && !is_exempt {
            return Err(TransactionError::TooFewSignatures { count, threshold });
        }
        let digest = chain.compute_digest(&transaction.compute_id());
        let create_claim = |&TransactionSignature { signer, signature }| {
            let public_key = self.find_signing_key(directory, signer);
            let public_key =
                public_key.ok_or(TransactionError::ForeignSigner { signer, authority })?;
            Ok((signer, SignatureClaim::new(public_key, digest, signature)))
        };
        signatures.iter().map(create_claim).collect()
    }
}
