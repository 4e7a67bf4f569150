//! A deployment on the emulated network, created with the commands that an operator uses.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use hinterland_devnet::{Fault, Signal};
use hinterland_emulator::LOOPBACK_PREFIX;
use hinterland_types::{NodeId, Role};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use rayon::prelude::*;

use super::cores::CoreAllocation;
use super::event::{Action, NodeAction};
use super::usage::find_median;
use super::{MeasureOptions, read_status};
use crate::network::Network;
use crate::process::{Process, run_command};
use crate::resources::{read_memory_mib, sum_file_sizes};
use crate::scenario::{Blocked, Nodes};

const TASKSET: &str = "taskset";
const RELEASE_FILE: &str = "release.json";
/// More validators save memory instead of CPU time, unlike those of a real deployment.
const MAX_HUGE_PAGE_VALIDATOR_COUNT: u16 = 200;

/// Dropping this kills the nodes.
pub struct Deployment<'a> {
    processes: BTreeMap<NodeId, Process>,
    /// `None` on loopback.
    pub network: Option<Network>,
    cores: CoreAllocation,
    has_huge_pages: bool,
    /// The result of the latest [`Action::CountLagging`].
    pub lagging_node_count: Option<usize>,
    executable: &'a Path,
    bench_executable: &'a Path,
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
        let network = profile.is_emulated().then(|| Network::start(*profile, devnet.list_nodes()));
        let mut deployment = Self {
            processes: BTreeMap::new(),
            network: network.transpose()?,
            cores: CoreAllocation::new(options)?,
            has_huge_pages: devnet.validator_count <= MAX_HUGE_PAGE_VALIDATOR_COUNT,
            lagging_node_count: None,
            executable,
            bench_executable: options.bench_executable.as_ref().unwrap_or(executable),
            directory,
            log_directory,
        };
        let inventory_file = directory.join("inventory.toml");
        fs::write(&inventory_file, deployment.format_inventory(options)?)?;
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
                .map(drop)
        })?;
        for event in &options.events {
            if let Action::Release { executable } = &event.action {
                deployment.stage_release(executable, &config_files)?;
            }
        }
        for node in devnet.list_nodes() {
            deployment.start_node(node, faults.get(&node).copied())?;
        }
        Ok(deployment)
    }

    /// Stages `executable` once for all hosts, and writes the signed proposal of its release.
    fn stage_release(&self, executable: &Path, config_files: &[PathBuf]) -> Result<()> {
        let shared_directory = self.get_file("releases");
        fs::create_dir(&shared_directory).context("a run can have one release")?;
        for config_file in config_files {
            let host_directory =
                config_file.ancestors().nth(2).context("a host has no directory")?;
            std::os::unix::fs::symlink(&shared_directory, host_directory.join("releases"))?;
        }
        let create_command = |arguments: &str| {
            let mut command = Command::new(self.executable);
            command.args(arguments.split(' ')).current_dir(self.get_file(""));
            command.env("XDG_STATE_HOME", self.get_file("state"));
            command
        };
        run_command(
            create_command("upgrade stage --binary")
                .arg(executable)
                .arg("--config")
                .arg(&config_files[0]),
        )?;
        let release =
            fs::read_dir(shared_directory)?.next().context("no release is staged")??.file_name();
        let options = format!("--genesis genesis.json --epoch 0 --output {RELEASE_FILE}");
        run_command(create_command(&format!("upgrade schedule {options}")).arg(release))?;
        ["operator-0", "operator-1"].into_iter().try_for_each(|name| {
            let identity =
                format!("--genesis genesis.json --key keys/{name}.secret.json --as {name}");
            run_command(&mut create_command(&format!("transaction sign {identity} {RELEASE_FILE}")))
                .map(drop)
        })
    }

    fn format_inventory(&self, options: &MeasureOptions) -> Result<String> {
        let mut text = format!(
            "[genesis]\ndevelopment = true\n[genesis.parameters]\n{}\n[installation]\ndata_root = {}\n",
            options.parameters.join("\n"),
            serde_json::to_string(&self.directory.join("data"))?
        );
        for (node, host_index) in options.devnet.list_nodes().into_iter().zip(2u16..) {
            let ([first, second], [third, fourth]) = (LOOPBACK_PREFIX, host_index.to_be_bytes());
            let address = match &self.network {
                Some(network) => network.placement.get_address(node),
                None => Ipv4Addr::new(first, second, third, fourth),
            };
            let region = options.profile.format_region(node);
            writeln!(text, "[[hosts]]\nname = \"{node}\"\naddress = \"{address}\"")?;
            writeln!(text, "listen_ip = \"{address}\"")?;
            writeln!(text, "region = \"{region}\"\n{}s = 1", node.role)?;
        }
        Ok(text)
    }

    /// Returns a path in the output of `deploy`.
    pub fn get_file(&self, name: &str) -> PathBuf {
        self.directory.join("deployment").join(name)
    }

    fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join("data").join(node.to_string())
    }

    fn get_network(&self) -> Result<&Network> {
        self.network.as_ref().context("this event needs an emulated network")
    }

    pub fn iter_pids(&self) -> impl Iterator<Item = (NodeId, u32)> {
        self.processes.iter().map(|(&node, process)| (node, process.0.id()))
    }

    /// Returns the medians of the running validators' peak memory in MiB and stored bytes.
    pub fn measure_median_validator(&self) -> (u64, u64) {
        let validators = self.iter_pids().filter(|(node, _)| node.role == Role::Validator);
        let measure_node = |(node, pid)| {
            Some((read_memory_mib(pid, "VmHWM:")?, sum_file_sizes(&self.get_data_directory(node))))
        };
        let (memory_mib, stored_bytes) = validators.filter_map(measure_node).unzip();
        (find_median(memory_mib).unwrap_or(u64::MAX), find_median(stored_bytes).unwrap_or(u64::MAX))
    }

    fn get_config_file(&self, node: NodeId) -> PathBuf {
        self.get_file(&format!("hosts/{node}/config/{node}.toml"))
    }

    pub fn create_client_command(&self, subcommand: &str) -> Command {
        let executable =
            if subcommand == "bench" { self.bench_executable } else { self.executable };
        let mut command = Command::new(TASKSET);
        command.args(["--cpu-list", &self.cores.format_list(None)]).arg(executable);
        command.args(subcommand.split(' ')).arg("--genesis").arg(self.get_file("genesis.json"));
        command.env("XDG_STATE_HOME", self.get_file("state"));
        command.arg("--tls-roots").arg(self.get_file("tls-root.pem"));
        command
    }

    fn start_node(&mut self, node: NodeId, fault: Option<Fault>) -> Result<()> {
        ensure!(!self.processes.contains_key(&node), "cannot start {node}, which is running");
        let log_file = self.log_directory.join(format!("{node}.log"));
        let mut command = match &self.network {
            Some(network) => network.placement.create_command(node, TASKSET.as_ref()),
            None => Command::new(TASKSET),
        };
        if !self.has_huge_pages {
            hinterland_devnet::disable_huge_pages(&mut command);
        }
        let child = command
            .args(["--cpu-list", &self.cores.format_list(Some(node))])
            .arg(self.executable)
            .args(["run", "--config"])
            .arg(self.get_config_file(node))
            .args(fault.map(|fault| format!("--fault={fault}")))
            .stderr(File::options().create(true).append(true).open(log_file)?)
            .spawn();
        self.processes.insert(node, Process(child.context("cannot run nsenter or taskset")?));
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
            Action::SetLoss { percent } => self.get_network()?.set_loss(*percent),
            Action::Isolate { region_index } => self.get_network()?.isolate_region(*region_index),
            Action::CountLagging => {
                self.lagging_node_count = Some(read_status(self, 0)?.lagging_node_count)
            }
            Action::Release { .. } => {
                let mut command = self.create_client_command("transaction submit");
                command
                    .arg("--receipts")
                    .args([self.get_file("receipts"), self.get_file(RELEASE_FILE)]);
                run_command(&mut command)?;
            }
            Action::Heal => self.get_network()?.set_partition(&[], Blocked::default()),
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
                fs::remove_dir_all(self.get_data_directory(node))?
            }
            NodeAction::Start => self.start_node(node, None)?,
            NodeAction::Pause => self.signal_node(node, Signal::SIGSTOP)?,
            NodeAction::Resume => self.signal_node(node, Signal::SIGCONT)?,
            NodeAction::SetRate { mbit_s } => self.get_network()?.set_link_rate(node, mbit_s),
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
