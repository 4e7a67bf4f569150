use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, bail};
use hinterland_client::Verified;
use hinterland_provisioning::output_file::OutputTarget;
use hinterland_reports::{Boundary, CashStatement};
use hinterland_types::{CashMovement, DateTime, Height, Slot, Timestamp};
use tempfile::SpooledTempFile;

use super::UsageError;
use super::lookup::AccountArgs;
use crate::session::Session;
use crate::terminal::open_standard_output;

/// The rows wait in memory up to this size, and then in a temporary file.
const MAX_BUFFERED_BYTES: usize = 64 << 20;

/// Writes a member's cash movements in a period as CSV, from the opening to the closing balance.
///
/// It proves the current balance and every block from the start of the period until now, so an old
/// period takes longer. It writes nothing until it has.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    account: AccountArgs,
    /// The earliest block time to include, such as 2030-01-31T00:00:00+01:00 [default: the admission]
    #[arg(long, value_name = "TIME")]
    from: Option<DateTime>,
    /// The earliest block time to exclude [default: after the latest block]
    #[arg(long, value_name = "TIME")]
    until: Option<DateTime>,
    /// The file to replace [default: standard output]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub fn run(Args { account, from, until, output }: Args) -> Result<()> {
    if let Some((from, until)) = from.zip(until).filter(|(from, until)| from.0 >= until.0) {
        bail!(UsageError(format!("--from {from} is not before --until {until}")));
    }
    let target = output.as_deref().map(OutputTarget::resolve).transpose()?;
    let session = account.session.open()?;
    let Session { reader, runtime, .. } = &session;
    let participant = session.select_participant(account.participant)?;
    let Verified { height: last_height, value: (account, directory) } =
        runtime.block_on(reader.get_account_with_directory(participant))?;
    let entry = directory.find_participant(participant).expect("the directory lists each account");
    let first_height = entry.admission_height.next();
    let start_time = from.map_or(Timestamp(0), |time| time.0);
    let start =
        runtime.block_on(reader.find_height(first_height..last_height.next(), start_time))?;

    let mut cursor = reader.create_cursor(Height(start.0 - 1));
    let opening = read_boundary(&session, cursor.height)?;
    let (mut closing, mut closing_balance) = (opening, account.cash_balance);
    let mut statement = CashStatement::new(SpooledTempFile::new(MAX_BUFFERED_BYTES));
    while cursor.height < last_height {
        let blocks = runtime.block_on(reader.read_feed_page(participant, cursor))?;
        for block in blocks.iter().filter(|block| block.height <= last_height) {
            let trades =
                block.results.iter().map(|r| CashMovement::from_result(participant, r.as_result()));
            let payments = block.transactions.iter().map(|t| CashMovement::from_action(&t.action));
            let entries =
                block.entries.iter().map(|entry| CashMovement::from_entry(participant, entry));
            let mut movements = trades.chain(payments).chain(entries).flatten();
            if until.is_none_or(|until| block.timestamp < until.0) {
                closing = (block.height, DateTime(block.timestamp));
                movements.try_for_each(|movement| {
                    statement.add_movement(closing.0, closing.1, &movement)
                })?;
            } else {
                closing_balance.0 -= movements.map(|movement| movement.cash_change.0).sum::<i128>();
            }
            cursor = block.cursor();
        }
    }
    if let Some(until) = until.filter(|_| closing.0 == last_height) {
        eprintln!(
            "The period until {until} is still open, so the statement ends with the latest block."
        );
    }
    let write_statement = |output: &mut dyn Write| {
        Ok(statement.finish(output, [opening, closing], closing_balance)?)
    };
    let opening_balance = match target {
        Some(target) => target.write(write_statement)?,
        None => write_statement(&mut open_standard_output())?,
    };
    eprintln!(
        "From {opening_balance} at height {} to {closing_balance} at height {}",
        opening.0, closing.0
    );
    Ok(())
}

fn read_boundary(session: &Session, height: Height) -> Result<Boundary> {
    let slot = match height {
        Height(0) => Slot(0),
        _ => session.runtime.block_on(session.reader.get_block(height))?.slot,
    };
    Ok((height, DateTime(session.chain.get_slot_start(slot))))
}
