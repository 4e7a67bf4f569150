mod corrected_rows;
mod mismatch_report;
mod receipts;
mod sender;
mod statuses;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hinterland_client::{ChainReader, Client, ClientOptions, ConfigError, Credentials};
use hinterland_ledger::Cutoffs;
use hinterland_trade_import::{
    ReadOptions, TradeFile, TradeList, TradeText, parse_trades, read_trade_bytes,
};
use hinterland_types::{Directory, Timestamp};

use self::corrected_rows::mark_corrected_rows;
use self::receipts::ReceiptOutput;
use self::sender::FileSender;
use self::statuses::report_statuses;
use super::UsageError;
use crate::diagnosis::report_stalls;
use crate::identity::{ConnectionArgs, DIRECTORY_TIMEOUT, Identity, IdentityArgs};
use crate::terminal::{intercept_termination, print_json_lines, wait_until_interrupted};

/// Confirms the trades in a CSV file, waits for their results and saves the receipts.
///
/// The whole file is checked before anything is sent. A trade settles when both parties have
/// submitted it, or an agent of both has. Running the command again is safe: terms that have a final
/// result get that result, and a row whose trade_id has a result with other terms does not settle,
/// however old that result is.
///
/// Prints one tab-separated line per trade: trade_id, result, buyer, seller, height and receipt
/// file. Exits 1 unless all trades settled. While the chain is stalled, it prints the cause.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: IdentityArgs,
    /// The directory that gets one JSON receipt per final result
    #[arg(long, value_name = "OUTPUT_DIRECTORY", required_unless_present_any = ["dry_run", "receipt_file"])]
    receipts: Option<PathBuf>,
    /// A new file that gets all receipts of this run in a compact form, in place of --receipts
    #[arg(long, value_name = "FILE", conflicts_with = "receipts")]
    receipt_file: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArgs,
    /// Checks the file, including the delivery window, and prints its trades as JSON lines, without sending them
    #[arg(long)]
    dry_run: bool,
    /// Replaces the member's pending confirmations whose terms differ from the file's
    #[arg(long)]
    replace: bool,
    /// Sends rows whose trade_id has had a final result, which settle as new trades once the id is free
    #[arg(long)]
    allow_id_reuse: bool,
    #[command(flatten)]
    read_options: ReadOptions,
    /// A CSV file with the columns trade_id, buyer, seller, zone, delivery_start, duration_min,
    /// quantity_mwh and price_per_mwh
    #[arg(value_name = "FILE")]
    file: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let identity = args.identity.load()?;
    let name = identity.name;
    if identity.chain.genesis_directory().find_reader_key(name).is_some() {
        bail!(UsageError(format!(
            "--as {name} is an auditor or an operator, which cannot confirm trades"
        )));
    }
    let runtime = tokio::runtime::Runtime::new()?;
    if !args.dry_run {
        let options = args.connection.create_options(&identity.chain)?;
        let reader = ChainReader::new(identity.chain.clone(), Credentials::Anonymous, &options)?;
        runtime.spawn(report_stalls(reader));
    }
    let (TradeFile { trades, notices, .. }, started_at) = runtime
        .block_on(async {
            let text = TradeText::decode(&read_trade_bytes(&args.file)?);
            let read_at = Instant::now();
            anyhow::Ok((check_file(&args, &identity, text).await?, read_at))
        })
        .with_context(|| format!("nothing was sent from {}", args.file.display()))?;
    for notice in notices {
        eprintln!("{notice}");
    }
    if trades.row_count() == 0 {
        eprintln!("{} has a header and no trades.", args.file.display());
    }
    if args.dry_run {
        return print_json_lines(trades.iter_rows());
    }
    let is_interrupted = intercept_termination()?;
    let output = ReceiptOutput::create(&args, &identity.chain)?;
    let mut sender = FileSender::new(&args, started_at, &trades, output);
    runtime.block_on(submit_file(&args, identity, &trades, &mut sender, &is_interrupted))?;
    let FileSender { statuses, output, write_error, .. } = sender;
    // A repeated row is sent once, and is reported with the result of its first occurrence.
    if let repeated_count @ 1.. = trades.row_count() - trades.trade_count() {
        eprintln!("{repeated_count} rows repeat an earlier row, and are not further trades");
    }
    let result = report_statuses(&trades, &statuses, &output, args.replace);
    let context = "receipts are missing; run the command again to save them";
    write_error.map_or(result, |error| Err(error.context(context)))
}

/// Parses the file. A network is needed only if it states a currency, or if the genesis file does not
/// determine its trades.
async fn check_file(
    args: &Args,
    Identity { chain, name, key }: &Identity,
    text: TradeText,
) -> Result<TradeFile> {
    let read_rows = |directory: &Directory| {
        // A real run leaves the window to the ledger, which returns a trade's original result
        // even after its gate has closed.
        let cutoffs = Cutoffs::new(chain, directory, chain.get_slot_at(Timestamp::now()));
        let window = args.dry_run.then_some(cutoffs.first_open..=cutoffs.last_open);
        parse_trades(&text, &args.read_options, directory, *name, window)
    };
    let genesis_result = match read_rows(chain.genesis_directory()) {
        Ok(file) if !file.needs_current_directory && file.currency.is_none() => return Ok(file),
        result => result,
    };
    // No trade is sent on the basis of names that may be outdated.
    let needs_network = genesis_result.is_ok() && !args.dry_run;
    let read_timeout =
        if needs_network { args.connection.timeout(chain) } else { DIRECTORY_TIMEOUT };
    let options = ClientOptions { read_timeout, ..args.connection.create_options(chain)? };
    let credentials = Credentials::Key { name: *name, key: key.clone() };
    let check_current_directory = async {
        let reader = ChainReader::connect(Arc::clone(chain), credentials, &options).await?;
        let result = reader.check_directory(read_rows).await?;
        let Some(currency) = result.as_ref().ok().and_then(|file| file.currency.clone()) else {
            return Ok(result);
        };
        let terms = reader.get_clearing_terms(*name).await?.value;
        Ok(currency.check_ledger_currency(terms.currency).and(result))
    };
    match check_current_directory.await {
        Ok(result) => result,
        Err(ConfigError::Unreachable(error)) if !needs_network => {
            eprintln!("Names are checked against the genesis file only: {error}");
            genesis_result
        }
        Err(error) => Err(error.into()),
    }
}

async fn submit_file(
    args: &Args,
    Identity { chain, name, key }: Identity,
    trades: &TradeList,
    sender: &mut FileSender<'_>,
    is_interrupted: &AtomicBool,
) -> Result<()> {
    // Rows wait for quota as long as the command waits for results.
    let options = ClientOptions {
        quota_timeout: Duration::MAX,
        allow_id_reuse: args.allow_id_reuse,
        ..args.connection.create_options(&chain)?
    };
    let preparation = async {
        let client = Client::connect(chain, name, key, options).await?;
        let member = (client.reader(), name);
        mark_corrected_rows(args, member, trades, sender).await?;
        anyhow::Ok(client)
    };
    let client = tokio::select! {
        result = preparation => result?,
        () = wait_until_interrupted(is_interrupted) => return Ok(()),
    };
    sender.send_trades(&client, name, is_interrupted).await;
    Ok(())
}
