//! The checks before a change of the nodes, and transactions after one.

use std::fs;

use hinterland_devnet::Signal;

use crate::harness::{Workspace, wait_for_value};

fn start_devnet() -> Workspace {
    let workspace = Workspace::new();
    let nodes = "--validators 4 --producers 1 --leaders 1 --participants 2";
    workspace.run_command(&format!("devnet up --dir net {nodes}"), 0);
    workspace
}

/// Writes and signs `change.json`, which gives each of `nodes` the keys in `NODE.secret.json`.
fn propose_rekeying(workspace: &Workspace, nodes: &[&str]) {
    let genesis = workspace.open_devnet().chain().clone();
    let mut command =
        "transaction propose --dir net --output change.json change-nodes --epoch 0".to_owned();
    for name in nodes {
        let node = workspace.get_node(name);
        let address = &genesis.get_node(node.name).unwrap().address;
        workspace.run_command(&format!("keygen --role {} --output {name}", node.name.role), 0);
        command += &format!(" --set {name} {name}.public.json {address} {}", node.api_url);
    }
    workspace.run_command(&command, 0);
    for operator in ["operator-0", "operator-1"] {
        workspace
            .run_command(&format!("transaction sign --dir net --as {operator} change.json"), 0);
    }
}

#[test]
fn a_change_waits_until_a_quorum_and_a_producer_hold_their_new_keys() {
    let workspace = start_devnet();
    propose_rekeying(&workspace, &["validator-0", "validator-1", "producer-0"]);
    let submission = "transaction submit --dir net --receipts receipts change.json";
    for (name, expected) in
        [("validator-0", "needs 3 of its validators"), ("producer-0", "needs 1 of its producers")]
    {
        // Every run must fail. On a busy machine, one can end before the producer has answered.
        wait_for_value(expected, || {
            let error = workspace.run_command(&format!("{submission} --timeout-s 5"), 1).stderr;
            (error.contains(expected) && error.contains(&format!("{name} at"))).then_some(())
        });
        let paths = [format!("{name}.secret.json"), format!("net/keys/{name}.secret.json.next")];
        fs::rename(workspace.resolve_path(&paths[0]), workspace.resolve_path(&paths[1])).unwrap();
    }
    workspace.run_command(submission, 0);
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
