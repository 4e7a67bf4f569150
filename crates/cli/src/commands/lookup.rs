//! `account`, `positions`, `open-items` and `trade`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use hinterland_client::{TradeLookup, Verified};
use hinterland_types::{Name, TradeId, TradeIdentity};
use serde_json::{Value, json};

use crate::receipt_files::ReceiptVerifier;
use crate::session::{SessionArgs, warn_unless_refused};
use crate::terminal::{is_output_closed, print_json_lines, print_line};

/// How often `account` tries to read the directory and an account within one block interval.
const MAX_REREAD_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct AccountArgs {
    #[command(flatten)]
    session: SessionArgs,
    /// The participant whose data an auditor or an operator reads
    #[arg(long, value_name = "NAME")]
    participant: Option<Name>,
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
/// Exits 1 if the trade is unknown.
#[derive(clap::Args)]
pub struct TradeArgs {
    #[command(flatten)]
    session: SessionArgs,
    #[arg(long, value_name = "NAME")]
    buyer: Name,
    #[arg(long, value_name = "NAME")]
    seller: Name,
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
    let directory = session.reader.get_directory();
    let participants = match (args.participant, session.find_admission_height()) {
        (None, None) => directory.participants().iter().map(|entry| entry.name).collect(),
        (participant, _) => vec![session.select_participant(participant)?],
    };
    let mut reread_count = 0;
    for participant in participants {
        let read_account = || session.runtime.block_on(session.reader.get_account(participant));
        let mut account = read_account()?;
        let mut directory = session.reader.get_verified_directory();
        while directory.height != account.height && reread_count < MAX_REREAD_COUNT {
            reread_count += 1;
            session.runtime.block_on(session.reader.refresh_directory())?;
            directory = session.reader.get_verified_directory();
            if directory.height != account.height {
                account = read_account()?;
            }
        }
        let mut value = json!(account.value);
        value["height"] = json!(account.height);
        if directory.height == account.height {
            reread_count = 0;
        } else {
            value["directory_height"] = json!(directory.height);
        }
        if let Some(entry) = directory.value.find_participant(participant) {
            value["is_suspended"] = json!(entry.is_suspended);
            value["agents"] = json!(entry.agents);
        }
        print_line(value)?;
    }
    Ok(())
}

pub fn print_positions(args: AccountArgs) -> Result<()> {
    let session = args.session.open()?;
    let participant = session.select_participant(args.participant)?;
    let Verified { height, value: positions } =
        session.runtime.block_on(session.reader.get_positions(participant))?;
    print_json(&json!({"height": height, "participant": participant, "positions": positions}))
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
    let session = args.session.connect()?;
    let identity =
        TradeIdentity { buyer: args.buyer, seller: args.seller, trade_id: args.trade_id };
    match session.runtime.block_on(session.reader.find_trade(&identity))? {
        TradeLookup::Unknown => bail!("trade {identity} has no confirmation or result"),
        TradeLookup::Pending => print_json(&json!({"status": "pending"})),
        TradeLookup::Final(receipt) => {
            if let Some(path) = &args.receipt {
                ReceiptVerifier::new(session.chain)?.save_receipt(path, &receipt)?;
            }
            print_json(&json!({
                "status": receipt.result,
                "height": receipt.height,
                "submitter": receipt.submitter,
                "trade": receipt.trade,
            }))
        }
    }
}
