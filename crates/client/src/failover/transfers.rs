//! The progress of the concurrent requests of one read.
//!
//! A slow response can mean a slow link, on which further requests only compete, or a faulty node.
//! So one further node is tried at growing intervals, and continues only if it is clearly faster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::{AbortHandle, Aborted, abortable};
use hinterland_types::NodeId;
use tokio::time::{Instant, timeout};

use crate::received_bytes::RECEIVED_BYTES;
use crate::transport::NodeError;

/// The silence after which a request fails.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The time over which the rates of requests are compared.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Fewer bytes in a sample, or in `REQUEST_TIMEOUT`, count as silence.
const MIN_PROGRESS_BYTES: usize = 1_024;
/// A shorter response fits TCP's initial window, so its cancellation frees no bandwidth.
const MIN_COMPETING_BYTES: usize = 16 * 1_024;
const MAX_TRIAL_INTERVAL: Duration = Duration::from_secs(4);
/// The greatest extension of a read's timeout per byte of a response, which requires 8 kB/s.
pub(crate) const TIME_PER_BYTE: Duration = Duration::from_micros(125);

/// The node that answered or failed last, with its answer.
pub(crate) type Answer<T> = (NodeId, Result<T, NodeError>);

/// Runs `request` until it ends or is silent for `REQUEST_TIMEOUT`, and counts `received_bytes`.
pub(crate) async fn run_until_silent<T>(
    received_bytes: Arc<AtomicUsize>,
    request: impl Future<Output = Result<T, NodeError>>,
) -> Result<T, NodeError> {
    let mut request = std::pin::pin!(RECEIVED_BYTES.scope(received_bytes.clone(), request));
    loop {
        let min_bytes = received_bytes.load(Ordering::Relaxed) + MIN_PROGRESS_BYTES;
        match timeout(REQUEST_TIMEOUT, &mut request).await {
            Err(_) if received_bytes.load(Ordering::Relaxed) >= min_bytes => {}
            result => return result.unwrap_or(Err(NodeError::Timeout)),
        }
    }
}

struct Transfer {
    node: NodeId,
    abort_handle: AbortHandle,
    received_bytes: Arc<AtomicUsize>,
    /// `received_bytes` at the end of the latest sample.
    sampled_bytes: usize,
    /// The bytes within that sample.
    rate: usize,
}

pub(super) struct Transfers {
    running: Vec<Transfer>,
    total_timeout: Duration,
    started_at: Instant,
    deadline: Instant,
    sampled_at: Instant,
    next_trial_at: Instant,
    /// Their responses no longer extend `deadline`.
    failed_nodes: BTreeSet<NodeId>,
}

impl Transfers {
    pub fn new(total_timeout: Duration) -> Self {
        let now = Instant::now();
        Self {
            running: Vec::new(),
            total_timeout,
            started_at: now,
            deadline: now + total_timeout,
            sampled_at: now,
            next_trial_at: now + SAMPLE_INTERVAL,
            failed_nodes: BTreeSet::new(),
        }
    }

    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.running.iter().any(|transfer| transfer.node == node)
    }

    pub fn have_all_responded(&self) -> bool {
        self.running.iter().all(|transfer| transfer.sampled_bytes > 0)
    }

    pub fn start_request<T, F: Future<Output = Result<T, NodeError>>>(
        &mut self,
        node: NodeId,
        request: F,
    ) -> impl Future<Output = Result<Answer<T>, Aborted>> + use<T, F> {
        let received_bytes = Arc::<AtomicUsize>::default();
        let request = run_until_silent(received_bytes.clone(), Box::pin(request));
        let (request, abort_handle) = abortable(async move { (node, request.await) });
        self.running.push(Transfer {
            node,
            abort_handle,
            received_bytes,
            sampled_bytes: 0,
            rate: 0,
        });
        request
    }

    pub fn record_failure(&mut self, node: NodeId) {
        self.running.retain(|transfer| transfer.node != node);
        self.failed_nodes.insert(node);
    }

    /// Returns the number of further nodes to ask after `HEDGE_DELAY` without an answer.
    pub fn take_hedge_count(&mut self) -> usize {
        let is_delivering = |transfer: &Transfer| {
            let new_bytes =
                transfer.received_bytes.load(Ordering::Relaxed) - transfer.sampled_bytes;
            transfer.rate + new_bytes >= MIN_PROGRESS_BYTES
        };
        let now = Instant::now();
        if !self.running.iter().any(is_delivering) {
            return 2;
        }
        if now < self.next_trial_at {
            return 0;
        }
        self.next_trial_at = now + MAX_TRIAL_INTERVAL.min(2 * (now - self.started_at));
        1
    }

    /// Ends a sample if one is due. Cancels each request that is behind the most advanced one and at
    /// most twice as fast, and returns its node.
    pub fn cancel_competitors(&mut self) -> Vec<NodeId> {
        let now = Instant::now();
        if now < self.sampled_at + SAMPLE_INTERVAL {
            return Vec::new();
        }
        self.sampled_at = now;
        for transfer in &mut self.running {
            let total = transfer.received_bytes.load(Ordering::Relaxed);
            transfer.rate = total - std::mem::replace(&mut transfer.sampled_bytes, total);
            if transfer.rate > 0 && !self.failed_nodes.contains(&transfer.node) {
                let limit = self.started_at + TIME_PER_BYTE.mul_f64(total as f64);
                self.deadline = self.deadline.max(now.min(limit) + self.total_timeout);
            }
        }
        let delivering = self.running.iter().filter(|transfer| transfer.rate > 0);
        let Some(&Transfer { node, rate, .. }) = delivering.max_by_key(|t| t.sampled_bytes) else {
            return Vec::new();
        };
        let is_competitor = |other: &mut Transfer| {
            let has_full_sample = other.sampled_bytes > other.rate;
            other.node != node
                && has_full_sample
                && other.sampled_bytes >= MIN_COMPETING_BYTES
                && (1..=2 * rate).contains(&other.rate)
        };
        let competitors = self.running.extract_if(.., is_competitor);
        competitors.inspect(|other| other.abort_handle.abort()).map(|other| other.node).collect()
    }
}
