//! Nodes in different epochs, and former nodes.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use hinterland_network::{Lane, PeerScope};
use hinterland_types::testing::Fixture;
use hinterland_types::{
    DateTime, Epoch, Hash, NodeChange, NodeId, NodeKeys, NodeUpdate, PendingChange, Role, Timestamp,
};

use crate::harness::*;

fn change_nodes_twice(network: &TestNetwork) -> Fixture {
    let fixture = network.fixture.change_nodes(vec![NodeId::new(Role::Producer, 1)], vec![]);
    fixture.change_nodes(vec![NodeId::new(Role::Producer, 2)], vec![])
}

#[test]
fn both_diallers_and_acceptors_push_all_missing_proofs() {
    for (sender, receiver) in [(ACCEPTOR, DIALLER), (DIALLER, ACCEPTOR)] {
        let network = TestNetwork::new();
        let chain = change_nodes_twice(&network).chain;
        let receiver =
            network.start_modified_node(receiver, |config| config.peer_scope = PeerScope::Empty);
        let _sender = network.start_modified_node(sender, |config| config.chain = chain.clone());
        receiver.expect_event(Event::EpochProofs(chain.list_epoch_proofs(Epoch(2))));
    }
}

#[test]
fn member_pushes_before_it_has_any_peer() {
    let network = TestNetwork::new();
    let chain = change_nodes_twice(&network).chain;
    let receiver =
        network.start_modified_node(DIALLER, |config| config.peer_scope = PeerScope::Empty);
    let _sender = network.start_modified_node(OTHER_DIALLER, |config| {
        (config.chain, config.peer_scope) = (chain.clone(), PeerScope::Empty);
    });
    receiver.expect_event(Event::EpochProofs(chain.list_epoch_proofs(Epoch(2))));
}

#[test]
fn member_pushes_to_former_validators_that_could_resume_their_epoch() {
    let network = TestNetwork::new();
    let chain = network.fixture.change_nodes(vec![DIALLER, OTHER_DIALLER], vec![]).chain;
    let receiver =
        network.start_modified_node(DIALLER, |config| config.peer_scope = PeerScope::Empty);
    let _sender = network.start_modified_node(ACCEPTOR, |config| config.chain = chain.clone());
    receiver.expect_event(Event::EpochProofs(chain.list_epoch_proofs(Epoch(1))));
}

#[test]
fn push_without_the_key_of_a_member_is_ignored() {
    let network = TestNetwork::new();
    let receiver =
        network.start_modified_node(DIALLER, |config| config.peer_scope = PeerScope::Empty);
    let _sender = network.start_modified_node(ACCEPTOR, |config| {
        config.chain = change_nodes_twice(&network).chain;
        config.network_key = Hash::ZERO.into();
    });
    receiver.expect_silence();
}

#[test]
fn former_node_of_any_epoch_is_a_peer_only_within_the_scope() {
    let network = TestNetwork::new();
    let (chain, former_id) = (change_nodes_twice(&network).chain, NodeId::new(Role::Producer, 1));
    let [member, _former] = [DIALLER, former_id]
        .map(|id| network.start_modified_node(id, |config| config.chain = chain.clone()));
    member.expect_silence();
    let network_key = &network.fixture.node_keys[&DIALLER].network_key;
    member.network.set_epoch(chain.clone(), network_key.clone(), PeerScope::MembersAndFormerNodes);
    member.expect_event(Event::Connected(former_id));
    member.network.set_epoch(chain, network_key.clone(), PeerScope::Members);
    member.expect_event(Event::Disconnected(former_id));
}

