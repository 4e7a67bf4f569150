//! What `submit` knows about each trade, and its report of that.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Result, ensure};
use hinterland_trade_import::TradeList;
use hinterland_types::{Height, Outcome};

use super::receipts::ReceiptOutput;
use crate::terminal::open_standard_output;

#[derive(Clone, Copy, Default)]
pub struct TradeStatus {
    pub outcome: Option<Outcome>,
    /// The height of the saved receipt, or 0.
    pub receipt_height: Height,
    /// Whether the ledger has executed it, even if it waits for quota.
    pub has_answer: bool,
    pub is_superseded: bool,
    pub is_cancelled: bool,
}

pub fn report_statuses(
    trades: &TradeList,
    statuses: &[TradeStatus],
    output: &ReceiptOutput,
    is_replacement: bool,
) -> Result<()> {
    // Most trades have the result of their predecessor.
    let mut results: BTreeMap<String, (usize, TradeStatus)> = BTreeMap::new();
    for group in statuses.chunk_by(|a, b| get_result_key(a) == get_result_key(b)) {
        results.entry(format_result(&group[0])).or_insert((0, group[0])).0 += group.len();
    }
    let mut stdout = open_standard_output();
    for index in trades.iter_row_indexes() {
        let (status, [buyer, seller, _]) = (&statuses[index], trades.get_names(index));
        let (trade_id, result) = (trades.get_trade_id(index), format_result(status));
        write!(stdout, "{trade_id}\t{result}\t{buyer}\t{seller}")?;
        if status.receipt_height > Height(0) {
            write!(stdout, "\t{}\t{}", status.receipt_height, output.get_path(index).display())?;
        }
        writeln!(stdout)?;
    }
    stdout.flush()?;
    let mut failed_count = 0;
    for (result, (count, TradeStatus { outcome, is_cancelled, .. })) in results {
        let explanation = match is_cancelled {
            true => ": the trade settled, and the operators have reversed it",
            false => explain_outcome(outcome, is_replacement),
        };
        eprintln!("{count} {result}{explanation}");
        failed_count += if outcome == Some(Outcome::Settled) && !is_cancelled { 0 } else { count };
    }
    ensure!(failed_count == 0, "{failed_count} of {} trades did not settle", statuses.len());
    Ok(())
}

fn get_result_key(status: &TradeStatus) -> (Option<Outcome>, bool, bool) {
    (status.outcome, status.is_superseded, status.is_cancelled)
}

fn format_result(status: &TradeStatus) -> String {
    match status.outcome {
        _ if status.is_superseded => "superseded".into(),
        _ if status.is_cancelled => "cancelled".into(),
        outcome => outcome.map_or("unknown".into(), |outcome| outcome.to_string()),
    }
}

fn explain_outcome(outcome: Option<Outcome>, is_replacement: bool) -> &'static str {
    match outcome {
        None => ": no verified answer arrived; the trade may still execute, so submit it again",
        Some(Outcome::Pending) => {
            ": the other party has not confirmed; submit again for the result"
        }
        Some(Outcome::CreditRejected) => ": a party would exceed its credit limit and collateral",
        Some(Outcome::Expired) => ": the gate closed before the other party confirmed",
        // The ledger now refuses these terms with every intent.
        Some(Outcome::Conflict) if is_replacement => {
            ": the trade_id has a final result with other terms, or was withdrawn; see `hinterland trade`. \
             If the row is a new trade, give it a new trade_id. Only --allow-id-reuse can reuse a free one"
        }
        Some(Outcome::Conflict) => {
            ": the trade_id has a final result with other terms, or was withdrawn; see `hinterland trade`. \
             If the row is a new trade, give it a new trade_id, or pass --allow-id-reuse from 1 h after that \
             result's gate, with --replace if the ledger has already refused the row"
        }
        Some(Outcome::Mismatch) => ": the pending confirmation has other terms",
        Some(Outcome::Withdrawn) => {
            ": this member withdrew the trade; a new one needs a new trade_id"
        }
        Some(Outcome::QuotaExceeded) => {
            ": too many confirmations of this participant are pending; submit again once some have a result"
        }
        Some(Outcome::Unauthorised) => {
            ": a party has revoked the signer as its agent, which therefore gets no earlier result either"
        }
        Some(Outcome::Suspended) => {
            ": the signer, a party or the zone is suspended, the payer has no credit limit yet, or the \
             trade_id is locked for 10 s after an outage"
        }
        Some(Outcome::OutsideLimits) => {
            ": the price or the quantity exceeds the current limit; see `hinterland directory`"
        }
        Some(Outcome::OutsideWindow) => ": the gate has closed, or delivery is too far ahead",
        Some(Outcome::NotPending) => ": this member withdrew the trade before a restore",
        Some(Outcome::Settled | Outcome::Duplicate(_)) => "",
    }
}
