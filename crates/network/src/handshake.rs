//! Turns a QUIC connection into a session: TLS, then a [`Hello`] in each direction of each lane.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{ChainId, NodeId, PublicKey, encode};
use quinn::{ClientConfig, Incoming, RecvStream, SendStream};
use rustls::pki_types::CertificateDer;
use tokio::io::AsyncReadExt;
use tokio::net::lookup_host;
use tokio::time::timeout;

use crate::error::ConnectionError;
use crate::quic::{QuicSocket, create_transport_config};
use crate::tls::{Identity, PinnedKeys};
use crate::{Lanes, NetworkConfig};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The number of one-way network delays that is added to `HANDSHAKE_TIMEOUT`.
const DELAY_ALLOWANCE: u32 = 8;
/// quinn sends the data of a stream before that of any stream with a lower priority.
const CONTROL_PRIORITY: i32 = 1;

/// The connection closes when the streams of both lanes are dropped.
pub(crate) type Stream = (SendStream, RecvStream);

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    protocol_version: u32,
    chain_id: ChainId,
}

impl Hello {
    const ENCODED_LENGTH: usize = 4 + 32;
}

/// What a session depends on. It ends when a new epoch changes that.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Link {
    own_key: PublicKey,
    peer_key: PublicKey,
    address: String,
}

/// An accepted session.
pub(crate) struct Connection {
    pub peer: NodeId,
    pub link: Link,
    pub streams: Lanes<Stream>,
}

/// The local side of every handshake.
pub(crate) struct Endpoint {
    pub config: NetworkConfig,
    pub links: BTreeMap<NodeId, Link>,
    identity: Identity,
    diallers: Arc<PinnedKeys>,
    pub socket: QuicSocket,
}

impl Endpoint {
    /// With `keeps_departing`, the nodes that left when the epoch started are peers too.
    pub fn new(config: NetworkConfig, socket: QuicSocket, keeps_departing: bool) -> Self {
        let (chain, own_key) = (&*config.chain, config.network_key.public_key());
        let previous = chain.start_proof().and_then(|proof| chain.find_epoch(proof.change.epoch));
        let previous = previous.filter(|_| keeps_departing);
        let previous_nodes = previous.iter().flat_map(|previous| previous.nodes().iter());
        let links: BTreeMap<_, _> = (previous_nodes.chain(chain.nodes().iter()))
            .filter(|&(id, _)| chain.are_peers(config.node, id))
            .map(|(id, node)| {
                (
                    id,
                    Link {
                        own_key,
                        peer_key: node.keys.network_key,
                        address: node.address.clone(),
                    },
                )
            })
            .collect();
        let identity = Identity::new(&config.network_key);
        let diallers = links.iter().filter(|&(&peer, _)| config.is_dialled_by(peer));
        let diallers =
            Arc::new(PinnedKeys::new(diallers.map(|(&peer, link)| (peer, link.peer_key))));
        let mut acceptor = identity.create_acceptor(diallers.clone());
        acceptor.transport_config(create_transport_config(chain.parameters().network_delay()));
        socket.endpoint.set_server_config(Some(acceptor));
        Self { config, links, identity, diallers, socket }
    }

    pub fn create_connector(&self, peer: NodeId) -> ClientConfig {
        let key = PinnedKeys::new([(peer, self.links[&peer].peer_key)]);
        let mut connector = self.identity.create_connector(key);
        connector.transport_config(create_transport_config(self.get_network_delay()));
        connector
    }

    /// Opens both lanes to `peer`, whose key `connector` pins.
    pub async fn dial_session(
        &self,
        peer: NodeId,
        connector: &ClientConfig,
    ) -> Result<Lanes<Stream>, ConnectionError> {
        self.limit_duration(async {
            let address = lookup_host(&self.links[&peer].address).await?.next();
            let address = address.ok_or(io::Error::from(io::ErrorKind::AddrNotAvailable))?;
            let connecting = {
                let _context = self.socket.runtime.enter();
                self.socket.endpoint.connect_with(connector.clone(), address, "peer")?
            };
            let connection = connecting.await?;
            self.exchange_hellos(connection.open_bi().await?, connection.open_bi().await?).await
        })
        .await
    }

    pub async fn accept_session(&self, incoming: Incoming) -> Result<Connection, ConnectionError> {
        self.limit_duration(async {
            let connecting = {
                let _context = self.socket.runtime.enter();
                incoming.accept()?
            };
            let connection = connecting.await?;
            let keys = connection
                .peer_identity()
                .and_then(|keys| keys.downcast::<Vec<CertificateDer>>().ok());
            let peer = keys.and_then(|keys| self.diallers.find_node(keys.first()?).ok());
            // The handshake may have used the keys of a newer epoch than `self`.
            let peer = peer.ok_or(ConnectionError::Replaced)?;
            let (control, bulk) = (connection.accept_bi().await?, connection.accept_bi().await?);
            let streams = self.exchange_hellos(control, bulk).await?;
            Ok(Connection { peer, link: self.links[&peer].clone(), streams })
        })
        .await
    }

    async fn exchange_hellos(
        &self,
        mut control: Stream,
        mut bulk: Stream,
    ) -> Result<Lanes<Stream>, ConnectionError> {
        control.0.set_priority(CONTROL_PRIORITY).map_err(io::Error::from)?;
        let (protocol_version, chain_id) = (self.config.protocol_version, self.config.chain.id());
        let hello = encode(&Hello { protocol_version, chain_id });
        for writer in [&mut control.0, &mut bulk.0] {
            writer.write_all(&hello).await.map_err(io::Error::from)?;
        }
        for reader in [&mut control.1, &mut bulk.1] {
            self.check_hello(&read_hello(reader).await?)?;
        }
        Ok(Lanes { control, bulk })
    }

    async fn limit_duration<T>(
        &self,
        handshake: impl Future<Output = Result<T, ConnectionError>>,
    ) -> Result<T, ConnectionError> {
        timeout(HANDSHAKE_TIMEOUT + DELAY_ALLOWANCE * self.get_network_delay(), handshake).await?
    }

    fn check_hello(&self, hello: &Hello) -> Result<(), ConnectionError> {
        let (actual, expected) = (hello.protocol_version, self.config.protocol_version);
        if actual != expected {
            return Err(ConnectionError::WrongVersion { actual, expected });
        }
        let (actual, expected) = (hello.chain_id, self.config.chain.id());
        if actual != expected {
            return Err(ConnectionError::WrongChain { actual, expected });
        }
        Ok(())
    }

    fn get_network_delay(&self) -> Duration {
        self.config.chain.parameters().network_delay()
    }
}

async fn read_hello(reader: &mut RecvStream) -> io::Result<Hello> {
    let mut bytes = [0; Hello::ENCODED_LENGTH];
    AsyncReadExt::read_exact(reader, &mut bytes).await?;
    borsh::from_slice(&bytes)
}
