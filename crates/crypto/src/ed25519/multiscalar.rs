//! Pippenger's sum of multiples of points, for signed 128-bit factors. Its time depends on them.

use super::point::{AffinePoint, ExtendedPoint};

/// The field multiplications of one addition to a bucket, and those that each bucket adds to a column.
const ADDITION_COST: usize = 7;
const BUCKET_COST: usize = 12;
const MAX_WINDOW_BITS: u32 = 12;

pub(super) type Term = (i128, AffinePoint);

pub(super) fn sum_multiples(terms: &[Term]) -> ExtendedPoint {
    let estimate_cost = |&window_bits: &u32| {
        let column_cost = terms.len() * ADDITION_COST + (BUCKET_COST << (window_bits - 1));
        column_cost * i128::BITS.div_ceil(window_bits) as usize
    };
    let window_bits = (2..=MAX_WINDOW_BITS).min_by_key(estimate_cost).expect("there is a width");
    // The bucket at index i sums the points whose digit is ±(i + 1).
    let mut buckets = vec![None::<ExtendedPoint>; 1 << (window_bits - 1)];
    let mut total = ExtendedPoint::IDENTITY;
    for shift in (0..i128::BITS).step_by(window_bits as usize).rev() {
        for (factor, point) in terms {
            let digit = get_digit(*factor, shift, window_bits);
            match (digit.unsigned_abs() as usize).checked_sub(1).map(|index| &mut buckets[index]) {
                None => {}
                Some(Some(bucket)) => bucket.add_affine(point, digit < 0),
                Some(empty) => *empty = Some(ExtendedPoint::from_affine(point, digit < 0)),
            }
        }
        total.shift_left(window_bits);
        let mut running_sum = ExtendedPoint::IDENTITY;
        for bucket in buckets.iter_mut().rev().skip_while(|bucket| bucket.is_none()) {
            if let Some(bucket) = bucket.take() {
                running_sum.add_point(&bucket);
            }
            total.add_point(&running_sum);
        }
    }
    total
}

/// Returns Booth's digit of weight `2^shift`, whose magnitude is at most `2^(window_bits − 1)`.
#[inline(always)]
fn get_digit(factor: i128, shift: u32, window_bits: u32) -> i32 {
    let bits = if shift == 0 { factor << 1 } else { factor >> (shift - 1) } as i32;
    let unused_bits = i32::BITS - window_bits;
    (bits >> 1 << unused_bits >> unused_bits) + (bits & 1)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::ed25519::convert_factor;

    const EDGE_FACTORS: [i128; 6] = [i128::MIN, i128::MAX, -1, 0, 1, i128::MAX / 0xff * 0x80];

    #[test]
    fn digits_of_every_width_sum_to_the_factor() {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        for factor in EDGE_FACTORS.into_iter().chain((0..100).map(|_| random.random())) {
            for window_bits in 2..=MAX_WINDOW_BITS {
                let mut sum = Scalar::ZERO;
                for shift in (0..i128::BITS).step_by(window_bits as usize) {
                    let digit = get_digit(factor, shift, window_bits);
                    assert!(digit.unsigned_abs() <= 1 << (window_bits - 1));
                    sum += convert_factor(digit.into()) * Scalar::from(1_u128 << shift);
                }
                assert_eq!(sum, convert_factor(factor), "{factor} in {window_bits} bits");
            }
        }
    }

    #[test]
    fn sum_equals_that_of_the_library_with_repeated_opposite_and_small_order_points() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut create_point = || EdwardsPoint::mul_base(&Scalar::from(random.random::<u128>()));
        let mut points = EIGHT_TORSION.to_vec();
        points.extend(EIGHT_TORSION.map(|torsion| create_point() + torsion));
        points.extend(points.clone().into_iter().map(|point| -point));
        let affine_points = Vec::from_iter(points.iter().map(AffinePoint::from_point));
        for term_count in [0, 1, 2, 7, 50, 300, 2_000, 30_000] {
            let mut sums = vec![Scalar::ZERO; points.len()];
            let mut terms = Vec::from_iter((0..term_count).map(|_| {
                let factor = EDGE_FACTORS.get(random.random_range(0..12)).copied();
                let factor = factor.unwrap_or_else(|| random.random());
                let index = random.random_range(0..points.len());
                sums[index] += convert_factor(factor);
                (factor, affine_points[index])
            }));
            let expected: EdwardsPoint = sums.iter().zip(&points).map(|(s, point)| s * point).sum();
            terms.push((-1, AffinePoint::from_point(&expected)));
            assert!(sum_multiples(&terms).is_small_order(), "{term_count} terms");
            terms.push((1, affine_points[EIGHT_TORSION.len()]));
            assert!(!sum_multiples(&terms).is_small_order(), "{term_count} terms");
        }
    }
}
