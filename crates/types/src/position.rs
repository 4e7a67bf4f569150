//! Net energy positions, and the `positions_root` of an account.
//!
//! The root covers a trie of positions and a short list of recent changes that are not yet in the
//! trie. A block therefore rewrites the tries of few of the accounts that it changes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::merkle::{LeafHasher, LeafKind, TrieEntry, compute_trie_root, hash_node};
use crate::varint::{append_varint, encode_zigzag};
use crate::{Amount, Hash, Name, Quantity, QuarterHour, TradeRef, append_encoding};

/// The number of units of a position in one unit of a quantity. It is divisible by 4.
const POSITION_UNITS_PER_QUANTITY_UNIT: u32 = 100;
/// The number of distinct positions that the changes of one account rarely exceed.
const EXPECTED_POSITION_COUNT: usize = 400;

/// A participant's net energy in one zone and quarter-hour. A buyer's is positive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Position {
    pub zone: Name,
    pub delivery_start: QuarterHour,
    pub net_quantity_mwh: Amount,
}

/// A [`Position`] as the state commits to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PositionRecord {
    pub zone_index: u16,
    pub delivery_start: QuarterHour,
    pub net_quantity_mwh: Amount,
}

impl TrieEntry for PositionRecord {
    const BUCKET_SIZE: usize = 32;

    /// Returns the key in the trie. Trading concentrates on the nearest deliveries, and with this
    /// order they share few leaves.
    #[inline]
    fn get_key(&self) -> u128 {
        u128::from(self.delivery_start.0) << u16::BITS | u128::from(self.zone_index)
    }

    /// The keys of `records` are increasing.
    fn hash_bucket(hasher: &mut LeafHasher, records: &[Self]) -> Hash {
        hasher.hash_with(LeafKind::Positions, |output| {
            let mut previous_key = 0;
            for record in records {
                append_varint(output, record.get_key() - previous_key);
                append_varint(output, encode_zigzag(record.net_quantity_mwh.0));
                previous_key = record.get_key();
            }
        })
    }
}

/// One party's side of a settled trade.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct PositionChange {
    pub zone_index: u16,
    pub delivery_start: QuarterHour,
    pub duration_min: u8,
    /// The total energy, which is negative for the seller.
    pub quantity_mwh: Quantity,
}

impl PositionChange {
    /// Iterates over the equal shares of the change's quarter-hours.
    #[inline]
    pub fn iter_shares(&self) -> impl Iterator<Item = PositionRecord> + use<> {
        let &Self { zone_index, delivery_start, duration_min, quantity_mwh } = self;
        let period_count = u32::from(duration_min / 15).max(1);
        let unit_count = POSITION_UNITS_PER_QUANTITY_UNIT / period_count;
        let net_quantity_mwh = Amount(i128::from(quantity_mwh.0) * i128::from(unit_count));
        (0..period_count).map(move |offset| PositionRecord {
            zone_index,
            delivery_start: QuarterHour(delivery_start.0.saturating_add(offset)),
            net_quantity_mwh,
        })
    }
}

/// Spreads `changes` over their quarter-hours, and returns the sum for each in any order.
pub fn sum_position_changes<'a>(
    changes: impl Iterator<Item = &'a PositionChange>,
) -> impl Iterator<Item = PositionRecord> {
    let mut sums = HashMap::<_, i128>::with_capacity(EXPECTED_POSITION_COUNT);
    changes.flat_map(PositionChange::iter_shares).for_each(|share| {
        *sums.entry((share.zone_index, share.delivery_start)).or_default() +=
            share.net_quantity_mwh.0;
    });
    sums.into_iter().map(|((zone_index, delivery_start), sum)| PositionRecord {
        zone_index,
        delivery_start,
        net_quantity_mwh: Amount(sum),
    })
}

impl TradeRef<'_> {
    /// Returns the changes of the buyer's and the seller's positions.
    #[inline]
    pub fn list_position_changes(&self, zone_index: usize) -> [PositionChange; 2] {
        [self.quantity_mwh, Quantity(-self.quantity_mwh.0)].map(|quantity_mwh| PositionChange {
            zone_index: zone_index as u16,
            delivery_start: self.delivery_start,
            duration_min: self.duration_min,
            quantity_mwh,
        })
    }
}

/// The digest of an account's recent changes, which can be extended without reading them again.
#[derive(Clone)]
pub struct ChangeHasher(Sha256);

impl ChangeHasher {
    pub fn new(changes: &[PositionChange]) -> Self {
        let mut hasher = Self(Sha256::new_with_prefix([LeafKind::PositionChanges as u8]));
        hasher.append_changes(changes);
        hasher
    }

    pub fn append_changes(&mut self, changes: &[PositionChange]) {
        let mut bytes = Vec::with_capacity(size_of_val(changes));
        changes.iter().for_each(|change| append_encoding(&mut bytes, change));
        self.0.update(bytes);
    }

    pub fn compute_positions_root(&self, trie_root: Hash) -> Hash {
        hash_node(&trie_root, &Hash(self.0.clone().finalize().into()))
    }
}

/// Returns the `positions_root` of the net positions `records`, whose keys are distinct.
pub fn compute_positions_root(
    records: &[PositionRecord],
    recent_changes: &[PositionChange],
) -> Hash {
    let mut earlier: BTreeMap<_, _> = records.iter().map(|r| (r.get_key(), *r)).collect();
    for sum in sum_position_changes(recent_changes.iter()) {
        let zero = PositionRecord { net_quantity_mwh: Amount(0), ..sum };
        let Amount(net) = &mut earlier.entry(sum.get_key()).or_insert(zero).net_quantity_mwh;
        // False values may overflow. They give a false root either way.
        *net = net.wrapping_sub(sum.net_quantity_mwh.0);
    }
    let earlier: Vec<_> = earlier.into_values().filter(|r| r.net_quantity_mwh.0 != 0).collect();
    let trie_root = compute_trie_root(&mut LeafHasher::default(), &earlier);
    ChangeHasher::new(recent_changes).compute_positions_root(trie_root)
}
