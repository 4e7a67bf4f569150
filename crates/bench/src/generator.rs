//! Uneven intraday traffic, generated one trade at a time in constant memory.

use std::time::Duration;

use hinterland_types::{
    Chain, Name, Price, Quantity, QuarterHour, Settings, Timestamp, Trade, TradeId,
};
use rand::distr::weighted::WeightedIndex;
use rand::distr::{Alphanumeric, SampleString};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Pattern, ScheduledTrade};

/// The traded delivery periods span this many quarter-hours.
const DELIVERY_QUARTER_HOURS: u32 = 48;
/// One contract in this many trades at negative prices.
const NEGATIVE_PRICE_PERIOD: usize = 12;
/// Clusters grow with the rate, so that traffic is uneven from block to block at any rate.
const MAX_CLUSTERS_PER_S: f64 = 500.0;
const MIN_MEAN_CLUSTER_SIZE: f64 = 4.0;
const MAX_BURST_SIZE: u64 = 5_000;

pub(crate) struct Traffic {
    pub trade_count: u64,
    pub duration: Duration,
    pub seed: u64,
    pub pattern: Pattern,
}

/// A product in one zone.
struct Contract {
    zone: Name,
    delivery_start: QuarterHour,
    duration_min: u8,
    mid_price: Price,
}

pub(crate) struct Generator {
    rng: ChaCha8Rng,
    /// Draws the trade ids. It is not derived from the seed, so that runs do not collide.
    id_rng: ChaCha8Rng,
    parties: Vec<Name>,
    pattern: Pattern,
    party_distribution: WeightedIndex<f64>,
    /// The parties of the current burst.
    burst_parties: Option<[Name; 2]>,
    contracts: Vec<Contract>,
    contract_distribution: WeightedIndex<f64>,
    price_limit: Price,
    quantity_limit: Quantity,
    trade_count: u64,
    duration: Duration,
    mean_cluster_size: f64,
    next_row_index: u64,
    cluster_offset: Duration,
    cluster_end_index: u64,
}

impl Generator {
    /// Spreads `trade_count` trades over `duration`, for deliveries whose gates close after `end`.
    /// Panics unless there are two `parties`.
    pub fn new(
        chain: &Chain,
        settings: &Settings,
        parties: &[Name],
        Traffic { trade_count, duration, seed, pattern }: Traffic,
        end: Timestamp,
    ) -> Self {
        assert!(parties.len() >= 2, "parties {parties:?} must have at least 2 names");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let contracts = list_contracts(chain, settings, end, &mut rng);
        let rate = trade_count as f64 / duration.as_secs_f64();
        Self {
            rng,
            id_rng: ChaCha8Rng::from_seed(rand::random()),
            parties: parties.to_vec(),
            pattern,
            party_distribution: create_zipf_distribution(parties.len()),
            burst_parties: None,
            contract_distribution: create_zipf_distribution(contracts.len()),
            contracts,
            price_limit: settings.price_limit,
            quantity_limit: settings.quantity_limit,
            trade_count,
            duration,
            mean_cluster_size: match pattern {
                Pattern::Bursts => MAX_BURST_SIZE as f64 / 2.0,
                _ => (rate / MAX_CLUSTERS_PER_S).max(MIN_MEAN_CLUSTER_SIZE),
            },
            next_row_index: 0,
            cluster_offset: Duration::ZERO,
            cluster_end_index: 0,
        }
    }

    /// Draws the time and size of the next cluster, as when one order matches several others.
    /// Sizes are geometric, or uniform for bursts. The time is the earliest of one uniform time per remaining cluster,
    /// which gives Poisson arrivals that still fit `trade_count` trades into `duration`.
    fn start_cluster(&mut self) {
        let remaining_count = (self.trade_count - self.next_row_index) as f64;
        let cluster_count = (remaining_count / self.mean_cluster_size).max(1.0);
        let fraction = 1.0 - self.draw_positive_fraction().powf(1.0 / cluster_count);
        let remaining_us = (self.duration - self.cluster_offset).as_micros() as f64;
        self.cluster_offset += Duration::from_micros((remaining_us * fraction) as u64);
        if self.pattern == Pattern::Bursts {
            self.burst_parties = Some(self.draw_parties());
            self.cluster_end_index =
                self.next_row_index + self.rng.random_range(1..=MAX_BURST_SIZE);
            return;
        }
        let extra_count =
            self.draw_positive_fraction().ln() / (1.0 - 1.0 / self.mean_cluster_size).ln();
        self.cluster_end_index = self.next_row_index + 1 + extra_count as u64;
    }

