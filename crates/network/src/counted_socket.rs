//! Counts the bytes of a connection below TLS, where a part of a record already shows progress.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Both ends count from the first byte, so one's `written` equals the other's `read` once all arrived.
#[derive(Default)]
pub(crate) struct ByteCounts {
    written: AtomicU64,
    read: AtomicU64,
}

impl ByteCounts {
    pub fn count_written(&self) -> u64 {
        self.written.load(Relaxed)
    }

    pub fn count_read(&self) -> u64 {
        self.read.load(Relaxed)
    }
}

pub(crate) struct CountedSocket {
    pub socket: TcpStream,
    pub counts: Arc<ByteCounts>,
}

impl AsyncRead for CountedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        Pin::new(&mut self.socket).poll_read(context, buffer).map_ok(|()| {
            self.counts.read.fetch_add((buffer.filled().len() - previous_length) as u64, Relaxed);
        })
    }
}

impl AsyncWrite for CountedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices).map_ok(|byte_count| {
            self.counts.written.fetch_add(byte_count as u64, Relaxed);
            byte_count
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
