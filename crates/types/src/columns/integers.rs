//! A column of integers, in groups of 128. Each value is `minimum + step × offset`, and a group's
//! offsets have one width in bits. A constant therefore takes no bits, and a multiple of a lot size few.

use arrayvec::ArrayVec;

use crate::varint::{append_varint, decode_zigzag, encode_zigzag, read_varint};

const GROUP_LENGTH: usize = 128;
/// A word that is read at any byte holds an offset of this width. Wider ones take a whole word.
const MAX_UNALIGNED_WIDTH: u32 = 56;
const MAX_OFFSET_BYTES: usize = 8 * GROUP_LENGTH;
/// Holds a group's offsets, and the rest of the word that starts with the last one.
type PaddedOffsets = [u8; MAX_OFFSET_BYTES + 8];

fn compute_greatest_common_divisor(mut left: u64, mut right: u64) -> u64 {
    while left != 0 {
        (left, right) = (right % left, left);
    }
    right
}

/// Divides `offsets`, whose maximum is `range`, by their greatest common divisor, and returns it.
fn factor_step(offsets: &mut [u64], range: u64) -> u64 {
    // A step could save at most two bits of a smaller range, which is not worth the divisions.
    let mut step = if range < 8 { 1 } else { range };
    for &offset in &*offsets {
        if step == 1 {
            return 1;
        }
        step = compute_greatest_common_divisor(offset % step, step);
    }
    offsets.iter_mut().for_each(|offset| *offset /= step);
    step
}

/// Appends the lowest `width` bits of each of `offsets`, least significant first.
fn append_offsets(output: &mut Vec<u8>, offsets: &[u64], width: u32) {
    let mut bytes: PaddedOffsets = [0; _];
    let mut pending_bits = 0;
    for (&offset, bit_offset) in offsets.iter().zip(iter_bit_offsets(width)) {
        let bits = pending_bits | offset << (bit_offset % 8);
        bytes[bit_offset / 8 % MAX_OFFSET_BYTES..][..8].copy_from_slice(&bits.to_le_bytes());
        pending_bits = bits.unbounded_shr((bit_offset as u32 % 8 + width) & !7);
    }
    output.extend_from_slice(&bytes[..(offsets.len() * width as usize).div_ceil(8)]);
}

#[inline(always)]
fn iter_bit_offsets(width: u32) -> impl Iterator<Item = usize> {
    (0..GROUP_LENGTH).map(move |index| index * usize::from(width as u8))
}

#[derive(Default)]
pub(super) struct IntegerWriter {
    bytes: Vec<u8>,
    group: ArrayVec<i64, GROUP_LENGTH>,
}

impl IntegerWriter {
    #[inline(always)]
    pub fn write_integer(&mut self, value: i64) {
        self.group.push(value);
        if self.group.is_full() {
            self.write_group();
        }
    }

    #[inline(always)]
    pub fn write_size(&mut self, value: usize) {
        self.write_integer(value as i64);
    }

    #[inline(never)]
    fn write_group(&mut self) {
        let extend_bounds = |(low, high): (i64, i64), &value| (low.min(value), high.max(value));
        let (minimum, maximum) = self.group.iter().fold((i64::MAX, i64::MIN), extend_bounds);
        let range = maximum.abs_diff(minimum);
        let mut offsets = [0; GROUP_LENGTH];
        let offsets = &mut offsets[..if range == 0 { 0 } else { self.group.len() }];
        for (offset, value) in offsets.iter_mut().zip(&self.group) {
            *offset = value.wrapping_sub(minimum) as u64;
        }
        let step = factor_step(offsets, range);
        let width = u64::BITS - (range / step).leading_zeros();
        let width = if width > MAX_UNALIGNED_WIDTH { u64::BITS } else { width };
        for field in [encode_zigzag(minimum.into()), step.into(), width.into()] {
            append_varint(&mut self.bytes, field);
        }
        append_offsets(&mut self.bytes, offsets, width);
        self.group.clear();
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        if !self.group.is_empty() {
            self.write_group();
        }
        self.bytes
    }
}

/// Whatever is missing or malformed reads as zero, so any bytes are an endless column.
pub(super) struct IntegerReader<'a> {
    bytes: &'a [u8],
    group: [i64; GROUP_LENGTH],
    /// The index in `group` of the next value. The next group is read at 0.
    next_index: usize,
}

impl<'a> IntegerReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, group: [0; GROUP_LENGTH], next_index: 0 }
    }

    #[inline(always)]
    pub fn read_integer(&mut self) -> i64 {
        let index = self.next_index % GROUP_LENGTH;
        if index == 0 {
            self.read_group();
        }
        self.next_index = index + 1;
        self.group[index]
    }

    /// A negative value becomes a size that no limit admits.
    #[inline(always)]
    pub fn read_size(&mut self) -> usize {
        self.read_integer() as usize
    }

    #[inline(never)]
    fn read_group(&mut self) {
        let [minimum, step, width] = [(); 3].map(|()| read_varint(&mut self.bytes).unwrap_or(0));
        let (minimum, width) = (decode_zigzag(minimum), width.min(64) as usize);
        if width == 0 {
            return self.group.fill(minimum);
        }
        let offsets;
        (offsets, self.bytes) = self.bytes.split_at(self.bytes.len().min(GROUP_LENGTH * width / 8));
        let mut padded: PaddedOffsets = [0; _];
        padded[..offsets.len()].copy_from_slice(offsets);
        let mask = u64::MAX >> (64 - width);
        let (present, missing) =
            self.group.split_at_mut((8 * offsets.len()).div_ceil(width).min(GROUP_LENGTH));
        for (value, bit_offset) in present.iter_mut().zip(iter_bit_offsets(width as u32)) {
            let word = padded[bit_offset / 8 % MAX_OFFSET_BYTES..].first_chunk();
            let word = u64::from_le_bytes(*word.expect("the offsets are padded"));
            *value =
                minimum.wrapping_add((word >> (bit_offset % 8) & mask).wrapping_mul(step) as i64);
        }
        missing.fill(minimum);
    }
}
