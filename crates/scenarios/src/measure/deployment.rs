//! A deployment on the emulated network, created with the commands that an operator uses.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use hinterland_devnet::{Fault, Signal};
use hinterland_types::NodeId;
use nix::sys::signal::kill;
use nix::unistd::Pid;
use rayon::prelude::*;

use super::event::{Action, NodeAction};
use super::{MeasureOptions, read_status};
use crate::network::Network;
use crate::process::Process;
use crate::scenario::{Blocked, Nodes};

/// Dropping this kills the nodes.
pub struct Deployment<'a> {
    processes: BTreeMap<NodeId, Process>,
    pub network: Network,
    /// The result of the latest [`Action::CountLagging`].
    pub lagging_node_count: Option<usize>,
    executable: &'a Path,
    directory: &'a Path,
    log_directory: &'a Path,
}

impl<'a> Deployment<'a> {
    pub fn launch(
        options: &'a MeasureOptions,
        directory: &'a Path,
        log_directory: &'a Path,
    ) -> Result<Self> {
        let MeasureOptions { executable, devnet, profile, faults, .. } = options;
        let network = Network::start(*profile, devnet.list_nodes())?;
        let mut deployment = Self {
            processes: BTreeMap::new(),
            network,
            lagging_node_count: None,
            executable,
            directory,
            log_directory,
        };
        let inventory_file = directory.join("inventory.toml");
        fs::write(&inventory_file, deployment.format_inventory(&options.parameters)?)?;
        run_command(
            Command::new(executable)
                .args(["deploy", "--generate-test-keys"])
                .arg(format!("--participants={}", devnet.participant_count))
                .arg("--inventory")
                .arg(inventory_file)
                .arg("--output")
                .arg(deployment.get_file("")),
        )?;
        let nodes = devnet.list_nodes().into_iter();
        let config_files = Vec::from_iter(nodes.map(|node| deployment.get_config_file(node)));
        config_files.par_iter().try_for_each(|config_file| {
            run_command(Command::new(executable).args(["init", "--config"]).arg(config_file))
        })?;
        for node in devnet.list_nodes() {
            deployment.start_node(node, faults.get(&node).copied())?;
        }
        Ok(deployment)
    }

    fn format_inventory(&self, parameters: &[String]) -> Result<String> {
        let mut text = format!(
            "[genesis]\ndevelopment = true\n[genesis.parameters]\n{}\n[installation]\ndata_root = {}\n",
            parameters.join("\n"),
            serde_json::to_string(&self.directory.join("data"))?
        );
        for &node in self.network.nodes() {
            let address = self.network.placement.get_address(node);
            let region = self.network.profile.format_region(node);
            writeln!(text, "[[hosts]]\nname = \"{node}\"\naddress = \"{address}\"")?;
            writeln!(text, "region = \"{region}\"\n{}s = 1", node.role)?;
        }
        Ok(text)
    }

    /// Returns a path in the output of `deploy`.
    pub fn get_file(&self, name: &str) -> PathBuf {
        self.directory.join("deployment").join(name)
    }

    fn get_config_file(&self, node: NodeId) -> PathBuf {
        self.get_file(&format!("hosts/{node}/config/{node}.toml"))
    }

    pub fn create_client_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(self.executable);
        command.args([subcommand, "--genesis"]).arg(self.get_file("genesis.json"));
        command.env("XDG_STATE_HOME", self.get_file("state"));
        command.arg("--tls-roots").arg(self.get_file("tls-root.pem"));
        command
    }

    fn start_node(&mut self, node: NodeId, fault: Option<Fault>) -> Result<()> {
        ensure!(!self.processes.contains_key(&node), "cannot start {node}, which is running");
        let log_file = self.log_directory.join(format!("{node}.log"));
        let child = (self.network.placement.create_command(node, self.executable))
            .args(["run", "--config"])
            .arg(self.get_config_file(node))
            .args(fault.map(|fault| format!("--fault={fault}")))
            .stderr(File::options().create(true).append(true).open(log_file)?)
            .spawn();
        self.processes.insert(node, Process(child.context("cannot run nsenter")?));
        Ok(())
    }

    fn signal_node(&mut self, node: NodeId, signal: Signal) -> Result<()> {
        let process =
            self.processes.get(&node).with_context(|| format!("{node} is not running"))?;
        Ok(kill(Pid::from_raw(process.0.id() as i32), signal)?)
    }

    pub fn apply_action(&mut self, action: &Action) -> Result<()> {
        match action {
            Action::Nodes(nodes, action) => {
                nodes.iter().try_for_each(|&node| self.apply_node_action(node, *action))?
            }
            Action::SetLoss { percent } => self.network.set_loss(*percent),
            Action::Isolate { region_index } => self.network.isolate_region(*region_index),
            Action::CountLagging => {
                self.lagging_node_count = Some(read_status(self, 0)?.lagging_node_count)
            }
            Action::Heal => self.network.set_partition(&[], Blocked::default()),
        }
        Ok(())
    }

    fn apply_node_action(&mut self, node: NodeId, action: NodeAction) -> Result<()> {
        match action {
            NodeAction::Kill => drop(self.processes.remove(&node)),
            NodeAction::Wipe => {
                ensure!(
                    !self.processes.contains_key(&node),
                    "cannot wipe {node}, which is running"
                );
                fs::remove_dir_all(self.directory.join("data").join(node.to_string()))?
            }
            NodeAction::Start => self.start_node(node, None)?,
            NodeAction::Pause => self.signal_node(node, Signal::SIGSTOP)?,
            NodeAction::Resume => self.signal_node(node, Signal::SIGCONT)?,
            NodeAction::SetRate { mbit_s } => self.network.set_link_rate(node, mbit_s),
        }
        Ok(())
    }

    /// Lists the nodes that have exited without an event.
    pub fn list_exited_nodes(&mut self) -> Nodes {
        let processes = self.processes.iter_mut();
        processes
            .filter_map(|(&node, process)| process.has_exited().ok()?.then_some(node))
            .collect()
    }
}

fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} has failed: {}", message.trim());
    Ok(())
}
