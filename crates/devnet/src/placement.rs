//! The network namespaces in which the nodes of a devnet run.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

use hinterland_types::NodeId;

/// A node without an entry runs in the namespace of this process, on `127.0.0.1`.
#[derive(Debug, Default, Clone)]
pub struct Placement(BTreeMap<NodeId, (Ipv4Addr, PathBuf)>);

impl Placement {
    /// `address` must be in the loopback range, because a devnet serves its API without TLS.
    pub fn insert_node(&mut self, node: NodeId, address: Ipv4Addr, namespace_file: PathBuf) {
        self.0.insert(node, (address, namespace_file));
    }

    pub fn get_address(&self, node: NodeId) -> Ipv4Addr {
        self.0.get(&node).map_or(Ipv4Addr::LOCALHOST, |(address, _)| *address)
    }

    /// Returns a command whose process becomes `executable` in the namespace of `node`.
    pub fn create_command(&self, node: NodeId, executable: &Path) -> Command {
        let Some((_, namespace_file)) = self.0.get(&node) else { return Command::new(executable) };
        let mut command = Command::new("nsenter");
        command.arg(format!("--net={}", namespace_file.display())).arg(executable);
        command
    }
}
