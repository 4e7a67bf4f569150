//! The gateway's latency, memory and CPU time, and the speed of its SQL tables.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use hinterland_devnet::{AGENT_NAME, DevnetOptions};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::cluster::Cluster;
use super::{Environment, measure_ms};
use crate::process::{Process, run_command};
use crate::resources::{read_cpu_time, read_memory_mib};

const COUNT_ROWS: &str =
    "SELECT (SELECT count(*) FROM results) + (SELECT count(*) FROM cash_entries)";
const DROP_TABLES: &str = "DROP VIEW trades; DROP TABLE mirror, blocks, results, cancellations, \
                           cash_entries, balances, positions, gateway_migrations";

/// Runs steps on one devnet, each with a new gateway. It needs the example `gateway_load` of the same build.
#[derive(clap::Args)]
pub struct Options {
    /// The duration of each load.
    #[arg(long, value_name = "N", default_value_t = 20)]
    duration_s: u32,
    /// An empty PostgreSQL database for `mirror`, which needs `psql` and drops its tables afterwards.
    #[arg(long, value_name = "URL")]
    database: Option<String>,
    /// library:RATE, single:RATE, bulk:RATE, or mirror:MEMBER, which copies the chain so far.
    #[arg(required = true)]
    steps: Vec<Step>,
}

#[derive(Debug, Clone)]
enum Step {
    Library { rate: u32 },
    Requests { rate: u32, trades_per_request: u32 },
    Mirror { member: String },
}

impl FromStr for Step {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text.split_once(':') {
            Some(("library", rate)) => Self::Library { rate: rate.parse()? },
            Some(("single", rate)) => Self::Requests { rate: rate.parse()?, trades_per_request: 1 },
            Some(("bulk", rate)) => {
                Self::Requests { rate: rate.parse()?, trades_per_request: 1_000 }
            }
            Some(("mirror", member)) => Self::Mirror { member: member.into() },
            _ => bail!("{text:?} is not a step; `--help` lists them"),
        })
    }
}

pub fn measure_gateway(environment: &Environment, options: &Options) -> Result<()> {
    let has_mirror = options.steps.iter().any(|step| matches!(step, Step::Mirror { .. }));
    ensure!(!has_mirror || options.database.is_some(), "the step `mirror` needs --database");
    let devnet_options = DevnetOptions {
        validator_count: 4,
        producer_count: 2,
        leader_count: 1,
        credit_limit: "1000000000000".parse()?,
        ..DevnetOptions::default()
    };
    let cluster = Cluster::launch(environment, &devnet_options)?;
    for step in &options.steps {
        let mut line = run_step(&cluster, options, step)?;
        line["step"] = format!("{step:?}").into();
        println!("{line}");
    }
    Ok(())
}

fn run_step(cluster: &Cluster, options: &Options, step: &Step) -> Result<Value> {
    let create_load = |rate| {
        let executable = cluster.environment.executable.with_file_name("examples/gateway_load");
        let mut command = Command::new(executable);
        command.env("XDG_STATE_HOME", cluster.environment.directory.join("state"));
        command.arg("--dir").arg(&cluster.devnet_directory);
        command.args([format!("--rate={rate}"), format!("--duration-s={}", options.duration_s)]);
        command
    };
    match step {
        Step::Library { rate } => {
            Ok(json!({ "load": run_command(&mut create_load(rate))?.trim() }))
        }
        Step::Requests { rate, trades_per_request } => {
            let gateway = Gateway::start(cluster, AGENT_NAME, None)?;
            let mut command = create_load(rate);
            command.arg(format!("--trades-per-request={trades_per_request}"));
            command.args(["--url", &gateway.url, "--token-file"]);
            let output = run_command(command.arg(gateway.directory.path().join("token")))?;
            Ok(json!({ "load": output.trim(), "gateway": gateway.measure_usage()? }))
        }
        Step::Mirror { member } => {
            measure_mirror(cluster, member, options.database.as_ref().expect("it was checked"))
        }
    }
}

fn measure_mirror(cluster: &Cluster, member: &str, database: &str) -> Result<Value> {
    let run_sql = |sql| run_command(Command::new("psql").args(["-XAt", database, "-c", sql]));
    let table_count = run_sql("SELECT count(*) FROM pg_tables WHERE schemaname = current_schema")?;
    ensure!(table_count.trim() == "0", "--database has {} tables; expected 0", table_count.trim());
    let (gateway, duration_ms) = measure_ms(|| {
        let gateway = Gateway::start(cluster, member, Some(database))?;
        let (verified_height, _) = gateway.fetch_heights()?;
        cluster.wait_until(|| Ok(gateway.fetch_heights()?.1 >= verified_height))?;
        Ok(gateway)
    })?;
    let row_count: u64 = run_sql(COUNT_ROWS)?.trim().parse()?;
    let usage = gateway.measure_usage()?;
    drop(gateway);
    run_sql(DROP_TABLES)?;
    let rows_per_s = row_count * 1_000 / duration_ms.max(1);
    Ok(json!({ "row_count": row_count, "rows_per_s": rows_per_s, "gateway": usage }))
}

/// Dropping this kills the gateway and deletes its data.
struct Gateway<'a> {
    cluster: &'a Cluster<'a>,
    process: Process,
    directory: TempDir,
    url: String,
}

impl<'a> Gateway<'a> {
    fn start(cluster: &'a Cluster, member: &str, database: Option<&str>) -> Result<Self> {
        let directory = TempDir::new_in(&cluster.environment.directory)?;
        let log_file = cluster.environment.directory.join("gateway.log");
        let mut command = cluster.create_command("gateway --listen 127.0.0.1:0");
        command.args(["--as", member, "--data-dir"]).arg(directory.path());
        command.args(database.map(|url| format!("--database={url}")));
        let mut process =
            Process(command.stdout(Stdio::piped()).stderr(File::create(&log_file)?).spawn()?);
        let stdout = process.0.stdout.as_mut().expect("stdout is piped");
        let Some(url) = BufReader::new(stdout).lines().next().transpose()? else {
            bail!("the gateway did not start: {}", fs::read_to_string(log_file)?.trim());
        };
        Ok(Self { cluster, process, directory, url })
    }

    /// Returns the verified height, and the height of the SQL tables.
    fn fetch_heights(&self) -> Result<(u64, u64)> {
        let token = fs::read_to_string(self.directory.path().join("token"))?;
        let status: Value = self.cluster.fetch_json(&format!("{}/v1/status", self.url), &token)?;
        let verified_height =
            status["verified_height"].as_u64().context("no height is verified")?;
        Ok((verified_height, status["mirror"]["height"].as_u64().unwrap_or(0)))
    }

    fn measure_usage(&self) -> Result<Value> {
        let (pid, (verified_height, mirror_height)) = (self.process.0.id(), self.fetch_heights()?);
        Ok(json!({
            "peak_memory_mib": read_memory_mib(pid, "VmHWM:"),
            "cpu_s": read_cpu_time(pid).map(|time| time.as_millis() as f64 / 1e3),
            "table_lag_blocks": verified_height.saturating_sub(mirror_height),
        }))
    }
}
