//! The command-line form of a change of the node set.

use std::path::Path;

use anyhow::{Result, bail};
use hinterland_provisioning::files::read_json;
use hinterland_provisioning::manifest::check_node_addresses;
use hinterland_types::{Epoch, NodeChange, NodeId, NodeUpdate};

use crate::commands::UsageError;

#[derive(clap::Args)]
pub struct NodeChangeArgs {
    /// The current epoch, as printed by `hinterland status`. The change applies to no other
    #[arg(long, value_name = "N")]
    epoch: u32,
    /// Removes a node; may be repeated
    #[arg(long = "remove", value_name = "NODE")]
    removals: Vec<NodeId>,
    /// Adds a node, or replaces its keys and addresses; may be repeated
    #[arg(long = "set", num_args = 4, value_names = ["NODE", "PUBLIC_KEY_FILE", "ADDRESS", "API_URL"])]
    updates: Vec<String>,
}

impl NodeChangeArgs {
    pub fn into_change(self) -> Result<NodeChange> {
        if self.removals.is_empty() && self.updates.is_empty() {
            bail!(UsageError("change-nodes requires --remove or --set".into()));
        }
        let read_update = |[node, key_file, address, api_url]: [String; 4]| {
            let node = node.parse().map_err(|error| UsageError(format!("--set: {error}")))?;
            check_node_addresses(node, &address, &api_url)?;
            Ok(NodeUpdate { node, address, api_url, keys: read_json(Path::new(&key_file))? })
        };
        let updates = self.updates.as_chunks().0.iter().cloned().map(read_update);
        let updates = updates.collect::<Result<_>>()?;
        Ok(NodeChange { epoch: Epoch(self.epoch), removals: self.removals, updates })
    }
}
