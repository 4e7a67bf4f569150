//! The encoding of a stored value with its format version and a checksum.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::append_encoding;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{IoContext, Result, StorageError};
use crate::files::ignore_data_loss;

const FORMAT_VERSION: u32 = 4;
/// Version 4 adds encodings of blocks and journal chunks, and decodes every value of version 3.
const OLDEST_FORMAT_VERSION: u32 = 3;

/// Encodes `value` between the format version and a checksum of both.
pub fn encode_envelope(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_envelope(&mut bytes, value);
    bytes
}

/// Appends the result of [`encode_envelope`] to `output`.
pub fn append_envelope(output: &mut Vec<u8>, value: &impl BorshSerialize) {
    let start = output.len();
    append_encoding(output, &(FORMAT_VERSION, value));
    output.extend(xxh3_64(&output[start..]).to_le_bytes());
}

/// Decodes the result of [`encode_envelope`], read from `path`. Returns `None` if it is damaged.
pub fn decode_envelope<T: BorshDeserialize>(bytes: &[u8], path: &Path) -> Result<Option<T>> {
    let content = bytes
        .split_last_chunk()
        .filter(|(content, checksum)| xxh3_64(content) == u64::from_le_bytes(**checksum))
        .and_then(|(content, _)| content.split_first_chunk());
    let Some((version, value)) = content else { return Ok(None) };
    let actual = u32::from_le_bytes(*version);
    let expected = FORMAT_VERSION;
    if !(OLDEST_FORMAT_VERSION..=expected).contains(&actual) {
        return Err(StorageError::UnsupportedVersion { path: path.into(), actual, expected });
    }
    Ok(borsh::from_slice(value).ok())
}

/// Returns the value in the file at `path`, or `None` if the file is absent or damaged.
pub fn read_envelope<T: BorshDeserialize>(path: &Path) -> Result<Option<T>> {
    let bytes = ignore_data_loss(fs::read(path)).context("read", path)?;
    decode_envelope(&bytes.unwrap_or_default(), path)
}

/// Fails if the file at `path` is an intact envelope of an unknown version. It reads the whole file
/// only if that starts with such a version.
pub fn check_envelope_version(path: &Path) -> Result<()> {
    let mut version = [0; size_of::<u32>()];
    let result = File::open(path).and_then(|mut file| file.read_exact(&mut version));
    ignore_data_loss(result).context("read", path)?;
    if !(OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&u32::from_le_bytes(version)) {
        read_envelope::<()>(path)?;
    }
    Ok(())
}
