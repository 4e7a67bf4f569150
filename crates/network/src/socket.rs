//! TCP options for the API listener and for epoch queries.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::runtime::Handle;
use tokio::time::timeout;

/// Every validator dials a restarted producer within one reconnect backoff.
const LISTEN_BACKLOG: i32 = 4096;
/// Shorter than the kernel's first SYN retransmission, so that SYNs never back off.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// The number of one-way network delays that is added to each timeout.
const DELAY_ALLOWANCE: u32 = 4;

/// Lengthens the backlog of `listener`, and registers it with `runtime`.
pub fn register_listener(
    listener: std::net::TcpListener,
    runtime: &Handle,
) -> io::Result<TcpListener> {
    SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
    listener.set_nonblocking(true)?;
    let _context = runtime.enter();
    TcpListener::from_std(listener)
}

/// Connects to the first address of `host:port` that answers.
pub(crate) async fn connect_host(address: &str, network_delay: Duration) -> io::Result<TcpStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in lookup_host(address).await? {
        result = connect_address(address, network_delay).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

async fn connect_address(address: SocketAddr, network_delay: Duration) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // The local port may be the listening port of a stopped node on this host, which can bind it
    // again only if both sockets have SO_REUSEADDR.
    socket.set_reuseaddr(true)?;
    timeout(CONNECT_TIMEOUT + DELAY_ALLOWANCE * network_delay, socket.connect(address)).await?
}
