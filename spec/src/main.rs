use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};
use hinterland_spec::{Config, check_model};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let config = Config::parse();
    let byzantine_count = config.byzantine_count;
    let quorum = config.quorum_threshold();
    if byzantine_count >= quorum {
        let message = format!("--byzantine {byzantine_count} must be below the quorum of {quorum}");
        Config::command().error(ErrorKind::ValueValidation, message).exit();
    }
    let verdict = check_model(&config);
    println!("{verdict}");
    if verdict.counterexample.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
