//! Repeats a read across nodes until one gives a verified answer.

use std::collections::VecDeque;
use std::mem::discriminant;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_types::{NodeId, Role};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::ReadErrorKind;
use crate::transport::NodeError;

/// The time after which a further node is asked. The earlier requests continue.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The pause after every node has failed.
const ROUND_DELAY: Duration = Duration::from_millis(100);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The node that answered or failed last, with its answer.
pub(crate) type Answer<T> = (NodeId, Result<T, NodeError>);

/// Returns the first success. A failure starts requests to two further nodes. A negative answer
/// has no proof, so it is returned only when more than `fault_threshold` validators have given the
/// same one. After a node that has pruned the data, the archives are asked next.
pub(crate) async fn query_nodes<T, F: Future<Output = Result<T, NodeError>>>(
    nodes: &[NodeId],
    fault_threshold: usize,
    total_timeout: Duration,
    query: impl Fn(NodeId) -> F,
) -> Answer<T> {
    let deadline = Instant::now() + total_timeout;
    let Some(&first_node) = nodes.first() else {
        let error = NodeError::from_transport("no node of the latest epoch has an api_url");
        return (NodeId::new(Role::Producer, 0), Err(error));
    };
    let mut last_failure = (first_node, NodeError::Timeout);
    let start_request = |node| {
        let request = timeout(REQUEST_TIMEOUT, query(node));
        async move { (node, request.await.unwrap_or(Err(NodeError::Timeout))) }
    };
    while Instant::now() < deadline {
        let mut unasked = VecDeque::from_iter(nodes.iter().copied());
        let mut requests = FuturesUnordered::from_iter(unasked.pop_front().map(start_request));
        let mut negative_answers = Vec::new();
        while !requests.is_empty() && Instant::now() < deadline {
            let hedge_at = deadline.min(Instant::now() + HEDGE_DELAY);
            match timeout_at(hedge_at, requests.next()).await {
                Ok(Some((node, Err(error)))) => {
                    if error.is_pruned() {
                        unasked.make_contiguous().sort_by_key(|node| node.role != Role::Archive);
                    }
                    if is_negative(&error) {
                        if node.role == Role::Validator {
                            let answer = classify_answer(&error);
                            negative_answers.push(answer);
                            let equal_answers = negative_answers.iter().filter(|&&a| a == answer);
                            if equal_answers.count() > fault_threshold {
                                return (node, Err(error));
                            }
                        }
                        last_failure = (node, NodeError::Unconfirmed(Box::new(error)));
                    } else {
                        last_failure = (node, error);
                    }
                }
                Ok(Some(success)) => return success,
                Ok(None) | Err(_) => {}
            }
            requests.extend(unasked.drain(..unasked.len().min(2)).map(start_request));
        }
        sleep(ROUND_DELAY).await;
    }
    (last_failure.0, Err(last_failure.1))
}

/// Classifies the error that [`query_nodes`] has returned.
pub(crate) fn get_error_kind(error: &NodeError) -> ReadErrorKind {
    match error {
        NodeError::Refused(response) if is_negative(error) => ReadErrorKind::Refused(response.code),
        NodeError::Malformed(_) | NodeError::TooLong { .. } | NodeError::Proof(_) => {
            ReadErrorKind::InvalidResponse
        }
        _ => ReadErrorKind::Unavailable,
    }
}

fn is_negative(error: &NodeError) -> bool {
    match error {
        NodeError::Refused(response) => !response.code.is_retryable() && !error.is_pruned(),
        NodeError::Pending | NodeError::NoCurrentTrade | NodeError::MayBeStale => true,
        _ => false,
    }
}

/// Returns what two negative answers must share to confirm each other.
fn classify_answer(error: &NodeError) -> impl PartialEq + Copy + use<> {
    // The presence of `height` distinguishes a refused key from an expired token.
    let refusal = match error {
        NodeError::Refused(response) => Some((response.code, response.height.is_some())),
        _ => None,
    };
    (discriminant(error), refusal)
}

#[cfg(test)]
mod tests;
