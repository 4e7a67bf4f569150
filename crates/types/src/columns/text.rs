//! A column of short strings, such as trade ids and names.
//!
//! A UUID omits its hyphens. Any other string omits the prefix and the suffix that it shares with the
//! previous string of its length. The remaining characters of all strings are collected by alphabet, and
//! converted to binary at once, which lets the conversion use vector instructions.

use std::io;
use std::ops::Range;

use base64_simd::URL_SAFE_NO_PAD;
use hex_simd::AsciiCase;

use super::integers::{IntegerReader, IntegerWriter};
use crate::TradeId;
use crate::packed_trades::read_bytes;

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

#[derive(Clone, Copy)]
enum Alphabet {
    LowercaseHex,
    UppercaseHex,
    /// Letters, digits, `-` and `_`.
    Base64,
    Bytes,
}

impl Alphabet {
    const ALL: [Self; 4] = [Self::LowercaseHex, Self::UppercaseHex, Self::Base64, Self::Bytes];

    /// Returns the index of the first alphabet that has all `characters`.
    #[inline(always)]
    fn select_index(characters: &[u8]) -> usize {
        // One bit per alphabet. Without a branch or a table, it is vectorised.
        let get_mask = |byte: u8| {
            let is_within = |first: u8, count| byte.wrapping_sub(first) < count;
            let is_digit = is_within(b'0', 10);
            let is_letter = (byte | 0x20).wrapping_sub(b'a') < 26;
            u8::from(is_digit | is_within(b'a', 6))
                | u8::from(is_digit | is_within(b'A', 6)) << 1
                | u8::from(is_digit | is_letter | (byte == b'-') | (byte == b'_')) << 2
                | 1 << 3
        };
        let mask = match characters.last_chunk::<16>() {
            Some(last) => {
                let mut masks = last.map(get_mask);
                for chunk in characters[..characters.len() - 1].as_chunks::<16>().0 {
                    masks.iter_mut().zip(chunk).for_each(|(mask, &byte)| *mask &= get_mask(byte));
                }
                masks.into_iter().fold(!0, |all, mask| all & mask)
            }
            None => characters.iter().fold(!0, |all, &byte| all & get_mask(byte)),
        };
        mask.trailing_zeros() as usize
    }

    fn pack_characters(self, mut characters: Vec<u8>) -> Vec<u8> {
        const SELECTED: &str = "the alphabet has all characters, and they fill whole bytes";
        let mut append_padding = |unit| {
            characters.resize(characters.len().next_multiple_of(unit), b'0');
        };
        match self {
            Self::LowercaseHex | Self::UppercaseHex => {
                append_padding(2);
                hex_simd::decode_to_vec(characters).expect(SELECTED)
            }
            Self::Base64 => {
                append_padding(4);
                URL_SAFE_NO_PAD.decode_to_vec(characters).expect(SELECTED)
            }
            Self::Bytes => characters,
        }
    }

    fn unpack_characters(self, bytes: &[u8]) -> Vec<u8> {
        match self {
            Self::LowercaseHex => hex_simd::encode_type(bytes, AsciiCase::Lower),
            Self::UppercaseHex => hex_simd::encode_type(bytes, AsciiCase::Upper),
            Self::Base64 => URL_SAFE_NO_PAD.encode_type(bytes),
            Self::Bytes => bytes.to_vec(),
        }
    }
}

#[inline(always)]
fn remove_hyphens(text: &[u8]) -> Option<[u8; UUID_DIGIT_COUNT]> {
    let uuid = <&[u8; UUID_LENGTH]>::try_from(text).ok()?;
    let mut digits = [0; UUID_DIGIT_COUNT];
    for (index, &(offset, length)) in UUID_FIELDS.iter().enumerate() {
        digits[offset - index..][..length].copy_from_slice(&uuid[offset..][..length]);
    }
    UUID_FIELDS[1..].iter().all(|(offset, _)| uuid[offset - 1] == b'-').then_some(digits)
}

#[inline(always)]
fn append_uuid(output: &mut Vec<u8>, digits: &[u8]) {
    output.extend_from_slice(&[b'-'; UUID_LENGTH]);
    let uuid = output.last_chunk_mut::<UUID_LENGTH>().expect("the hyphens have been appended");
    for (index, &(offset, length)) in UUID_FIELDS.iter().enumerate() {
        uuid[offset..][..length].copy_from_slice(&digits[offset - index..][..length]);
    }
}

#[inline(always)]
fn measure_affix<'a>(pairs: impl Iterator<Item = (&'a u8, &'a u8)>) -> usize {
    let length = pairs.take_while(|(left, right)| left == right).count();
    if length < MIN_AFFIX_LENGTH { 0 } else { length }
}

pub(super) struct TextWriter<'a> {
    alphabets: IntegerWriter,
    lengths: IntegerWriter,
    prefix_lengths: IntegerWriter,
    suffix_lengths: IntegerWriter,
    characters: [Vec<u8>; Alphabet::ALL.len()],
    /// By length. It is empty if there is none.
    previous_texts: [&'a [u8]; MAX_LENGTH + 1],
}

