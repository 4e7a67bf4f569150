use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hinterland_client::{
    ChainReader, Client, ClientOptions, ConfigError, Credentials, Resolution, ResultHandle, Updates,
};
use hinterland_ledger::Cutoffs;
use hinterland_provisioning::files::create_private_directory;
use hinterland_trade_import::{ReadOptions, TradeFile, parse_trades, read_trade_bytes};
use hinterland_types::{Directory, Height, Intent, Name, Outcome, Timestamp, Trade};
use rayon::prelude::*;
use tokio::sync::mpsc;

use super::UsageError;
use crate::diagnosis::report_stalls;
use crate::identity::{ConnectionArgs, DIRECTORY_TIMEOUT, Identity, IdentityArgs};
use crate::mismatch_report::MismatchReporter;
use crate::receipt_bundle::BundleWriter;
use crate::reused_ids::find_refused_trades;
use crate::terminal::{
    create_progress_bar, intercept_termination, open_standard_output, print_json_lines,
    wait_until_interrupted,
};
use hinterland_receipts::ReceiptVerifier;

/// The file system creates one file at a time in a directory, and further threads only spin on
/// its lock (`journal/clients/read-paths.md`).
const WRITER_THREAD_COUNT: usize = 4;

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

/// What is known about one trade.
#[derive(Clone, Default)]
struct TradeStatus {
    outcome: Option<Outcome>,
    has_exceeded_quota: bool,
    is_superseded: bool,
    height: Option<Height>,
    receipt_file: Option<PathBuf>,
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
    let TradeFile { trades: rows, notices, .. } = runtime
        .block_on(check_file(&args, &identity))
        .with_context(|| format!("nothing was sent from {}", args.file.display()))?;
    for notice in notices {
        eprintln!("{notice}");
    }
    if rows.is_empty() {
        eprintln!("{} has a header and no trades.", args.file.display());
    }
    if args.dry_run {
        return print_json_lines(&rows);
    }
    let is_interrupted = intercept_termination()?;
    let output = match (&args.receipts, &args.receipt_file) {
        (Some(directory), _) => {
            create_private_directory(directory)?;
            let verifier = ReceiptVerifier::new(identity.chain.clone())?;
            let writers =
                rayon::ThreadPoolBuilder::new().num_threads(WRITER_THREAD_COUNT).build()?;
            ReceiptOutput::Directory { directory, verifier, writers }
        }
        (_, Some(path)) => ReceiptOutput::Bundle(BundleWriter::create(path, identity.chain.id())?),
        (None, None) => bail!(UsageError("either --receipts or --receipt-file is required".into())),
    };

    // A repeated row is sent once, and is reported with the result of its first occurrence.
    let mut trades = Vec::new();
    let mut indexes = HashMap::new();
    for trade in &rows {
        indexes.entry(trade).or_insert_with(|| {
            trades.push(trade);
            trades.len() - 1
        });
    }
    let (statuses, write_error) =
        runtime.block_on(submit_file(&args, identity, &trades, output, &is_interrupted))?;
    if let repeated_count @ 1.. = rows.len() - trades.len() {
        eprintln!("{repeated_count} rows repeat an earlier row, and are not further trades");
    }
    let result =
        report_statuses(rows.iter().map(|trade| (trade, &statuses[indexes[trade]])), args.replace);
    let context = "receipts are missing; run the command again to save them";
    write_error.map_or(result, |error| Err(error.context(context)))
}

