use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hinterland_client::{Client, Resolution, TradeLookup};
use hinterland_provisioning::files::create_private_directory;
use hinterland_types::{
    MAX_BATCH_LIFETIME, Name, Outcome, Receipt, Timestamp, TradeId, TradeIdentity,
};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep_until};

use super::UsageError;
use crate::identity::{ConnectionArgs, Identity, IdentityArgs};
use crate::terminal::{intercept_termination, print_line, wait_until_interrupted};
use hinterland_receipts::ReceiptVerifier;

const MAX_CONCURRENT_LOOKUPS: usize = 4;
const WATCH_INTERVAL: Duration = Duration::from_secs(2);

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
    Final {
        receipt: Box<Receipt>,
        is_cancelled: bool,
    },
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

async fn withdraw_trades(args: &Args, identity: Identity) -> Result<()> {
    let &Args { buyer, seller, .. } = args;
    let verifier = ReceiptVerifier::new(identity.chain.clone())?;
    let identities = args.trade_ids.iter().cloned();
    let identities =
        Vec::from_iter(identities.map(|trade_id| TradeIdentity { buyer, seller, trade_id }));
    let mut statuses = Vec::from_iter(identities.iter().map(|_| None));
    let is_interrupted = intercept_termination()?;
    tokio::select! {
        result = collect_statuses(args, identity, &identities, &mut statuses) => result?,
        () = wait_until_interrupted(&is_interrupted) => {}
    }
    let mut write_error = None;
    let mut failed_count = 0;
    for (identity, status) in identities.iter().zip(statuses) {
        let trade_id = &identity.trade_id;
        let unknown = Status::Open(
            "unknown".into(),
            "its result cannot be determined, because no verified answer \
             arrived; run the command again. Over 1 h after the gate, that can need a running archive \
             or a greater --timeout-s",
        );
        match status.unwrap_or(unknown) {
            Status::Final { receipt, is_cancelled } => {
                let height = receipt.height;
                let result =
                    if is_cancelled { "cancelled".into() } else { receipt.result.to_string() };
                let mut line = format!("{trade_id}\t{result}\t{buyer}\t{seller}\t{height}");
                if let Some(output_directory) = &args.receipts {
                    match verifier.save_in_directory(output_directory, &receipt) {
                        Ok(path) => line += &format!("\t{}", path.display()),
                        Err(error) => write_error = Some(error),
                    }
                }
                print_line(line)?;
                if receipt.result != Outcome::Withdrawn {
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
    write_error.map_or(Ok(()), Err)?;
    let trade_count = args.trade_ids.len();
    ensure!(failed_count == 0, "{failed_count} of {trade_count} trades were not withdrawn");
    Ok(())
}

/// Sets the status of each of `identities`, until the timeout passes without a new one.
async fn collect_statuses(
    args: &Args,
    Identity { chain, name, key }: Identity,
    identities: &[TradeIdentity],
    statuses: &mut [Option<Status>],
) -> Result<()> {
    let (options, timeout) =
        (args.connection.create_options(&chain)?, args.connection.timeout(&chain));
    let client = Client::connect(chain, name, key, options).await?;
    // The lookups of terms come first. A few results bypass them, so that the deadline is renewed.
    let mut bypass_interval = interval(WATCH_INTERVAL.max(timeout / 4));
    bypass_interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let lookup_permits =
        Arc::new((Semaphore::new(MAX_CONCURRENT_LOOKUPS), Mutex::new(bypass_interval)));
    // The client libraries sign batches for half of the maximum lifetime.
    let watch_end = Instant::now() + MAX_BATCH_LIFETIME.min(timeout) / 2;
    let mut withdrawals = JoinSet::new();
    for (index, identity) in identities.iter().cloned().enumerate() {
        let (client, permits) = (client.clone(), lookup_permits.clone());
        withdrawals.spawn(async move {
            (index, withdraw_trade(&client, name, &identity, &permits, watch_end).await)
        });
    }
    let mut deadline = Instant::now() + timeout;
    while let Some(joined) = tokio::select! {
        biased;
        joined = withdrawals.join_next() => joined,
        () = client.wait_for_results_until(deadline) => None,
    } {
        match joined? {
            (index, Ok(status)) => {
                statuses[index] = Some(status);
                deadline = Instant::now() + timeout;
            }
            (index, Err(error)) => eprintln!("trade {}: {error}", identities[index]),
        }
    }
    Ok(())
}

/// Looks up only this identity, because a counterparty can make the list of open items endless.
async fn withdraw_trade(
    client: &Client,
    name: Name,
    identity: &TradeIdentity,
    (lookup_permits, bypass_interval): &(Semaphore, Mutex<Interval>),
    watch_end: Instant,
) -> Result<Status> {
    let reader = client.reader();
    loop {
        let permit = lookup_permits.acquire().await?;
        let is_last_lookup = Instant::now() >= watch_end;
        let pending_terms = reader.find_pending_terms(name, identity).await?;
        drop(permit);
        if let Some(trade) = pending_terms {
            match client.withdraw_trade(trade)?.await? {
                Resolution::Final(result) => {
                    let is_cancelled = result.cancellation().is_some();
                    return Ok(Status::Final {
                        receipt: result.create_receipt().into(),
                        is_cancelled,
                    });
                }
                // Another process has replaced the terms since the lookup.
                Resolution::Refused(result) if result.outcome() == Outcome::Mismatch => continue,
                Resolution::Refused(result) => return Ok(explain_refusal(result.outcome())),
                Resolution::Unauthorised => return Ok(explain_refusal(Outcome::Unauthorised)),
                Resolution::Conflict(_) => {}
            }
        }
        let permit = tokio::select! {
            biased;
            permit = lookup_permits.acquire() => Some(permit?),
            _ = async { bypass_interval.lock().await.tick().await } => None,
        };
        let result = match reader.find_own_trade(identity).await? {
            TradeLookup::Final(receipt) => Some((receipt, false)),
            TradeLookup::Cancelled(receipt, _) => Some((receipt, true)),
            TradeLookup::Pending if reader.find_pending_terms(name, identity).await?.is_some() => {
                continue;
            }
            _ => None,
        };
        drop(permit);
        // Without a retained result, another process's confirmation may be on its way.
        match result {
            Some((receipt, is_cancelled))
                if reader.is_retained_at(&receipt.trade, Timestamp::now()) =>
            {
                return Ok(Status::Final { receipt, is_cancelled });
            }
            _ if !is_last_lookup => {}
            Some((receipt, is_cancelled)) => {
                eprintln!(
                    "trade {identity}: nothing is pending, and the result is that of the trade with \
                     delivery_start {}. A later trade with this trade_id can still settle",
                    receipt.trade.delivery_start
                );
                return Ok(Status::Final { receipt, is_cancelled });
            }
            None => return Ok(explain_refusal(Outcome::NotPending)),
        }
        sleep_until(watch_end.min(Instant::now() + WATCH_INTERVAL)).await;
    }
}

fn explain_refusal(outcome: Outcome) -> Status {
    let explanation = match outcome {
        Outcome::OutsideWindow => "its gate has closed; run the command again for the result",
        _ => {
            "this member has no pending confirmation of it; see `hinterland open-items`. A `submit` or \
             a gateway that is still running, as while it waits for quota, can still confirm it. Stop \
             that command, or withdraw the trade through that gateway"
        }
    };
    Status::Open(outcome.to_string(), explanation)
}
