//! Selects the files of the index that a start can use, and deletes the others.

use std::cmp::Reverse;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use hinterland_types::Height;

use super::page::IndexSalt;
use super::run::{Run, RunHeights};
use super::stored_filter::{get_filter_path, remove_unusable_filter};
use super::summary::SUMMARY_EXTENSION;
use crate::envelope::{check_envelope_version, encode_envelope, read_envelope};
use crate::error::Result;
use crate::files;
use crate::table::check_table_version;

const SALT_FILE_NAME: &str = "salt";

/// Fails if a file of the index has an unknown format version. It modifies nothing.
pub fn check_index_versions(directory: &Path) -> Result<()> {
    let names = if directory.is_dir() { files::list_file_names(directory)? } else { Vec::new() };
    let summaries = names.iter().filter(|name| name.ends_with(SUMMARY_EXTENSION));
    for path in summaries.map(|name| directory.join(name)).chain([get_filter_path(directory)]) {
        check_table_version(&path)?;
    }
    check_envelope_version(&directory.join(SALT_FILE_NAME))
}

/// Replaces a lost salt with a new one, under which no existing run verifies.
pub fn load_salt(directory: &Path) -> Result<IndexSalt> {
    let path = directory.join(SALT_FILE_NAME);
    if let Some(salt) = read_envelope(&path)? {
        return Ok(salt);
    }
    let salt = IndexSalt(rand::random());
    files::create_file_atomically(directory, &path, &encode_envelope(&salt))?;
    Ok(salt)
}

/// Opens intact runs that cover the heights from 1 without a gap, and deletes all other runs.
pub fn load_runs(
    directory: &Path,
    salt: IndexSalt,
    finalized_height: Height,
) -> Result<Vec<Arc<Run>>> {
    let (summary_names, mut names): (Vec<_>, Vec<_>) = files::list_file_names(directory)?
        .into_iter()
        .partition(|name| name.ends_with(SUMMARY_EXTENSION));
    names.retain(|name| name.ends_with(".run") || name.ends_with(".tmp"));
    // The output of a merge sorts before any of its inputs that a crash left behind.
    names.sort_by_key(|name| RunHeights::parse_file_name(name).map(|h| (h.first, Reverse(h.last))));
    let mut runs = Vec::new();
    let mut next_height = Height(1);
    for name in names {
        let heights = RunHeights::parse_file_name(&name)
            .filter(|heights| heights.first == next_height && heights.last <= finalized_height);
        match heights.map(|heights| Run::open(directory, salt, heights)) {
            Some(Ok(run)) => {
                next_height = run.heights.last.next();
                runs.push(Arc::new(run));
                continue;
            }
            Some(Err(error)) if !error.is_damage() => return Err(error),
            Some(Err(error)) => tracing::warn!(%error, "discarding a run of the trade index"),
            None => {}
        }
        files::remove_file(&directory.join(name))?;
    }
    for path in summary_names.iter().map(|name| directory.join(name)) {
        if !path.with_extension("run").exists() {
            fs::remove_file(path).ok();
        }
    }
    remove_unusable_filter(directory, salt, Height(next_height.0 - 1))?;
    Ok(runs)
}
