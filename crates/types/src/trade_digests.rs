//! The digests of trades and of their identities.

use std::iter;

use crate::bulk_hash::{MessageWriter, hash_values};
use crate::merkle::LeafKind;
use crate::{Batch, Hash, IdentityDigest, Name, TradeIdentity, TradeRef};

/// Shorter batches are hashed together, because alone they would leave many SIMD lanes empty.
const MIN_GROUP_TRADE_COUNT: usize = 128;

/// The digests of a list of trades, in order.
#[derive(Debug, Clone)]
pub struct TradeDigests {
    pub identities: Vec<IdentityDigest>,
    /// Each covers every field of its trade.
    pub trades: Vec<Hash>,
}

impl TradeDigests {
    pub fn new<'a>(trades: impl Iterator<Item = TradeRef<'a>> + Clone) -> Self {
        let identities = trades.clone().map(|trade| (trade.buyer, trade.seller, trade.trade_id));
        let mut digests = Vec::with_capacity(trades.size_hint().0);
        hash_values(LeafKind::TradeIdentity, identities, write_identity)
            .for_each(|group| digests.extend(group));
        let identities = digests.iter().map(|digest| IdentityDigest(digest.truncate())).collect();
        let terms = digests.iter().zip(trades);
        let groups = hash_values(LeafKind::TradeTerms, terms, |writer, (identity, trade)| {
            let TradeRef { delivery_start, duration_min, quantity_mwh, price_per_mwh, .. } = trade;
            writer.write_value(identity);
            writer.write_name(trade.zone);
            writer.write_value(&(delivery_start, duration_min, quantity_mwh, price_per_mwh));
        });
        let mut trades = Vec::with_capacity(digests.len());
        groups.for_each(|group| trades.extend(group));
        Self { identities, trades }
    }
}

#[inline(always)]
fn write_identity(writer: &mut MessageWriter, (buyer, seller, trade_id): (&Name, &Name, &[u8])) {
    writer.write_name(buyer);
    writer.write_name(seller);
    writer.write_value(&trade_id);
}

impl Batch {
    /// Has the effect of [`Batch::get_digests`] on each of `batches`.
    pub fn compute_digests<'a>(batches: impl Iterator<Item = &'a Self>) {
        let mut group = Vec::new();
        let mut trades = Vec::new();
        for batch in batches.filter(|batch| batch.digests.get().is_none()) {
            if batch.trade_count() >= MIN_GROUP_TRADE_COUNT {
                batch.get_digests();
                continue;
            }
            group.push(batch);
            trades.extend(batch.iter_trades());
            if trades.len() >= MIN_GROUP_TRADE_COUNT {
                store_digests(&group, &trades);
                group.clear();
                trades.clear();
            }
        }
        store_digests(&group, &trades);
    }
}

/// `trades` are those of `batches`, in order.
fn store_digests(batches: &[&Batch], trades: &[TradeRef]) {
    let digests = TradeDigests::new(trades.iter().copied());
    let mut range = 0..0;
    for batch in batches {
        range = range.end..range.end + batch.trade_count();
        batch.digests.get_or_init(|| TradeDigests {
            identities: digests.identities[range.clone()].to_vec(),
            trades: digests.trades[range.clone()].to_vec(),
        });
    }
}

impl TradeIdentity {
    pub fn compute_digest(&self) -> IdentityDigest {
        let identity = (&self.buyer, &self.seller, self.trade_id.as_str().as_bytes());
        let group =
            hash_values(LeafKind::TradeIdentity, iter::once(identity), write_identity).next();
        IdentityDigest(group.expect("a value has a digest")[0].truncate())
    }
}
