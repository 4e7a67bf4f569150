//! Downloads, after the run, every node's chain, every result and every account.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hinterland_api_types::{
    BlockResponse, DirectoryResponse, ErrorCode, EvidenceResponse, MAX_LEAF_INDEXES,
    PositionsResponse, ResultsRequest,
};
use hinterland_types::{
    BlockId, DirectoryEntry, EpochRegistry, FinalityProof, Height, NodeId, NodeState, NodeStatus,
    ProvenResults, Timestamp, Trade, encode,
};
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::http::{Endpoint, RequestError, format_trade_path};
use crate::history::{Audit, FORMAT_VERSION, Refusal, may_prune};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const LOOKUPS_PER_NODE: usize = 5;
/// The number of blocks whose results are downloaded concurrently and held in memory.
const MAX_CONCURRENT_BLOCKS: usize = 32;

pub struct Auditor<'a> {
    epochs: &'a EpochRegistry,
    /// The nodes that have caught up.
    endpoints: Vec<Endpoint>,
    failures: Mutex<Vec<(NodeId, String)>>,
}

impl<'a> Auditor<'a> {
    /// Waits until each node is active above every height that has been reported so far.
    pub fn wait_for_catch_up(epochs: &'a EpochRegistry, endpoints: Vec<Endpoint>) -> Self {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let get_status = |endpoint: &Endpoint| endpoint.get_json::<NodeStatus>("/v1/status");
        let statuses = endpoints.par_iter().filter_map(|endpoint| get_status(endpoint).ok());
        let height = statuses.map(|status| status.finalized_height).max().unwrap_or_default();
        let mut auditor = Self { epochs, endpoints: Vec::new(), failures: Mutex::default() };
        let has_caught_up = |endpoint: &Endpoint| {
            let check_status = || match get_status(endpoint)? {
                NodeStatus { state: NodeState::Active, finalized_height, .. }
                    if finalized_height > height =>
                {
                    Ok(())
                }
                status => Err(RequestError::Failed(format!("the status is {status:?}"))),
            };
            let subject = format!("catch-up beyond height {height}");
            auditor.retry_until(deadline, endpoint, &subject, check_status).is_some()
        };
        auditor.endpoints = endpoints.into_par_iter().filter(has_caught_up).collect();
        auditor
    }

    pub fn download_audit(self, end_unix_ms: Timestamp, output: &mut impl Write) -> Result<Audit> {
        self.endpoints.par_iter().for_each(|endpoint| {
            let deadline = Instant::now() + RETRY_TIMEOUT;
            self.retry_until(deadline, endpoint, "epochs", || endpoint.fetch_epochs(self.epochs));
        });
        let chain = self.epochs.get_chain();
        let get_directory = |e| self.get_json::<DirectoryResponse>(e, "/v1/directory");
        let response = self.endpoints.iter().find_map(get_directory);
        let participants = response.map(|r| r.directory.participants).unwrap_or_default();
        let read_account = |(participant, endpoint): (&DirectoryEntry, &Endpoint)| {
            let name = participant.name;
            self.get_json::<PositionsResponse>(endpoint, &format!("/v1/accounts/{name}/positions"))
        };
        let requests = participants.iter().zip(self.endpoints.iter().cycle());
        let accounts: Vec<_> = requests.filter_map(read_account).collect();
        // The chain is read up to a height that covers every earlier answer.
        let statuses = self.endpoints.par_iter().filter_map(|e| self.get_json(e, "/v1/status"));
        let end_height = statuses.map(|status: NodeStatus| status.finalized_height).max();

        let proofs = Mutex::new(BTreeMap::new());
        let read_chain = |endpoint: &Endpoint| {
            (endpoint.node, self.read_chain(endpoint, end_height.unwrap_or_default(), &proofs))
        };
        let chains = self.endpoints.par_iter().map(read_chain).collect();
        let proofs: Vec<_> = proofs.into_inner().expect("no thread panics").into_values().collect();
        let sample = self.download_results(&proofs, &participants, output)?;

        let look_up_trades = |endpoint: &Endpoint| {
            let trades = sample.sample(&mut rand::rng(), LOOKUPS_PER_NODE);
            let answers = trades.filter_map(|trade| {
                self.get_unless_pruned(endpoint, &format_trade_path(trade)).flatten()
            });
            answers.map(|answer| (endpoint.node, answer)).collect::<Vec<_>>()
        };
        let lookups = self.endpoints.par_iter().flat_map(look_up_trades).collect();
        let evidence = self.endpoints.par_iter().filter_map(|e| self.get_json(e, "/v1/evidence"));
        let records = evidence.flat_map(|response: EvidenceResponse| response.evidence);
        let offenders: BTreeSet<_> = records.map(|record| record.offender).collect();
        Ok(Audit {
            format_version: FORMAT_VERSION,
            end_unix_ms,
            epoch_proofs: chain.list_epoch_proofs(chain.epoch()),
            chains,
            proofs,
            accounts,
            lookups,
            offenders,
            failures: self.failures.into_inner().expect("no thread panics"),
        })
    }

