//! Which files show that a validator was rolled back, and which do not.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::Duration;

use hinterland_consensus::{Action, Event};
use hinterland_node::{NodeConfig, NodeError, init_node};
use hinterland_storage::{Watermark, WatermarkOrigin, load_epochs, store_epochs};
use hinterland_types::{
    Chain, Epoch, NodeId, NodeKeys, Role, Round, SafetyRecord, Term, Timestamp, View, encode,
};

use crate::harness::{PRODUCER, TestNetwork, VALIDATOR};
use crate::scripted::{ScriptedNode, expect_event};

/// Stores a vote of `round` as the protocol does.
fn persist_vote(node: &ScriptedNode, chain: &Chain, round: u64) {
    let record = create_record(chain, round);
    node.output_action(Action::Persist { sequence: round, blocks: Vec::new(), record });
}

fn create_record(chain: &Chain, round: u64) -> SafetyRecord {
    let mut record = SafetyRecord::for_genesis(chain);
    let view = View { term: Term(0), round: Round(round) };
    record.last_vote = Some(record.locked_qc.create_vote_data(view, chain.start_block()));
    record
}

/// Runs the validator for one vote, and returns whether it started as rolled back.
fn run_and_vote(network: &TestNetwork, config: &NodeConfig, round: u64) -> bool {
    let node = ScriptedNode::start(network, config.clone());
    persist_vote(&node, &node.setup.chain, round);
    expect_event!(node, Event::Persisted { .. } => ());
    node.running.stop_node();
    node.setup.is_rolled_back
}

/// Runs the node without a recovery.
fn is_rolled_back(network: &TestNetwork, config: &NodeConfig) -> bool {
    let node = ScriptedNode::start(network, config.clone());
    node.running.stop_node();
    node.setup.is_rolled_back
}

/// Returns a stopped validator that has voted in round 1.
fn create_validator() -> (TestNetwork, NodeConfig) {
    let network = TestNetwork::new();
    let config = network.create_config(VALIDATOR);
    init_node(&config).unwrap();
    assert!(!run_and_vote(&network, &config, 1));
    (network, config)
}

fn copy_path(source: &Path, destination: &Path) {
    let mut command = std::process::Command::new("cp");
    assert!(command.arg("-aT").args([source, destination]).status().unwrap().success());
}

fn read_voted_round(config: &NodeConfig) -> Option<u64> {
    let (watermark, _) = Watermark::load(&config.get_watermark_path()).unwrap();
    watermark.get_latest_vote().map(|vote| vote.view.round.0)
}

/// Stores a vote of `round`, and waits until it may leave.
fn cast_vote(node: &ScriptedNode, round: u64) {
    persist_vote(node, &node.setup.chain, round);
    expect_event!(node, Event::Persisted { .. } => ());
}

/// Stops the node, and leaves its watermark as a kill does.
fn kill_node(node: ScriptedNode, config: &NodeConfig) {
    let path = config.get_watermark_path();
    let link = path.with_added_extension("link");
    fs::hard_link(&path, &link).unwrap();
    node.running.stop_node();
    fs::rename(link, path).unwrap();
}

/// Asserts that the rollback outlasts restarts, and ends with the first stored record.
fn assert_rolled_back_until_recovery(network: &TestNetwork, config: &NodeConfig) {
    assert!(is_rolled_back(network, config));
    assert!(run_and_vote(network, config, 9));
    assert!(!is_rolled_back(network, config));
}

#[test]
fn older_data_directory_is_rolled_back() {
    let (network, config) = create_validator();
    let backup = NodeConfig { data_directory: network.get_path("backup"), ..config.clone() };
    copy_path(&config.data_directory, &backup.data_directory);
    assert!(!is_rolled_back(&network, &backup), "the copy is current");
    assert!(!run_and_vote(&network, &config, 2));
    assert_rolled_back_until_recovery(&network, &backup);
}