#[test]
fn learner_replaces_a_former_node_of_its_name_while_the_change_is_pending() {
    let network = TestNetwork::new();
    let (chain, id) = (change_nodes_twice(&network).chain, NodeId::new(Role::Producer, 1));
    let member = network.start_modified_node(DIALLER, |config| {
        (config.chain, config.peer_scope) = (chain.clone(), PeerScope::MembersAndFormerNodes);
    });
    let former = network.start_modified_node(id, |config| config.chain = chain.clone());
    member.expect_event(Event::Connected(id));

    let keys = NodeKeys::generate(id.role);
    let (address, api_url) = (network.get_address(id).to_string(), String::new());
    let update = NodeUpdate { node: id, address, api_url, keys: keys.public_keys() };
    let change = NodeChange::new(chain.epoch(), Vec::new(), vec![update]);
    let pending = PendingChange { change, expires_at: DateTime(Timestamp::now()) };
    member.network.set_pending_change(Some(pending.into()));
    member.expect_event(Event::Disconnected(id));
    member.expect_silence();
    former.network.set_epoch(chain, keys.network_key, PeerScope::Members);
    member.expect_event(Event::Connected(id));
    member.network.set_pending_change(None);
    member.expect_event(Event::Disconnected(id));
}

#[test]
fn previous_machine_of_a_moved_node_is_a_peer_like_a_former_node() {
    for (member_id, moved_id) in
        [(DIALLER, ACCEPTOR), (OTHER_DIALLER, DIALLER), (ACCEPTOR, DIALLER)]
    {
        let network = TestNetwork::new();
        let keys = NodeKeys::generate(moved_id.role).public_keys();
        let update =
            NodeUpdate { node: moved_id, address: String::new(), api_url: String::new(), keys };
        let chain = network.fixture.change_nodes(vec![], vec![update]).chain;
        let [member, previous] = [member_id, moved_id].map(|id| {
            network.start_modified_node(id, |config| {
                (config.chain, config.peer_scope) =
                    (chain.clone(), PeerScope::MembersAndFormerNodes);
            })
        });
        member.expect_event(Event::Connected(NodeId::new(moved_id.role, 10_000)));
        previous.expect_event(Event::Connected(member_id));
    }
}

/// Rules version 2 allowed such a change.
#[test]
fn member_with_the_keys_of_a_former_node_connects_under_its_own_name() {
    let network = TestNetwork::new();
    let keys = &network.fixture.node_keys[&OTHER_DIALLER];
    let (address, api_url) = Default::default();
    let update = NodeUpdate { node: DIALLER, address, api_url, keys: keys.public_keys() };
    let chain = network.fixture.change_nodes(vec![OTHER_DIALLER], vec![update]).chain;
    let acceptor = network.start_modified_node(ACCEPTOR, |config| {
        (config.chain, config.peer_scope) = (chain.clone(), PeerScope::MembersAndFormerNodes);
    });
    let _renamed = network.start_modified_node(DIALLER, |config| {
        (config.chain, config.network_key) = (chain, keys.network_key.clone());
    });
    acceptor.expect_event(Event::Connected(DIALLER));
}

/// A dialler logs a TLS alert as a wrong key.
#[test]
fn starting_node_closes_connections_without_a_tls_alert() {
    let network = TestNetwork::new();
    let _node =
        network.start_modified_node(ACCEPTOR, |config| config.peer_scope = PeerScope::Empty);
    let mut socket = TcpStream::connect(network.get_address(ACCEPTOR)).unwrap();
    socket.write_all(&[0x16, 3, 1, 0, 4, 1, 0, 0, 0]).unwrap();
    assert_eq!(socket.read(&mut [0; 8]).unwrap_or(0), 0);
}

#[test]
fn busy_peer_receives_the_last_frame_before_a_rekeyed_node_ends_the_session() {
    let network = TestNetwork::new();
    let (rekeyed, peer) = network.start_pair();
    let keys = NodeKeys::generate(ACCEPTOR.role);
    let (address, api_url) = (network.get_address(ACCEPTOR).to_string(), String::new());
    let update = NodeUpdate { node: ACCEPTOR, address, api_url, keys: keys.public_keys() };
    let chain = network.fixture.change_nodes(vec![], vec![update]).chain;
    let pause = peer.pause_lane(Lane::Control);
    assert!(rekeyed.send_frame(DIALLER, Lane::Control, b"proof"));
    rekeyed.network.set_epoch(chain, keys.network_key, PeerScope::Members);
    std::thread::sleep(Duration::from_millis(100));
    drop(pause);
    peer.expect_event(Event::Frame(ACCEPTOR, Lane::Control, b"proof".to_vec()));
    rekeyed.expect_event(Event::Disconnected(DIALLER));
}
