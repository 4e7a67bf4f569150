use std::path::PathBuf;

use anyhow::Result;
use clap::value_parser;
use hinterland_devnet::DevnetOptions;
use hinterland_provisioning::deployment::{KeySource, create_deployment};
use hinterland_types::Epoch;

use crate::terminal::print_line;

const INVENTORY_EXAMPLE: &str = r#"An inventory looks like this. Paths are relative to it, and nodes are numbered in host order.
With --generate-test-keys it needs only the hosts.

  public_key_directory = "public-keys"   # validator-0.public.json and so on

  [installation]
  watermark_root = "/mnt/watermarks"     # on a volume that no disk image or backup includes

  [genesis]                              # as in `hinterland genesis --help`, without nodes
  zones = ["north", "south"]

  [[genesis.participants]]
  name = "utility-a"
  public_key_file = "public-keys/utility-a.public.json"
  credit_limit = "1000000"

  [[hosts]]
  name = "host-a.example.org"
  region = "west"
  validators = 4                         # likewise producers and leaders
  archives = 2                           # at least two on all hosts together"#;

/// Writes the genesis file, and each host's configuration and systemd units, from an inventory.
///
/// Prints the chain id, and warns if losing one host or one region would cost the quorum or every
/// producer. Run again on the same output, it keeps the chain, updates the regions, and writes the
/// directories of new hosts and the proposal that adds their nodes.
#[derive(clap::Args)]
#[command(after_help = INVENTORY_EXAMPLE)]
pub struct Args {
    /// The TOML inventory
    #[arg(long, value_name = "FILE")]
    inventory: PathBuf,
    /// The directory to create, or an earlier output to update
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// The current epoch, when adding hosts [default: the one after the output's latest proposal, or 0]
    #[arg(long, value_name = "N")]
    epoch: Option<u32>,
    /// Generates every secret key and TLS certificate in one directory, for a test network only
    #[arg(long)]
    generate_test_keys: bool,
    /// The number of generated participants besides their agent `exchange`
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..10_000))]
    #[arg(requires = "generate_test_keys")]
    #[arg(default_value_t = DevnetOptions::default().participant_count)]
    participants: u16,
}

pub fn run(args: Args) -> Result<()> {
    let key_source = match args.generate_test_keys {
        true => KeySource::Generated { participant_count: args.participants },
        false => KeySource::Inventory,
    };
    let deployment =
        create_deployment(&args.inventory, &args.output, key_source, args.epoch.map(Epoch))?;
    deployment.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    deployment.instruction.inspect(|instruction| eprintln!("{instruction}"));
    print_line(deployment.chain.id())
}
