//! Signing and verification. The trait exists so that the simulator can run millions of schedules
//! with inexpensive signatures; nodes and clients always use [`StandardScheme`].

use borsh::BorshSerialize;

use crate::ed25519::verify_claims;
use crate::{
    Hash, PublicKey, Signature, SignatureShare, SigningKey, ValidatorIndex, VotingKey,
    VotingPublicKey,
};

/// A message that is signed. Its digest covers `DOMAIN`, the chain id and the message's encoding.
pub trait Signable: BorshSerialize {
    const DOMAIN: &'static str;
}

/// An Ed25519 signature with what it should verify against.
#[derive(Debug, Clone, Copy)]
pub struct SignatureClaim {
    pub public_key: PublicKey,
    pub digest: Hash,
    pub signature: Signature,
}

pub trait SignatureScheme: Send + Sync {
    fn sign(&self, key: &SigningKey, digest: &Hash) -> Signature;

    /// Returns whether every claim holds. The verdict on a claim does not depend on the others.
    fn verify_all(&self, claims: &[SignatureClaim]) -> bool;

    fn sign_share(&self, key: &VotingKey, digest: &Hash) -> SignatureShare;

    /// Lists `shares` without verifying them. Returns `None` if there is none.
    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<Vec<SignatureShare>> {
        (!shares.is_empty()).then(|| shares.to_vec())
    }

    /// Verifies one share of `signature` for each of `signers`, which are distinct validators.
    fn verify_aggregate(
        &self,
        signers: &[ValidatorIndex],
        digest: &Hash,
        signature: &[SignatureShare],
    ) -> bool;

    /// Returns the scheme of another epoch, given its keys by validator index. Returns `None` if
    /// one is malformed.
    fn with_voting_keys(
        &self,
        keys: &[Option<VotingPublicKey>],
    ) -> Option<Box<dyn SignatureScheme>> {
        Some(Box::new(StandardScheme::new(keys.iter().copied())?))
    }
}

/// Ed25519 with the ZIP-215 validation rules.
pub struct StandardScheme {
    voting_keys: Vec<Option<VotingPublicKey>>,
}

impl StandardScheme {
    /// The caller checks the proofs of possession.
    pub fn new(voting_keys: impl Iterator<Item = Option<VotingPublicKey>>) -> Option<Self> {
        Some(Self { voting_keys: voting_keys.collect() })
    }
}

impl SignatureScheme for StandardScheme {
    fn sign(&self, key: &SigningKey, digest: &Hash) -> Signature {
        key.sign_digest(digest)
    }

    fn verify_all(&self, claims: &[SignatureClaim]) -> bool {
        verify_claims(claims)
    }

    fn sign_share(&self, key: &VotingKey, digest: &Hash) -> SignatureShare {
        key.sign_digest(digest)
    }

    fn verify_aggregate(
        &self,
        signers: &[ValidatorIndex],
        digest: &Hash,
        signature: &[SignatureShare],
    ) -> bool {
        let create_claim = |(signer, share): (&ValidatorIndex, &SignatureShare)| {
            let public_key = PublicKey((*self.voting_keys.get(usize::from(signer.0))?)?.0);
            Some(SignatureClaim { public_key, digest: *digest, signature: Signature(share.0) })
        };
        let claims = signers.iter().zip(signature).map(create_claim).collect::<Option<Vec<_>>>();
        !signers.is_empty()
            && signers.len() == signature.len()
            && claims.is_some_and(|claims| verify_claims(&claims))
    }
}