    fn draw_positive_fraction(&mut self) -> f64 {
        1.0 - self.rng.random::<f64>()
    }

    /// Draws a buyer and a seller. Both orders of a pair are equally likely, so balances make a
    /// random walk without drift: about 0.4% of the default credit limit after 10⁸ trades.
    fn draw_parties(&mut self) -> [Name; 2] {
        let needs_hub = self.pattern == Pattern::Hub && self.parties.len() > 2;
        let has_hub = needs_hub.then(|| self.rng.random::<bool>());
        loop {
            let mut indexes = [(); 2].map(|()| self.rng.sample(&self.party_distribution));
            if has_hub.is_some() && indexes.contains(&0) {
                continue;
            }
            if has_hub == Some(true) {
                indexes[self.rng.random_range(0..2)] = 0;
            }
            if indexes[0] != indexes[1] {
                return indexes.map(|index| self.parties[index]);
            }
        }
    }

    fn create_trade(&mut self) -> Trade {
        let [buyer, seller] = match self.burst_parties {
            Some([buyer, seller]) if self.rng.random() => [seller, buyer],
            Some(parties) => parties,
            None => self.draw_parties(),
        };
        let trade_id = draw_trade_id(&mut self.id_rng);
        let contract = &self.contracts[self.rng.sample(&self.contract_distribution)];
        let price = contract.mid_price.0 + self.rng.random_range(-500..=500);
        // Lots of 0.1 MWh up to 25 MWh, mostly small ones.
        let lot_count = 1 + (250.0 * self.rng.random::<f64>().powi(5)) as i64;
        Trade {
            trade_id,
            buyer,
            seller,
            zone: contract.zone,
            delivery_start: contract.delivery_start,
            duration_min: contract.duration_min,
            quantity_mwh: Quantity(lot_count * 100).min(self.quantity_limit),
            price_per_mwh: Price(price.clamp(-self.price_limit.0, self.price_limit.0)),
        }
    }
}

impl Iterator for Generator {
    type Item = ScheduledTrade;

    fn next(&mut self) -> Option<ScheduledTrade> {
        let row_index = self.next_row_index;
        if row_index == self.trade_count {
            return None;
        }
        if row_index == self.cluster_end_index {
            self.start_cluster();
        }
        let trade = self.create_trade();
        self.next_row_index += 1;
        Some(ScheduledTrade { row_index, offset: self.cluster_offset, trade })
    }
}

/// Lists the contracts, nearest delivery first. Delivery starts on the first full hour whose gate
/// closes at least a quarter of an hour after `end`.
fn list_contracts(
    chain: &Chain,
    settings: &Settings,
    end: Timestamp,
    rng: &mut ChaCha8Rng,
) -> Vec<Contract> {
    let gate_closure = Duration::from_secs(u64::from(chain.parameters().gate_closure_min) * 60);
    let first_delivery = (QuarterHour::containing(end + gate_closure).0 + 2).next_multiple_of(4);
    let mut contracts = Vec::new();
    for index in 0..DELIVERY_QUARTER_HOURS {
        let is_aligned = |duration_min: &u8| (index * 15) % u32::from(*duration_min) == 0;
        for &zone in settings.zones.iter().filter(|zone| !settings.suspended_zones.contains(zone)) {
            for duration_min in [15, 60, 30].into_iter().filter(is_aligned) {
                let is_negative = (contracts.len() + 1) % NEGATIVE_PRICE_PERIOD == 0;
                let prices = if is_negative { -6_000..-500 } else { 3_000..15_000 };
                let delivery_start = QuarterHour(first_delivery + index);
                let mid_price = Price(rng.random_range(prices));
                contracts.push(Contract { zone, delivery_start, duration_min, mid_price });
            }
        }
    }
    contracts
}

/// Returns Zipf's distribution with exponent 1 over the indexes below `count`.
fn create_zipf_distribution(count: usize) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64)).expect("count is positive")
}

/// Draws a version 4 UUID or, as often, a unique transaction identifier (UTI) of the form that REMIT
/// reports use: 42 characters of a hash and a running number of three digits.
fn draw_trade_id(rng: &mut ChaCha8Rng) -> TradeId {
    let text = if rng.random() {
        uuid::Builder::from_random_bytes(rng.random()).into_uuid().to_string()
    } else {
        let mut text = String::with_capacity(45);
        Alphanumeric.append_string(rng, &mut text, 42);
        text + "001"
    };
    text.try_into().expect("36 or 45 ASCII characters are a valid trade_id")
}
