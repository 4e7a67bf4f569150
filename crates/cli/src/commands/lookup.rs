//! `account`, `positions`, `open-items` and `trade`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use hinterland_client::{AccountList, TradeLookup, Verified};
use hinterland_reports::LocalDay;
use hinterland_types::{
    Account, Cancellation, Directory, Height, Name, Receipt, TradeId, TradeIdentity,
};
use serde_json::{Value, json};

use super::UsageError;
use crate::session::{Session, SessionArgs, warn_unless_refused};
use crate::terminal::{is_output_closed, print_json_lines, print_line};
use hinterland_receipts::ReceiptVerifier;

#[derive(clap::Args)]
pub struct AccountArgs {
    #[command(flatten)]
    pub session: SessionArgs,
    /// The participant whose data an auditor or an operator reads
    #[arg(long, value_name = "NAME")]
    pub participant: Option<Name>,
}

#[derive(clap::Args)]
pub struct OpenItemsArgs {
    #[command(flatten)]
    account: AccountArgs,
    /// Also prints each later change, with the status pending, mismatch or closed
    #[arg(long)]
    follow: bool,
}

/// Prints the status of a trade as JSON, with its verified terms once it is final.
///
/// Exits 1 if the trade is unknown, which has no proof. With --day it proves whether the trade has
/// settled, and exits 1 if it has not.
#[derive(clap::Args)]
pub struct TradeArgs {
    #[command(flatten)]
    session: SessionArgs,
    #[arg(long, value_name = "NAME")]
    buyer: Name,
    #[arg(long, value_name = "NAME")]
    seller: Name,
    /// The day on which the trade's delivery starts, such as 2030-01-31
    #[arg(long, value_name = "DATE")]
    day: Option<String>,
    /// The IANA time zone of --day, such as Europe/Berlin
    #[arg(long, value_name = "NAME", default_value = "UTC", requires = "day")]
    time_zone: String,
    /// Saves the receipt of a final result in this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    trade_id: TradeId,
}

fn print_json(value: &Value) -> Result<()> {
    print_line(format_args!("{value:#}"))
}

pub fn print_accounts(args: AccountArgs) -> Result<()> {
    let session = args.session.open()?;
    if args.participant.is_some() || session.find_admission_height().is_some() {
        let participant = session.select_participant(args.participant)?;
        let Verified { height, value: (account, directory) } =
            session.runtime.block_on(session.reader.get_account_with_directory(participant))?;
        return print_account_lines(height, &[account], &directory);
    }
    let Verified { height, value: AccountList { accounts, clearing_balance, directory } } =
        session.runtime.block_on(session.reader.list_accounts())?;
    print_account_lines(height, &accounts, &directory)?;
    eprintln!(
        "{} accounts at height {height}, which sum to zero with the clearing balance of \
         {clearing_balance}",
        accounts.len()
    );
    Ok(())
}

fn print_account_lines(height: Height, accounts: &[Account], directory: &Directory) -> Result<()> {
    let create_line = |account: &Account| {
        let entry = directory.find_participant(account.participant);
        let entry = entry.expect("the directory of a block lists each of its accounts");
        let mut line = json!(account);
        line["height"] = json!(height);
        line["is_suspended"] = json!(entry.is_suspended);
        line["agents"] = json!(entry.agents);
        line
    };
    print_json_lines(accounts.iter().map(create_line))
}

pub fn print_positions(args: AccountArgs) -> Result<()> {
    let session = args.session.open()?;
    let participant = session.select_participant(args.participant)?;
    let Verified { height, value: (account, positions) } =
        session.runtime.block_on(session.reader.get_account_with_positions(participant))?;
    print_json(&json!({
        "height": height,
        "participant": participant,
        "cash_balance": account.cash_balance,
        "positions": positions,
    }))
}

pub fn print_open_items(OpenItemsArgs { account, follow }: OpenItemsArgs) -> Result<()> {
    let session = if follow { account.session.connect() } else { account.session.open() }?;
    let participant = session.select_participant(account.participant)?;
    if !follow {
        let items = session.runtime.block_on(session.reader.list_open_items(participant))?;
        return print_json_lines(&items);
    }
    let mut watcher = session.reader.watch_open_items(participant);
    while !is_output_closed() {
        match session.runtime.block_on(watcher.wait_for_changes()) {
            Ok(changes) => print_json_lines(&changes)?,
            Err(error) => warn_unless_refused(error)?,
        }
    }
    Ok(())
}

pub fn print_trade(args: TradeArgs) -> Result<()> {
    let identity =
        TradeIdentity { buyer: args.buyer, seller: args.seller, trade_id: args.trade_id };
    let (session, receipt, cancellation) = if let Some(day) = &args.day {
        let day = LocalDay::parse(day, &args.time_zone);
        let day = day.map_err(|error| UsageError(error.to_string()))?;
        let session = args.session.open()?;
        let receipt = require_settled_trade(&session, &identity, &day)?;
        let cancellation = session.runtime.block_on(session.reader.find_cancellation(&receipt))?;
        (session, receipt, cancellation)
    } else {
        let session = args.session.connect()?;
        match session.runtime.block_on(session.reader.find_trade(&identity))? {
            TradeLookup::Final(receipt) => (session, *receipt, None),
            TradeLookup::Cancelled(receipt, cancellation) => {
                (session, *receipt, Some(*cancellation))
            }
            TradeLookup::Pending => return print_json(&json!({"status": "pending"})),
            TradeLookup::Unknown => {
                print_json(&json!({"status": "unknown", "is_proven": false}))?;
                bail!(
                    "trade {identity} has no confirmation or result on the nodes that were asked. \
                     That is unproven; with --day, a party proves whether it has settled"
                )
            }
        }
    };
    if let Some(path) = &args.receipt {
        ReceiptVerifier::new(session.chain.clone())?.save_receipt(path, &receipt)?;
    }
    let mut status = json!({
        "status": receipt.result,
        "height": receipt.height,
        "submitter": receipt.submitter,
        "trade": receipt.trade,
    });
    if let Some(Cancellation { height, block_time, .. }) = cancellation {
        status["status"] = json!("cancelled");
        status["cancellation"] = json!({"height": height, "block_time": block_time});
    }
    print_json(&status)
}

/// Prints the proven absence, and fails, unless the trade has settled for delivery on `day`.
fn require_settled_trade(
    session: &Session,
    identity: &TradeIdentity,
    day: &LocalDay,
) -> Result<Receipt> {
    let name = session.name;
    let party = match session.find_admission_height() {
        None => identity.buyer,
        Some(_) if name == identity.buyer || name == identity.seller => name,
        Some(_) => bail!(UsageError(format!(
            "--day reads all of a party's trades of that day, so it needs the buyer, the seller \
             or an auditor, and --as {name} is none of them"
        ))),
    };
    let request = session.reader.find_settled_trade(party, identity, day.get_starts());
    let Verified { height, value: receipt } = session.runtime.block_on(request)?;
    let Some(receipt) = receipt else {
        print_json(&json!({"status": "not_settled", "is_proven": true, "height": height}))?;
        bail!(
            "it is proven that trade {identity} has not settled up to height {height} with a \
             delivery that starts on {} in {}. Without --day, the command also finds a pending \
             confirmation, another result or another day",
            day.date(),
            day.time_zone_name()
        )
    };
    Ok(receipt)
}
