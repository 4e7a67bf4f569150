//! Name resolution and TCP connection attempts, for nodes and clients. See `journal/data-path/name-resolution.md`.

mod cache;
mod connect;

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use hinterland_process_local::ProcessLocal;

use crate::cache::NameCache;
pub use crate::connect::connect_any;

static NAME_CACHE: ProcessLocal<Arc<NameCache>> = ProcessLocal::new(|| {
    NameCache::new(|name| Ok((name, 0).to_socket_addrs()?.map(|address| address.ip()).collect()))
});

/// Returns the socket addresses of `address`, which has the form `host:port`.
///
/// If the lookup fails or is slow, it returns the last addresses that this process got for the host.
/// Dropping the future does not cancel the lookup, so a later call gets its result.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = parts.ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidInput, format!("{address} is not HOST:PORT"))
    })?;
    let ips = NAME_CACHE.get().resolve_name(host).await?;
    Ok(ips.into_iter().map(|ip: IpAddr| SocketAddr::new(ip, port)).collect())
}

/// Describes the names of this process that have no address because their lookups fail or are slow.
pub fn describe_lookup_failures() -> Option<String> {
    NAME_CACHE.get().describe_failures()
}
