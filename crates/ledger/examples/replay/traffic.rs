//! Traffic with the shape of `hinterland bench`: parties and contracts follow Zipf's distribution,
//! and a trade id has 20 to 52 characters.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;
use rand::distr::weighted::WeightedIndex;
use rand::distr::{Alphanumeric, SampleString};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Signing {
    Agent,
    /// Both confirmations are in one block.
    TwoSided,
    /// Half of the sellers' confirmations are one or two blocks after the buyers'.
    Delayed,
}

pub struct Traffic<'a> {
    fixture: &'a Fixture,
    signing: Signing,
    random: ChaCha8Rng,
    parties: WeightedIndex<f64>,
    /// One trade per product and zone, nearest delivery first.
    contracts: Vec<Trade>,
    contract_distribution: WeightedIndex<f64>,
    /// The confirmations of the next blocks, by signer.
    scheduled: VecDeque<BTreeMap<Name, Vec<Trade>>>,
}

impl<'a> Traffic<'a> {
    pub fn new(fixture: &'a Fixture, signing: Signing) -> Self {
        let directory = fixture.chain.genesis_directory();
        let base = fixture.create_trade("0", 0, 1);
        let mut contracts = Vec::new();
        for offset in 0..48 {
            let delivery_start = QuarterHour(base.delivery_start.0 + offset);
            let is_aligned = |duration_min: &u8| offset * 15 % u32::from(*duration_min) == 0;
            for &zone in directory.zones() {
                for duration_min in [15, 60, 30].into_iter().filter(is_aligned) {
                    contracts.push(Trade { zone, delivery_start, duration_min, ..base.clone() });
                }
            }
        }
        Self {
            fixture,
            signing,
            random: ChaCha8Rng::seed_from_u64(0),
            parties: create_zipf_distribution(directory.participants().len() - 1),
            contract_distribution: create_zipf_distribution(contracts.len()),
            contracts,
            scheduled: VecDeque::new(),
        }
    }

    pub fn create_batches(&mut self, trade_count: usize, slot: Slot) -> Vec<Arc<Batch>> {
        self.scheduled.resize(3, BTreeMap::new());
        for _ in 0..trade_count {
            let trade = self.create_trade();
            let delay = [0, 0, 1, 2][self.random.random_range(0..4)];
            let confirmations: &[_] = match self.signing {
                Signing::Agent => &[(0, parse_name("exchange"))],
                Signing::TwoSided => &[(0, trade.buyer), (0, trade.seller)],
                Signing::Delayed => &[(0, trade.buyer), (delay, trade.seller)],
            };
            for &(delay, signer) in confirmations {
                self.scheduled[delay].entry(signer).or_default().push(trade.clone());
            }
        }
        let mut batches = Vec::new();
        for (signer, trades) in self.scheduled.pop_front().unwrap() {
            for chunk in trades.chunks(MAX_BATCH_CONFIRMATIONS) {
                batches.push(self.fixture.sign_batch(signer, Slot(slot.0 + 20), chunk.to_vec()));
            }
        }
        batches
    }

    fn create_trade(&mut self) -> Trade {
        let participants = self.fixture.chain.genesis_directory().participants();
        let [buyer, seller] =
            [(); 2].map(|()| participants[self.random.sample(&self.parties)].name);
        if buyer == seller {
            return self.create_trade();
        }
        let length = self.random.random_range(20..=52);
        Trade {
            trade_id: Alphanumeric.sample_string(&mut self.random, length).try_into().unwrap(),
            buyer,
            seller,
            quantity_mwh: Quantity(
                100 + 100 * (250.0 * self.random.random::<f64>().powi(5)) as i64,
            ),
            price_per_mwh: Price(self.random.random_range(-1_000..15_000)),
            ..self.contracts[self.random.sample(&self.contract_distribution)]
        }
    }
}

fn create_zipf_distribution(count: usize) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64)).unwrap()
}
