//! Loads the two files that a client needs.

use std::path::Path;
use std::sync::Arc;

use hinterland_trust::{attach_trust_file, read_trust_state};
use hinterland_types::{Chain, SigningKey, parse_json_file};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::LoadError;

/// Reads a genesis file and validates it in full. The chain has its default trust file and the epochs
/// in that file, so it refuses the receipts that a known restore has abandoned.
pub fn load_chain(genesis_file: impl AsRef<Path>) -> Result<Chain, LoadError> {
    let path = genesis_file.as_ref();
    let chain = Chain::new(read_json(path, "a genesis file")?)
        .map_err(|source| LoadError::InvalidGenesis { path: path.into(), source: source.into() })?;
    let state = read_trust_state(&Arc::new(attach_trust_file(chain, path)))?;
    Ok(Arc::unwrap_or_clone(state.chain))
}

/// Reads the `.secret.json` file of a participant, an auditor or an operator.
pub fn load_signing_key(key_file: impl AsRef<Path>) -> Result<SigningKey, LoadError> {
    #[derive(Deserialize)]
    struct KeyFile {
        signing_key: SigningKey,
    }
    read_json(key_file.as_ref(), "a member's .secret.json file")
        .map(|file: KeyFile| file.signing_key)
}

fn read_json<T: DeserializeOwned>(path: &Path, expected: &'static str) -> Result<T, LoadError> {
    let bytes =
        std::fs::read(path).map_err(|source| LoadError::Io { path: path.into(), source })?;
    parse_json_file(&bytes).map_err(|source| LoadError::Malformed {
        path: path.into(),
        expected,
        source,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loads_a_secret_key_and_names_a_file_of_another_kind() {
        let directory = tempfile::tempdir().unwrap();
        let key = SigningKey::generate();
        let path = directory.path().join("a.json");
        assert!(matches!(load_signing_key(&path), Err(LoadError::Io { .. })));
        std::fs::write(&path, serde_json::json!({"signing_key": key}).to_string()).unwrap();
        assert_eq!(load_signing_key(&path).unwrap().public_key(), key.public_key());
        assert!(
            load_chain(&path).unwrap_err().to_string().contains("a.json is not a genesis file")
        );
    }

    #[test]
    fn error_does_not_quote_a_file_that_is_only_a_secret_key() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a.json");
        let secret = "5e".repeat(32);
        std::fs::write(&path, format!(" \"{secret}\"\n")).unwrap();
        let error = format!("{:?}", load_signing_key(&path).err().unwrap());
        assert!(error.contains("Malformed") && !error.contains(&secret), "{error}");
    }
}