#[test]
fn copied_lost_or_damaged_watermark_is_rolled_back() {
    let (network, config) = create_validator();
    let (path, copy) = (config.get_watermark_path(), network.get_path("copy"));
    let replace_by_copy = || {
        // Birth times have the resolution of a clock tick.
        std::thread::sleep(Duration::from_millis(20));
        copy_path(&path, &copy);
        fs::rename(&copy, &path).unwrap();
    };
    let remove = || fs::remove_file(&path).unwrap();
    let write_word = || fs::write(&path, "restored").unwrap();
    for change_file in [&replace_by_copy as &dyn Fn(), &remove, &write_word] {
        change_file();
        assert_rolled_back_until_recovery(&network, &config);
    }
}

#[test]
fn emptied_data_directory_is_rolled_back_even_after_init() {
    let (network, config) = create_validator();
    fs::remove_dir_all(&config.data_directory).unwrap();
    assert!(is_rolled_back(&network, &config));
    fs::remove_dir_all(&config.data_directory).unwrap();
    init_node(&config).unwrap();
    assert_rolled_back_until_recovery(&network, &config);
}

#[test]
fn init_with_new_keys_discards_the_votes_of_the_earlier_keys() {
    let (network, config) = create_validator();
    fs::remove_dir_all(&config.data_directory).unwrap();
    network.write_json(&format!("{VALIDATOR}.json"), &NodeKeys::generate(Role::Validator));
    init_node(&config).unwrap();
    assert!(!is_rolled_back(&network, &config));
}

#[test]
fn only_a_validator_is_rolled_back() {
    let network = TestNetwork::new();
    let config = network.create_config(PRODUCER);
    assert!(!is_rolled_back(&network, &config));
    fs::remove_file(config.get_watermark_path()).unwrap();
    assert!(!is_rolled_back(&network, &config));
}

#[test]
fn watermark_holds_each_vote_before_it_leaves() {
    let (network, config) = create_validator();
    let node = ScriptedNode::start(&network, config.clone());
    for round in 2..8 {
        cast_vote(&node, round);
        assert_eq!(read_voted_round(&config), Some(round));
    }
    node.running.stop_node();
}

/// A power loss before the next vote may undo the rename.
#[test]
fn renewal_stores_its_vote_in_both_files_and_later_votes_in_the_new_one() {
    let (network, config) = create_validator();
    let create_watermark = |round| Watermark {
        latest_record: Some(create_record(&network.fixture.chain, round)),
        ..Watermark::default()
    };
    let (path, old_path) = (config.get_watermark_path(), network.get_path("old-watermark"));
    let read_rounds = || {
        [&old_path, &path].map(|path| {
            let (watermark, origin) = Watermark::load(path).unwrap();
            assert_eq!(origin, WatermarkOrigin::Original);
            watermark.get_latest_vote().unwrap().view.round.0
        })
    };
    let mut slots = create_watermark(2).replace_file(&path).unwrap().unwrap();
    fs::hard_link(&path, &old_path).unwrap();
    slots.renew_file(&create_watermark(3)).unwrap();
    assert_eq!(read_rounds(), [3, 3]);
    for round in 4..7 {
        slots.store_record(None, &create_record(&network.fixture.chain, round)).unwrap();
        assert_eq!(read_rounds(), [3, round]);
    }
}

#[test]
fn killed_validator_adopts_one_missing_vote_and_is_rolled_back_by_two() {
    let (network, config) = create_validator();
    let node = ScriptedNode::start(&network, config.clone());
    let [older, previous] = [2, 3].map(|round| {
        cast_vote(&node, round);
        let data_directory = network.get_path(&format!("backup-{round}"));
        copy_path(&config.data_directory, &data_directory);
        NodeConfig { data_directory, ..config.clone() }
    });
    cast_vote(&node, 4);
    kill_node(node, &config);
    assert!(is_rolled_back(&network, &older));
    // The second start finds the record only in the log.
    for _ in 0..2 {
        let node = ScriptedNode::start(&network, previous.clone());
        node.running.stop_node();
        let last_vote = node.setup.safety_record.unwrap().last_vote.unwrap();
        assert_eq!((node.setup.is_rolled_back, last_vote.view.round), (false, Round(4)));
    }
}

