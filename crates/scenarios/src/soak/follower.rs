//! Reads every block's proof from the archive during a soak, and tests the nodes' trade indexes
//! with a sample of the settled trades.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use hinterland_api_types::{BatchRequest, BlockResponse, ErrorCode, ResultsRequest, TradeResponse};
use hinterland_types::{
    Batch, BatchContent, Chain, Height, Name, NodeStatus, Nonce, Outcome, ProvenResults, Role,
    SigningKey, Timestamp, Trade,
};
use rand::seq::IteratorRandom;

use crate::history::{Audit, FORMAT_VERSION};
use crate::record::http::{Endpoint, RequestError, format_trade_path};

/// One trade is sampled from one block of this many.
const SAMPLE_PERIOD: u64 = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How often the end of the chain may be refused once the load has ended.
const MAX_FINAL_RETRY_COUNT: u32 = 300;
const BATCH_LIFETIME: Duration = Duration::from_secs(30);

pub struct Findings {
    /// Has the archive's chain and its proofs.
    pub audit: Audit,
    /// The lookups that returned the trade's original receipt.
    pub lookup_count: usize,
    /// The settled trades that a producer accepted again.
    pub resubmission_count: usize,
    pub wrong_lookups: Vec<String>,
}

pub struct Follower<'a> {
    chain: &'a Chain,
    endpoints: &'a [Endpoint],
    archive: &'a Endpoint,
    agent: (Name, SigningKey),
    samples: Vec<(Height, Trade)>,
    findings: Findings,
}

impl<'a> Follower<'a> {
    pub fn new(chain: &'a Chain, endpoints: &'a [Endpoint], agent: (Name, SigningKey)) -> Self {
        let archive = endpoints.iter().find(|endpoint| endpoint.node.role == Role::Archive);
        let archive = archive.expect("the devnet has an archive");
        let audit = Audit {
            format_version: FORMAT_VERSION,
            end_unix_ms: Timestamp::now(),
            epoch_proofs: Vec::new(),
            chains: BTreeMap::new(),
            proofs: Vec::new(),
            accounts: Vec::new(),
            lookups: Vec::new(),
            offenders: Default::default(),
            failures: Vec::new(),
        };
        let findings =
            Findings { audit, lookup_count: 0, resubmission_count: 0, wrong_lookups: Vec::new() };
        Self { chain, endpoints, archive, agent, samples: Vec::new(), findings }
    }

    /// Returns once `is_stopped` is set and it has read beyond every node's height at that time.
    pub fn follow_chain(mut self, is_stopped: &AtomicBool) -> Findings {
        let mut height = Height(1);
        while !is_stopped.load(Ordering::Relaxed) {
            self.try_read_block(&mut height);
        }
        self.findings.audit.end_unix_ms = Timestamp::now();
        let statuses = self.endpoints.iter().filter_map(|e| e.get_json("/v1/status").ok());
        let end = statuses.map(|status: NodeStatus| status.known_height.next()).max();
        let mut retry_count = 0;
        while Some(height) <= end && retry_count < MAX_FINAL_RETRY_COUNT {
            retry_count += u32::from(!self.try_read_block(&mut height));
        }
        self.findings
    }

    /// Increments `height` and returns true if the archive serves its block.
    fn try_read_block(&mut self, height: &mut Height) -> bool {
        let path = format!("/v1/blocks/{height}?min_height={height}");
        let Ok(block) = self.archive.get_json::<BlockResponse>(&path) else {
            thread::sleep(RETRY_INTERVAL);
            return false;
        };
        if height.0.is_multiple_of(SAMPLE_PERIOD) && block.confirmation_count > 0 {
            self.samples.extend(self.fetch_settled_trade(&block).map(|trade| (*height, trade)));
            self.test_indexes();
        }
        let audit = &mut self.findings.audit;
        audit.chains.entry(self.archive.node).or_default().push(Some(block.block_id));
        audit.proofs.push(block.finality_proof);
        *height = height.next();
        true
    }

    fn fetch_settled_trade(&self, block: &BlockResponse) -> Option<Trade> {
        // The summary leaves of the participants precede the results.
        let first_index = self.chain.genesis().participants.len() as u32;
        let leaf_indexes = vec![first_index + rand::random_range(..block.confirmation_count)];
        let request = ResultsRequest { height: block.height, leaf_indexes };
        let body = self.archive.post_json("/v1/results", &request).ok()?;
        let result = borsh::from_slice::<ProvenResults>(&body).ok()?.results.pop()?;
        (result.outcome == Outcome::Settled).then_some(result.trade)
    }

    /// Looks up a trade of any age on the archive. A trade whose gate is open is looked up on every
    /// node and submitted again, which must not settle it again.
    fn test_indexes(&mut self) {
        if let Some(sample) = self.samples.iter().choose(&mut rand::rng()).cloned() {
            self.look_up_trade(self.archive, &sample);
        }
        let now = Timestamp::now();
        let open = self.samples.iter().filter(|(_, trade)| trade.delivery_start.start() > now);
        let Some(sample) = open.choose(&mut rand::rng()).cloned() else { return };
        self.endpoints.iter().for_each(|endpoint| self.look_up_trade(endpoint, &sample));

        let signer = self.agent.0;
        let expiry_slot = self.chain.get_slot_at(now + BATCH_LIFETIME);
        let content =
            BatchContent { signer, nonce: Nonce::ZERO, expiry_slot, trades: vec![sample.1] };
        let request = BatchRequest::from(&Batch::sign(self.chain, &self.agent.1, content));
        let mut producers = self.endpoints.iter().filter(|e| e.node.role == Role::Producer);
        let is_accepted = producers.any(|e| e.post_json("/v1/batches", &request).is_ok());
        self.findings.resubmission_count += usize::from(is_accepted);
    }

    /// A node may be down, be catching up or have pruned the block, but may not deny the trade.
    fn look_up_trade(&mut self, endpoint: &Endpoint, (height, trade): &(Height, Trade)) {
        let path = format!("{}?min_height={height}", format_trade_path(trade));
        let is_correct = match endpoint.get_json::<TradeResponse>(&path) {
            Ok(response) => response.receipt.is_some_and(|receipt| {
                (receipt.height, &receipt.trade, receipt.result)
                    == (*height, trade, Outcome::Settled)
                    && receipt.verify(self.chain).is_ok()
            }),
            Err(RequestError::Refused(refusal)) if refusal.code == ErrorCode::UnknownTrade => false,
            Err(_) => return,
        };
        if is_correct {
            self.findings.lookup_count += 1;
        } else {
            let node = endpoint.node;
            let identity = trade.to_identity();
            let description = format!("{node} has no receipt of {identity} at height {height}");
            self.findings.wrong_lookups.push(description);
        }
    }
}
