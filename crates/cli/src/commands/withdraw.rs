use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use hinterland_client::{Client, Resolution, Submission, TradeLookup};
use hinterland_provisioning::files::create_private_directory;
use hinterland_types::{Name, Outcome, Receipt, TradeId, TradeIdentity};
use tokio::time::timeout;

use super::UsageError;
use crate::identity::{ConnectionArgs, Identity, IdentityArgs};
use crate::receipt_files::ReceiptVerifier;
use crate::terminal::print_line;

/// Withdraws the member's pending confirmations, permanently, and saves the receipts.
///
/// If the other party confirms first, the result is that of the trade, such as settled. Running the
/// command again is safe, and returns the original results.
///
/// Prints one tab-separated line per trade: trade_id, result, buyer, seller, height and receipt
/// file. Exits 1 unless all trades are withdrawn.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: IdentityArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
    /// The buyer that the pending confirmations name
    #[arg(long, value_name = "NAME")]
    buyer: Name,
    /// The seller that the pending confirmations name
    #[arg(long, value_name = "NAME")]
    seller: Name,
    /// The directory that gets one JSON receipt per final result
    #[arg(long, value_name = "OUTPUT_DIRECTORY")]
    receipts: Option<PathBuf>,
    #[arg(value_name = "TRADE_ID", required = true)]
    trade_ids: Vec<TradeId>,
}

/// What is known about one withdrawal.
enum Status {
    Final(Box<Receipt>),
    /// The result's name, and an explanation.
    Open(String, &'static str),
}

pub fn run(args: Args) -> Result<()> {
    let identity = args.identity.load()?;
    let name = identity.name;
    if ![args.buyer, args.seller].contains(&name) {
        bail!(UsageError(format!("--as {name} is neither --buyer nor --seller")));
    }
    args.receipts.as_deref().map(create_private_directory).transpose()?;
    tokio::runtime::Runtime::new()?.block_on(withdraw_trades(&args, identity))
}

async fn withdraw_trades(args: &Args, Identity { chain, name, key }: Identity) -> Result<()> {
    let &Args { buyer, seller, .. } = args;
    let verifier = ReceiptVerifier::new(chain.clone())?;
    let client = Client::connect(chain, name, key, args.connection.create_options()?).await?;
    let items = client.reader().list_open_items(name).await?;
    let items: HashMap<_, _> = items.iter().map(|item| (item.trade.to_identity(), item)).collect();
    let mut withdrawals = Vec::new();
    for trade_id in &args.trade_ids {
        let identity = TradeIdentity { buyer, seller, trade_id: trade_id.clone() };
        // The item has no proof, so the ledger decides whether it is this member's.
        let submission = items.get(&identity).map(|item| client.withdraw_trade(item.trade.clone()));
        withdrawals.push((identity, submission.transpose()?));
    }
    let mut failed_count = 0;
    for (identity, submission) in withdrawals {
        let trade_id = &identity.trade_id;
        let status =
            timeout(args.connection.timeout(), resolve_withdrawal(&client, &identity, submission));
        let unknown =
            Status::Open("unknown".into(), "no verified answer arrived; run the command again");
        match status.await.ok().flatten().unwrap_or(unknown) {
            Status::Final(receipt) => {
                let Receipt { result, height, .. } = *receipt;
                let mut line = format!("{trade_id}\t{result}\t{buyer}\t{seller}\t{height}");
                if let Some(output_directory) = &args.receipts {
                    let path = verifier.save_in_directory(output_directory, &receipt)?;
                    line += &format!("\t{}", path.display());
                }
                print_line(line)?;
                if result != Outcome::Withdrawn {
                    failed_count += 1;
                    eprintln!("trade {identity}: its result {result} came first, and is final");
                }
            }
            Status::Open(result, explanation) => {
                failed_count += 1;
                print_line(format_args!("{trade_id}\t{result}\t{buyer}\t{seller}"))?;
                eprintln!("trade {identity}: {explanation}");
            }
        }
    }
    let trade_count = args.trade_ids.len();
    ensure!(failed_count == 0, "{failed_count} of {trade_count} trades were not withdrawn");
    Ok(())
}

/// Returns `None` if no verified answer arrives. Without a `submission`, it looks the trade up.
async fn resolve_withdrawal(
    client: &Client,
    identity: &TradeIdentity,
    submission: Option<Submission>,
) -> Option<Status> {
    if let Some(submission) = submission {
        match submission.await.ok()? {
            Resolution::Final(result) => {
                return Some(Status::Final(result.create_receipt().into()));
            }
            Resolution::Refused(result) => return Some(explain_refusal(result.outcome())),
            Resolution::Conflict(_) => {}
        }
    }
    match client.reader().find_trade(identity).await.ok()? {
        TradeLookup::Final(receipt) => Some(Status::Final(receipt)),
        TradeLookup::Unknown => Some(explain_refusal(Outcome::NotPending)),
        // The node that listed the open items has omitted this one.
        TradeLookup::Pending => None,
    }
}

fn explain_refusal(outcome: Outcome) -> Status {
    let explanation = match outcome {
        Outcome::Mismatch => "its pending terms differ from the listed ones; run the command again",
        Outcome::OutsideWindow => "its gate has closed; run the command again for the result",
        _ => "this member has no pending confirmation of it; see `hinterland open-items`",
    };
    Status::Open(outcome.to_string(), explanation)
}
