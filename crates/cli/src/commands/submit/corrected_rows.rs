//! Finds the rows that the member has corrected in blocks that a restore has abandoned. The ledger has
//! forgotten those corrections, and only their receipts show them.

use anyhow::Result;
use hinterland_client::ChainReader;
use hinterland_trade_import::TradeList;
use hinterland_types::{Name, Outcome};

use super::Args;
use super::receipts::ReceiptOutput;
use super::sender::FileSender;

/// Turns each row that was withdrawn into a withdrawal, and refuses one whose identity had other terms.
pub async fn mark_corrected_rows(
    args: &Args,
    (reader, name): (&ChainReader, Name),
    trades: &TradeList,
    FileSender { output, statuses, withdrawals, .. }: &mut FileSender<'_>,
) -> Result<()> {
    let chain = reader.chain();
    let ReceiptOutput::Directory { directory, verifier, .. } = output else { return Ok(()) };
    if chain.iter_restores().next().is_none() {
        return Ok(());
    }
    chain
        .list_epoch_proofs(chain.epoch())
        .iter()
        .try_for_each(|proof| verifier.add_epoch(proof))?;
    let saved = verifier.list_saved_receipts(directory)?;
    for (index, status) in statuses.iter_mut().enumerate().filter(|(_, s)| s.outcome.is_none()) {
        let trade = trades.get_trade(index);
        let Some((path, receipt)) = verifier.find_abandoned_correction(&saved, &trade)? else {
            continue;
        };
        if args.allow_id_reuse && receipt.trade.delivery_start < trade.delivery_start {
            continue;
        }
        let (identity, path) = (trade.to_identity(), path.display());
        let change = if (receipt.result, receipt.submitter) == (Outcome::Withdrawn, name) {
            // The kept blocks may hold terms that the member had replaced before the withdrawal.
            withdrawals
                .insert(index, reader.find_pending_terms(name, &identity).await?.unwrap_or(trade));
            "that it was withdrawn, so the row is withdrawn again"
        } else if reader.has_terms(name, &trade).await? {
            "other terms than the ledger has now; repeat that correction if the row is pending"
        } else {
            status.outcome = Some(Outcome::Conflict);
            "other terms, so the row is not sent"
        };
        eprintln!(
            "trade {identity}: the abandoned receipt {path} shows {change}. To confirm the row \
             as it is, unless the trade has a final result by now, move that receipt out of the directory"
        );
    }
    Ok(())
}
