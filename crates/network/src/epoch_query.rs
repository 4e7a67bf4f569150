//! The one unauthenticated request of the peer listener: the proof that ends an epoch.
//!
//! A node that has missed a change may know none of its peers' current keys. A proof is public and
//! verifies by itself, so the request needs no TLS.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Chain, Epoch, EpochProof, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::socket;

/// The first byte of a request. That of a TLS handshake is 0x16.
const REQUEST_TAG: u8 = b'E';
const MAX_RESPONSE_BYTES: u64 = 256 * 1024;
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks the node at `address` for the proof that ends the epoch of `chain`. It is not verified.
pub async fn fetch_epoch_proof(
    address: &str,
    chain: &Chain,
) -> io::Result<Option<Arc<EpochProof>>> {
    let exchange = async {
        let mut socket = socket::connect_host(address, chain.parameters().network_delay()).await?;
        socket.write_all(&encode(&(REQUEST_TAG, chain.epoch()))).await?;
        let mut response = Vec::new();
        socket.take(MAX_RESPONSE_BYTES).read_to_end(&mut response).await?;
        borsh::from_slice(&response)
    };
    timeout(QUERY_TIMEOUT, exchange).await?
}

/// Answers and returns `true` if `socket` carries a request. Otherwise it consumes nothing.
pub(crate) async fn answer_query(socket: &mut TcpStream, chain: &Chain) -> io::Result<bool> {
    let mut tag = [0];
    if socket.peek(&mut tag).await? == 0 || tag != [REQUEST_TAG] {
        return Ok(false);
    }
    let mut request = [0; 5];
    socket.read_exact(&mut request).await?;
    let (_, epoch): (u8, Epoch) = borsh::from_slice(&request)?;
    let next = chain.find_epoch(epoch.next());
    socket.write_all(&encode(&next.as_ref().and_then(Chain::start_proof))).await?;
    Ok(true)
}
