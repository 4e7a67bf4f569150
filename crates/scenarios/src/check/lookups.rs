//! P1 for old results: while disks fail and logs are pruned, no node denies a final trade or serves
//! a false receipt, and none deletes a block that it must keep.

use std::collections::{HashMap, HashSet};

use hinterland_api_types::{ErrorCode, TradeResponse};
use hinterland_consensus::Timing;
use hinterland_node::HistoryConfig;
use hinterland_types::{Height, NodeId, Role, Timestamp, Trade};
use rayon::prelude::*;

use super::ledger::FinalResult;
use super::{Check, FinalChain, Violations};
use crate::history::{History, Observation, Response, may_prune};

/// How many blocks an archive may store after its latest status.
const ARCHIVE_POLL_ALLOWANCE: u64 = 4;

pub fn check_lookups(
    history: &History,
    final_chain: &FinalChain,
    results: &[FinalResult],
    violations: &mut Violations,
) {
    let final_heights: HashMap<&Trade, Height> =
        results.iter().rev().map(|&(height, result)| (&result.trade, height)).collect();
    let mut answers: Vec<_> =
        history.audit.lookups.iter().map(|(n, l)| (*n, &l.trade, l)).collect();
    // The greatest height that each node has reported while it answered reads.
    let mut heights: HashMap<NodeId, Height> = HashMap::new();
    for &Observation { node, ref response, response_unix_ms, .. } in
        history.iter_honest_observations()
    {
        let node_height = *heights.entry(node).or_default();
        let (trade, answer) = match response {
            Response::Status(status) if status.state.may_answer_reads() => {
                heights.insert(node, node_height.max(status.finalized_height));
                continue;
            }
            Response::Lookup { trade, answer } => (trade, answer),
            _ => continue,
        };
        let final_height = final_heights.get(trade).copied();
        let is_final_at = |height| final_height.is_some_and(|final_height| final_height <= height);
        let identity = trade.to_identity();
        match answer.as_deref().map_err(|refusal| refusal.code) {
            Ok(lookup) if lookup.receipt.is_none() && !is_final_at(lookup.height) => {}
            Ok(lookup) => answers.push((node, trade, lookup)),
            Err(ErrorCode::UnknownTrade) if is_final_at(node_height) => violations.add(
                Check::ReceiptIsKept,
                format!("{node} denied {identity} after it had reported height {node_height}"),
            ),
            Err(ErrorCode::Pruned) => {
                let is_prunable = |height| {
                    is_archived(history, node, height, response_unix_ms)
                        && is_beyond_retention(history, final_chain, height, response_unix_ms)
                };
                if !final_height.is_some_and(is_prunable) {
                    let description = format!(
                        "{node} had pruned {identity} of height {final_height:?} at \
                         {response_unix_ms}"
                    );
                    violations.add(Check::BlockIsKept, description);
                }
            }
            Err(
                ErrorCode::UnknownTrade
                | ErrorCode::Syncing
                | ErrorCode::Overloaded
                | ErrorCode::StorageUnavailable,
            ) => {}
            Err(code) => violations
                .add(Check::ReadIsAnswered, format!("{node} refused {identity} with {code:?}")),
        }
    }
    let results: HashSet<_> = results.iter().map(|(h, r)| (*h, r.outcome, &r.trade)).collect();
    let is_wrong = |&&(_, trade, lookup): &&(NodeId, &Trade, &TradeResponse)| {
        !lookup.receipt.as_ref().is_some_and(|receipt| {
            (&receipt.trade, &lookup.trade) == (trade, trade)
                && results.contains(&(receipt.height, receipt.result, trade))
                && receipt.verify(&history.chain).is_ok()
        })
    };
    for (node, trade, _) in answers.par_iter().filter(is_wrong).collect::<Vec<_>>() {
        let identity = trade.to_identity();
        violations.add(Check::ReceiptIsKept, format!("{node} has no valid receipt of {identity}"));
    }
}

/// Returns whether `node` is no archive, and every archive had the block at `height` by `time`.
fn is_archived(history: &History, node: NodeId, height: Height, time: Timestamp) -> bool {
    let has_block = |archive| {
        history.iter_honest_statuses().any(|(observation, status)| {
            observation.node == archive
                && observation.response_unix_ms <= time
                && status.finalized_height.0 + ARCHIVE_POLL_ALLOWANCE >= height.0
        })
    };
    may_prune(&history.chain, node) && history.chain.iter_node_ids(Role::Archive).all(has_block)
}

/// Returns whether the chain could have had `retention_blocks` after `height` by `time`.
fn is_beyond_retention(
    history: &History,
    final_chain: &FinalChain,
    height: Height,
    time: Timestamp,
) -> bool {
    let retention_blocks = history.conditions.retention_blocks;
    let retention_blocks = retention_blocks.unwrap_or(HistoryConfig::default().retention_blocks);
    // A block may be final before its slot starts.
    let latest_slot_start = time + Timing::MIN_CLOCK_SKEW_ALLOWANCE;
    final_chain.iter_headers().any(|header| {
        header.height.0 == height.0 + retention_blocks
            && history.chain.get_slot_start(header.slot) <= latest_slot_start
    })
}