#[test]
fn backup_that_overwrites_the_watermark_in_place_is_a_copy() {
    let (network, config) = create_validator();
    let node = ScriptedNode::start(&network, config.clone());
    cast_vote(&node, 2);
    let backup = NodeConfig { data_directory: network.get_path("backup"), ..config.clone() };
    copy_path(&config.data_directory, &backup.data_directory);
    let content = fs::read(config.get_watermark_path()).unwrap();
    // Birth times have the resolution of a clock tick.
    std::thread::sleep(Duration::from_millis(20));
    cast_vote(&node, 3);
    node.running.stop_node();
    fs::write(config.get_watermark_path(), content).unwrap();
    assert!(is_rolled_back(&network, &backup));
}

#[test]
fn watermark_of_another_node_is_refused() {
    let network = TestNetwork::new();
    let epoch_floor_file = Some(network.get_path("watermark"));
    let [config, other] = [VALIDATOR, PRODUCER].map(|node| NodeConfig {
        epoch_floor_file: epoch_floor_file.clone(),
        ..network.create_config(node)
    });
    init_node(&config).unwrap();
    run_and_vote(&network, &config, 1);
    // The previous release records no owner, and runs this check before an upgrade.
    fs::remove_file(network.get_path("watermark.owner")).unwrap();
    hinterland_node::check_node(&config).unwrap();
    assert!(matches!(hinterland_node::check_node(&other), Err(NodeError::SharedWatermark { .. })));
    assert!(matches!(init_node(&other), Err(NodeError::SharedWatermark { .. })));
    let error = network.start_node(other, hinterland_consensus::create_node).wait_for_failure();
    assert!(error.to_string().contains("belongs to validator-0"), "{error}");
    assert_eq!(read_voted_round(&config), Some(1));
    assert!(!is_rolled_back(&network, &config));
}

/// A kill leaves the previous file, which is behind the safety record, and any prefix of the next.
#[test]
fn interrupted_replacement_is_no_rollback() {
    let (network, config) = create_validator();
    let (path, previous) = (config.get_watermark_path(), network.get_path("previous"));
    fs::hard_link(&path, &previous).unwrap();
    run_and_vote(&network, &config, 2);
    let content = fs::read(&path).unwrap();
    for (round, length) in (3..).zip([0, content.len() / 2, content.len()]) {
        fs::remove_file(&path).unwrap();
        fs::hard_link(&previous, &path).unwrap();
        fs::write(path.with_added_extension("tmp"), &content[..length]).unwrap();
        assert!(!run_and_vote(&network, &config, round));
        assert!(!is_rolled_back(&network, &config));
        assert_eq!(read_voted_round(&config), Some(round));
    }
}

#[test]
fn failed_write_of_a_vote_withholds_the_keys_until_a_write_succeeds_and_is_no_rollback() {
    let (network, config) = create_validator();
    let temporary_path = config.get_watermark_path().with_added_extension("tmp");
    fs::create_dir(&temporary_path).unwrap();
    let node = ScriptedNode::start(&network, config.clone());
    persist_vote(&node, &node.setup.chain, 2);
    assert!(node.wait_for_event(|event| match event {
        Event::KeysWithheld(are_withheld) => Some(are_withheld),
        Event::Persisted { .. } => Some(false),
        _ => None,
    }));
    assert_eq!(read_voted_round(&config), Some(1));
    fs::remove_dir(temporary_path).unwrap();
    assert!(!expect_event!(node, Event::KeysWithheld(are_withheld) => are_withheld));
    assert_eq!(read_voted_round(&config), Some(2));
    kill_node(node, &config);
    assert!(!is_rolled_back(&network, &config));
}

