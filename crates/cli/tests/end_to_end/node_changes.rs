//! What a change of the nodes waits for, and transactions after one.

use std::fs;
use std::path::Path;

use hinterland_devnet::Signal;
use hinterland_types::NodeUpdate;

use crate::epochs::wait_until_healthy;
use crate::harness::{Workspace, wait_for_value};
use crate::restore::support::{kill_nodes, start_nodes, wait_for_epoch};

fn start_devnet() -> Workspace {
    let workspace = Workspace::new();
    let nodes = "--validators 4 --producers 1 --leaders 1 --participants 2";
    workspace.run_command(&format!("devnet up --dir net {nodes}"), 0);
    workspace
}

/// Writes and signs `change.json`, which gives each of `nodes` the keys in `NODE.secret.json`.
fn propose_rekeying(workspace: &Workspace, nodes: &[&str]) {
    let genesis = workspace.open_devnet().chain().clone();
    let mut command = String::new();
    for name in nodes {
        let node = workspace.get_node(name);
        let address = &genesis.get_node(node.name).unwrap().address;
        workspace.run_command(&format!("keygen --role {} --output {name}", node.name.role), 0);
        command += &format!(" --set {name} {name}.public.json {address} {}", node.api_url);
    }
    propose_change(workspace, &command);
}

/// Writes and signs `change.json`, a change of epoch 0.
fn propose_change(workspace: &Workspace, arguments: &str) {
    fs::remove_file(workspace.resolve_path("change.json")).ok();
    let command = "transaction propose --dir net --output change.json change-nodes --epoch 0";
    workspace.run_command(&format!("{command} {arguments}"), 0);
    for operator in ["operator-0", "operator-1"] {
        workspace
            .run_command(&format!("transaction sign --dir net --as {operator} change.json"), 0);
    }
}

const SUBMISSION: &str = "transaction submit --dir net --receipts receipts change.json";

/// Submits `change.json` until the error has each of `expected_parts`. Every run must fail, but on a busy
/// machine one can end before the nodes have checked the change.
fn wait_for_refusal(workspace: &Workspace, expected_parts: &[&str]) {
    wait_for_value(expected_parts[0], || {
        let error = workspace.run_command(&format!("{SUBMISSION} --timeout-s 2"), 1).stderr;
        expected_parts.iter().all(|part| error.contains(part)).then_some(())
    });
}

/// Starts a node that no epoch lists.
fn prepare_addition(workspace: &Workspace, name: &str) -> NodeUpdate {
    let executable = Path::new(env!("CARGO_BIN_EXE_hinterland"));
    workspace.open_devnet().prepare_addition(executable, name.parse().unwrap()).unwrap()
}

fn format_update(NodeUpdate { node, address, api_url, .. }: &NodeUpdate) -> String {
    format!("--set {node} net/keys/{node}.public.json {address} {api_url}")
}

#[test]
fn a_change_waits_until_every_rekeyed_node_holds_its_new_keys() {
    let workspace = start_devnet();
    propose_rekeying(&workspace, &["validator-0", "validator-1", "producer-0"]);
    for (name, expected) in [
        ("validator-0", "needs 3 of its validators"),
        ("producer-0", "needs 1 of its producers"),
        ("validator-1", "waits for validator-1"),
    ] {
        wait_for_refusal(&workspace, &[expected, name, "neither key_file nor its .next file"]);
        let paths = [format!("{name}.secret.json"), format!("net/keys/{name}.secret.json.next")];
        fs::rename(workspace.resolve_path(&paths[0]), workspace.resolve_path(&paths[1])).unwrap();
    }
    workspace.run_command(SUBMISSION, 0);
    workspace.submit_as_agent("out", &[("a", "50")], 0);
}

#[test]
fn blocks_continue_until_the_added_validator_runs_with_a_safety_record_at_its_address() {
    let workspace = start_devnet();
    let update = prepare_addition(&workspace, "validator-4");
    let other_address = workspace.load_config("validator-0").peer_listen_address.to_string();
    propose_change(
        &workspace,
        &format_update(&NodeUpdate { address: other_address, ..update.clone() }),
    );
    wait_for_refusal(&workspace, &["cannot reach validator-4", "the node there is validator-0"]);
    workspace.run_command("transaction apply --dir net cancel-change --epoch 0", 0);
    wait_for_refusal(&workspace, &["cancelled or replaced"]);

    kill_nodes(&workspace, "validator-4");
    propose_change(&workspace, &format!("{} --remove validator-0", format_update(&update)));
    wait_for_refusal(&workspace, &["validator-4: its API is unreachable"]);
    let data_directory = workspace.get_node("validator-4").data_directory;
    fs::rename(&data_directory, workspace.resolve_path("initialised")).unwrap();
    start_nodes(&workspace, "validator-4");
    wait_for_refusal(
        &workspace,
        &["validator-4: the validator is rolled back or has no safety record"],
    );
    workspace.submit_as_agent("before", &[("a", "50")], 0);

    kill_nodes(&workspace, "validator-4");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(workspace.resolve_path("initialised"), &data_directory).unwrap();
    start_nodes(&workspace, "validator-4");
    wait_for_epoch(&workspace, "producer-0", 1);
    assert!(wait_until_healthy(&workspace).contains("validator-4"));
}

