//! A column of short strings, such as trade ids and names.
//!
//! A string omits the prefix and the suffix that it shares with the previous string of its length.
//! The rest are digits of the smallest alphabet that has them all, and a UUID omits its hyphens.

use std::io;

use super::bits::{BitReader, BitWriter};
use super::integers::{IntegerReader, IntegerWriter};
use crate::TradeId;

pub(super) const TEXT_COLUMN_COUNT: usize = 5;
/// A character takes up to four bytes.
const MAX_LENGTH: usize = 4 * TradeId::MAX_CHARACTERS;
/// Shorter matches are mostly accidents, each of which would widen a group of its column.
const MIN_AFFIX_LENGTH: usize = 3;
/// No string is empty, so this length marks a UUID.
const UUID_MARKER: usize = 0;
const UUID_LENGTH: usize = 36;
const UUID_DIGIT_COUNT: usize = 32;
/// The offset and the length of each field between the hyphens.
const UUID_FIELDS: [(usize, usize); 5] = [(0, 8), (9, 4), (14, 4), (19, 4), (24, 12)];

struct Alphabet {
    digit_bits: u32,
    characters: [u8; 256],
    digits: [u8; 256],
}

impl Alphabet {
    const fn new(characters: &[u8]) -> Self {
        let digit_bits = characters.len().ilog2();
        let mut alphabet = Self { digit_bits, characters: [0; 256], digits: [0; 256] };
        let mut digit = 0;
        while digit < characters.len() {
            alphabet.characters[digit] = characters[digit];
            alphabet.digits[characters[digit] as usize] = digit as u8;
            digit += 1;
        }
        alphabet
    }

    #[inline(always)]
    fn write_digits(&self, bits: &mut BitWriter, characters: &[u8]) {
        let append_digit = |value: u64, &character: &u8| {
            value << self.digit_bits | u64::from(self.digits[usize::from(character)])
        };
        let value = characters.iter().rev().fold(0, append_digit);
        bits.write_bits(value, self.digit_bits * characters.len() as u32);
    }

    #[inline(always)]
    fn read_digits(&self, bits: &mut BitReader, characters: &mut [u8]) {
        let mut value = bits.read_bits(self.digit_bits * characters.len() as u32);
        let mask = !u8::MAX.unbounded_shl(self.digit_bits);
        for character in characters {
            *character = self.characters[usize::from(value as u8 & mask)];
            value >>= self.digit_bits;
        }
    }
}

const ALL_BYTES: [u8; 256] = {
    let mut bytes = [0; 256];
    let mut index = 0;
    while index < bytes.len() {
        bytes[index] = index as u8;
        index += 1;
    }
    bytes
};

static ALPHABETS: [Alphabet; 4] = [
    Alphabet::new(b"0123456789abcdef"),
    Alphabet::new(b"0123456789ABCDEF"),
    Alphabet::new(b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"),
    Alphabet::new(&ALL_BYTES),
];

/// For each byte, one bit per alphabet that has it.
static ALPHABET_MASKS: [u8; 256] = {
    let mut masks = [0; 256];
    let mut index = 0;
    while index < ALPHABETS.len() {
        let mut digit = 0;
        while digit < 1 << ALPHABETS[index].digit_bits {
            masks[ALPHABETS[index].characters[digit] as usize] |= 1 << index;
            digit += 1;
        }
        index += 1;
    }
    masks
};

/// The previous string of each length, which is zeros at first. That of a UUID has no hyphens.
#[derive(Default)]
struct PreviousStrings(Vec<Vec<u8>>);

impl PreviousStrings {
    #[inline(always)]
    fn get_string(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() <= length {
            self.0.resize(length + 1, Vec::new());
        }
        let string = &mut self.0[length];
        if string.is_empty() {
            string.resize(if length == UUID_MARKER { UUID_DIGIT_COUNT } else { length }, 0);
        }
        string
    }
}

#[inline(always)]
fn remove_hyphens(text: &[u8]) -> Option<[u8; UUID_DIGIT_COUNT]> {
    let uuid = <&[u8; UUID_LENGTH]>::try_from(text).ok()?;
    let mut digits = [0; UUID_DIGIT_COUNT];
    for (index, (offset, length)) in UUID_FIELDS.into_iter().enumerate() {
        digits[offset - index..][..length].copy_from_slice(&uuid[offset..][..length]);
    }
    UUID_FIELDS[1..].iter().all(|(offset, _)| uuid[offset - 1] == b'-').then_some(digits)
}

#[inline(always)]
fn insert_hyphens(digits: &[u8]) -> [u8; UUID_LENGTH] {
    let mut uuid = [b'-'; UUID_LENGTH];
    for (index, (offset, length)) in UUID_FIELDS.into_iter().enumerate() {
        uuid[offset..][..length].copy_from_slice(&digits[offset - index..][..length]);
    }
    uuid
}

#[inline(always)]
fn measure_affix<'a>(pairs: impl Iterator<Item = (&'a u8, &'a u8)>) -> usize {
    let length = pairs.take_while(|(left, right)| left == right).count();
    if length < MIN_AFFIX_LENGTH { 0 } else { length }
}

