//! An unauthenticated request of the peer listener: whether a node holds certain keys.
//!
//! A producer asks it before it accepts a change of the nodes, whose new ones are nobody's peers yet.
//! The answer has no proof. It detects mistakes, and a node that lies could as well not vote.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{
    BlockId, Chain, ChainId, Epoch, GenesisNode, NodeId, NodePublicKeys, encode,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::{Handler, NetworkConfig, socket};

/// The first byte of a request. That of a TLS handshake is 0x16.
const REQUEST_TAG: u8 = b'K';
const MAX_REQUEST_BYTES: usize = 512;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The number of one-way network delays that is added to `QUERY_TIMEOUT`.
const DELAY_ALLOWANCE: u32 = 4;

#[derive(Debug, thiserror::Error, BorshSerialize, BorshDeserialize)]
enum Refusal {
    #[error("the node there belongs to another chain")]
    OtherChain,
    #[error("the node there is {0}")]
    OtherNode(NodeId),
    #[error(
        "neither key_file nor its .next file holds the keys, epoch_floor_file is not writable, or the \
         validator is rolled back or has no safety record; if it is no member, give it new keys, empty \
         its data_directory and run init"
    )]
    MissingKeys,
}

/// Succeeds if `node` of `chain` runs at the address of `entry`, holds its keys, and is in an epoch of `chain`.
pub async fn check_node_keys(chain: &Chain, node: NodeId, entry: &GenesisNode) -> io::Result<()> {
    let addresses = hinterland_resolver::resolve_address(&entry.address).await?;
    let exchange = async {
        let mut socket =
            socket::connect_addresses(&addresses, chain.parameters().network_delay()).await?;
        socket.write_all(&encode(&(REQUEST_TAG, encode(&(chain.id(), node, &entry.keys))))).await?;
        let mut response = Vec::new();
        socket.take(MAX_REQUEST_BYTES as u64).read_to_end(&mut response).await?;
        let response: Result<(Epoch, BlockId), Refusal> = borsh::from_slice(&response)?;
        let (epoch, start_block_id) = response.map_err(io::Error::other)?;
        if chain.find_epoch(epoch).is_none_or(|own| own.start_block().id != start_block_id) {
            return Err(io::Error::other(format!(
                "the node there is in an epoch {epoch} that this producer does not know; if a restore \
                 has abandoned it, move the node's data_directory and epoch_floor_file aside"
            )));
        }
        Ok(())
    };
    timeout(QUERY_TIMEOUT + DELAY_ALLOWANCE * chain.parameters().network_delay(), exchange).await?
}

/// Asks the handler one request at a time, so that a blocked disk occupies one thread.
#[derive(Clone)]
pub(crate) struct KeyQueryServer(Arc<Mutex<Arc<dyn Handler>>>);

impl KeyQueryServer {
    pub fn new(handler: Arc<dyn Handler>) -> Self {
        Self(Arc::new(Mutex::new(handler)))
    }

    /// Answers and returns `true` if `socket` carries a request. Otherwise it consumes nothing.
    pub async fn answer_query(
        &self,
        socket: &mut TcpStream,
        config: &NetworkConfig,
    ) -> io::Result<bool> {
        if !socket::consume_tag(socket, REQUEST_TAG).await? {
            return Ok(false);
        }
        let mut request = vec![0; MAX_REQUEST_BYTES.min(socket.read_u32_le().await? as usize)];
        socket.read_exact(&mut request).await?;
        let (chain_id, node, keys): (ChainId, NodeId, NodePublicKeys) =
            borsh::from_slice(&request)?;
        let response = if chain_id != config.chain.id() {
            Err(Refusal::OtherChain)
        } else if node != config.node {
            Err(Refusal::OtherNode(config.node))
        } else {
            let handler = self.0.clone().lock_owned().await;
            let has_keys = tokio::task::spawn_blocking(move || handler.has_keys(&keys)).await?;
            has_keys
                .then_some((config.chain.epoch(), config.chain.start_block().id))
                .ok_or(Refusal::MissingKeys)
        };
        socket.write_all(&encode(&response)).await?;
        Ok(true)
    }
}