#[test]
fn a_change_waits_while_its_added_node_cannot_write_its_watermark() {
    let workspace = start_devnet();
    let update = prepare_addition(&workspace, "leader-1");
    let link = workspace.load_config("leader-1").get_watermark_path().with_added_extension("tmp");
    // The file exists for a moment during each write.
    wait_for_value("a link", || std::os::unix::fs::symlink("/dev/full", &link).ok());
    propose_change(&workspace, &format_update(&update));
    wait_for_refusal(&workspace, &["leader-1", "cannot write epoch_floor_file"]);
    workspace.submit_as_agent("before", &[("a", "50")], 0);
    fs::remove_file(link).unwrap();
    workspace.run_command(SUBMISSION, 0);
    workspace.submit_as_agent("after", &[("b", "50")], 0);
}

#[test]
fn the_next_machines_of_the_only_producer_and_leader_sync_beside_the_current_ones() {
    let workspace = start_devnet();
    let mut arguments = String::new();
    for role in ["leader", "producer"] {
        // The files and ports of an added node become those of the next machine.
        let (name, spare) = (format!("{role}-0"), format!("{role}-9"));
        let NodeUpdate { address, api_url, .. } = prepare_addition(&workspace, &spare);
        kill_nodes(&workspace, &spare);
        let mut config = workspace.load_config(&spare);
        config.node = name.parse().unwrap();
        fs::remove_dir_all(&config.data_directory).unwrap();
        config.save(&workspace.get_node(&spare).config_file).unwrap();
        start_nodes(&workspace, &spare);
        arguments += &format!(" --set {name} net/keys/{spare}.public.json {address} {api_url}");
    }
    propose_change(&workspace, &arguments);
    workspace.run_command(SUBMISSION, 0);
    wait_until_healthy(&workspace);
    kill_nodes(&workspace, "leader-0 producer-0");
    workspace.submit_as_agent("out", &[("a", "50")], 0);
}

#[test]
fn a_transaction_executes_after_the_producer_of_the_genesis_file_is_replaced() {
    let workspace = start_devnet();
    workspace.run_command("devnet change --dir net --add producer-1", 0);
    workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
    workspace.signal_node("producer-0", Signal::SIGKILL);
    workspace.run_command("devnet change --dir net --remove producer-0", 0);
    workspace.run_command("transaction apply --dir net add-zone north", 0);
}

#[test]
fn a_change_is_not_sent_while_no_producer_answers_at_its_api_url() {
    let workspace = start_devnet();
    propose_rekeying(&workspace, &["producer-0"]);
    let paths = ["producer-0.secret.json", "net/keys/producer-0.secret.json.next"];
    fs::rename(workspace.resolve_path(paths[0]), workspace.resolve_path(paths[1])).unwrap();
    let mut proposal = workspace.read_json("change.json");
    proposal["transaction"]["action"]["updates"][0]["api_url"] =
        workspace.get_node("validator-0").api_url.into();
    proposal["signatures"] = serde_json::json!([]);
    workspace.write_file("wrong.json", &proposal.to_string());
    for operator in ["operator-0", "operator-1"] {
        workspace.run_command(&format!("transaction sign --dir net --as {operator} wrong.json"), 0);
    }
    let submission = "transaction submit --dir net --receipts receipts";
    let error = workspace.run_command(&format!("{submission} --timeout-s 2 wrong.json"), 1).stderr;
    assert!(error.contains("api_url of producer-0"), "{error}");
    workspace.run_command(&format!("{submission} change.json"), 0);
}

