use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hinterland_trade_import::{ReadOptions, TradeText, parse_trades, read_trade_bytes};
use hinterland_types::{AdminAction, Name};

use super::transaction::write_proposal;
use crate::session::SessionArgs;

/// Writes an unsigned transaction that books trades for a suspended member.
///
/// The other party of each trade is a house account, or one member, who then signs the transaction
/// together with the operators. No gate applies, and each trade has its own outcome.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: SessionArgs,
    /// The suspended member
    #[arg(long, value_name = "NAME")]
    participant: Name,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    read_options: ReadOptions,
    /// A CSV file of up to 1,000 trades, as for `hinterland submit`
    #[arg(value_name = "FILE")]
    file: PathBuf,
}

pub fn run(Args { session, participant, output, read_options, file }: Args) -> Result<()> {
    let session = session.open()?;
    session.require_auditor()?;
    let directory = session.runtime.block_on(session.reader.refresh_directory())?;
    let is_suspended =
        directory.find_participant(participant).is_some_and(|entry| entry.is_suspended);
    ensure!(is_suspended, "--participant {participant} is not a suspended participant");
    let trade_file = read_trade_bytes(&file)
        .and_then(|bytes| {
            parse_trades(&TradeText::decode(&bytes), &read_options, &directory, participant, None)
        })
        .with_context(|| format!("cannot use {}", file.display()))?;
    trade_file.notices.iter().for_each(|notice| eprintln!("{notice}"));
    let list = &trade_file.trades;
    let trades = Vec::from_iter((0..list.trade_count()).map(|index| list.get_trade(index)));

    let books = session.runtime.block_on(session.reader.get_house_books())?.value;
    if let Some(currency) = &trade_file.currency {
        currency.check_ledger_currency(books.terms.currency)?;
    }
    let mut members =
        BTreeSet::from_iter(trades.iter().map(|trade| trade.get_other_party(participant)));
    for entry in books.headrooms.iter().filter(|entry| entry.is_house_account) {
        members.remove(&entry.participant);
    }
    ensure!(
        members.len() <= 1,
        "the other parties {members:?} are all members; use one file for each"
    );
    let action = AdminAction::CloseOut { participant, confirmed_by: members.pop_first(), trades };
    action.check_values()?;
    write_proposal(&session.chain, action, None, &output)
}
