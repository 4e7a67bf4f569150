//! Where `submit` saves the receipts.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail};
use hinterland_client::ResultHandle;
use hinterland_provisioning::files::create_private_directory;
use hinterland_receipts::ReceiptVerifier;
use hinterland_types::Chain;
use rayon::prelude::*;

use super::Args;
use crate::commands::UsageError;
use crate::receipt_bundle::BundleWriter;

/// The file system creates one file at a time in a directory, and further threads only spin on
/// its lock (`journal/clients/read-paths.md`).
const WRITER_THREAD_COUNT: usize = 4;

pub enum ReceiptOutput<'a> {
    Directory {
        directory: &'a Path,
        verifier: ReceiptVerifier,
        writers: rayon::ThreadPool,
        /// By the index of the trade.
        paths: HashMap<usize, PathBuf>,
    },
    Bundle(BundleWriter),
}

impl<'a> ReceiptOutput<'a> {
    pub fn create(args: &'a Args, chain: &Arc<Chain>) -> Result<Self> {
        Ok(match (&args.receipts, &args.receipt_file) {
            (Some(directory), _) => {
                create_private_directory(directory)?;
                let verifier = ReceiptVerifier::new(chain.clone())?;
                let writers =
                    rayon::ThreadPoolBuilder::new().num_threads(WRITER_THREAD_COUNT).build()?;
                Self::Directory { directory, verifier, writers, paths: HashMap::new() }
            }
            (_, Some(path)) => Self::Bundle(BundleWriter::create(path, chain.id())?),
            _ => bail!(UsageError("either --receipts or --receipt-file is required".into())),
        })
    }

    /// Each of `results` has the index of its trade.
    pub fn save_receipts(&mut self, results: &[(usize, &ResultHandle)]) -> Result<()> {
        match self {
            Self::Directory { directory, verifier, writers, paths } => {
                let entries = results.par_iter().map(|&(index, result)| {
                    Ok((index, verifier.save_in_directory(directory, &result.create_receipt())?))
                });
                paths.extend(writers.install(|| entries.collect::<Result<Vec<_>>>())?);
                Ok(())
            }
            Self::Bundle(writer) => writer.append_results(results.iter().map(|entry| entry.1)),
        }
    }

    /// Returns the file with the saved receipt of the trade with `index`.
    pub fn get_path(&self, index: usize) -> &Path {
        match self {
            Self::Directory { paths, .. } => &paths[&index],
            Self::Bundle(writer) => writer.path(),
        }
    }
}