/// Reads the file. A network is needed only if the genesis file does not determine its trades.
async fn check_file(args: &Args, Identity { chain, name, key }: &Identity) -> Result<TradeFile> {
    let bytes = read_trade_bytes(&args.file)?;
    let read_rows = |directory: &Directory| {
        // A real run leaves the window to the ledger, which returns a trade's original result
        // even after its gate has closed.
        let cutoffs = Cutoffs::new(chain, directory, chain.get_slot_at(Timestamp::now()));
        let window = args.dry_run.then_some(cutoffs.first_open..=cutoffs.last_open);
        parse_trades(&bytes, &args.read_options, directory, *name, window)
    };
    let genesis_result = match read_rows(chain.genesis_directory()) {
        Ok(file) if !file.needs_current_directory => return Ok(file),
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
        Ok(reader.check_directory(read_rows).await?)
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

/// Returns the status of each of `trades` once all are resolved, or on a timeout or a signal, and
/// the first error in writing a receipt.
async fn submit_file(
    args: &Args,
    Identity { chain, name, key }: Identity,
    trades: &[&Trade],
    output: ReceiptOutput<'_>,
    is_interrupted: &AtomicBool,
) -> Result<(Vec<TradeStatus>, Option<anyhow::Error>)> {
    // Rows wait for quota as long as the command waits for results.
    let options =
        ClientOptions { quota_timeout: Duration::MAX, ..args.connection.create_options(&chain)? };
    let preparation = async {
        let client = Client::connect(chain, name, key, options).await?;
        let checked_trades = if args.allow_id_reuse { &[] } else { trades };
        let refused_trades = find_refused_trades(client.reader(), name, checked_trades).await?;
        anyhow::Ok((client, refused_trades))
    };
    let (client, refused_trades) = tokio::select! {
        result = preparation => result?,
        () = wait_until_interrupted(is_interrupted) => {
            return Ok((vec![TradeStatus::default(); trades.len()], None));
        }
    };
    let mut sent_trades = trades.to_vec();
    sent_trades.retain(|trade| !refused_trades.contains_key(trade));
    let (statuses, write_error) =
        submit_trades(args, &client, name, &sent_trades, output, is_interrupted).await?;
    let mut statuses = statuses.into_iter();
    let select_status = |trade| match refused_trades.get(trade) {
        Some(&outcome) => TradeStatus { outcome: Some(outcome), ..TradeStatus::default() },
        None => statuses.next().expect("each sent trade has a status"),
    };
    Ok((trades.iter().map(select_status).collect(), write_error))
}

async fn submit_trades(
    args: &Args,
    client: &Client,
    name: Name,
    trades: &[&Trade],
    mut output: ReceiptOutput<'_>,
    is_interrupted: &AtomicBool,
) -> Result<(Vec<TradeStatus>, Option<anyhow::Error>)> {
    let timeout = args.connection.timeout(&client.reader().chain());
    let mut statuses = vec![TradeStatus::default(); trades.len()];
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let intent = if args.replace { Intent::Replace } else { Intent::Confirm };
    let submitter = client.create_bulk_submitter(sender).with_intent(intent);
    for (&trade, tag) in trades.iter().zip(0..) {
        submitter.submit(trade.clone(), tag)?;
    }

    let progress_bar = create_progress_bar(trades.len() as u64).with_message("trades resolved");
    progress_bar.enable_steady_tick(Duration::from_millis(200));
    let mut deadline = tokio::time::Instant::now() + timeout;
    let mut write_error = None;
    let mut reporter = MismatchReporter::new(client, name, args.replace);
    let mut watch = Box::pin(reporter.watch_pending(trades));
    // The open items must not compete for the link with the batches and the original results.
    let mut has_all_answers = false;
    while progress_bar.position() < trades.len() as u64 {
        has_all_answers = has_all_answers
            || statuses.iter().all(|status| status.outcome.is_some() || status.has_exceeded_quota);
        let Updates { resolutions, pending_tags, over_quota_tags, .. } = tokio::select! {
            Some(updates) = receiver.recv() => updates,
            cause = client.wait_until_stopped() => match receiver.try_recv() {
                Ok(updates) => updates,
                Err(_) => {
                    let contradiction = client.reader().find_contradiction();
                    eprintln!("error: {}", contradiction.map_or(cause.to_string(), |c| c.to_string()));
                    // A rotation cancels the pending confirmations, and a restore may lose them.
                    for status in &mut statuses {
                        status.outcome.take_if(|outcome| *outcome == Outcome::Pending);
                    }
                    break;
                }
            },
            () = &mut watch, if has_all_answers => break,
            () = client.wait_for_results_until(deadline) => match receiver.try_recv() {
                Ok(updates) => updates,
                Err(_) => break,
            },
            () = wait_until_interrupted(is_interrupted) => break,
        };
        let mut has_progress = !resolutions.is_empty() || !over_quota_tags.is_empty();
        for tag in over_quota_tags {
            statuses[tag as usize].has_exceeded_quota = true;
        }
        for tag in pending_tags {
            let outcome = &mut statuses[tag as usize].outcome;
            has_progress |= outcome.is_none();
            outcome.get_or_insert(Outcome::Pending);
        }
        let mut final_results = Vec::new();
        for (tag, resolution) in &resolutions {
            statuses[*tag as usize].outcome = Some(resolution.outcome());
            statuses[*tag as usize].is_superseded = resolution.is_superseded();
            // A refusal or a conflict gets no receipt.
            if let Resolution::Final(result) = resolution {
                final_results.push((*tag as usize, result));
            }
        }
        let paths = output.save_receipts(&final_results).unwrap_or_else(|error| {
            write_error.get_or_insert(error);
            Vec::new()
        });
        for (path, (index, result)) in paths.into_iter().zip(final_results) {
            (statuses[index].height, statuses[index].receipt_file) =
                (Some(result.height()), Some(path));
        }
        progress_bar.inc(resolutions.len() as u64);
        if has_progress {
            deadline = tokio::time::Instant::now() + timeout;
        }
    }
    progress_bar.finish_and_clear();
    drop(watch);
    // A row is reported as `quota_exceeded` only if no retry can still execute it.
    client.stop_quota_retries().await;
    while let Ok(Updates { resolutions, .. }) = receiver.try_recv() {
        for (tag, _) in resolutions.iter().filter(|(_, r)| r.outcome() == Outcome::QuotaExceeded) {
            statuses[*tag as usize].outcome = Some(Outcome::QuotaExceeded);
        }
    }
    let is_open = |s: &TradeStatus| matches!(s.outcome, Some(Outcome::Pending | Outcome::Mismatch));
    // A `mismatch` that the client has checked has another cause, such as a closed gate.
    let may_be_superseded =
        |s: &TradeStatus| s.is_superseded || s.outcome == Some(Outcome::Pending);
    let open_trades = trades.iter().zip(&statuses).filter(|(_, status)| is_open(status));
    let open_trades = open_trades.map(|(&trade, status)| (trade, may_be_superseded(status)));
    let replaced = reporter.report_unsettled(open_trades.collect()).await;
    for (trade, status) in trades.iter().zip(&mut statuses) {
        if replaced.contains(trade) {
            status.is_superseded = args.replace && may_be_superseded(status);
            status.outcome = Some(Outcome::Mismatch);
        }
    }
    Ok((statuses, write_error))
}

enum ReceiptOutput<'a> {
    Directory { directory: &'a Path, verifier: ReceiptVerifier, writers: rayon::ThreadPool },
    Bundle(BundleWriter),
}

impl ReceiptOutput<'_> {
    /// Returns the file of each of `results`.
    fn save_receipts(&mut self, results: &[(usize, &ResultHandle)]) -> Result<Vec<PathBuf>> {
        match self {
            Self::Directory { directory, verifier, writers } => {
                let paths = results.par_iter().map(|(_, result)| {
                    verifier.save_in_directory(directory, &result.create_receipt())
                });
                writers.install(|| paths.collect())
            }
            Self::Bundle(writer) => {
                writer.append_results(results.iter().map(|&(_, result)| result))?;
                Ok(vec![writer.path().into(); results.len()])
            }
        }
    }
}

fn report_statuses<'a>(
    rows: impl Iterator<Item = (&'a Trade, &'a TradeStatus)>,
    is_replacement: bool,
) -> Result<()> {
    let mut stdout = open_standard_output();
    let mut counts: BTreeMap<String, (usize, Option<Outcome>)> = BTreeMap::new();
    let mut counted_trades = HashSet::new();
    for (trade @ Trade { trade_id, buyer, seller, .. }, status) in rows {
        let result = match status.outcome {
            _ if status.is_superseded => "superseded".into(),
            outcome => outcome.map_or("unknown".into(), |outcome| outcome.to_string()),
        };
        write!(stdout, "{trade_id}\t{result}\t{buyer}\t{seller}")?;
        if let Some((height, receipt_file)) = status.height.zip(status.receipt_file.as_ref()) {
            write!(stdout, "\t{height}\t{}", receipt_file.display())?;
        }
        writeln!(stdout)?;
        counts.entry(result).or_insert((0, status.outcome)).0 +=
            usize::from(counted_trades.insert(trade));
    }
    stdout.flush()?;
    let mut trade_count = 0;
    let mut failed_count = 0;
    for (result, (count, outcome)) in counts {
        eprintln!("{count} {result}{}", explain_outcome(outcome, is_replacement));
        trade_count += count;
        failed_count += if outcome == Some(Outcome::Settled) { 0 } else { count };
    }
    ensure!(failed_count == 0, "{failed_count} of {trade_count} trades did not settle");
    Ok(())
}

