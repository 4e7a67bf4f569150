//! Asks the nodes which of them are ready for the pending change. The answers have no proof.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use hinterland_api_types::ChangeResponse;
use hinterland_client::{ChainReader, ClientOptions, Credentials};
use hinterland_types::{Chain, NodeChange, NodeId, PendingChange, Release, RulesVersion};
use serde::Serialize;
use tokio::time::timeout;

use crate::diagnosis::MAX_CONCURRENT_REQUESTS;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The number of nodes that a message names with one reason.
const MAX_NAMED_NODES: usize = 12;

type Answers = BTreeMap<NodeId, Result<ChangeResponse, String>>;

#[derive(Serialize)]
pub struct NodeRow {
    pub node: NodeId,
    /// That of the running binary, unless the node is unreachable.
    pub release: Option<Release>,
    /// That of the node's latest final block.
    pub rules_version: Option<u32>,
    pub staged_releases: Vec<Release>,
    /// Whether the pending change cannot activate without the node.
    pub is_required: bool,
    /// Why the node is not ready for the pending change or, without one, does not run the epoch's release.
    pub unready_reason: Option<String>,
}

pub struct ReadinessReport {
    pub chain: Arc<Chain>,
    pub pending_change: Option<Arc<PendingChange>>,
    /// The nodes of the next epoch if a change is pending, and otherwise those of the current one.
    pub rows: Vec<NodeRow>,
}

impl ReadinessReport {
    pub async fn fetch(chain: Arc<Chain>, options: &ClientOptions) -> Result<Self> {
        let members = Vec::from_iter(chain.nodes().iter().map(|(node, _)| node));
        let mut answers = fetch_answers(&chain, options, members).await?;
        let pending_change = select_pending_change(&chain, &answers);
        let change = pending_change.as_ref().map(|pending| &pending.change);
        if let Some(NodeChange { removals, updates, .. }) = change {
            let endpoints = updates.iter().map(|update| (update.node, update.api_url.clone()));
            let options = ClientOptions { endpoints: endpoints.collect(), ..options.clone() };
            answers.retain(|node, _| !removals.contains(node));
            let nodes = updates.iter().map(|update| update.node).collect();
            answers.extend(fetch_answers(&chain, &options, nodes).await?);
        }
        let rows = answers.into_iter().map(|(node, answer)| NodeRow {
            node,
            is_required: change.is_some_and(|change| change.requires_node(&chain, node)),
            unready_reason: find_unready_reason(&chain, change, &answer),
            release: answer.as_ref().ok().map(|response| response.release),
            rules_version: answer.as_ref().ok().and_then(|response| response.rules_version),
            staged_releases: answer
                .map_or(Vec::new(), |response| response.readiness.staged_releases),
        });
        Ok(Self { rows: rows.collect(), pending_change, chain })
    }

    /// Without a pending change, marks the nodes that do not run `release` or have no final block under its
    /// rules. `release` defaults to the latest one that any node runs or has staged.
    pub fn require_release(&mut self, release: Option<Release>) {
        let known_releases =
            self.rows.iter().flat_map(|row| row.staged_releases.iter().chain(&row.release));
        let expected = release.or(known_releases.max().copied());
        let Some(expected) = expected.filter(|_| self.pending_change.is_none()) else { return };
        for row in self.rows.iter_mut().filter(|row| row.unready_reason.is_none()) {
            // The nodes of rules version 4 report no version.
            let rules_version = row.rules_version.unwrap_or(RulesVersion::V4 as u32);
            row.unready_reason = if row.release != Some(expected) {
                Some(format!("it does not run {expected}, which is not pending"))
            } else if rules_version >= expected.rules_version {
                None
            } else if self.chain.release() == Some(expected) {
                Some(format!("it has no final block of {expected} yet"))
            } else {
                Some(format!(
                    "it has no final block under the rules of {expected}, which is neither active nor pending"
                ))
            };
        }
    }

    /// Says what the pending change waits for, or without one which nodes lack the epoch's release.
    /// Returns `None` if there is no such change or node.
    pub fn describe_wait(&self) -> Option<String> {
        let mut nodes_by_reason = BTreeMap::<&str, Vec<NodeId>>::new();
        let mut ready_nodes = BTreeSet::new();
        for NodeRow { node, unready_reason, .. } in &self.rows {
            match unready_reason {
                Some(reason) => nodes_by_reason.entry(reason).or_default().push(*node),
                None => drop(ready_nodes.insert(*node)),
            }
        }
        let summary = self.pending_change.as_ref().map(|pending| {
            let result = pending.change.check_ready_nodes(&self.chain, &ready_nodes);
            result.map_or_else(
                |error| error.to_string(),
                |()| "the change is about to activate".into(),
            )
        });
        let reasons = nodes_by_reason.into_iter().map(|(reason, nodes)| {
            let names = Vec::from_iter(nodes.iter().take(MAX_NAMED_NODES).map(NodeId::to_string));
            let suffix = if nodes.len() > MAX_NAMED_NODES { " and others" } else { "" };
            format!("{}{suffix}: {reason}", names.join(", "))
        });
        let parts = Vec::from_iter(summary.into_iter().chain(reasons));
        (!parts.is_empty()).then(|| parts.join("; "))
    }
}

async fn fetch_answers(
    chain: &Arc<Chain>,
    options: &ClientOptions,
    nodes: Vec<NodeId>,
) -> Result<Answers> {
    let reader = &ChainReader::new(chain.clone(), Credentials::Anonymous, options)?;
    reader.wait_for_lookups().await;
    let fetch_answer = |node| async move {
        let answer = match timeout(REQUEST_TIMEOUT, reader.get_change(node)).await {
            Ok(result) => result.map_err(|error| error.reason),
            Err(_) => Err(format!("no answer within {REQUEST_TIMEOUT:?}")),
        };
        (node, answer)
    };
    Ok(stream::iter(nodes)
        .map(fetch_answer)
        .buffer_unordered(MAX_CONCURRENT_REQUESTS)
        .collect()
        .await)
}

/// Returns what most of the nodes in the epoch of `chain` report.
fn select_pending_change(chain: &Chain, answers: &Answers) -> Option<Arc<PendingChange>> {
    let mut counts = BTreeMap::new();
    for response in answers.values().flatten().filter(|response| response.epoch == chain.epoch()) {
        let pending = response.readiness.pending_change.as_ref();
        let pending = pending.filter(|pending| pending.change.epoch == chain.epoch());
        let key = pending.map(|pending| pending.change.compute_digest());
        counts.entry(key).or_insert((0, pending)).0 += 1;
    }
    counts.into_values().max_by_key(|&(count, _)| count)?.1.cloned()
}

fn find_unready_reason(
    chain: &Chain,
    change: Option<&NodeChange>,
    answer: &Result<ChangeResponse, String>,
) -> Option<String> {
    let ChangeResponse { epoch, release, readiness, .. } = match answer {
        Ok(response) => response,
        Err(error) => return Some(format!("its API is unreachable: {error}")),
    };
    if let Some(expected) = chain.release().filter(|expected| expected != release) {
        Some(format!("it runs {release}, and the epoch needs {expected}"))
    } else if *epoch != chain.epoch() {
        Some(format!("it is in epoch {epoch}"))
    } else if change != readiness.pending_change.as_ref().map(|pending| &pending.change) {
        Some("it has not caught up with the change, or reaches no peer".into())
    } else {
        readiness.unready_reason.clone()
    }
}
