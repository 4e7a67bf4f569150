//! Finds the rows of a file that could settle a second trade under an earlier trade's `trade_id`.

use std::collections::HashMap;

use anyhow::{Context, Result};
use hinterland_client::ChainReader;
use hinterland_types::{Directory, Name, Outcome, Trade};

const MAX_EXPLAINED_ROWS: usize = 50;

/// Returns the outcome of each of `trades` that must not be sent, and prints their earlier results.
pub async fn find_refused_trades<'a>(
    reader: &ChainReader,
    signer: Name,
    trades: &[&'a Trade],
) -> Result<HashMap<&'a Trade, Outcome>> {
    // A revoked agent may not look a trade up, and may be authorised again before a batch executes.
    let unauthorised_trades = find_unauthorised_trades(reader, signer, trades).await?;
    let mut outcomes =
        HashMap::from_iter(unauthorised_trades.into_iter().map(|t| (t, Outcome::Unauthorised)));
    let trades = Vec::from_iter(trades.iter().copied().filter(|t| !outcomes.contains_key(t)));
    let results = reader.find_earlier_results(&trades).await.context(
        "nothing was sent, because no node with the permanent record could tell whether a trade_id \
         has been used before. Try again, or pass --allow-id-reuse to send the file without this check",
    )?;
    let reused_trades =
        trades.into_iter().zip(results).filter_map(|(t, result)| Some((t, result?)));
    for (index, (trade, result)) in reused_trades.enumerate() {
        outcomes.insert(trade, Outcome::Conflict);
        if index < MAX_EXPLAINED_ROWS {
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

/// Returns a trade only if `signer` may not confirm it after every change that is final now.
async fn find_unauthorised_trades<'a>(
    reader: &ChainReader,
    signer: Name,
    trades: &[&'a Trade],
) -> Result<Vec<&'a Trade>> {
    let check_authority = |directory: &Directory| {
        let is_unauthorised = |t: &&Trade| !directory.may_confirm(signer, t.buyer, t.seller);
        let unauthorised_trades = Vec::from_iter(trades.iter().copied().filter(is_unauthorised));
        if unauthorised_trades.is_empty() { Ok(()) } else { Err(unauthorised_trades) }
    };
    if check_authority(&reader.get_directory()).is_ok() {
        return Ok(Vec::new());
    }
    let result = reader.check_directory(check_authority).await.context("nothing was sent")?;
    Ok(result.err().unwrap_or_default())
}
