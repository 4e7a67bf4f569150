use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use hinterland_provisioning::files::create_private_directory;
use hinterland_types::{Height, Outcome, Trade};
use rayon::prelude::*;

use super::transaction;
use crate::identity::load_chain;
use crate::receipt_bundle::{BundleReader, is_bundle};
use crate::terminal::open_standard_output;
use hinterland_receipts::{
    ReceiptVerifier, VerifiedReceipt, parse_epoch_proofs, read_receipt_file,
};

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
    let mut verifier = ReceiptVerifier::new(Arc::new(chain))?;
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
    let are_bundles = Vec::from_par_iter(paths.par_iter().map(|path| is_bundle(path)));
    // A pipe can be read only once.
    let read_pipe = |path: &PathBuf| read_receipt_file(path).ok();
    let pipes = Vec::from_iter(
        paths.iter().map(|path| (!path.is_file()).then(|| read_pipe(path)).flatten()),
    );
    let read_file =
        |index: usize| pipes[index].clone().map_or_else(|| read_receipt_file(&paths[index]), Ok);
    let branches = Mutex::new(Vec::new());
    (0..paths.len()).into_par_iter().for_each(|index| {
        let proofs = match are_bundles[index] {
            true => {
                BundleReader::open(&paths[index], &verifier).map(BundleReader::read_epoch_proofs)
            }
            false => read_file(index).map(|bytes| parse_epoch_proofs(&bytes)),
        };
        let (proofs, mut branches) =
            (proofs.unwrap_or_default(), branches.lock().expect("no holder panics"));
        if !branches.contains(&proofs) {
            branches.push(proofs);
        }
    });
    verifier.select_epochs(&branches.into_inner().expect("no holder panics"));
    let verify_file = |index| {
        Ok(match verifier.verify_json(&read_file(index)?)? {
            VerifiedReceipt::Trade(r) => describe_result(&r.trade, r.result, r.height),
            VerifiedReceipt::Transaction(receipt) => transaction::describe_receipt(&receipt),
        })
    };
    let indexes = (0..paths.len()).into_par_iter();
    let results =
        Vec::from_par_iter(indexes.map(|index| (!are_bundles[index]).then(|| verify_file(index))));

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
