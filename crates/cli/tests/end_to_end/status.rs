//! `status` when it cannot learn the current nodes.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;

use serde_json::Value;

use crate::harness::Workspace;

/// Returns the URL of a server that answers every request with `body`.
fn serve_body(body: Value) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let response = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}");
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            stream.write_all(response.as_bytes()).ok();
        }
    });
    url
}

#[test]
fn status_fails_without_the_proof_of_the_epoch_that_the_nodes_are_in() {
    let workspace = Workspace::with_devnet("");
    workspace.run_command("devnet change --dir net --add validator-4", 0);
    workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
    let mut genesis = workspace.read_json("net/genesis.json");
    for role in ["leader", "producer", "validator"] {
        let nodes = genesis[format!("{role}s")].as_array_mut().unwrap();
        for (index, node) in nodes.iter_mut().enumerate() {
            let status = workspace.read_body(&format!("{role}-{index}"), "/v1/status").unwrap();
            node["api_url"] = serve_body(status).into();
        }
    }
    workspace.write_file("genesis.json", &genesis.to_string());
    let output = workspace.run_command("status --genesis genesis.json", 1);
    assert!(output.stderr.contains("9 of 9 nodes know an epoch after 0"), "{output:?}");
}
