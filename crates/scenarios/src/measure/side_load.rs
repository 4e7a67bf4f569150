//! A second run of `bench`, between two participants that the main run leaves out.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result};
use hinterland_bench::Report;
use hinterland_devnet::{AGENT_NAME, DevnetOptions};
use hinterland_provisioning::files::{create_directory, read_json};
use hinterland_types::{Chain, Timestamp};

use super::deployment::Deployment;
use crate::history::{BENCH_REPORT_FILE, WORKLOAD_FILE};
use crate::process::{Process, wait_until};
use crate::workload::write_pair_trades;

/// The time in which both runs read their workloads and connect.
const START_DELAY: Duration = Duration::from_secs(8);

#[derive(Debug, Clone, Copy)]
pub enum SideLoad {
    /// All trades are submitted at `offset_s`. Those of a resubmission have settled at the start.
    Burst { trade_count: u32, offset_s: u32, is_resubmission: bool, signing: &'static str },
    /// `signing` is a value of `bench --signing`.
    Steady { rate: u32, duration_s: u32, warm_up_s: u32, signing: &'static str },
    /// One participant confirms trades with the busiest one of the main run, which never confirms them.
    Withheld { rate: u32, duration_s: u32, warm_up_s: u32 },
}

pub(super) struct SideRun {
    /// The start of its schedule, which the main run shares.
    pub start: Timestamp,
    process: Process,
    report_file: PathBuf,
}

impl SideLoad {
    /// Removes the keys of the last two participants from the key directory of the main run.
    pub(super) fn start_run(
        self,
        deployment: &Deployment,
        devnet: &DevnetOptions,
        log_directory: &Path,
    ) -> Result<SideRun> {
        let (key_directory, log_directory) =
            (deployment.get_file("side-keys"), log_directory.join("side-load"));
        create_directory(&key_directory)?;
        create_directory(&log_directory)?;
        let [buyer, seller] =
            [1, 2].map(|offset| format!("utility-{:03}", devnet.participant_count - offset));
        for name in [&buyer, &seller, AGENT_NAME] {
            let file_name = format!("{name}.secret.json");
            fs::rename(
                deployment.get_file("keys").join(&file_name),
                key_directory.join(&file_name),
            )?;
        }
        let report_file = log_directory.join(BENCH_REPORT_FILE);
        let mut command = deployment.create_client_command("bench");
        command.arg("--keys").arg(key_directory).arg("--report").arg(&report_file);
        let chain = Chain::new(read_json(&deployment.get_file("genesis.json"))?)?;
        let path = deployment.get_file(WORKLOAD_FILE);
        let arguments = match self {
            Self::Burst { trade_count, offset_s, is_resubmission, signing } => {
                let offsets_s: &[u32] = if is_resubmission { &[0, offset_s] } else { &[offset_s] };
                let rows = offsets_s.iter().flat_map(|&offset_s| {
                    (0..trade_count).map(move |index| (index, f64::from(offset_s) * 1e3))
                });
                write_pair_trades(&path, &chain, [buyer.parse()?, seller.parse()?], rows)?;
                command.arg("--workload").arg(path);
                format!("--signing {signing} --warm-up-s {offset_s}")
            }
            Self::Withheld { rate, duration_s, warm_up_s } => {
                let get_row = |index| (index, f64::from(index) * 1e3 / f64::from(rate));
                let parties = [buyer.parse()?, "utility-000".parse()?];
                write_pair_trades(&path, &chain, parties, (0..rate * duration_s).map(get_row))?;
                command.arg("--workload").arg(path);
                format!("--signing buyer --warm-up-s {warm_up_s}")
            }
            Self::Steady { rate, duration_s, warm_up_s, signing } => {
                format!("--signing {signing} {}", format_load(rate, duration_s, warm_up_s))
            }
        };
        let start = Timestamp::now() + START_DELAY;
        command.args(arguments.split(' ')).arg(format!("--start-unix-ms={}", start.0));
        command.stdout(Stdio::null()).stderr(File::create(log_directory.join("bench.log"))?);
        let process = Process(command.spawn().context("cannot run bench")?);
        Ok(SideRun { start, process, report_file })
    }
}

/// Returns the arguments of `bench` for a generated load.
pub(super) fn format_load(rate: u32, duration_s: u32, warm_up_s: u32) -> String {
    format!("--rate {rate} --duration-s {duration_s} --warm-up-s {warm_up_s}")
}

impl SideRun {
    pub fn wait_for_report(mut self, is_interrupted: &AtomicBool) -> Result<Report> {
        wait_until(Duration::MAX, is_interrupted, || self.process.has_exited())?;
        read_json(&self.report_file).context("the side load has written no report")
    }
}
