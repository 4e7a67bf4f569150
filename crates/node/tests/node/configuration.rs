use std::fs;

use hinterland_node::{
    ApiTlsConfig, Fault, NodeConfig, NodeError, ObjectStoreConfig, init_node, run_node,
};
use hinterland_storage::Store;
use hinterland_types::{ChainId, NodeId, Role, SafetyRecord};

use crate::harness::*;

/// Returns the TOML example of the configuration reference.
fn get_documented_config() -> &'static str {
    let document = include_str!("../../../../docs/reference/configuration.md");
    document.split_once("```toml\n").unwrap().1.split_once("```").unwrap().0
}

#[test]
fn resolves_relative_paths_against_the_directory_of_the_file() {
    let network = TestNetwork::new();
    let path = network.get_path("node.toml");
    fs::write(&path, get_documented_config()).unwrap();
    let config = NodeConfig::load(&path).unwrap();
    assert_eq!(config.genesis_file, network.get_path("genesis.json"));
    assert_eq!(config.key_file, network.get_path("keys.json"));
    assert_eq!(config.data_directory.to_str(), Some("/var/lib/hinterland"));
    let expected_tls = ApiTlsConfig {
        certificate_file: network.get_path("tls/certificate.pem"),
        key_file: network.get_path("tls/key.pem"),
    };
    assert_eq!(config.api_tls, Some(expected_tls));
}

#[test]
fn loads_what_it_saved() {
    let network = TestNetwork::new();
    let config = NodeConfig { fault: Some(Fault::Mute), ..network.create_config(PRODUCER) };
    config.save(&network.get_path("node.toml")).unwrap();
    assert_eq!(NodeConfig::load(&network.get_path("node.toml")).unwrap(), config);
}

#[test]
fn a_malformed_file_gives_a_message_that_names_the_cause() {
    let network = TestNetwork::new();
    let path = network.get_path("node.toml");
    for (original, replacement, expected) in [
        ("data_directory", "data_dir", "unknown field `data_dir`"),
        ("genesis_file", "# genesis_file", "missing field `genesis_file`"),
        ("validator-0", "voter-0", "\"voter-0\" is not a node name"),
        ("0.0.0.0:7000", "7000", "invalid socket address"),
    ] {
        fs::write(&path, get_documented_config().replace(original, replacement)).unwrap();
        let message = NodeConfig::load(&path).unwrap_err().to_string();
        assert!(message.contains(expected) && message.contains("node.toml"), "{message}");
    }
}

