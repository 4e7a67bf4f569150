//! The text of a trade file.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, ensure};

const MAX_FILE_BYTES: u64 = 256 << 20;

pub struct TradeText {
    /// Every line ends with `\n`.
    pub(crate) text: String,
    /// The name of the encoding, if the file has bytes that are invalid in it.
    pub(crate) violated_encoding: Option<&'static str>,
}

pub fn read_trade_bytes(path: &Path) -> Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut bytes = Vec::with_capacity(file.metadata()?.len().min(MAX_FILE_BYTES) as usize);
    file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "the file exceeds {MAX_FILE_BYTES} bytes");
    Ok(bytes)
}

impl TradeText {
    /// Invalid bytes become U+FFFD, which matters only in a cell that is used.
    pub fn decode(bytes: &[u8]) -> Self {
        let (decoded, encoding, has_errors) = encoding_rs::UTF_8.decode(bytes);
        let mut text = String::with_capacity(decoded.len());
        let mut parts = decoded.split('\r');
        text.extend(parts.next());
        for part in parts {
            text.extend(["\n", part.strip_prefix('\n').unwrap_or(part)]);
        }
        Self { text, violated_encoding: has_errors.then(|| encoding.name()) }
    }
}
