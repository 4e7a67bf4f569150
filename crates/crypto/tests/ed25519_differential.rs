//! Ed25519 verdicts against two ZIP-215 libraries. `ed25519-consensus` has its own field
//! arithmetic, so it also checks the vector backend that this processor selects.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use hinterland_crypto::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

fn verify_claims(claims: &[SignatureClaim]) -> bool {
    StandardScheme::new(std::iter::empty()).unwrap().verify_all(claims)
}

fn create_valid_claim(key: &SigningKey, rng: &mut ChaCha8Rng) -> SignatureClaim {
    let digest = Hash(rng.random());
    let signature = ed25519_zebra::SigningKey::from(key.seed()).sign(&digest.0).to_bytes();
    SignatureClaim::new(key.public_key(), digest, Signature(signature))
}

fn create_valid_claims(count: usize, key_count: usize, seed: u64) -> Vec<SignatureClaim> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let keys: Vec<SigningKey> = (0..key_count).map(|_| Hash(rng.random()).into()).collect();
    keys.iter().cycle().take(count).map(|key| create_valid_claim(key, &mut rng)).collect()
}

/// Asserts that the references agree with the verdict alone and in batches, and returns it.
fn compare_verdicts(claim: SignatureClaim, valid: SignatureClaim) -> bool {
    let SignatureClaim { public_key, digest, signature, .. } = claim;
    let expected = ed25519_zebra::VerificationKey::try_from(public_key.0)
        .is_ok_and(|key| key.verify(&signature.0.into(), &digest.0).is_ok());
    let second_reference = ed25519_consensus::VerificationKey::try_from(public_key.0)
        .is_ok_and(|key| key.verify(&signature.0.into(), &digest.0).is_ok());
    assert_eq!(second_reference, expected, "{claim:?}");
    let verdicts = [&[claim][..], &[valid, claim], &[claim, valid, claim]].map(verify_claims);
    assert_eq!(verdicts, [expected; 3], "{claim:?}");
    assert_eq!(verify_in_hinted_group(add_hint(claim), valid), expected, "{claim:?}");
    expected
}

fn add_hint(claim: SignatureClaim) -> SignatureClaim {
    SignatureClaim { hint: SignatureHint::compute(&claim.signature), ..claim }
}

/// The group is large enough for its hints to be used.
fn verify_in_hinted_group(claim: SignatureClaim, valid: SignatureClaim) -> bool {
    let mut claims = [add_hint(valid); 33];
    claims[7] = claim;
    verify_claims(&claims)
}

fn join_signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature([commitment, response].as_flattened().try_into().unwrap())
}

/// Returns the points of small order and every `y` from `p` to 2²⁵⁵ − 1, with both sign bits.
fn list_edge_encodings() -> Vec<[u8; 32]> {
    let unreduced = (0xed..=0xff).map(|low_byte| {
        let mut bytes = [0xff; 32];
        bytes[0] = low_byte;
        bytes
    });
    let small_order = EIGHT_TORSION.iter().map(|point| point.compress().0);
    let mut encodings = Vec::new();
    for mut bytes in small_order.chain(unreduced) {
        for sign_bit in [0, 0x80] {
            bytes[31] = bytes[31] & 0x7f | sign_bit;
            encodings.push(bytes);
        }
    }
    encodings.sort();
    encodings.dedup();
    encodings
}

#[test]
fn small_order_and_non_canonical_points_match_the_references() {
    let valid = create_valid_claims(1, 1, 1)[0];
    let encodings = list_edge_encodings();
    let mut accepted_count = 0;
    for &key in &encodings {
        for &commitment in &encodings {
            let signature = join_signature(commitment, [0; 32]);
            let claim = SignatureClaim { public_key: PublicKey(key), signature, ..valid };
            accepted_count += usize::from(compare_verdicts(claim, valid));
        }
    }
    assert_eq!(accepted_count, 196, "ZIP-215 lists 14 encodings of points of small order");
}

