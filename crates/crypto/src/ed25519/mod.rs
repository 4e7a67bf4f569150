//! Ed25519 verification under the ZIP-215 rules.
//!
//! A signature `(R, s)` is valid under the key `A` if `s` is canonical, `R` and `A` decompress,
//! and `[8](R + [k]A - [s]B)` is the identity, where `k` is the challenge. Encodings of `R` and `A`
//! need not be canonical. The factor 8 makes the verdict the same singly and in a group.
//!
//! `curve25519-dalek` verifies every claim, except those of a large group that have a right
//! [`SignatureHint`]. See `journal/protocol/signature-hints.md`.

mod field;
mod keys;
mod multiscalar;
mod point;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, HalfWidthScalar, Scalar};
use foldhash::{HashMap, HashMapExt};
use sha2::{Digest, Sha512};

use self::keys::{find_affine_key_points, find_key_points};
use self::multiscalar::sum_multiples;
use self::point::{AffinePoint, encode_coordinates};
use crate::{PublicKey, Signature, SignatureClaim};

/// The vector arithmetic of the library is faster for fewer claims, in spite of its square roots.
const MIN_HINTED_CLAIM_COUNT: usize = 32;

hinterland_encoding::define_byte_string!(
    /// The `x` coordinate of a signature's `R`, which saves each verifier a square root. It needs no
    /// trust: a wrong hint is ignored, so no verdict depends on it.
    SignatureHint, 32
);

impl SignatureHint {
    /// Returns `None` if the signature's `R` is no point.
    pub fn compute(signature: &Signature) -> Option<Self> {
        Some(Self(encode_coordinates(&decompress_commitment(signature)?).1))
    }
}

impl PublicKey {
    /// Fills the cache that the first verification with a hint would otherwise fill, in about 25 µs.
    pub fn prepare_verification(self) {
        find_affine_key_points(self);
    }
}

/// Returns the encodings of `R` and `s`.
fn split_signature(signature: &Signature) -> [[u8; 32]; 2] {
    signature.0.as_chunks().0.try_into().expect("a signature has 64 bytes")
}

fn decompress_commitment(signature: &Signature) -> Option<EdwardsPoint> {
    CompressedEdwardsY(split_signature(signature)[0]).decompress()
}

/// Returns `k` and `s`, or `None` if `s` is not canonical.
fn parse_scalars(claim: &SignatureClaim) -> Option<(Scalar, Scalar)> {
    let [commitment, response] = split_signature(&claim.signature);
    let hash = Sha512::digest([commitment, claim.public_key.0, claim.digest.0].as_flattened());
    let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
    Some((challenge, Scalar::from_canonical_bytes(response).into_option()?))
}

/// Returns the low and the high 128 bits.
fn split_scalar(scalar: Scalar) -> [[u8; 16]; 2] {
    scalar.as_bytes().as_chunks().0.try_into().expect("a scalar has 32 bytes")
}

fn convert_factor(factor: i128) -> Scalar {
    let magnitude = Scalar::from(factor.unsigned_abs());
    if factor < 0 { -magnitude } else { magnitude }
}

/// The factors of the keys and of `B` in a weighted sum of `R + [k]A - [s]B` over claims. The weights
/// are secret, random and 128 bits long, so invalid claims cancel with probability 2⁻¹²⁸. Claims under
/// one key share its multiplication.
struct KeyFactors {
    factors: HashMap<PublicKey, Scalar>,
    response_sum: Scalar,
}

impl KeyFactors {
    fn with_capacity(claim_count: usize) -> Self {
        Self { factors: HashMap::with_capacity(claim_count), response_sum: Scalar::ZERO }
    }

    fn add_claim(&mut self, claim: &SignatureClaim, weight: Scalar) -> Option<()> {
        let (challenge, response) = parse_scalars(claim)?;
        self.response_sum += weight * response;
        let factor = weight * challenge;
        self.factors.entry(claim.public_key).and_modify(|sum| *sum += factor).or_insert(factor);
        Some(())
    }

    fn into_factors(self) -> impl Iterator<Item = (PublicKey, Scalar)> {
        let basepoint = PublicKey(ED25519_BASEPOINT_COMPRESSED.0);
        self.factors.into_iter().chain([(basepoint, -self.response_sum)])
    }
}

// Each of the three functions returns `None` if a claim is malformed.

fn verify_claim(claim: &SignatureClaim) -> Option<bool> {
    let (challenge, response) = parse_scalars(claim)?;
    let [low, high] = split_scalar(challenge).map(HalfWidthScalar::from_bytes);
    let [key, shifted_key] = find_key_points(claim.public_key)?;
    let sum = EdwardsPoint::vartime_triple_scalar_mul_basepoint(
        &low,
        &key,
        &high,
        &shifted_key,
        &-response,
    );
    Some((sum + decompress_commitment(&claim.signature)?).is_small_order())
}

fn verify_group(claims: &[&SignatureClaim]) -> Option<bool> {
    let mut key_factors = KeyFactors::with_capacity(claims.len());
    let mut factors = Vec::with_capacity(2 * claims.len() + 1);
    let mut points = Vec::with_capacity(factors.capacity());
    for claim in claims {
        let weight = Scalar::from(rand::random::<u128>());
        key_factors.add_claim(claim, weight)?;
        factors.push(weight);
        points.push(decompress_commitment(&claim.signature)?);
    }
    for (key, factor) in key_factors.into_factors() {
        factors.push(factor);
        points.push(find_key_points(key)?[0]);
    }
    Some(EdwardsPoint::vartime_multiscalar_mul(&factors, &points).is_small_order())
}

/// Each claim comes with its `R`.
fn verify_hinted_group(claims: &[(&SignatureClaim, AffinePoint)]) -> Option<bool> {
    let mut key_factors = KeyFactors::with_capacity(claims.len());
    let mut terms = Vec::with_capacity(3 * claims.len() + 2);
    for &(claim, commitment) in claims {
        let weight = rand::random();
        key_factors.add_claim(claim, convert_factor(weight))?;
        terms.push((weight, commitment));
    }
    for (key, factor) in key_factors.into_factors() {
        let [low, high] = split_scalar(factor).map(i128::from_le_bytes);
        terms.extend(
            [low, high + i128::from(low < 0)].into_iter().zip(find_affine_key_points(key)?),
        );
    }
    Some(sum_multiples(&terms).is_small_order())
}

/// Returns whether every claim holds.
pub(crate) fn verify_claims(claims: &[SignatureClaim]) -> bool {
    let uses_hints = claims.iter().filter(|c| c.hint.is_some()).count() >= MIN_HINTED_CLAIM_COUNT;
    let mut hinted = Vec::with_capacity(if uses_hints { claims.len() } else { 0 });
    let mut others = Vec::new();
    for claim in claims {
        let [encoding, _] = split_signature(&claim.signature);
        let hint = claim.hint.filter(|_| uses_hints);
        match hint.and_then(|hint| AffinePoint::from_coordinates(encoding, hint.0)) {
            Some(commitment) => hinted.push((claim, commitment)),
            None => others.push(claim),
        }
    }
    let verdict = match others[..] {
        [] => Some(true),
        [claim] => verify_claim(claim),
        _ => verify_group(&others),
    };
    verdict == Some(true) && (hinted.is_empty() || verify_hinted_group(&hinted) == Some(true))
}
