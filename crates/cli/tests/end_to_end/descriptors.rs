//! A node with the usual limit of 1,024 file descriptors.

use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use hinterland_devnet::{Signal, raise_open_file_limit};
use hinterland_node::NodeConfig;

use crate::harness::*;

pub struct KillOnDrop(pub Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn idle_connections_leave_descriptors_for_storage_peers_and_new_clients() {
    raise_open_file_limit().unwrap();
    let workspace = Workspace::with_devnet("");
    let node = workspace.get_node("validator-1");
    let config = NodeConfig::load(&node.config_file).unwrap();
    workspace.signal_node("validator-1", Signal::SIGKILL);
    let is_stopped = || !workspace.list_running_nodes().contains(&config.node);
    wait_for_value("the node to exit", || is_stopped().then_some(()));
    let mut command = Command::new("prlimit");
    command.args(["--nofile=1024", env!("CARGO_BIN_EXE_hinterland"), "run", "--config"]);
    let process = KillOnDrop(command.arg(node.config_file).stderr(Stdio::null()).spawn().unwrap());
    let check_readiness =
        || workspace.send_read("validator-1", "/health/ready").filter(|(status, _)| *status == 200);
    wait_for_value("readiness", check_readiness);

    let addresses = [config.api_listen_address, config.peer_listen_address].repeat(1_100);
    let _idle_streams = Vec::from_iter(addresses.iter().map(|a| TcpStream::connect(a).unwrap()));
    assert!(check_readiness().is_some());
    let descriptor_count =
        std::fs::read_dir(format!("/proc/{}/fd", process.0.id())).unwrap().count();
    assert!(descriptor_count < 768, "{descriptor_count} descriptors are open");
    // The quorum now needs validator-1.
    workspace.signal_node("validator-2", Signal::SIGKILL);
    workspace.submit_as_agent("out", &[("a", "50")], 0);
}
