//! Ed25519 verification under the ZIP-215 rules, with a cache of decompressed public keys.
//!
//! A signature `(R, s)` is valid under the key `A` if `s` is canonical, `R` and `A` decompress,
//! and `[8]([s]B - [k]A - R)` is the identity, where `k` is the challenge. Encodings of `R` and `A`
//! need not be canonical. The factor 8 makes the verdict the same singly and in a batch.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use foldhash::HashMap;
use sha2::{Digest, Sha512};

use crate::bounded_cache::BoundedCache;
use crate::{PublicKey, SignatureClaim};

/// At most 0.8 MiB, allocated as keys are used.
const MAX_CACHED_KEYS: usize = 3_584;

static DECOMPRESSED_KEYS: LazyLock<BoundedCache<PublicKey, Option<EdwardsPoint>, MAX_CACHED_KEYS>> =
    LazyLock::new(BoundedCache::new);

pub(crate) fn decompress_key(key: PublicKey) -> Option<EdwardsPoint> {
    DECOMPRESSED_KEYS.get_or_compute(key, || CompressedEdwardsY(key.0).decompress())
}

struct ParsedSignature {
    /// `R`.
    commitment: EdwardsPoint,
    /// `k`.
    challenge: Scalar,
    /// `s`.
    response: Scalar,
}

fn parse_signature(claim: &SignatureClaim) -> Option<ParsedSignature> {
    let &commitment = claim.signature.0.first_chunk()?;
    let &response = claim.signature.0.last_chunk()?;
    let hash = Sha512::new_with_prefix(commitment)
        .chain_update(claim.public_key.0)
        .chain_update(claim.digest.0);
    Some(ParsedSignature {
        response: Scalar::from_canonical_bytes(response).into_option()?,
        commitment: CompressedEdwardsY(commitment).decompress()?,
        challenge: Scalar::from_bytes_mod_order_wide(&hash.finalize().into()),
    })
}

/// Returns `[s]B - [k]A - R`, or `None` if the claim is malformed.
fn compute_residual(claim: &SignatureClaim) -> Option<EdwardsPoint> {
    let ParsedSignature { commitment, challenge, response } = parse_signature(claim)?;
    let negated_key = -decompress_key(claim.public_key)?;
    let expected_commitment =
        EdwardsPoint::vartime_double_scalar_mul_basepoint(&challenge, &negated_key, &response);
    Some(expected_commitment - commitment)
}

/// Returns a sum of the claims' residuals with secret random 128-bit weights, so that invalid
/// claims cancel with probability 2⁻¹²⁸. Claims under one key share its multiplication.
fn combine_residuals(claims: &[SignatureClaim]) -> Option<EdwardsPoint> {
    let mut scalars = Vec::with_capacity(2 * claims.len() + 1);
    let mut points = Vec::with_capacity(scalars.capacity());
    let mut basepoint_scalar = Scalar::ZERO;
    let mut key_scalars = HashMap::<PublicKey, Scalar>::default();
    for claim in claims {
        let ParsedSignature { commitment, challenge, response } = parse_signature(claim)?;
        let weight = Scalar::from(rand::random::<u128>());
        basepoint_scalar += weight * response;
        *key_scalars.entry(claim.public_key).or_default() += weight * challenge;
        // Negating the point keeps the weight short, which halves the additions.
        scalars.push(weight);
        points.push(-commitment);
    }
    for (key, scalar) in key_scalars {
        scalars.push(scalar);
        points.push(-decompress_key(key)?);
    }
    scalars.push(basepoint_scalar);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(&scalars, &points))
}

/// Returns whether every claim holds.
pub(crate) fn verify_claims(claims: &[SignatureClaim]) -> bool {
    let residual = match claims {
        [] => return true,
        [claim] => compute_residual(claim),
        _ => combine_residuals(claims),
    };
    residual.is_some_and(|point| point.is_small_order())
}
