//! Points of the curve `y² − x² = 1 + d·x²·y²` that are built from both coordinates.
//!
//! `curve25519-dalek` builds a point only by a square root. The additions are those of Hisil, Wong,
//! Carter and Dawson (2008, section 3.1), which are right for every pair of points of this curve.

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::constants::EIGHT_TORSION;

use super::field::{FieldElement, Unreduced};

/// `d`, which is −121665/121666.
const CURVE_CONSTANT: FieldElement = FieldElement::from_bytes([
    0xa3, 0x78, 0x59, 0x13, 0xca, 0x4d, 0xeb, 0x75, 0xab, 0xd8, 0x41, 0x41, 0x4d, 0x0a, 0x70, 0x00,
    0x98, 0xe8, 0x79, 0x77, 0x79, 0x40, 0xc7, 0x8c, 0x73, 0xfe, 0x6f, 0x2b, 0xee, 0x6c, 0x03, 0x52,
]);
/// `2d`.
const DOUBLED_CURVE_CONSTANT: FieldElement = FieldElement::from_bytes([
    0x59, 0xf1, 0xb2, 0x26, 0x94, 0x9b, 0xd6, 0xeb, 0x56, 0xb1, 0x83, 0x82, 0x9a, 0x14, 0xe0, 0x00,
    0x30, 0xd1, 0xf3, 0xee, 0xf2, 0x80, 0x8e, 0x19, 0xe7, 0xfc, 0xdf, 0x56, 0xdc, 0xd9, 0x06, 0x24,
]);
const SQUARE_ROOT_OF_MINUS_ONE: FieldElement = FieldElement::from_bytes([
    0xb0, 0xa0, 0x0e, 0x4a, 0x27, 0x1b, 0xee, 0xc4, 0x78, 0xe4, 0x2f, 0xad, 0x06, 0x18, 0x43, 0x2f,
    0xa7, 0xd7, 0xfb, 0x3d, 0x99, 0x00, 0x4d, 0x2b, 0x0b, 0xdf, 0xc1, 0x4f, 0x80, 0x24, 0x83, 0x2b,
]);
const ONE_HALF: FieldElement = FieldElement::from_bytes([
    0xf7, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff,
    0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x3f,
]);
const ONE: FieldElement = FieldElement::ONE;

/// Returns the encoding of `point`, and that of its `x` or of `−x`.
pub(super) fn encode_coordinates(point: &EdwardsPoint) -> ([u8; 32], [u8; 32]) {
    // The sum with a point of order 4 has the `y` coordinate `±√−1·x`.
    let [encoding, rotated] = EdwardsPoint::compress_batch(&[*point, point + EIGHT_TORSION[2]]);
    (encoding.0, (FieldElement::from_bytes(rotated.0) * SQUARE_ROOT_OF_MINUS_ONE).to_bytes())
}

/// A point in the form that is the cheapest to add.
#[derive(Clone, Copy)]
pub(super) struct AffinePoint {
    /// `(y + x)/2` and `(y − x)/2`. Negation swaps them.
    sums: [Unreduced; 2],
    /// `d·x·y`.
    product: FieldElement,
}

impl AffinePoint {
    /// Returns the point that `encoding` decompresses to under the rules of ZIP-215. Returns `None`
    /// unless `x_encoding` is that of its `x` or of `−x`.
    pub fn from_coordinates(encoding: [u8; 32], x_encoding: [u8; 32]) -> Option<Self> {
        let (x, y) = (FieldElement::from_bytes(x_encoding), FieldElement::from_bytes(encoding));
        let x = if x.to_bytes()[0] & 1 == encoding[31] >> 7 { x } else { -x };
        let product = x * y;
        let scaled_product = product * CURVE_CONSTANT;
        let is_on_curve = (y + x) * (y - x) == (ONE + scaled_product * product).reduce();
        let (x, y) = (x * ONE_HALF, y * ONE_HALF);
        is_on_curve.then(|| Self { sums: [y + x, y - x], product: scaled_product })
    }

    pub fn from_point(point: &EdwardsPoint) -> Self {
        let (encoding, x_encoding) = encode_coordinates(point);
        Self::from_coordinates(encoding, x_encoding).expect("point is on the curve")
    }

    /// Returns `sums` of the point or of its negation, without a branch.
    #[inline(always)]
    fn get_sums(&self, is_negated: bool) -> [Unreduced; 2] {
        [self.sums[usize::from(is_negated)], self.sums[usize::from(!is_negated)]]
    }
}

/// The point `(x/z, y/z)`, with `t = x·y/z`.
#[derive(Clone, Copy)]
pub(super) struct ExtendedPoint {
    x: FieldElement,
    y: FieldElement,
    z: FieldElement,
    t: FieldElement,
}

impl ExtendedPoint {
    pub const IDENTITY: Self =
        Self { x: FieldElement::ZERO, y: ONE, z: ONE, t: FieldElement::ZERO };

    pub fn from_affine(point: &AffinePoint, is_negated: bool) -> Self {
        let [sum, difference] = point.get_sums(is_negated).map(Unreduced::reduce);
        let (x, y) = ((sum - difference).reduce(), (sum + difference).reduce());
        Self { x, y, z: ONE, t: x * y }
    }

    #[inline(never)]
    pub fn add_affine(&mut self, point: &AffinePoint, is_negated: bool) {
        *self = self.combine(point.get_sums(is_negated), point.product, self.z, is_negated);
    }

    #[inline(never)]
    pub fn add_point(&mut self, point: &Self) {
        let sums = [point.y + point.x, point.y - point.x];
        let z_product = Unreduced::from(self.z) * (point.z + point.z);
        *self = self.combine(sums, point.t * DOUBLED_CURVE_CONSTANT, z_product, false);
    }

    /// Adds a point of which it gets `y ± x`, `2d·t` and `2z·self.z`, or half of each. The letters are
    /// those of the paper.
    #[inline(always)]
    fn combine(
        &self,
        [sum, difference]: [Unreduced; 2],
        product: FieldElement,
        z_product: FieldElement,
        is_product_negated: bool,
    ) -> Self {
        let (a, b) = ((self.y - self.x) * difference, (self.y + self.x) * sum);
        let (c, d) = (self.t * product, z_product);
        let sums = [d - c, d + c];
        let (f, g) =
            (sums[usize::from(is_product_negated)], sums[usize::from(!is_product_negated)]);
        let (e, h) = (b - a, b + a);
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }

    /// Multiplies the point by `2^exponent`.
    pub fn shift_left(&mut self, exponent: u32) {
        (0..exponent).for_each(|_| self.add_point(&{ *self }));
    }

    /// Returns whether eight times the point is the identity.
    pub fn is_small_order(mut self) -> bool {
        self.shift_left(3);
        self.x == FieldElement::ZERO && self.y == self.z && self.z != FieldElement::ZERO
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;

    use super::*;

    #[test]
    fn point_is_built_only_from_its_own_x() {
        for factor in 0..100_u8 {
            let point =
                EdwardsPoint::mul_base(&factor.into()) + EIGHT_TORSION[usize::from(factor % 8)];
            let (encoding, x_encoding) = encode_coordinates(&point);
            assert!(AffinePoint::from_coordinates(encoding, x_encoding).is_some());
            let other_x = encode_coordinates(&EdwardsPoint::mul_base(&Scalar::from(200_u8))).1;
            assert!(AffinePoint::from_coordinates(encoding, other_x).is_none());
        }
    }
}