#[test]
fn torsion_components_in_the_key_and_commitment_are_accepted() {
    let valid = create_valid_claims(1, 1, 2)[0];
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for key_torsion in EIGHT_TORSION {
        for commitment_torsion in EIGHT_TORSION {
            let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(rng.random()));
            let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_torsion).compress().0;
            let hash = Sha512::digest([commitment, key, valid.digest.0].as_flattened());
            let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            let signature = join_signature(commitment, response.to_bytes());
            let claim = SignatureClaim { public_key: PublicKey(key), signature, ..valid };
            assert!(compare_verdicts(claim, valid));
        }
    }
}

#[test]
fn response_equal_to_the_group_order_is_rejected() {
    let valid = create_valid_claims(1, 1, 3)[0];
    let identity = CompressedEdwardsY::identity().0;
    let mut group_order = (-Scalar::ONE).to_bytes();
    group_order[0] += 1;
    for (response, expected) in [([0; 32], true), (group_order, false)] {
        let signature = join_signature(identity, response);
        let claim = SignatureClaim { public_key: PublicKey(identity), signature, ..valid };
        assert_eq!(compare_verdicts(claim, valid), expected);
    }
}

#[test]
fn every_flipped_bit_is_rejected() {
    for (bit, valid) in create_valid_claims(1_024, 8, 4).into_iter().enumerate() {
        let mut claim = valid;
        let bytes = claim.public_key.0.iter_mut().chain(&mut claim.digest.0);
        *bytes.chain(&mut claim.signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(compare_verdicts(valid, valid) && !compare_verdicts(claim, valid), "bit {bit}");
    }
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_rejected() {
    let mut claims = create_valid_claims(2, 1, 5);
    for (claim, offset) in claims.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let response = claim.signature.0.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + offset).to_bytes();
    }
    assert!(!verify_claims(&claims));
    assert!(!verify_claims(&Vec::from_iter(claims.into_iter().map(add_hint)).repeat(20)));
}

#[test]
fn no_hint_changes_a_verdict() {
    let [valid, other] = create_valid_claims(2, 2, 7).try_into().unwrap();
    let own_hint = add_hint(other).hint.unwrap();
    // It would be valid if the hint could choose the sign of `x`.
    let [secret, nonce] = [3_u8, 5].map(Scalar::from);
    let key = EdwardsPoint::mul_base(&secret).compress().0;
    let negated = (-EdwardsPoint::mul_base(&nonce)).compress().0;
    let hash = Sha512::digest([negated, key, valid.digest.0].as_flattened());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
    let signature = join_signature(negated, response.to_bytes());
    let forged = SignatureClaim { public_key: PublicKey(key), signature, ..valid };
    for (claim, expected) in [(other, true), (forged, false)] {
        let right_hint = add_hint(claim).hint.unwrap();
        let mut hints = vec![right_hint, negate_hint(right_hint), own_hint];
        hints.extend(list_edge_encodings().into_iter().map(SignatureHint));
        for hint in hints.into_iter().map(Some) {
            assert_eq!(verify_in_hinted_group(SignatureClaim { hint, ..claim }, valid), expected);
        }
    }
}

/// Subtracts the hint from 2²⁵⁵ − 19.
fn negate_hint(SignatureHint(bytes): SignatureHint) -> SignatureHint {
    let [low, high] = [0, 1].map(|index| u128::from_le_bytes(bytes.as_chunks().0[index]));
    let (low, has_borrow) = (u128::MAX - 18).overflowing_sub(low);
    let high = (u128::MAX >> 1) - high - u128::from(has_borrow);
    SignatureHint([low, high].map(u128::to_le_bytes).as_flattened().try_into().unwrap())
}

/// The sizes cover every multiplication algorithm. Hints are on none, most or all of the claims.
#[test]
fn one_invalid_claim_fails_a_batch_of_any_size() {
    for (count, key_count) in [(2, 2), (40, 40), (104, 40), (600, 3), (2_000, 2_000)] {
        let mut claims = create_valid_claims(count, key_count, 6);
        for hint_count in [0, count - 2, count] {
            claims[..hint_count].iter_mut().for_each(|claim| *claim = add_hint(*claim));
            assert!(verify_claims(&claims), "{count} claims");
            for index in [0, count / 2, count - 1] {
                let mut claims = claims.clone();
                claims[index].digest.0[0] ^= 1;
                assert!(!verify_claims(&claims), "claim {index} of {count}");
            }
        }
    }
}
