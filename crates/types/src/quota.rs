//! The unit in which the ledger and the producers count pending confirmations.

use crate::TradeRef;

/// The bytes of a `trade_id` that one unit of `pending_quota` covers.
const TRADE_ID_BYTES_PER_UNIT: usize = 40;

/// Returns the units of `pending_quota` that a pending confirmation of `trade` uses, from 1 to 10.
/// They depend on its identity alone, so a replacement needs no quota.
#[inline]
pub fn count_quota_units(trade: &TradeRef) -> u8 {
    trade.trade_id_bytes().len().div_ceil(TRADE_ID_BYTES_PER_UNIT) as u8
}
