//! Accepts the API's connections, and bounds their number and their idle time.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nix::sys::resource::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;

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
pub async fn serve_connections(mut listener: TcpListener, router: Router) -> anyhow::Result<()> {
    let (soft_limit, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT.min(soft_limit / 2) as usize));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    loop {
        let permit = permits.clone().acquire_owned().await?;
        // Unlike the inherent method, this one logs an error and tries again.
        let (stream, _) = Listener::accept(&mut listener).await;
        let _ = stream.set_nodelay(true);
        let service = TowerToHyperService::new(router.clone());
        let connection = Box::pin(builder.serve_connection(TokioIo::new(stream), service));
        tokio::spawn(async move {
            let _ = connection.await;
            drop(permit);
        });
    }
}