#[test]
fn validator_that_cannot_create_its_watermark_withholds_its_keys_in_any_epoch() {
    let network = TestNetwork::new();
    let epoch_floor_file = Some(network.get_path("volume/watermark"));
    let config = NodeConfig { epoch_floor_file, ..network.create_config(VALIDATOR) };
    init_node(&config).unwrap();
    let node = ScriptedNode::start(&network, config);
    assert!(expect_event!(node, Event::KeysWithheld(are_withheld) => are_withheld));
    fs::create_dir(network.get_path("volume")).unwrap();
    assert!(!expect_event!(node, Event::KeysWithheld(are_withheld) => are_withheld));
    node.running.stop_node();
}

#[test]
fn symbolic_link_stays_and_its_target_is_written() {
    let network = TestNetwork::new();
    let config = network.create_config(VALIDATOR);
    fs::create_dir(network.get_path("volume")).unwrap();
    symlink("volume/watermark", config.get_watermark_path()).unwrap();
    init_node(&config).unwrap();
    for round in [1, 2] {
        assert!(!run_and_vote(&network, &config, round));
    }
    assert!(config.get_watermark_path().is_symlink());
    let epoch_floor_file = Some(network.get_path("volume/watermark"));
    assert_eq!(read_voted_round(&NodeConfig { epoch_floor_file, ..config }), Some(2));
}

#[test]
fn changed_path_is_a_rollback_unless_the_file_is_moved_there() {
    let (network, config) = create_validator();
    let moved = NodeConfig { epoch_floor_file: Some(network.get_path("moved")), ..config.clone() };
    assert!(is_rolled_back(&network, &moved));
    fs::rename(config.get_watermark_path(), moved.get_watermark_path()).unwrap();
    assert!(!is_rolled_back(&network, &moved));
}

fn change_nodes(network: &TestNetwork) -> Chain {
    let fixture = network.fixture.change_nodes(vec![NodeId::new(Role::Producer, 1)], vec![]);
    Chain::clone(&fixture.chain)
}

/// Writes the epoch floor of release `d178784`, which has the format of the file `epochs`.
fn write_floor(network: &TestNetwork, config: &NodeConfig, restored_at: Option<Timestamp>) {
    let directory = network.get_path("floor");
    fs::create_dir_all(&directory).unwrap();
    store_epochs(&directory, &change_nodes(network)).unwrap();
    let mut bytes = fs::read(directory.join("epochs")).unwrap();
    bytes.truncate(bytes.len() - size_of::<u64>());
    bytes.extend(restored_at.iter().flat_map(encode));
    bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
    fs::write(config.get_watermark_path(), bytes).unwrap();
}

#[test]
fn floor_of_the_previous_release_is_adopted_once() {
    for restored_at in [None, Some(Timestamp(7))] {
        let network = TestNetwork::new();
        let config = network.create_config(VALIDATOR);
        init_node(&config).unwrap();
        fs::write(config.data_directory.join("floor-marker"), "").unwrap();
        assert!(is_rolled_back(&network, &config), "the floor is lost");
        write_floor(&network, &config, restored_at);
        assert!(!is_rolled_back(&network, &config));
        let stored = load_epochs(&config.data_directory, &network.fixture.chain).unwrap();
        let (_, origin) = Watermark::load(&config.get_watermark_path()).unwrap();
        assert_eq!((stored.epoch(), origin), (Epoch(1), WatermarkOrigin::Original));
        write_floor(&network, &config, restored_at);
        assert_rolled_back_until_recovery(&network, &config);
    }
}

#[test]
fn floor_is_adopted_again_after_a_return_to_the_previous_release() {
    let (network, config) = create_validator();
    fs::write(config.data_directory.join("floor-marker"), "").unwrap();
    write_floor(&network, &config, None);
    assert!(!is_rolled_back(&network, &config));
    write_floor(&network, &config, None);
    assert!(is_rolled_back(&network, &config));
}