#[derive(Default)]
pub(super) struct TextWriter {
    lengths: IntegerWriter,
    prefix_lengths: IntegerWriter,
    suffix_lengths: IntegerWriter,
    alphabets: IntegerWriter,
    digits: BitWriter,
    previous: PreviousStrings,
}

impl TextWriter {
    /// `text` must have 1 to `MAX_LENGTH` bytes.
    pub fn write_text(&mut self, text: &[u8]) {
        let uuid_digits = remove_hyphens(text);
        let (length, text) = match &uuid_digits {
            Some(digits) => (UUID_MARKER, &digits[..]),
            None => (text.len(), text),
        };
        let previous = self.previous.get_string(length);
        let prefix_length = measure_affix(text.iter().zip(&*previous));
        let rest = &text[prefix_length..];
        let suffix_length = measure_affix(rest.iter().rev().zip(previous.iter().rev()));
        previous.copy_from_slice(text);
        let middle = &rest[..rest.len() - suffix_length];
        let mask = middle.iter().fold(!0, |mask, &byte| mask & ALPHABET_MASKS[usize::from(byte)]);
        let alphabet_index = mask.trailing_zeros() as usize;
        self.lengths.write_size(length);
        self.prefix_lengths.write_size(prefix_length);
        self.suffix_lengths.write_size(suffix_length);
        self.alphabets.write_size(alphabet_index);
        let alphabet = &ALPHABETS[alphabet_index];
        let (words, remainder) = middle.as_chunks::<8>();
        words.iter().for_each(|word| alphabet.write_digits(&mut self.digits, word));
        alphabet.write_digits(&mut self.digits, remainder);
    }

    pub fn into_columns(self) -> [Vec<u8>; TEXT_COLUMN_COUNT] {
        [
            self.lengths.into_bytes(),
            self.prefix_lengths.into_bytes(),
            self.suffix_lengths.into_bytes(),
            self.alphabets.into_bytes(),
            self.digits.into_bytes(),
        ]
    }
}

pub(super) struct TextReader<'a> {
    lengths: IntegerReader<'a>,
    prefix_lengths: IntegerReader<'a>,
    suffix_lengths: IntegerReader<'a>,
    alphabets: IntegerReader<'a>,
    digits: BitReader<'a>,
    previous: PreviousStrings,
    uuid: [u8; UUID_LENGTH],
}

impl<'a> TextReader<'a> {
    pub fn new(mut take_column: impl FnMut() -> io::Result<&'a [u8]>) -> io::Result<Self> {
        Ok(Self {
            lengths: IntegerReader::new(take_column()?),
            prefix_lengths: IntegerReader::new(take_column()?),
            suffix_lengths: IntegerReader::new(take_column()?),
            alphabets: IntegerReader::new(take_column()?),
            digits: BitReader::new(take_column()?),
            previous: PreviousStrings::default(),
            uuid: [0; UUID_LENGTH],
        })
    }

    pub fn read_text(&mut self) -> io::Result<&[u8]> {
        let length = self.lengths.read_size();
        if length > MAX_LENGTH {
            return Err(io::Error::other(format!("string length {length} exceeds {MAX_LENGTH}")));
        }
        let text = self.previous.get_string(length);
        let prefix_length = self.prefix_lengths.read_size();
        let suffix_length = self.suffix_lengths.read_size();
        let end = text.len().checked_sub(suffix_length);
        let middle = end.and_then(|end| text.get_mut(prefix_length..end)).ok_or_else(|| {
            io::Error::other(format!(
                "prefix_length {prefix_length} and suffix_length {suffix_length} exceed the string"
            ))
        })?;
        let index = self.alphabets.read_size();
        let alphabet = ALPHABETS.get(index);
        let alphabet =
            alphabet.ok_or_else(|| io::Error::other(format!("alphabet {index} is unknown")))?;
        let (words, remainder) = middle.as_chunks_mut::<8>();
        words.iter_mut().for_each(|word| alphabet.read_digits(&mut self.digits, word));
        alphabet.read_digits(&mut self.digits, remainder);
        if length == UUID_MARKER {
            self.uuid = insert_hyphens(text);
            return Ok(&self.uuid);
        }
        Ok(text)
    }
}
