//! Caches of decompressed public keys. Each key `A` comes with `2¹²⁸·A`, which halves the doublings of
//! a multiplication.

use std::sync::LazyLock;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::point::AffinePoint;
use crate::PublicKey;
use crate::bounded_cache::BoundedCache;

/// It exceeds the number of participants. The caches grow as keys are used, to at most 6 and 5 MiB.
const MAX_CACHED_KEYS: usize = 14_336;

type KeyCache<P> = LazyLock<BoundedCache<PublicKey, Option<[P; 2]>, MAX_CACHED_KEYS>>;

static KEYS: KeyCache<EdwardsPoint> = LazyLock::new(BoundedCache::new);
static AFFINE_KEYS: KeyCache<AffinePoint> = LazyLock::new(BoundedCache::new);

fn compute_key_points(key: PublicKey) -> Option<[EdwardsPoint; 2]> {
    let point = CompressedEdwardsY(key.0).decompress()?;
    let factor = Scalar::from(u128::MAX) + Scalar::ONE;
    Some([point, EdwardsPoint::vartime_double_scalar_mul_basepoint(&factor, &point, &Scalar::ZERO)])
}

/// Returns `None` if `key` is no point.
pub(super) fn find_key_points(key: PublicKey) -> Option<[EdwardsPoint; 2]> {
    KEYS.get_or_compute(key, || compute_key_points(key))
}

/// Returns `None` if `key` is no point.
pub(super) fn find_affine_key_points(key: PublicKey) -> Option<[AffinePoint; 2]> {
    let compute_points = || Some(compute_key_points(key)?.each_ref().map(AffinePoint::from_point));
    AFFINE_KEYS.get_or_compute(key, compute_points)
}
