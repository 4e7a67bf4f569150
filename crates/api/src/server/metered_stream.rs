//! Keeps a connection's read buffer small, and charges it if large headers make it grow.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::budget::{Connection, Reservation};

/// hyper doubles its buffer for the life of the connection once a read fills the initial 8 KiB.
const MAX_READ_BYTES: usize = 8 * 1024 - 1;
/// The free space that hyper can offer without large headers.
const MAX_UNCHARGED_BYTES: usize = 16 * 1024;

pub struct MeteredStream<S> {
    stream: S,
    /// The most free space that a read has offered, or `MAX_UNCHARGED_BYTES`.
    max_free_bytes: usize,
    reservation: Option<Reservation>,
}

impl<S> MeteredStream<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, max_free_bytes: MAX_UNCHARGED_BYTES, reservation: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let free_bytes = buffer.remaining();
        if free_bytes > self.max_free_bytes {
            // A buffer that has just doubled is about half free.
            self.reservation = Some(Connection::get_current().reserve_memory(2 * free_bytes));
            self.max_free_bytes = free_bytes;
        }
        // Most reads are empty or short, so a copy costs less than zeroing the free space.
        let mut bytes = [MaybeUninit::uninit(); MAX_READ_BYTES];
        let mut prefix = ReadBuf::uninit(&mut bytes[..free_bytes.min(MAX_READ_BYTES)]);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut prefix))?;
        buffer.put_slice(prefix.filled());
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
