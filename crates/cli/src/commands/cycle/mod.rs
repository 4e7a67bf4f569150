mod order_directory;
mod payouts;

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use hinterland_bank::write_cycle_csv;
use hinterland_client::{CycleReport, Verified};
use hinterland_provisioning::output_file::OutputTarget;
use hinterland_types::Name;

use self::payouts::{PayoutArgs, write_payouts};
use crate::session::{Session, SessionArgs};
use crate::terminal::{open_standard_output, print_json_lines};

/// Lists and exports verified settlement cycles, for an operator or an auditor.
///
/// `hinterland transaction propose ... close-cycle` closes one.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Prints one JSON line per cycle
    List(SessionArgs),
    /// Writes a cycle's obligations and the house's line as CSV
    Export(ExportArgs),
    /// Writes a cycle's payouts that are neither paid nor ordered as an ISO 20022 pain.001.001.09 file
    Payouts(Box<PayoutArgs>),
}

#[derive(clap::Args)]
struct ExportArgs {
    #[command(flatten)]
    session: SessionArgs,
    /// The file to replace [default: standard output]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[arg(value_name = "ID")]
    cycle: Name,
}

pub fn run(args: Args) -> Result<()> {
    match args.command {
        Command::List(session) => {
            let session = session.open()?;
            session.require_auditor()?;
            let books = session.runtime.block_on(session.reader.get_house_books())?;
            print_json_lines(&books.value.cycles)
        }
        Command::Export(args) => {
            let (_, CycleReport { terms, cycle, obligations }) = args.read_cycle()?;
            args.write_output(|output| {
                write_cycle_csv(output, &cycle, terms.currency, &obligations)
            })
        }
        Command::Payouts(args) => write_payouts(*args),
    }
}

impl ExportArgs {
    fn read_cycle(&self) -> Result<(Session, CycleReport)> {
        let session = self.session.open()?;
        session.require_auditor()?;
        let Verified { height, value } =
            session.runtime.block_on(session.reader.find_cycle(self.cycle))?;
        let report = value
            .with_context(|| format!("no cycle has the id {} at height {height}", self.cycle))?;
        Ok((session, report))
    }

    fn write_output<T>(
        &self,
        write_content: impl FnOnce(&mut dyn Write) -> Result<T>,
    ) -> Result<T> {
        match &self.output {
            Some(path) => OutputTarget::resolve(path)?.write(write_content),
            None => write_content(&mut open_standard_output()),
        }
    }
}