    /// Returns the node's block ids, and adds its proofs to `proofs` under their encoding.
    fn read_chain(
        &self,
        endpoint: &Endpoint,
        end_height: Height,
        proofs: &Mutex<BTreeMap<Vec<u8>, FinalityProof>>,
    ) -> Vec<Option<BlockId>> {
        let read_block = |height| {
            let path = format!("/v1/blocks/{height}?min_height={height}");
            let block = self.get_unless_pruned(endpoint, &path)?;
            Some(block.map(|BlockResponse { block_id, finality_proof, .. }| {
                let key = encode(&finality_proof);
                proofs.lock().expect("no thread panics").insert(key, finality_proof);
                block_id
            }))
        };
        (1..=end_height.0).map_while(read_block).collect()
    }

    /// Writes the results of each block, in turn from the nodes that never prune. Returns a sample
    /// of final trades.
    fn download_results(
        &self,
        proofs: &[FinalityProof],
        participants: &[DirectoryEntry],
        output: &mut impl Write,
    ) -> Result<Vec<Trade>> {
        let headers = proofs.iter().filter_map(|proof| proof.headers.last());
        let leaf_counts: BTreeMap<_, _> = headers.map(|h| (h.height, h.leaf_count)).collect();
        let mut sample = Vec::new();
        let sources = self
            .endpoints
            .iter()
            .filter(|endpoint| !may_prune(&self.epochs.get_chain().to_genesis(), endpoint.node));
        let blocks = Vec::from_iter(leaf_counts.into_iter().zip(sources.cycle()));
        let download_block = |&((height, leaf_count), endpoint): &((Height, u32), &Endpoint)| {
            // The summary leaf of each participant admitted earlier and the leaves of the
            // transactions precede the results.
            let summary_count = participants.iter().filter(|p| p.admission_height < height).count();
            let leaf_indexes = (summary_count as u32..leaf_count)
                .skip_while(|&leaf_index| self.is_transaction_leaf(endpoint, height, leaf_index));
            let download_leaves = |indexes: &[u32]| {
                let request = ResultsRequest { height, leaf_indexes: indexes.to_vec() };
                let send_request = || {
                    let body = endpoint.post_json("/v1/results", &request)?;
                    Ok(borsh::from_slice::<ProvenResults>(&body)?)
                };
                let deadline = Instant::now() + RETRY_TIMEOUT;
                let subject = format!("the results at height {height}");
                self.retry_until(deadline, endpoint, &subject, send_request)
            };
            let leaf_indexes = Vec::from_iter(leaf_indexes);
            leaf_indexes.chunks(MAX_LEAF_INDEXES).filter_map(download_leaves).collect::<Vec<_>>()
        };
        for blocks in blocks.chunks(MAX_CONCURRENT_BLOCKS) {
            for proven in blocks.par_iter().flat_map(download_block).collect::<Vec<_>>() {
                output.write_all(&encode(&proven))?;
                let results = proven.results.sample(&mut rand::rng(), LOOKUPS_PER_NODE);
                let final_results = results.filter(|result| result.outcome.is_final());
                sample.extend(final_results.map(|result| result.trade.clone()));
            }
        }
        Ok(sample)
    }

    /// Returns whether the node says that the leaf holds no result, so that it is a transaction's.
    fn is_transaction_leaf(&self, endpoint: &Endpoint, height: Height, leaf_index: u32) -> bool {
        let request = ResultsRequest { height, leaf_indexes: vec![leaf_index] };
        let send_request = || match endpoint.post_json("/v1/results", &request) {
            Err(error) if error.is_definite() => Ok(true),
            response => response.map(|_| false),
        };
        let deadline = Instant::now() + RETRY_TIMEOUT;
        let subject = format!("leaf {leaf_index} at height {height}");
        self.retry_until(deadline, endpoint, &subject, send_request).unwrap_or(false)
    }

    fn get_json<T: serde::de::DeserializeOwned>(
        &self,
        endpoint: &Endpoint,
        path: &str,
    ) -> Option<T> {
        self.retry_until(Instant::now() + RETRY_TIMEOUT, endpoint, path, || endpoint.get_json(path))
    }

    /// Returns `Some(None)` if the node may prune, and has pruned what the answer needs.
    fn get_unless_pruned<T: serde::de::DeserializeOwned>(
        &self,
        endpoint: &Endpoint,
        path: &str,
    ) -> Option<Option<T>> {
        let send_request = || match endpoint.get_json(path) {
            Err(RequestError::Refused(Refusal { code: ErrorCode::Pruned, .. }))
                if may_prune(&self.epochs.get_chain().to_genesis(), endpoint.node) =>
            {
                Ok(None)
            }
            response => response.map(Some),
        };
        self.retry_until(Instant::now() + RETRY_TIMEOUT, endpoint, path, send_request)
    }

    /// Repeats `send_request` until it succeeds, and records a failure otherwise. A refusal without
    /// `Retry-After` is definite.
    fn retry_until<T>(
        &self,
        deadline: Instant,
        endpoint: &Endpoint,
        subject: &str,
        send_request: impl Fn() -> Result<T, RequestError>,
    ) -> Option<T> {
        loop {
            let error = match send_request() {
                Ok(value) => return Some(value),
                Err(error) => error,
            };
            if error.is_definite() || Instant::now() >= deadline {
                let failure = (endpoint.node, format!("{subject}: {error}"));
                self.failures.lock().expect("no thread panics").push(failure);
                return None;
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }
}
