//! Finds the saved receipts of corrections that a restore has abandoned.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hinterland_types::{Outcome, Receipt, Trade, parse_json_file};

use crate::{NAME_HASH_LENGTH, ReceiptVerifier, format_file_stem, is_of_other_branch};

/// The files of a directory, by the hash of the identity in their names.
pub struct SavedReceipts(HashMap<String, Vec<PathBuf>>);

fn find_name_hash(file_name: &str) -> Option<&str> {
    file_name.split('.').next()?.rsplit('_').find(|part| part.len() == NAME_HASH_LENGTH)
}

impl ReceiptVerifier {
    pub fn list_saved_receipts(&self, directory: &Path) -> Result<SavedReceipts> {
        let mut paths = HashMap::<_, Vec<_>>::new();
        let entries = fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        for entry in entries.with_context(|| format!("cannot list {}", directory.display()))? {
            if let Some(hash) = entry.file_name().to_str().and_then(find_name_hash) {
                paths.entry(hash.to_owned()).or_default().push(entry.path());
            }
        }
        Ok(SavedReceipts(paths))
    }

    /// Returns an abandoned receipt of the identity of `trade` that is a withdrawal or has other terms,
    /// unless another receipt shows that the member kept these terms.
    pub fn find_abandoned_correction<'a>(
        &self,
        saved: &'a SavedReceipts,
        trade: &Trade,
    ) -> Result<Option<(&'a Path, Receipt)>> {
        let stem = format_file_stem(&self.get_chain(), trade);
        let mut correction = None;
        for path in find_name_hash(&stem).and_then(|hash| saved.0.get(hash)).into_iter().flatten() {
            let bytes =
                fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            // A damaged file is written again with the result.
            let Ok(receipt) = parse_json_file::<Receipt>(&bytes) else { continue };
            if receipt.trade == *trade && receipt.result != Outcome::Withdrawn {
                return Ok(None);
            }
            if self.verify_json(&bytes).is_err_and(|error| is_of_other_branch(&error)) {
                correction = Some((path.as_path(), receipt));
            }
        }
        Ok(correction)
    }
}
