//! Stored evidence. An invalid block is as long as its producer likes, so it is listed by its header
//! alone, and each producer has a budget of disk space.

use borsh::BorshDeserialize;
use hinterland_types::{Batch, Evidence, SignedHeader};

use super::reader::StoreReader;
use super::record::LogOffset;
use crate::error::Result;

/// The Borsh tag of [`Evidence::InvalidBlock`].
const INVALID_BLOCK_TAG: u8 = 3;
/// Exceeds the length of the tag and a signed header.
const PREFIX_LENGTH: usize = 4_096;
/// A producer's invalid block is stored while less than this is stored against it. Its first one is
/// therefore stored whatever its length.
const MAX_BYTES_PER_PRODUCER: usize = 8 << 20;
const MAX_BLOCKS_PER_PRODUCER: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum EvidenceSummary {
    /// Any variant but [`Evidence::InvalidBlock`].
    Conflict(Evidence),
    InvalidBlock(StoredInvalidBlock),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredInvalidBlock {
    /// Read without the record's checksum, so only its signature shows that it is intact.
    pub signed_header: Box<SignedHeader>,
    pub byte_count: usize,
    position: LogOffset,
}

impl StoreReader {
    /// Lists the evidence in the order in which it was appended, without reading any batch.
    pub fn list_evidence(&self) -> Result<Vec<EvidenceSummary>> {
        let positions = self.read_catalog().evidence.clone();
        let summaries = positions.into_iter().map(|position| self.read_evidence_summary(position));
        summaries.filter_map(Result::transpose).collect()
    }

    fn read_evidence_summary(&self, position: LogOffset) -> Result<Option<EvidenceSummary>> {
        match self.find_invalid_block(position)? {
            Some(stored) => Ok(Some(EvidenceSummary::InvalidBlock(stored))),
            None => Ok(self.read_value(position)?.map(EvidenceSummary::Conflict)),
        }
    }

    fn find_invalid_block(&self, position: LogOffset) -> Result<Option<StoredInvalidBlock>> {
        let segment = self.read_catalog().segments.get(&position.sequence).cloned();
        let Some(segment) = segment else { return Ok(None) };
        let prefix = segment.read_unverified(position.offset, PREFIX_LENGTH)?;
        Ok(prefix.and_then(|(record_header, prefix)| {
            let byte_count = record_header.payload_length as usize;
            let mut fields = prefix.strip_prefix(&[INVALID_BLOCK_TAG])?;
            let signed_header = Box::deserialize(&mut fields).ok()?;
            Some(StoredInvalidBlock { signed_header, byte_count, position })
        }))
    }

    /// Returns the Borsh encoding of the block and the reason, or `None` if the record is damaged
    /// or has been moved. It decodes one batch at a time.
    pub fn read_invalid_block(
        &self,
        stored: &StoredInvalidBlock,
    ) -> Result<Option<(Vec<u8>, String)>> {
        let segment = self.read_catalog().segments.get(&stored.position.sequence).cloned();
        let Some(segment) = segment else { return Ok(None) };
        Ok(segment.read_record(stored.position.offset)?.and_then(|(_, mut payload)| {
            let mut rest = &payload[..];
            let (_, _, batch_count) = <(u8, SignedHeader, u32)>::deserialize(&mut rest).ok()?;
            (0..batch_count).try_for_each(|_| Batch::deserialize(&mut rest).map(drop)).ok()?;
            let reason = borsh::from_slice(rest).ok()?;
            payload.truncate(payload.len() - rest.len());
            payload.remove(0);
            Some((payload, reason))
        }))
    }

    /// Returns whether `evidence` is within its offender's budget, which the durable records and
    /// `unsynced_positions` have used.
    pub(super) fn admits_evidence(
        &self,
        evidence: &Evidence,
        unsynced_positions: &[LogOffset],
    ) -> Result<bool> {
        let Evidence::InvalidBlock { block, .. } = evidence else { return Ok(true) };
        let positions = [&self.read_catalog().evidence, unsynced_positions].concat();
        let mut block_count = 0;
        let mut byte_count = 0;
        for position in positions {
            if let Some(stored) = self.find_invalid_block(position)?
                && stored.signed_header.header.producer == block.header().producer
            {
                block_count += 1;
                byte_count += stored.byte_count;
            }
        }
        Ok(block_count < MAX_BLOCKS_PER_PRODUCER && byte_count < MAX_BYTES_PER_PRODUCER)
    }
}
