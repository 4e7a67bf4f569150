//! The proofs and keys of a node across changes of the node set.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_consensus::{Action, Event, ExecutionReport, Task};
use hinterland_ledger::BlockTemplate;
use hinterland_storage::store_epochs;
use hinterland_types::{
    AdminAction, Batch, Block, Epoch, NodeId, NodeKeys, NodeUpdate, ProducerIndex, Role,
    SafetyRecord, Slot,
};

use crate::harness::{PRODUCER, TestNetwork, VALIDATOR};
use crate::scripted::{ScriptedNode, expect_event};

/// Returns a child of the genesis block that applies `action`.
fn build_block(network: &TestNetwork, producer: &ScriptedNode, action: AdminAction) -> Arc<Block> {
    let (parent, slot) = (network.fixture.chain.genesis_block(), Slot(1));
    let signed = network.fixture.sign_transaction(action, slot);
    let candidates = vec![Arc::new(Batch::from_transaction(signed, slot).unwrap())];
    let template =
        BlockTemplate { parent, slot, producer: ProducerIndex(0), attempt: 0, size_limit: 1 };
    producer.output_action(Action::Execute(Task::Build { template, candidates }));
    expect_event!(producer, Event::Executed(ExecutionReport::Built { result, .. }) => result)
        .unwrap()
}

#[test]
fn a_removed_node_without_new_blocks_fetches_the_epoch_proof_without_a_peer() {
    let network = TestNetwork::new();
    let fixture = &network.fixture;
    let removed_node = NodeId::new(Role::Producer, 1);
    let chain = fixture.change_nodes(vec![removed_node], Vec::new()).chain;
    let expected = chain.start_proof().unwrap().clone();
    let config = network.create_config(PRODUCER);
    ScriptedNode::start(&network, config.clone()).running.stop_node();
    store_epochs(&config.data_directory, &chain).unwrap();
    let producer = ScriptedNode::start(&network, config);

    let removed = ScriptedNode::start(&network, network.create_config(removed_node));
    assert_eq!(expect_event!(removed, Event::EpochProofFetched(proof) => proof), expected);
    removed.running.stop_node();
    producer.running.stop_node();
}

const LAST_VALIDATOR: NodeId = NodeId::new(Role::Validator, 3);

fn create_update(node: NodeId, keys: &NodeKeys) -> NodeUpdate {
    NodeUpdate { node, address: String::new(), api_url: String::new(), keys: keys.public_keys() }
}

fn read_keys(network: &TestNetwork, node: NodeId) -> NodeKeys {
    serde_json::from_slice(&fs::read(network.create_config(node).key_file).unwrap()).unwrap()
}

/// An earlier release, or a crash between the two writes, leaves the proofs only in the data directory.
#[test]
fn epoch_of_the_data_directory_outlives_it_after_one_start() {
    let network = TestNetwork::new();
    let config = network.create_config(PRODUCER);
    let fixture = network.fixture.change_nodes(vec![NodeId::new(Role::Producer, 1)], vec![]);
    let fixture = fixture.change_nodes(vec![LAST_VALIDATOR], vec![]);
    fs::create_dir_all(&config.data_directory).unwrap();
    store_epochs(&config.data_directory, &fixture.chain).unwrap();
    let assert_starts_in_last_epoch = || {
        let node = ScriptedNode::start(&network, config.clone());
        assert_eq!(node.setup.chain.epoch(), Epoch(2));
        node.running.stop_node();
    };
    assert_starts_in_last_epoch();
    fs::remove_dir_all(&config.data_directory).unwrap();
    assert_starts_in_last_epoch();
    fs::remove_file(config.get_watermark_path()).unwrap();
    assert_starts_in_last_epoch();
}

#[test]
fn validator_has_no_peer_until_proofs_have_had_time_to_arrive() {
    let network = TestNetwork::new();
    let producer = ScriptedNode::start(&network, network.create_config(PRODUCER));
    let started_at = Instant::now();
    let mut config = network.create_config(VALIDATOR);
    config.min_network_delay_ms = Some(200);
    let validator = network.start_node(config, hinterland_consensus::create_node);
    expect_event!(producer, Event::PeerConnected(VALIDATOR) => ());
    assert!(started_at.elapsed() >= Duration::from_millis(250 + 5 * 200));
    validator.stop_node();
    producer.running.stop_node();
}

/// A removed node pushes nothing.
#[test]
fn starting_validator_fetches_later_proofs_before_it_has_any_peer() {
    let network = TestNetwork::new();
    let config = network.create_config(NodeId::new(Role::Producer, 1));
    fs::create_dir_all(&config.data_directory).unwrap();
    let chain = network.fixture.change_nodes(vec![config.node], vec![]).chain;
    store_epochs(&config.data_directory, &chain).unwrap();
    let nodes = [config, network.create_config(PRODUCER), network.create_config(VALIDATOR)]
        .map(|config| ScriptedNode::start(&network, config));
    let is_proof_first = nodes[2].wait_for_event(|event| match event {
        Event::EpochProofFetched(_) => Some(true),
        Event::PeerConnected(_) => Some(false),
        _ => None,
    });
    assert!(is_proof_first);
    nodes.into_iter().for_each(|node| node.running.stop_node());
}

