//! TCP options.
//!
//! The kernel detects a partition sooner than `liveness` can, because a peer's kernel acknowledges
//! data and keepalive probes while its process is busy or paused.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use hinterland_resolver::{connect_any, resolve_address};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use crate::Lane;

/// Every validator dials a restarted producer within one reconnect backoff.
const LISTEN_BACKLOG: i32 = 4096;
/// Shorter than the kernel's first SYN retransmission, so that SYNs never back off.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// The least that the kernel supports.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a stream or bulk connection stays without a packet.
const IDLE_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// How long control data may stay unacknowledged. It allows for two keepalive probes or three
/// retransmissions, and ends the session before their backoff exceeds 1.3 s. See
/// `journal/data-path/dead-connections.md`.
const CONTROL_USER_TIMEOUT: Duration = Duration::from_millis(2_300);
/// The timeout also runs while the receive window is closed, which is normal on the other lanes of a
/// busy peer. A partition ends the session through the control lane.
const BULK_USER_TIMEOUT: Duration = Duration::from_secs(30);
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
    connect_addresses(&resolve_address(address).await?, network_delay).await
}

pub(crate) async fn connect_addresses(
    addresses: &[SocketAddr],
    network_delay: Duration,
) -> io::Result<TcpStream> {
    connect_any(addresses, CONNECT_TIMEOUT + DELAY_ALLOWANCE * network_delay).await
}

/// Returns whether the first byte of `socket` is `expected`, and consumes it if so.
pub(crate) async fn consume_tag(socket: &mut TcpStream, expected: u8) -> io::Result<bool> {
    let mut tag = [0];
    if socket.peek(&mut tag).await? == 0 || tag != [expected] {
        return Ok(false);
    }
    socket.read_u8().await.and(Ok(true))
}

/// Returns a duplicate of `stream` that has the options of `lane` and is polled by `runtime`.
pub(crate) fn adopt_stream(
    stream: &TcpStream,
    lane: Lane,
    network_delay: Duration,
    runtime: &Handle,
) -> io::Result<TcpStream> {
    let socket = SockRef::from(stream).try_clone()?;
    // Closing resets the connection, so the peer notices it even behind a full receive window.
    socket.set_linger(Some(Duration::ZERO))?;
    let user_timeout = match lane {
        Lane::Control => {
            let keepalive =
                TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
            socket.set_tcp_keepalive(&keepalive)?;
            CONTROL_USER_TIMEOUT
        }
        Lane::Stream | Lane::Bulk => BULK_USER_TIMEOUT,
    };
    set_user_timeout(&socket, user_timeout + DELAY_ALLOWANCE * network_delay)?;
    let _context = runtime.enter();
    TcpStream::from_std(socket.into())
}

/// Keeps a firewall or NAT from discarding the state of the idle `stream`.
pub(crate) fn enable_idle_keepalive(stream: &TcpStream) -> io::Result<()> {
    let keepalive = TcpKeepalive::new().with_time(IDLE_KEEPALIVE_INTERVAL);
    SockRef::from(stream).set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_INTERVAL))
}

#[cfg(target_os = "linux")]
fn set_user_timeout(socket: &socket2::Socket, user_timeout: Duration) -> io::Result<()> {
    socket.set_tcp_user_timeout(Some(user_timeout))
}

/// Other systems lack TCP_USER_TIMEOUT, and rely on keepalive probes alone.
#[cfg(not(target_os = "linux"))]
fn set_user_timeout(_socket: &socket2::Socket, _user_timeout: Duration) -> io::Result<()> {
    Ok(())
}
