use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hinterland_bank::{
    Iban, ObligationIndex, parse_statement, split_into_actions, write_unmatched_csv,
};
use hinterland_provisioning::files::{SECRET_MODE, create_json, create_private_directory};
use hinterland_provisioning::output_file::OutputTarget;
use hinterland_trade_import::read_trade_bytes;

use super::transaction::{create_transaction, describe_payments};
use crate::session::SessionArgs;
use crate::terminal::print_line;

/// Turns camt.053 and camt.054 files into unsigned transactions that pay obligations.
///
/// It writes payments-001.json and so on, and unmatched.csv with every other entry. The ledger
/// records each of the bank's entry references once, so importing a file again books nothing twice.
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
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

pub fn run(Args { session, house_iban, output, files }: Args) -> Result<()> {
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
    let (mut rows, mut unmatched) = (Vec::new(), Vec::new());
    for (path, transactions) in files.iter().zip(statements) {
        for result in index.match_transactions(transactions) {
            match result {
                Ok(row) => rows.push(row),
                Err(transaction) => unmatched.push((path.display().to_string(), transaction)),
            }
        }
    }

    create_private_directory(&output)?;
    let unmatched_path = output.join("unmatched.csv");
    OutputTarget::resolve(&unmatched_path)?.write(|file| write_unmatched_csv(file, &unmatched))?;
    for (action, number) in split_into_actions(rows).into_iter().zip(1..) {
        let path = output.join(format!("payments-{number:03}.json"));
        let description = describe_payments(action.get_payment_rows());
        create_json(&path, &create_transaction(&session.chain, action, None)?, SECRET_MODE)?;
        print_line(format_args!("{}: {description}", path.display()))?;
    }
    print_line(format_args!("{}: {} unmatched entries", unmatched_path.display(), unmatched.len()))
}
