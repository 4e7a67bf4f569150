//! The configuration file, and the genesis and key files that it names.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hinterland_consensus::Fault;
use hinterland_history::Retention;
use hinterland_objects::ObjectStoreConfig;
use hinterland_storage::{DEFAULT_SEGMENT_LENGTH, StateDirectory};
use hinterland_types::{
    Chain, ChainId, Genesis, MIN_ARCHIVE_COUNT, NodeId, NodeKeys, Regions, Role, parse_json_file,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::key_rotation::KeyFiles;
use crate::releases::ReleaseDirectory;

/// The content of a node's TOML configuration file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub node: NodeId,
    pub genesis_file: PathBuf,
    /// Pins the content of `genesis_file`.
    pub chain_id: ChainId,
    /// The node's [`NodeKeys`] as JSON.
    pub key_file: PathBuf,
    /// The watermark, which records the latest epoch and vote outside `data_directory`. By default it is beside `key_file`.
    pub epoch_floor_file: Option<PathBuf>,
    /// Holds the restore certificates that the operator has installed. By default it is beside `genesis_file`.
    pub trust_file: Option<PathBuf>,
    /// Holds the staged binaries of releases. By default it is `releases` beside `genesis_file`.
    pub release_directory: Option<PathBuf>,
    pub data_directory: PathBuf,
    pub peer_listen_address: SocketAddr,
    pub api_listen_address: SocketAddr,
    /// Overrides a lower `network_delay_ms`, under which no transaction may become final.
    pub min_network_delay_ms: Option<u64>,
    /// Faulty behaviour for tests. It requires a development genesis.
    pub fault: Option<Fault>,
    /// Required unless `api_listen_address` is a loopback address.
    pub api_tls: Option<ApiTlsConfig>,
    #[serde(default)]
    pub history: HistoryConfig,
    /// The nodes of each region, from which the relay groups follow. Every node needs the same table.
    #[serde(default, skip_serializing_if = "Regions::is_empty")]
    pub regions: Regions,
}

/// How the node stores old blocks and catches up. No setting affects a block's roots.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryConfig {
    pub checkpoint_interval_blocks: NonZeroU32,
    /// The lag from which the node loads a snapshot. An archive does only if no peer has its next block.
    pub snapshot_threshold_blocks: u64,
    /// A block is pruned only when all of these hold it. By default they are those of the current epoch.
    pub archives: Option<Vec<NodeId>>,
    /// The number of latest blocks that are never pruned.
    pub retention_blocks: u64,
    /// The greatest length of a segment of the log, which is the unit of pruning.
    pub segment_bytes: u32,
    /// Where an archive keeps its history. By default that is `objects` in its data directory.
    pub object_store: Option<ObjectStoreConfig>,
}

impl HistoryConfig {
    /// Returns the defaults, with which `node` prunes what all archives of `chain` hold.
    pub fn with_all_archives(chain: &Chain, node: NodeId) -> Self {
        let archives = Vec::from_iter(chain.iter_node_ids(Role::Archive));
        let is_listed = node.role != Role::Archive && archives.len() >= MIN_ARCHIVE_COUNT;
        Self { archives: is_listed.then_some(archives), ..Self::default() }
    }
}

impl Default for HistoryConfig {
    fn default() -> Self {
        Self {
            checkpoint_interval_blocks: const { NonZeroU32::new(256).unwrap() },
            snapshot_threshold_blocks: 20_000,
            archives: None,
            retention_blocks: 172_800,
            segment_bytes: DEFAULT_SEGMENT_LENGTH,
            object_store: None,
        }
    }
}

/// The PEM files of the API's TLS listener.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiTlsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

