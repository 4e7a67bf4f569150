//! Resets an HTTP/1.0 connection that ends early. Such a body has no final chunk, so its client,
//! such as nginx by default, would take an orderly close for its end.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub struct ResettingStream {
    stream: TcpStream,
    /// Set before the response to an HTTP/1.0 request.
    is_reset_requested: Arc<AtomicBool>,
    has_zero_linger: bool,
}

impl ResettingStream {
    pub fn new(stream: TcpStream, is_reset_requested: Arc<AtomicBool>) -> Self {
        Self { stream, is_reset_requested, has_zero_linger: false }
    }

    /// With a linger time of zero, the kernel resets the connection even if the process is killed.
    fn set_zero_linger(&mut self, is_zero: bool) -> io::Result<()> {
        if is_zero != self.has_zero_linger {
            SockRef::from(&self.stream).set_linger(is_zero.then_some(Duration::ZERO))?;
            self.has_zero_linger = is_zero;
        }
        Ok(())
    }

    fn prepare_write(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.set_zero_linger(self.is_reset_requested.load(Ordering::Relaxed))?;
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for ResettingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for ResettingStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.prepare_write()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.prepare_write()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// hyper calls this after a complete response, whose unsent bytes a reset would discard.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.set_zero_linger(false)?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
