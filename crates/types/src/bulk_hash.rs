//! Keyed BLAKE3 over many short messages at once, which SIMD makes several times faster.
//!
//! Messages are padded with zeros to a multiple of 64 bytes. No Borsh encoding is a prefix of
//! another of the same type, so the padding keeps distinct values distinct.

use std::{io, iter};

use arrayvec::ArrayVec;
use blake3::platform::Platform;
use blake3::{BLOCK_LEN, IncrementCounter};
use borsh::BorshSerialize;

use crate::merkle::LeafKind;
use crate::{Hash, Name, TradeId};

/// The number of messages that are buffered, chosen to fit in the first-level cache.
const GROUP_SIZE: usize = 128;
const TYPICAL_MESSAGE_LENGTH: usize = 2 * BLOCK_LEN;
/// The longest message is the identity of a trade, with two names and a `trade_id` in UTF-8.
const MAX_MESSAGE_LENGTH: usize =
    (2 * (1 + Name::MAX_LENGTH) + size_of::<u32>() + 4 * TradeId::MAX_CHARACTERS)
        .next_multiple_of(BLOCK_LEN);

// The domain flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Returns the `blake3::keyed_hash` of each message, under the key of 32 times `key_byte`.
///
/// The library hides `hash_many` from its documentation, so the manifest pins its version and a
/// test compares the two functions.
pub(crate) fn hash_messages<const LENGTH: usize>(
    key_byte: u8,
    messages: &[&[u8; LENGTH]],
) -> Vec<[u8; 32]> {
    const { assert!(LENGTH.is_multiple_of(BLOCK_LEN) && LENGTH <= blake3::CHUNK_LEN) };
    let mut digests = vec![[0; 32]; messages.len()];
    Platform::detect().hash_many(
        messages,
        &[u32::from_le_bytes([key_byte; 4]); 8],
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        digests.as_flattened_mut(),
    );
    digests
}

/// Writes the Borsh encoding of one message over zeros.
pub(crate) struct MessageWriter<'a> {
    bytes: &'a mut [u8; MAX_MESSAGE_LENGTH],
    length: usize,
}

impl MessageWriter<'_> {
    #[inline(always)]
    pub fn write_value(&mut self, value: &impl BorshSerialize) {
        value.serialize(self).expect("writing a message cannot fail");
    }

    /// Has the effect of `write_value`, with a copy of constant length.
    #[inline(always)]
    pub fn write_name(&mut self, name: &Name) {
        self.write_value(&(name.length, &name.padded_bytes));
        self.length -= Name::MAX_LENGTH - usize::from(name.length);
    }
}

impl io::Write for MessageWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.bytes[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Iterates over the digests of the padded messages of `values`, under the key of `kind`. Each item
/// has the digests of one group.
pub(crate) fn hash_values<T>(
    kind: LeafKind,
    mut values: impl Iterator<Item = T>,
    write_message: impl Fn(&mut MessageWriter, T),
) -> impl Iterator<Item = Vec<Hash>> {
    let value_count = values.size_hint().1.map_or(GROUP_SIZE, |count| count.min(GROUP_SIZE));
    let mut buffer = vec![0; value_count * TYPICAL_MESSAGE_LENGTH + MAX_MESSAGE_LENGTH];
    iter::from_fn(move || {
        let mut lengths = ArrayVec::<usize, GROUP_SIZE>::new();
        let mut start = 0;
        while !lengths.is_full()
            && let Some(bytes) = buffer[start..].first_chunk_mut()
            && let Some(value) = values.next()
        {
            let mut writer = MessageWriter { bytes, length: 0 };
            write_message(&mut writer, value);
            let length = writer.length.next_multiple_of(BLOCK_LEN);
            lengths.push(length);
            start += length;
        }
        let digests = (start > 0).then(|| hash_group(kind as u8, &buffer, &lengths));
        buffer[..start].fill(0);
        digests
    })
}

/// Hashes the consecutive messages of `lengths` in `buffer`. SIMD lanes need equal lengths.
fn hash_group(key_byte: u8, buffer: &[u8], lengths: &[usize]) -> Vec<Hash> {
    // Indexing by the number of blocks avoids a branch, which would be mispredicted.
    let mut classes = <[LengthClass; 4]>::default();
    let mut start = 0;
    for (index, &length) in lengths.iter().enumerate() {
        classes[(length / BLOCK_LEN - 1).min(3)].push((index as u16, start as u16));
        start += length;
    }
    let mut digests = vec![Hash::ZERO; lengths.len()];
    hash_class::<64>(key_byte, buffer, &classes[0], &mut digests);
    hash_class::<128>(key_byte, buffer, &classes[1], &mut digests);
    hash_class::<192>(key_byte, buffer, &classes[2], &mut digests);
    for &(index, start) in &classes[3] {
        let message = &buffer[start.into()..][..lengths[usize::from(index)]];
        digests[usize::from(index)] = Hash(blake3::keyed_hash(&[key_byte; 32], message).into());
    }
    digests
}

/// The messages of one length: for each, its index in the group and its offset in the buffer.
type LengthClass = ArrayVec<(u16, u16), GROUP_SIZE>;

fn hash_class<const LENGTH: usize>(
    key_byte: u8,
    buffer: &[u8],
    class: &LengthClass,
    digests: &mut [Hash],
) {
    let get_message = |&(_, start): &(u16, u16)| {
        buffer[start.into()..].first_chunk::<LENGTH>().expect("buffer holds every message")
    };
    let messages: ArrayVec<_, GROUP_SIZE> = class.iter().map(get_message).collect();
    for (&(index, _), digest) in class.iter().zip(hash_messages(key_byte, &messages)) {
        digests[usize::from(index)] = Hash(digest);
    }
}
