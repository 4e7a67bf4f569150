//! Accepts the API's connections, and bounds their number and their idle time.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use futures_util::FutureExt;
use hinterland_api::TlsServer;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nix::sys::resource::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;

/// Each request that waits for a block holds a connection, so they open in bursts.
const LISTEN_BACKLOG: u32 = 4_096;
const MAX_CONNECTION_COUNT: u64 = 16_384;
/// A connection that sends no request for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Leaves half of the descriptors to the files and to the connections to the nodes, without which
/// no request gets its answer. Further connections wait in the listen backlog.
pub async fn serve_connections(
    mut listener: TcpListener,
    tls: Option<Arc<TlsServer>>,
    router: Router,
) -> anyhow::Result<()> {
    let (soft_limit, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT.min(soft_limit / 2) as usize));
    loop {
        let permit = permits.clone().acquire_owned().await?;
        // Unlike the inherent method, this one logs an error and tries again.
        let (stream, _) = Listener::accept(&mut listener).await;
        let _ = stream.set_nodelay(true);
        let (acceptor, router) = (tls.as_ref().map(|tls| tls.get_acceptor()), router.clone());
        // Unboxed, each task would take the memory of a connection with TLS.
        let connection = match acceptor {
            Some(acceptor) => serve_tls_requests(stream, acceptor, router).boxed(),
            None => serve_requests(stream, router).boxed(),
        };
        tokio::spawn(async move {
            connection.await;
            drop(permit);
        });
    }
}

async fn serve_tls_requests(stream: TcpStream, acceptor: TlsAcceptor, router: Router) {
    if let Ok(Ok(stream)) = tokio::time::timeout(IDLE_TIMEOUT, acceptor.accept(stream)).await {
        serve_requests(stream, router).await;
    }
}

async fn serve_requests(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    let _ = builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await;
}
