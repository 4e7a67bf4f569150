//! Finds out whether refused terms are pending nevertheless.
//!
//! The ledger answers `suspended`, `outside_limits` and `outside_window` without a look at the
//! pending confirmation, which an earlier batch of any process with this key may have stored.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use hinterland_types::{Intent, Name, Outcome, Trade};

use crate::originals::repeat_read;
use crate::tracker::{CheckedRefusals, Refusal};
use crate::{ChainReader, ReadError};

/// For more refusals, one list of the open items replaces a lookup of each.
const MAX_LOOKUP_COUNT: usize = 100;
const MAX_CONCURRENT_LOOKUPS: usize = 4;

pub(crate) async fn check_refusals(
    reader: ChainReader,
    signer: Name,
    mut refusals: Vec<Refusal>,
) -> CheckedRefusals {
    let trades = repeat_read(|| list_pending_trades(&reader, signer, &refusals)).await;
    let trades = HashMap::<_, _>::from_iter(trades.iter().map(|t| (t.to_identity(), t)));
    let find_pending =
        |refusal: &Refusal| trades.get(&refusal.result.trade().to_identity()).copied();
    for refusal in &mut refusals {
        refusal.result.is_superseded =
            find_pending(refusal).is_some_and(|trade| is_overtaken(&reader, refusal, trade));
    }
    let (pending, absent) =
        refusals.into_iter().partition(|r| find_pending(r) == Some(r.result.trade()));
    // No honest validator has answered above the height that is final now.
    repeat_read(|| reader.synchronize_height()).await;
    CheckedRefusals { pending, absent, height: reader.get_verified_height() }
}

/// Returns whether the signer's `pending` terms are those of a later replacement. Terms whose gate
/// has closed cause a `mismatch` too.
fn is_overtaken(
    reader: &ChainReader,
    Refusal { intent, result, .. }: &Refusal,
    pending: &Trade,
) -> bool {
    let chain = reader.chain();
    let gate_closure = Duration::from_mins(chain.parameters().gate_closure_min.into());
    let refused_at = chain.get_slot_start(result.results.header().slot);
    (*intent, result.outcome()) == (Intent::Replace, Outcome::Mismatch)
        && refused_at + gate_closure < pending.delivery_start.start()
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
