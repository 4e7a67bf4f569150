//! One participant's undelivered positions in the zones that have a risk price, and their exposure.
//!
//! An account's positions are a trie and a list of changes, in which one lookup takes microseconds.
//! This index has sorted arrays, which versions share, and the latest changes inline, so that
//! most blocks copy no array of a participant. See `journal/ledger/exposure.md`.

use std::sync::Arc;

use arrayvec::ArrayVec;
use hinterland_types::prefetch::prefetch_value;
use hinterland_types::{Amount, HourQuantities, PositionChange, Price, QuarterHour, ZoneHour};

use crate::positions::Positions;

/// The units of the product of a position and a price in one unit of an [`Amount`].
const UNITS_PER_AMOUNT_UNIT: u128 = 100;
/// With eight zones, a full page takes 2.5 KB.
const HOURS_PER_PAGE: u32 = 4;
/// The number of a participant's changes whose pages are loaded in advance.
const MAX_PREFETCH_COUNT: usize = 6;
const MAX_RECENT_COUNT: usize = 12;

/// The net positions in all zones during `HOURS_PER_PAGE` hours, ordered by key.
type Page = Vec<(ZoneHour, HourQuantities)>;

#[derive(Clone, Default)]
pub(super) struct ShortPositions {
    /// Ordered by their numbers.
    pages: Arc<Vec<(u32, Arc<Page>)>>,
    /// The changes that `pages` lacks.
    recent_changes: ArrayVec<PositionChange, MAX_RECENT_COUNT>,
    /// The exact sum over the undelivered short positions, in units of 0.0000001.
    exact_exposure: i128,
}

fn get_page_number(hour: ZoneHour) -> u32 {
    hour.get_hour() / HOURS_PER_PAGE
}

fn get_short_quantity(net_quantity: i128) -> i128 {
    -net_quantity.min(0)
}

/// Returns by how much `shares` raise the short energy of `nets`.
#[inline(always)]
fn compute_short_increase(nets: &HourQuantities, shares: &HourQuantities) -> i128 {
    let get_increase = |(&net, share)| get_short_quantity(net + share) - get_short_quantity(net);
    nets.iter().zip(shares).map(get_increase).sum()
}

fn round_exposure_up(exact_exposure: i128) -> Amount {
    Amount(exact_exposure.unsigned_abs().div_ceil(UNITS_PER_AMOUNT_UNIT) as i128)
}

/// Returns the value of `key` in the sorted `entries`. It inserts the default if there is none.
#[inline(always)]
fn edit_entry<K: Ord + Copy, V: Default>(entries: &mut Vec<(K, V)>, key: K) -> &mut V {
    let index = entries.binary_search_by_key(&key, |entry| entry.0).unwrap_or_else(|index| {
        entries.insert(index, (key, V::default()));
        index
    });
    &mut entries[index].1
}

fn find_entry<K: Ord + Copy, V>(entries: &[(K, V)], key: K) -> Option<&V> {
    Some(&entries[entries.binary_search_by_key(&key, |entry| entry.0).ok()?].1)
}

#[inline(always)]
fn add_quantities(nets: &mut HourQuantities, shares: HourQuantities) {
    (0..shares.len()).for_each(|quarter| nets[quarter] += shares[quarter]);
}

