//! An unauthenticated request of the peer listener: the proof that ends an epoch.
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
pub(crate) const MAX_PROOF_BYTES: u64 = 256 * 1024;

/// Returns the time for connecting and one exchange.
pub(crate) fn get_query_timeout(chain: &Chain) -> Duration {
    Duration::from_secs(3) + 4 * chain.parameters().network_delay()
}

/// Asks the node at `address` until it supplies no further valid proof. Returns the resulting chain.
pub async fn fetch_later_epochs(address: &str, mut chain: Chain) -> Chain {
    while let Ok(Some(proof)) = fetch_epoch_proof(address, &chain).await
        && proof.get_epoch() == chain.epoch()
        && let Ok(next) = chain.with_epoch(&proof)
    {
        chain = next;
    }
    chain
}

/// Asks the node at `address` for the proof that ends the epoch of `chain`. It is not verified.
async fn fetch_epoch_proof(address: &str, chain: &Chain) -> io::Result<Option<Arc<EpochProof>>> {
    let exchange = async {
        let mut socket = socket::connect_host(address, chain.parameters().network_delay()).await?;
        socket.write_all(&encode(&(REQUEST_TAG, chain.epoch()))).await?;
        let mut response = Vec::new();
        socket.take(MAX_PROOF_BYTES).read_to_end(&mut response).await?;
        borsh::from_slice(&response)
    };
    timeout(get_query_timeout(chain), exchange).await?
}

/// Answers and returns `true` if `socket` carries a request. Otherwise it consumes nothing.
pub(crate) async fn answer_query(socket: &mut TcpStream, chain: &Chain) -> io::Result<bool> {
    if !socket::consume_tag(socket, REQUEST_TAG).await? {
        return Ok(false);
    }
    let next = chain.find_next_epoch(Epoch(socket.read_u32_le().await?));
    socket.write_all(&encode(&next.as_ref().and_then(Chain::start_proof))).await?;
    Ok(true)
}
