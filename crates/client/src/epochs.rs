//! Follows the chain from epoch to epoch, which changes the keys that verify and the nodes to ask.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_api_types::{EpochsResponse, MAX_EPOCH_PROOFS_PER_RESPONSE};
use hinterland_types::{Epoch, NodeId};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::ChainReader;
use crate::failover::MAX_CONCURRENT_REQUESTS;
use crate::transport::{NodeError, Payload};

const DISCOVERY_INTERVAL: Duration = Duration::from_secs(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl ChainReader {
    /// Asks the endpoint of every node of every known epoch for later epochs, and then those of the
    /// later epochs, for at most `max_duration`. Reads follow epochs by themselves.
    pub async fn refresh_epochs(&self, max_duration: Duration) {
        let search = async {
            let mut known_urls = BTreeSet::new();
            let mut unasked = Vec::new();
            let mut listed_epoch = None;
            let mut requests = FuturesUnordered::new();
            loop {
                let epoch = self.chain().epoch();
                if listed_epoch.replace(epoch) != Some(epoch) {
                    let urls = self.transport().list_known_urls().into_iter();
                    unasked.extend(urls.filter(|url| known_urls.insert(url.clone())));
                    unasked.shuffle(&mut rand::rng());
                }
                while requests.len() < MAX_CONCURRENT_REQUESTS
                    && let Some(url) = unasked.pop()
                {
                    requests.push(self.fetch_epochs_from_url(url));
                }
                if requests.next().await.is_none() {
                    return;
                }
            }
        };
        let _ = timeout(max_duration, search).await;
    }

    /// Waits, without a timeout, until a verified proof has ended `epoch`.
    pub async fn wait_for_epoch_end(&self, epoch: Epoch) {
        let poll_nodes = async {
            let mut interval = MIN_POLL_INTERVAL;
            loop {
                // A node that does not answer delays no later round.
                tokio::join!(self.refresh_epochs(8 * interval), sleep(interval));
                interval = DISCOVERY_INTERVAL.min(interval * 5 / 4);
            }
        };
        let wait_for_proof = async {
            while self.chain().epoch() <= epoch {
                sleep(MIN_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = poll_nodes => {}
            () = wait_for_proof => {}
        }
    }

    /// Refreshes the epochs after every node has failed, and pauses if there is no later one.
    pub(crate) async fn discover_epochs(&self) {
        let epoch = self.chain().epoch();
        self.refresh_epochs(self.get_status_timeout()).await;
        if self.chain().epoch() == epoch {
            sleep(DISCOVERY_INTERVAL).await;
        }
    }

    /// Verifies and adds the epochs that `node` knows beyond the latest known one.
    pub(crate) async fn fetch_epochs(&self, node: NodeId) -> Result<(), NodeError> {
        self.fetch_epochs_from_url(self.transport().get_base_url(node)?).await
    }

    async fn fetch_epochs_from_url(&self, base_url: String) -> Result<(), NodeError> {
        loop {
            let first_epoch = self.chain().epoch();
            let url = format!("{base_url}/v1/epochs?first_epoch={first_epoch}");
            let body = self.transport().send_to_url(&url, false, None, Payload::None).await?;
            let EpochsResponse { epoch, epoch_proofs, .. } =
                self.transport().decode_json(body).await?;
            for proof in epoch_proofs.iter().take(MAX_EPOCH_PROOFS_PER_RESPONSE) {
                self.add_trusted_epoch(proof, &base_url)?;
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

#[cfg(test)]
mod tests;
