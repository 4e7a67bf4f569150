//! Follows the chain from epoch to epoch, which changes the keys that verify and the nodes to ask.

use std::time::Duration;

use futures_util::future::join_all;
use hinterland_api_types::{EpochsResponse, MAX_EPOCH_PROOFS_PER_RESPONSE};
use hinterland_types::{NodeId, Role};
use tokio::time::timeout;

use crate::ChainReader;
use crate::transport::NodeError;

const MAX_ASKED_NODE_COUNT: usize = 16;

impl ChainReader {
    /// Asks several known nodes for later epochs, for at most
    /// `max_duration`. Reads follow epochs by themselves.
    pub async fn refresh_epochs(&self, max_duration: Duration) {
        let nodes =
            self.transport().list_nodes(&[Role::Producer, Role::Leader, Role::Validator], 0);
        let requests = nodes.into_iter().take(MAX_ASKED_NODE_COUNT).map(|n| self.fetch_epochs(n));
        let _ = timeout(max_duration, join_all(requests)).await;
    }

    /// Verifies and adds the epochs that `node` knows beyond the latest known one.
    pub(crate) async fn fetch_epochs(&self, node: NodeId) -> Result<(), NodeError> {
        loop {
            let first_epoch = self.chain().epoch();
            let path = format!("/v1/epochs?first_epoch={first_epoch}");
            let EpochsResponse { epoch, epoch_proofs, .. } =
                self.transport().get_json(node, &path, None).await?;
            for proof in epoch_proofs.iter().take(MAX_EPOCH_PROOFS_PER_RESPONSE) {
                self.epochs().add_epoch(proof)?;
            }
            let latest_epoch = self.chain().epoch();
            if latest_epoch == first_epoch || latest_epoch >= epoch {
                return Ok(());
            }
        }
    }

    /// Fetches the epochs of `node` if a change can explain its `error`.
    pub(crate) async fn follow_epochs(&self, node: NodeId, error: &NodeError) {
        if error.may_follow_epoch_change()
            && let Err(error) = self.fetch_epochs(node).await
        {
            tracing::debug!(%node, %error, "cannot fetch epoch proofs");
        }
    }
}
