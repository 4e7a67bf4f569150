//! Nodes on loopback sockets that record their events.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use hinterland_network::{
    Credit, Handler, Lane, LaneLimits, Lanes, Network, NetworkConfig, PeerScope,
};
use hinterland_types::testing::Fixture;
use hinterland_types::{Chain, EpochProof, NodeId, Role};
use tokio::runtime::{Builder, Runtime};

pub const ACCEPTOR: NodeId = NodeId::new(Role::Producer, 0);
pub const DIALLER: NodeId = NodeId::new(Role::Validator, 0);
pub const OTHER_DIALLER: NodeId = NodeId::new(Role::Validator, 1);
pub const MIB: u32 = 1024 * 1024;
pub const LIMITS: Lanes<LaneLimits> = Lanes {
    control: LaneLimits {
        max_frame_bytes: 4096,
        send_queue_bytes: MIB,
        receive_window_bytes: 4096,
    },
    stream: LaneLimits {
        max_frame_bytes: 16 << 10,
        send_queue_bytes: 1 << 20,
        receive_window_bytes: 256 << 10,
    },
    bulk: LaneLimits {
        max_frame_bytes: 8 * MIB,
        send_queue_bytes: 64 * MIB,
        receive_window_bytes: MIB,
    },
};
/// Bounds the wait for something that must happen.
pub const EVENT_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a test watches for something that must not happen. It spans several redials.
const SILENCE_DURATION: Duration = Duration::from_millis(700);

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    Connected(NodeId),
    Frame(NodeId, Lane, Vec<u8>),
    Disconnected(NodeId),
    EpochProofs(Vec<Arc<EpochProof>>),
}

struct Recorder(mpsc::Sender<(Event, Option<Credit>)>);

impl Handler for Recorder {
    fn handle_connection(&self, peer: NodeId, credit: Credit) {
        let _ = self.0.send((Event::Connected(peer), Some(credit)));
    }

    fn handle_frame(&self, peer: NodeId, lane: Lane, frame: Vec<u8>, credit: Credit) {
        let _ = self.0.send((Event::Frame(peer, lane, frame), Some(credit)));
    }

    fn handle_epoch_proofs(&self, proofs: &[Arc<EpochProof>]) {
        let _ = self.0.send((Event::EpochProofs(proofs.to_vec()), None));
    }

    fn handle_disconnection(&self, peer: NodeId) {
        let _ = self.0.send((Event::Disconnected(peer), None));
    }
}

/// Keeps every node's port bound, so that no other process receives a test's connections.
pub struct TestNetwork {
    pub fixture: Fixture,
    listeners: BTreeMap<NodeId, TcpListener>,
}

impl TestNetwork {
    pub fn new() -> Self {
        let mut fixture = Fixture::default();
        let mut genesis = fixture.chain.genesis().clone();
        let bind_listener = |&node| (node, TcpListener::bind("127.0.0.1:0").unwrap());
        let listeners: BTreeMap<_, _> = fixture.node_keys.keys().map(bind_listener).collect();
        let nodes = [&mut genesis.leaders, &mut genesis.producers, &mut genesis.validators];
        for (node, listener) in nodes.into_iter().flatten().zip(listeners.values()) {
            node.address = listener.local_addr().unwrap().to_string();
        }
        fixture.chain = Arc::new(Chain::from_validated(genesis, fixture.chain.id()).unwrap());
        Self { fixture, listeners }
    }

    pub fn get_address(&self, node: NodeId) -> SocketAddr {
        self.listeners[&node].local_addr().unwrap()
    }

    pub fn start_node(&self, node: NodeId) -> TestNode {
        self.start_modified_node(node, |_| {})
    }

    pub fn start_modified_node(
        &self,
        node: NodeId,
        modify_config: impl FnOnce(&mut NetworkConfig),
    ) -> TestNode {
        let runtimes = Lanes::from_fn(|_| {
            Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
        });
        let mut config = NetworkConfig {
            chain: self.fixture.chain.clone(),
            regions: Arc::default(),
            node,
            network_key: self.fixture.node_keys[&node].network_key.clone(),
            peer_scope: PeerScope::Members,
            pending_change: None,
            protocol_version: 1,
            limits: LIMITS,
            runtimes: Lanes::from_fn(|lane| runtimes[lane].handle().clone()),
        };
        modify_config(&mut config);
        let (sender, events) = mpsc::channel();
        let listener = self.listeners[&node].try_clone().unwrap();
        let network = Network::start(config, listener, Arc::new(Recorder(sender))).unwrap();
        TestNode { network, events, runtimes }
    }

    /// Returns `ACCEPTOR` and `DIALLER` once they are connected.
    pub fn start_pair(&self) -> (TestNode, TestNode) {
        let acceptor = self.start_node(ACCEPTOR);
        let dialler = self.start_node(DIALLER);
        acceptor.expect_event(Event::Connected(DIALLER));
        dialler.expect_event(Event::Connected(ACCEPTOR));
        (acceptor, dialler)
    }
}

pub struct TestNode {
    pub network: Network,
    events: mpsc::Receiver<(Event, Option<Credit>)>,
    runtimes: Lanes<Runtime>,
}

impl TestNode {
    pub fn send_frame(&self, peer: NodeId, lane: Lane, frame: &[u8]) -> bool {
        self.network.send_frame(peer, lane, frame.to_vec().into())
    }

    pub fn receive_event(&self) -> (Event, Option<Credit>) {
        self.events.recv_timeout(EVENT_TIMEOUT).expect("no event within EVENT_TIMEOUT")
    }

    #[track_caller]
    pub fn expect_event(&self, expected: Event) {
        assert_eq!(self.receive_event().0, expected);
    }

    #[track_caller]
    pub fn expect_silence(&self) {
        assert_eq!(self.poll_event(), None);
    }

    /// Waits for at most `SILENCE_DURATION`.
    pub fn poll_event(&self) -> Option<Event> {
        self.events.recv_timeout(SILENCE_DURATION).ok().map(|(event, _)| event)
    }

    /// Blocks the only thread of `lane` until the returned guard is dropped.
    pub fn pause_lane(&self, lane: Lane) -> mpsc::Sender<()> {
        let (guard, resumed) = mpsc::channel();
        let (report_pause, paused) = mpsc::channel();
        self.runtimes[lane].spawn(async move {
            report_pause.send(()).unwrap();
            resumed.recv()
        });
        paused.recv().unwrap();
        guard
    }
}
