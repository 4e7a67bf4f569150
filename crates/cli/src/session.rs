//! Blocking reads from a chain's nodes, as one member.

use std::collections::HashSet;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use hinterland_api_types::ErrorCode;
use hinterland_client::{
    ChainReader, Credentials, Download, HistorySources, ReadError, ReadErrorKind,
};
use hinterland_types::{Chain, Height, Name, NodeId};
use tokio::runtime::Runtime;

use crate::commands::UsageError;
use crate::identity::{ConnectionArgs, Identity, IdentityArgs};

#[derive(clap::Args)]
pub struct SessionArgs {
    #[command(flatten)]
    identity: IdentityArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
    /// Reads at or above this height even if the current height is unknown, as in a stall
    #[arg(long, value_name = "HEIGHT")]
    min_height: Option<u64>,
}

pub struct Session {
    pub chain: Arc<Chain>,
    pub name: Name,
    pub reader: ChainReader,
    pub runtime: Runtime,
    pub timeout: Duration,
    /// A download that continues from a later height has a new path, which shows progress.
    download_paths: Mutex<HashSet<String>>,
    /// Whether the connection of a download has failed. A decoder may hide the type of that error.
    was_interrupted: AtomicBool,
}

impl SessionArgs {
    /// Fails unless the verified height and the directory are current, or at `--min-height`.
    pub fn open(&self) -> Result<Session> {
        let session = self.connect()?;
        if self.min_height.is_some() || !session.reader.has_min_height() {
            session.runtime.block_on(session.reader.refresh_directory()).map_err(
                |error| match self.min_height {
                    Some(_) => anyhow!(error),
                    None => anyhow!("{error}. With --min-height, older state is accepted"),
                },
            )?;
        }
        Ok(session)
    }

    /// Succeeds in a stall too, so the verified height and the directory may be old.
    pub fn connect(&self) -> Result<Session> {
        let Identity { chain, name, key } = self.identity.load()?;
        let options = self.connection.create_options(&chain)?;
        let timeout = self.connection.timeout(&chain);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let credentials = Credentials::Key { name, key };
        let reader =
            runtime.block_on(ChainReader::connect(chain.clone(), credentials, &options))?;
        if let Some(min_height) = self.min_height {
            reader.set_min_height(Height(min_height));
        }
        Ok(Session {
            chain,
            name,
            reader,
            runtime,
            timeout,
            download_paths: Mutex::default(),
            was_interrupted: AtomicBool::new(false),
        })
    }
}

impl Session {
    /// Returns `None` for an auditor or an operator, which may read every participant's data.
    pub fn find_admission_height(&self) -> Option<Height> {
        let directory = self.reader.get_directory();
        directory.find_participant(self.name).map(|entry| entry.admission_height)
    }

    pub fn require_auditor(&self) -> Result<()> {
        if self.find_admission_height().is_some() {
            bail!(UsageError(format!("--as {} is not an auditor or an operator", self.name)));
        }
        Ok(())
    }

    /// Returns the participant that `--participant` names, or else the member itself.
    pub fn select_participant(&self, participant: Option<Name>) -> Result<Name> {
        if participant.is_none() && self.find_admission_height().is_none() {
            let name = self.name;
            bail!(UsageError(format!("--as {name} has no account, so --participant is required")));
        }
        Ok(participant.unwrap_or(self.name))
    }

    fn lock_download_paths(&self) -> MutexGuard<'_, HashSet<String>> {
        self.download_paths.lock().expect("no holder of download_paths panics")
    }

    pub fn download(&self, node: NodeId, path: &str) -> Result<impl BufRead> {
        self.lock_download_paths().insert(path.to_owned());
        let request = self.reader.start_download(node, path, self.timeout);
        let download = self.runtime.block_on(request)?;
        Ok(BufReader::new(BodyReader { session: self, download, chunk: Cursor::default() }))
    }

    /// Lets [`Session::try_nodes`] return to the current node although its attempt fails.
    pub fn record_interruption(&self) {
        self.was_interrupted.store(true, Ordering::Relaxed);
    }

    /// Calls `attempt` with one responsive node after another until it succeeds. A local I/O error ends the
    /// search, because another node would not cure it. Unavailable nodes are tried again until the timeout passes without progress.
    pub fn try_nodes<T>(&self, mut attempt: impl FnMut(NodeId) -> Result<T>) -> Result<T> {
        let is_local = |error: &io::Error| error.raw_os_error().is_some();
        let mut sources = HistorySources::new(&self.reader, self.timeout);
        let mut warnings = HashSet::new();
        while let Some(node) = self.runtime.block_on(sources.select_node()) {
            let path_count = self.lock_download_paths().len();
            let error = match attempt(node) {
                Err(error) if !error.downcast_ref().is_some_and(is_local) => error,
                result => return result,
            };
            if self.lock_download_paths().len() > path_count {
                sources.record_progress();
            }
            let may_recover = self.was_interrupted.swap(false, Ordering::Relaxed)
                || error.downcast_ref().is_some_and(is_unavailable);
            if !may_recover {
                sources.exclude_node(node);
            }
            let warning = format!("warning: {node}: {error:#}");
            if warnings.insert(warning.clone()) {
                eprintln!("{warning}");
            }
        }
        bail!("none of the {} nodes gave a verified answer", self.reader.list_history_nodes().len())
    }
}

fn is_unavailable(error: &ReadError) -> bool {
    error.kind == ReadErrorKind::Unavailable
}

/// Lets `--follow` continue after `error`, unless every retry would be refused too.
pub fn warn_unless_refused(error: ReadError) -> Result<()> {
    match error.kind {
        ReadErrorKind::Refused(ErrorCode::Unauthenticated) => {
            bail!("the nodes refuse the key, as they do once it is rotated: {error}")
        }
        ReadErrorKind::Refused(_) | ReadErrorKind::Contradiction => bail!(error),
        _ => eprintln!("warning: {error}"),
    }
    Ok(())
}

struct BodyReader<'a> {
    session: &'a Session,
    download: Download,
    chunk: Cursor<Vec<u8>>,
}

impl Read for BodyReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.fill_buf()?.is_empty() {
            let chunk = self.session.runtime.block_on(self.download.read_chunk());
            if chunk.as_ref().is_err_and(is_unavailable) {
                self.session.record_interruption();
            }
            let Some(chunk) = chunk.map_err(io::Error::other)? else { return Ok(0) };
            self.chunk = Cursor::new(chunk.into());
        }
        self.chunk.read(buffer)
    }
}