/// Adds `shares` to the positions of `hour`, and returns the increase of the short energy.
#[inline(always)]
fn add_shares(pages: &mut Vec<(u32, Arc<Page>)>, hour: ZoneHour, shares: HourQuantities) -> i128 {
    let nets = edit_entry(Arc::make_mut(edit_entry(pages, get_page_number(hour))), hour);
    let increase = compute_short_increase(nets, &shares);
    add_quantities(nets, shares);
    increase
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
        let mut pages = Vec::new();
        let mut exact_exposure = 0;
        for record in positions.iter_summands(first_undelivered) {
            let price = risk_prices.get(usize::from(record.zone_index)).map_or(0, |price| price.0);
            if price != 0 {
                let (hour, quarter) =
                    ZoneHour::locate_delivery(record.zone_index, record.delivery_start);
                let mut shares = HourQuantities::default();
                shares[quarter] = record.net_quantity_mwh.0;
                exact_exposure += add_shares(&mut pages, hour, shares) * i128::from(price);
            }
        }
        Self { pages: pages.into(), recent_changes: ArrayVec::new(), exact_exposure }
    }

    pub fn get_exposure(&self) -> Amount {
        round_exposure_up(self.exact_exposure)
    }

    fn get_net_quantities(&self, hour: ZoneHour) -> HourQuantities {
        let page = find_entry(&self.pages, get_page_number(hour));
        let mut nets = page.and_then(|page| find_entry(page, hour)).copied().unwrap_or_default();
        let changes = self.recent_changes.iter().filter(|c| c.zone_index == hour.get_zone_index());
        for (other_hour, shares) in changes.flat_map(|change| change.iter_hours(QuarterHour(0))) {
            if other_hour == hour {
                add_quantities(&mut nets, shares);
            }
        }
        nets
    }

    /// Returns by how much `change` would raise the short energy.
    fn predict_short_increase(
        &self,
        change: &PositionChange,
        first_undelivered: QuarterHour,
    ) -> i128 {
        (change.iter_hours(first_undelivered))
            .map(|(hour, shares)| compute_short_increase(&self.get_net_quantities(hour), &shares))
            .sum()
    }

    /// Returns the exposure that `change` would lead to.
    pub fn predict_exposure(
        &self,
        change: &PositionChange,
        risk_price: Price,
        first_undelivered: QuarterHour,
    ) -> Amount {
        let increase = self.predict_short_increase(change, first_undelivered);
        round_exposure_up(self.exact_exposure + increase * i128::from(risk_price.0))
    }

    /// The number of dependent cache misses that [`Self::apply_changes`] takes.
    pub const PREFETCH_DEPTH: usize = 4;

    /// Loads what `changes` read into the processor's cache, `depth` pointers away.
    pub fn prefetch_pages<'a>(
        &self,
        changes: impl Iterator<Item = &'a PositionChange>,
        depth: usize,
    ) {
        let pages = changes.take(MAX_PREFETCH_COUNT).filter_map(|change| {
            let (hour, _) = ZoneHour::locate_delivery(change.zone_index, change.delivery_start);
            find_entry(&self.pages, get_page_number(hour))
        });
        match depth {
            0 => prefetch_value(&*self.pages),
            1 => prefetch_value(&self.pages[..]),
            2 => pages.for_each(|page| prefetch_value(&**page)),
            _ => pages.for_each(|page| prefetch_value(&page[..])),
        }
    }

    /// Each of `changes` is in a zone that has one of `risk_prices`.
    pub fn apply_changes<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a PositionChange> + Clone,
        risk_prices: &[Price],
        first_undelivered: QuarterHour,
    ) {
        let get_price =
            |change: &PositionChange| i128::from(risk_prices[usize::from(change.zone_index)].0);
        if changes.clone().nth(self.recent_changes.remaining_capacity()).is_none() {
            for change in changes {
                self.exact_exposure +=
                    self.predict_short_increase(change, first_undelivered) * get_price(change);
                self.recent_changes.push(*change);
            }
            return;
        }
        let pages = Arc::make_mut(&mut self.pages);
        let first_number = get_page_number(ZoneHour::locate_delivery(0, first_undelivered).0);
        pages.drain(..pages.partition_point(|&(number, _)| number < first_number));
        // The exposure already includes these.
        for change in self.recent_changes.drain(..) {
            for (hour, shares) in change.iter_hours(first_undelivered) {
                add_shares(pages, hour, shares);
            }
        }
        for change in changes {
            let price = get_price(change);
            for (hour, shares) in change.iter_hours(first_undelivered) {
                self.exact_exposure += add_shares(pages, hour, shares) * price;
            }
        }
    }

    /// Removes the exposure of the quarter-hour `delivered`, which has just ended.
    pub fn release_delivery(&mut self, delivered: QuarterHour, risk_prices: &[Price]) {
        for (price, zone_index) in risk_prices.iter().zip(0..) {
            let (hour, quarter) = ZoneHour::locate_delivery(zone_index, delivered);
            let net = self.get_net_quantities(hour)[quarter];
            self.exact_exposure -= get_short_quantity(net) * i128::from(price.0);
        }
    }
}
