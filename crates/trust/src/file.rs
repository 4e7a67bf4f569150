//! The format, the lock and the location of a trust file.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_types::{
    Chain, ChainId, EpochProof, ProofError, parse_json_file, resolve_symbolic_links,
};
use serde::{Deserialize, Serialize};

use crate::deferred::{DeferredStates, remove_files};
use crate::lock::FileLock;
use crate::{Contradiction, TrustState, TrustedBlock};

/// The name of the trust file in a devnet's directory.
pub const DEVNET_TRUST_FILE: &str = "trust.json";
/// The environment variable whose value `off` turns the default trust file off.
pub const TRUST_FILE_VARIABLE: &str = "HINTERLAND_TRUST_FILE";
const FORMAT_VERSION: u32 = 1;
/// A paused process may hold the lock, so a writer then defers its state.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);

#[derive(Debug, thiserror::Error)]
pub enum TrustError {
    #[error("cannot {action} the trust file {}: {error}", path.display())]
    Io { action: &'static str, path: PathBuf, error: io::Error },
    #[error(
        "the trust file {} is invalid: {reason}. Replace it with a backup, or delete it and run \
         `hinterland trust import` with the operators' trust file, if they have published one",
        path.display()
    )]
    Invalid { path: PathBuf, reason: String },
    #[error(
        "{cause}. Nothing is submitted without that file, because a fork could settle a trade twice. Set \
         XDG_STATE_HOME to a writable directory that outlasts the program, or accept that risk with \
         {TRUST_FILE_VARIABLE}=off"
    )]
    Unwritable { cause: String },
    #[error("cannot read the epoch_proofs of {}: {reason}", path.display())]
    InvalidCertificate { path: PathBuf, reason: String },
    #[error("the trust file {} is unchanged: {contradiction}", path.display())]
    Contradiction { path: PathBuf, contradiction: Contradiction },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Content {
    format_version: u32,
    chain_id: ChainId,
    epoch_proofs: Vec<Arc<EpochProof>>,
    latest_block: Option<TrustedBlock>,
}

/// Returns the path of the trust file for `genesis_file`: in its devnet's directory, or else in the
/// user's state directory. Returns `None` if [`TRUST_FILE_VARIABLE`] turns the file off.
pub fn find_trust_file(genesis_file: &Path, chain_id: ChainId) -> Option<PathBuf> {
    if std::env::var_os(TRUST_FILE_VARIABLE).is_some_and(|value| value == "off") {
        return None;
    }
    let genesis_file = std::path::absolute(genesis_file).unwrap_or_else(|_| genesis_file.into());
    if genesis_file.with_file_name("devnet.json").exists() {
        return Some(genesis_file.with_file_name(DEVNET_TRUST_FILE));
    }
    let state_home = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let state_home = state_home.filter(|path| path.is_absolute());
    let state_home = state_home
        .unwrap_or_else(|| std::env::home_dir().unwrap_or("/".into()).join(".local/state"));
    Some(state_home.join(format!("hinterland/trust/{chain_id}.json")))
}

/// Returns `chain`, which was read from `genesis_file`, with its default trust file.
pub fn attach_trust_file(chain: Chain, genesis_file: &Path) -> Chain {
    match find_trust_file(genesis_file, chain.id()) {
        Some(path) => chain.with_trust_file(path),
        None => chain,
    }
}

/// Reads the trust file of `chain`, and merges it with the epochs of `chain`.
pub fn read_trust_state(chain: &Arc<Chain>) -> Result<TrustState, TrustError> {
    let own = TrustState::new(chain.clone());
    let Some(file) = chain.trust_file().map(TrustFile::new) else { return Ok(own) };
    file.read(chain)?.merge(&own).map_err(|contradiction| file.create_error(contradiction))
}

/// Returns `chain` in the epoch to which the `epoch_proofs` of the JSON file at `path` lead from
/// genesis. A trust file, a receipt and a response of `GET /v1/epochs` have that field.
pub fn read_certificate(path: &Path, chain: &Chain) -> Result<Chain, TrustError> {
    #[derive(Deserialize)]
    struct Proofs {
        chain_id: Option<ChainId>,
        epoch_proofs: Vec<Arc<EpochProof>>,
    }
    let read_chain = || -> Result<Chain, Box<dyn std::error::Error>> {
        let Proofs { chain_id, epoch_proofs } = parse_json_file(&fs::read(path)?)?;
        ProofError::check_field("chain_id", chain_id.unwrap_or(chain.id()), chain.id())?;
        Ok(chain.to_genesis().with_epochs(&epoch_proofs)?)
    };
    read_chain().map_err(|error| TrustError::InvalidCertificate {
        path: path.into(),
        reason: error.to_string(),
    })
}

