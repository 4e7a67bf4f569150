//! A devnet, with the commands and requests of its clients.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hinterland_bench::Report;
use hinterland_devnet::{Devnet, DevnetNode, DevnetOptions, Health, Signal};
use hinterland_provisioning::files::read_json;
use hinterland_types::{NodeId, NodeState, Timestamp};
use jiff::civil::Date;
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::http::Request;

use super::Environment;
use crate::history::BENCH_REPORT_FILE;
use crate::process::{Process, run_command, start_bench, wait_until};

const WAIT_TIMEOUT: Duration = Duration::from_secs(900);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
pub const TRADE_FILE: &str = "trades.csv";

/// Dropping this stops the nodes.
pub struct Cluster<'a> {
    pub devnet: Devnet,
    pub devnet_directory: PathBuf,
    pub environment: &'a Environment,
    /// The UTC day on which the trades of [`Self::write_trade_file`] are delivered.
    pub delivery_day: Date,
    agent: ureq::Agent,
}

impl<'a> Cluster<'a> {
    /// Creates a devnet, and returns once all of its nodes serve.
    pub fn launch(environment: &'a Environment, options: &DevnetOptions) -> Result<Self> {
        let Environment { executable, directory, is_interrupted } = environment;
        let devnet_directory = directory.join("devnet");
        Devnet::create(&devnet_directory, options)?;
        let mut cluster = Self::open(environment, &devnet_directory)?;
        cluster.devnet.launch_cluster(
            executable,
            &BTreeMap::new(),
            WAIT_TIMEOUT,
            is_interrupted,
        )?;
        Ok(cluster)
    }