#[test]
fn node_that_was_rekeyed_elsewhere_or_removed_in_any_epoch_erases_its_signing_keys() {
    let network = TestNetwork::new();
    let update = create_update(PRODUCER, &NodeKeys::generate(Role::Producer));
    let fixture = network.fixture.change_nodes(vec![LAST_VALIDATOR], vec![]);
    let fixture = fixture.change_nodes(vec![], vec![update]);
    for node in [PRODUCER, LAST_VALIDATOR, VALIDATOR] {
        let config = network.create_config(node);
        fs::create_dir_all(&config.data_directory).unwrap();
        store_epochs(&config.data_directory, &fixture.chain).unwrap();
        ScriptedNode::start(&network, config).running.stop_node();
        let mut expected = fixture.node_keys[&node].clone();
        if node != VALIDATOR {
            expected =
                NodeKeys { voting_key: None, producer_key: None, leader_key: None, ..expected };
        }
        assert_eq!(read_keys(&network, node).public_keys(), expected.public_keys(), "{node}");
    }
}

#[test]
fn validator_that_catches_up_past_its_removal_and_return_keeps_its_keys() {
    let network = TestNetwork::new();
    let update = create_update(LAST_VALIDATOR, &network.fixture.node_keys[&LAST_VALIDATOR]);
    let removed = network.fixture.change_nodes(vec![LAST_VALIDATOR], vec![]);
    let returned = removed.change_nodes(vec![], vec![update]);
    let node = ScriptedNode::start(&network, network.create_config(LAST_VALIDATOR));
    for (chain, has_voting_key) in [(removed.chain, false), (returned.chain, true)] {
        let record = SafetyRecord::for_genesis(&chain);
        node.output_action(Action::EnterEpoch(chain));
        node.output_action(Action::Persist { sequence: 1, blocks: Vec::new(), record });
        expect_event!(node, Event::Persisted { .. } => ());
        assert_eq!(read_keys(&network, LAST_VALIDATOR).voting_key.is_some(), has_voting_key);
    }
    node.running.stop_node();
}

#[test]
fn restarted_node_connects_with_the_network_delay_of_its_ledger() {
    let network = TestNetwork::new();
    let producer = ScriptedNode::start(&network, network.create_config(PRODUCER));
    let block =
        build_block(&network, &producer, AdminAction::SetNetworkDelay { network_delay_ms: 700 });
    producer.output_action(Action::Execute(Task::Finalize(network.fixture.prove_finality(&block))));
    expect_event!(producer, Event::Published { .. } => ());
    producer.running.stop_node();
    let producer = ScriptedNode::start(&network, network.create_config(PRODUCER));
    assert_eq!(producer.setup.chain.parameters().network_delay_ms, 700);
    producer.running.stop_node();
}

#[test]
fn start_completes_an_interrupted_erasure_and_keeps_the_current_keys() {
    let network = TestNetwork::new();
    let config = network.create_config(PRODUCER);
    let [previous_path, observed_path, staged_path] =
        ["erasing", "observed", "staged"].map(|name| config.key_file.with_added_extension(name));
    let content = fs::read(&config.key_file).unwrap();
    fs::hard_link(&config.key_file, &observed_path).unwrap();
    for was_renamed in [false, true] {
        fs::hard_link(&config.key_file, &previous_path).unwrap();
        if was_renamed {
            fs::copy(&config.key_file, &staged_path).unwrap();
            fs::rename(&staged_path, &config.key_file).unwrap();
        }
        ScriptedNode::start(&network, config.clone()).running.stop_node();
        assert!(!previous_path.exists());
        assert_eq!(fs::read(&config.key_file).unwrap(), content);
    }
    assert_eq!(fs::read(observed_path).unwrap(), vec![0; content.len()]);
}

#[test]
fn staged_link_to_the_key_file_does_not_erase_the_keys() {
    let network = TestNetwork::new();
    for (node, is_symbolic) in [(PRODUCER, false), (NodeId::new(Role::Producer, 1), true)] {
        let config = network.create_config(node);
        let create_link = if is_symbolic { std::os::unix::fs::symlink } else { fs::hard_link };
        create_link(config.key_file.clone(), config.key_file.with_added_extension("next")).unwrap();
        ScriptedNode::start(&network, config).running.stop_node();
        let expected = network.fixture.node_keys[&node].public_keys();
        assert_eq!(read_keys(&network, node).public_keys(), expected);
    }
}