impl Default for TextWriter<'_> {
    fn default() -> Self {
        let (alphabets, lengths, prefix_lengths, suffix_lengths, characters) = Default::default();
        let previous_texts = [&[][..]; MAX_LENGTH + 1];
        Self { alphabets, lengths, prefix_lengths, suffix_lengths, characters, previous_texts }
    }
}

impl<'a> TextWriter<'a> {
    /// `text` must have 1 to `MAX_LENGTH` bytes.
    pub fn write_text(&mut self, text: &'a [u8]) {
        if let Some(digits) = remove_hyphens(text) {
            self.lengths.write_size(UUID_MARKER);
            return self.write_characters(&digits);
        }
        let previous = std::mem::replace(&mut self.previous_texts[text.len()], text);
        let prefix_length = measure_affix(text.iter().zip(previous));
        let rest = &text[prefix_length..];
        let suffix_length = measure_affix(rest.iter().rev().zip(previous.iter().rev()));
        self.lengths.write_size(text.len());
        self.prefix_lengths.write_size(prefix_length);
        self.suffix_lengths.write_size(suffix_length);
        self.write_characters(&rest[..rest.len() - suffix_length]);
    }

    #[inline(always)]
    fn write_characters(&mut self, characters: &[u8]) {
        let alphabet_index = Alphabet::select_index(characters);
        self.alphabets.write_size(alphabet_index);
        self.characters[alphabet_index].extend_from_slice(characters);
    }

    pub fn into_columns(self) -> impl Iterator<Item = Vec<u8>> + use<> {
        let integers = [self.alphabets, self.lengths, self.prefix_lengths, self.suffix_lengths];
        let characters = Alphabet::ALL.into_iter().zip(self.characters);
        (integers.map(IntegerWriter::into_bytes).into_iter())
            .chain(characters.map(|(alphabet, characters)| alphabet.pack_characters(characters)))
    }
}

pub(super) struct TextReader<'a> {
    alphabets: IntegerReader<'a>,
    lengths: IntegerReader<'a>,
    prefix_lengths: IntegerReader<'a>,
    suffix_lengths: IntegerReader<'a>,
    /// By alphabet, with the number of those that have been read.
    characters: [(Vec<u8>, usize); Alphabet::ALL.len()],
    /// All strings that have been read.
    pub texts: Vec<u8>,
    /// Whether every string consists of printable ASCII.
    pub is_printable: bool,
    /// By length, the end in `texts` of the previous string, or 0.
    previous_ends: [usize; MAX_LENGTH + 1],
}

impl<'a> TextReader<'a> {
    pub fn new(mut take_column: impl FnMut() -> io::Result<&'a [u8]>) -> io::Result<Self> {
        let mut reader = Self {
            alphabets: IntegerReader::new(take_column()?),
            lengths: IntegerReader::new(take_column()?),
            prefix_lengths: IntegerReader::new(take_column()?),
            suffix_lengths: IntegerReader::new(take_column()?),
            characters: Default::default(),
            texts: Vec::new(),
            is_printable: false,
            previous_ends: [0; MAX_LENGTH + 1],
        };
        for (alphabet, (characters, _)) in Alphabet::ALL.into_iter().zip(&mut reader.characters) {
            *characters = alphabet.unpack_characters(take_column()?);
        }
        let (bytes, _) = &reader.characters[Alphabet::Bytes as usize];
        reader.is_printable =
            bytes.iter().fold(true, |all, byte| all & (b' '..=b'~').contains(byte));
        let character_count: usize = reader.characters.iter().map(|(all, _)| all.len()).sum();
        reader.texts.reserve(character_count * 5 / 4);
        Ok(reader)
    }

    /// Appends the next string to `texts`, and returns its range.
    #[inline(always)]
    pub fn read_text(&mut self) -> io::Result<Range<usize>> {
        let index = self.alphabets.read_size();
        let Some((characters, read_count)) = self.characters.get_mut(index) else {
            return Err(io::Error::other(format!("alphabet {index} is unknown")));
        };
        let mut unread = &characters[*read_count..];
        let (start, length) = (self.texts.len(), self.lengths.read_size());
        if length == UUID_MARKER {
            append_uuid(&mut self.texts, read_bytes(&mut unread, UUID_DIGIT_COUNT)?);
            *read_count += UUID_DIGIT_COUNT;
            return Ok(start..self.texts.len());
        }
        let Some(previous_end) = self.previous_ends.get_mut(length) else {
            return Err(io::Error::other(format!("string length {length} exceeds {MAX_LENGTH}")));
        };
        let previous_end = std::mem::replace(previous_end, start + length);
        let prefix_length = self.prefix_lengths.read_size();
        let suffix_length = self.suffix_lengths.read_size();
        let previous_length = previous_end.min(length);
        if prefix_length.saturating_add(suffix_length) > previous_length {
            return Err(io::Error::other(format!(
                "prefix_length {prefix_length} and suffix_length {suffix_length} exceed \
                 previous_length {previous_length}"
            )));
        }
        let middle = read_bytes(&mut unread, length - prefix_length - suffix_length)?;
        *read_count += middle.len();
        let previous_start = previous_end - previous_length;
        self.texts.extend_from_within(previous_start..previous_end);
        self.texts.resize(start + length, 0);
        self.texts[start + prefix_length..][..middle.len()].copy_from_slice(middle);
        Ok(start..self.texts.len())
    }
}
