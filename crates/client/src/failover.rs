//! Repeats a read across nodes until one gives a verified answer.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_types::api::ErrorCode;
use hinterland_types::{NodeId, Role};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::transport::NodeError;

/// The time after which a further node is asked. The earlier requests continue.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The pause after every node has failed.
const ROUND_DELAY: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The node that answered or failed last, with its answer.
pub(crate) type Answer<T> = (NodeId, Result<T, NodeError>);

/// Returns the first success. A failure starts requests to two further nodes. A negative answer
/// has no proof, so it is returned only when more than `fault_threshold` validators have given one.
/// If the data may be too old for a validator, the archives are asked next, and are waited for.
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
        let mut archive_count = nodes.iter().filter(|node| node.role == Role::Archive).count();
        let (mut negative_count, mut negative_answer) = (0, None);
        while !requests.is_empty() && Instant::now() < deadline {
            let hedge_at = deadline.min(Instant::now() + HEDGE_DELAY);
            match timeout_at(hedge_at, requests.next()).await {
                Ok(Some((node, Err(error)))) => {
                    archive_count -= usize::from(node.role == Role::Archive);
                    if may_be_archived(&error) {
                        unasked.make_contiguous().sort_by_key(|node| node.role != Role::Archive);
                    }
                    let (is_negative, is_validator) =
                        (is_negative(&error), node.role == Role::Validator);
                    negative_count += usize::from(is_negative && is_validator);
                    if !is_negative {
                        last_failure = (node, error);
                    } else if is_validator && negative_count > fault_threshold {
                        negative_answer = Some((node, error));
                    } else {
                        last_failure = (node, NodeError::Unconfirmed(Box::new(error)));
                    }
                    let is_final = |(_, e): &mut _| archive_count == 0 || !may_be_archived(e);
                    if let Some((node, error)) = negative_answer.take_if(is_final) {
                        return (node, Err(error));
                    }
                }
                Ok(Some(success)) => return success,
                Ok(None) | Err(_) => {}
            }
            requests.extend(unasked.drain(..unasked.len().min(2)).map(start_request));
        }
        last_failure = negative_answer.unwrap_or(last_failure);
        sleep(ROUND_DELAY).await;
    }
    (last_failure.0, Err(last_failure.1))
}

fn is_negative(error: &NodeError) -> bool {
    match error {
        NodeError::Refused(response) => {
            !response.code.is_retryable() && response.code != ErrorCode::Pruned
        }
        NodeError::Pending | NodeError::MayBeStale => true,
        _ => false,
    }
}

fn may_be_archived(error: &NodeError) -> bool {
    matches!(error, NodeError::Refused(response)
        if matches!(response.code, ErrorCode::Pruned | ErrorCode::UnknownTrade))
}

#[cfg(test)]
mod tests;
