//! Sends one read to the nodes in order of preference, and follows the epochs that they reveal.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use hinterland_client_core::limits::JsonResponse;
use hinterland_client_core::quorum::Quorum;
use hinterland_types::{Height, NodeId, Role};
use rand::seq::SliceRandom;
use tokio::sync::Notify;

use super::{ChainReader, Credentials};
use crate::ReadError;
use crate::failover::{Answer, get_error_kind, query_nodes};
use crate::transport::NodeError;

/// A reader that lags by at most this many blocks uses the validators, which outnumber the other nodes.
const MAX_RECENT_BLOCK_COUNT: u64 = 8;
const READ_ROLES: [Role; 3] = [Role::Validator, Role::Archive, Role::Producer];
/// Only archives and producers index old blocks by member.
pub(super) const HISTORY_ROLES: [Role; 3] = [Role::Archive, Role::Producer, Role::Validator];

impl ChainReader {
    pub(crate) async fn read_json<R: JsonResponse, T>(
        &self,
        path: &str,
        verify: impl Fn(R, Height) -> Result<T, NodeError>,
    ) -> Result<T, ReadError> {
        let min_height = self.select_min_height().await?;
        convert_answer(path, self.query_json_from(min_height, path, verify).await)
    }

    /// Applies `verify` to each node's response and `min_height`.
    pub(crate) async fn query_json_from<R: JsonResponse, T>(
        &self,
        min_height: Height,
        path: &str,
        verify: impl Fn(R, Height) -> Result<T, NodeError>,
    ) -> Answer<T> {
        let separator = if path.contains('?') { '&' } else { '?' };
        let path = &format!("{path}{separator}min_height={min_height}");
        let verify = &verify;
        let query = |node| async move {
            let token = if R::IS_PUBLIC { None } else { self.create_token() };
            let response = self.transport().get_json(node, path, token.as_ref());
            verify(response.await?, min_height)
        };
        self.query_read_nodes(query).await
    }

    pub(super) async fn query_read_nodes<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        self.query_with_token(&READ_ROLES, query).await
    }

    /// Like [`Self::query_read_nodes`], for consecutive blocks that start `lag` blocks ago.
    pub(super) async fn query_block_sources<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        lag: u64,
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        // If the only archive always came first, it could limit the rate with short answers.
        let mut history_roles = HISTORY_ROLES;
        history_roles[..2].shuffle(&mut rand::rng());
        let roles = if lag > MAX_RECENT_BLOCK_COUNT { &history_roles } else { &READ_ROLES };
        self.query_with_token(roles, query).await
    }

    /// The nodes refuse the expiry of a token if the client's clock is wrong, so this then learns the
    /// chain's time and repeats `query`, which signs another.
    async fn query_with_token<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        roles: &[Role],
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        let has_wrong_expiry = |(_, result): &Answer<T>| {
            matches!(self.credentials(), Credentials::Key { .. })
                && result.as_ref().is_err_and(NodeError::is_caused_by_expiry)
        };
        let answer = self.query_from_preferred(roles, &query).await;
        if !has_wrong_expiry(&answer) {
            return answer;
        }
        drop(answer);
        // The second query reports any failure.
        let _ = self.synchronize_height().await;
        match self.query_from_preferred(roles, &query).await {
            answer if !has_wrong_expiry(&answer) => answer,
            // A retry succeeds once a quorum tells the time.
            (node, result) => (node, result.map_err(NodeError::from_transport)),
        }
    }

    pub(super) async fn query_preferred_nodes<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        self.query_from_preferred(&READ_ROLES, query).await
    }

    async fn query_from_preferred<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        roles: &[Role],
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        let first_index = self.get_preferred_index();
        let answer = self.query_roles(roles, first_index, self.read_timeout(), query).await;
        self.0.preferred_index.store(answer.0.index.into(), Ordering::Relaxed);
        answer
    }

    pub(super) fn get_preferred_index(&self) -> usize {
        self.0.preferred_index.load(Ordering::Relaxed)
    }

    /// Lists the nodes role by role, each starting at `first_index`. The rest are in random order,
    /// because nodes with adjacent indexes share a host or a region, and so fail together.
    pub(crate) fn list_nodes(&self, roles: &[Role], first_index: usize) -> Vec<NodeId> {
        let mut nodes = self.transport().list_nodes(roles, first_index);
        for role_nodes in nodes.chunk_by_mut(|a, b| a.role == b.role) {
            role_nodes[1..].shuffle(&mut rand::rng());
        }
        nodes
    }

    /// Asks the nodes of `roles` until one gives an answer of the trusted chain.
    pub(crate) async fn query_roles<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        roles: &[Role],
        first_index: usize,
        total_timeout: Duration,
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        self.query_trusted_chain(self.query_latest_epoch(roles, first_index, total_timeout, query))
            .await
    }

    /// Starts again with the new nodes whenever an answer reveals a later epoch. After a failed
    /// round, all known endpoints are asked for one.
    async fn query_latest_epoch<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        roles: &[Role],
        first_index: usize,
        total_timeout: Duration,
        query: impl Fn(NodeId) -> F,
    ) -> Answer<T> {
        loop {
            let chain = self.chain();
            let epoch_change = Notify::new();
            let nodes = self.list_nodes(roles, first_index);
            let failed_round = Notify::new();
            let request_count = AtomicUsize::new(0);
            let discover_epoch = async {
                while self.chain().epoch() == chain.epoch() {
                    failed_round.notified().await;
                    self.discover_epochs().await;
                }
            };
            let query_node = async |node| {
                if request_count.fetch_add(1, Ordering::Relaxed) >= nodes.len() {
                    failed_round.notify_one();
                }
                let result = query(node).await;
                if let Err(error) = &result {
                    self.follow_epochs(node, error).await;
                    if self.chain().epoch() > chain.epoch() {
                        epoch_change.notify_one();
                    }
                }
                result
            };
            let quorum = Quorum::with_honest_validator(&chain);
            let answer = tokio::select! {
                biased;
                () = epoch_change.notified() => continue,
                () = discover_epoch => continue,
                answer = query_nodes(&nodes, quorum, total_timeout, query_node) => answer,
            };
            if answer.1.is_ok() || self.chain().epoch() == chain.epoch() {
                return answer;
            }
        }
    }
}

pub(crate) fn check_min_height(height: Height, min_height: Height) -> Result<(), NodeError> {
    if height < min_height {
        return Err(NodeError::Malformed(format!(
            "height {height} is below min_height {min_height}"
        )));
    }
    Ok(())
}

pub(crate) fn convert_answer<T>(path: &str, (node, result): Answer<T>) -> Result<T, ReadError> {
    result.map_err(|error| ReadError {
        path: path.to_owned(),
        node,
        kind: get_error_kind(&error),
        reason: error.to_string(),
    })
}
