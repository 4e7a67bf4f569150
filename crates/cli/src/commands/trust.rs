use std::path::PathBuf;

use anyhow::{Context, Result};
use hinterland_trust::{Import, TrustFile, TrustState, read_certificate};
use hinterland_types::Chain;
use serde_json::json;

use crate::identity::ChainArgs;
use crate::terminal::print_line;

/// Shows the trust file, and imports the certificate of a restore into it.
///
/// The trust file has the chain's epoch proofs and the latest block that this user has verified.
/// Commands and client libraries update it, and refuse a chain that lacks that block.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Prints the path, the epoch, the latest block and the restores of the trust file as JSON.
    Show(FileArgs),
    /// Accepts a restore of the network, although it abandons blocks that were verified here.
    ///
    /// Import only a file that you have from the operators themselves, because retired validator
    /// keys can sign a certificate too. The previous trust file is kept as a copy.
    Import {
        #[command(flatten)]
        file: FileArgs,
        /// The operators' trust file, from `hinterland restore assemble`
        #[arg(value_name = "CERTIFICATE")]
        certificate: PathBuf,
    },
}

#[derive(clap::Args)]
struct FileArgs {
    #[command(flatten)]
    chain: ChainArgs,
    /// The trust file [default: DIR/trust.json, or $XDG_STATE_HOME/hinterland/trust/CHAIN_ID.json]
    #[arg(long, value_name = "FILE")]
    trust_file: Option<PathBuf>,
}

impl FileArgs {
    fn open(self) -> Result<(Chain, TrustFile)> {
        let chain = self.chain.load()?.to_genesis();
        let path = self.trust_file.or(chain.trust_file().map(PathBuf::from));
        let path = path.context("HINTERLAND_TRUST_FILE is off; unset it or pass --trust-file")?;
        Ok((chain, TrustFile::new(std::path::absolute(path)?)))
    }
}

pub fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Show(file) => {
            let (chain, file) = file.open()?;
            print_state(&file, &file.read(&chain)?)
        }
        Command::Import { file, certificate } => {
            let (chain, file) = file.open()?;
            let Import { previous, state, backup } =
                file.import(&read_certificate(&certificate, &chain)?)?;
            let known_epoch = previous.chain.get_restore_epoch();
            for restore in state.chain.iter_restores().filter(|r| r.next_epoch > known_epoch) {
                eprintln!(
                    "The chain continues from height {}. Check your receipts with `hinterland \
                     verify`, and submit the trades and transactions of the abandoned ones again.",
                    restore.start_block.height
                );
            }
            if let Some(backup) = backup {
                eprintln!("The previous trust file is now {}.", backup.display());
            }
            print_state(&file, &state)
        }
    }
}

fn print_state(file: &TrustFile, TrustState { chain, latest_block }: &TrustState) -> Result<()> {
    print_line(json!({
        "trust_file": file.path().to_string_lossy(),
        "epoch": chain.epoch(),
        "latest_block": latest_block,
        "restores": Vec::from_iter(chain.iter_restores()),
    }))
}
