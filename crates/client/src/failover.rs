//! Repeats a read across nodes until one gives a verified answer.

mod transfers;

use std::collections::VecDeque;
use std::mem::discriminant;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_client_core::quorum::{Quorum, QuorumRead};
use hinterland_types::{NodeId, Role};
use tokio::time::{Instant, sleep, timeout_at};

use self::transfers::Transfers;
pub(crate) use self::transfers::{Answer, REQUEST_TIMEOUT, TIME_PER_BYTE, run_until_silent};
use crate::ReadErrorKind;
use crate::transport::NodeError;

/// The time after which a further node is asked. The earlier requests continue.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The pause after every node has failed.
const ROUND_DELAY: Duration = Duration::from_millis(100);
/// The limit when every node is asked at once.
pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 256;

/// Returns the first success. A failure starts requests to two further nodes. A negative answer
/// has no proof, so it is returned only when `quorum` has given the same one.
/// After a node that has pruned the data, the archives are asked next. A response that
/// keeps arriving extends `total_timeout`.
pub(crate) async fn query_nodes<T, F: Future<Output = Result<T, NodeError>>>(
    nodes: &[NodeId],
    quorum: Quorum,
    total_timeout: Duration,
    query: impl Fn(NodeId) -> F,
) -> Answer<T> {
    let Some(&first_node) = nodes.first() else {
        let error = NodeError::from_transport("no node of the latest epoch has an api_url");
        return (NodeId::new(Role::Producer, 0), Err(error));
    };
    let mut last_failure = (first_node, NodeError::Timeout);
    let mut transfers = Transfers::new(total_timeout);
    let mut requests = FuturesUnordered::new();
    let mut unasked = VecDeque::from_iter(nodes.iter().copied());
    let mut negative_answers = QuorumRead::new(quorum);
    let mut start_count = 1;
    while Instant::now() < transfers.get_deadline() {
        for node in unasked.drain(..unasked.len().min(start_count)) {
            requests.push(transfers.start_request(node, query(node)));
        }
        let hedge_at = transfers.get_deadline().min(Instant::now() + HEDGE_DELAY);
        start_count = match timeout_at(hedge_at, requests.next()).await {
            Ok(Some(Ok((node, Err(error))))) => {
                tracing::debug!(%node, %error, "a read failed");
                transfers.record_failure(node);
                if error.is_pruned() {
                    unasked.make_contiguous().sort_by_key(|node| node.role != Role::Archive);
                }
                if is_negative(&error) {
                    negative_answers.record_answer(node, classify_answer(&error));
                    if negative_answers.is_confirmed(&classify_answer(&error)) {
                        return (node, Err(error));
                    }
                    last_failure = (node, NodeError::Unconfirmed(Box::new(error)));
                } else {
                    last_failure = (node, error);
                }
                2
            }
            Ok(Some(Ok(success))) => return success,
            Ok(Some(Err(_cancelled))) => 0,
            Ok(None) => {
                if unasked.is_empty() {
                    sleep(ROUND_DELAY).await;
                    unasked.extend(nodes);
                }
                1
            }
            Err(_) => {
                // A response that trickles must not postpone the next round.
                if unasked.is_empty() && transfers.have_all_responded() {
                    unasked.extend(nodes.iter().filter(|&&node| !transfers.contains(node)));
                }
                transfers.take_hedge_count()
            }
        };
        unasked.extend(transfers.cancel_competitors());
    }
    (last_failure.0, Err(last_failure.1))
}

/// Repeats a read on which a resolution depends, until it succeeds.
pub(crate) async fn repeat_read<T, E: std::fmt::Display, F: Future<Output = Result<T, E>>>(
    read: impl Fn() -> F,
) -> T {
    loop {
        match read().await {
            Ok(value) => return value,
            Err(error) => tracing::warn!(%error, "a resolution waits for a read that failed"),
        }
        sleep(HEDGE_DELAY).await;
    }
}

/// Classifies the error that [`query_nodes`] has returned.
pub(crate) fn get_error_kind(error: &NodeError) -> ReadErrorKind {
    match error {
        NodeError::Refused(response) if is_negative(error) => ReadErrorKind::Refused(response.code),
        NodeError::Malformed(_) | NodeError::TooLong { .. } | NodeError::Proof(_) => {
            ReadErrorKind::InvalidResponse
        }
        NodeError::Contradiction(_) => ReadErrorKind::Contradiction,
        _ => ReadErrorKind::Unavailable,
    }
}

fn is_negative(error: &NodeError) -> bool {
    match error {
        NodeError::Refused(response) => !response.code.is_retryable() && !error.is_pruned(),
        NodeError::Pending(_) | NodeError::NoCurrentTrade | NodeError::MayBeStale => true,
        _ => false,
    }
}

/// Returns what two negative answers must share to confirm each other.
fn classify_answer(error: &NodeError) -> impl PartialEq + use<> {
    // The presence of `height` distinguishes a refused key from an expired token.
    let refusal = match error {
        NodeError::Refused(response) => Some((response.code, response.height.is_some())),
        _ => None,
    };
    let terms = if let NodeError::Pending(terms) = error { terms.clone() } else { None };
    (discriminant(error), refusal, terms)
}

#[cfg(test)]
mod tests;
