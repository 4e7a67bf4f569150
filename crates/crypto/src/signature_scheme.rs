//! Signing and verification. The trait exists so that the simulator can run millions of schedules
//! with inexpensive signatures; nodes and clients always use [`StandardScheme`].

use borsh::BorshSerialize;

use crate::bls::{KeySet, MessagePoint, sum_shares};
use crate::bounded_cache::BoundedCache;
use crate::ed25519::verify_claims;
use crate::{
    CompressedSignature, Hash, PublicKey, Signature, SignatureHint, SignatureShare, SigningKey,
    VotingKey, VotingPublicKey,
};

hinterland_encoding::define_counter!(
    /// The index in a validator's name, which selects its voting key.
    ValidatorIndex, u16
);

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
    pub hint: Option<SignatureHint>,
}

impl SignatureClaim {
    pub fn new(public_key: PublicKey, digest: Hash, signature: Signature) -> Self {
        Self { public_key, digest, signature, hint: None }
    }
}

pub trait SignatureScheme: Send + Sync {
    fn sign(&self, key: &SigningKey, digest: &Hash) -> Signature;

    /// Returns whether every claim holds. The verdict on a claim does not depend on the others.
    fn verify_all(&self, claims: &[SignatureClaim]) -> bool;

    fn sign_share(&self, key: &VotingKey, digest: &Hash) -> SignatureShare;

    /// Sums `shares` without verifying them. Returns `None` if there is none or one is malformed.
    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<CompressedSignature>;

    /// Verifies `signature` under the sum of the keys of `signers`, which are distinct validators.
    fn verify_aggregate(
        &self,
        signers: &[ValidatorIndex],
        digest: &Hash,
        signature: &CompressedSignature,
    ) -> bool;

    /// Verifies the proof of possession of a voting key that joins the node set.
    fn verify_possession(&self, key: &VotingPublicKey, proof: &CompressedSignature) -> bool {
        key.verify_possession(proof)
    }

    /// Returns the scheme of another epoch, given its keys by validator index. Returns `None` if
    /// one is malformed.
    fn with_voting_keys(
        &self,
        keys: &[Option<VotingPublicKey>],
    ) -> Option<Box<dyn SignatureScheme>> {
        Some(Box::new(StandardScheme::new(keys.iter().copied())?))
    }
}

const MAX_CACHED_MESSAGE_POINTS: usize = 14;

/// Ed25519 with the ZIP-215 validation rules, and BLS12-381 with proofs of possession.
pub struct StandardScheme {
    voting_keys: KeySet,
    /// A validator hashes a vote to the curve when it signs, and reuses the point to verify the
    /// certificate.
    message_points: BoundedCache<Hash, MessagePoint, MAX_CACHED_MESSAGE_POINTS>,
}

impl StandardScheme {
    /// Returns `None` if a key is not a curve point. The caller checks the proofs of possession.
    pub fn new(voting_keys: impl Iterator<Item = Option<VotingPublicKey>>) -> Option<Self> {
        Some(Self { voting_keys: KeySet::new(voting_keys)?, message_points: BoundedCache::new() })
    }

    fn hash_to_curve(&self, digest: &Hash) -> MessagePoint {
        self.message_points.get_or_compute(*digest, || MessagePoint::from_digest(digest))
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
        key.sign_point(&self.hash_to_curve(digest))
    }

    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<CompressedSignature> {
        sum_shares(shares)
    }

    fn verify_aggregate(
        &self,
        signers: &[ValidatorIndex],
        digest: &Hash,
        signature: &CompressedSignature,
    ) -> bool {
        let key = self.voting_keys.sum_keys(signers);
        key.is_some_and(|key| self.hash_to_curve(digest).verify(key, signature))
    }
}