#[test]
fn a_change_is_not_sent_if_the_producers_that_it_keeps_are_down() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    kill_nodes(&workspace, "producer-1 producer-2");
    let api_url = workspace.get_node("validator-0").api_url;
    let mistyped =
        format_update(&NodeUpdate { api_url, ..prepare_addition(&workspace, "producer-3") });
    for (addition, expected) in
        [("", "api_url of producer-1"), (&mistyped, "api_url of producer-3")]
    {
        propose_change(&workspace, &format!("{addition} --remove producer-0"));
        let error = workspace.run_command(&format!("{SUBMISSION} --timeout-s 2"), 1).stderr;
        assert!(error.contains("did not send") && error.contains(expected), "{error}");
    }
    workspace.submit_as_agent("out", &[("a", "50")], 0);
}

#[test]
fn concurrent_signers_of_one_file_keep_both_signatures() {
    let workspace = Workspace::new();
    workspace.write_file(
        "inventory.toml",
        "[[hosts]]\nname = 'a'\nleaders = 1\nproducers = 1\nvalidators = 1",
    );
    workspace.run_command("deploy --inventory inventory.toml --output out --generate-test-keys", 0);
    let mut files = Vec::from_iter((0..50).map(|index| format!("{index}.json")));
    let genesis = "--genesis out/genesis.json";
    workspace
        .run_command(&format!("transaction propose {genesis} --output a.json add-zone north"), 0);
    let proposal = workspace.read_json("a.json").to_string();
    files.iter().for_each(|file| workspace.write_file(file, &proposal));
    std::thread::scope(|scope| {
        for name in ["operator-0", "operator-1"] {
            let identity = format!("{genesis} --key out/keys/{name}.secret.json --as {name}");
            let (command, workspace) =
                (format!("transaction sign {identity} {}", files.join(" ")), &workspace);
            scope.spawn(move || workspace.run_command(&command, 0));
            files.reverse();
        }
    });
    for file in &files {
        assert_eq!(workspace.read_json(file)["signatures"].as_array().unwrap().len(), 2, "{file}");
    }
}

#[test]
fn deploy_renews_an_expired_proposal_of_the_given_epoch() {
    let workspace = Workspace::new();
    let mut inventory =
        "[[hosts]]\nname = 'a'\nleaders = 1\nproducers = 1\nvalidators = 1\n".to_owned();
    let mut deploy = |host: Option<&str>, options: &str, expected_status| {
        inventory.extend(host.map(|name| format!("[[hosts]]\nname = '{name}'\nvalidators = 1\n")));
        workspace.write_file("inventory.toml", &inventory);
        let command = "deploy --inventory inventory.toml --output out --generate-test-keys";
        workspace.run_command(&format!("{command}{options}"), expected_status)
    };
    let path = "out/node-changes/epoch-0.json";
    deploy(None, "", 0);
    deploy(Some("b"), "", 0);
    deploy(None, " --epoch 0", 1);
    for (host, expected_count) in [(None, 1), (Some("c"), 2)] {
        let mut expired = workspace.read_json(path);
        expired["transaction"]["expires_at"] = "2020-01-01T00:00:00Z".into();
        workspace.write_file(path, &expired.to_string());
        deploy(host, " --epoch 0", 0);
        let renewed = &workspace.read_json(path)["transaction"];
        assert_ne!(renewed["expires_at"], expired["transaction"]["expires_at"]);
        assert_eq!(renewed["action"]["updates"].as_array().unwrap().len(), expected_count);
    }
    let renamed = "out/node-changes/epoch-1.json";
    std::fs::rename(workspace.resolve_path(path), workspace.resolve_path(renamed)).unwrap();
    deploy(None, " --epoch 1", 0);
    let action = &workspace.read_json(renamed)["transaction"]["action"];
    assert_eq!((&action["epoch"], action["updates"].as_array().unwrap().len()), (&1.into(), 2));
}

#[test]
fn secret_key_file_of_a_node_is_neither_proposed_nor_printed() {
    let workspace = Workspace::new();
    let inventory = "[[hosts]]\nname = 'a'\nleaders = 1\nproducers = 1\nvalidators = 1\n";
    workspace.write_file("inventory.toml", inventory);
    workspace.run_command("deploy --inventory inventory.toml --output out --generate-test-keys", 0);
    for role in ["validator", "producer"] {
        workspace.run_command(&format!("keygen --role {role} --output {role}"), 0);
        let propose = "transaction propose --genesis out/genesis.json --output change.json";
        let set = format!("--set {role}-1 {role}.secret.json a.example:1 https://a.example:2");
        let output = workspace.run_command(&format!("{propose} change-nodes --epoch 0 {set}"), 1);
        assert!(output.stderr.contains("holds secret keys"), "{output:?}");
    }
}
