//! The dialler reaches the acceptor through a proxy, whose kernel acknowledges every byte.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{sleep, spawn};
use std::time::Duration;

use hinterland_network::Lane;
use hinterland_types::Chain;

use crate::harness::*;

const DISCARD: u8 = 1;
/// 1 KiB/s, so that a TLS record of 10 KiB takes longer than the dialler's timeouts.
const TRICKLE: u8 = 2;

#[derive(Default)]
struct ProxiedConnection {
    /// It applies to the bytes from the dialler. The default forwards them at once.
    mode: AtomicU8,
    byte_count: Mutex<usize>,
}

struct ProxiedPair {
    acceptor: TestNode,
    dialler: TestNode,
    connections: Arc<Mutex<Vec<Arc<ProxiedConnection>>>>,
    _network: TestNetwork,
}

fn relay_bytes(mut source: TcpStream, mut target: TcpStream, connection: &ProxiedConnection) {
    let mut buffer = [0; 100];
    let mut relay_chunk = || {
        let length = source.read(&mut buffer)?;
        *connection.byte_count.lock().unwrap() += length;
        match connection.mode.load(Relaxed) {
            DISCARD => return Ok(length),
            TRICKLE => sleep(Duration::from_millis(100)),
            _ => {}
        }
        target.write_all(&buffer[..length]).and(io::Result::Ok(length))
    };
    while relay_chunk().is_ok_and(|length| length > 0) {}
    let _ = target.shutdown(Shutdown::Both);
}

impl ProxiedPair {
    fn start() -> Self {
        let network = TestNetwork::new();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut genesis = network.fixture.chain.genesis().clone();
        genesis.producers[0].address = listener.local_addr().unwrap().to_string();
        let chain = Arc::new(Chain::from_validated(genesis, network.fixture.chain.id()).unwrap());
        let connections = Arc::new(Mutex::new(Vec::new()));
        let (accepted, target) = (connections.clone(), network.get_address(ACCEPTOR));
        spawn(move || {
            while let (Ok((client, _)), Ok(server)) =
                (listener.accept(), TcpStream::connect(target))
            {
                let connection = Arc::<ProxiedConnection>::default();
                accepted.lock().unwrap().push(connection.clone());
                let (source, target) = (client.try_clone().unwrap(), server.try_clone().unwrap());
                spawn(move || relay_bytes(source, target, &connection));
                spawn(move || relay_bytes(server, client, &ProxiedConnection::default()));
            }
        });
        let acceptor = network.start_node(ACCEPTOR);
        let dialler = network.start_modified_node(DIALLER, |config| config.chain = chain);
        let pair = Self { acceptor, dialler, connections, _network: network };
        pair.expect_connection();
        pair
    }

    fn expect_connection(&self) {
        self.dialler.expect_event(Event::Connected(ACCEPTOR));
        self.acceptor.expect_event(Event::Connected(DIALLER));
    }

    fn transfer_frame(&self, lane: Lane, length: usize) {
        assert!(self.dialler.send_frame(ACCEPTOR, lane, &vec![1; length]));
        self.acceptor.expect_event(Event::Frame(DIALLER, lane, vec![1; length]));
    }

    /// Identifies the connection of `lane` as the one that has carried the most bytes.
    fn set_mode(&self, lane: Lane, mode: u8) {
        self.transfer_frame(lane, 4_000);
        let connections = self.connections.lock().unwrap();
        let connection = connections.iter().max_by_key(|entry| *entry.byte_count.lock().unwrap());
        connection.unwrap().mode.store(mode, Relaxed);
    }
}

fn test_each_lane(test_lane: fn(ProxiedPair, Lane)) {
    for thread in Lane::ALL.map(|lane| spawn(move || test_lane(ProxiedPair::start(), lane))) {
        thread.join().unwrap();
    }
}

#[test]
fn a_lane_whose_bytes_a_proxy_discards_ends_the_session() {
    test_each_lane(|pair, lane| {
        pair.set_mode(lane, DISCARD);
        assert!(pair.dialler.send_frame(ACCEPTOR, lane, b"lost"));
        pair.dialler.expect_event(Event::Disconnected(ACCEPTOR));
        pair.acceptor.expect_event(Event::Disconnected(DIALLER));
        pair.expect_connection();
        pair.transfer_frame(lane, 10);
    });
}

#[test]
fn a_slow_lane_keeps_its_session() {
    test_each_lane(|pair, lane| {
        pair.set_mode(lane, TRICKLE);
        let length = 10_000.min(LIMITS[lane].max_frame_bytes as usize);
        for _ in 0..10_000 / length {
            assert!(pair.dialler.send_frame(ACCEPTOR, lane, &vec![1; length]));
        }
        for _ in 0..10_000 / length {
            pair.acceptor.expect_event(Event::Frame(DIALLER, lane, vec![1; length]));
        }
        pair.dialler.expect_silence();
    });
}

#[test]
fn a_lane_that_waits_for_its_handler_keeps_its_session() {
    test_each_lane(|pair, lane| {
        assert!((0..16).all(|_| pair.dialler.send_frame(ACCEPTOR, lane, b"held")));
        let held_events = Vec::from_iter((0..16).map(|_| pair.acceptor.receive_event()));
        assert!((0..50).all(|_| pair.dialler.send_frame(ACCEPTOR, lane, &[1; 4_000])));
        // 14 periods of silence exceed the dialler's timeouts.
        (0..14).for_each(|_| pair.dialler.expect_silence());
        drop(held_events);
        (0..50)
            .for_each(|_| pair.acceptor.expect_event(Event::Frame(DIALLER, lane, vec![1; 4_000])));
    });
}

#[test]
fn the_acceptor_ends_a_session_whose_acknowledgements_a_proxy_discards() {
    let pair = ProxiedPair::start();
    pair.set_mode(Lane::Control, DISCARD);
    assert!(pair.acceptor.send_frame(DIALLER, Lane::Control, b"request"));
    let mut events = (0..150).map(|_| {
        sleep(Duration::from_millis(100));
        pair.dialler.send_frame(ACCEPTOR, Lane::Stream, b"chunk");
        pair.acceptor.receive_event().0
    });
    assert!(events.any(|event| event == Event::Disconnected(DIALLER)));
}
