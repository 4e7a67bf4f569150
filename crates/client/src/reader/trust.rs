//! Refuses a chain that verifiably lacks the trusted block, or a block that this reader has verified.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hinterland_api_types::ErrorCode;
use hinterland_client_core::quorum::Quorum;
use hinterland_trust::{Contradiction, TrustError, TrustState, TrustedBlock};
use hinterland_types::{BlockHeader, EpochProof, Height, NodeId, ProofError, Role};
use tokio::time::{Instant, timeout};

use super::ChainReader;
use crate::failover::{Answer, query_nodes};
use crate::transport::NodeError;

/// This many nodes, or f + 1 if that is fewer, are asked for the trusted block. One that was not
/// rolled back with the others may still have it.
const MAX_WITNESS_COUNT: usize = 3;
const LINK_RETRY_INTERVAL: Duration = Duration::from_secs(2);

impl ChainReader {
    /// Returns why this reader refuses the chain. It then fails every read.
    pub fn find_contradiction(&self) -> Option<Contradiction> {
        *self.0.trust.contradiction.borrow()
    }

    /// Compares the latest block of one node with the trust file, for at most `max_duration`.
    /// Verified reads do that by themselves.
    pub async fn check_latest_block(&self, max_duration: Duration) -> Result<(), Contradiction> {
        let query = |node| self.fetch_latest_header(node);
        let first_index = self.get_preferred_index();
        drop(self.query_roles(&[Role::Validator], first_index, max_duration, query).await);
        self.find_contradiction().map_or(Ok(()), Err)
    }

    /// Fails unless the trust file, if there is one, can be written. It may block for a sync.
    pub(crate) fn verify_trust_file(&self) -> Result<(), TrustError> {
        self.0.trust.store.verify_writable()
    }

    /// Fails while the writes of the trust file do.
    pub(crate) fn check_trust_writes(&self) -> Result<(), TrustError> {
        self.0.trust.store.check_latest_write()
    }

    pub(crate) fn get_trusted_height(&self) -> Height {
        self.0.trust.store.get_block().map_or(Height(0), |block| block.height)
    }

    /// Keeps the trusted block current for a caller that makes no reads, until the chain is refused.
    pub(crate) async fn maintain_trust(&self) {
        while self.find_contradiction().is_none() {
            let _ = timeout(LINK_RETRY_INTERVAL, self.wait_for_contradiction()).await;
            self.link_latest_block().await;
        }
    }

    async fn wait_for_contradiction(&self) {
        drop(self.0.trust.contradiction.subscribe().wait_for(Option::is_some).await);
    }

    /// Returns the answer of `query`, unless the chain is refused before or because of it.
    pub(super) async fn query_trusted_chain<T>(
        &self,
        query: impl Future<Output = Answer<T>>,
    ) -> Answer<T> {
        let linked_query = async {
            let answer = query.await;
            if answer.1.is_ok() {
                Box::pin(self.link_latest_block()).await;
            }
            answer
        };
        let (node, result) = tokio::select! {
            biased;
            () = self.wait_for_contradiction() => (NodeId::new(Role::Validator, 0), Err(NodeError::Timeout)),
            answer = linked_query => answer,
        };
        let suspected_restore = self.0.trust.lock_observations().suspected_restore;
        match (self.find_contradiction(), suspected_restore, result) {
            (Some(contradiction), ..) => (node, Err(contradiction.into())),
            (
                _,
                Some(restore),
                Err(
                    error @ (NodeError::Transport(_)
                    | NodeError::Timeout
                    | NodeError::UnknownHeight(_)),
                ),
            ) => (
                node,
                Err(NodeError::Transport(format!("{error}. According to one node, {restore}"))),
            ),
            (.., result) => (node, result),
        }
    }

    /// Records a header whose finality has been verified.
    pub(super) fn record_trusted_header(&self, header: &BlockHeader) {
        let (trust, block) = (&self.0.trust, TrustedBlock::from(header));
        let recorded = trust.store.record_chain(&self.chain());
        match recorded.and_then(|()| trust.store.record_block(block, header)) {
            Ok(()) => {
                let latest = &mut trust.lock_observations().latest_block;
                *latest = latest.filter(|latest| latest.height > block.height).or(Some(block));
            }
            Err(contradiction) => drop(trust.refuse_chain(contradiction)),
        }
    }

    /// Verifies `proof`, which the endpoint `base_url` has served, and registers its epoch.
    pub(crate) fn add_trusted_epoch(
        &self,
        proof: &Arc<EpochProof>,
        base_url: &str,
    ) -> Result<(), NodeError> {
        let trust = &self.0.trust;
        let next = self.chain().with_epoch(proof);
        let next =
            Arc::new(next.inspect_err(|error| self.record_refused_proof(proof, error, base_url))?);
        let latest_block = trust.lock_observations().latest_block;
        let check_own_block = |block| TrustState::new(next.clone()).check_block(block);
        let recorded = trust.store.record_chain(&next);
        let checked = recorded.and_then(|()| latest_block.map_or(Ok(()), check_own_block));
        checked.map_err(|contradiction| trust.refuse_chain(contradiction))?;
        self.epochs().advance_to(next);
        Ok(())
    }

