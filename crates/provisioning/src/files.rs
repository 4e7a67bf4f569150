//! Files, with errors that name the path.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use hinterland_node::parse_toml;
use hinterland_storage::sync_parent;
use hinterland_types::parse_json_file;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::output_file::OutputTarget;

pub const SECRET_MODE: u32 = 0o600;
pub const PUBLIC_MODE: u32 = 0o644;

pub fn read_file(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_json_file(&zeroize::Zeroizing::new(read_file(path)?))
        .with_context(|| format!("cannot parse {}", path.display()))
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let result = parse_toml(&read_file(path)?).map_err(anyhow::Error::msg);
    result.with_context(|| format!("cannot parse {}", path.display()))
}

pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

/// Creates `path` and its missing parents for their owner alone. An existing one keeps its mode.
pub fn create_private_directory(path: &Path) -> Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.with_context(|| format!("cannot create {}", path.display()))
}

/// Durably writes `value` to a new file with permissions `mode`. Fails if `path` exists.
pub fn create_json(path: &Path, value: &impl Serialize, mode: u32) -> Result<()> {
    create_file(path, &format_json(value)?, mode)
}

/// Durably writes `text` to a new file with permissions `mode`. Fails if `path` exists.
pub fn create_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .and_then(|()| sync_parent(path))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Writes `value` as [`OutputTarget::write`] does. The caller excludes other writers.
pub fn replace_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = format_json(value)?;
    OutputTarget::resolve(path)?.write(|writer| Ok(writer.write_all(text.as_bytes())?))
}

/// Opens a lock file, which is created if it is absent and must not be a symbolic link.
pub fn open_lock_file(path: &Path) -> Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).truncate(false);
    let file = options.mode(SECRET_MODE).custom_flags(nix::libc::O_NOFOLLOW).open(path);
    file.with_context(|| format!("cannot open {}", path.display()))
}

/// Waits for the exclusive lock on `path`, which lasts until the returned file is closed.
pub fn acquire_lock(path: &Path) -> Result<File> {
    let file = open_lock_file(path)?;
    file.lock().with_context(|| format!("cannot lock {}", path.display()))?;
    Ok(file)
}

/// Like [`acquire_lock`], for the directory of the file that `path` leads to. It leaves no lock file.
pub fn lock_parent(path: &Path) -> Result<File> {
    let target = path.canonicalize().unwrap_or_else(|_| path.to_owned());
    let directory = File::open(target.with_file_name("."));
    let locked = directory.and_then(|directory| directory.lock().map(|()| directory));
    locked.with_context(|| format!("cannot lock the directory of {}", path.display()))
}

fn format_json(value: &impl Serialize) -> Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}
