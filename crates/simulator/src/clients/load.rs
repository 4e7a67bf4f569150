//! Submits a [`Load`] to random producers, and resends it at fixed intervals until it settles.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::{Batch, ProducerIndex, Role, TradeId};
use rand::RngExt;

use super::{ClientEvent, parse_trade_index};
use crate::config::LOAD_PARTICIPANT_COUNT;
use crate::{Cluster, Load};

/// Short, so that batches expire during a schedule.
const BATCH_LIFETIME_MS: u64 = 10_000;
const RESUBMITTED_BATCH_SIZE: usize = 100;
const RESEND_TIMEOUT: Duration = Duration::from_millis(1_200);
pub(super) const REFUSAL_BACKOFF: Duration = Duration::from_millis(300);

pub(super) struct Submission {
    batch: Arc<Batch>,
    trade_indexes: Vec<usize>,
    producer: ProducerIndex,
}

impl Cluster {
    pub fn set_load(&mut self, load: Load) {
        self.clients.load = load;
    }

    /// Creates trades between two parties, which either the parties or their agent confirm.
    pub(super) fn submit_new_trades(&mut self) {
        let Load { interval, trade_count } = self.clients.load;
        if trade_count > 0 {
            let buyer = self.random.random_range(0..LOAD_PARTICIPANT_COUNT);
            let offset = self.random.random_range(1..LOAD_PARTICIPANT_COUNT);
            let seller = (buyer + offset) % LOAD_PARTICIPANT_COUNT;
            let trade_indexes: Vec<_> =
                (0..trade_count).map(|_| self.create_trade((buyer, seller), 0)).collect();
            let signers = match self.random.random() {
                true => vec![get_utility_name(buyer), get_utility_name(seller)],
                false => vec![parse_name("exchange")],
            };
            for signer in signers {
                let batch = self.sign_trades(signer, &trade_indexes, BATCH_LIFETIME_MS);
                let producer_count = self.config.count_hosts(Role::Producer);
                let producer = ProducerIndex(self.random.random_range(0..producer_count));
                let trade_indexes = trade_indexes.clone();
                self.send_submission(Submission { batch, trade_indexes, producer });
            }
        }
        self.schedule_client(interval, ClientEvent::CreateTrades);
    }

    /// Lets the agent confirm every unsettled trade again, after a restore has abandoned `trade_ids`.
    pub(crate) fn resubmit_trades(&mut self, trade_ids: &[TradeId]) {
        for index in trade_ids.iter().filter_map(parse_trade_index) {
            self.clients.trades[index].settled_at = None;
        }
        let trades = &self.clients.trades;
        let latencies =
            trades.iter().filter_map(|trade| Some(trade.settled_at? - trade.created_at));
        self.clients.statistics.latencies = latencies.collect();
        let unsettled = (0..trades.len()).filter(|&index| trades[index].settled_at.is_none());
        for trade_indexes in Vec::from_iter(unsettled).chunks(RESUBMITTED_BATCH_SIZE) {
            let batch = self.sign_trades(parse_name("exchange"), trade_indexes, BATCH_LIFETIME_MS);
            let (trade_indexes, producer) = (trade_indexes.to_vec(), ProducerIndex(0));
            self.send_submission(Submission { batch, trade_indexes, producer });
        }
    }

    /// Sends an unsettled batch to the next producer, unchanged or under a new batch id.
    pub(super) fn resend_submission(&mut self, request_id: u64) {
        let Some(mut submission) = self.clients.submissions.remove(&request_id) else { return };
        let Submission { batch, trade_indexes, producer } = &mut submission;
        if trade_indexes.iter().all(|&index| self.clients.trades[index].settled_at.is_some()) {
            return;
        }
        if batch.expiry_slot() <= self.get_current_slot() || self.random.random_ratio(1, 8) {
            *batch = self.sign_trades(batch.signer(), trade_indexes, BATCH_LIFETIME_MS);
        }
        producer.0 = producer.next().0 % self.config.count_hosts(Role::Producer);
        self.send_submission(submission);
    }

    fn send_submission(&mut self, submission: Submission) {
        let producer = submission.producer;
        let batch = submission.batch.clone();
        let request_id = self.send_request(producer, batch, Self::sample_delay);
        self.clients.submissions.insert(request_id, submission);
        self.schedule_client(RESEND_TIMEOUT, ClientEvent::Resend { request_id });
    }
}
