//! The encoding of records, and the scan that finds the intact records among damaged bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{ChainId, Height, NodeId, append_encoding, encode};
use memchr::memmem;
use xxhash_rust::xxh3::xxh3_64;

use super::compression::BlockEncoding;
use crate::error::{Result, StorageError};

pub const HEADER_LENGTH: usize = 48;
/// With the limit on a segment's length, this keeps every offset within a `u32`.
pub const MAX_PAYLOAD_LENGTH: usize = 1 << 30;

/// The start of a record. No record has the default position.
#[derive(
    Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct LogOffset {
    pub sequence: u32,
    pub offset: u32,
}

/// The kind of a record, with what recovery needs to know without decoding the payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecordKey {
    /// Has no payload. It proves that the bytes before it were durable when it was written.
    SyncMarker,
    Block {
        height: Height,
        encoding: BlockEncoding,
    },
    /// The proof and the results of the block record at `block`.
    Finalization {
        height: Height,
        block: LogOffset,
    },
    Safety,
    Evidence,
}

/// What a scan found at an offset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Intact(RecordKey),
    /// A damaged payload under an intact header that is not of a safety record.
    DamagedPayload,
    /// Damaged bytes that may have held a safety record.
    DamagedRange,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct RecordHeader {
    salt: u64,
    pub payload_length: u32,
    payload_checksum: u64,
    pub key: RecordKey,
}

impl RecordHeader {
    pub fn verify_payload(&self, payload: &[u8]) -> bool {
        xxh3_64(payload) == self.payload_checksum
    }
}

/// Encodes and decodes the records of one segment.
///
/// Every record starts with `salt`, a random value that never leaves the node, and its header's
/// checksum covers this whole structure and the offset. So neither bytes that a participant chose
/// nor a record from another location can pass for a record.
#[derive(Debug, Clone, Copy, BorshSerialize)]
pub struct RecordCodec {
    pub chain_id: ChainId,
    pub node: NodeId,
    pub sequence: u32,
    pub salt: u64,
}

impl RecordCodec {
    /// Replaces the content of `record`.
    pub fn encode_record(
        &self,
        record: &mut Vec<u8>,
        offset: u32,
        key: RecordKey,
        payload: &impl BorshSerialize,
    ) -> Result<()> {
        record.clear();
        record.resize(HEADER_LENGTH, 0);
        append_encoding(record, payload);
        let length = record.len() - HEADER_LENGTH;
        if length > MAX_PAYLOAD_LENGTH {
            return Err(StorageError::RecordTooLong { length, limit: MAX_PAYLOAD_LENGTH });
        }

        let (header, payload) = record.split_at_mut(HEADER_LENGTH);
        let (fields, checksum) = header.split_at_mut(HEADER_LENGTH - size_of::<u64>());
        let payload_length = length as u32;
        let payload_checksum = xxh3_64(payload);
        RecordHeader { salt: self.salt, payload_length, payload_checksum, key }
            .serialize(&mut &mut *fields)
            .expect("the fields fit in HEADER_LENGTH");
        checksum.copy_from_slice(&self.compute_header_checksum(offset, fields));
        Ok(())
    }

    /// Decodes the header at the start of `bytes`, which were read at `offset`.
    pub fn decode_header(&self, offset: u32, bytes: &[u8]) -> Option<RecordHeader> {
        let (mut fields, checksum) = bytes.get(..HEADER_LENGTH)?.split_last_chunk()?;
        if *checksum != self.compute_header_checksum(offset, fields) {
            return None;
        }
        let header = RecordHeader::deserialize(&mut fields).ok()?;
        (header.payload_length as usize <= MAX_PAYLOAD_LENGTH).then_some(header)
    }

    fn compute_header_checksum(&self, offset: u32, fields: &[u8]) -> [u8; 8] {
        xxh3_64(&encode(&(self, offset, fields))).to_le_bytes()
    }

    /// Lists the records and the damage in `segment`, from `offset` to its end.
    pub fn scan_records(&self, segment: &[u8], mut offset: usize) -> Vec<(u32, Entry)> {
        let mut entries = Vec::new();
        while offset < segment.len() {
            let (entry, length) = self.classify_bytes(offset as u32, &segment[offset..]);
            entries.push((offset as u32, entry));
            offset += length;
        }
        entries
    }

    /// Returns what `bytes` start with, and its length.
    fn classify_bytes(&self, offset: u32, bytes: &[u8]) -> (Entry, usize) {
        let record = self.decode_header(offset, bytes).and_then(|header| {
            let payload = bytes[HEADER_LENGTH..].get(..header.payload_length as usize)?;
            Some((header, payload))
        });
        let Some((header, payload)) = record else {
            let distance = memmem::find(&bytes[1..], &self.salt.to_le_bytes());
            return (Entry::DamagedRange, distance.map_or(bytes.len(), |distance| distance + 1));
        };
        let entry = match header.key {
            key if header.verify_payload(payload) => Entry::Intact(key),
            RecordKey::Safety => Entry::DamagedRange,
            _ => Entry::DamagedPayload,
        };
        (entry, HEADER_LENGTH + payload.len())
    }
}
