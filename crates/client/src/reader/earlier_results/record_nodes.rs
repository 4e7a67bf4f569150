//! Selects the nodes that keep the permanent record, and sends one request to two of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_api_types::ErrorCode;
use hinterland_types::MIN_ARCHIVE_COUNT;
use hinterland_types::{NodeId, Role};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::ChainReader;
use crate::failover::Answer;
use crate::transport::NodeError;

/// With two answers, one faulty node cannot hide a result.
const ANSWER_COUNT: usize = 2;
/// After this time without an answer, a further node is asked.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The least time for which the first answer waits for the second.
pub const GRACE_PERIOD: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

pub struct RecordNodes<'a> {
    reader: &'a ChainReader,
    first_index: usize,
    /// These are asked last.
    failed_nodes: BTreeSet<NodeId>,
    /// These have let a grace period pass, and get no other until they answer a probe.
    silent_nodes: BTreeSet<NodeId>,
    probes: JoinSet<NodeId>,
    /// These have not proven a claim within a grace period, and get no other.
    pub overdue_provers: BTreeSet<NodeId>,
    last_failure: Option<(NodeId, NodeError)>,
    /// Notified when a node answers `forbidden`, as after the revocation of an agent.
    pub refusal: Arc<Notify>,
}

impl<'a> RecordNodes<'a> {
    pub fn new(reader: &'a ChainReader) -> Self {
        let (failed_nodes, silent_nodes, overdue_provers) = Default::default();
        let first_index = rand::random::<u16>().into();
        Self {
            reader,
            first_index,
            failed_nodes,
            silent_nodes,
            probes: JoinSet::new(),
            overdue_provers,
            last_failure: None,
            refusal: Arc::default(),
        }
    }

    /// Asks each node at most once, and returns up to two answers.
    pub async fn collect_answers<T, F: Future<Output = Result<T, NodeError>>>(
        &mut self,
        mut deadline: Instant,
        query: impl Fn(NodeId) -> F,
    ) -> Vec<(NodeId, T)> {
        while let Some(Ok(node)) = self.probes.try_join_next() {
            self.silent_nodes.remove(&node);
        }
        let started_at = Instant::now();
        let mut unasked = self.list_nodes().into_iter();
        let (mut requests, mut running) = (FuturesUnordered::new(), BTreeSet::new());
        let mut answers = Vec::new();
        let mut start_count = ANSWER_COUNT;
        while answers.len() < ANSWER_COUNT && Instant::now() < deadline {
            for node in unasked.by_ref().take(start_count) {
                let request = query(node);
                requests.push(async move { (node, request.await) });
                running.insert(node);
            }
            if !answers.is_empty() && unasked.len() == 0 && running.is_subset(&self.silent_nodes) {
                break;
            }
            start_count = 1;
            let hedge_at = deadline.min(Instant::now() + HEDGE_DELAY.max(started_at.elapsed()));
            let Ok(next) = timeout_at(hedge_at, requests.next()).await else { continue };
            let Some((node, result)) = next else { break };
            running.remove(&node);
            match result {
                Ok(answer) => {
                    answers.push((node, answer));
                    self.failed_nodes.remove(&node);
                    self.silent_nodes.remove(&node);
                    deadline = Instant::now() + GRACE_PERIOD.max(2 * started_at.elapsed());
                    start_count = 0;
                }
                Err(error) => self.record_failure(node, error),
            }
        }
        self.failed_nodes.extend(&running);
        if Instant::now() >= deadline {
            for node in running.into_iter().filter(|&node| self.silent_nodes.insert(node)) {
                self.probes.spawn(wait_for_status(self.reader.clone(), node));
            }
        }
        answers
    }

    pub fn has_silent_node(&self) -> bool {
        !self.silent_nodes.is_empty()
    }

    pub fn record_failure(&mut self, node: NodeId, error: NodeError) {
        tracing::debug!(%node, %error, "a lookup of identities failed");
        if matches!(&error, NodeError::Refused(response) if response.code == ErrorCode::Forbidden) {
            self.refusal.notify_one();
        }
        self.failed_nodes.insert(node);
        self.last_failure = Some((node, error));
    }

    /// Returns the latest failure, or a timeout if no node has responded.
    pub fn take_failure<T>(&mut self) -> Answer<T> {
        let first_node =
            self.list_nodes().first().copied().unwrap_or(NodeId::new(Role::Archive, 0));
        let (node, error) = self.last_failure.take().unwrap_or((first_node, NodeError::Timeout));
        // No validator confirms the refusal of one of these nodes.
        (node, Err(NodeError::Unconfirmed(error.into())))
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        let has_archives = self.reader.chain().count_nodes(Role::Archive) >= MIN_ARCHIVE_COUNT;
        let roles: &[_] =
            if has_archives { &[Role::Archive] } else { &[Role::Archive, Role::Producer] };
        let mut nodes = self.reader.transport().list_nodes(roles, self.first_index);
        nodes.sort_by_key(|node| self.failed_nodes.contains(node));
        nodes
    }
}

/// Returns `node` once it answers within a grace period, or has left the network.
async fn wait_for_status(reader: ChainReader, node: NodeId) -> NodeId {
    while reader.chain().get_node(node).is_some()
        && !matches!(timeout(GRACE_PERIOD, reader.fetch_status(node)).await, Ok(Ok(_)))
    {
        sleep(PROBE_INTERVAL).await;
    }
    node
}
