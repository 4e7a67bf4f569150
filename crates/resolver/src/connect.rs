//! Overlapping connection attempts to the addresses of one host, as in RFC 8305.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

/// How long an attempt runs before the next address is tried too.
const ATTEMPT_DELAY: Duration = Duration::from_millis(200);

/// Connects to the first of `addresses` that answers within `attempt_timeout`.
pub async fn connect_any(
    addresses: &[SocketAddr],
    attempt_timeout: Duration,
) -> io::Result<TcpStream> {
    let mut attempts = FuturesUnordered::new();
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in interleave_families(addresses) {
        attempts.push(connect_address(address, attempt_timeout));
        if let Ok(Some(next)) = timeout(ATTEMPT_DELAY, attempts.next()).await {
            result = next;
        }
        if result.is_ok() {
            break;
        }
    }
    while result.is_err()
        && let Some(next) = attempts.next().await
    {
        result = next;
    }
    result
}

fn interleave_families(addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    let mut family_counts = [0; 2];
    let mut ranked = Vec::from_iter(addresses.iter().map(|&address| {
        let count = &mut family_counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

async fn connect_address(address: SocketAddr, attempt_timeout: Duration) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // The local port may be the listening port of a stopped node on this host, which can bind it
    // again only if both sockets have SO_REUSEADDR.
    socket.set_reuseaddr(true)?;
    timeout(attempt_timeout, socket.connect(address)).await?
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn address_families_alternate() {
        let [a, b, c, d] =
            ["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4"].map(|text| text.parse().unwrap());
        assert_eq!(interleave_families(&[a, b, c, d]), [a, d, b, c]);
    }

    #[tokio::test]
    async fn an_address_that_never_answers_does_not_block_the_next() {
        let [mute, live] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = [&mute, &live].map(|listener| listener.local_addr().unwrap());
        // A listener with a full backlog drops every SYN.
        socket2::SockRef::from(&mute).listen(0).unwrap();
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let connection = connect_any(&addresses, Duration::from_secs(3_600));
        let stream = timeout(Duration::from_secs(30), connection).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }
}
