//! Finds the rows of a file that could settle a second trade under an earlier trade's `trade_id`.

use anyhow::{Context, Result};
use hinterland_client::{ChainReader, Objection};
use hinterland_trade_import::TradeList;
use hinterland_types::{Name, Outcome};

const MAX_EXPLAINED_ROWS: usize = 50;
/// This many trades are unpacked at a time.
const PART_LENGTH: usize = 50_000;

/// Returns the index and the outcome of each of `trades` that must not be sent, and prints their
/// earlier results.
pub async fn find_refused_trades(
    reader: &ChainReader,
    signer: Name,
    trades: &TradeList,
) -> Result<Vec<(usize, Outcome)>> {
    let (mut finder, mut refusals) = (reader.create_result_finder(), Vec::new());
    let mut explained_count = 0;
    for start in (0..trades.trade_count()).step_by(PART_LENGTH) {
        let indexes = start..trades.trade_count().min(start + PART_LENGTH);
        let part = Vec::from_iter(indexes.clone().map(|index| trades.get_trade(index)));
        let objections = finder.screen_trades(signer, &Vec::from_iter(&part)).await.context(
            "nothing was sent, because no node with the permanent record could tell whether a trade_id \
             has been used before. Try again, or pass --allow-id-reuse to send the file without this check",
        )?;
        for (index, objection) in indexes.zip(objections).filter_map(|(i, found)| Some((i, found?)))
        {
            refusals.push((index, objection.outcome()));
            if let Objection::ReusedId(result) = objection
                && explained_count < MAX_EXPLAINED_ROWS
            {
                explained_count += 1;
                eprintln!(
                    "trade {} is not sent: its trade_id has the result {} at height {}, with \
                     delivery_start {}",
                    result.trade().to_identity(),
                    result.outcome(),
                    result.height(),
                    result.trade().delivery_start
                );
            }
        }
    }
    Ok(refusals)
}
