//! The options that `measure` and `benchmark` share.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use clap::value_parser;
use hinterland_devnet::DevnetOptions;
use hinterland_provisioning::files::create_directory;
use hinterland_scenarios::measure::{MeasureOptions, Measurement, measure_network};
use hinterland_scenarios::network::Profile;

use super::{ExecutableArgs, register_interrupt};

#[derive(clap::Args)]
pub struct DeploymentArgs {
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u16).range(1..=10_000))]
    validators: u16,
    #[arg(long, value_name = "N", default_value_t = 7, value_parser = value_parser!(u16).range(1..))]
    producers: u16,
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    leaders: u16,
    #[arg(long, value_name = "N", default_value_t = 0)]
    archives: u16,
    /// Gives each validator one core, or this many, that no other process uses.
    #[arg(long, value_name = "CORES", num_args = 0..=1, default_missing_value = "1")]
    pin_validators: Option<NonZeroUsize>,
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = value_parser!(u16).range(2..))]
    participants: u16,
    /// Sets a genesis parameter.
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    parameters: Vec<String>,
    #[command(flatten)]
    executable: ExecutableArgs,
    /// Runs `bench`, to compare two builds of the nodes or of the client. The default is --executable.
    #[arg(long, value_name = "FILE")]
    bench_executable: Option<PathBuf>,
    /// Also reports the CPU time and the wake-ups of each role's threads.
    #[arg(long)]
    threads: bool,
    /// Holds the nodes' data during the run. The default is in memory, since one disk cannot stand
    /// for those of all nodes.
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    data_directory: PathBuf,
    /// Gets the nodes' logs and the report of `bench`.
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
}

impl DeploymentArgs {
    pub fn create_options(&self) -> Result<MeasureOptions> {
        Ok(MeasureOptions {
            executable: self.executable.locate_executable()?,
            bench_executable: self.bench_executable.clone(),
            has_thread_usage: self.threads,
            profile: Profile::Ordinary,
            devnet: DevnetOptions {
                validator_count: self.validators,
                producer_count: self.producers,
                leader_count: self.leaders,
                archive_count: self.archives,
                participant_count: self.participants,
                ..DevnetOptions::default()
            },
            parameters: self.parameters.clone(),
            faults: BTreeMap::new(),
            events: Vec::new(),
            bench_arguments: Vec::new(),
            load_phases: Vec::new(),
            max_core_count: None,
            cores_per_validator: self.pin_validators,
            side_load: None,
            is_interrupted: register_interrupt()?,
        })
    }

    /// Writes the logs to `subdirectory` of the output directory.
    pub fn measure_network(
        &self,
        options: &MeasureOptions,
        subdirectory: &str,
    ) -> Result<Measurement> {
        let directory = tempfile::TempDir::with_prefix_in("hinterland-", &self.data_directory)?;
        let log_directory =
            self.output_directory.as_deref().unwrap_or(directory.path()).join(subdirectory);
        create_directory(&log_directory)?;
        measure_network(options, &directory.path().canonicalize()?, &log_directory)
    }
}
