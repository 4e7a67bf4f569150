//! The paths inside a devnet directory or a host directory. Keys, configuration and logs are
//! outside the data directories, so that a data directory can be deleted or replaced.

use std::ffi::OsString;
use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hinterland_types::NodeId;

use crate::files::create_directory;
use crate::key_files::KeyFiles;

#[derive(Debug, Clone)]
pub struct Layout {
    pub directory: PathBuf,
}

impl Layout {
    pub fn new(directory: &Path) -> Result<Self> {
        let canonical_directory = directory.canonicalize();
        let describe_failure = || format!("cannot open the directory {}", directory.display());
        Ok(Self { directory: canonical_directory.with_context(describe_failure)? })
    }

    pub fn create_subdirectories(&self, names: &[&str]) -> Result<()> {
        names.iter().try_for_each(|name| create_directory(&self.directory.join(name)))
    }

    pub fn descriptor_file(&self) -> PathBuf {
        self.directory.join("devnet.json")
    }

    /// The file whose lock serialises the operations that start or signal nodes.
    pub fn lock_file(&self) -> PathBuf {
        self.directory.join("devnet.lock")
    }

    pub fn genesis_file(&self) -> PathBuf {
        self.directory.join("genesis.json")
    }

    pub fn key_directory(&self) -> PathBuf {
        self.directory.join("keys")
    }

    pub fn get_key_files(&self, owner: impl Display) -> KeyFiles {
        KeyFiles::from_prefix(&self.key_directory().join(owner.to_string()))
    }

    pub fn config_directory(&self) -> PathBuf {
        self.directory.join("config")
    }

    pub fn get_config_file(&self, node: NodeId) -> PathBuf {
        self.config_directory().join(format!("{node}.toml"))
    }

    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("data/{node}"))
    }

    pub fn get_log_file(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("logs/{node}.log"))
    }

    pub fn get_pid_file(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("run/{node}.pid"))
    }
}

pub fn list_configured_nodes(layout: &Layout) -> Result<Vec<NodeId>> {
    let directory = layout.config_directory();
    let entries = directory.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("cannot list {}", directory.display()))?;
    let parse_name = |name: OsString| name.to_str()?.strip_suffix(".toml")?.parse().ok();
    let nodes: Vec<_> = entries.iter().filter_map(|entry| parse_name(entry.file_name())).collect();
    ensure!(!nodes.is_empty(), "{} has no NODE.toml file", directory.display());
    Ok(nodes)
}
