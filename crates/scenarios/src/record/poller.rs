//! Polls one node during the run. Its requests are sequential, so their answers are ordered.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::SyncSender;
use std::thread;
use std::time::{Duration, Instant};

use hinterland_api_types::{BatchRequest, BlockResponse};
use hinterland_types::{
    Batch, BatchContent, Chain, EpochRegistry, Height, Name, NodeState, NodeStatus, Nonce, Price,
    Quantity, QuarterHour, Role, SigningKey, Timestamp, Trade,
};
use rand::seq::IndexedRandom;

use super::http::{Endpoint, RequestError, format_trade_path};
use crate::history::{Observation, Response};

const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// A node that stays active gets reads in one poll of this many, and any other in every poll.
const READ_PERIOD: usize = 8;
const PROBE_LIFETIME: Duration = Duration::from_secs(30);

pub struct Poller<'a> {
    pub chain: &'a Chain,
    pub epochs: &'a EpochRegistry,
    pub endpoint: Endpoint,
    pub probe_keys: &'a [(Name, SigningKey)],
    pub lookup_trades: &'a [Trade],
    pub observations: SyncSender<Observation>,
}

impl Poller<'_> {
    /// The pollers are staggered by `node_index`, so that together they see a new height soon.
    pub fn poll_node(&self, node_index: usize, node_count: usize, is_stopped: &AtomicBool) {
        let mut deadline = Instant::now() + STATUS_INTERVAL * node_index as u32 / node_count as u32;
        let mut previous_state = None;
        for poll_index in node_index.. {
            thread::sleep(deadline.saturating_duration_since(Instant::now()));
            if is_stopped.load(Ordering::Relaxed) {
                return;
            }
            let status = self.poll_status();
            if let Some(status) = &status {
                let has_stayed_active =
                    status.state == NodeState::Active && previous_state == Some(status.state);
                if !has_stayed_active || poll_index % READ_PERIOD == 0 {
                    self.poll_reads(status, poll_index / READ_PERIOD);
                }
                if let Some(trade) = self.lookup_trades.choose(&mut rand::rng()) {
                    self.look_up_trade(trade);
                }
                if self.endpoint.node.role == Role::Producer && !self.probe_keys.is_empty() {
                    self.probe_write(&self.probe_keys[poll_index % self.probe_keys.len()]);
                }
            }
            previous_state = status.map(|status| status.state);
            while deadline <= Instant::now() {
                deadline += STATUS_INTERVAL;
            }
        }
    }

    /// Records the answer to `send_request`. A refusal that it passes on is that of a read.
    fn observe_request(&self, send_request: impl FnOnce() -> Result<Response, RequestError>) {
        let request_unix_ms = Timestamp::now();
        let response = match send_request() {
            Ok(response) => response,
            Err(RequestError::Refused(refusal)) => Response::RefusedRead(refusal),
            Err(RequestError::Failed(_)) => return,
        };
        let node = self.endpoint.node;
        let response_unix_ms = Timestamp::now();
        // The receiver ends early only on a write error, which the recorder reports.
        self.observations
            .send(Observation { node, request_unix_ms, response_unix_ms, response })
            .ok();
    }

    fn poll_status(&self) -> Option<NodeStatus> {
        let mut status = None;
        self.observe_request(|| {
            let answer: NodeStatus = self.endpoint.get_json("/v1/status")?;
            status = Some(answer.clone());
            Ok(Response::Status(answer))
        });
        status
    }

    fn poll_reads(&self, status: &NodeStatus, read_index: usize) {
        let participants = &self.chain.genesis().participants;
        let path = format!("/v1/accounts/{}", participants[read_index % participants.len()].name);
        self.observe_request(|| self.endpoint.get_json(&path).map(Response::Account));
        if status.state == NodeState::Active {
            // This only finds the nodes to poll. The audit checks the epochs that each node serves.
            self.endpoint.fetch_epochs(self.epochs).ok();
        }
        if status.state.may_answer_reads() && status.finalized_height > Height(0) {
            self.observe_request(|| {
                let path = format!("/v1/blocks/{}", status.finalized_height);
                let BlockResponse { height, block_id, .. } = self.endpoint.get_json(&path)?;
                Ok(Response::Block { height, block_id })
            });
        }
    }

    fn look_up_trade(&self, trade: &Trade) {
        self.observe_request(|| {
            let answer = match self.endpoint.get_json(&format_trade_path(trade)) {
                Ok(lookup) => Ok(lookup),
                Err(RequestError::Refused(refusal)) => Err(refusal),
                Err(error) => return Err(error),
            };
            Ok(Response::Lookup { trade: trade.clone(), answer })
        });
    }

    fn probe_write(&self, (signer, key): &(Name, SigningKey)) {
        let signer = *signer;
        let directory = self.chain.genesis_directory();
        let now = Timestamp::now();
        let mut names = directory.participants().iter().map(|participant| participant.name);
        let Some(seller) = names.find(|&name| name != signer) else { return };
        let trade = Trade {
            trade_id: format!("probe-{}-{now}", self.endpoint.node).parse().expect("it is valid"),
            buyer: signer,
            seller,
            zone: directory.zones()[0],
            delivery_start: QuarterHour(QuarterHour::containing(now).0 - 1),
            duration_min: 15,
            quantity_mwh: Quantity(1),
            price_per_mwh: Price(0),
        };
        let expiry_slot = self.chain.get_slot_at(now + PROBE_LIFETIME);
        let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot, trades: vec![trade] };
        let request = BatchRequest::from(&Batch::sign(self.chain, key, content));
        self.observe_request(|| match self.endpoint.post_json("/v1/batches", &request) {
            Ok(_) => Ok(Response::Write { signer, refusal: None }),
            Err(RequestError::Refused(refusal)) => {
                Ok(Response::Write { signer, refusal: Some(refusal) })
            }
            Err(error) => Err(error),
        });
    }
}
