//! Writes the files of a small network into a temporary directory.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hinterland_node::{Listeners, NodeConfig, NodeError, ProtocolFactory, run_node_until};
use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::{NodeId, Parameters, Role, Timestamp};
use tempfile::TempDir;
use tokio::sync::oneshot;

pub const VALIDATOR: NodeId = NodeId::new(Role::Validator, 0);
pub const PRODUCER: NodeId = NodeId::new(Role::Producer, 0);
/// Bounds the wait for something that must happen.
pub const TIMEOUT: Duration = Duration::from_secs(30);

/// Keeps every node's ports bound, so that no other process can take them between restarts.
pub struct TestNetwork {
    pub fixture: Fixture,
    listeners: BTreeMap<NodeId, Listeners>,
    directory: TempDir,
}

impl TestNetwork {
    /// Creates 4 validators, 2 producers and 1 leader with a block interval of 100 ms.
    pub fn new() -> Self {
        let fixture = Fixture::new(&FixtureConfig {
            producer_count: 2,
            leader_count: 1,
            genesis_time: Timestamp::now(),
            parameters: Parameters { block_interval_ms: 100, ..Parameters::default() },
            ..FixtureConfig::default()
        });
        let bind_listener = || TcpListener::bind("127.0.0.1:0").unwrap();
        let bind_node = |&node| (node, Listeners { peer: bind_listener(), api: bind_listener() });
        let listeners = fixture.node_keys.keys().map(bind_node).collect();
        let network = Self { fixture, listeners, directory: TempDir::new().unwrap() };

        let mut genesis = network.fixture.chain.genesis().clone();
        let nodes = [&mut genesis.leaders, &mut genesis.producers, &mut genesis.validators];
        for (node, listeners) in nodes.into_iter().flatten().zip(network.listeners.values()) {
            node.address = listeners.peer.local_addr().unwrap().to_string();
            node.api_url = format!("http://{}", listeners.api.local_addr().unwrap());
        }
        network.write_json("genesis.json", &genesis);
        for (node, keys) in &network.fixture.node_keys {
            network.write_json(&format!("{node}.json"), keys);
        }
        network
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_json(&self, name: &str, value: &impl serde::Serialize) {
        fs::write(self.get_path(name), serde_json::to_vec(value).unwrap()).unwrap();
    }

    pub fn create_config(&self, node: NodeId) -> NodeConfig {
        NodeConfig {
            node,
            genesis_file: self.get_path("genesis.json"),
            chain_id: self.fixture.chain.id(),
            key_file: self.get_path(&format!("{node}.json")),
            data_directory: self.get_path(&format!("data/{node}")),
            peer_listen_address: self.listeners[&node].peer.local_addr().unwrap(),
            api_listen_address: self.listeners[&node].api.local_addr().unwrap(),
            epoch_floor_file: None,
            release_directory: None,
            trust_file: None,
            min_network_delay_ms: None,
            fault: None,
            api_tls: None,
            history: Default::default(),
            regions: Default::default(),
        }
    }

    pub fn start_node(
        &self,
        config: NodeConfig,
        create_protocol: impl ProtocolFactory + Send + 'static,
    ) -> RunningNode {
        let Listeners { peer, api } = &self.listeners[&config.node];
        let listeners =
            Listeners { peer: peer.try_clone().unwrap(), api: api.try_clone().unwrap() };
        let (stop_on_drop, stopped) = oneshot::channel();
        let shutdown = async { stopped.await.or(Ok(())) };
        let run_node = move || run_node_until(&config, listeners, create_protocol, shutdown);
        RunningNode { stop_on_drop, thread: thread::spawn(run_node) }
    }

    /// Sends a POST request if `body` is not empty, and returns the status code and the body.
    pub fn send_request(&self, node: NodeId, path: &str, body: &[u8]) -> (u16, String) {
        let mut socket = TcpStream::connect(self.create_config(node).api_listen_address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let method = if body.is_empty() { "GET" } else { "POST" };
        let length = body.len();
        let head = format!(
            "{method} {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
             Content-Type: application/octet-stream\r\nContent-Length: {length}\r\n\r\n"
        );
        socket.write_all(&[head.as_bytes(), body].concat()).unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        (head.split(' ').nth(1).unwrap().parse().unwrap(), body.into())
    }
}

pub struct RunningNode {
    stop_on_drop: oneshot::Sender<()>,
    thread: JoinHandle<Result<(), NodeError>>,
}

impl RunningNode {
    pub fn stop_node(self) {
        drop(self.stop_on_drop);
        self.thread.join().unwrap().unwrap();
    }

    pub fn wait_for_failure(self) -> NodeError {
        self.thread.join().unwrap().unwrap_err()
    }
}