    /// A restore of an ended epoch stops this reader only once f + 1 of its validators serve it.
    pub(crate) fn record_refused_proof(
        &self,
        proof: &EpochProof,
        error: &ProofError,
        base_url: &str,
    ) {
        let chain = self.chain();
        let restore = proof.as_restore().filter(|r| r.next_epoch > chain.get_restore_epoch());
        let Some(restore) = restore else { return };
        let contradiction =
            Contradiction::UnimportedRestore { start_height: restore.start_block.height };
        let has_url = |&node: &NodeId| {
            self.transport().find_base_url(node).is_some_and(|url| url == base_url)
        };
        let mut observations = self.0.trust.lock_observations();
        observations.restored_validators.extend(chain.iter_node_ids(Role::Validator).find(has_url));
        observations.restored_validators.retain(|&node| chain.get_node(node).is_some());
        if matches!(error, ProofError::UnimportedRestore { .. }) {
            observations.suspected_restore = Some(contradiction);
        }
        if observations.restored_validators.len() > chain.fault_threshold() {
            self.0.trust.refuse_chain(contradiction);
        }
    }

    /// Makes this reader's latest block the trusted one, once nodes that have it have shown the trusted
    /// block or have pruned it. Another block at that height makes this reader refuse the chain.
    async fn link_latest_block(&self) {
        let trust = &self.0.trust;
        let find_gap = || {
            let (trusted, latest) =
                (trust.store.get_block()?, trust.lock_observations().latest_block?);
            (trusted.height < latest.height && self.find_contradiction().is_none())
                .then_some((trusted, latest))
        };
        if find_gap().is_none() {
            return;
        }
        let mut failed_at = trust.store.linking.lock().await;
        // Another process may have verified a block of another branch since the trusted one.
        trust.store.refresh_state();
        let latest_block = trust.lock_observations().latest_block;
        if let Some(Err(contradiction)) = latest_block.map(|block| trust.store.check_block(block)) {
            trust.refuse_chain(contradiction);
        }
        let may_retry = failed_at.is_none_or(|instant| instant.elapsed() > LINK_RETRY_INTERVAL);
        let Some((trusted, latest)) = find_gap().filter(|_| may_retry) else { return };
        if !self.query_witnesses(trusted, latest).await {
            *failed_at = Some(Instant::now());
        } else if self.find_contradiction().is_none() {
            trust.store.link_block(trusted, latest);
        }
    }

    /// Returns whether enough nodes with the height of `latest` have answered for that of `trusted`.
    async fn query_witnesses(&self, trusted: TrustedBlock, latest: TrustedBlock) -> bool {
        let chain = self.chain();
        let nodes = self.list_nodes(
            &[Role::Validator, Role::Archive, Role::Producer],
            self.get_preferred_index(),
        );
        let required_count = MAX_WITNESS_COUNT.min(chain.fault_threshold() + 1).min(nodes.len());
        let path = &format!("/v1/blocks/{}?min_height={}", trusted.height, latest.height);
        // Whether each node that has answered has a block at that height.
        let answers = Mutex::new(BTreeMap::new());
        let lock_answers = || answers.lock().expect("no holder of the answers panics");
        let query = async |node| {
            let result = match self.transport().get_json(node, path, None).await {
                Ok(response) => Ok(self.verify_block(&response, trusted.height)?),
                Err(NodeError::Refused(refusal))
                    if matches!(
                        refusal.code,
                        ErrorCode::Pruned | ErrorCode::StorageUnavailable
                    ) =>
                {
                    Err(NodeError::Refused(refusal))
                }
                Err(error) => return Err(error),
            };
            let mut answers = lock_answers();
            answers.insert(node, result.is_ok());
            let mut archives = nodes.iter().filter(|node| node.role == Role::Archive);
            let is_complete = answers.len() >= required_count
                && (answers.values().any(|&has_block| has_block)
                    || archives.all(|node| answers.contains_key(node)));
            match is_complete || self.find_contradiction().is_some() {
                true => Ok(()),
                false => result.and(Err(NodeError::from_transport("further nodes must answer"))),
            }
        };
        drop(
            query_nodes(
                &nodes,
                Quorum::with_honest_validator(&chain),
                self.get_status_timeout(),
                query,
            )
            .await,
        );
        lock_answers().len() >= required_count
    }
}

#[cfg(test)]
mod tests;
