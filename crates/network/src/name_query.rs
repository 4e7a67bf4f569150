//! An unauthenticated request of the peer listener: which node runs there.
//!
//! The answer has no proof. It detects a mistyped address in a pending change, and a node that lies
//! could as well not vote.

use std::io;

use hinterland_types::{Chain, ChainId, NodeId, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::epoch_query::get_query_timeout;
use crate::{NetworkConfig, socket};

/// The only byte of a request. The first of a TLS handshake is 0x16.
const REQUEST_TAG: u8 = b'N';
const MAX_RESPONSE_BYTES: u64 = 64;

/// Succeeds if `node` of `chain` listens at `address`.
pub async fn check_node_address(chain: &Chain, node: NodeId, address: &str) -> io::Result<()> {
    let exchange = async {
        let mut socket = socket::connect_host(address, chain.parameters().network_delay()).await?;
        socket.write_u8(REQUEST_TAG).await?;
        let mut response = Vec::new();
        socket.take(MAX_RESPONSE_BYTES).read_to_end(&mut response).await?;
        borsh::from_slice::<(ChainId, NodeId)>(&response)
    };
    match timeout(get_query_timeout(chain), exchange).await?? {
        (chain_id, _) if chain_id != chain.id() => {
            Err(io::Error::other("the node there belongs to another chain"))
        }
        (_, other) if other != node => Err(io::Error::other(format!("the node there is {other}"))),
        _ => Ok(()),
    }
}

/// Answers and returns `true` if `socket` carries a request. Otherwise it consumes nothing.
pub(crate) async fn answer_query(
    socket: &mut TcpStream,
    config: &NetworkConfig,
) -> io::Result<bool> {
    let is_request = socket::consume_tag(socket, REQUEST_TAG).await?;
    if is_request {
        socket.write_all(&encode(&(config.chain.id(), config.node))).await?;
    }
    Ok(is_request)
}
