//! Follows the pending change, and signs for as long as this node could work after it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hinterland_api::{Api, NodeHandle};
use hinterland_api_types::NodeReadiness;
use hinterland_consensus::Event;
use hinterland_network::check_node_address;
use hinterland_types::{
    Chain, EpochRegistry, Height, NodeChange, NodeId, NodeKeys, NodePublicKeys, PendingChange,
    ReadinessSignature, Role, SigningKey,
};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::handle::SharedHandle;
use crate::inbox::Inbox;
use crate::key_rotation::KeyFiles;
use crate::releases::{ReleaseDirectory, StagedCheck};
use crate::watermark::EpochWatermark;

/// The interval between the checks doubles, so that a change whose nodes are prepared activates at once.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(2);

type Pending = Option<Arc<PendingChange>>;

/// Passes each new pending change to the protocol and to `sender`.
pub(crate) async fn follow_pending_change(
    api: Api,
    registry: EpochRegistry,
    inbox: Inbox,
    sender: watch::Sender<Pending>,
) {
    let mut height = Height(0);
    loop {
        let view = api.wait_for_height(height).await;
        height = view.block().height.next();
        let pending = view.find_pending_change(&registry.get_chain()).cloned();
        if pending != *sender.borrow() {
            tracing::info!(
                is_pending = pending.is_some(),
                "the pending change is new or has ended"
            );
            inbox.push_event(Event::ChangePending(pending.clone()));
            sender.send_replace(pending);
        }
    }
}

pub(crate) struct ReadinessSigner {
    pub api: Api,
    pub registry: EpochRegistry,
    pub handle: Arc<SharedHandle>,
    pub inbox: Inbox,
    /// The keys with which the node started.
    pub keys: NodeKeys,
    pub key_files: KeyFiles,
    pub watermark: Arc<EpochWatermark>,
    pub releases: ReleaseDirectory,
}

/// The expensive checks that have passed for the pending change.
#[derive(Default)]
struct PassedChecks {
    reached_nodes: BTreeSet<NodeId>,
    staged: StagedCheck,
}

impl ReadinessSigner {
    pub async fn run_checks(self, mut changes: watch::Receiver<Pending>) {
        let (mut interval, mut passed) = (MIN_CHECK_INTERVAL, PassedChecks::default());
        loop {
            let pending_change = changes.borrow_and_update().clone();
            let previous = self.handle.get_readiness();
            if previous.pending_change != pending_change {
                let unready_reason =
                    pending_change.is_some().then(|| "its checks have not ended".into());
                let pending_change = pending_change.clone();
                self.handle.set_readiness(NodeReadiness {
                    pending_change,
                    unready_reason,
                    ..previous
                });
            }
            let mut unready_reason = None;
            if let Some(pending) = &pending_change {
                unready_reason = self.sign_readiness(&pending.change, &mut passed).await.err();
            }
            let releases = self.releases.clone();
            let staged_releases = spawn_blocking(move || releases.list_releases()).await;
            let staged_releases = staged_releases.unwrap_or_default();
            self.handle.set_readiness(NodeReadiness {
                staged_releases,
                pending_change,
                unready_reason,
            });
            match timeout(interval, changes.changed()).await {
                Ok(Ok(())) => (interval, passed) = (MIN_CHECK_INTERVAL, PassedChecks::default()),
                Ok(Err(_)) => return,
                Err(_) => interval = MAX_CHECK_INTERVAL.min(2 * interval),
            }
        }
    }

    /// Returns why the node is not ready, unless it is.
    async fn sign_readiness(
        &self,
        change: &NodeChange,
        passed: &mut PassedChecks,
    ) -> Result<(), String> {
        let (chain, node) = (self.registry.get_chain(), self.key_files.node);
        let next_keys =
            change.find_next_keys(&chain, node).ok_or("the next epoch does not list it")?;
        let network_key = self.check_files(next_keys.clone()).await?;
        if let Some(release) = change.release {
            passed.staged.check_binary(&self.releases, release).await?;
        }
        check_addresses(&chain, change, node, &mut passed.reached_nodes).await?;

        let view = self.api.wait_for_height(Height(0)).await;
        let (block, change_digest) = (view.block(), change.compute_digest());
        let signature =
            ReadinessSignature::sign(&chain, &network_key, change_digest, node, block.slot);
        let next_slot = chain.get_slot_at(self.handle.read_time()).max(block.slot).next();
        if !signature.is_current(&chain, view.directory().settings(), next_slot) {
            return Err(format!("it has no recent final block, and is at height {}", block.height));
        }
        self.inbox.push_event(Event::Ready { change_digest, signature });
        Ok(())
    }

    /// Returns the `network_key` of `next_keys`, if the node has them and would use them.
    async fn check_files(&self, next_keys: NodePublicKeys) -> Result<SigningKey, String> {
        let (loaded_keys, key_files) = (self.keys.clone(), self.key_files.clone());
        let watermark = self.watermark.clone();
        let check = spawn_blocking(move || {
            let mut all_keys = [loaded_keys].into_iter().chain(key_files.read_all_keys());
            let keys = all_keys.find(|keys| keys.matches(&next_keys));
            let keys = keys.ok_or("neither key_file nor its .next file holds its next keys")?;
            watermark.check_next_epoch().map(|()| keys.network_key)
        });
        check.await.map_err(|error| error.to_string())?
    }
}

/// Checks that the nodes with a new address listen there. A producer checks all, and any other `node` those
/// that it will dial.
async fn check_addresses(
    chain: &Arc<Chain>,
    change: &NodeChange,
    node: NodeId,
    reached_nodes: &mut BTreeSet<NodeId>,
) -> Result<(), String> {
    let mut queries = JoinSet::new();
    for update in &change.updates {
        let (peer, address, chain) = (update.node, update.address.clone(), chain.clone());
        if (peer < node || (peer > node && node.role == Role::Producer))
            && chain.get_node(peer).is_none_or(|member| member.address != address)
            && !change.absent_nodes.contains(&peer)
            && !reached_nodes.contains(&peer)
        {
            queries.spawn(async move {
                let result = check_node_address(&chain, peer, &address).await;
                result
                    .map(|()| peer)
                    .map_err(|error| format!("it cannot reach {peer} at {address}: {error}"))
            });
        }
    }
    let results = queries.join_all().await;
    reached_nodes.extend(results.iter().flatten());
    results.into_iter().filter_map(Result::err).min().map_or(Ok(()), Err)
}
