//! The three files from which a starting node learns its epoch.

use std::path::Path;
use std::sync::Arc;

use hinterland_storage::{Watermark, load_epochs};
use hinterland_trust::TrustFile;
use hinterland_types::{Chain, EpochProof};

use crate::{NodeConfig, NodeError};

/// Returns `chain` in the latest epoch of the data directory, the watermark and the restores of the
/// trust file. Where they contradict each other, the later restore prevails.
pub(crate) fn load_known_epochs(config: &NodeConfig, chain: &Chain) -> Result<Chain, NodeError> {
    let chain = load_epochs(&config.data_directory, chain)?;
    let watermark_path = config.get_watermark_path();
    let chain =
        import_epochs(&chain, &Watermark::load(&watermark_path)?.0.proofs, &watermark_path)?;
    let trust_path = config.get_trust_path();
    let trusted = TrustFile::new(&trust_path).read(&chain).map_err(Box::new)?.chain;
    // Clients may add later changes of the nodes to the file, of which a node learns from its peers.
    let Some(restore) = trusted.iter_restores().next_back() else { return Ok(chain) };
    import_epochs(&chain, &trusted.list_epoch_proofs(restore.next_epoch), &trust_path)
}

fn import_epochs(
    chain: &Chain,
    proofs: &[Arc<EpochProof>],
    path: &Path,
) -> Result<Chain, NodeError> {
    chain
        .import_epochs(proofs)
        .map_err(|cause| NodeError::EpochProofs { path: path.into(), cause: cause.into() })
}
