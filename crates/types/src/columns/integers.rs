//! A column of integers, in groups of 128. Each value is `minimum + step × offset`, and a group's
//! offsets have one width. A constant therefore takes no bits, and a multiple of a lot size few.

use arrayvec::ArrayVec;

use super::bits::{BitReader, BitWriter};
use crate::varint::{decode_zigzag, encode_zigzag};

const GROUP_LENGTH: usize = 128;
/// The bits of a width from 0 to 64.
const WIDTH_BITS: u32 = 7;

fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

fn compute_greatest_common_divisor(mut left: u64, mut right: u64) -> u64 {
    while left != 0 {
        (left, right) = (right % left, left);
    }
    right
}

#[derive(Default)]
pub(super) struct IntegerWriter {
    bits: BitWriter,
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

    fn write_group(&mut self) {
        let Self { bits, group } = self;
        let (Some(&minimum), Some(&maximum)) = (group.iter().min(), group.iter().max()) else {
            return;
        };
        let range = maximum.abs_diff(minimum);
        let differences = || group.iter().map(|value| value.abs_diff(minimum));
        // A step could save at most two bits of a smaller range, which is not worth the divisions.
        let mut step = if range < 8 { 1 } else { range };
        for difference in differences() {
            if step == 1 {
                break;
            }
            step = compute_greatest_common_divisor(step, difference);
        }
        for field in [encode_zigzag(minimum.into()) as u64, step] {
            bits.write_bits(count_bits(field).into(), WIDTH_BITS);
            bits.write_bits(field, count_bits(field));
        }
        let width = count_bits(range / step);
        bits.write_bits(width.into(), WIDTH_BITS);
        match (width, step) {
            (0, _) => {}
            (_, 1) => differences().for_each(|difference| bits.write_bits(difference, width)),
            _ => differences().for_each(|difference| bits.write_bits(difference / step, width)),
        }
        group.clear();
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        self.write_group();
        self.bits.into_bytes()
    }
}

/// Any bytes are a column of infinitely many integers.
pub(super) struct IntegerReader<'a> {
    bits: BitReader<'a>,
    remaining_count: usize,
    minimum: i64,
    step: u64,
    width: u32,
}

impl<'a> IntegerReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bits: BitReader::new(bytes), remaining_count: 0, minimum: 0, step: 0, width: 0 }
    }

    #[inline(always)]
    pub fn read_integer(&mut self) -> i64 {
        if self.remaining_count == 0 {
            self.read_group_header();
        }
        self.remaining_count -= 1;
        self.minimum.wrapping_add_unsigned(self.bits.read_bits(self.width).wrapping_mul(self.step))
    }

    /// A negative value becomes a size that no limit admits.
    #[inline(always)]
    pub fn read_size(&mut self) -> usize {
        self.read_integer().try_into().unwrap_or(usize::MAX)
    }

    #[cold]
    fn read_group_header(&mut self) {
        let read_width = |bits: &mut BitReader| (bits.read_bits(WIDTH_BITS) as u32).min(u64::BITS);
        let [minimum, step] = [(); 2].map(|()| {
            let width = read_width(&mut self.bits);
            self.bits.read_bits(width)
        });
        self.width = read_width(&mut self.bits);
        (self.minimum, self.step, self.remaining_count) =
            (decode_zigzag(minimum), step, GROUP_LENGTH);
    }
}
