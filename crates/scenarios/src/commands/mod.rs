//! One module per command, and what they share.

pub mod benchmark;
pub mod check;
mod deployment;
pub mod measure;
pub mod measure_devnet;
pub mod record;
pub mod run;
pub mod soak;
pub mod workload;

use std::env;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use clap::error::ErrorKind;
use signal_hook::consts::{SIGINT, SIGTERM};

const MISSED_TARGET_STATUS: u8 = 3;

#[derive(clap::Args)]
struct ExecutableArgs {
    /// The `hinterland` binary. The default is the one beside this binary.
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
}

impl ExecutableArgs {
    fn locate_executable(&self) -> Result<PathBuf> {
        let default = env::current_exe()?.with_file_name("hinterland");
        let executable = self.executable.as_ref().unwrap_or(&default);
        ensure!(executable.is_file(), "{} does not exist; see --executable", executable.display());
        Ok(executable.canonicalize()?)
    }
}

fn register_interrupt() -> Result<Arc<AtomicBool>> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    Ok(is_interrupted)
}

fn get_exit_code(has_failure: bool, has_miss: bool) -> ExitCode {
    match (has_failure, has_miss) {
        (true, _) => ExitCode::FAILURE,
        (false, true) => MISSED_TARGET_STATUS.into(),
        (false, false) => ExitCode::SUCCESS,
    }
}

fn exit_with_usage_error(message: String) -> ! {
    clap::Error::raw(ErrorKind::InvalidValue, message + "\n").exit()
}

/// Returns the whole `catalog` if `names` is empty.
fn select_by_name<'a, T>(
    catalog: &'a [T],
    names: &[String],
    get_name: fn(&T) -> &str,
    list_command: &str,
) -> Vec<&'a T> {
    let find_entry = |name: &String| {
        catalog.iter().find(|entry| get_name(entry) == name).unwrap_or_else(|| {
            exit_with_usage_error(format!(
                "there is no {name:?}; `{list_command}` prints the names"
            ))
        })
    };
    if names.is_empty() { catalog.iter().collect() } else { names.iter().map(find_entry).collect() }
}