#[test]
fn toml_error_gives_the_line_number_and_does_not_quote_a_secret_file() {
    let network = TestNetwork::new();
    let path = network.get_path("secret");
    let secret = "5ec2e7".repeat(10);
    for (text, expected) in [
        (format!(r#"{{"network_key":"{secret}"}}"#), "line 1: "),
        (format!("{secret}.{secret}\n"), "line 1: "),
        (format!("# A token\n\ntoken = \"{secret}\"\n"), "line 3: "),
    ] {
        fs::write(&path, text).unwrap();
        let message = NodeConfig::load(&path).unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains(&secret), "{message}");
    }
}

#[test]
fn init_creates_a_safety_record_for_validators_only() {
    let network = TestNetwork::new();
    let genesis_record = SafetyRecord::for_genesis(&network.fixture.chain);
    for (node, expected) in [(VALIDATOR, Some(genesis_record)), (PRODUCER, None)] {
        let config = network.create_config(node);
        init_node(&config).unwrap();
        let (_, contents) = Store::open(&config.data_directory, config.chain_id, node).unwrap();
        assert_eq!(contents.safety_record, expected);
    }
}

#[test]
fn init_refuses_to_overwrite_data() {
    let network = TestNetwork::new();
    let config = network.create_config(VALIDATOR);
    fs::create_dir_all(&config.data_directory).unwrap();
    init_node(&config).unwrap();
    let result = init_node(&config);
    assert!(matches!(result, Err(NodeError::AlreadyInitialised { .. })), "{result:?}");
}

#[test]
fn init_accepts_lost_and_found_unless_it_holds_files() {
    let network = TestNetwork::new();
    let config = network.create_config(VALIDATOR);
    let recovered_directory = config.data_directory.join("lost+found/#12");
    fs::create_dir_all(&recovered_directory).unwrap();
    let message = init_node(&config).unwrap_err().to_string();
    assert!(message.contains("it holds lost+found"), "{message}");
    fs::remove_dir(recovered_directory).unwrap();
    init_node(&config).unwrap();
}

#[test]
fn init_refuses_an_inconsistent_configuration_and_writes_nothing() {
    let network = TestNetwork::new();
    let valid = || network.create_config(VALIDATOR);
    let cases = [
        (NodeConfig { chain_id: ChainId::ZERO, ..valid() }, "the configuration expects 0000"),
        (NodeConfig { node: NodeId::new(Role::Validator, 4), ..valid() }, "is not in genesis_file"),
        (NodeConfig { node: NodeId::new(Role::Validator, 1), ..valid() }, "does not hold the keys"),
        (NodeConfig { key_file: network.get_path("absent.json"), ..valid() }, "cannot access"),
        (NodeConfig { key_file: network.get_path("genesis.json"), ..valid() }, "cannot parse"),
        (NodeConfig { api_listen_address: ([0; 4], 0).into(), ..valid() }, "api_tls is required"),
        (NodeConfig { fault: Some(Fault::Censor), ..valid() }, "does not apply to the role"),
    ];
    for (config, expected) in cases {
        let message = init_node(&config).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        assert!(!config.data_directory.exists());
    }
}

#[test]
fn init_verifies_every_proof_of_possession() {
    let network = TestNetwork::new();
    let mut genesis = network.fixture.chain.genesis().clone();
    genesis.validators[3].keys.proof_of_possession = genesis.validators[2].keys.proof_of_possession;
    network.write_json("genesis.json", &genesis);
    let chain_id = genesis.compute_chain_id();
    let error =
        init_node(&NodeConfig { chain_id, ..network.create_config(VALIDATOR) }).unwrap_err();
    assert!(error.to_string().contains("proof_of_possession of validator-3"), "{error}");
}

#[test]
fn run_names_the_address_that_is_in_use() {
    let network = TestNetwork::new();
    let error = run_node(&network.create_config(VALIDATOR), None).unwrap_err();
    assert!(matches!(error, NodeError::Listen { field: "peer_listen_address", .. }), "{error}");
}

#[test]
fn min_network_delay_is_checked_and_overrides_a_lower_setting() {
    let network = TestNetwork::new();
    let create_config = |delay_ms| NodeConfig {
        min_network_delay_ms: Some(delay_ms),
        ..network.create_config(PRODUCER)
    };
    let node = crate::scripted::ScriptedNode::start(&network, create_config(700));
    let chain = node.setup.chain;
    assert_eq!(chain.parameters().network_delay_ms, 700);
    assert!(chain.adopt_network_delay(node.setup.directory.settings()).is_none());
    node.running.stop_node();
    let node = network.start_node(create_config(5_001), hinterland_consensus::create_node);
    assert!(node.wait_for_failure().to_string().contains("min_network_delay_ms is invalid"));
}

#[test]
fn history_may_list_archives_of_a_later_epoch_but_no_other_role() {
    let network = TestNetwork::new();
    let mut config = network.create_config(VALIDATOR);
    config.history.archives = Some(vec![VALIDATOR]);
    let result = init_node(&config);
    assert!(matches!(result, Err(NodeError::UnknownArchive { .. })), "{result:?}");
    config.history.archives =
        Some(vec![NodeId::new(Role::Archive, 7), NodeId::new(Role::Archive, 8)]);
    init_node(&config).unwrap();
}

#[test]
fn objects_in_a_configured_directory_share_the_reserve_of_their_file_system() {
    let network = TestNetwork::new();
    let mut config = network.create_config(PRODUCER);
    fs::create_dir_all(&config.data_directory).unwrap();
    assert!(config.has_objects_on_data_disk());
    for (directory, expected) in [(network.get_path(""), true), ("/proc".into(), false)] {
        let store = ObjectStoreConfig { directory: Some(directory), ..Default::default() };
        config.history.object_store = Some(store);
        assert_eq!(config.has_objects_on_data_disk(), expected);
    }
}
