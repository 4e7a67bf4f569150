//! Starts gateways, and calls their API.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use hinterland_types::{QuarterHour, Timestamp};
use serde_json::{Value, json};

use crate::harness::{Workspace, wait_for_value};

pub fn start_small_devnet() -> Workspace {
    Workspace::with_devnet("--block-interval-ms 200")
}

/// Returns a trade in which utility-000 buys 2 MWh from utility-001 at noon the day after tomorrow.
pub fn create_trade(trade_id: &str, price: &str) -> Value {
    static DELIVERY_START: std::sync::LazyLock<QuarterHour> = std::sync::LazyLock::new(|| {
        QuarterHour((QuarterHour::containing(Timestamp::now()).0 / 96 + 2) * 96 + 48)
    });
    json!({
        "trade_id": trade_id, "buyer": "utility-000", "seller": "utility-001", "zone": "zone-0",
        "delivery_start": *DELIVERY_START, "duration_min": 15,
        "quantity_mwh": "2.000", "price_per_mwh": price,
    })
}

pub fn format_identity(trade_id: &str) -> String {
    format!("buyer=utility-000&seller=utility-001&trade_id={trade_id}")
}

#[derive(Clone)]
pub struct ApiClient {
    pub url: String,
    pub token: String,
    agent: ureq::Agent,
}

impl ApiClient {
    /// Returns the status and the body, which is a JSON string unless it is JSON.
    pub fn try_send(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> Result<(u16, Value), ureq::Error> {
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url))
            .header("Authorization", format!("Bearer {}", self.token));
        let request = headers.iter().fold(request, |request, &(n, v)| request.header(n, v));
        let mut response = self.agent.run(request.body(body).unwrap())?;
        let text = response.body_mut().with_config().limit(u64::MAX).read_to_string()?;
        Ok((response.status().as_u16(), serde_json::from_str(&text).unwrap_or(json!(text))))
    }

    #[track_caller]
    pub fn send_request(&self, method: &str, path: &str, body: &Value, expected: u16) -> Value {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let (status, body) = self.try_send(method, path, &[], &body).unwrap();
        assert_eq!(status, expected, "{method} {path}: {body}");
        body
    }

    #[track_caller]
    pub fn get_json(&self, path: &str) -> Value {
        self.send_request("GET", path, &Value::Null, 200)
    }

    /// Returns the status of each submission, in order.
    pub fn list_statuses(&self) -> Vec<String> {
        let page = self.get_json("/v1/submissions");
        let submissions = page["submissions"].as_array().unwrap().iter();
        submissions.map(|submission| submission["status"].as_str().unwrap().into()).collect()
    }

    #[track_caller]
    pub fn wait_for_statuses(&self, expected: &[&str]) {
        let description = format!("the statuses {expected:?}");
        wait_for_value(&description, || (self.list_statuses() == expected).then_some(()));
    }
}

/// Dropping it sends SIGKILL.
pub struct Gateway {
    pub api: ApiClient,
    pub process: Child,
    pub directory: PathBuf,
}

impl Gateway {
    /// Starts the gateway of `name`, whose data directory has that name.
    pub fn start(workspace: &Workspace, name: &str, extra_arguments: &str) -> Self {
        let command =
            Self::create_command(workspace, name, &format!("--dir net {extra_arguments}"));
        Self::spawn_command(workspace, name, command)
    }

    pub fn create_command(workspace: &Workspace, name: &str, arguments: &str) -> Command {
        workspace.create_command(&format!(
            "gateway --as {name} --data-dir {name} --listen 127.0.0.1:0 {arguments}"
        ))
    }

    pub fn spawn_command(workspace: &Workspace, name: &str, mut command: Command) -> Self {
        let directory = workspace.resolve_path(name);
        let log_path = directory.with_extension("log");
        let log = File::options().create(true).append(true).open(&log_path).unwrap();
        let mut process = command.stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let url = BufReader::new(process.stdout.take().unwrap()).lines().next();
        let url = url.unwrap_or_else(|| panic!("{}", fs::read_to_string(log_path).unwrap()));
        let token = fs::read_to_string(directory.join("token")).unwrap().trim().into();
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let api = ApiClient { url: url.unwrap(), token, agent: config.build().into() };
        Self { api, process, directory }
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.with_extension("log")).unwrap()
    }

    /// Returns the log once the process has exited with status 1.
    pub fn wait_for_failure(&mut self) -> String {
        let status = wait_for_value("the gateway to exit", || self.process.try_wait().unwrap());
        assert_eq!(status.code(), Some(1));
        self.read_log()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
        if std::thread::panicking() {
            eprintln!("{}", self.read_log());
        }
    }
}
