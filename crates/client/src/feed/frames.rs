//! Decodes the frames of one feed connection.

use std::pin::pin;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use bytes::{Buf, BytesMut};
use hinterland_api_types::FeedFrame;
use hinterland_client_core::limits::{MAX_BYTES_PER_LEAF, MAX_PROOF_BYTES};
use hinterland_types::{CompactResults, FinalityProof, Height, ProofError};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::time::{timeout, timeout_at};

use crate::ChainReader;
use crate::received_bytes::record_received_bytes;
use crate::transport::NodeError;

/// A shorter frame is in TCP's initial window, so its transfer time is that of the two schedulers.
const MIN_TIMED_FRAME_BYTES: usize = 14_600;
/// A timer that is later than this shows that the client's own process is short of CPU time, or was paused.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(10);
const MAX_EXTENSION: Duration = Duration::from_secs(2);
/// Each byte of a frame extends the tolerance by this time, which requires 1 MB/s.
const TOLERANCE_PER_BYTE: Duration = Duration::from_micros(1);
/// Exceeds the id, the first leaf index and the lists of a batch of one pending confirmation.
const MAX_BYTES_PER_CONFIRMATION: usize = 64;

pub(super) struct FrameStream {
    body: Incoming,
    reader: ChainReader,
    buffer: BytesMut,
    /// The timeout between frames.
    pub silence_timeout: Duration,
    /// The timeout within a frame, whose remainder may wait for a TCP acknowledgement.
    round_trip_timeout: Duration,
    /// Whether a verified header justifies the length of the first frame in `buffer`.
    is_length_verified: bool,
    /// When the wait for the remainder of the frame in `buffer` began.
    frame_started_at: Option<Instant>,
    /// The time from the first to the last byte of the latest two frames with results.
    pub transfer_times: [Duration; 2],
}

impl FrameStream {
    pub fn new(
        body: Incoming,
        reader: ChainReader,
        silence_timeout: Duration,
        round_trip_timeout: Duration,
    ) -> Self {
        Self {
            body,
            reader,
            buffer: BytesMut::new(),
            silence_timeout,
            round_trip_timeout,
            is_length_verified: false,
            frame_started_at: None,
            transfer_times: Default::default(),
        }
    }

    /// Returns the shorter of the latest two transfer times, or zero before the second frame.
    pub fn get_transfer_time(&self) -> Duration {
        self.transfer_times[0].min(self.transfer_times[1])
    }

    pub fn has_partial_frame(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// Returns the next results, which are expected for `height`. Cancellation loses no data.
    pub async fn read_results(&mut self, height: Height) -> Result<Box<CompactResults>, NodeError> {
        // Keep-alives are no progress.
        let mut max_length = 0;
        loop {
            let frame = FeedFrame::decode_prefixed(&self.buffer);
            if let Some((frame, length)) = frame.map_err(NodeError::from_malformed)? {
                self.buffer.advance(length);
                self.is_length_verified = false;
                let started_at = self.frame_started_at.take();
                match frame {
                    FeedFrame::Compact(proven) => {
                        let started_at = started_at.filter(|_| length >= MIN_TIMED_FRAME_BYTES);
                        let transfer_time = started_at.map_or(Duration::ZERO, |at| at.elapsed());
                        self.transfer_times = [transfer_time, self.transfer_times[0]];
                        return Ok(proven);
                    }
                    FeedFrame::KeepAlive => continue,
                    _ => {
                        return Err(NodeError::from_malformed(
                            "the frame ignores session or matches",
                        ));
                    }
                }
            }
            record_received_bytes(self.buffer.len().saturating_sub(max_length));
            max_length = max_length.max(self.buffer.len());
            self.reader.feed_progress().record_frame_length(height, self.buffer.len());
            if self.buffer.len() >= MAX_PROOF_BYTES && !self.is_length_verified {
                self.verify_length(height)?;
                self.is_length_verified = true;
            }
            let max_silence = if self.has_partial_frame() {
                self.frame_started_at.get_or_insert_with(Instant::now);
                self.round_trip_timeout
            } else {
                self.silence_timeout
            };
            let chunk = limit_silence(max_silence, self.body.frame()).await?;
            let chunk = chunk.ok_or_else(|| NodeError::from_transport("the feed ended"))?;
            if let Some(data) = chunk.map_err(NodeError::from_transport)?.data_ref() {
                self.buffer.extend_from_slice(data);
            }
        }
    }

    /// Verifies that the block at `height` is large enough for the incomplete frame in `buffer`, so
    /// that a lying node cannot make the client hold more than that block could.
    fn verify_length(&self, height: Height) -> Result<(), NodeError> {
        let (length, _tag, proof) = <(u32, u8, FinalityProof)>::deserialize(&mut &self.buffer[..])
            .map_err(NodeError::from_malformed)?;
        let header = proof.verify(&self.reader.chain())?;
        ProofError::check_field("height", header.height, height)?;
        let limit = MAX_PROOF_BYTES
            + MAX_BYTES_PER_LEAF * header.leaf_count as usize
            + MAX_BYTES_PER_CONFIRMATION * header.confirmation_count as usize;
        if length as usize > limit {
            let message =
                format!("frame length is {length}; the limit at height {height} is {limit}");
            return Err(NodeError::Malformed(message));
        }
        Ok(())
    }

    /// Returns `None` if no results arrive within `tolerance` and the allowance for their length.
    pub async fn read_results_within(
        &mut self,
        height: Height,
        tolerance: Duration,
    ) -> Option<Result<Box<CompactResults>, NodeError>> {
        let started_at = Instant::now();
        while started_at.elapsed() < tolerance + TOLERANCE_PER_BYTE * self.buffer.len() as u32 {
            if let Ok(results) = timeout(tolerance, self.read_results(height)).await {
                return Some(results);
            }
        }
        None
    }
}

/// Extends `max_silence` once if its timer is late, since the data may then wait in this process.
pub(super) async fn limit_silence<F: Future>(
    max_silence: Duration,
    reading: F,
) -> Result<F::Output, NodeError> {
    let (deadline, mut reading) = (tokio::time::Instant::now() + max_silence, pin!(reading));
    if let Ok(output) = timeout_at(deadline, &mut reading).await {
        return Ok(output);
    }
    let timer_delay = deadline.elapsed();
    if timer_delay <= MAX_TIMER_DELAY {
        return Err(NodeError::Timeout);
    }
    timeout(MAX_EXTENSION.min(2 * timer_delay), reading).await.map_err(|_| NodeError::Timeout)
}
