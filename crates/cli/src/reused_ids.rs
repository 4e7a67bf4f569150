//! Finds the rows of a file that would settle a second trade under an earlier trade's `trade_id`.

use std::collections::HashSet;

use anyhow::{Context, Result};
use hinterland_client::ChainReader;
use hinterland_types::{Name, Trade};

const MAX_EXPLAINED_ROWS: usize = 50;

/// Also prints their earlier results.
pub async fn find_reused_ids<'a>(
    reader: &ChainReader,
    signer: Name,
    trades: &[&'a Trade],
) -> Result<HashSet<&'a Trade>> {
    // A revoked agent may not look the other trades up, and the ledger refuses them.
    let directory = reader.get_directory();
    let is_authorised = |trade: &&Trade| directory.may_confirm(signer, trade.buyer, trade.seller);
    let trades = Vec::from_iter(trades.iter().copied().filter(is_authorised));
    let results = reader.find_earlier_results(&trades).await.context(
        "nothing was sent, because no node with the permanent record could tell whether a trade_id \
         has been used before. Try again, or pass --allow-id-reuse to send the file without this check",
    )?;
    let mut reused_trades = HashSet::new();
    for (trade, result) in trades.into_iter().zip(results) {
        let Some(result) = result else { continue };
        reused_trades.insert(trade);
        if reused_trades.len() <= MAX_EXPLAINED_ROWS {
            eprintln!(
                "trade {} is not sent: its trade_id has the result {} at height {}, with \
                 delivery_start {}",
                trade.to_identity(),
                result.outcome(),
                result.height(),
                result.trade().delivery_start
            );
        }
    }
    Ok(reused_trades)
}
