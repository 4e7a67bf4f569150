//! The state of a devnet that the example `fill_devnet` has created.

use std::process::Command;

use anyhow::Result;
use hinterland_types::{NodeId, Role};

use super::cluster::Cluster;
use crate::process::run_command;

/// The node that has the checkpoints and the journal.
pub const SOURCE: NodeId = NodeId::new(Role::Validator, 0);

/// Gives `nodes` hard links to the state files of the source, which are immutable.
pub fn link_state(cluster: &Cluster, nodes: &[NodeId]) -> Result<()> {
    for &node in nodes.iter().filter(|&&node| node != SOURCE) {
        let directories =
            [cluster.get_state_directory(SOURCE)?, cluster.get_state_directory(node)?];
        run_command(Command::new("cp").arg("-alT").args(directories))?;
    }
    Ok(())
}
