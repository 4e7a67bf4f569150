//! Authenticated byte frames between the peers of [`hinterland_types::Topology::are_peers`].
//!
//! Two peers share one session, which consists of one TCP connection per [`Lane`]. The node with
//! the greater [`NodeId`] dials. Frames of the control and bulk lanes arrive in order and without
//! loss while the session lasts. Any failure ends the whole session, so that the [`Handler`] learns
//! of every loss there.

mod counted_socket;
mod epoch_push;
mod epoch_query;
mod error;
mod frame;
mod handshake;
mod listener;
mod liveness;
mod name_query;
mod outbox;
mod session;
mod socket;
mod tls;

use std::collections::BTreeMap;
use std::io;
use std::net::TcpListener;
use std::ops::Index;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard};

use borsh::{BorshDeserialize, BorshSerialize};
pub use bytes::Bytes;
pub use hinterland_resolver::describe_lookup_failures;
use hinterland_types::{Chain, EpochProof, NodeId, PendingChange, Regions, SigningKey};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;

use crate::epoch_push::{PushReceiver, push_to_disconnected_peers};
pub use crate::epoch_query::fetch_later_epochs;
pub use crate::frame::Credit;
use crate::handshake::{Connection, Endpoint};
pub use crate::name_query::check_node_address;
use crate::outbox::Outbox;
use crate::session::Peer;
pub use crate::socket::register_listener;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Small frames that must not wait.
    Control,
    /// Steady data in several flows, which take turns. A slow peer loses frames, and the kernel
    /// holds few of them, so the lane cannot fill the queue of a link.
    Stream,
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Control, Self::Stream, Self::Bulk];
}

/// One value for each [`Lane`].
#[derive(Debug, Default, Clone, Copy)]
pub struct Lanes<T> {
    pub control: T,
    pub stream: T,
    pub bulk: T,
}

impl<T> Lanes<T> {
    pub fn from_fn(mut create_value: impl FnMut(Lane) -> T) -> Self {
        let [control, stream, bulk] = Lane::ALL.map(&mut create_value);
        Self { control, stream, bulk }
    }
}

impl<T> Index<Lane> for Lanes<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        match lane {
            Lane::Control => &self.control,
            Lane::Stream => &self.stream,
            Lane::Bulk => &self.bulk,
        }
    }
}

/// The limits of one lane, per peer.
#[derive(Debug, Clone, Copy)]
pub struct LaneLimits {
    pub max_frame_bytes: u32,
    /// The size of the unsent frames at which the session is ended, or at which a flow of the
    /// stream lane loses frames.
    pub send_queue_bytes: u32,
    /// The size of the frames whose [`Credit`] the handler may hold. A larger frame is admitted
    /// when the handler holds no other.
    pub receive_window_bytes: u32,
}

/// The nodes with which a node keeps sessions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PeerScope {
    /// The listener only answers queries and receives epoch proofs.
    Empty,
    Members,
    /// Also every node that an earlier epoch lists.
    MembersAndFormerNodes,
}

#[derive(Clone)]
pub struct NetworkConfig {
    pub chain: Arc<Chain>,
    pub regions: Arc<Regions>,
    pub node: NodeId,
    pub network_key: SigningKey,
    pub peer_scope: PeerScope,
    /// Its learners are peers too, while it is of the epoch of `chain`.
    pub pending_change: Option<Arc<PendingChange>>,
    /// Peers with another version are refused.
    pub protocol_version: u32,
    pub limits: Lanes<LaneLimits>,
    /// The runtime that serves each lane. Handshakes run on the bulk runtime.
    pub runtimes: Lanes<Handle>,
}

/// Receives the events of all peers. For one peer, the calls are `handle_connection`, then
/// `handle_frame` for every frame of the session, then `handle_disconnection`.
pub trait Handler: Send + Sync + 'static {
    fn handle_connection(&self, peer: NodeId, credit: Credit);

    /// Returns whether to read a frame of `length` bytes. If not, its bytes are discarded as they arrive.
    fn admit_frame(&self, _peer: NodeId, _length: u32) -> bool {
        true
    }

    /// Runs on the runtime of `lane`.
    fn handle_frame(&self, peer: NodeId, lane: Lane, frame: Vec<u8>, credit: Credit);

    fn handle_disconnection(&self, peer: NodeId);

    /// Receives the verified proofs that a member of a later epoch has pushed, in order.
    fn handle_epoch_proofs(&self, proofs: &[Arc<EpochProof>]);
}

/// A node's sessions with its peers. Dropping it closes them and the listener.
pub struct Network {
    peers: Arc<Peers>,
    handler: Arc<dyn Handler>,
    push_receiver: Arc<PushReceiver>,
    large_frame_permits: Arc<Semaphore>,
    tasks: Mutex<JoinSet<()>>,
}

struct Peers {
    endpoint: watch::Sender<Arc<Endpoint>>,
    /// Every node that has been a peer. The task of a former peer is idle.
    handles: RwLock<BTreeMap<NodeId, PeerHandle>>,
}

struct PeerHandle {
    outbox: Arc<Outbox>,
    connections: mpsc::Sender<Connection>,
}

