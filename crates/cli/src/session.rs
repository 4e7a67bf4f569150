//! Blocking reads from a chain's nodes, as one member.

use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use hinterland_client::{ChainReader, Credentials, Download};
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
}

pub struct Session {
    pub chain: Arc<Chain>,
    pub name: Name,
    pub reader: ChainReader,
    pub runtime: Runtime,
    pub timeout: Duration,
}

impl SessionArgs {
    pub fn open(&self) -> Result<Session> {
        let Identity { chain, name, key } = self.identity.load()?;
        let options = self.connection.create_options()?;
        let timeout = self.connection.timeout();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let credentials = Credentials::Key { name, key };
        let reader =
            runtime.block_on(ChainReader::connect(chain.clone(), credentials, &options))?;
        Ok(Session { chain, name, reader, runtime, timeout })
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

    pub fn download(&self, node: NodeId, path: &str) -> Result<impl BufRead> {
        let request = self.reader.start_download(node, path, self.timeout);
        let download = self.runtime.block_on(request)?;
        Ok(BufReader::new(BodyReader {
            runtime: &self.runtime,
            download,
            chunk: Cursor::default(),
        }))
    }

    /// Calls `attempt` with one responsive node after another until it succeeds. A local I/O error ends the
    /// search, because another node would not cure it.
    pub fn try_nodes<T>(&self, mut attempt: impl FnMut(NodeId) -> Result<T>) -> Result<T> {
        let is_local = |error: &io::Error| error.raw_os_error().is_some();
        let mut nodes = self.reader.list_history_nodes();
        let node_count = nodes.len();
        while let Some(node) = self.runtime.block_on(self.reader.find_responsive_node(&nodes)) {
            nodes.retain(|&other| other != node);
            match attempt(node) {
                Err(error) if !error.downcast_ref().is_some_and(is_local) => {
                    eprintln!("warning: {node}: {error:#}");
                }
                result => return result,
            }
        }
        bail!("none of the {node_count} nodes gave a verified answer")
    }
}

struct BodyReader<'a> {
    runtime: &'a Runtime,
    download: Download,
    chunk: Cursor<Vec<u8>>,
}

impl Read for BodyReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.fill_buf()?.is_empty() {
            let chunk = self.runtime.block_on(self.download.read_chunk());
            let Some(chunk) = chunk.map_err(io::Error::other)? else { return Ok(0) };
            self.chunk = Cursor::new(chunk.into());
        }
        self.chunk.read(buffer)
    }
}
