use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use hinterland_provisioning::files::{PUBLIC_MODE, create_json};
use hinterland_provisioning::manifest::Manifest;

use crate::terminal::print_line;

const MANIFEST_EXAMPLE: &str = r#"A manifest looks like this. Paths are relative to it, and nodes are numbered in order.

  genesis_time = "2030-01-01T00:00:00Z"  # optional; the default is the current time
  zones = ["north", "south"]
  operator_threshold = 2                 # how many of the [[operators]] sign a transaction

  [parameters]                           # optional
  block_interval_ms = 500

  [[participants]]                       # at least two; [[auditors]] and [[operators]] have two keys
  name = "utility-a"
  public_key_file = "utility-a.public.json"
  credit_limit = "1000000"               # optional; becomes a proposal in credit-limits/
  agents = ["exchange"]                  # optional

  [[validators]]                         # likewise [[producers]], [[leaders]] and [[archives]]
  public_key_file = "validator-0.public.json"
  address = "validator-0.example.org:7000"
  api_url = "https://validator-0.example.org:7001""#;

/// Assembles a genesis file from public keys, addresses and parameters, and prints its chain id.
///
/// Every member holds that file, so the credit limits go into unsigned transactions in the
/// directory credit-limits beside it, unless the chain is for development or has no operators.
#[derive(clap::Args)]
#[command(after_help = MANIFEST_EXAMPLE)]
pub struct Args {
    /// The TOML manifest
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// The genesis file to create; it must not exist
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let base_directory = args.manifest.parent().unwrap_or(Path::new(""));
    let mut manifest = Manifest::load(&args.manifest)?;
    let credit_limits = manifest.take_credit_limits()?;
    let chain = manifest.assemble_chain(base_directory)?;
    create_json(&args.output, chain.genesis(), PUBLIC_MODE)?;
    let instruction = credit_limits.write_proposals(&chain, &args.output).inspect_err(|_| {
        fs::remove_file(&args.output).ok();
    })?;
    instruction.inspect(|instruction| eprintln!("{instruction}"));
    print_line(chain.id())
}
