use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hinterland_bank::{
    Iban, ObligationIndex, PaymentScreen, parse_statement, split_into_actions, write_unmatched_csv,
};
use hinterland_client::HouseBooks;
use hinterland_provisioning::files::{SECRET_MODE, create_json, create_private_directory};
use hinterland_provisioning::output_file::OutputTarget;
use hinterland_trade_import::read_trade_bytes;
use hinterland_types::{ObligationReport, PaymentRow};

use super::transaction::{PaymentOptions, create_transaction, describe_payments};
use crate::session::{Session, SessionArgs};
use crate::terminal::print_line;

/// Turns camt.053 and camt.054 files into unsigned transactions that pay obligations.
///
/// It writes payments-001.json and so on, and unmatched.csv with every other entry. The ledger
/// records all of the bank's references for a payment, so importing a file again books nothing twice.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: SessionArgs,
    /// The house's bank account, which each file must be for
    #[arg(long, value_name = "IBAN")]
    house_iban: Iban,
    /// A new or empty directory
    #[arg(long, value_name = "OUTPUT_DIRECTORY")]
    output: PathBuf,
    #[command(flatten)]
    payments: PaymentOptions,
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

pub fn run(Args { session, house_iban, output, payments, files }: Args) -> Result<()> {
    let read_file = |path: &PathBuf| {
        let transactions =
            read_trade_bytes(path).and_then(|bytes| parse_statement(&bytes, &house_iban));
        transactions.with_context(|| format!("cannot use {}", path.display()))
    };
    let statements = files.iter().map(read_file).collect::<Result<Vec<_>>>()?;
    let is_empty = output.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "--output {} is not empty", output.display());

    let session = session.open()?;
    session.require_auditor()?;
    let books = session.runtime.block_on(session.reader.get_house_books())?.value;
    let index = ObligationIndex {
        chain_id: session.chain.id(),
        currency: books.terms.currency,
        participants: &Vec::from_iter(books.headrooms.iter().map(|entry| entry.participant)),
        cycles: &books.cycles,
    };
    let results = files.iter().zip(statements).flat_map(|(path, transactions)| {
        index.match_transactions(transactions).into_iter().map(move |result| (path, result))
    });
    let results = Vec::from_iter(results);
    let matched = Vec::from_iter(
        results.iter().filter_map(|(_, result)| Some(result.as_ref().ok()?.row.clone())),
    );
    let obligations = list_obligations(&session, &books, &matched)?;
    // A payment that is recorded after the read of the books counts as a repetition, and not as an excess.
    let recorded = session.runtime.block_on(session.reader.find_recorded_payments(&matched))?;
    let new_rows = Vec::from_iter(
        matched.iter().zip(&recorded).filter_map(|(row, entry)| entry.is_none().then_some(row)),
    );
    let kept_height =
        session.reader.chain().iter_restores().map(|restore| restore.common_height).min();
    let mut screen = PaymentScreen::new(obligations, &books.cycles, kept_height, &new_rows);
    let mut recorded = recorded.into_iter();
    let (mut rows, mut unmatched) = (Vec::new(), Vec::new());
    for (path, result) in results {
        let result = result.and_then(|matched| {
            let recorded = recorded.next().flatten();
            screen.check_payment(matched, recorded.as_ref())
        });
        match result {
            Ok(row) => rows.push(row),
            Err(transaction) => unmatched.push((path.display().to_string(), transaction)),
        }
    }

    create_private_directory(&output)?;
    let unmatched_path = output.join("unmatched.csv");
    OutputTarget::resolve(&unmatched_path)?.write(|file| write_unmatched_csv(file, &unmatched))?;
    for (action, number) in split_into_actions(rows).into_iter().zip(1..) {
        let path = output.join(format!("payments-{number:03}.json"));
        let action = payments.apply_to(action);
        let description = describe_payments(action.get_payment_rows());
        create_json(&path, &create_transaction(&session.chain, action, None)?, SECRET_MODE)?;
        print_line(format_args!("{}: {description}", path.display()))?;
    }
    print_line(format_args!("{}: {} unmatched entries", unmatched_path.display(), unmatched.len()))
}

/// Lists the unpaid obligations, and all of the cycles that `rows` quote.
fn list_obligations(
    session: &Session,
    books: &HouseBooks,
    rows: &[PaymentRow],
) -> Result<Vec<ObligationReport>> {
    let mut obligations = books.unpaid_obligations.clone();
    for cycle in BTreeSet::from_iter(rows.iter().filter_map(|row| row.cycle)) {
        let report = session.runtime.block_on(session.reader.find_cycle(cycle))?.value;
        obligations.extend(report.into_iter().flat_map(|report| report.obligations));
    }
    Ok(obligations)
}
