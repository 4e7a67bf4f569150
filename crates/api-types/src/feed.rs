//! The framing of `GET /v1/feed?from_height=H`, which needs a participant's token.
//!
//! The response is a stream of frames: a little-endian `u32` length, then that many bytes with the
//! Borsh encoding of a [`FeedFrame`]. It has the participant's results for every height from `H`,
//! or from the node's latest final block. The node ends it when the token expires or when it can no
//! longer answer reads, and the client then reconnects from its next height. With `session`, the
//! results are [`CompactResults`].

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    BatchResults, CompactResults, FinalityProof, Hash, ProvenResult, ProvenResults, ProvenSummary,
    append_encoding,
};

/// The longest time for which a node sends no frame, unless `keep_alive_ms` allows more.
pub const FEED_KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(100);
/// The limit on `keep_alive_ms`. It bounds the time for which a feed outlives its token.
pub const MAX_FEED_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// A frame holds at most a block's confirmations and the pending confirmations that expire in it.
pub const MAX_FEED_FRAME_BYTES: usize = 512 * 1024 * 1024;
const PREFIX_BYTES: usize = size_of::<u32>();

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FeedFrame {
    /// The node has no further final block.
    KeepAlive,
    /// The participant's summary and all its results in the next block.
    Results(Box<ProvenResults>),
    /// Replaces `Results` in a feed that was opened with a `session`.
    CompactWithoutMatches(Box<CompactPrefix>),
    /// The same for a feed that was also opened with `matches=true`.
    Compact(Box<CompactResults>),
}

/// The fields of [`CompactResults`] before `matched_results`.
type CompactPrefix =
    (FinalityProof, ProvenSummary, Vec<BatchResults>, Option<Vec<ProvenResult>>, Vec<Hash>);

impl FeedFrame {
    /// Panics if `results` has `matched_results`.
    pub fn without_matches(results: CompactResults) -> Self {
        let CompactResults { finality_proof, summary, batches, other_results, siblings, .. } =
            results;
        assert!(results.matched_results.is_empty(), "matched_results must be empty");
        Self::CompactWithoutMatches(Box::new((
            finality_proof,
            summary,
            batches,
            other_results,
            siblings,
        )))
    }

    /// Returns the frame with its length prefix.
    pub fn encode_prefixed(&self) -> Vec<u8> {
        let mut bytes = vec![0; PREFIX_BYTES];
        append_encoding(&mut bytes, self);
        let length = u32::try_from(bytes.len() - PREFIX_BYTES).expect("a frame is below 4 GiB");
        bytes[..PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
        bytes
    }

    /// Decodes the first frame of `bytes` and returns it with the number of bytes that it occupies,
    /// or `None` if the frame is incomplete.
    pub fn decode_prefixed(bytes: &[u8]) -> io::Result<Option<(Self, usize)>> {
        let Some((prefix, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*prefix) as usize;
        if length > MAX_FEED_FRAME_BYTES {
            let message = format!("frame length {length} exceeds {MAX_FEED_FRAME_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let Some(payload) = rest.get(..length) else { return Ok(None) };
        Ok(Some((borsh::from_slice(payload)?, PREFIX_BYTES + length)))
    }
}
