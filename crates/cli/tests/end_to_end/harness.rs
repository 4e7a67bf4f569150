//! Runs commands in a temporary directory, and stops that directory's devnet afterwards.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use hinterland_devnet::{Devnet, DevnetNode, Health, Signal};
use hinterland_types::{NodeId, NodeStatus, QuarterHour, Timestamp};
use serde_json::Value;
use tempfile::TempDir;

pub const SMALL_CLUSTER: &str = "--validators 4 --producers 3 --leaders 2 --participants 3";
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Workspace {
    directory: TempDir,
    delivery_start: QuarterHour,
}

#[derive(Debug)]
pub struct Output {
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    /// Returns the result column of the output of `submit`.
    pub fn list_results(&self) -> Vec<&str> {
        self.stdout.lines().map(|line| line.split('\t').nth(1).unwrap()).collect()
    }
}

impl Workspace {
    pub fn new() -> Self {
        let delivery_start = QuarterHour(QuarterHour::containing(Timestamp::now()).0 + 96);
        Self { directory: TempDir::new().unwrap(), delivery_start }
    }

    /// Starts a small devnet in the subdirectory `net`.
    pub fn with_devnet(extra_arguments: &str) -> Self {
        let workspace = Self::new();
        workspace.run_command(&format!("devnet up --dir net {SMALL_CLUSTER} {extra_arguments}"), 0);
        workspace
    }

    pub fn resolve_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, text: &str) {
        fs::write(self.resolve_path(name), text).unwrap();
    }

    pub fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.resolve_path(name)).unwrap()).unwrap()
    }

    /// Returns the sorted paths of the files in `directory`, relative to the workspace.
    pub fn list_files(&self, directory: &str) -> Vec<String> {
        let entries = self.resolve_path(directory).read_dir().unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name());
        let mut paths: Vec<_> =
            names.map(|name| format!("{directory}/{}", name.display())).collect();
        paths.sort();
        paths
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        // A fault test continues while the started nodes are still recovering.
        let arguments = arguments.replace("devnet start --dir", "devnet start --observe-s 0 --dir");
        let mut command = Command::new(env!("CARGO_BIN_EXE_hinterland"));
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .env("XDG_STATE_HOME", self.resolve_path("state"))
            .stdin(Stdio::null());
        command
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str, expected_status: i32) -> Output {
        let output = self.create_command(arguments).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|b| String::from_utf8(b).unwrap());
        assert_eq!(output.status.code(), Some(expected_status), "{arguments}\n{stdout}\n{stderr}");
        Output { stdout, stderr }
    }

    /// Writes a file in which utility-000 buys 2 MWh from utility-001 per `(trade_id, price)`.
    pub fn write_trades(&self, name: &str, trades: &[(&str, &str)]) {
        let mut text = String::from(
            "trade_id,buyer,seller,zone,delivery_start,duration_min,quantity_mwh,price_per_mwh\n",
        );
        for (trade_id, price) in trades {
            let start = self.delivery_start;
            text += &format!("{trade_id},utility-000,utility-001,zone-0,{start},15,2,{price}\n");
        }
        self.write_file(name, &text);
    }

    /// Submits `trades` as the agent, with the receipts going to `output_directory`.
    #[track_caller]
    pub fn submit_as_agent(
        &self,
        output_directory: &str,
        trades: &[(&str, &str)],
        expected_status: i32,
    ) -> Output {
        self.write_trades("trades.csv", trades);
        let arguments =
            format!("submit --dir net --as exchange --receipts {output_directory} trades.csv");
        self.run_command(&arguments, expected_status)
    }

    pub fn open_devnet(&self) -> Devnet {
        Devnet::open(&self.resolve_path("net")).unwrap()
    }

    pub fn get_node(&self, name: &str) -> DevnetNode {
        self.open_devnet().find_node(name.parse().unwrap()).unwrap().clone()
    }

    pub fn signal_node(&self, name: &str, signal: Signal) {
        assert!(self.open_devnet().signal_node(name.parse().unwrap(), signal).unwrap());
        if signal == Signal::SIGSTOP {
            // The other threads keep serving until one thread has been scheduled to take the signal.
            let stat_file = format!("/proc/{}/stat", self.get_node(name).pid.unwrap());
            let is_stopped = || fs::read_to_string(&stat_file).unwrap().contains(") T ");
            wait_for_value("the node to stop", || is_stopped().then_some(()));
        }
    }

    pub fn get_status(&self, name: &str) -> Option<NodeStatus> {
        match self.open_devnet().probe_nodes(&[&self.get_node(name)]).unwrap().remove(0) {
            Health::Serving(status) => Some(status),
            Health::Stopped | Health::Unresponsive => None,
        }
    }

    pub fn list_running_nodes(&self) -> Vec<NodeId> {
        let devnet = self.open_devnet();
        let names = devnet.nodes().iter().map(|node| node.name);
        names.filter(|&name| devnet.is_running(name).unwrap()).collect()
    }

    /// Reads the cash balance of utility-000 from `node`, at or above `min_height`.
    pub fn read_buyer_balance(&self, node: &str, min_height: &Value) -> String {
        let token = self.run_command("token --dir net --as utility-000", 0).stdout;
        let api_url = self.get_node(node).api_url;
        let url = format!("{api_url}/v1/accounts/utility-000?min_height={min_height}");
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let mut response = wait_for_value("an account", || {
            agent.get(&url).header("Authorization", format!("Bearer {}", token.trim())).call().ok()
        });
        let body: Value = serde_json::from_reader(response.body_mut().as_reader()).unwrap();
        body["cash_balance"].as_str().unwrap().into()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if let Ok(devnet) = Devnet::open(&self.resolve_path("net")) {
            devnet.stop_nodes().unwrap();
        }
    }
}

#[track_caller]
pub fn wait_for_value<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "timeout of {TIMEOUT:?} waiting for {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
