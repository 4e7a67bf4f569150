//! BLS signatures, sums and verdicts against the high-level interface of `blst`.

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig;
use blstrs::{G1Affine, G1Projective, Scalar};
use hinterland_crypto::*;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const DIGEST: Hash = Hash([7; 32]);

fn create_key(index: u16) -> VotingKey {
    Hash([index as u8; 32]).into()
}

fn create_public_keys(count: u16) -> Vec<Option<VotingPublicKey>> {
    (0..count).map(|index| Some(create_key(index).public_key())).collect()
}

fn create_scheme(keys: &[Option<VotingPublicKey>]) -> StandardScheme {
    StandardScheme::new(keys.iter().copied()).unwrap()
}

fn sign_shares(signers: &[u16], digest: &Hash) -> Vec<SignatureShare> {
    let scheme = create_scheme(&[]);
    signers.iter().map(|&index| scheme.sign_share(&create_key(index), digest)).collect()
}

/// Asserts that the reference computes the same sum, and returns it.
fn compare_sums(shares: &[SignatureShare]) -> Option<CompressedSignature> {
    let slices: Vec<&[u8]> = shares.iter().map(|share| share.0.as_slice()).collect();
    let expected = min_sig::AggregateSignature::aggregate_serialized(&slices, false).ok();
    let expected = expected.map(|sum| CompressedSignature(sum.to_signature().compress()));
    assert_eq!(create_scheme(&[]).aggregate_shares(shares), expected, "{shares:?}");
    expected
}

/// Asserts that the reference gives the same verdict on [`DIGEST`], and returns it.
fn compare_verdicts(
    keys: &[Option<VotingPublicKey>],
    signers: &[u16],
    signature: CompressedSignature,
) -> bool {
    let get_key =
        |&index| min_sig::PublicKey::uncompress(&(*keys.get(usize::from(index))?)?.0).ok();
    let signer_keys: Option<Vec<_>> = signers.iter().map(get_key).collect();
    let point = min_sig::Signature::uncompress(&signature.0).ok();
    let expected = signer_keys.zip(point).is_some_and(|(keys, point)| {
        let keys: Vec<_> = keys.iter().collect();
        point.fast_aggregate_verify(true, &DIGEST.0, SIGNATURE_DOMAIN, &keys) == BLST_SUCCESS
    });
    let indexes: Vec<_> = signers.iter().copied().map(ValidatorIndex).collect();
    let verdict = create_scheme(keys).verify_aggregate(&indexes, &DIGEST, &signature);
    assert_eq!(verdict, expected, "signers {signers:?}, signature {signature}");
    expected
}

/// Double and add by a big-endian integer. The library's multiplication assumes G1.
fn multiply_point(point: G1Projective, bytes: &[u8]) -> G1Projective {
    let bits = bytes.iter().flat_map(|byte| (0..8).rev().map(move |shift| byte >> shift & 1 == 1));
    let identity = G1Affine::default().into();
    bits.fold(identity, |sum, bit| if bit { sum + sum + point } else { sum + sum })
}

/// Iterates over points whose order divides the cofactor. A pairing ignores them.
fn iter_torsion_points() -> impl Iterator<Item = G1Projective> {
    let encodings = (1..=u8::MAX).map(|x| {
        let mut bytes = [0; 48];
        (bytes[0], bytes[47]) = (0x80, x);
        bytes
    });
    let points = encodings.filter_map(|x| G1Affine::from_compressed_unchecked(&x).into_option());
    points.map(|point| multiply_point(point.into(), &(-Scalar::from(1)).to_bytes_be()) + point)
}

fn create_torsion_point() -> G1Projective {
    iter_torsion_points().next().unwrap()
}

#[test]
fn shares_and_proofs_of_possession_equal_the_reference() {
    let scheme = create_scheme(&[]);
    // Each digest is signed twice, and there are more of them than the scheme caches.
    for index in 0..80 {
        let key = create_key(index);
        let digest = Hash([index as u8 / 2; 32]);
        let reference = min_sig::SecretKey::key_gen(&Hash::from(key.clone()).0, &[]).unwrap();
        let expected = reference.sign(&digest.0, SIGNATURE_DOMAIN, &[]).serialize();
        assert_eq!(scheme.sign_share(&key, &digest).0, expected);
        let expected = reference.sign(&key.public_key().0, POSSESSION_DOMAIN, &[]).compress();
        assert_eq!(key.prove_possession().0, expected);
    }
}

#[test]
fn signer_sets_of_every_size_match_the_reference() {
    let mut keys = create_public_keys(42);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    (keys[0], keys[17]) = (None, None);
    let mut members: Vec<u16> = (1..42).filter(|&index| index != 17).collect();
    for count in 1..=members.len() {
        members.shuffle(&mut rng);
        let signers = &members[..count];
        let signature = compare_sums(&sign_shares(signers, &DIGEST)).unwrap();
        assert!(compare_verdicts(&keys, signers, signature));
        assert!(!compare_verdicts(&keys, &signers[1..], signature));
        // An index without a key, one out of range, and one that is repeated.
        for extra in [17, 42, signers[0]] {
            assert!(!compare_verdicts(&keys, &[signers, &[extra]].concat(), signature));
        }
        let other_signature = compare_sums(&sign_shares(signers, &Hash(rng.random()))).unwrap();
        assert!(!compare_verdicts(&keys, signers, other_signature));
    }
}

