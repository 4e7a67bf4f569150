//! One participant's undelivered positions, their short energy per zone, and its exposure.
//!
//! An account's positions are a trie and a list of changes, in which one lookup takes microseconds.
//! This index has sorted arrays, which versions share, and the latest changes inline, so that
//! most blocks copy no array of a participant. See `journal/ledger/exposure.md`.

use std::ops::Range;
use std::sync::Arc;

use arrayvec::ArrayVec;
use hinterland_types::prefetch::prefetch_value;
use hinterland_types::{Amount, HourQuantities, PositionChange, Price, QuarterHour, ZoneHour};

use crate::positions::Positions;

/// The units of the product of a position and a price in one unit of an [`Amount`].
const UNITS_PER_AMOUNT_UNIT: u128 = 100;
/// With eight zones, a full page takes 2.5 KB.
const HOURS_PER_PAGE: u32 = 4;
/// It limits what the change of one position copies to 10 KB.
const ZONES_PER_PAGE: u16 = 32;
/// Per release. The pages that have ended during a long outage are thus freed over several quarter-hours.
const MAX_DROPPED_PERIOD_COUNT: u32 = 6;
/// The number of a participant's changes whose pages are loaded in advance.
const MAX_PREFETCH_COUNT: usize = 6;
const MAX_RECENT_COUNT: usize = 12;

/// The net positions in `ZONES_PER_PAGE` zones during a period of `HOURS_PER_PAGE` hours, ordered by key.
type Page = Vec<(ZoneHour, HourQuantities)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct PageKey {
    period: u32,
    zone_group: u16,
}

#[derive(Clone, Default)]
pub(super) struct ShortPositions {
    /// Ordered by their keys.
    pages: Arc<Vec<(PageKey, Arc<Page>)>>,
    /// The changes that `pages` lacks.
    recent_changes: ArrayVec<PositionChange, MAX_RECENT_COUNT>,
    /// The undelivered short energy, ordered by zone index.
    short_quantities: Vec<(u16, i128)>,
    /// Its value at the risk prices of the last [`Self::revalue_quantities`], in units of 0.0000001.
    exact_exposure: i128,
}

fn get_page_key(hour: ZoneHour) -> PageKey {
    let zone_group = hour.get_zone_index() / ZONES_PER_PAGE;
    PageKey { period: hour.get_hour() / HOURS_PER_PAGE, zone_group }
}

fn get_delivery_period(delivery_start: QuarterHour) -> u32 {
    get_page_key(ZoneHour::locate_delivery(0, delivery_start).0).period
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
fn add_shares(
    pages: &mut Vec<(PageKey, Arc<Page>)>,
    hour: ZoneHour,
    shares: HourQuantities,
) -> i128 {
    let nets = edit_entry(Arc::make_mut(edit_entry(pages, get_page_key(hour))), hour);
    let increase = compute_short_increase(nets, &shares);
    add_quantities(nets, shares);
    increase
}

impl ShortPositions {
    pub fn new(positions: &Positions, first_undelivered: QuarterHour) -> Self {
        let (mut pages, mut short_quantities) = (Vec::new(), Vec::new());
        for record in positions.iter_summands(first_undelivered) {
            let (hour, quarter) =
                ZoneHour::locate_delivery(record.zone_index, record.delivery_start);
            let mut shares = HourQuantities::default();
            shares[quarter] = record.net_quantity_mwh.0;
            let short_quantity: &mut i128 = edit_entry(&mut short_quantities, record.zone_index);
            *short_quantity += add_shares(&mut pages, hour, shares);
        }
        Self { pages: pages.into(), short_quantities, ..Self::default() }
    }

    /// Returns the exposure at `risk_prices`. It follows every change of them or of the positions.
    pub fn revalue_quantities(&mut self, risk_prices: &[Price]) -> Amount {
        let compute_value = |&(zone_index, quantity): &(u16, i128)| {
            risk_prices
                .get(usize::from(zone_index))
                .map_or(0, |price| quantity * i128::from(price.0))
        };
        self.exact_exposure = self.short_quantities.iter().map(compute_value).sum();
        round_exposure_up(self.exact_exposure)
    }

    fn get_net_quantities(&self, hour: ZoneHour) -> HourQuantities {
        let page = find_entry(&self.pages, get_page_key(hour));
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
            find_entry(&self.pages, get_page_key(hour))
        });
        match depth {
            0 => prefetch_value(&*self.pages),
            1 => prefetch_value(&self.pages[..]),
            2 => pages.for_each(|page| prefetch_value(&**page)),
            _ => pages.for_each(|page| prefetch_value(&page[..])),
        }
    }

    pub fn apply_changes<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a PositionChange> + Clone,
        first_undelivered: QuarterHour,
    ) {
        if changes.clone().nth(self.recent_changes.remaining_capacity()).is_none() {
            for change in changes {
                let increase = self.predict_short_increase(change, first_undelivered);
                *edit_entry(&mut self.short_quantities, change.zone_index) += increase;
                self.recent_changes.push(*change);
            }
            return;
        }
        self.move_recent_changes(first_undelivered..QuarterHour(u32::MAX));
        let pages = Arc::make_mut(&mut self.pages);
        for change in changes {
            let short_quantity = edit_entry(&mut self.short_quantities, change.zone_index);
            for (hour, shares) in change.iter_hours(first_undelivered) {
                *short_quantity += add_shares(pages, hour, shares);
            }
        }
    }

    /// Moves each recent change that starts before the end of `deliveries` to the pages, without its
    /// shares before their start. `short_quantities` already includes it.
    fn move_recent_changes(&mut self, deliveries: Range<QuarterHour>) {
        self.recent_changes.retain(|change| {
            let is_moved = change.delivery_start < deliveries.end;
            for (hour, shares) in change.iter_hours(deliveries.start).filter(|_| is_moved) {
                add_shares(Arc::make_mut(&mut self.pages), hour, shares);
            }
            !is_moved
        });
    }

    /// Returns false only if no position has a delivery before `end`.
    pub fn may_have_deliveries(&self, end: QuarterHour) -> bool {
        self.pages.first().is_some_and(|(key, _)| key.period <= get_delivery_period(end))
            || self.recent_changes.iter().any(|change| change.delivery_start < end)
    }

    /// Removes the short energy of the quarter-hours `delivered`, which have ended since the parent block.
    pub fn release_deliveries(&mut self, delivered: Range<QuarterHour>) {
        self.move_recent_changes(delivered.clone());
        let [first_period, end_period] = [delivered.start, delivered.end].map(get_delivery_period);
        let count_earlier = |period| self.pages.partition_point(|(key, _)| key.period < period);
        let pages = self.pages[count_earlier(first_period)..count_earlier(end_period + 1)].iter();
        for (hour, nets) in pages.flat_map(|(_, page)| page.iter()) {
            let deliveries = (hour.get_hour() * nets.len() as u32..).map(QuarterHour);
            let ended = deliveries.zip(nets).filter(|(delivery, _)| delivered.contains(delivery));
            let released: i128 = ended.map(|(_, &net)| get_short_quantity(net)).sum();
            if released != 0 {
                *edit_entry(&mut self.short_quantities, hour.get_zone_index()) -= released;
            }
        }
        let oldest_period = self.pages.first().map_or(0, |(key, _)| key.period);
        let ended_count = count_earlier(end_period.min(oldest_period + MAX_DROPPED_PERIOD_COUNT));
        if ended_count > 0 {
            self.pages = self.pages[ended_count..].to_vec().into();
        }
    }
}
