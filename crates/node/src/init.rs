//! The one-time creation of a node's data directory.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use hinterland_storage::Store;
use hinterland_types::{Chain, Role, SafetyRecord};

use crate::watermark::{claim_watermark, remove_obsolete_watermark};
use crate::{NodeConfig, NodeError};

/// Validates the genesis file in full and calls [`init_node_with_chain`].
pub fn init_node(config: &NodeConfig) -> Result<(), NodeError> {
    init_node_with_chain(config, &Chain::new(config.read_genesis()?)?)
}

/// Creates the store and, for a validator, the safety record which states that it has never voted.
/// `chain` must come from [`Chain::new`].
///
/// Call it once per set of keys. A validator that has lost its data starts on an empty directory
/// instead, and recovers its safety record from the other validators.
pub fn init_node_with_chain(config: &NodeConfig, chain: &Chain) -> Result<(), NodeError> {
    let keys = config.validate(chain)?;
    let data_directory = config.data_directory.clone();
    match find_entry(&data_directory) {
        Ok(Some(entry)) => return Err(NodeError::AlreadyInitialised { data_directory, entry }),
        Err(cause) if cause.kind() != ErrorKind::NotFound => {
            return Err(NodeError::File { path: data_directory, cause });
        }
        _ => {}
    }
    claim_watermark(config)?;
    remove_obsolete_watermark(config, chain, &keys)?;
    let (mut store, _) = Store::open(&data_directory, chain.id(), config.node)?;
    if config.node.role == Role::Validator {
        store.append_safety_record(&SafetyRecord::for_genesis(chain))?;
    }
    Ok(store.sync()?)
}

/// Returns the name of an entry of `directory`, except the `lost+found` of a new file system.
fn find_entry(directory: &Path) -> io::Result<Option<PathBuf>> {
    for entry in directory.read_dir()? {
        let name = entry?.file_name();
        // Usually only root may list `lost+found`.
        let has_files =
            || directory.join(&name).read_dir().is_ok_and(|mut files| files.next().is_some());
        if name != "lost+found" || has_files() {
            return Ok(Some(name.into()));
        }
    }
    Ok(None)
}
