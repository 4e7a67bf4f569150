//! The files of one gateway.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hinterland_provisioning::files::{
    SECRET_MODE, create_file, create_private_directory, open_lock_file, read_file,
};
use hinterland_storage::sync_parent;

use crate::sqlite_wal::{check_wal, truncate_wal};

const MIN_TOKEN_LENGTH: usize = 32;
pub const TABLES_FILE_NAME: &str = "ledger.sqlite";

#[derive(Clone)]
pub struct Tokens {
    pub trading: String,
    pub read_only: String,
}

/// Excludes other gateways until it is dropped.
pub struct DataDirectory {
    path: PathBuf,
    pub tokens: Tokens,
    _lock: File,
}

impl DataDirectory {
    pub fn open(path: &Path) -> Result<Self> {
        create_private_directory(path)?;
        sync_parent(path).with_context(|| format!("cannot create {}", path.display()))?;
        let lock = open_lock_file(&path.join("lock"))?;
        lock.try_lock().with_context(|| format!("another gateway uses {}", path.display()))?;
        check_wal(&path.join(TABLES_FILE_NAME))?;
        let tokens = Tokens {
            trading: load_token(&path.join("token"))?,
            read_only: load_token(&path.join("read-only-token"))?,
        };
        ensure!(tokens.trading != tokens.read_only, "token and read-only-token must differ");
        Ok(Self { path: path.into(), tokens, _lock: lock })
    }

    pub fn get_outbox_path(&self) -> PathBuf {
        self.path.join("outbox.sqlite")
    }
}

/// After a stop, each database is one file, which a copy can save or replace.
impl Drop for DataDirectory {
    fn drop(&mut self) {
        for path in [self.get_outbox_path(), self.path.join(TABLES_FILE_NAME)] {
            if path.exists()
                && let Err(error) = truncate_wal(&path)
            {
                tracing::warn!("the WAL of {} remains: {error:#}", path.display());
            }
        }
    }
}

/// Creates a random token if the file is absent.
fn load_token(path: &Path) -> Result<String> {
    if !path.exists() {
        create_file(path, &(hex::encode(rand::random::<[u8; 32]>()) + "\n"), SECRET_MODE)?;
    }
    let token = String::from_utf8_lossy(&read_file(path)?).trim().to_owned();
    ensure!(
        token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{} must hold at least {MIN_TOKEN_LENGTH} visible ASCII characters; delete it to get a new token",
        path.display()
    );
    Ok(token)
}
