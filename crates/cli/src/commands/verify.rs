use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hinterland_provisioning::files::create_private_directory;
use hinterland_types::{Height, Outcome, Trade};
use rayon::prelude::*;

use super::transaction;
use crate::identity::load_chain;
use crate::receipt_bundle::{BundleReader, is_bundle};
use crate::terminal::open_standard_output;
use hinterland_receipts::{ReceiptVerifier, VerifiedReceipt};

/// Verifies receipts of trades and transactions against a genesis file, without a network.
///
/// Prints one line per receipt. Exits 1 if a receipt is from another chain, or has an altered,
/// missing or unknown field. A valid receipt proves the result on its line, which need not be
/// `settled`. A receipt is invalid too if it contradicts the trust file, or if a restore in that file
/// or in another of the receipts has abandoned it.
#[derive(clap::Args)]
pub struct Args {
    /// The genesis file of the chain
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The trust file, which is only read [default: the one that `hinterland trust show` names]
    #[arg(long, value_name = "FILE")]
    trust_file: Option<PathBuf>,
    /// Saves each receipt of a file from `submit --receipt-file` as a JSON file in this directory
    #[arg(long, value_name = "OUTPUT_DIRECTORY")]
    extract: Option<PathBuf>,
    /// Receipt files, files from `submit --receipt-file`, or directories whose *.json files are receipts
    #[arg(value_name = "RECEIPT", required = true)]
    receipts: Vec<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let mut chain = load_chain(&args.genesis)?;
    if let Some(path) = args.trust_file {
        ensure!(path.exists(), "--trust-file {} does not exist", path.display());
        chain = chain.with_trust_file(path);
    }
    let verifier = ReceiptVerifier::new(Arc::new(chain))?;
    let mut paths = Vec::new();
    for path in args.receipts {
        if path.is_dir() {
            let json_files = list_json_files(&path);
            paths.extend(json_files.with_context(|| format!("cannot use {}", path.display()))?);
        } else {
            paths.push(path);
        }
    }
    if let Some(directory) = &args.extract {
        create_private_directory(directory)?;
    }
    let verify_file = |path: &PathBuf| {
        Ok(match verifier.verify_file(path)? {
            VerifiedReceipt::Trade(r) => describe_result(&r.trade, r.result, r.height),
            VerifiedReceipt::Transaction(receipt) => transaction::describe_receipt(&receipt),
        })
    };
    // The verdicts must not depend on whether a restore precedes the receipts that it abandons.
    let are_bundles = Vec::from_par_iter(paths.par_iter().map(|path| is_bundle(path)));
    let bundles = paths.iter().zip(&are_bundles).filter(|&(_, &is_bundle)| is_bundle);
    bundles
        .flat_map(|(path, _)| BundleReader::open(path, &verifier))
        .for_each(BundleReader::add_epochs);
    let results = loop {
        let restore_epoch = verifier.get_chain().get_restore_epoch();
        let files = paths.par_iter().zip(&are_bundles);
        let results: Vec<_> =
            files.map(|(path, is_bundle)| (!is_bundle).then(|| verify_file(path))).collect();
        if verifier.get_chain().get_restore_epoch() == restore_epoch {
            break results;
        }
    };

    let mut report = Report { stdout: open_standard_output(), receipt_count: 0, invalid_count: 0 };
    for (path, result) in paths.iter().zip(results) {
        match result {
            Some(result) => report.add_result(path, result)?,
            None => verify_bundle(&verifier, path, args.extract.as_deref(), &mut report)?,
        }
    }
    let Report { mut stdout, receipt_count, invalid_count } = report;
    stdout.flush()?;
    ensure!(invalid_count == 0, "{invalid_count} of {receipt_count} receipts are invalid");
    eprintln!("{receipt_count} of {receipt_count} receipts are valid.");
    Ok(())
}

struct Report<W> {
    stdout: W,
    receipt_count: usize,
    invalid_count: usize,
}

impl<W: Write> Report<W> {
    fn add_result(&mut self, path: &Path, description: Result<String>) -> io::Result<()> {
        self.receipt_count += 1;
        match description {
            Ok(description) => writeln!(self.stdout, "valid\t{}\t{description}", path.display()),
            Err(error) => {
                self.invalid_count += 1;
                // The reason may quote the file, which must not be able to forge a line of output.
                let reason = format!("{error:#}").replace(char::is_control, " ");
                writeln!(self.stdout, "INVALID\t{}\t{reason}", path.display())
            }
        }
    }
}

/// An invalid record counts as one receipt.
fn verify_bundle(
    verifier: &ReceiptVerifier,
    path: &Path,
    output_directory: Option<&Path>,
    report: &mut Report<impl Write>,
) -> Result<()> {
    let records = match BundleReader::open(path, verifier) {
        Ok(records) => records,
        Err(error) => return Ok(report.add_result(path, Err(error))?),
    };
    for record in records {
        let verified = match record {
            Ok(verified) => verified,
            Err(error) => {
                report.add_result(path, Err(error))?;
                continue;
            }
        };
        for (index, result) in verified.results().iter().enumerate() {
            let saved = output_directory.map(|directory| {
                verifier.save_in_directory(directory, &verified.create_receipt(index))
            });
            let description =
                describe_result(&result.trade, result.outcome, verified.header().height);
            report.add_result(saved.transpose()?.as_deref().unwrap_or(path), Ok(description))?;
        }
    }
    Ok(())
}

fn list_json_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = directory.read_dir()?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|text| text.eq_ignore_ascii_case("json")));
    ensure!(!paths.is_empty(), "it holds no *.json file");
    paths.sort();
    Ok(paths)
}

fn describe_result(trade: &Trade, result: Outcome, height: Height) -> String {
    format!(
        "{result} at height {height}: {} buys {} MWh at {} from {} in {} for {} min from {}, \
         trade_id {}",
        trade.buyer,
        trade.quantity_mwh,
        trade.price_per_mwh,
        trade.seller,
        trade.zone,
        trade.duration_min,
        trade.delivery_start,
        trade.trade_id
    )
}
