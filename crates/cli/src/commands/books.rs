//! `headroom`, `obligations` and `books`.

use std::collections::BTreeMap;

use anyhow::Result;
use hinterland_client::Verified;
use hinterland_types::{Amount, Headroom, Height, ObligationStatus};
use serde_json::json;

use super::lookup::AccountArgs;
use crate::session::SessionArgs;
use crate::terminal::{print_json_lines, print_line};

#[derive(clap::Args)]
pub struct ObligationsArgs {
    #[command(flatten)]
    account: AccountArgs,
    /// Omits the paid obligations
    #[arg(long)]
    unpaid: bool,
}

#[derive(serde::Serialize)]
struct Line<T> {
    #[serde(flatten)]
    value: T,
    height: Height,
}

fn print_lines<T: serde::Serialize>(Verified { height, value }: Verified<Vec<T>>) -> Result<()> {
    print_json_lines(&Vec::from_iter(value.into_iter().map(|value| Line { value, height })))
}

pub fn print_headroom(args: AccountArgs) -> Result<()> {
    let session = args.session.open()?;
    if args.participant.is_none() && session.find_admission_height().is_none() {
        let Verified { height, value } =
            session.runtime.block_on(session.reader.get_house_books())?;
        return print_lines(Verified { height, value: value.headrooms });
    }
    let request = session.reader.get_headroom(session.select_participant(args.participant)?);
    let Verified { height, value } = session.runtime.block_on(request)?;
    print_lines(Verified { height, value: vec![value] })
}

pub fn print_obligations(ObligationsArgs { account, unpaid }: ObligationsArgs) -> Result<()> {
    let session = account.session.open()?;
    if unpaid && account.participant.is_none() && session.find_admission_height().is_none() {
        let Verified { height, value } =
            session.runtime.block_on(session.reader.get_house_books())?;
        return print_lines(Verified { height, value: value.unpaid_obligations });
    }
    let request = session.reader.list_obligations(session.select_participant(account.participant)?);
    let mut obligations = session.runtime.block_on(request)?;
    obligations.value.retain(|report| !unpaid || report.status != ObligationStatus::Paid);
    print_lines(obligations)
}

pub fn print_books(args: SessionArgs) -> Result<()> {
    let session = args.open()?;
    session.require_auditor()?;
    let Verified { height, value: books } =
        session.runtime.block_on(session.reader.get_house_books())?;
    let sum_field =
        |select: fn(&Headroom) -> Amount| Amount(books.headrooms.iter().map(|h| select(h).0).sum());
    let house_accounts = books.headrooms.iter().filter(|entry| entry.is_house_account);
    let house_accounts =
        BTreeMap::from_iter(house_accounts.map(|entry| (entry.participant, entry.cash_balance)));
    let summary = json!({
        "height": height,
        "currency": books.terms.currency,
        "risk_prices": books.terms.risk_prices,
        "bank_balance": books.compute_bank_balance(),
        "open_cash": sum_field(|entry| entry.cash_balance),
        "unpaid_from_participants": sum_field(|entry| entry.unpaid_from_participant),
        "unpaid_to_participants": sum_field(|entry| entry.unpaid_to_participant),
        "house_accounts": house_accounts,
        "collateral": sum_field(|entry| entry.collateral),
    });
    print_line(format_args!("{summary:#}"))
}
