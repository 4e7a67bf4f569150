//! BLS12-381 with signatures in G1 and keys in G2, as in the proof-of-possession ciphersuite of
//! the IETF draft. It composes the primitives of `blst`, whose own `verify` hashes the message
//! every time and runs two separate Miller loops.

use blst::min_sig::{AggregatePublicKey, AggregateSignature, PublicKey, SecretKey, Signature};
use blst::{MultiPoint, blst_fp12};
use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use group::CurveAffine;

use crate::{CompressedSignature, Hash, SignatureShare, ValidatorIndex, VotingPublicKey};

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A message hashed to G1.
#[derive(Clone, Copy)]
pub(crate) struct MessagePoint(G1Affine);

impl MessagePoint {
    pub fn from_digest(digest: &Hash) -> Self {
        Self(G1Projective::hash_to_curve(&digest.0, SIGNATURE_DOMAIN, &[]).into())
    }

    /// Returns the message that a proof of possession of `key` signs.
    pub fn from_key(key: &VotingPublicKey) -> Self {
        Self(G1Projective::hash_to_curve(&key.0, POSSESSION_DOMAIN, &[]).into())
    }

    /// The multiplication takes constant time.
    pub fn sign(&self, key: &SecretKey) -> G1Affine {
        let scalar = Scalar::from_bytes_be(&key.to_bytes()).expect("a secret key is canonical");
        (self.0 * scalar).into()
    }

    /// Verifies `signature`, including its subgroup, under a `key` that is known to be in G2.
    pub fn verify(&self, key: PublicKey, signature: &CompressedSignature) -> bool {
        let Ok(signature) = Signature::sig_validate(&signature.0, true) else { return false };
        // The default key is the identity, which the Miller loop does not accept.
        if key == PublicKey::default() {
            return false;
        }
        // e(-message, key) * e(signature, generator) = 1. The two loops share their squarings.
        let product = blst_fp12::miller_loop_n(
            &[key.into(), *G2Affine::generator().as_ref()],
            &[*(-self.0).as_ref(), signature.into()],
        );
        product.final_exp() == blst_fp12::default()
    }
}

/// Returns `None` if `shares` is empty or one is not a curve point.
///
/// Shares may lie outside G1, so this must not use the batched addition of [`add_keys`], which
/// adds the identity and a point of order 3 wrongly.
pub(crate) fn sum_shares(shares: &[SignatureShare]) -> Option<CompressedSignature> {
    let encodings = Vec::from_iter(shares.iter().map(|share| share.0.as_slice()));
    let sum = AggregateSignature::aggregate_serialized(&encodings, false).ok()?;
    Some(CompressedSignature(sum.to_signature().compress()))
}

/// The voting keys of one epoch, by validator index.
pub(crate) struct KeySet {
    keys: Vec<Option<PublicKey>>,
    total: AggregatePublicKey,
}

impl KeySet {
    /// Returns `None` if a key is not a curve point.
    pub fn new(keys: impl Iterator<Item = Option<VotingPublicKey>>) -> Option<Self> {
        let keys = keys.map(|key| key.map(|key| PublicKey::uncompress(&key.0)).transpose());
        let keys: Vec<_> = keys.collect::<Result<_, _>>().ok()?;
        Some(Self { total: add_keys(keys.iter().flatten().copied().collect()), keys })
    }

    /// Returns the sum of the keys of `signers`, or `None` if one is repeated or has no key. For a
    /// majority it subtracts the absent keys from the total, which takes fewer additions.
    pub fn sum_keys(&self, signers: &[ValidatorIndex]) -> Option<PublicKey> {
        let mut absent_keys = self.keys.clone();
        let signer_keys =
            signers.iter().map(|signer| absent_keys.get_mut(usize::from(signer.0))?.take());
        let signer_keys = signer_keys.collect::<Option<Vec<_>>>()?;
        if signers.len() <= self.keys.len() / 2 {
            return Some(add_keys(signer_keys).to_public_key());
        }
        let mut sum = self.total;
        sum.sub_aggregate(&add_keys(absent_keys.into_iter().flatten().collect()));
        Some(sum.to_public_key())
    }
}

/// Adds points of G2 in affine coordinates with shared inversions. The empty sum is the identity.
fn add_keys(keys: Vec<PublicKey>) -> AggregatePublicKey {
    if keys.is_empty() { blst::blst_p2::default().into() } else { keys.add() }
}
