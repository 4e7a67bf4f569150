//! The command `record`.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hinterland_provisioning::files::{read_file, read_json};
use hinterland_provisioning::key_files::read_member_secret_key;
use hinterland_scenarios::record::Recorder;
use hinterland_types::{Chain, EpochRegistry, Name, Token};

use super::register_interrupt;

/// Polls every node of a network until SIGINT, SIGTERM or --duration-s, then audits them.
///
/// Every node must be running and honest again by then, and `bench` must have ended.
#[derive(clap::Args)]
pub struct RecordArgs {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[arg(long, value_name = "TOKEN")]
    auditor_token: Token,
    #[arg(long, value_name = "N")]
    duration_s: Option<u64>,
    /// The participant that signs probe batches, which change no account.
    #[arg(long, value_name = "NAME", requires = "probe_key")]
    probe_signer: Option<Name>,
    /// The secret key file of --probe-signer.
    #[arg(long, value_name = "FILE", requires = "probe_signer")]
    probe_key: Option<PathBuf>,
    /// The PEM certificates that https endpoints must chain to.
    #[arg(long, value_name = "FILE")]
    tls_roots: Option<PathBuf>,
    output_directory: PathBuf,
}

pub fn record_network(args: RecordArgs) -> Result<()> {
    let chain = Chain::new(read_json(&args.genesis)?).context("the genesis file is invalid")?;
    let probe_key = args.probe_key.as_deref().map(read_member_secret_key).transpose()?;
    let recorder = Recorder {
        epochs: EpochRegistry::new(chain.into()),
        auditor_token: args.auditor_token,
        probe_keys: args.probe_signer.zip(probe_key).into_iter().collect(),
        lookup_trades: Vec::new(),
        tls_roots_pem: args.tls_roots.as_deref().map(read_file).transpose()?,
    };
    let is_interrupted = register_interrupt()?;
    let start = Instant::now();
    let duration = args.duration_s.map_or(Duration::MAX, Duration::from_secs);
    recorder.record_history(&args.output_directory, || {
        while start.elapsed() < duration && !is_interrupted.load(Ordering::Relaxed) {
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    })
}