    /// Starts no node.
    pub fn open(environment: &'a Environment, devnet_directory: &Path) -> Result<Self> {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        Ok(Self {
            devnet: Devnet::open(devnet_directory)?,
            devnet_directory: devnet_directory.canonicalize()?,
            environment,
            delivery_day: jiff::tz::Offset::UTC
                .to_datetime(jiff::Timestamp::now())
                .date()
                .tomorrow()?,
            agent: config.timeout_global(Some(REQUEST_TIMEOUT)).build().into(),
        })
    }

    pub fn get_node(&self, node: NodeId) -> Result<&DevnetNode> {
        self.devnet.find_node(node).with_context(|| format!("the devnet has no {node}"))
    }

    pub fn get_pid(&self, node: NodeId) -> Result<u32> {
        self.get_node(node)?.pid.with_context(|| format!("{node} has not started"))
    }

    pub fn signal_nodes(&self, nodes: &[NodeId], signal: Signal) -> Result<()> {
        nodes.iter().try_for_each(|&node| {
            ensure!(self.devnet.signal_node(node, signal)?, "{node} is not running");
            Ok(())
        })
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.devnet.nodes().iter().map(|node| node.name).collect()
    }

    pub fn get_state_directory(&self, node: NodeId) -> Result<PathBuf> {
        Ok(self.get_node(node)?.data_directory.join("state"))
    }

    pub fn start_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        let nodes = Vec::from_iter(nodes.iter().map(|&node| (node, None)));
        self.devnet.start_nodes(&self.environment.executable, &nodes)
    }

    /// Returns once `signal` has ended each of `nodes`.
    pub fn stop_nodes(&self, nodes: &[NodeId], signal: Signal) -> Result<()> {
        self.signal_nodes(nodes, signal)?;
        nodes.iter().try_for_each(|&node| self.wait_until(|| Ok(!self.devnet.is_running(node)?)))
    }

    /// Returns the finalized height of `node` if it is active.
    pub fn probe_height(&self, node: NodeId) -> Result<Option<u64>> {
        Ok(match &self.devnet.probe_nodes(&[self.get_node(node)?])?[..] {
            [Health::Serving(status)] if status.state == NodeState::Active => {
                Some(status.finalized_height.0)
            }
            _ => None,
        })
    }

    /// Runs `operation` while `nodes` are paused.
    pub fn pause_nodes(&self, nodes: &[NodeId], operation: impl Fn() -> Result<()>) -> Result<()> {
        self.signal_nodes(nodes, Signal::SIGSTOP)?;
        operation()?;
        self.signal_nodes(nodes, Signal::SIGCONT)
    }

    /// Returns a `hinterland` command for this devnet. Spaces separate its `arguments`.
    pub fn create_command(&self, arguments: &str) -> Command {
        let Environment { executable, directory, .. } = self.environment;
        let mut command = Command::new(executable);
        command.args(arguments.split(' ')).current_dir(directory);
        command.env("HINTERLAND_DIR", &self.devnet_directory);
        command.env("XDG_STATE_HOME", directory.join("state"));
        command
    }

    /// Returns the standard output.
    pub fn run_command(&self, arguments: &str) -> Result<String> {
        run_command(&mut self.create_command(arguments))
    }

    /// Returns when the load starts.
    pub fn start_bench(&self, arguments: &str) -> Result<Process> {
        let mut command =
            self.create_command(&format!("bench --report {BENCH_REPORT_FILE} {arguments}"));
        let (bench, start) = start_bench(&mut command, &self.environment.directory)?;
        self.wait_until(|| Ok(Timestamp::now() >= start))?;
        Ok(bench)
    }

    pub fn wait_for_report(&self, mut bench: Process) -> Result<Report> {
        wait_until(Duration::MAX, &self.environment.is_interrupted, || bench.has_exited())?;
        read_json(&self.environment.directory.join(BENCH_REPORT_FILE))
            .context("bench has written no report")
    }

    /// Writes [`TRADE_FILE`], with a trade `T-INDEX` for each buyer and seller of `parties`.
    pub fn write_trade_file(&self, parties: impl IntoIterator<Item = [String; 2]>) -> Result<()> {
        let mut text = String::from(
            "trade_id,buyer,seller,zone,delivery_start,duration_min,quantity_mwh,price_per_mwh\n",
        );
        let day = self.delivery_day;
        for (index, [buyer, seller]) in parties.into_iter().enumerate() {
            writeln!(text, "T-{index},{buyer},{seller},zone-0,{day}T12:00:00Z,15,1,50")?;
        }
        Ok(fs::write(self.environment.directory.join(TRADE_FILE), text)?)
    }

    /// Returns the command with which the agent submits [`TRADE_FILE`].
    pub fn create_submit_command(&self) -> Command {
        self.create_command(&format!("submit --as exchange --receipts receipts {TRADE_FILE}"))
    }

    /// Sends a GET request. A status other than success is an error.
    pub fn fetch_body(&self, url: &str, token: &str, media_type: &str) -> Result<ureq::Body> {
        let request = self.agent.get(url).header("accept", media_type);
        let response =
            request.header("authorization", format!("Bearer {}", token.trim())).call()?;
        ensure!(response.status().is_success(), "the response has status {}", response.status());
        Ok(response.into_body())
    }

    /// Returns the status and the text of an auditor's request, which is a POST if it has a `body`.
    pub fn query_node(
        &self,
        node: NodeId,
        path: &str,
        body: Option<&Value>,
    ) -> Result<(u16, String)> {
        let request = Request::builder()
            .method(if body.is_some() { "POST" } else { "GET" })
            .uri(format!("{}{path}", self.get_node(node)?.api_url))
            .header("authorization", format!("Bearer {}", self.devnet.auditor_token()))
            .header("content-type", "application/json");
        let mut response =
            self.agent.run(request.body(body.map(Value::to_string).unwrap_or_default())?)?;
        Ok((response.status().as_u16(), response.body_mut().read_to_string()?))
    }

    pub fn fetch_json<T: DeserializeOwned>(&self, url: &str, token: &str) -> Result<T> {
        Ok(serde_json::from_reader(self.fetch_body(url, token, "application/json")?.into_reader())?)
    }

    pub fn wait_until(&self, condition: impl FnMut() -> Result<bool>) -> Result<()> {
        wait_until(WAIT_TIMEOUT, &self.environment.is_interrupted, condition)
    }

    pub fn sleep_ms(&self, duration_ms: u64) -> Result<()> {
        let end = Instant::now() + Duration::from_millis(duration_ms);
        self.wait_until(|| Ok(Instant::now() >= end))
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.devnet.stop_nodes() {
            eprintln!("cannot stop the devnet: {error:#}");
        }
    }
}

/// Fails if a check of `bench` has failed.
pub fn check_report(report: &Report) -> Result<()> {
    ensure!(report.failures.is_empty(), "bench has failed: {}", report.failures.join("; "));
    Ok(())
}
