//! Connects the data directory of an archive to its objects at a start.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use hinterland_objects::ObjectClient;
use hinterland_storage::{
    ObjectHistory, check_log_formats, load_epochs, store_epochs, sync_parent,
};
use hinterland_types::Chain;

use crate::{NodeConfig, NodeError};

/// The subdirectory of the data directory that is the default object store.
pub(crate) const DEFAULT_STORE_NAME: &str = "objects";

/// Returns `None` unless the node is an archive. It modifies nothing if the data directory is of another
/// node, chain or release.
pub(crate) fn create_object_client(
    config: &NodeConfig,
    chain: &Arc<Chain>,
) -> Result<Option<ObjectClient>, NodeError> {
    if !config.is_archive() {
        return Ok(None);
    }
    check_log_formats(&config.data_directory, chain.id(), config.node)?;
    config.get_state_directory().inspect_checkpoints(chain)?;
    let store = config.history.object_store.clone().unwrap_or_default();
    let path = config.data_directory.join(DEFAULT_STORE_NAME);
    if store.is_default_location() {
        let result = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        let result = result.and_then(|()| sync_parent(&path));
        result.map_err(|cause| NodeError::File { path: path.clone(), cause })?;
    }
    Ok(Some(ObjectClient::new(&store, &path, &config.node.to_string())?))
}

/// Stores the epoch proofs of `objects` if those reach a later epoch than `chain`. Returns whether they do.
pub(crate) fn import_epochs(
    config: &NodeConfig,
    objects: &ObjectHistory,
    chain: &Chain,
) -> Result<bool, NodeError> {
    let proofs = objects.read_unknown_epochs(chain)?;
    let create_error = |cause| NodeError::EpochProofs {
        path: objects.get_client().describe_location().into(),
        cause: Box::new(cause),
    };
    if chain.import_epochs(&proofs).map_err(create_error)?.epoch() <= chain.epoch() {
        return Ok(false);
    }
    let stored = load_epochs(&config.data_directory, &chain.to_genesis())?;
    store_epochs(&config.data_directory, &stored.import_epochs(&proofs).map_err(create_error)?)?;
    Ok(true)
}
