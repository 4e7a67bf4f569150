//! Connections: accepting, TLS, timeouts and the limit on their number.

mod handshake_queue;
mod metered_stream;
mod resetting_stream;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, Version};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

use self::handshake_queue::HandshakeQueue;
use self::metered_stream::MeteredStream;
use self::resetting_stream::ResettingStream;
use crate::routes;
use crate::state::ServerState;
use crate::tls::TlsServer;

/// Thousands of clients connect at once when a node starts or another fails.
const LISTEN_BACKLOG: i32 = 4_096;
/// Bounds the response bytes that wait in the kernel, where no budget counts them.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 * 1024;
/// Bounds a request's headers. A stream is not polled while this much of it is buffered.
const MAX_BUFFER_BYTES: usize = 64 * 1024;
/// Bounds the encrypted bytes of a response that wait for the socket. It is one TLS record.
const MAX_TLS_BUFFER_BYTES: usize = 16 * 1024;
/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

async fn serve_connection(
    stream: TcpStream,
    tls_acceptor: Option<TlsAcceptor>,
    handshakes: Arc<HandshakeQueue>,
    router: Router,
    timeout: Duration,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(&stream);
        // Closes a connection whose client has vanished or stopped reading, and so frees its feed.
        socket.set_tcp_user_timeout(Some(timeout))?;
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    }
    let is_reset_requested = Arc::new(AtomicBool::new(false));
    let stream = ResettingStream::new(stream, is_reset_requested.clone());
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |request: Request<Incoming>| {
        is_reset_requested.store(request.version() == Version::HTTP_10, Ordering::Relaxed);
        router.call(request)
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(timeout);
    // Without `writev`, hyper copies a body, which would release its reservation too early.
    builder.max_buf_size(MAX_BUFFER_BYTES).writev(true);
    let result = match tls_acceptor {
        Some(acceptor) => {
            let handshake = handshakes.run_handshake(acceptor.accept(stream));
            let mut stream = tokio::time::timeout(timeout, handshake).await??;
            stream.get_mut().1.set_buffer_limit(Some(MAX_TLS_BUFFER_BYTES));
            builder.serve_connection(TokioIo::new(MeteredStream::new(stream)), service).await
        }
        None => builder.serve_connection(TokioIo::new(MeteredStream::new(stream)), service).await,
    };
    result.map_err(io::Error::other)
}

pub async fn accept_connections(
    listener: TcpListener,
    tls: Option<Arc<TlsServer>>,
    state: Arc<ServerState>,
) {
    if let Err(error) = socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG) {
        tracing::warn!(%error, "cannot set the listen backlog to {LISTEN_BACKLOG}");
    }
    let router = routes::create_router(state.clone());
    let handshakes = Arc::new(HandshakeQueue::new());
    let mut tasks = JoinSet::new();
    let mut watchers = JoinSet::new();
    if let Some(tls) = &tls {
        watchers.spawn(tls.clone().watch_files());
    }
    loop {
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "accepting an HTTP connection failed");
                tokio::time::sleep(ACCEPT_BACKOFF).await;
                continue;
            }
        };
        let connection = state.budgets.open_connection(address.ip());
        let timeout = state.limits.header_timeout;
        let tls_acceptor = tls.as_ref().map(|tls| tls.get_acceptor());
        let serving =
            serve_connection(stream, tls_acceptor, handshakes.clone(), router.clone(), timeout);
        // Each `async fn` that wraps an unboxed future holds a further copy of it.
        let serving = Box::pin(serving);
        tasks.spawn(async move {
            if let Some(Err(error)) = connection.run_task(serving).await {
                tracing::debug!(%error, "an HTTP connection failed");
            }
        });
        while tasks.try_join_next().is_some() {}
        // An evicted connection holds its file descriptor until its task has ended.
        while tasks.len() > state.limits.max_connections {
            tasks.join_next().await;
        }
    }
}
