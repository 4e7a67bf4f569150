//! Net energy positions, and the `positions_root` of an account.
//!
//! The root covers a trie of positions and a short list of recent changes that are not yet in the
//! trie. A block therefore rewrites the tries of few of the accounts that it changes.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::merkle::{LeafHasher, LeafKind, TrieEntry, compute_trie_root, hash_node};
use crate::varint::{append_varint, encode_zigzag};
use crate::{Amount, Hash, Name, Quantity, QuarterHour, TradeRef};

/// The number of units of a position in one unit of a quantity. It is divisible by 4.
const POSITION_UNITS_PER_QUANTITY_UNIT: u32 = 100;
/// The number of hours and zones that the changes of one account rarely exceed.
const EXPECTED_HOUR_COUNT: usize = 110;
const QUARTERS_PER_HOUR: u32 = 4;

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
    /// Returns the number of its quarter-hours, and the energy of each in the units of a position.
    #[inline]
    fn get_share(&self) -> (u32, i128) {
        let period_count = u32::from(self.duration_min / 15).max(1);
        let unit_count = POSITION_UNITS_PER_QUANTITY_UNIT / period_count;
        (period_count, i128::from(self.quantity_mwh.0) * i128::from(unit_count))
    }

    /// Iterates over the equal shares of the change's quarter-hours.
    #[inline]
    pub fn iter_shares(&self) -> impl Iterator<Item = PositionRecord> + use<> {
        let &Self { zone_index, delivery_start, .. } = self;
        let (period_count, share) = self.get_share();
        (0..period_count).map(move |offset| PositionRecord {
            zone_index,
            delivery_start: QuarterHour(delivery_start.0.saturating_add(offset)),
            net_quantity_mwh: Amount(share),
        })
    }

    /// Iterates over the shares from `first_delivery` on, by hour. Most changes are within one.
    #[inline(always)]
    pub fn iter_hours(
        &self,
        first_delivery: QuarterHour,
    ) -> impl Iterator<Item = (ZoneHour, HourQuantities)> + use<> {
        let (zone_index, (period_count, share)) = (self.zone_index, self.get_share());
        let start = self.delivery_start.0.max(first_delivery.0);
        let end = self.delivery_start.0.saturating_add(period_count);
        let end_hour = if start < end { end.div_ceil(QUARTERS_PER_HOUR) } else { 0 };
        (start / QUARTERS_PER_HOUR..end_hour).map(move |hour| {
            // A mask instead of a branch, which the mixed durations would make unpredictable.
            let get_share = |quarter: u32| {
                let offset = (hour * QUARTERS_PER_HOUR + quarter).wrapping_sub(start);
                share & -i128::from(offset < end - start)
            };
            (
                ZoneHour::new(hour, zone_index),
                [get_share(0), get_share(1), get_share(2), get_share(3)],
            )
        })
    }
}

/// The energy of each quarter of an hour, in the units of a position.
pub type HourQuantities = [i128; QUARTERS_PER_HOUR as usize];

/// An hour in a zone. They are ordered by the hour first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub struct ZoneHour(u64);

impl ZoneHour {
    #[inline]
    fn new(hour: u32, zone_index: u16) -> Self {
        Self(u64::from(hour) << u16::BITS | u64::from(zone_index))
    }

    /// Returns the hour of `delivery_start`, and its index in the [`HourQuantities`].
    #[inline]
    pub fn locate_delivery(zone_index: u16, delivery_start: QuarterHour) -> (Self, usize) {
        let hour = Self::new(delivery_start.0 / QUARTERS_PER_HOUR, zone_index);
        (hour, (delivery_start.0 % QUARTERS_PER_HOUR) as usize)
    }

    /// Returns the number of hours since the Unix epoch.
    #[inline]
    pub fn get_hour(self) -> u32 {
        (self.0 >> u16::BITS) as u32
    }

    #[inline]
    pub fn get_zone_index(self) -> u16 {
        self.0 as u16
    }
}

/// Spreads `changes` over their quarter-hours, and returns the sums that are not zero, ordered by key.
pub fn sum_position_changes<'a>(
    changes: impl Iterator<Item = &'a PositionChange>,
) -> Vec<PositionRecord> {
    let mut sums = HashMap::<ZoneHour, HourQuantities>::with_capacity(EXPECTED_HOUR_COUNT);
    changes.for_each(|change| {
        for (hour, shares) in change.iter_hours(QuarterHour(0)) {
            let sums = sums.entry(hour).or_default();
            (0..shares.len()).for_each(|quarter| sums[quarter] += shares[quarter]);
        }
    });
    let mut hours = Vec::from_iter(sums.iter().map(|(&hour, sums)| (hour, sums)));
    hours.sort_unstable_by_key(|&(hour, _)| hour);
    let mut records = Vec::with_capacity(hours.len() * QUARTERS_PER_HOUR as usize);
    for zones in hours.chunk_by(|left, right| left.0.get_hour() == right.0.get_hour()) {
        for quarter in 0..QUARTERS_PER_HOUR {
            records.extend(zones.iter().map(|(hour, sums)| PositionRecord {
                zone_index: hour.get_zone_index(),
                delivery_start: QuarterHour(hour.get_hour() * QUARTERS_PER_HOUR + quarter),
                net_quantity_mwh: Amount(sums[quarter as usize]),
            }));
        }
    }
    records.retain(|record| record.net_quantity_mwh.0 != 0);
    records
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
        for change in changes {
            let mut bytes = ArrayVec::<u8, { size_of::<PositionChange>() }>::new();
            BorshSerialize::serialize(change, &mut bytes).expect("the encoding has no padding");
            self.0.update(bytes);
        }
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
