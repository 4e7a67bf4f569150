//! Reads and writes frames: a little-endian `u32` length, then that many bytes. A length above
//! every limit marks a [`Probe`] instead.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::encode;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::error::ConnectionError;
use crate::liveness::{Liveness, Probe};
use crate::outbox::FrameQueue;
use crate::{Lane, LaneLimits};

/// The number of frames of one peer and lane that the handler may hold. A frame of another peer
/// therefore waits behind few of them, however fast that peer sends.
const RECEIVE_WINDOW_FRAMES: u32 = 16;
/// A frame's buffer starts at this size and grows by `BUFFER_GROWTH_FACTOR` when it is full.
const INITIAL_BUFFER_BYTES: usize = 16 * 1024;
const BUFFER_GROWTH_FACTOR: usize = 8;
/// A longer frame needs one of the permits that all peers of a node share.
const MAX_ORDINARY_FRAME_BYTES: u32 = 8 << 20;
pub(crate) const LARGE_FRAME_PERMIT_COUNT: usize = 2;
/// A peer that sends such a frame more slowly loses its session, and so the permit.
const MIN_LARGE_FRAME_BYTES_PER_S: u32 = 250_000;
/// A `u8` length and an encoded [`Probe`] follow it.
const PROBE_HEADER: u32 = u32::MAX;

/// A part of a peer's receive window. Hold it until the event has been processed: the peer's
/// connection is not read while its window is full.
#[derive(Debug)]
pub struct Credit {
    _permit: OwnedSemaphorePermit,
    _large_frame_permit: Option<OwnedSemaphorePermit>,
}

/// The inbound limits of one peer and lane. It outlives sessions, so redialling gains no credit.
#[derive(Clone)]
pub(crate) struct ReceiveWindow {
    lane: Lane,
    limits: LaneLimits,
    free_bytes: Arc<Semaphore>,
    large_frame_permits: Arc<Semaphore>,
}

impl ReceiveWindow {
    pub fn new(lane: Lane, limits: LaneLimits, large_frame_permits: Arc<Semaphore>) -> Self {
        let free_bytes = Arc::new(Semaphore::new(limits.receive_window_bytes as usize));
        Self { lane, limits, free_bytes, large_frame_permits }
    }

    pub async fn acquire_credit(&self, length: u32) -> Credit {
        let window_bytes = self.limits.receive_window_bytes;
        let cost = length.clamp(window_bytes / RECEIVE_WINDOW_FRAMES, window_bytes);
        let permit = self.free_bytes.clone().acquire_many_owned(cost).await;
        let large_frame_permit = match length > MAX_ORDINARY_FRAME_BYTES {
            true => self.large_frame_permits.clone().acquire_owned().await.ok(),
            false => None,
        };
        let permit = permit.expect("the semaphore is never closed");
        Credit { _permit: permit, _large_frame_permit: large_frame_permit }
    }

    pub async fn read_frames(
        &self,
        mut reader: impl AsyncRead + Unpin,
        liveness: &Liveness,
        admit_frame: impl Fn(u32) -> bool,
        handle_frame: impl Fn(Vec<u8>, Credit),
    ) -> Result<Infallible, ConnectionError> {
        let lane = self.lane;
        let limit = self.limits.max_frame_bytes;
        loop {
            let length = reader.read_u32_le().await?;
            if lane == Lane::Control && length == PROBE_HEADER {
                liveness.record_probe(&read_probe(&mut reader).await?);
                // A probe needs no credit, so this keeps a flood of them from delaying other peers.
                tokio::task::yield_now().await;
                continue;
            }
            if length > limit {
                return Err(ConnectionError::FrameTooLarge { lane, length, limit });
            }
            if !admit_frame(length) {
                let mut body = (&mut reader).take(length.into());
                tokio::io::copy(&mut body, &mut tokio::io::sink()).await?;
                liveness.record_frame(lane);
                continue;
            }
            liveness.set_blocked(lane, true);
            let credit = self.acquire_credit(length).await;
            liveness.set_blocked(lane, false);
            let reading = read_body(&mut reader, length as usize);
            let body = if length > MAX_ORDINARY_FRAME_BYTES {
                timeout(Duration::from_secs((length / MIN_LARGE_FRAME_BYTES_PER_S).into()), reading)
                    .await?
            } else {
                reading.await
            };
            let body = body?;
            liveness.record_frame(lane);
            handle_frame(body, credit);
        }
    }
}

async fn read_probe(mut reader: impl AsyncRead + Unpin) -> io::Result<Probe> {
    let length = reader.read_u8().await?;
    borsh::from_slice(&read_body(reader, length.into()).await?)
}

fn encode_probe(probe: Probe) -> Vec<u8> {
    let body = encode(&probe);
    [encode(&(PROBE_HEADER, body.len() as u8)), body].concat()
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
    lane: Lane,
    liveness: &Liveness,
) -> Result<Infallible, ConnectionError> {
    let mut frames = Vec::new();
    while tokio::select! {
        biased;
        is_open = queue.take_turns(&mut frames) => is_open,
        () = liveness.wait_for_probe(lane) => true,
    } {
        let probe = liveness.prepare_write(lane, frames.len()).map(encode_probe);
        let parts = frames.iter().flat_map(|frame| [&frame.header[..], &frame.body]);
        let mut slices: Vec<_> = parts.chain(probe.as_deref()).map(IoSlice::new).collect();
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

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn peers_that_stall_in_large_frames_hold_two_of_them_and_only_until_a_timeout() {
        const LENGTH: u32 = 10_000_000;
        let limits = LaneLimits {
            max_frame_bytes: LENGTH,
            send_queue_bytes: 0,
            receive_window_bytes: 4 << 20,
        };
        let permits = Arc::new(Semaphore::new(LARGE_FRAME_PERMIT_COUNT));
        let (frames, mut received_frames) = mpsc::unbounded_channel();
        let start_peer = |length: u32, sent_length: u32| {
            let (mut writer, reader) = tokio::io::duplex(1 << 16);
            let window = ReceiveWindow::new(Lane::Bulk, limits, permits.clone());
            let frames = frames.clone();
            let handle_frame = move |frame: Vec<u8>, _| frames.send(frame.len() as u32).unwrap();
            let liveness = Liveness::new(Default::default(), Duration::ZERO, false);
            tokio::spawn(async move {
                window.read_frames(reader, &liveness, |_| true, handle_frame).await
            });
            tokio::spawn(async move {
                writer.write_u32_le(length).await.unwrap();
                writer.write_all(&vec![0; sent_length as usize]).await.unwrap();
                writer
            })
        };
        let start = Instant::now();
        let faulty_peers = [(); 3].map(|()| start_peer(LENGTH, LENGTH - 1));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(faulty_peers.iter().filter(|peer| peer.is_finished()).count(), 2);
        for (length, expected_time_s) in [(MAX_ORDINARY_FRAME_BYTES, 1), (LENGTH, 40)] {
            let _honest_peer = start_peer(length, length);
            assert_eq!(received_frames.recv().await, Some(length));
            assert_eq!(start.elapsed().as_secs(), expected_time_s);
        }
    }
}
