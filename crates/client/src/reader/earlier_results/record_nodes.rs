//! Selects the nodes that keep the permanent record, and sends one request to two of them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_api_types::ErrorCode;
use hinterland_types::{Chain, MIN_ARCHIVE_COUNT, NodeId, Role};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::wait_budget::WaitBudgets;
use crate::ChainReader;
use crate::failover::Answer;
use crate::transport::NodeError;

/// With two answers, one faulty node cannot hide a result.
pub const ANSWER_COUNT: usize = 2;
/// After this time without an answer, further nodes are asked.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// An answer is prompt if it takes at most this long, or twice as long as the first one.
pub const PROMPT_DURATION: Duration = Duration::from_millis(250);
/// The time that a node with a budget gets for its answer.
pub const GRACE_PERIOD: Duration = Duration::from_secs(3);
/// Likewise, if it answers its status. Only a lookup that has a result reads the object store, so an
/// honest node is slowest when its answer matters.
pub const RESPONSIVE_GRACE_PERIOD: Duration = Duration::from_secs(10);

/// What a reader remembers between lookups.
pub struct RecordNodes {
    budgets: WaitBudgets,
    /// Separate, because a node that has been slow must still get the time to prove a result.
    pub proof_budgets: WaitBudgets,
    first_index: usize,
    /// Changes when a node answers `forbidden`, as after the revocation of an agent.
    pub refusals: watch::Sender<()>,
}

impl RecordNodes {
    pub fn new(chain: &Chain) -> Self {
        Self {
            budgets: WaitBudgets::new(chain.trust_file()),
            proof_budgets: WaitBudgets::new(None),
            first_index: rand::random::<u16>().into(),
            refusals: watch::Sender::new(()),
        }
    }

    pub fn record_failure(&self, node: NodeId, error: &NodeError) {
        tracing::debug!(%node, %error, "a lookup of identities failed");
        if matches!(error, NodeError::Refused(response) if response.code == ErrorCode::Forbidden) {
            self.refusals.send_replace(());
        }
        self.budgets.update_state(node, |state| state.is_late = true);
    }
}

struct OpenRequest {
    sent_at: Instant,
    has_status: Arc<AtomicBool>,
}

impl ChainReader {
    /// Returns how many nodes must deny a result. With a third archive, two answers remain while one fails.
    /// One producer suffices, as it does for the chain.
    pub(super) fn count_required_answers(&self) -> usize {
        if self.chain().count_nodes(Role::Archive) > ANSWER_COUNT { ANSWER_COUNT } else { 1 }
    }

