//! One participant's undelivered positions in the zones that have a risk price, and their exposure.
//!
//! An account's positions are a trie and a list of changes, in which one lookup takes microseconds.
//! This index answers from two hash maps. A block copies only the small one.

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use hinterland_types::{Amount, PositionChange, PositionRecord, Price, QuarterHour};

use crate::positions::Positions;

/// The units of the product of a position and a price in one unit of an [`Amount`].
const UNITS_PER_AMOUNT_UNIT: u128 = 100;
/// `recent` is merged once it exceeds this length plus a sixteenth of that of `merged`.
const MIN_MERGE_LENGTH: usize = 24;

/// Net energy in units of 0.00001 MWh, by the key of a [`PositionRecord`].
type NetPositions = HashMap<u64, i128>;

#[derive(Clone, Default)]
pub(super) struct ShortPositions {
    merged: Arc<NetPositions>,
    /// Its values replace those of `merged`.
    recent: Arc<NetPositions>,
    /// The exact sum over the undelivered short positions, in units of 0.0000001.
    exact_exposure: i128,
}

fn get_key(zone_index: u16, delivery_start: QuarterHour) -> u64 {
    u64::from(delivery_start.0) << u16::BITS | u64::from(zone_index)
}

fn get_short_quantity(net_quantity: i128) -> i128 {
    -net_quantity.min(0)
}

fn round_exposure_up(exact_exposure: i128) -> Amount {
    Amount(exact_exposure.unsigned_abs().div_ceil(UNITS_PER_AMOUNT_UNIT) as i128)
}

/// Iterates over the keys of the undelivered quarter-hours of `change`, each with its energy.
fn iter_shares(
    change: &PositionChange,
    first_undelivered: QuarterHour,
) -> impl Iterator<Item = (u64, i128)> {
    let undelivered = change.iter_shares().filter(move |r| r.delivery_start >= first_undelivered);
    undelivered.map(|r| (get_key(r.zone_index, r.delivery_start), r.net_quantity_mwh.0))
}

impl ShortPositions {
    pub fn new(
        positions: &Positions,
        risk_prices: &[Price],
        first_undelivered: QuarterHour,
    ) -> Self {
        if risk_prices.is_empty() {
            return Self::default();
        }
        let get_price =
            |zone_index: u16| risk_prices.get(usize::from(zone_index)).map_or(0, |p| p.0);
        let mut merged = NetPositions::default();
        for record in positions.iter_summands(first_undelivered) {
            let PositionRecord { zone_index, delivery_start, net_quantity_mwh } = record;
            if get_price(zone_index) != 0 {
                *merged.entry(get_key(zone_index, delivery_start)).or_default() +=
                    net_quantity_mwh.0;
            }
        }
        let exposures = merged
            .iter()
            .map(|(&key, &net)| get_short_quantity(net) * i128::from(get_price(key as u16)));
        Self { exact_exposure: exposures.sum(), merged: merged.into(), recent: Arc::default() }
    }

    pub fn get_exposure(&self) -> Amount {
        round_exposure_up(self.exact_exposure)
    }

    fn get_net_quantity(&self, key: u64) -> i128 {
        self.recent.get(&key).or_else(|| self.merged.get(&key)).copied().unwrap_or(0)
    }

    /// Returns the exposure that `change` would lead to.
    pub fn predict_exposure(
        &self,
        change: &PositionChange,
        risk_price: Price,
        first_undelivered: QuarterHour,
    ) -> Amount {
        let increases = iter_shares(change, first_undelivered).map(|(key, share)| {
            let net = self.get_net_quantity(key);
            get_short_quantity(net + share) - get_short_quantity(net)
        });
        round_exposure_up(self.exact_exposure + increases.sum::<i128>() * i128::from(risk_price.0))
    }

    #[inline]
    pub fn apply_change(
        &mut self,
        change: &PositionChange,
        risk_price: Price,
        first_undelivered: QuarterHour,
    ) {
        let recent = Arc::make_mut(&mut self.recent);
        let mut increase = 0;
        for (key, share) in iter_shares(change, first_undelivered) {
            let net = recent.entry(key).or_insert_with(|| *self.merged.get(&key).unwrap_or(&0));
            increase += get_short_quantity(*net + share) - get_short_quantity(*net);
            *net += share;
        }
        self.exact_exposure += increase * i128::from(risk_price.0);
    }

    /// Removes the exposure of the quarter-hour `delivered`, which has just ended.
    pub fn release_delivery(&mut self, delivered: QuarterHour, risk_prices: &[Price]) {
        for (price, zone_index) in risk_prices.iter().zip(0..) {
            let net = self.get_net_quantity(get_key(zone_index, delivered));
            self.exact_exposure -= get_short_quantity(net) * i128::from(price.0);
        }
    }

    /// Bounds what the next block copies, and drops delivered and empty positions.
    pub fn merge_if_large(&mut self, first_undelivered: QuarterHour) {
        if self.recent.len() > MIN_MERGE_LENGTH + self.merged.len() / 16 {
            let merged = Arc::make_mut(&mut self.merged);
            let empty = NetPositions::with_capacity(MIN_MERGE_LENGTH);
            merged.extend(std::mem::replace(&mut self.recent, empty.into()).iter());
            merged.retain(|&key, &mut net| net != 0 && key >= get_key(0, first_undelivered));
        }
    }
}
