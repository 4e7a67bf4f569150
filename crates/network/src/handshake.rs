//! Turns a TCP connection into an authenticated lane: TLS, then one [`Hello`] in each direction.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_resolver::resolve_address;
use hinterland_types::{
    Chain, ChainId, Epoch, GenesisNode, LEARNER_ALIAS_OFFSET, MAX_INDEX_IN_ROLE, NodeId,
    NodeUpdate, PendingChange, PublicKey, Role, Topology, encode,
};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::counted_socket::CountedSocket;
use crate::epoch_push::PushReceiver;
use crate::error::ConnectionError;
use crate::tls::{Identity, PinnedKeys};
use crate::{Lane, Lanes, NetworkConfig, PeerScope, epoch_query, name_query, socket};

const MIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The handshake timeout in one-way network delays: 3.4 s by default. The delay includes the wait for
/// a core, and a starting node that abandons its handshakes for lack of CPU only has to repeat them.
const HANDSHAKE_DELAY_COUNT: u32 = 68;
/// rustls reads 4 KiB per system call. This holds a whole frame of the stream lane.
const STREAM_READ_BUFFER_BYTES: usize = 16 * 1024;
/// The least capacity of a `BufReader`. Every read bypasses it, so it never holds a byte.
const UNBUFFERED: usize = 1;

/// Boxed, because the TLS state has over 1 KiB and passes through channels and futures.
pub(crate) type Stream = Box<TlsStream<BufReader<CountedSocket>>>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    protocol_version: u32,
    chain_id: ChainId,
    lane: Lane,
    /// Chosen by the dialler. It joins the connections of a session.
    session_id: u64,
}

impl Hello {
    const ENCODED_LENGTH: usize = 4 + 32 + 1 + 8;
}

/// What a session depends on. It ends when a new epoch changes that.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Link {
    own_key: PublicKey,
    peer_key: PublicKey,
    address: String,
    /// Whether the peer dials. It is the same in every epoch.
    pub is_inbound: bool,
}

impl Link {
    pub fn has_same_peer(&self, other: &Self) -> bool {
        (self.peer_key, &self.address) == (other.peer_key, &other.address)
    }
}

/// One accepted lane of a session.
pub(crate) struct Connection {
    pub peer: NodeId,
    pub link: Link,
    pub lane: Lane,
    pub session_id: u64,
    pub stream: Stream,
}

/// The local side of every handshake.
pub(crate) struct Endpoint {
    pub config: NetworkConfig,
    pub links: BTreeMap<NodeId, Link>,
    topology: Topology,
    identity: Identity,
    diallers: Arc<PinnedKeys>,
    acceptor: TlsAcceptor,
}

impl Endpoint {
    pub fn new(config: NetworkConfig) -> Self {
        let chain = &*config.chain;
        let own_key = config.network_key.public_key();
        let topology = Topology::new(chain, &config.regions);
        let first_epoch = match config.peer_scope {
            PeerScope::Empty => chain.epoch().next(),
            PeerScope::Members => chain.epoch(),
            PeerScope::MembersAndFormerNodes => Epoch(0),
        };
        let epochs =
            Vec::from_iter(chain.iter_epochs().filter(|chain| chain.epoch() >= first_epoch));
        // Any member may need the blocks of a former node.
        let is_former =
            |node| chain.get_node(node).is_none() && chain.find_removal_height(node).is_some();
        let previous_machines = list_previous_machines(&epochs);
        let links_to_all = is_former(config.node)
            || previous_machines.iter().any(|(.., entry)| entry.keys.network_key == own_key);
        let previous_machines = previous_machines.into_iter().filter(|&(id, ..)| id != config.node);
        let member_keys =
            BTreeSet::from_iter(chain.nodes().iter().map(|(_, node)| node.keys.network_key.0));
        // The entry of a later epoch replaces that of an earlier one.
        let mut links: BTreeMap<_, _> = (epochs.iter().flat_map(|epoch| epoch.nodes().iter()))
            .filter(|&(id, _)| id != config.node)
            .filter(|&(id, _)| links_to_all || is_former(id) || topology.are_peers(config.node, id))
            .map(|(id, node)| (id, id, node))
            .chain(previous_machines.filter(|_| !links_to_all))
            // A key identifies one dialler.
            .filter(|&(_, peer, node)| {
                chain.get_node(peer).is_some() || !member_keys.contains(&node.keys.network_key.0)
            })
            .map(|(id, peer, node)| {
                let peer_key = node.keys.network_key;
                let address = node.address.clone();
                (peer, Link { own_key, peer_key, address, is_inbound: config.is_dialled_by(id) })
            })
            .collect();
        link_learners(&mut links, &config, &topology);
        let identity = Identity::new(&config.network_key);
        let diallers = links.iter().filter(|(_, link)| link.is_inbound);
        let diallers =
            Arc::new(PinnedKeys::new(diallers.map(|(&peer, link)| (peer, link.peer_key))));
        let acceptor = identity.create_acceptor(diallers.clone());
        Self { config, links, topology, identity, diallers, acceptor }
    }