#[test]
fn signature_outside_the_subgroup_is_rejected() {
    let keys = create_public_keys(1);
    let torsion = create_torsion_point();
    let valid = G1Affine::from_uncompressed(&sign_shares(&[0], &DIGEST)[0].0).unwrap();
    assert!(compare_verdicts(&keys, &[0], CompressedSignature(valid.to_compressed())));
    for point in [torsion, torsion + valid] {
        assert!(!compare_verdicts(&keys, &[0], CompressedSignature(point.to_compressed())));
    }
}

#[test]
fn identity_signature_and_keys_that_cancel_are_rejected() {
    let mut keys = create_public_keys(4);
    let mut negated = keys[0].unwrap();
    negated.0[0] ^= 0x20;
    keys[1] = Some(negated);
    let identity = CompressedSignature(G1Affine::default().to_compressed());
    for signature in [identity, compare_sums(&sign_shares(&[0], &DIGEST)).unwrap()] {
        // The sum of two signers is computed by addition among 4 keys, and by subtraction among 3.
        for (keys, signers) in [(&keys[..], &[0, 1][..]), (&keys[..3], &[0, 1]), (&keys, &[])] {
            assert!(!compare_verdicts(keys, signers, signature));
        }
    }
    assert!(!compare_verdicts(&keys, &[0], identity));
}

#[test]
fn every_flipped_bit_of_a_signature_is_rejected() {
    let keys = create_public_keys(1);
    let valid = compare_sums(&sign_shares(&[0], &DIGEST)).unwrap();
    for bit in 0..8 * valid.0.len() {
        let mut signature = valid;
        signature.0[bit / 8] ^= 1 << (bit % 8);
        assert!(!compare_verdicts(&keys, &[0], signature), "bit {bit}");
    }
}

#[test]
fn unreduced_coordinate_is_rejected() {
    let modulus = hex::decode(
        "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab",
    );
    let keys = create_public_keys(32);
    let modulus = modulus.unwrap();
    // The sum of `x` and the modulus must fit below the three flag bits.
    let mut signatures = (0..32).map(|i| (i, compare_sums(&sign_shares(&[i], &DIGEST)).unwrap()));
    let (signer, mut signature) = signatures.find(|(_, sum)| sum.0[0] & 0x1f < 5).unwrap();
    let mut carry = false;
    for (byte, &addend) in signature.0.iter_mut().zip(&modulus).rev() {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    assert!(!compare_verdicts(&keys, &[signer], signature));
}

/// Addition has special cases for equal points, opposite points and the identity.
#[test]
fn sums_of_degenerate_and_malformed_shares_equal_the_reference() {
    let valid = G1Affine::from_uncompressed(&sign_shares(&[0], &DIGEST)[0].0).unwrap();
    let points = [valid, -valid, G1Affine::default(), create_torsion_point().into()];
    let pool = points.map(|point| SignatureShare(point.to_uncompressed()));
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    assert_eq!(compare_sums(&[]), None);
    for count in 1..200 {
        let mut shares: Vec<_> = (0..count).map(|_| pool[rng.random_range(0..4)]).collect();
        assert!(compare_sums(&shares).is_some());
        shares[count / 2].0[count / 8] ^= 1 << (count % 8);
        compare_sums(&shares);
    }
}

/// The batched affine addition of `blst` encodes the identity as `(0, 0)`, and adds it wrongly to a
/// point of order 3, which also has `x = 0`. A leader would then accept every group of these shares
/// and reject their total, with no share to remove.
#[test]
fn shares_whose_partial_sums_are_the_identity_and_of_order_three_sum_exactly() {
    const COFACTOR: u128 = 0x396c_8c00_5555_e156_8c00_aaab_0000_aaab;
    let mut points =
        iter_torsion_points().map(|p| multiply_point(p, &(COFACTOR / 3).to_be_bytes()));
    let torsion = points.find(|&point| G1Affine::from(point) != G1Affine::default()).unwrap();
    let signers = Vec::from_iter(0..64);
    let mut shares = sign_shares(&signers, &DIGEST);
    let valid = compare_sums(&shares[..5]).unwrap();
    let valid = G1Projective::from_compressed(&valid.0).unwrap();
    let colluding = [valid, -valid, valid, torsion - valid, valid - torsion];
    shares.splice(..5, colluding.map(|point| SignatureShare(point.to_uncompressed())));
    for count in [8, 64] {
        let signature = compare_sums(&shares[..count]).unwrap();
        assert!(compare_verdicts(&create_public_keys(64), &signers[..count], signature));
    }
}