/// The result of [`TrustFile::import`].
#[derive(Debug)]
pub struct Import {
    pub previous: TrustState,
    pub state: TrustState,
    /// A copy of the previous file, if the import has replaced its block or its epochs.
    pub backup: Option<PathBuf>,
}

/// Writers hold a lock on `PATH.lock` and replace the file by a rename, so readers need no lock. If
/// the path is a symbolic link, both apply to its target. A writer that does not get the lock leaves its
/// state in `PATH.deferred`, which counts as part of the file.
#[derive(Debug, Clone)]
pub struct TrustFile {
    path: PathBuf,
}

impl TrustFile {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the file's state, whose proofs are verified unless `chain` has them. A missing file
    /// has the state of genesis.
    pub fn read(&self, chain: &Chain) -> Result<TrustState, TrustError> {
        Ok(self.read_with_deferred(chain)?.0)
    }

    /// Returns the paths of the deferred states. The content of a path never changes.
    pub fn list_deferred_paths(&self) -> Vec<PathBuf> {
        DeferredStates::new(&self.path).list_paths()
    }

    /// Also returns the paths of the deferred states that the result covers.
    fn read_with_deferred(&self, chain: &Chain) -> Result<(TrustState, Vec<PathBuf>), TrustError> {
        // A writer removes a deferred state only after it has stored its successor.
        let deferred = DeferredStates::new(&self.path).read_files();
        let deferred = deferred.map_err(|error| self.create_io_error("read", error))?;
        let mut state = self.read_main_file(chain)?;
        for (path, bytes) in &deferred {
            let other = decode_state(bytes, chain).map_err(|error| TrustError::Invalid {
                path: path.clone(),
                reason: error.to_string(),
            })?;
            // An import may have abandoned that state.
            state = state.merge(&other).unwrap_or(state);
        }
        Ok((state, deferred.into_iter().map(|(path, _)| path).collect()))
    }

    fn read_main_file(&self, chain: &Chain) -> Result<TrustState, TrustError> {
        if !self.path.exists() {
            return Ok(TrustState::new(Arc::new(chain.to_genesis())));
        }
        let bytes = fs::read(&self.path).map_err(|error| self.create_io_error("read", error))?;
        decode_state(&bytes, chain).map_err(|error| TrustError::Invalid {
            path: self.path.clone(),
            reason: error.to_string(),
        })
    }

    /// [`TrustFile::merge`] requires the directory, so that a late write cannot recreate a deleted one.
    pub fn create_directory(&self) -> Result<(), TrustError> {
        let result =
            DirBuilder::new().recursive(true).mode(0o700).create(self.path.with_file_name(""));
        result.map_err(|error| self.create_io_error("create the directory of", error))
    }

    /// Adds the epochs of `state` to the file, and returns the file's new state. The block of `state`
    /// replaces a lower one only if `is_ancestor` holds for that, because the two may be of different branches.
    pub fn merge(
        &self,
        state: &TrustState,
        is_ancestor: impl FnOnce(TrustedBlock) -> bool,
    ) -> Result<TrustState, TrustError> {
        // A deferred state shows that the holder has exceeded the timeout already.
        let is_holder_late = !self.list_deferred_paths().is_empty();
        let lock = self.try_lock(if is_holder_late { Duration::ZERO } else { LOCK_TIMEOUT })?;
        let (previous, deferred_paths) = self.read_with_deferred(&state.chain)?;
        let mut merged = previous.merge(state).map_err(|error| self.create_error(error))?;
        if previous.latest_block.is_some_and(|block| !is_ancestor(block)) {
            merged.latest_block = previous.latest_block;
        }
        match lock {
            Some(_) => self.replace_state(&previous, &merged, &deferred_paths)?,
            None => DeferredStates::new(&self.path)
                .replace_files(&deferred_paths, &merged)
                .map_err(|error| self.create_io_error("write", error))?,
        }
        Ok(merged)
    }

    /// Writes the file's own state again, which shows whether a later state could be written. It does
    /// not wait for another writer.
    pub fn rewrite(&self, chain: &Chain) -> Result<(), TrustError> {
        let lock = self.try_lock(Duration::ZERO)?;
        let state = self.read(chain)?;
        let result = match lock {
            Some(_) => write_state(&self.path, &state),
            None => DeferredStates::new(&self.path).probe_directory(&state),
        };
        result.map_err(|error| self.create_io_error("write", error))
    }

