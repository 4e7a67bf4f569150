//! `status` against servers that replay edited statuses of healthy nodes.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;

use serde_json::{Value, json};

use crate::harness::Workspace;

/// Returns the URL of a server that answers every request with `body`. After the first diagnosis, the
/// field `later_problems` replaces `problems`.
fn serve_body(mut body: Value) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let later_problems = body.as_object_mut().unwrap().remove("later_problems");
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let request = String::from_iter(lines.take_while(|line| !line.is_empty()));
            let response = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}");
            stream.write_all(response.as_bytes()).ok();
            if let Some(problems) =
                later_problems.as_ref().filter(|_| request.contains("/v1/diagnosis"))
            {
                body["problems"] = problems.clone();
            }
        }
    });
    url
}

/// Writes a genesis file whose URLs answer every request with a node's status after `edit_status`.
fn serve_statuses(workspace: &Workspace, edit_status: impl Fn(&mut Value)) {
    workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
    let mut genesis = workspace.read_json("net/genesis.json");
    for role in ["leader", "producer", "validator", "archive"] {
        let nodes = genesis.get_mut(format!("{role}s")).and_then(Value::as_array_mut);
        for (index, node) in nodes.into_iter().flatten().enumerate() {
            let mut status = workspace.read_body(&format!("{role}-{index}"), "/v1/status").unwrap();
            edit_status(&mut status);
            node["api_url"] = serve_body(status).into();
        }
    }
    workspace.write_file("genesis.json", &genesis.to_string());
}

/// The statuses were read at different times.
const STATUS: &str = "status --genesis genesis.json --max-lag 1000";

#[test]
fn status_fails_without_the_proof_of_the_epoch_that_the_nodes_are_in() {
    let workspace = Workspace::with_devnet("");
    workspace.run_command("devnet change --dir net --add validator-4", 0);
    serve_statuses(&workspace, |_| {});
    let output = workspace.run_command("status --genesis genesis.json", 1);
    assert!(output.stderr.contains("9 of 9 nodes know an epoch after 0"), "{output:?}");
}

#[test]
fn status_fails_on_a_critical_problem_other_than_a_future_genesis() {
    let workspace = Workspace::with_devnet("");
    for (kind, is_critical, expected_status) in
        [("clock_skew", true, 1), ("clock_skew", false, 0), ("genesis_in_future", true, 0)]
    {
        serve_statuses(&workspace, |body| {
            body["unavailable_nodes"] = json!([]);
            body["problems"] =
                json!([{"kind": kind, "is_critical": is_critical, "nodes": [], "message": kind}]);
        });
        assert!(workspace.run_command(STATUS, expected_status).stderr.contains(kind));
    }
}

#[test]
fn status_fails_until_every_archive_has_scrubbed_its_log() {
    let workspace = Workspace::with_devnet("--archives 2");
    serve_statuses(&workspace, |status| status["is_first_scrub_pending"] = true.into());
    let output = workspace.run_command(STATUS, 1);
    assert!(
        output.stderr.contains("2 of 11 nodes are archives that have not checked"),
        "{output:?}"
    );
}

#[test]
fn status_fails_until_f_plus_1_validators_of_a_chain_without_two_archives_have_scrubbed() {
    let workspace = Workspace::with_devnet("--archives 1");
    for (scrubbed_nodes, expected_status) in [
        (&["archive-0"][..], 1),
        (&["archive-0", "producer-0", "validator-0"], 1),
        (&["archive-0", "validator-0", "validator-3"], 0),
    ] {
        serve_statuses(&workspace, |status| {
            let has_scrubbed = scrubbed_nodes.contains(&status["name"].as_str().unwrap());
            status["is_first_scrub_pending"] = (!has_scrubbed).into();
        });
        let stderr = workspace.run_command(STATUS, expected_status).stderr;
        assert_eq!(stderr.contains("nodes have not checked all"), expected_status == 1, "{stderr}");
    }
}

#[test]
fn status_prints_a_warning_about_a_healthy_node_only_if_it_persists() {
    let workspace = Workspace::with_devnet("");
    let warnings = json!([
        {"kind": "nodes_unavailable", "is_critical": false, "nodes": [], "message": "disconnected"}
    ]);
    for is_persistent in [false, true] {
        serve_statuses(&workspace, |body| {
            body["unavailable_nodes"] = json!([]);
            body["problems"] = warnings.clone();
            body["later_problems"] = if is_persistent { warnings.clone() } else { json!([]) };
        });
        let stderr = workspace.run_command(STATUS, 0).stderr;
        assert_eq!(stderr.contains("warning: disconnected"), is_persistent, "{stderr}");
    }
}
