//! Reads and writes frames: a little-endian `u32` length, then that many bytes.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ConnectionError;
use crate::outbox::FrameQueue;
use crate::{Lane, LaneLimits};

/// The number of frames of one peer and lane that the handler may hold. A frame of another peer
/// therefore waits behind few of them, however fast that peer sends.
const RECEIVE_WINDOW_FRAMES: u32 = 16;
/// A frame's buffer starts at this size and grows by `BUFFER_GROWTH_FACTOR` when it is full.
const INITIAL_BUFFER_BYTES: usize = 16 * 1024;
const BUFFER_GROWTH_FACTOR: usize = 8;

/// A part of a peer's receive window. Hold it until the event has been processed: the peer's
/// connection is not read while its window is full.
#[derive(Debug)]
pub struct Credit {
    _permit: OwnedSemaphorePermit,
}

/// The inbound limits of one peer and lane. It outlives sessions, so redialling gains no credit.
#[derive(Clone)]
pub(crate) struct ReceiveWindow {
    lane: Lane,
    limits: LaneLimits,
    free_bytes: Arc<Semaphore>,
}

impl ReceiveWindow {
    pub fn new(lane: Lane, limits: LaneLimits) -> Self {
        let free_bytes = Arc::new(Semaphore::new(limits.receive_window_bytes as usize));
        Self { lane, limits, free_bytes }
    }

    pub async fn acquire_credit(&self, length: u32) -> Credit {
        let window_bytes = self.limits.receive_window_bytes;
        let cost = length.clamp(window_bytes / RECEIVE_WINDOW_FRAMES, window_bytes);
        let permit = self.free_bytes.clone().acquire_many_owned(cost).await;
        Credit { _permit: permit.expect("the semaphore is never closed") }
    }

    pub async fn read_frames(
        &self,
        mut reader: impl AsyncRead + Unpin,
        admit_frame: impl Fn(u32) -> bool,
        handle_frame: impl Fn(Vec<u8>, Credit),
    ) -> Result<Infallible, ConnectionError> {
        let lane = self.lane;
        let limit = self.limits.max_frame_bytes;
        loop {
            let length = reader.read_u32_le().await?;
            if length > limit {
                return Err(ConnectionError::FrameTooLarge { lane, length, limit });
            }
            if !admit_frame(length) {
                let mut body = (&mut reader).take(length.into());
                tokio::io::copy(&mut body, &mut tokio::io::sink()).await?;
                continue;
            }
            let credit = self.acquire_credit(length).await;
            handle_frame(read_body(&mut reader, length as usize).await?, credit);
        }
    }
}

/// Allocates in proportion to the bytes that have arrived, not to the claimed `length`.
async fn read_body(reader: impl AsyncRead + Unpin, length: usize) -> io::Result<Vec<u8>> {
    let mut reader = reader.take(length as u64);
    let mut body = Vec::new();
    while body.len() < length {
        if body.len() == body.capacity() {
            let capacity = (body.len() * BUFFER_GROWTH_FACTOR).max(INITIAL_BUFFER_BYTES);
            body.reserve_exact(capacity.min(length) - body.len());
        }
        if reader.read_buf(&mut body).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(body)
}

pub(crate) async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    mut queue: FrameQueue,
) -> Result<Infallible, ConnectionError> {
    let mut frames = Vec::new();
    while queue.take_turns(&mut frames).await {
        let parts = frames.iter().flat_map(|frame| [&frame.header[..], &frame.body]);
        let mut slices: Vec<_> = parts.map(IoSlice::new).collect();
        let mut unwritten = &mut slices[..];
        while !unwritten.is_empty() {
            match writer.write_vectored(unwritten).await? {
                0 => return Err(io::Error::from(io::ErrorKind::WriteZero).into()),
                byte_count => IoSlice::advance_slices(&mut unwritten, byte_count),
            }
        }
        writer.flush().await?;
        frames.clear();
    }
    Err(ConnectionError::SendLimitExceeded)
}
