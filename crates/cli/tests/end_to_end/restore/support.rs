//! Backups, rollbacks and restores of a devnet.

use std::fs;

use hinterland_devnet::Signal;
use hinterland_node::NodeConfig;
use serde_json::Value;

use crate::harness::{Workspace, wait_for_value};
use crate::operation::copy_directory;

pub const COORDINATORS: &str = "leader-0 leader-1 producer-0 producer-1 producer-2";

/// Returns the leader, the producer and the validator with `index`.
pub fn list_roles(index: u16) -> String {
    format!("leader-{index} producer-{index} validator-{index}")
}

pub fn start_minimal_devnet() -> Workspace {
    let workspace = Workspace::new();
    let counts = "--validators 1 --producers 1 --leaders 1 --participants 3";
    workspace.run_command(&format!("devnet up --dir net {counts}"), 0);
    workspace
}

pub fn start_nodes(workspace: &Workspace, names: &str) {
    workspace.run_command(&format!("devnet start --dir net {names}"), 0);
}

pub fn kill_nodes(workspace: &Workspace, names: &str) {
    names.split(' ').for_each(|name| workspace.signal_node(name, Signal::SIGKILL));
    wait_for_value("the nodes to exit", || {
        let running_nodes = workspace.list_running_nodes();
        names.split(' ').all(|name| !running_nodes.contains(&name.parse().unwrap())).then_some(())
    });
}

/// Copies all data directories to `backup`.
pub fn back_up_network(workspace: &Workspace) {
    back_up_to(workspace, "backup");
}

pub fn back_up_to(workspace: &Workspace, destination: &str) {
    let names = Vec::from_iter(workspace.list_running_nodes().iter().map(ToString::to_string));
    kill_nodes(workspace, &names.join(" "));
    copy_directory(workspace, "net/data", destination);
    start_nodes(workspace, &names.join(" "));
}

pub fn restore_backups(workspace: &Workspace, names: &str) {
    for name in names.split(' ') {
        copy_directory(workspace, &format!("backup/{name}"), &format!("net/data/{name}"));
    }
}

pub fn wait_for_epoch(workspace: &Workspace, name: &str, expected: u64) {
    wait_for_value(&format!("{name} to enter epoch {expected}"), || {
        workspace.send_read(name, "/v1/epochs").filter(|(_, body)| body["epoch"] == expected)
    });
}

impl Workspace {
    pub fn load_config(&self, name: &str) -> NodeConfig {
        NodeConfig::load(&self.get_node(name).config_file).unwrap()
    }

    pub fn list_node_names(&self) -> Vec<String> {
        self.open_devnet().nodes().iter().map(|node| node.name.to_string()).collect()
    }

    /// Runs `restore run`, and returns its summary. The `lost_nodes` get no certificate.
    #[track_caller]
    pub fn restore_network(&self, lost_nodes: &str) -> Value {
        let mut arguments = "restore run --dir net".to_owned();
        for name in lost_nodes.split_whitespace() {
            let trust_file = Some(self.resolve_path(&format!("{name}-trust.json")));
            let config = NodeConfig { trust_file, ..self.load_config(name) };
            config.save(&self.get_node(name).config_file).unwrap();
            arguments += &format!(" --lost {name}");
        }
        serde_json::from_str(&self.run_command(&arguments, 0).stdout).unwrap()
    }

    pub fn install_certificate(&self, name: &str, epoch: u64) {
        let arguments = format!("restore install --dir net --node {name} net/restore-{epoch}.json");
        self.run_command(&arguments, 0);
    }

    /// Makes the stopped nodes start from their restored data as from disk images, which shows no
    /// rollback. The members lose their trust file.
    pub fn conceal_rollback(&self, names: &str) {
        for config in names.split(' ').map(|name| self.load_config(name)) {
            fs::remove_file(config.get_watermark_path()).unwrap();
            fs::remove_file(config.data_directory.join("watermark-marker")).unwrap();
        }
        fs::remove_file(self.resolve_path("net/trust.json")).ok();
    }
}
