//! P1 and P3 for administrative transactions: the chain holds those that have a receipt, each
//! once, and no others.

use std::collections::{BTreeMap, HashMap, HashSet};

use hinterland_types::{AdminAction, Height, TransactionOutcome, TransactionReceipt};

use super::{Check, FinalChain, Violations};
use crate::history::History;

/// The verified receipts by height and leaf index, which is the order of execution.
type Receipts<'a> = BTreeMap<(Height, u32), &'a TransactionReceipt>;

/// Returns the applied actions with their heights, in order of execution.
pub fn check_transactions<'a>(
    history: &'a History,
    final_chain: &FinalChain,
    violations: &mut Violations,
) -> Vec<(Height, &'a AdminAction)> {
    let mut receipts = Receipts::new();
    for receipt in &history.transactions {
        match receipt.verify(&history.chain) {
            Ok(header) => {
                receipts.insert((header.height, receipt.result.leaf_index), receipt);
            }
            Err(error) => {
                let transaction_id = receipt.transaction.compute_id();
                violations.add(Check::ValidProof, format!("transaction {transaction_id}: {error}"));
            }
        }
    }
    let mut transaction_ids = HashSet::new();
    let mut references = HashSet::new();
    let mut actions = Vec::new();
    for (&(height, _), TransactionReceipt { transaction, result, .. }) in &receipts {
        let action = &transaction.action;
        let mut is_new = transaction_ids.insert(transaction.compute_id());
        if result.outcome == TransactionOutcome::Applied {
            actions.push((height, action));
            if let AdminAction::RecordPayment { reference, .. } = action {
                is_new &= references.insert(reference);
            }
        }
        if !is_new {
            violations
                .add(Check::ExactlyOnce, format!("{action:?} is repeated at height {height}"));
        }
    }
    check_headers(history, final_chain, &receipts, &actions, violations);
    actions
}

/// A block has a leaf for each earlier participant, each transaction and each result, so its
/// `leaf_count` reveals a transaction that has no receipt.
fn check_headers(
    history: &History,
    final_chain: &FinalChain,
    receipts: &Receipts,
    actions: &[(Height, &AdminAction)],
    violations: &mut Violations,
) {
    let mut result_counts = HashMap::<Height, usize>::new();
    for proven in &history.results {
        if let Some(header) = proven.finality_proof.headers.last() {
            *result_counts.entry(header.height).or_default() += proven.results.len();
        }
    }
    let mut participant_count = history.chain.genesis().participants.len();
    let mut pending_digest = None;
    for header in final_chain.iter_headers() {
        let height = header.height;
        let leaf_count = header.leaf_count as usize;
        let result_count = result_counts.get(&height).copied().unwrap_or_default();
        let transaction_count = receipts.range((height, 0)..(height.next(), 0)).count();
        // A producer submits the activation of a change, so it has no receipt.
        let activation_count = usize::from(header.node_change.is_some());
        let expected = participant_count + transaction_count + activation_count + result_count;
        // `ReceiptIsKept` reports missing final results.
        if leaf_count != expected && result_count >= header.trade_count as usize {
            let description =
                format!("height {height} has {leaf_count} leaves; expected {expected}");
            violations.add(Check::SubmittedTerms, description);
        }

        if let Some(actual) = header.node_change
            && let expected = pending_digest.take()
            && expected != Some(actual)
        {
            let description =
                format!("height {height} has node_change {actual}; expected {expected:?}");
            violations.add(Check::SubmittedTerms, description);
        }
        for (_, action) in actions.iter().filter(|(action_height, _)| *action_height == height) {
            match action {
                AdminAction::AdmitParticipant { .. } => participant_count += 1,
                AdminAction::ChangeNodes(change) => pending_digest = Some(change.compute_digest()),
                _ => {}
            }
        }
    }
}