    pub fn create_connector(&self, peer: NodeId) -> TlsConnector {
        self.identity.create_connector(PinnedKeys::new([(peer, self.links[&peer].peer_key)]))
    }

    /// Opens every lane to `peer`, whose key `connector` pins.
    pub async fn dial_session(
        &self,
        peer: NodeId,
        connector: &TlsConnector,
    ) -> Result<Lanes<Stream>, ConnectionError> {
        let addresses = resolve_address(&self.links[&peer].address).await?;
        let session_id = rand::random();
        let dial_lane = |lane| {
            self.limit_duration(self.dial_lane(peer, &addresses, connector, lane, session_id))
        };
        let (control, stream, bulk) = tokio::try_join!(
            dial_lane(Lane::Control),
            dial_lane(Lane::Stream),
            dial_lane(Lane::Bulk)
        )?;
        Ok(Lanes { control, stream, bulk })
    }

    async fn dial_lane(
        &self,
        peer: NodeId,
        addresses: &[SocketAddr],
        connector: &TlsConnector,
        lane: Lane,
        session_id: u64,
    ) -> Result<Stream, ConnectionError> {
        let socket = socket::connect_addresses(addresses, self.get_network_delay()).await?;
        let server_name = socket.peer_addr()?.ip().into();
        let stream = connector.connect(server_name, prepare_socket(socket)?).await?;
        let mut stream = Stream::new(stream.into());
        self.write_hello(&mut stream, lane, session_id).await?;
        self.check_hello(&read_hello(&mut stream).await?)?;
        Ok(self.adopt_stream(stream, peer, lane)?)
    }

    /// Returns `None` if the connection was about epoch proofs or the node's name, or the node has no peers yet.
    pub async fn accept_lane(
        &self,
        mut socket: TcpStream,
        push_receiver: &PushReceiver,
    ) -> Result<Option<Connection>, ConnectionError> {
        self.limit_duration(async {
            if epoch_query::answer_query(&mut socket, &self.config.chain).await?
                || push_receiver.receive_push(&mut socket, &self.config).await?
                || name_query::answer_query(&mut socket, &self.config).await?
                // The dialler would report a refused handshake as a wrong key.
                || self.config.peer_scope == PeerScope::Empty
            {
                return Ok(None);
            }
            let stream = self.acceptor.accept(prepare_socket(socket)?).await?;
            let mut stream = Stream::new(stream.into());
            let key = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let peer = key.and_then(|key| self.diallers.find_node(key).ok());
            let peer = peer.expect("the TLS handshake requires a pinned key");
            let hello @ Hello { lane, session_id, .. } = read_hello(&mut stream).await?;
            // The reply precedes the check, so that the dialler can report a mismatch too.
            self.write_hello(&mut stream, lane, session_id).await?;
            self.check_hello(&hello)?;
            Ok(Some(Connection {
                peer,
                link: self.links[&peer].clone(),
                lane,
                session_id,
                stream: self.adopt_stream(stream, peer, lane)?,
            }))
        })
        .await
    }

    async fn limit_duration<T>(
        &self,
        handshake: impl Future<Output = Result<T, ConnectionError>>,
    ) -> Result<T, ConnectionError> {
        let limit = MIN_HANDSHAKE_TIMEOUT.max(HANDSHAKE_DELAY_COUNT * self.get_network_delay());
        timeout(limit, handshake).await?
    }