impl NodeConfig {
    /// Reads a configuration file and resolves its relative paths against the file's directory.
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        let mut config: Self = parse_toml(read_text(path)?.as_bytes())
            .map_err(|cause| NodeError::MalformedConfig { path: path.into(), cause })?;
        let directory = path.parent().unwrap_or(Path::new(""));
        let mut paths =
            vec![&mut config.genesis_file, &mut config.key_file, &mut config.data_directory];
        paths.extend(&mut config.epoch_floor_file);
        paths.extend(&mut config.trust_file);
        paths.extend(&mut config.release_directory);
        paths.extend(config.history.object_store.iter_mut().flat_map(|s| s.iter_paths_mut()));
        if let Some(tls) = &mut config.api_tls {
            paths.extend([&mut tls.certificate_file, &mut tls.key_file]);
        }
        for path in paths {
            *path = directory.join(&path);
        }
        Ok(config)
    }

    /// Writes the configuration as TOML, with its paths unchanged.
    pub fn save(&self, path: &Path) -> Result<(), NodeError> {
        let text = toml::to_string(self).map_err(std::io::Error::other);
        text.and_then(|text| fs::write(path, text))
            .map_err(|cause| NodeError::File { path: path.into(), cause })
    }

    pub(crate) fn read_genesis(&self) -> Result<Genesis, NodeError> {
        read_json(&self.genesis_file)
    }

    /// Returns the chain in epoch 0, and the keys of `key_file`.
    pub(crate) fn load_chain_and_keys(&self) -> Result<(Chain, NodeKeys), NodeError> {
        let chain = Chain::from_validated(self.read_genesis()?, self.chain_id)?;
        let keys = self.validate(&chain)?;
        Ok((chain, keys))
    }

    pub fn get_trust_path(&self) -> PathBuf {
        self.trust_file.clone().unwrap_or_else(|| self.genesis_file.with_file_name("trust.json"))
    }

    pub fn get_release_directory(&self) -> ReleaseDirectory {
        let path = self.release_directory.clone();
        ReleaseDirectory(path.unwrap_or_else(|| self.genesis_file.with_file_name("releases")))
    }

    pub(crate) fn get_key_files(&self) -> KeyFiles {
        KeyFiles { node: self.node, key_file: self.key_file.clone() }
    }

    /// The default includes the start of `chain_id`, because another chain may use the same keys.
    pub fn get_watermark_path(&self) -> PathBuf {
        let extension = format!("{:.16}.epochs", self.chain_id.to_string());
        self.epoch_floor_file
            .clone()
            .unwrap_or_else(|| self.key_file.with_added_extension(extension))
    }

    pub(crate) fn is_archive(&self) -> bool {
        self.node.role == Role::Archive
    }

    /// Fewer than two `archives` keep every block only if they omit an archive of the genesis file.
    /// Earlier releases generated a list of those, however few they were.
    pub(crate) fn get_retention(&self, chain: &Chain) -> Retention {
        let is_selection = |archives: &BTreeSet<NodeId>| {
            archives.len() >= MIN_ARCHIVE_COUNT
                || chain.to_genesis().iter_node_ids(Role::Archive).any(|id| !archives.contains(&id))
        };
        let archives = match self.is_archive() {
            true => Some(BTreeSet::new()),
            false => self.history.archives.clone().map(BTreeSet::from_iter).filter(is_selection),
        };
        Retention { block_count: self.history.retention_blocks, archives }
    }

    /// Returns whether the node has objects outside its data directory.
    pub(crate) fn has_external_objects(&self) -> bool {
        self.history.object_store.as_ref().is_some_and(|store| !store.is_default_location())
    }

    /// Returns whether the objects take space from the file system of the data directory.
    pub fn has_objects_on_data_disk(&self) -> bool {
        let find_device = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.dev());
        let directory =
            self.history.object_store.as_ref().and_then(|store| store.directory.as_deref());
        let device = directory.and_then(find_device);
        !self.has_external_objects()
            || device.is_some() && device == find_device(&self.data_directory)
    }

    pub(crate) fn get_state_directory(&self) -> StateDirectory {
        StateDirectory {
            path: self.data_directory.join("state"),
            checkpoint_interval: self.history.checkpoint_interval_blocks,
        }
    }

    /// Checks the configuration against `chain` and returns the node's keys.
    pub(crate) fn validate(&self, chain: &Chain) -> Result<NodeKeys, NodeError> {
        let node = self.node;
        if chain.id() != self.chain_id {
            return Err(NodeError::WrongChainId { actual: chain.id(), expected: self.chain_id });
        }
        if self.api_tls.is_none() && !self.api_listen_address.ip().is_loopback() {
            return Err(NodeError::TlsRequired { address: self.api_listen_address });
        }
        let HistoryConfig { snapshot_threshold_blocks: threshold, retention_blocks, .. } =
            self.history;
        if !(1..=retention_blocks).contains(&threshold) {
            return Err(NodeError::WrongSnapshotThreshold { threshold, retention_blocks });
        }
        let archives = self.history.archives.as_deref().unwrap_or_default();
        if self.is_archive() && !archives.is_empty() {
            return Err(NodeError::ArchivePrunes { node });
        }
        if !self.is_archive() && self.history.object_store.is_some() {
            return Err(NodeError::UnusedObjectStore { node });
        }
        // An archive may be of a later epoch, of which the node learns from others.
        let is_unknown = |id: &&NodeId| id.role != Role::Archive;
        if let Some(&archive) = archives.iter().find(is_unknown) {
            return Err(NodeError::UnknownArchive { archive });
        }
        if let Some(fault) = self.fault {
            fault.check_node(chain, node)?;
        }
        let keys: NodeKeys = read_json(&self.key_file)?;
        // Keys that no node has may be those of a later epoch, of which the node learns from others.
        let network_key = keys.network_key.public_key();
        match chain.nodes().iter().find(|(_, owner)| owner.keys.network_key == network_key) {
            Some((id, _)) if id != node && chain.get_node(node).is_none() => {
                Err(NodeError::UnknownNode { node })
            }
            Some((id, _)) if id != node => {
                Err(NodeError::WrongKeys { key_file: self.key_file.clone(), node })
            }
            _ => Ok(keys),
        }
    }
}

fn read_text(path: &Path) -> Result<String, NodeError> {
    fs::read_to_string(path).map_err(|cause| NodeError::File { path: path.into(), cause })
}

/// The error gives the number of a line and not its text, because a secret file may be passed by mistake.
pub fn parse_toml<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    toml::from_slice(bytes).map_err(|mut error| {
        error.set_input(None);
        let message = error.to_string().trim_end().replace('\n', ", ");
        let Some(span) = error.span() else { return message };
        let line_number = bytes.iter().take(span.start).filter(|&&byte| byte == b'\n').count() + 1;
        format!("line {line_number}: {message}")
    })
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, NodeError> {
    parse_json_file(zeroize::Zeroizing::new(read_text(path)?).as_bytes())
        .map_err(|cause| NodeError::MalformedJson { path: path.into(), cause })
}