    /// Returns two answers, or the required number once no other node may delay the lookup any longer.
    /// An overdue request continues in the background, and shows when its node is prompt again.
    pub(super) async fn collect_answers<T: Send + 'static, F>(
        &self,
        deadline: Instant,
        query: impl Fn(NodeId) -> F,
    ) -> Answer<Vec<(NodeId, T)>>
    where
        F: Future<Output = Result<T, NodeError>> + Send + 'static,
    {
        let (budgets, required_count) =
            (&self.0.record_nodes.budgets, self.count_required_answers());
        let started_at = Instant::now();
        let mut unasked = VecDeque::from(self.list_record_nodes());
        let first_node = unasked.front().copied().unwrap_or(NodeId::new(Role::Archive, 0));
        let (mut failure, mut failed_nodes) = ((first_node, NodeError::Timeout), Vec::new());
        let (mut requests, mut running) = (FuturesUnordered::new(), BTreeMap::new());
        let mut answers = Vec::new();
        let mut prompt_duration = PROMPT_DURATION;
        // When the required answers were complete.
        let mut sufficient_at: Option<Instant> = None;
        let (mut start_count, mut is_hedge) = (ANSWER_COUNT, false);
        while answers.len() < ANSWER_COUNT {
            for _ in 0..start_count {
                let is_needed = sufficient_at.is_none()
                    && (is_hedge || running.len() + answers.len() < required_count);
                let is_eligible =
                    |node: &mut NodeId| is_needed || !budgets.get_state(*node).has_overdue_request;
                let Some(node) = unasked.pop_front_if(is_eligible) else { break };
                let has_status = Arc::<AtomicBool>::default();
                requests.push(self.clone().run_request(node, query(node), has_status.clone()));
                running.insert(node, OpenRequest { sent_at: Instant::now(), has_status });
            }
            let now = Instant::now();
            let end = match sufficient_at {
                None => Some(deadline),
                Some(_) => (running.iter())
                    .map(|(&node, request)| {
                        self.get_request_deadline(node, request, prompt_duration)
                    })
                    .max(),
            };
            let Some(end) = end.filter(|&end| now < end) else { break };
            let hedge_delay = if answers.is_empty() {
                HEDGE_DELAY.max(now - started_at)
            } else {
                prompt_duration
            };
            let Ok(next) = timeout_at(end.min(now + hedge_delay), requests.next()).await else {
                // A passing failure of one node must not leave the lookup to a silent one.
                if sufficient_at.is_none() {
                    unasked.extend(failed_nodes.drain(..));
                }
                (start_count, is_hedge) =
                    (if Instant::now() < end { running.len() } else { 0 }, true);
                continue;
            };
            let Some((node, result, duration)) = next else { break };
            let request = running.remove(&node).expect("the request is running");
            self.charge_request(node, &request, sufficient_at, prompt_duration, result.is_ok());
            (start_count, is_hedge) = (usize::from(result.is_err()), false);
            match result {
                Ok(answer) => {
                    if answers.is_empty() {
                        prompt_duration = PROMPT_DURATION.max(2 * duration);
                    }
                    budgets.update_state(node, |state| state.is_late = duration > prompt_duration);
                    answers.push((node, answer));
                    if answers.len() == required_count {
                        sufficient_at = Some(Instant::now());
                    }
                }
                Err(error) => {
                    self.0.record_nodes.record_failure(node, &error);
                    failed_nodes.push(node);
                    failure = (node, error);
                }
            }
        }
        for (&node, request) in &running {
            self.charge_request(node, request, sufficient_at, prompt_duration, false);
            budgets.update_state(node, |s| (s.is_late, s.has_overdue_request) = (true, true));
        }
        if !running.is_empty() {
            tokio::spawn(self.clone().finish_overdue_requests(requests, prompt_duration));
        }
        match sufficient_at {
            Some(_) => (answers[0].0, Ok(answers)),
            // No validator confirms the refusal of one of these nodes.
            None => (failure.0, Err(NodeError::Unconfirmed(failure.1.into()))),
        }
    }

    /// Also returns the duration of `request`. It sets `has_status` if a slow node answers its status.
    async fn run_request<T>(
        self,
        node: NodeId,
        request: impl Future<Output = Result<T, NodeError>>,
        has_status: Arc<AtomicBool>,
    ) -> (NodeId, Result<T, NodeError>, Duration) {
        let sent_at = Instant::now();
        let probe_status = async {
            sleep(HEDGE_DELAY).await;
            has_status.store(self.fetch_status(node).await.is_ok(), Ordering::Relaxed);
            std::future::pending().await
        };
        let result = tokio::select! {
            result = timeout(self.read_timeout(), request) => result.unwrap_or(Err(NodeError::Timeout)),
            result = probe_status => result,
        };
        (node, result, sent_at.elapsed())
    }

    /// Returns until when a lookup that has its required answers waits for `request`.
    fn get_request_deadline(
        &self,
        node: NodeId,
        request: &OpenRequest,
        prompt_duration: Duration,
    ) -> Instant {
        let state = self.0.record_nodes.budgets.get_state(node);
        // The caller's timeout may be as short, and must leave time for the trades.
        let limit = |period: Duration| period.min(self.read_timeout() / 2).max(prompt_duration);
        let duration = match (state.has_budget(), request.has_status.load(Ordering::Relaxed)) {
            (true, true) => limit(RESPONSIVE_GRACE_PERIOD),
            (true, false) => limit(GRACE_PERIOD),
            (false, _) if state.is_late => Duration::ZERO,
            (false, _) => prompt_duration,
        };
        request.sent_at + duration
    }

    /// Charges the time since `request` ceased to be prompt, if the lookup did not require it.
    fn charge_request(
        &self,
        node: NodeId,
        request: &OpenRequest,
        sufficient_at: Option<Instant>,
        prompt_duration: Duration,
        has_answer: bool,
    ) {
        if let Some(sufficient_at) = sufficient_at {
            let wait = sufficient_at.max(request.sent_at + prompt_duration).elapsed();
            self.0.record_nodes.budgets.charge_wait(node, wait, has_answer);
        }
    }

    async fn finish_overdue_requests<T>(
        self,
        mut requests: FuturesUnordered<
            impl Future<Output = (NodeId, Result<T, NodeError>, Duration)>,
        >,
        prompt_duration: Duration,
    ) {
        while let Some((node, result, duration)) = requests.next().await {
            self.0.record_nodes.budgets.update_state(node, |state| {
                state.is_late = result.is_err() || duration > prompt_duration;
                state.has_overdue_request = false;
            });
        }
    }

    fn list_record_nodes(&self) -> Vec<NodeId> {
        let RecordNodes { budgets, proof_budgets, first_index, .. } = &self.0.record_nodes;
        let has_archives = self.chain().count_nodes(Role::Archive) >= MIN_ARCHIVE_COUNT;
        let roles: &[_] =
            if has_archives { &[Role::Archive] } else { &[Role::Archive, Role::Producer] };
        let mut nodes = self.transport().list_nodes(roles, *first_index);
        nodes.sort_by_cached_key(|&node| {
            let state = budgets.get_state(node);
            let has_budgets = state.has_budget() && proof_budgets.get_state(node).has_budget();
            (state.has_overdue_request, state.is_late, !has_budgets)
        });
        nodes
    }
}

#[cfg(test)]
mod tests;
