//! Saves, erases, restores, damages and fills the data directories of a cluster's nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use hinterland_devnet::DevnetNode;
use hinterland_node::NodeConfig;
use hinterland_types::{NodeId, Role};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::{Cluster, EXIT_TIMEOUT};
use crate::process::wait_until;
use crate::run::damage::damage_disk;
use crate::scenario::{Damage, Nodes};

/// How much the log may grow after `fill_disks`. It is less than one block under load.
const FREE_BYTES: u64 = 5_000;

impl Cluster<'_> {
    fn get_copy_directory(&self, node: NodeId) -> PathBuf {
        self.get_node(node).data_directory.with_added_extension("old")
    }

    pub fn save_disk(&self, node: NodeId) -> Result<()> {
        let source = &self.get_node(node).data_directory;
        let status =
            Command::new("cp").arg("-R").arg(source).arg(self.get_copy_directory(node)).status()?;
        ensure!(status.success(), "cannot copy {}: {status}", source.display());
        Ok(())
    }

    pub fn erase_disk(&self, node: NodeId) -> Result<()> {
        Ok(fs::remove_dir_all(&self.get_node(node).data_directory)?)
    }

    pub fn restore_disk(&self, node: NodeId) -> Result<()> {
        self.erase_disk(node)?;
        Ok(fs::rename(self.get_copy_directory(node), &self.get_node(node).data_directory)?)
    }

    pub fn restore_network(&self) -> Result<()> {
        for node in self.devnet.nodes() {
            fs::remove_file(NodeConfig::load(&node.config_file)?.get_watermark_path())?;
        }
        let mut command = Command::new(&self.options.executable);
        command
            .args(["restore", "run", "--dir"])
            .arg(self.devnet.genesis_file().with_file_name(""));
        let output = command.output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`restore run` has failed: {message}");
        Ok(())
    }

    pub fn damage_disks(&self, nodes: &[NodeId], damage: Damage) -> Result<()> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.options.seed);
        let first_case_index = usize::from(self.options.seed as u16);
        nodes.iter().zip(first_case_index..).try_for_each(|(&node, case_index)| {
            damage_disk(&self.get_node(node).data_directory, damage, case_index, &mut rng)
                .with_context(|| format!("cannot damage the disk of {node}"))
        })
    }

    /// Limits the size of each node's files to just above that of its largest one.
    pub fn fill_disks(&mut self, nodes: &[NodeId]) -> Result<()> {
        for &node in nodes {
            let DevnetNode { pid, data_directory, .. } = self.get_node(node);
            let limit = Some(find_largest_file_size(data_directory)? + FREE_BYTES);
            let pid = pid.and_then(|pid| Pid::from_raw(pid as i32));
            let pid = pid.with_context(|| format!("{node} has no pid"))?;
            prlimit(Some(pid), Resource::Fsize, Rlimit { current: limit, maximum: limit })?;
        }
        // The writes end once the quorum or every producer has exited.
        let filter_role =
            |role: Role| -> Nodes { nodes.iter().copied().filter(|n| n.role == role).collect() };
        let validators = filter_role(Role::Validator);
        let producers = filter_role(Role::Producer);
        let expected_count = validators.len().min(self.devnet.chain().fault_threshold() + 1);
        let have_writes_ended = || {
            Ok(self.count_exited_nodes(&validators) >= expected_count
                || self.count_exited_nodes(&producers) == producers.len())
        };
        wait_until(EXIT_TIMEOUT, &self.options.is_interrupted, have_writes_ended)
            .context("neither the quorum nor every producer has exited")?;
        if self.count_exited_nodes(&validators) < expected_count {
            // A restarted producer has no limit, so the validators get a block to write.
            self.start_nodes(&producers, &[])?;
        }
        let have_exited = || Ok(self.count_exited_nodes(&validators) >= expected_count);
        wait_until(EXIT_TIMEOUT, &self.options.is_interrupted, have_exited)
            .with_context(|| format!("fewer than {expected_count} validators have exited"))?;
        self.kill_nodes(nodes)
    }

    fn count_exited_nodes(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|&&node| matches!(self.devnet.is_running(node), Ok(false))).count()
    }
}

fn find_largest_file_size(path: &Path) -> Result<u64> {
    if !path.is_dir() {
        // A running node may have deleted the file.
        return Ok(path.metadata().map_or(0, |metadata| metadata.len()));
    }
    path.read_dir()?
        .try_fold(0, |size, entry| Ok(find_largest_file_size(&entry?.path())?.max(size)))
}
