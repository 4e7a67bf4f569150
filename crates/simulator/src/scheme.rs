//! A forgeable signature scheme that costs a few nanoseconds per signature.

use std::cell::Cell;

use hinterland_types::{
    CompressedSignature, Genesis, Hash, PublicKey, Signature, SignatureClaim, SignatureScheme,
    SignatureShare, SigningKey, ValidatorIndex, VotingKey, VotingPublicKey,
};

/// A signature is the digest followed by the public key. A share is the product of the digest and
/// the voting key modulo 2¹²⁸, so that shares add up as BLS signatures do.
pub struct InsecureScheme {
    voting_keys: Vec<Option<u128>>,
}

thread_local! {
    static VERIFICATION_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Returns how many Ed25519 signatures the clusters of this thread have verified.
pub fn get_verification_count() -> usize {
    VERIFICATION_COUNT.get()
}

const SCALAR_BYTES: usize = size_of::<u128>();

/// Returns an odd scalar, because multiplication by an odd number is injective.
fn derive_scalar(bytes: &[u8]) -> u128 {
    u128::from_le_bytes(*bytes.last_chunk().expect("keys and digests have 16 bytes or more")) | 1
}

fn encode_scalar<const LENGTH: usize>(scalar: u128) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    bytes[..SCALAR_BYTES].copy_from_slice(&scalar.to_le_bytes());
    bytes
}

fn decode_scalar(bytes: &[u8]) -> Option<u128> {
    let (scalar, padding) = bytes.split_first_chunk::<SCALAR_BYTES>()?;
    padding.iter().all(|&byte| byte == 0).then(|| u128::from_le_bytes(*scalar))
}

fn create_signature(key: PublicKey, digest: &Hash) -> Signature {
    let mut signature = Signature::ZERO;
    signature.0.copy_from_slice([digest.0, key.0].as_flattened());
    signature
}

impl InsecureScheme {
    pub fn new(genesis: &Genesis) -> Self {
        Self::from_keys(genesis.validators.iter().map(|node| node.keys.voting_key))
    }

    fn from_keys(keys: impl Iterator<Item = Option<VotingPublicKey>>) -> Self {
        Self { voting_keys: keys.map(|key| Some(derive_scalar(&key?.0))).collect() }
    }
}

impl SignatureScheme for InsecureScheme {
    fn with_voting_keys(
        &self,
        keys: &[Option<VotingPublicKey>],
    ) -> Option<Box<dyn SignatureScheme>> {
        Some(Box::new(Self::from_keys(keys.iter().copied())))
    }

    fn verify_possession(&self, _: &VotingPublicKey, _: &CompressedSignature) -> bool {
        true
    }

    fn sign(&self, key: &SigningKey, digest: &Hash) -> Signature {
        create_signature(key.public_key(), digest)
    }

    fn verify_all(&self, claims: &[SignatureClaim]) -> bool {
        VERIFICATION_COUNT.set(VERIFICATION_COUNT.get() + claims.len());
        claims.iter().all(|c| c.signature == create_signature(c.public_key, &c.digest))
    }

    fn sign_share(&self, key: &VotingKey, digest: &Hash) -> SignatureShare {
        let product = derive_scalar(&key.public_key().0).wrapping_mul(derive_scalar(&digest.0));
        SignatureShare(encode_scalar(product))
    }

    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<CompressedSignature> {
        let mut scalars = shares.iter().map(|share| decode_scalar(&share.0));
        let first = scalars.next()??;
        let sum = scalars.try_fold(first, |sum, scalar| Some(sum.wrapping_add(scalar?)))?;
        Some(CompressedSignature(encode_scalar(sum)))
    }

    fn verify_aggregate(
        &self,
        signers: &[ValidatorIndex],
        digest: &Hash,
        signature: &CompressedSignature,
    ) -> bool {
        let key_sum = signers.iter().try_fold(0u128, |sum, signer| {
            Some(sum.wrapping_add((*self.voting_keys.get(usize::from(signer.0))?)?))
        });
        let expected = key_sum.map(|sum| sum.wrapping_mul(derive_scalar(&digest.0)));
        !signers.is_empty() && expected.is_some() && expected == decode_scalar(&signature.0)
    }
}