fn explain_outcome(outcome: Option<Outcome>, is_replacement: bool) -> &'static str {
    match outcome {
        None => ": no verified answer arrived; the trade may still execute, so submit it again",
        Some(Outcome::Pending) => {
            ": the other party has not confirmed; submit again for the result"
        }
        Some(Outcome::CreditRejected) => ": the payer would exceed its credit limit",
        Some(Outcome::Expired) => ": the gate closed before the other party confirmed",
        // The ledger now refuses these terms with every intent.
        Some(Outcome::Conflict) if is_replacement => {
            ": the trade_id has a final result with other terms, or was withdrawn; see `hinterland trade`. \
             If the row is a new trade, give it a new trade_id. Only --allow-id-reuse can reuse a free one"
        }
        Some(Outcome::Conflict) => {
            ": the trade_id has a final result with other terms, or was withdrawn; see `hinterland trade`. \
             If the row is a new trade, give it a new trade_id, or pass --allow-id-reuse from 1 h after that \
             result's gate, with --replace if the ledger has already refused the row"
        }
        Some(Outcome::Mismatch) => ": the pending confirmation has other terms",
        Some(Outcome::Withdrawn) => {
            ": this member withdrew the trade; a new one needs a new trade_id"
        }
        Some(Outcome::QuotaExceeded) => {
            ": too many confirmations of this participant are pending; submit again once some have a result"
        }
        Some(Outcome::Unauthorised) => {
            ": a party has revoked the signer as its agent, which therefore gets no earlier result either"
        }
        Some(Outcome::Suspended) => {
            ": the signer, a party or the zone is suspended, the payer has no credit limit yet, or the \
             trade_id is locked for 10 s after an outage"
        }
        Some(Outcome::OutsideLimits) => {
            ": the price or the quantity exceeds the current limit; see `hinterland directory`"
        }
        Some(Outcome::OutsideWindow) => ": the gate has closed, or delivery is too far ahead",
        Some(Outcome::Settled | Outcome::Duplicate(_) | Outcome::NotPending) => "",
    }
}
