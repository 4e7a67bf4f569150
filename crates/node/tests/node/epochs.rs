//! The proofs and keys of a node across changes of the node set.

use std::fs;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_consensus::{Action, Event, ExecutionReport, Task};
use hinterland_ledger::BlockTemplate;
use hinterland_node::NodeConfig;
use hinterland_storage::{FloorMarker, store_epoch_file, store_epochs};
use hinterland_types::testing::Fixture;
use hinterland_types::{
    AdminAction, Batch, Block, Epoch, EpochProof, NodeChange, NodeId, NodeKeys, NodeUpdate,
    ProducerIndex, Role, SafetyRecord, Slot,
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
    let change = NodeChange { epoch: Epoch(0), removals: vec![removed_node], updates: Vec::new() };
    let producer = ScriptedNode::start(&network, network.create_config(PRODUCER));
    let block = build_block(&network, &producer, AdminAction::ChangeNodes(change));
    producer.running.stop_node();
    let proof = EpochProof::for_block(&block, &fixture.prove_finality(&block).certificate);
    let expected = Arc::new(proof.unwrap());
    let config = network.create_config(PRODUCER);
    store_epochs(&config.data_directory, &fixture.chain.with_epoch(&expected).unwrap()).unwrap();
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
    fs::remove_file(config.get_epoch_floor_path()).unwrap();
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
fn validator_without_a_safety_record_is_not_ready_for_a_change() {
    let network = TestNetwork::new();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    hinterland_node::init_node(&network.create_config(VALIDATOR)).unwrap();
    for (node, expected) in [(VALIDATOR, None), (LAST_VALIDATOR, Some(true))] {
        let (chain, config) = (&network.fixture.chain, network.create_config(node));
        let mut entry = chain.get_node(node).unwrap().clone();
        entry.address = config.peer_listen_address.to_string();
        let running = network.start_node(config, hinterland_consensus::create_node);
        let query =
            || runtime.block_on(hinterland_network::check_node_keys(chain, node, &entry)).err();
        let mut answers = std::iter::repeat_with(query).take(15);
        let answer = answers.find(|error| {
            error.as_ref().is_none_or(|error| error.kind() != std::io::ErrorKind::TimedOut)
        });
        assert_eq!(
            answer.unwrap().map(|error| error.to_string().contains("no safety record")),
            expected
        );
        running.stop_node();
    }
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

#[test]
fn floor_is_lost_if_neither_its_new_nor_its_previous_path_has_it() {
    let network = TestNetwork::new();
    let mut config = network.create_config(VALIDATOR);
    hinterland_node::init_node(&config).unwrap();
    ScriptedNode::start(&network, config.clone()).running.stop_node();
    fs::remove_file(config.get_epoch_floor_path()).unwrap();
    config.epoch_floor_file = Some(network.get_path("floor"));
    let node = ScriptedNode::start(&network, config);
    assert!(expect_event!(node, Event::KeysWithheld(are_withheld) => are_withheld));
    node.running.stop_node();
}

/// Returns the configuration of a validator whose floor is in `epoch` 0 or 1, with another
/// `epoch_floor_file`. Its data directory is in epoch 0.
fn change_floor_path(network: &TestNetwork, epoch: Epoch) -> NodeConfig {
    let config = network.create_config(VALIDATOR);
    hinterland_node::init_node(&config).unwrap();
    ScriptedNode::start(network, config.clone()).running.stop_node();
    let chain = network.fixture.change_nodes(vec![LAST_VALIDATOR], vec![]).chain;
    store_epoch_file(&config.get_epoch_floor_path(), &chain.find_epoch(epoch).unwrap(), None)
        .unwrap();
    NodeConfig { epoch_floor_file: Some(network.get_path("floor")), ..config }
}

#[test]
fn restored_validator_adopts_the_floor_at_its_previous_path() {
    let network = TestNetwork::new();
    let node = ScriptedNode::start(&network, change_floor_path(&network, Epoch(1)));
    assert_eq!(node.setup.chain.epoch(), Epoch(1));
    node.running.stop_node();
}

#[test]
fn backup_from_before_a_change_of_the_floor_path_shows_a_lost_floor() {
    let network = TestNetwork::new();
    let config = change_floor_path(&network, Epoch(0));
    let marker = FloorMarker::load(&config.data_directory).unwrap().unwrap();
    ScriptedNode::start(&network, config.clone()).running.stop_node();
    marker.store(&config.data_directory).unwrap();
    fs::remove_file(config.get_epoch_floor_path()).unwrap();
    let node = ScriptedNode::start(&network, config);
    assert!(expect_event!(node, Event::KeysWithheld(are_withheld) => are_withheld));
    node.running.stop_node();
}

/// The files are those of a backup from before the change, with a lost floor and a previous one that
/// the node could not remove.
#[test]
fn floor_at_the_previous_path_does_not_hide_a_lost_floor() {
    let network = TestNetwork::new();
    let node = ScriptedNode::start(&network, change_floor_path(&network, Epoch(0)));
    assert!(are_keys_withheld(&node));
    node.running.stop_node();
}

fn are_keys_withheld(node: &ScriptedNode) -> bool {
    let record = SafetyRecord::for_genesis(&node.setup.chain);
    node.output_action(Action::Persist { sequence: 1, blocks: Vec::new(), record });
    node.wait_for_event(|event| match event {
        Event::KeysWithheld(_) => Some(true),
        Event::Persisted { .. } => Some(false),
        _ => None,
    })
}

#[test]
fn another_path_to_the_same_floor_does_not_remove_it() {
    let network = TestNetwork::new();
    let config = change_floor_path(&network, Epoch(1));
    let path = network.create_config(VALIDATOR).get_epoch_floor_path();
    std::os::unix::fs::symlink(path.parent().unwrap(), network.get_path("link")).unwrap();
    let epoch_floor_file = Some(network.get_path("link").join(path.file_name().unwrap()));
    ScriptedNode::start(&network, NodeConfig { epoch_floor_file, ..config.clone() })
        .running
        .stop_node();
    assert!(path.exists());
    // Like a bind mount, a hard link has another canonical path.
    fs::hard_link(&path, config.get_epoch_floor_path()).unwrap();
    ScriptedNode::start(&network, config).running.stop_node();
    assert!(path.exists());
}

/// Release `53f6384` stored a safety record of the new epoch before the blocks up to it.
#[test]
fn declaration_abandons_exactly_the_epochs_whose_start_block_is_not_stored() {
    let network = TestNetwork::new();
    let producer = ScriptedNode::start(&network, network.create_config(PRODUCER));
    let change = NodeChange { epoch: Epoch(0), removals: vec![LAST_VALIDATOR], updates: vec![] };
    let block = build_block(&network, &producer, AdminAction::ChangeNodes(change));
    let finality_proof = network.fixture.prove_finality(&block);
    let proof = Arc::new(EpochProof::for_block(&block, &finality_proof.certificate).unwrap());
    let chain = Arc::new(network.fixture.chain.with_epoch(&proof).unwrap());
    let fixture = Fixture { chain, ..network.fixture.clone() };
    let chain = fixture.change_nodes(vec![NodeId::new(Role::Producer, 1)], vec![]).chain;
    producer.output_action(Action::Execute(Task::Finalize(finality_proof)));
    expect_event!(producer, Event::Published { .. } => ());
    let record = SafetyRecord::for_genesis(&chain);
    producer.output_action(Action::EnterEpoch(chain));
    producer.output_action(Action::Persist { sequence: 1, blocks: Vec::new(), record });
    expect_event!(producer, Event::Persisted { .. } => ());
    producer.running.stop_node();

    let config = network.create_config(PRODUCER);
    for (declaration, expected) in [("restored", 2), ("abandon-epochs", 1), ("", 1)] {
        fs::write(config.get_epoch_floor_path(), declaration).unwrap();
        let node = ScriptedNode::start(&network, config.clone());
        assert_eq!(node.setup.chain.epoch(), Epoch(expected), "{declaration:?}");
        assert_eq!(node.setup.safety_record.as_ref().unwrap().get_epoch(), Epoch(expected));
        node.running.stop_node();
    }
}

#[test]
fn node_refuses_a_data_directory_of_an_epoch_that_its_floor_has_abandoned() {
    let network = TestNetwork::new();
    let config = network.create_config(PRODUCER);
    let chain = network.fixture.change_nodes(vec![LAST_VALIDATOR], vec![]).chain;
    fs::create_dir_all(&config.data_directory).unwrap();
    store_epochs(&config.data_directory, &chain).unwrap();
    let store_floor = |floor: &Fixture, slot| {
        let abandoned_before = Some(chain.get_slot_start(slot));
        store_epoch_file(&config.get_epoch_floor_path(), &floor.chain, abandoned_before).unwrap();
    };
    for floor in [&network.fixture, &network.fixture.change_nodes(vec![VALIDATOR], vec![])] {
        store_floor(floor, chain.start_block().slot.next());
        let node = network.start_node(config.clone(), hinterland_consensus::create_node);
        let error = node.wait_for_failure().to_string();
        assert!(error.contains("keep epoch_floor_file"), "{error}");
    }
    store_floor(&network.fixture, chain.start_block().slot);
    let node = ScriptedNode::start(&network, config);
    assert_eq!(node.setup.chain.epoch(), Epoch(1));
    node.running.stop_node();
}

/// Not even root can remove an entry of `/proc/self/fd`.
#[test]
fn previous_floor_that_cannot_be_removed_does_not_withhold_the_keys() {
    let network = TestNetwork::new();
    let config = change_floor_path(&network, Epoch(1));
    let previous_path = network.create_config(VALIDATOR).get_epoch_floor_path();
    fs::copy(&previous_path, config.get_epoch_floor_path()).unwrap();
    let floor = fs::File::open(previous_path).unwrap();
    let configured_path = Some(format!("/proc/self/fd/{}", floor.as_raw_fd()));
    FloorMarker { configured_path, restored_at: None }.store(&config.data_directory).unwrap();
    let node = ScriptedNode::start(&network, config);
    assert_eq!(node.setup.chain.epoch(), Epoch(1));
    assert!(!are_keys_withheld(&node));
    node.running.stop_node();
}

#[test]
fn node_of_an_abandoned_epoch_is_not_ready_for_a_change() {
    let network = TestNetwork::new();
    let config = network.create_config(PRODUCER);
    let [own, other] = [LAST_VALIDATOR, VALIDATOR]
        .map(|removed| network.fixture.change_nodes(vec![removed], vec![]));
    store_epoch_file(&config.get_epoch_floor_path(), &own.chain, None).unwrap();
    let mut entry = own.chain.get_node(PRODUCER).unwrap().clone();
    entry.address = config.peer_listen_address.to_string();
    let node = ScriptedNode::start(&network, config);
    let later = own.change_nodes(vec![VALIDATOR], vec![]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for (fixture, expected) in
        [(&network.fixture, false), (&other, false), (&own, true), (&later, true)]
    {
        let query = hinterland_network::check_node_keys(&fixture.chain, PRODUCER, &entry);
        let result = runtime.block_on(query);
        assert_eq!(result.is_ok(), expected, "{:?}: {result:?}", fixture.chain);
    }
    node.running.stop_node();
}

#[test]
fn node_keeps_an_epoch_that_both_its_floor_and_its_data_had_before_the_restore() {
    let network = TestNetwork::new();
    let config = network.create_config(PRODUCER);
    let chain = network.fixture.change_nodes(vec![LAST_VALIDATOR], vec![]).chain;
    fs::create_dir_all(&config.data_directory).unwrap();
    store_epochs(&config.data_directory, &chain).unwrap();
    let abandoned_before = Some(chain.get_slot_start(Slot(100)));
    store_epoch_file(&config.get_epoch_floor_path(), &chain, abandoned_before).unwrap();
    let node = ScriptedNode::start(&network, config);
    assert_eq!(node.setup.chain.epoch(), Epoch(1));
    node.running.stop_node();
}
