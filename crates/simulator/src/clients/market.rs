//! Creates trades at a steady rate, whatever becomes of them.

use std::ops::Range;
use std::time::Duration;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

use super::ClientEvent;
use crate::Cluster;

const CREATION_INTERVAL: Duration = Duration::from_millis(5);

/// Trades among some of the `participant_count` utilities.
#[derive(Debug, Clone)]
pub struct Market {
    pub participants: Range<u16>,
    pub trades_per_s: u32,
    /// The k-th participant is a party with a probability proportional to k to the minus this.
    pub zipf_exponent: f64,
    /// Whether the agent `exchange` confirms each trade for both parties.
    pub uses_agent: bool,
    /// With 100, a trade fills a link at the least cost in replays.
    pub trade_id_length: usize,
}

impl Market {
    /// Returns a two-sided market with Zipf's distribution, and about 128 bytes per confirmation.
    pub fn new(participants: Range<u16>, trades_per_s: u32) -> Self {
        Self {
            participants,
            trades_per_s,
            zipf_exponent: 1.0,
            uses_agent: false,
            trade_id_length: 100,
        }
    }

    fn create_distribution(&self) -> WeightedIndex<f64> {
        assert!(self.participants.len() > 1, "a market needs two participants: {self:?}");
        let ranks = 1..=self.participants.len();
        WeightedIndex::new(ranks.map(|rank| (rank as f64).powf(-self.zipf_exponent)))
            .expect("the weights are positive")
    }
}

pub(super) struct MarketState {
    market: Market,
    distribution: WeightedIndex<f64>,
    /// The part of a trade that is due and not created.
    due_count: f64,
}

impl Cluster {
    /// Runs `market` until [`Self::stop_markets`].
    pub fn add_market(&mut self, market: Market) {
        self.trace_disruption(format_args!("add {market:?}"));
        let distribution = market.create_distribution();
        self.clients.markets.push(MarketState { market, distribution, due_count: 0.0 });
        self.create_market_trades(self.clients.markets.len() - 1);
    }

    pub fn stop_markets(&mut self) {
        self.clients.markets.iter_mut().for_each(|state| state.market.trades_per_s = 0);
    }

    /// Creates `trade_count` trades of `market` at once.
    pub fn add_burst(&mut self, market: &Market, trade_count: usize) {
        self.create_trades(market, &market.create_distribution(), trade_count);
    }

    pub(super) fn create_market_trades(&mut self, market_index: usize) {
        let mut markets = std::mem::take(&mut self.clients.markets);
        let MarketState { market, distribution, due_count } = &mut markets[market_index];
        if market.trades_per_s > 0 {
            *due_count += f64::from(market.trades_per_s) * CREATION_INTERVAL.as_secs_f64();
            self.create_trades(market, distribution, *due_count as usize);
            *due_count = due_count.fract();
            let event = ClientEvent::CreateMarketTrades { market_index };
            self.schedule_client(CREATION_INTERVAL, event);
        }
        self.clients.markets = markets;
    }

    fn create_trades(&mut self, market: &Market, distribution: &WeightedIndex<f64>, count: usize) {
        for _ in 0..count {
            let ranks = distribution.sample_iter(&mut self.random);
            let mut parties = ranks.map(|rank| market.participants.start + rank as u16);
            let buyer = parties.next().expect("the samples are endless");
            let seller = parties.find(|&party| party != buyer).expect("the samples are endless");
            let trade_index = self.create_trade((buyer, seller), market.trade_id_length);
            let agent = [self.get_agent_index()];
            let parties = [buyer, seller];
            for &signer in if market.uses_agent { &agent[..] } else { &parties } {
                match self.config.uses_client_core {
                    true => self.submit_trade(signer, trade_index),
                    false => self.append_to_backlog(signer, trade_index),
                }
            }
        }
    }
}
