//! What the API's threads share with the protocol thread.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use hinterland_api::{NodeHandle, SubmissionFuture};
use hinterland_api_types::{Diagnosis, NodeReadiness, Problem};
use hinterland_network::Network;
use hinterland_types::{
    Batch, Chain, Height, NodeId, NodeState, NodeStatus, SubmissionError, Term, Timestamp,
};
use tokio::sync::{mpsc, oneshot};

use crate::health::LocalHealth;
use crate::metrics::Metrics;

/// With `MAX_BATCH_BYTES`, this bounds the queue at 32 MiB.
const SUBMISSION_QUEUE_LENGTH: usize = 256;

pub(crate) type Reply = oneshot::Sender<Result<(), SubmissionError>>;
pub(crate) type Submission = (Arc<Batch>, Reply);

pub(crate) struct SharedHandle {
    status: Mutex<NodeStatus>,
    diagnosis: Mutex<Arc<Diagnosis>>,
    readiness: Mutex<NodeReadiness>,
    pub health: Arc<LocalHealth>,
    metrics: Arc<Metrics>,
    /// Unset while the node restores its ledger.
    running: OnceLock<Running>,
}

struct Running {
    submissions: mpsc::Sender<Submission>,
    network: Weak<Network>,
}

impl SharedHandle {
    pub fn new(chain: &Chain, node: NodeId, metrics: Arc<Metrics>) -> Self {
        let status = NodeStatus {
            name: node,
            role: node.role,
            state: NodeState::Recovering,
            term: Term(0),
            leader: chain.get_leader(Term(0)),
            finalized_height: Height(0),
            known_height: Height(0),
            certified_height: Height(0),
        };
        let (diagnosis, readiness, health) = Default::default();
        Self {
            status: Mutex::new(status),
            diagnosis,
            readiness,
            health,
            metrics,
            running: OnceLock::new(),
        }
    }

    /// Starts to accept batches, and returns their queue.
    pub fn start_submissions(&self, network: &Arc<Network>) -> mpsc::Receiver<Submission> {
        let (submissions, receiver) = mpsc::channel(SUBMISSION_QUEUE_LENGTH);
        let running = Running { submissions, network: Arc::downgrade(network) };
        assert!(self.running.set(running).is_ok(), "a node starts once");
        receiver
    }

    /// Stores `status`, and logs a change of its state or term.
    pub fn set_status(&self, mut status: NodeStatus) {
        // The protocol follows the chain in memory, and cannot tell that nothing is being published.
        if status.state.may_answer_reads() && self.health.get_disk().is_blocked() {
            status.state = NodeState::Syncing;
        }
        let NodeStatus { state, term, leader, finalized_height, .. } = status;
        let previous = std::mem::replace(&mut *self.lock_status(), status);
        if state != previous.state {
            tracing::info!(%state, %finalized_height, "state changed");
        }
        if term != previous.term {
            tracing::info!(%term, %leader, %finalized_height, "term changed");
        }
    }

    /// Stores `diagnosis`, and logs each kind of problem when it starts and when it ends.
    pub fn set_diagnosis(&self, diagnosis: Diagnosis) {
        let current = Arc::new(diagnosis);
        let previous = std::mem::replace(&mut *self.lock_diagnosis(), current.clone());
        let lacks = |diagnosis: &Diagnosis, problem: &Problem| {
            diagnosis.problems.iter().all(|other| other.kind != problem.kind)
        };
        for problem in current.problems.iter().filter(|problem| lacks(&previous, problem)) {
            tracing::warn!(kind = %problem.kind, detail = problem.message, "problem started");
        }
        for problem in previous.problems.iter().filter(|problem| lacks(&current, problem)) {
            tracing::info!(kind = %problem.kind, "problem ended");
        }
    }

    /// Stores `readiness`, and logs each new reason for which the node is not ready.
    pub fn set_readiness(&self, readiness: NodeReadiness) {
        let reason = readiness.unready_reason.clone();
        let previous = std::mem::replace(&mut *self.lock_readiness(), readiness);
        if reason.is_some()
            && previous.pending_change.is_some()
            && reason != previous.unready_reason
        {
            tracing::info!(reason, "the node is not ready for the pending change");
        }
    }

    fn lock_readiness(&self) -> MutexGuard<'_, NodeReadiness> {
        self.readiness.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_diagnosis(&self) -> MutexGuard<'_, Arc<Diagnosis>> {
        self.diagnosis.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_status(&self) -> MutexGuard<'_, NodeStatus> {
        self.status.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl NodeHandle for SharedHandle {
    fn get_status(&self) -> NodeStatus {
        self.lock_status().clone()
    }

    /// A node that is starting or stopping answers with the retryable `Syncing`.
    fn submit_batch(&self, batch: Arc<Batch>) -> SubmissionFuture<'_> {
        Box::pin(async move {
            let submissions = &self.running.get().ok_or(SubmissionError::Syncing)?.submissions;
            if batch.transaction().is_none() && self.health.refuses_trades() {
                return Err(SubmissionError::NoSpaceForTrades);
            }
            let (reply, answer) = oneshot::channel();
            submissions.send((batch, reply)).await.map_err(|_| SubmissionError::Syncing)?;
            answer.await.unwrap_or(Err(SubmissionError::Syncing))
        })
    }

    fn encode_metrics(&self) -> String {
        let network = self.running.get().and_then(|running| running.network.upgrade());
        self.metrics.encode_text(&self.get_status(), &self.get_diagnosis(), network.as_deref())
    }

    fn get_diagnosis(&self) -> Arc<Diagnosis> {
        self.lock_diagnosis().clone()
    }

    fn get_readiness(&self) -> NodeReadiness {
        self.lock_readiness().clone()
    }

    fn is_first_scrub_pending(&self) -> bool {
        !self.health.has_scrubbed()
    }

    fn is_backfill_paused(&self) -> bool {
        self.health.get_history().is_backfill_paused
    }

    fn holds_lost_blocks(&self) -> bool {
        self.health.get_history().holds_lost_blocks
    }

    fn read_time(&self) -> Timestamp {
        self.health.read_time()
    }
}