    /// Applies [`TrustState::import`] to the file.
    pub fn import(&self, chain: &Chain) -> Result<Import, TrustError> {
        self.create_directory()?;
        let _lock = self.acquire_lock()?;
        let (previous, deferred_paths) = self.read_with_deferred(chain)?;
        let state = previous.import(&Arc::new(chain.clone()));
        let state = state.map_err(|error| self.create_error(error))?;
        let is_replaced = previous.check_chain(&state.chain).is_err()
            || previous.latest_block.is_some_and(|block| Some(block) != state.latest_block);
        let extension = format!("before-{}", state.chain.epoch());
        let backup = is_replaced.then(|| self.path.with_added_extension(extension));
        if let Some(backup) = &backup {
            write_state(backup, &previous).map_err(|error| self.create_io_error("copy", error))?;
        }
        self.replace_state(&previous, &state, &deferred_paths)?;
        Ok(Import { previous, state, backup })
    }

    fn replace_state(
        &self,
        previous: &TrustState,
        state: &TrustState,
        deferred_paths: &[PathBuf],
    ) -> Result<(), TrustError> {
        let get_version = |state: &TrustState| (state.chain.epoch(), state.latest_block);
        if get_version(previous) == get_version(state)
            && self.path.exists()
            && deferred_paths.is_empty()
        {
            return Ok(());
        }
        write_state(&self.path, state).map_err(|error| self.create_io_error("write", error))?;
        remove_files(deferred_paths);
        Ok(())
    }

    /// Returns once no other process writes the file, or fails after `LOCK_TIMEOUT`.
    pub fn wait_for_writers(&self) -> Result<(), TrustError> {
        self.acquire_lock().map(drop)
    }

    fn acquire_lock(&self) -> Result<FileLock, TrustError> {
        let create_error = || self.create_io_error("lock", TryLockError::WouldBlock.into());
        self.try_lock(LOCK_TIMEOUT)?.ok_or_else(create_error)
    }

    /// Returns `None` if another writer holds the lock throughout `timeout`.
    fn try_lock(&self, timeout: Duration) -> Result<Option<FileLock>, TrustError> {
        let acquire = || {
            let (path, deadline) = (resolve_symbolic_links(&self.path), Instant::now() + timeout);
            loop {
                match FileLock::try_acquire(&path)? {
                    None if Instant::now() < deadline => std::thread::sleep(LOCK_RETRY_DELAY),
                    lock => return Ok(lock),
                }
            }
        };
        acquire().map_err(|error| self.create_io_error("lock", error))
    }

    fn create_io_error(&self, action: &'static str, error: io::Error) -> TrustError {
        TrustError::Io { action, path: self.path.clone(), error }
    }

    fn create_error(&self, contradiction: Contradiction) -> TrustError {
        TrustError::Contradiction { path: self.path.clone(), contradiction }
    }
}

fn decode_state(bytes: &[u8], chain: &Chain) -> Result<TrustState, Box<dyn std::error::Error>> {
    let Content { format_version, chain_id, epoch_proofs, latest_block } = parse_json_file(bytes)?;
    ProofError::check_field("format_version", format_version, FORMAT_VERSION)?;
    ProofError::check_field("chain_id", chain_id, chain.id())?;
    let known_proofs = chain.list_epoch_proofs(chain.epoch());
    let known_count = known_proofs.iter().zip(&epoch_proofs).take_while(|(a, b)| a == b).count();
    let known_chain = chain.iter_epochs().nth(known_count).expect("each proof starts an epoch");
    let chain = Arc::new(known_chain.with_epochs(&epoch_proofs[known_count..])?);
    Ok(TrustState { chain, latest_block })
}

/// Returns the content of a trust file.
pub fn encode_state(TrustState { chain, latest_block }: &TrustState) -> String {
    let content = Content {
        format_version: FORMAT_VERSION,
        chain_id: chain.id(),
        epoch_proofs: chain.list_epoch_proofs(chain.epoch()),
        latest_block: *latest_block,
    };
    serde_json::to_string(&content).expect("the content is JSON") + "\n"
}

pub(crate) fn write_state(path: &Path, state: &TrustState) -> io::Result<()> {
    let path = &resolve_symbolic_links(path);
    let temporary_path = path.with_added_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(encode_state(state).as_bytes())?;
    file.sync_all()?;
    fs::rename(&temporary_path, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
