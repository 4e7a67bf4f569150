//! Parses the JSON files that users name.

use serde::de::{DeserializeOwned, Error};

/// Refuses a file that is one string, such as a key or a token, which the parser's error would quote.
pub fn parse_json_file<T: DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<T> {
    // An editor may have saved the file with a byte order mark.
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    if bytes.trim_ascii_start().starts_with(b"\"") {
        return Err(Error::custom("the file holds a string, expected a JSON object"));
    }
    serde_json::from_slice(bytes)
}
