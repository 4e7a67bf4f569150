//! Asks the validators whether the terms of refusals are pending.

use futures_util::{StreamExt, TryStreamExt, stream};
use hinterland_client_core::refusals::{CheckedRefusals, Refusal};
use hinterland_types::{Name, Trade};

use crate::failover::repeat_read;
use crate::{ChainReader, ReadError};

/// For more refusals, one list of the open items replaces a lookup of each.
const MAX_LOOKUP_COUNT: usize = 100;
const MAX_CONCURRENT_LOOKUPS: usize = 4;

pub(crate) async fn check_refusals(
    reader: ChainReader,
    signer: Name,
    refusals: Vec<Refusal>,
) -> CheckedRefusals {
    let trades = repeat_read(|| list_pending_trades(&reader, signer, &refusals)).await;
    // No honest validator has answered above the height that is final now.
    repeat_read(|| reader.synchronize_height()).await;
    // An extended gate decides whether other pending terms have superseded a replacement.
    let directory = match !trades.is_empty() && refusals.iter().any(|r| r.intent.is_correction()) {
        true => repeat_read(|| reader.refresh_directory()).await,
        false => reader.get_directory(),
    };
    let gates = (&*reader.chain(), &directory.state().gate_extensions[..]);
    CheckedRefusals::new(gates, refusals, &trades, reader.get_verified_height())
}

async fn list_pending_trades(
    reader: &ChainReader,
    signer: Name,
    refusals: &[Refusal],
) -> Result<Vec<Trade>, ReadError> {
    // A counterparty can make the list fail, but no lookup.
    if refusals.len() > MAX_LOOKUP_COUNT
        && let Ok(items) = reader.list_open_items(signer).await
    {
        let own_items = items.into_iter().filter(|item| item.submitter == signer);
        return Ok(own_items.map(|item| item.trade).collect());
    }
    let identities = Vec::from_iter(refusals.iter().map(|r| r.result.trade().to_identity()));
    let lookups = stream::iter(identities)
        .map(|identity| async move { reader.find_pending_terms(signer, &identity).await });
    let trades: Vec<_> = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
    Ok(trades.into_iter().flatten().collect())
}
