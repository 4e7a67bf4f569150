//! Inspects a cluster without changing it: its logs, its chain and its memory.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use hinterland_devnet::AUDITOR_NAME;
use hinterland_types::NodeId;
use sysinfo::{ProcessesToUpdate, System};

use super::Cluster;
use crate::scenario::Nodes;

impl Cluster<'_> {
    pub fn expect_log(&self, nodes: &[NodeId], text: &str) -> Result<()> {
        let logs = nodes.iter().map(|&node| fs::read_to_string(&self.get_node(node).log_file));
        let logs = logs.collect::<Result<Vec<_>, _>>()?;
        ensure!(logs.iter().any(|log| log.contains(text)), "no node has logged {text:?}");
        Ok(())
    }

    pub fn replay_chain(&self) -> Result<()> {
        let directory = self.devnet.genesis_file().parent().context("the path has no parent")?;
        let run_command = |arguments: &[&str]| {
            let mut command = Command::new(self.options.executable.canonicalize()?);
            let output = command.arg("audit").args(arguments).current_dir(directory).output()?;
            ensure!(output.status.success(), "audit {arguments:?} has failed: {output:?}");
            Ok(())
        };
        run_command(&["export", "--dir", ".", "--as", AUDITOR_NAME, "--output", "chain.bin"])?;
        run_command(&["replay", "--genesis", "genesis.json", "chain.bin"])?;
        Ok(fs::remove_file(directory.join("chain.bin"))?)
    }

    /// Returns the resident bytes of each running node.
    pub fn sample_memory(&self) -> Result<BTreeMap<NodeId, u64>> {
        let nodes = self.devnet.nodes().iter().filter(|n| !self.stopped_nodes.contains(&n.name));
        let (names, pids): (Nodes, Vec<_>) =
            nodes.filter_map(|node| Some((node.name, sysinfo::Pid::from_u32(node.pid?)))).unzip();
        let mut system = System::new()?;
        system.refresh_processes(ProcessesToUpdate::Some(&pids), false);
        let get_memory = |(name, pid)| Some((name, system.process(pid)?.memory()));
        Ok(names.into_iter().zip(pids).filter_map(get_memory).collect())
    }
}