impl Peers {
    fn read_handles(&self) -> RwLockReadGuard<'_, BTreeMap<NodeId, PeerHandle>> {
        self.handles.read().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Network {
    /// Accepts peers on `listener`, and dials the others at their addresses in the epoch.
    pub fn start(
        config: NetworkConfig,
        listener: TcpListener,
        handler: Arc<dyn Handler>,
    ) -> io::Result<Self> {
        let runtime = config.runtimes.bulk.clone();
        let listener = register_listener(listener, &runtime)?;
        let endpoint = Arc::new(Endpoint::new(config));
        let peers =
            Peers { endpoint: watch::Sender::new(endpoint.clone()), handles: RwLock::default() };
        let push_receiver = Arc::new(PushReceiver::new(handler.clone()));
        let network = Self {
            peers: Arc::new(peers),
            handler,
            push_receiver,
            large_frame_permits: Arc::new(Semaphore::new(frame::LARGE_FRAME_PERMIT_COUNT)),
            tasks: Mutex::default(),
        };
        network.spawn_peers(&endpoint);
        let accept = listener::accept_connections(
            listener,
            network.peers.clone(),
            network.push_receiver.clone(),
        );
        network.lock_tasks().spawn_on(push_to_disconnected_peers(network.peers.clone()), &runtime);
        network.lock_tasks().spawn_on(accept, &runtime);
        Ok(network)
    }

    /// Completes once the handler has the proofs of every member of a later epoch that reaches this node.
    pub async fn wait_for_pushes(&self) {
        let chain = self.peers.endpoint.borrow().config.chain.clone();
        self.push_receiver.wait_for_pushes(&chain).await;
    }

    /// Switches to the peers of `peer_scope` in the epoch of `chain`. A session continues unless a key
    /// or an address of it changes.
    pub fn set_epoch(&self, chain: Arc<Chain>, network_key: SigningKey, peer_scope: PeerScope) {
        let config = self.peers.endpoint.borrow().config.clone();
        self.set_config(NetworkConfig { chain, network_key, peer_scope, ..config });
    }

    pub fn set_pending_change(&self, pending_change: Option<Arc<PendingChange>>) {
        let config = self.peers.endpoint.borrow().config.clone();
        self.set_config(NetworkConfig { pending_change, ..config });
    }

    fn set_config(&self, config: NetworkConfig) {
        let endpoint = Endpoint::new(config);
        self.spawn_peers(&endpoint);
        self.peers.endpoint.send_replace(Arc::new(endpoint));
    }

    fn lock_tasks(&self) -> MutexGuard<'_, JoinSet<()>> {
        self.tasks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn spawn_peers(&self, Endpoint { config, links, .. }: &Endpoint) {
        let mut tasks = self.lock_tasks();
        let mut handles = self.peers.handles.write().unwrap_or_else(PoisonError::into_inner);
        for (&id, link) in links {
            handles.entry(id).or_insert_with(|| {
                let outbox = Arc::new(Outbox::new(config.limits));
                let endpoint = self.peers.endpoint.subscribe();
                let peer = Peer::new(
                    id,
                    endpoint,
                    outbox.clone(),
                    self.handler.clone(),
                    &self.large_frame_permits,
                );
                let (connections, receiver) = mpsc::channel(Lane::ALL.len());
                if link.is_inbound {
                    tasks.spawn_on(peer.accept_sessions(receiver), &config.runtimes.control);
                } else {
                    tasks.spawn_on(peer.dial_sessions(), &config.runtimes.control);
                }
                PeerHandle { outbox, connections }
            });
        }
    }

    /// Queues `frame` without blocking, and returns whether it was queued. It is dropped if there
    /// is no session with `peer`. If it exceeds a limit of `lane`, the session ends too.
    pub fn send_frame(&self, peer: NodeId, lane: Lane, frame: Bytes) -> bool {
        self.send_flow_frame(peer, lane, 0, frame)
    }

    /// Like [`Network::send_frame`], for one of the few flows of the stream lane.
    pub fn send_flow_frame(&self, peer: NodeId, lane: Lane, flow: u16, frame: Bytes) -> bool {
        self.peers
            .read_handles()
            .get(&peer)
            .is_some_and(|handle| handle.outbox.push_frame(lane, flow, frame))
    }

    /// Returns how much of `send_queue_bytes` is in use for `peer`.
    pub fn count_queued_bytes(&self, peer: NodeId, lane: Lane) -> usize {
        self.peers
            .read_handles()
            .get(&peer)
            .map_or(0, |handle| handle.outbox.count_queued_bytes(lane))
    }

    /// Returns the sum of [`Network::count_queued_bytes`] over all peers.
    pub fn sum_queued_bytes(&self, lane: Lane) -> usize {
        self.peers
            .read_handles()
            .values()
            .map(|handle| handle.outbox.count_queued_bytes(lane))
            .sum()
    }
}

impl NetworkConfig {
    /// Validators order after leaders and producers, which therefore dial no dead validator.
    fn is_dialled_by(&self, peer: NodeId) -> bool {
        peer > self.node
    }
}
