//! P1, and the rules of P3: the chain holds each receipted trade once, on the submitted terms.

use std::collections::{HashMap, HashSet};

use hinterland_types::{Height, Outcome, ProvenResult, Trade, TradeId};
use rayon::prelude::*;

use super::accounts::check_accounts;
use super::keys::check_key_uses;
use super::lookups::check_lookups;
use super::transactions::check_transactions;
use super::{Check, FinalChain, Violations};
use crate::history::{ClientRow, History, KeyUse};

/// A final result and its height. A list of these is in order of execution.
pub type FinalResult<'a> = (Height, &'a ProvenResult);

pub fn check_ledger(history: &History, final_chain: &FinalChain, violations: &mut Violations) {
    let results = collect_final_results(history, final_chain, violations);
    let mut results_by_id: HashMap<&TradeId, Vec<FinalResult>> = HashMap::new();
    for &(height, result) in &results {
        let trade = &result.trade;
        let others = results_by_id.entry(&result.trade.trade_id).or_default();
        let has_same_parties = |(_, other): &&FinalResult| {
            (other.trade.buyer, other.trade.seller) == (trade.buyer, trade.seller)
        };
        if let Some((first_height, _)) = others.iter().find(has_same_parties) {
            let identity = trade.to_identity();
            let description = format!("{identity} is final at heights {first_height} and {height}");
            violations.add(Check::ExactlyOnce, description);
        }
        others.push((height, result));
    }
    let is_on_chain = |trade_id: &TradeId, outcome: Outcome, height: Height| {
        let mut results = results_by_id.get(trade_id).into_iter().flatten();
        results.any(|(final_height, result)| (*final_height, result.outcome) == (height, outcome))
    };
    check_rows(history, final_chain, is_on_chain, violations);
    check_lookups(history, final_chain, &results, violations);
    check_terms(history, &results, violations);

    let actions = check_transactions(history, final_chain, violations);
    check_accounts(history, &results, &actions, violations);
    check_key_uses(history, &results, &actions, violations);
}

/// Verifies the downloaded results, and that they are all the final results of the chain.
fn collect_final_results<'a>(
    history: &'a History,
    final_chain: &FinalChain,
    violations: &mut Violations,
) -> Vec<FinalResult<'a>> {
    let verifications = history.results.par_iter().map(|proven| {
        proven.clone().verify(&history.chain).map(|verified| (verified.header().height, proven))
    });
    let mut results = Vec::new();
    let mut counts = HashMap::<Height, u32>::new();
    for verification in verifications.collect::<Vec<_>>() {
        match verification {
            Err(error) => violations.add(Check::ValidProof, format!("invalid results: {error}")),
            Ok((height, proven)) => {
                for result in proven.results.iter().filter(|result| result.outcome.is_final()) {
                    results.push((height, result));
                    *counts.entry(height).or_default() += 1;
                }
            }
        }
    }
    for header in final_chain.iter_headers() {
        let height = header.height;
        let expected = header.trade_count;
        let count = counts.get(&height).copied().unwrap_or_default();
        if count != expected {
            let description = format!("height {height} has {count} results; expected {expected}");
            violations.add(Check::ReceiptIsKept, description);
        }
    }
    results
}

fn check_rows(
    history: &History,
    final_chain: &FinalChain,
    is_on_chain: impl Fn(&TradeId, Outcome, Height) -> bool,
    violations: &mut Violations,
) {
    let row_count = history.rows.len();
    let expected = history.report.trade_count;
    if row_count != expected {
        let description = format!("the history has {row_count} rows; expected {expected}");
        violations.add(Check::EveryResultArrives, description);
    }
    for failure in &history.report.failures {
        violations.add(Check::EveryResultArrives, format!("bench reports: {failure}"));
    }
    for ClientRow { trade_id, result, height, block_id, .. } in &history.rows {
        let Some((outcome, height)) = result.zip(*height) else {
            violations.add(Check::EveryResultArrives, format!("trade {trade_id} has no result"));
            continue;
        };
        let is_kept = final_chain.get_block_id(height) == *block_id
            && (!outcome.is_final() || is_on_chain(trade_id, outcome, height));
        if !is_kept {
            let description =
                format!("the chain lacks the result {outcome} of {trade_id} at height {height}");
            violations.add(Check::ReceiptIsKept, description);
        }
    }
}

/// Without a workload file, only the trade ids are known.
fn check_terms(history: &History, results: &[FinalResult], violations: &mut Violations) {
    let trades = history.submitted_trades.as_ref().map(HashSet::<&Trade>::from_iter);
    let trade_ids: HashSet<_> = history.rows.iter().map(|row| &row.trade_id).collect();
    let other_trades: HashSet<_> = history.key_uses.iter().filter_map(KeyUse::get_trade).collect();
    for (height, ProvenResult { trade, .. }) in results {
        let has_submitted_terms = trades.as_ref().is_none_or(|trades| trades.contains(trade));
        let is_from_bench = trade_ids.contains(&trade.trade_id) && has_submitted_terms;
        if !is_from_bench && !other_trades.contains(trade) {
            let description = format!("no client submitted {trade:?}, which is final at {height}");
            violations.add(Check::SubmittedTerms, description);
        }
    }
}
