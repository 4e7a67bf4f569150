//! Finds the rows of a file that could settle a second trade under an earlier trade's `trade_id`.

use std::collections::HashMap;

use anyhow::{Context, Result};
use hinterland_client::{ChainReader, Objection};
use hinterland_types::{Name, Outcome, Trade};

const MAX_EXPLAINED_ROWS: usize = 50;

/// Returns the outcome of each of `trades` that must not be sent, and prints their earlier results.
pub async fn find_refused_trades<'a>(
    reader: &ChainReader,
    signer: Name,
    trades: &[&'a Trade],
) -> Result<HashMap<&'a Trade, Outcome>> {
    let objections = reader.screen_trades(signer, trades).await.context(
        "nothing was sent, because no node with the permanent record could tell whether a trade_id \
         has been used before. Try again, or pass --allow-id-reuse to send the file without this check",
    )?;
    let refused_trades = trades.iter().zip(objections).filter_map(|(&t, found)| Some((t, found?)));
    let mut outcomes = HashMap::new();
    for (index, (trade, objection)) in refused_trades.enumerate() {
        outcomes.insert(trade, objection.outcome());
        if let Objection::ReusedId(result) = objection
            && index < MAX_EXPLAINED_ROWS
        {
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
    Ok(outcomes)
}
