//! Operators for the integers modulo 2²⁵⁵ − 19 of `fiat-crypto`, whose arithmetic is formally verified.
//!
//! A sum or a difference is [`Unreduced`], so the types enforce the library's bounds on the limbs.

use std::ops::{Add, Mul, Neg, Sub};

use fiat_crypto::curve25519_64 as fiat;

#[derive(Clone, Copy)]
pub(super) struct FieldElement(fiat::fiat_25519_tight_field_element);

#[derive(Clone, Copy)]
pub(super) struct Unreduced(fiat::fiat_25519_loose_field_element);

impl FieldElement {
    pub const ZERO: Self = Self(fiat::fiat_25519_tight_field_element([0; 5]));
    pub const ONE: Self = Self(fiat::fiat_25519_tight_field_element([1, 0, 0, 0, 0]));

    /// Reads 255 little-endian bits, and ignores the highest bit of `bytes`.
    pub const fn from_bytes(mut bytes: [u8; 32]) -> Self {
        bytes[31] &= 0x7f;
        let mut element = Self::ZERO;
        fiat::fiat_25519_from_bytes(&mut element.0, &bytes);
        element
    }

    /// Returns the canonical encoding.
    pub fn to_bytes(self) -> [u8; 32] {
        let mut bytes = [0; 32];
        fiat::fiat_25519_to_bytes(&mut bytes, &self.0);
        bytes
    }
}

impl Unreduced {
    const ZERO: Self = Self(fiat::fiat_25519_loose_field_element([0; 5]));

    #[inline(always)]
    pub fn reduce(self) -> FieldElement {
        let mut element = FieldElement::ZERO;
        fiat::fiat_25519_carry(&mut element.0, &self.0);
        element
    }
}

impl From<FieldElement> for Unreduced {
    #[inline(always)]
    fn from(element: FieldElement) -> Self {
        let mut unreduced = Self::ZERO;
        fiat::fiat_25519_relax(&mut unreduced.0, &element.0);
        unreduced
    }
}

impl PartialEq for FieldElement {
    fn eq(&self, other: &Self) -> bool {
        self.to_bytes() == other.to_bytes()
    }
}

impl Add for FieldElement {
    type Output = Unreduced;

    #[inline(always)]
    fn add(self, other: Self) -> Unreduced {
        let mut sum = Unreduced::ZERO;
        fiat::fiat_25519_add(&mut sum.0, &self.0, &other.0);
        sum
    }
}

impl Sub for FieldElement {
    type Output = Unreduced;

    #[inline(always)]
    fn sub(self, other: Self) -> Unreduced {
        let mut difference = Unreduced::ZERO;
        fiat::fiat_25519_sub(&mut difference.0, &self.0, &other.0);
        difference
    }
}

impl Neg for FieldElement {
    type Output = Self;

    fn neg(self) -> Self {
        (Self::ZERO - self).reduce()
    }
}

impl Mul for Unreduced {
    type Output = FieldElement;

    #[inline(always)]
    fn mul(self, other: Self) -> FieldElement {
        let mut product = FieldElement::ZERO;
        fiat::fiat_25519_carry_mul(&mut product.0, &self.0, &other.0);
        product
    }
}

impl Mul for FieldElement {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Unreduced::from(self) * Unreduced::from(other)
    }
}