    async fn write_hello(
        &self,
        stream: &mut Stream,
        lane: Lane,
        session_id: u64,
    ) -> io::Result<()> {
        let protocol_version = self.config.protocol_version;
        let chain_id = self.config.chain.id();
        stream.write_all(&encode(&Hello { protocol_version, chain_id, lane, session_id })).await?;
        stream.flush().await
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

    /// Moves an authenticated stream to the runtime of `lane`.
    fn adopt_stream(&self, mut stream: Stream, peer: NodeId, lane: Lane) -> io::Result<Stream> {
        let (reader, _) = stream.get_mut();
        let runtime = &self.config.runtimes[lane];
        let CountedSocket { socket, counts } = reader.get_ref();
        let counts = counts.clone();
        let socket = socket::adopt_stream(socket, lane, self.get_network_delay(), runtime)?;
        if let Some(byte_count) = self.get_in_flight_limit(peer).filter(|_| lane == Lane::Stream) {
            SockRef::from(&socket).set_send_buffer_size(byte_count)?;
        }
        // The probes of one end refresh a firewall's state in both directions.
        if lane != Lane::Control && !self.links[&peer].is_inbound {
            socket::enable_idle_keepalive(&socket)?;
        }
        let capacity = if lane == Lane::Stream { STREAM_READ_BUFFER_BYTES } else { UNBUFFERED };
        *reader = BufReader::with_capacity(capacity, CountedSocket { socket, counts });
        Ok(stream)
    }

    /// Returns how much of the stream lane to `peer` the kernel may hold. A large group has many
    /// connections, which then fill neither a member's link nor its queue. A small group needs each
    /// connection's full rate.
    fn get_in_flight_limit(&self, peer: NodeId) -> Option<usize> {
        const MIN_GROUP_SIZE: usize = 16;
        let group_size = self.topology.find_group(peer)?.validators.len();
        let byte_count =
            if self.config.node.role == Role::Producer { 64 * 1024 } else { 32 * 1024 };
        (group_size >= MIN_GROUP_SIZE).then_some(byte_count)
    }

    pub fn get_network_delay(&self) -> Duration {
        self.config.chain.parameters().network_delay()
    }
}

/// Gives a member its links to the learners, which already try to connect as they would after the change.
fn link_learners(links: &mut BTreeMap<NodeId, Link>, config: &NetworkConfig, topology: &Topology) {
    let NetworkConfig { chain, node, network_key, peer_scope, pending_change, .. } = config;
    let has_learners = |pending: &&Arc<PendingChange>| {
        pending.change.epoch == chain.epoch()
            && *peer_scope != PeerScope::Empty
            && chain.get_node(*node).is_some()
    };
    let changes = pending_change.iter().filter(has_learners);
    let learners = changes.flat_map(|pending| pending.change.iter_learners(chain));
    let create_link = |update: &NodeUpdate| Link {
        own_key: network_key.public_key(),
        peer_key: update.keys.network_key,
        address: update.address.clone(),
        is_inbound: config.is_dialled_by(update.node),
    };
    for (peer, update) in learners {
        // The protocol would send blocks to a former node with the same name.
        links.remove(&peer);
        links.extend(topology.are_peers(*node, update.node).then(|| (peer, create_link(update))));
    }
}

/// Lists the entries that a later one of `epochs` replaced with another address and key, each with its node
/// and an alias. No epoch can list an alias, so the protocol treats that peer as a former node.
fn list_previous_machines(epochs: &[Chain]) -> Vec<(NodeId, NodeId, &GenesisNode)> {
    let mut latest_entries = BTreeMap::new();
    let entries = epochs.iter().flat_map(|epoch| epoch.nodes().iter());
    let replaced = entries.filter_map(|(id, entry)| {
        let previous = latest_entries.insert(id, entry)?;
        (previous.address != entry.address && previous.keys.network_key != entry.keys.network_key)
            .then_some((id, previous))
    });
    let indexed = replaced.zip(MAX_INDEX_IN_ROLE + 1..LEARNER_ALIAS_OFFSET);
    indexed.map(|((id, entry), index)| (id, NodeId::new(id.role, index), entry)).collect()
}

/// The reader has no buffer, so [`Endpoint::adopt_stream`] loses no bytes when it replaces it.
fn prepare_socket(socket: TcpStream) -> io::Result<BufReader<CountedSocket>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(UNBUFFERED, CountedSocket { socket, counts: Arc::default() }))
}

async fn read_hello(stream: &mut Stream) -> io::Result<Hello> {
    let mut bytes = [0; Hello::ENCODED_LENGTH];
    stream.read_exact(&mut bytes).await?;
    borsh::from_slice(&bytes)
}
