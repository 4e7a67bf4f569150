//! Decodes the frames of one feed connection.

use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use hinterland_types::CompactResults;
use hinterland_types::api::FeedFrame;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::time::timeout;

use crate::transport::NodeError;

/// Two and a half keep-alive intervals.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// Each byte of a frame extends the tolerance by this time, which requires 1 MB/s.
const TOLERANCE_PER_BYTE: Duration = Duration::from_micros(1);

pub(super) struct FrameStream {
    body: Incoming,
    buffer: BytesMut,
}

impl FrameStream {
    pub fn new(body: Incoming) -> Self {
        Self { body, buffer: BytesMut::new() }
    }

    /// Returns the next results. Cancellation loses no data.
    pub async fn read_results(&mut self) -> Result<Box<CompactResults>, NodeError> {
        loop {
            let frame = FeedFrame::decode_prefixed(&self.buffer);
            if let Some((frame, length)) = frame.map_err(NodeError::from_malformed)? {
                self.buffer.advance(length);
                match frame {
                    FeedFrame::Compact(proven) => return Ok(proven),
                    FeedFrame::Results(_) => {
                        return Err(NodeError::from_malformed("the frame ignores session"));
                    }
                    FeedFrame::KeepAlive => continue,
                }
            }
            let chunk = timeout(SILENCE_TIMEOUT, self.body.frame()).await;
            let chunk = chunk.map_err(|_| NodeError::Timeout)?;
            let chunk = chunk.ok_or_else(|| NodeError::from_transport("the feed ended"))?;
            if let Some(data) = chunk.map_err(NodeError::from_transport)?.data_ref() {
                self.buffer.extend_from_slice(data);
            }
        }
    }

    /// Returns `None` if no results arrive within `tolerance` and the allowance for their length.
    pub async fn read_results_within(
        &mut self,
        tolerance: Duration,
    ) -> Option<Result<Box<CompactResults>, NodeError>> {
        let started_at = Instant::now();
        while started_at.elapsed() < tolerance + TOLERANCE_PER_BYTE * self.buffer.len() as u32 {
            if let Ok(results) = timeout(tolerance, self.read_results()).await {
                return Some(results);
            }
        }
        None
    }
}
