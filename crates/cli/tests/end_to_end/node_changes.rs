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
