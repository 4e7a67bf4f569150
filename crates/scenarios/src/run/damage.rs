//! Damages the files of a data directory, as a faulty disk or a power loss would.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::{Rng, RngExt};

use crate::scenario::Damage;

/// The extensions of the log's segments, their summaries, the checkpoints, the journal and the
/// index's runs.
const EXTENSIONS: [&str; 5] = ["log", "summary", "checkpoint", "entries", "run"];
const FLIPS_PER_FILE: usize = 4;
const PAGE_BYTES: u64 = 4_096;

/// With `Damage::Random`, consecutive values of `case_index` select each type of file, or all
/// types, with each edit.
pub fn damage_disk(
    data_directory: &Path,
    damage: Damage,
    case_index: usize,
    rng: &mut impl Rng,
) -> Result<()> {
    let segments = list_files(data_directory, &["log"])?;
    let last_segment = segments.last().context("the data directory has no log segment")?;
    match damage {
        Damage::TornTail => append_torn_record(last_segment, rng),
        Damage::FlippedLog => {
            segments.iter().try_for_each(|path| edit_file(path, Edit::FlipBits, rng))
        }
        Damage::Random => {
            let type_index = case_index % (EXTENSIONS.len() + 1);
            let edit = Edit::ALL[case_index / (EXTENSIONS.len() + 1) % Edit::ALL.len()];
            let extensions = EXTENSIONS.get(type_index..=type_index).unwrap_or_default();
            let mut paths = list_files(data_directory, extensions)?;
            // Under a light load the index has no run yet.
            if paths.is_empty() {
                paths = list_files(data_directory, &EXTENSIONS)?;
            }
            paths.iter().try_for_each(|path| edit_file(path, edit, rng))
        }
    }
}

#[derive(Clone, Copy)]
enum Edit {
    FlipBits,
    ZeroPage,
    Truncate,
    Delete,
}

impl Edit {
    const ALL: [Self; 4] = [Self::FlipBits, Self::ZeroPage, Self::Truncate, Self::Delete];
}

fn open_file(path: &Path) -> Result<(File, u64)> {
    let file = File::options().read(true).write(true).open(path);
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    let length = file.metadata()?.len();
    ensure!(length > 0, "{} is empty", path.display());
    Ok((file, length))
}

fn edit_file(path: &Path, edit: Edit, rng: &mut impl Rng) -> Result<()> {
    let (file, length) = open_file(path)?;
    match edit {
        Edit::FlipBits => {
            for _ in 0..FLIPS_PER_FILE {
                let offset = rng.random_range(..length);
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ 1 << rng.random_range(..u8::BITS)], offset)?;
            }
        }
        Edit::ZeroPage => {
            let offset = rng.random_range(..length) / PAGE_BYTES * PAGE_BYTES;
            file.write_all_at(&vec![0; PAGE_BYTES.min(length - offset) as usize], offset)?;
        }
        Edit::Truncate => file.set_len(rng.random_range(..length))?,
        Edit::Delete => fs::remove_file(path)?,
    }
    Ok(())
}

/// Appends a page that was never written, and then a stale copy of the segment's end.
fn append_torn_record(path: &Path, rng: &mut impl Rng) -> Result<()> {
    let (file, length) = open_file(path)?;
    let mut bytes = vec![0; rng.random_range(1..=length) as usize];
    let source_offset = length - bytes.len() as u64;
    file.read_exact_at(&mut bytes, source_offset)?;
    Ok(file.write_all_at(&bytes, length + rng.random_range(..PAGE_BYTES))?)
}

/// Lists the files under `directory` that have one of `extensions`, sorted by path.
fn list_files(directory: &Path, extensions: &[&str]) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in directory.read_dir()? {
        let path = entry?.path();
        if path.is_dir() {
            paths.extend(list_files(&path, extensions)?);
        } else if extensions.iter().any(|extension| path.extension() == Some(extension.as_ref())) {
            paths.push(path);
        }
    }
    paths.sort();
    Ok(paths)
}
