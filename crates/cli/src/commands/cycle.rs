use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hinterland_bank::{
    BankAccount, Bic, HolderName, Iban, PayoutOrder, format_amount, parse_bank_details,
    write_cycle_csv, write_payout_order,
};
use hinterland_client::{CycleReport, Verified};
use hinterland_provisioning::output_file::OutputTarget;
use hinterland_trade_import::read_trade_bytes;
use hinterland_types::{Chain, DateTime, DeliveryDay, Name};

use crate::session::SessionArgs;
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
    /// Writes a cycle's unpaid payouts as an ISO 20022 pain.001.001.09 file
    Payouts(PayoutArgs),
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

#[derive(clap::Args)]
struct PayoutArgs {
    #[command(flatten)]
    export: ExportArgs,
    /// A CSV file with the columns participant, name, iban and optionally bic
    #[arg(long, value_name = "FILE")]
    bank_details: PathBuf,
    /// The holder of the house's bank account
    #[arg(long, value_name = "TEXT")]
    house_name: HolderName,
    #[arg(long, value_name = "IBAN")]
    house_iban: Iban,
    #[arg(long, value_name = "BIC")]
    house_bic: Option<Bic>,
    /// [default: the cycle's value date]
    #[arg(long, value_name = "DATE")]
    execution_date: Option<DeliveryDay>,
    /// Withholds the payout of this participant
    #[arg(long = "exclude", value_name = "NAME")]
    excluded_participants: Vec<Name>,
    /// The id of a further order for the cycle [default: the same for every export, so that the bank refuses a repetition]
    #[arg(long, value_name = "TEXT")]
    message_id: Option<String>,
    /// Confirms that the books match the bank's since the restore that started this epoch. After a restore, it is required
    #[arg(long, value_name = "EPOCH")]
    reconciled_restore: Option<u32>,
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
        Command::Payouts(args) => write_payouts(args),
    }
}

impl ExportArgs {
    fn read_cycle(&self) -> Result<(Arc<Chain>, CycleReport)> {
        let session = self.session.open()?;
        session.require_auditor()?;
        let Verified { height, value } =
            session.runtime.block_on(session.reader.find_cycle(self.cycle))?;
        let report = value
            .with_context(|| format!("no cycle has the id {} at height {height}", self.cycle))?;
        Ok((session.reader.chain(), report))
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

/// A restore can abandon the record of a payout that the bank has made, and the ledger cannot tell
/// whether it has. Each later restore has another epoch, so a script's confirmation does not cover it.
fn check_reconciliation(chain: &Chain, reconciled_epoch: Option<u32>) -> Result<()> {
    let Some(restore) = chain.iter_restores().next_back() else { return Ok(()) };
    let (epoch, kept_until) =
        (restore.next_epoch.0, chain.get_slot_start(restore.start_block.slot));
    ensure!(
        reconciled_epoch == Some(epoch),
        "the network was restored to its state at {}, so this order could repeat payouts that the \
         bank has already made. Import the bank's statements since then, exclude the payouts that it \
         has accepted and not booked, and confirm that with --reconciled-restore {epoch}",
        DateTime(kept_until)
    );
    Ok(())
}

fn write_payouts(args: PayoutArgs) -> Result<()> {
    let path = &args.bank_details;
    let accounts = read_trade_bytes(path).and_then(|bytes| parse_bank_details(&bytes));
    let accounts = accounts.with_context(|| format!("cannot use {}", path.display()))?;
    let (chain, CycleReport { terms, cycle, mut obligations }) = args.export.read_cycle()?;
    check_reconciliation(&chain, args.reconciled_restore)?;
    for name in &args.excluded_participants {
        let is_listed = obligations.iter().any(|report| report.participant == *name);
        ensure!(is_listed, "--exclude {name} has no obligation in cycle {}", cycle.cycle);
    }
    obligations.retain(|report| !args.excluded_participants.contains(&report.participant));
    let default_id = || format!("HL-{}-{}", &chain.id().to_string()[..12], cycle.cycle_number);
    let order = PayoutOrder {
        message_id: &args.message_id.unwrap_or_else(default_id),
        cycle: &cycle,
        currency: terms.currency,
        execution_date: args.execution_date.unwrap_or(cycle.value_date),
        house: &BankAccount { holder: args.house_name, iban: args.house_iban, bic: args.house_bic },
        accounts: &accounts,
    };
    let (count, total) =
        args.export.write_output(|output| write_payout_order(output, &order, &obligations))?;
    eprintln!(
        "{count} payouts of {} {} in total on {}, with the message id {}",
        format_amount(total),
        terms.currency,
        order.execution_date,
        order.message_id
    );
    Ok(())
}
