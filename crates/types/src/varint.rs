//! Integers of variable length.

use std::io;

/// Appends `value` in unsigned LEB128.
#[inline(always)]
pub(crate) fn append_varint(output: &mut Vec<u8>, mut value: u128) {
    while value >= 1 << 35 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    // The last five bytes need no branch, which would be mispredicted.
    let value = value as u64;
    let groups = (0..5).fold(0, |groups, index| groups | (value & 0x7f << (7 * index)) << index);
    let continued_count = (value | 1).ilog2() / 7;
    let continuation_bits = 0x8080_8080 & ((1 << (8 * continued_count)) - 1);
    let length = output.len() + continued_count as usize + 1;
    output.extend_from_slice(&u64::to_le_bytes(groups | continuation_bits));
    output.truncate(length);
}

#[derive(Default)]
pub(crate) struct VarintReader {
    /// Whether an integer has ended with a needless zero byte.
    pub has_padding: bool,
}

impl VarintReader {
    #[inline(always)]
    pub fn read_varint(&mut self, input: &mut &[u8]) -> io::Result<u64> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = *input.split_off_first().ok_or(io::ErrorKind::UnexpectedEof)?;
            if shift == u64::BITS - 1 && byte > 1 {
                break;
            }
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                self.has_padding |= shift > 0 && byte == 0;
                return Ok(value);
            }
        }
        Err(io::Error::other("a varint exceeds 64 bits"))
    }
}

#[inline(always)]
pub(crate) fn read_varint(input: &mut &[u8]) -> io::Result<u64> {
    VarintReader::default().read_varint(input)
}

/// Maps 0, -1, 1, -2 and so on to 0, 1, 2, 3 and so on.
#[inline]
pub(crate) fn encode_zigzag(value: i128) -> u128 {
    (value << 1 ^ value >> (i128::BITS - 1)) as u128
}

#[inline]
pub(crate) fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}
