//! Follows the chain from epoch to epoch, which changes the keys that verify and the nodes to ask.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_api_types::{EpochsResponse, MAX_EPOCH_PROOFS_PER_RESPONSE};
use hinterland_types::{Chain, Epoch, EpochRegistry, NodeId};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout_at};

use crate::ChainReader;
use crate::failover::MAX_CONCURRENT_REQUESTS;
use crate::transport::{NodeError, Payload};

const DISCOVERY_INTERVAL: Duration = Duration::from_secs(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the other nodes get to show a restore that abandons the epochs of the first answer.
const COMPARISON_TIMEOUT: Duration = Duration::from_millis(500);

/// The verified epochs that one endpoint has served.
struct FetchedEpochs {
    base_url: String,
    chain: Chain,
    /// Why the endpoint's later epochs are missing from `chain`, if they are.
    result: Result<(), NodeError>,
}

impl ChainReader {
    /// Asks the endpoint of every node of every known epoch for later epochs, and then those of the
    /// later epochs, for at most `max_duration`. Reads follow epochs by themselves.
    pub async fn refresh_epochs(&self, max_duration: Duration) {
        let deadline = Instant::now() + max_duration.min(Duration::from_hours(24));
        let mut known_urls = BTreeSet::new();
        let mut unasked = Vec::new();
        let mut listed_epoch = None;
        let verified = EpochRegistry::new(self.chain());
        let mut requests = FuturesUnordered::new();
        // A node that has missed a restore serves epochs that would exclude that restore for ever.
        let mut best: Option<FetchedEpochs> = None;
        let mut wake_at = deadline;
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
                requests.push(self.fetch_later_epochs(url, &verified));
            }
            match timeout_at(wake_at, requests.next()).await {
                // A restore numbers its epoch above those that it abandons.
                Ok(Some(fetched)) => {
                    if fetched.chain.epoch()
                        > best.as_ref().map_or(epoch, |best| best.chain.epoch())
                    {
                        wake_at = wake_at.min(Instant::now() + COMPARISON_TIMEOUT);
                        best = Some(fetched);
                    }
                }
                Ok(None) | Err(_) => {
                    let Some(best) = best.take() else { return };
                    let _ = self.register_epochs(best);
                    wake_at = deadline;
                }
            }
        }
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
        self.fetch_epochs_up_to(node, Epoch(0)).await
    }

    /// Like [`Self::fetch_epochs`], but adds none unless they reach `min_epoch`.
    pub(crate) async fn fetch_epochs_up_to(
        &self,
        node: NodeId,
        min_epoch: Epoch,
    ) -> Result<(), NodeError> {
        let fetched = self
            .fetch_later_epochs(
                self.transport().get_base_url(node)?,
                &EpochRegistry::new(self.chain()),
            )
            .await;
        if fetched.chain.epoch() < min_epoch {
            fetched.result
        } else {
            self.register_epochs(fetched)
        }
    }

    /// `verified` has the latest epochs of the concurrent requests, whose proofs are not verified again.
    async fn fetch_later_epochs(
        &self,
        base_url: String,
        verified: &EpochRegistry,
    ) -> FetchedEpochs {
        let mut chain = Arc::unwrap_or_clone(self.chain());
        let fetch_pages = async {
            loop {
                let first_epoch = chain.epoch();
                let url = format!("{base_url}/v1/epochs?first_epoch={first_epoch}");
                let body = self.transport().send_to_url(&url, false, None, Payload::None).await?;
                let EpochsResponse { epoch, epoch_proofs, .. } =
                    self.transport().decode_json(body).await?;
                for proof in epoch_proofs.iter().take(MAX_EPOCH_PROOFS_PER_RESPONSE) {
                    let get_start = |chain: &Chain| (chain.epoch(), chain.start_block());
                    let known = verified.get_chain();
                    let mut pairs = known.iter_epochs().zip(known.iter_epochs().skip(1));
                    let known_pair = pairs.find(|(ended, next)| {
                        get_start(ended) == get_start(&chain) && next.start_proof() == Some(proof)
                    });
                    let next =
                        known_pair.map_or_else(|| chain.with_epoch(proof), |(_, next)| Ok(next));
                    chain = next
                        .inspect_err(|error| self.record_refused_proof(proof, error, &base_url))?;
                }
                verified.advance_to(chain.clone().into());
                if chain.epoch() == first_epoch || chain.epoch() >= epoch {
                    return Ok(());
                }
            }
        };
        let result = fetch_pages.await;
        FetchedEpochs { base_url, chain, result }
    }

    fn register_epochs(
        &self,
        FetchedEpochs { base_url, chain, result }: FetchedEpochs,
    ) -> Result<(), NodeError> {
        for proof in chain.list_epoch_proofs(chain.epoch()) {
            self.add_trusted_epoch(&proof, &base_url)?;
        }
        result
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
