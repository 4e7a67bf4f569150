//! The signatures of several validators on one message, as one BLS signature and a bitmap.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_encoding::{decode_hex, impl_text_schema};
use serde::{Deserialize, Serialize};

use crate::{
    Chain, CompressedSignature, Epoch, ParseError, Signable, ValidatorIndex, impl_serde_as_text,
};

/// A set of validators as a bitmap, least significant bit first. It cannot hold a signer twice.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignerSet(Vec<u8>);

impl SignerSet {
    /// Panics if a signer is not a validator of `chain`.
    pub fn new(chain: &Chain, signers: impl IntoIterator<Item = ValidatorIndex>) -> Self {
        let mut bitmap = vec![0; chain.nodes().count_validator_indexes().div_ceil(8)];
        for ValidatorIndex(index) in signers {
            bitmap[usize::from(index / 8)] |= 1 << (index % 8);
        }
        Self(bitmap)
    }

    pub fn contains(&self, ValidatorIndex(index): ValidatorIndex) -> bool {
        self.0.get(usize::from(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> {
        let indexes = (0..=u16::MAX).take(self.0.len() * 8).map(ValidatorIndex);
        indexes.filter(|&index| self.contains(index))
    }
}

impl fmt::Display for SignerSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0))
    }
}

impl FromStr for SignerSet {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        decode_hex(text).map(Self)
    }
}
impl_serde_as_text!(SignerSet);
impl_text_schema!(SignerSet, "[0-9a-f]*");

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("the certificate belongs to another branch of this epoch")]
    OtherBranch,
    #[error("epoch is {epoch}; expected {expected}")]
    WrongEpoch { epoch: Epoch, expected: Epoch },
    #[error("signers is not a bitmap of {validator_count} validators")]
    MalformedSigners { validator_count: usize },
    #[error("signers has {signer_count} members; {threshold} are required")]
    TooFewSigners { signer_count: usize, threshold: usize },
    #[error("the aggregate signature does not verify on this chain")]
    InvalidSignature,
}

/// The signatures of several validators on one message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct AggregateSignature {
    pub signers: SignerSet,
    pub signature: CompressedSignature,
}

impl AggregateSignature {
    /// Checks that at least `threshold` validators signed `message`.
    pub fn verify(
        &self,
        chain: &Chain,
        message: &impl Signable,
        threshold: usize,
    ) -> Result<(), CertificateError> {
        let validator_count = chain.nodes().count_validator_indexes();
        let signers: Vec<ValidatorIndex> = self.signers.iter().collect();
        if self.signers.0.len() != validator_count.div_ceil(8)
            || signers.last().is_some_and(|last| usize::from(last.0) >= validator_count)
        {
            return Err(CertificateError::MalformedSigners { validator_count });
        }
        if signers.len() < threshold {
            return Err(CertificateError::TooFewSigners { signer_count: signers.len(), threshold });
        }
        let digest = chain.compute_digest(message);
        if !chain.scheme().verify_aggregate(&signers, &digest, &self.signature) {
            return Err(CertificateError::InvalidSignature);
        }
        Ok(())
    }
}
