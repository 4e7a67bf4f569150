//! The files of a history directory: what clients sent, what they received, and which faults
//! were in effect.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use hinterland_api_types::{AccountResponse, ErrorCode, PositionsResponse, TradeResponse};
use hinterland_provisioning::files::read_json;
use hinterland_types::{
    BlockId, Chain, EpochProof, FinalityProof, Height, Name, NodeId, NodeStatus, Outcome,
    ProvenResults, PublicKey, Role, Timestamp, Trade, TradeId, TransactionReceipt,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::workload::read_workload;

pub const FORMAT_VERSION: u32 = 2;

/// Written by the recorder.
pub const GENESIS_FILE: &str = "genesis.json";
pub const OBSERVATIONS_FILE: &str = "observations.jsonl";
pub const AUDIT_FILE: &str = "audit.json";
/// A sequence of Borsh-encoded [`ProvenResults`] in order of height.
pub const RESULTS_FILE: &str = "results.bin";
/// The `--history`, `--report` and optional `--workload` of `hinterland bench`.
pub const BENCH_HISTORY_FILE: &str = "history.jsonl";
pub const BENCH_REPORT_FILE: &str = "report.json";
pub const WORKLOAD_FILE: &str = "workload.csv";
/// Optional: the `--receipts` of `hinterland transaction submit`.
pub const TRANSACTIONS_DIRECTORY: &str = "transactions";
/// Optional: a list of [`KeyUse`], for trades and reads that `bench` did not send.
pub const KEY_USES_FILE: &str = "key-uses.json";
/// Optional, and written by whoever injects the faults.
pub const CONDITIONS_FILE: &str = "conditions.json";

/// One answered request. The observations of one node do not overlap, and are in order of time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Observation {
    pub node: NodeId,
    pub request_unix_ms: Timestamp,
    pub response_unix_ms: Timestamp,
    pub response: Response,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    Status(NodeStatus),
    /// The block at the height of the preceding status.
    Block {
        height: Height,
        block_id: BlockId,
    },
    /// An account that was read without `min_height`.
    Account(Box<AccountResponse>),
    RefusedRead(Refusal),
    /// A lookup of a trade of the workload, which need not have been submitted yet.
    Lookup {
        trade: Trade,
        answer: Result<Box<TradeResponse>, Refusal>,
    },
    /// A probe batch, whose trade is outside the delivery window and so changes no account.
    Write {
        signer: Name,
        refusal: Option<Refusal>,
    },
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Refusal {
    pub code: ErrorCode,
    pub has_retry_after: bool,
}

/// What the nodes served after the run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Audit {
    pub format_version: u32,
    /// When polling ended.
    pub end_unix_ms: Timestamp,
    /// The proofs of the changes of the node set, from epoch 0.
    pub epoch_proofs: Vec<Arc<EpochProof>>,
    /// The block ids that each node of the last epoch served, from height 1. A pruned one is `None`.
    pub chains: BTreeMap<NodeId, Vec<Option<BlockId>>>,
    /// Every distinct proof that came with those blocks.
    pub proofs: Vec<FinalityProof>,
    pub accounts: Vec<PositionsResponse>,
    /// The answers to lookups of a sample of the final results.
    pub lookups: Vec<(NodeId, TradeResponse)>,
    /// The nodes against which some node serves evidence.
    pub offenders: BTreeSet<NodeId>,
    /// The requests that still failed after retries.
    pub failures: Vec<(NodeId, String)>,
}

/// A request that was signed with `public_key`, which need not be the current key of `signer`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeyUse {
    pub signer: Name,
    pub public_key: PublicKey,
    pub request: KeyRequest,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyRequest {
    /// `receipt_height` is present if the client waited for the result.
    Batch { trade: Trade, receipt_height: Option<Height> },
    /// A read with a token, which was answered or else refused as `unauthenticated`. The node had
    /// reached `height`, and no later rotation had been submitted.
    Read { node: NodeId, height: Height, is_answered: bool },
}

impl KeyUse {
    pub fn get_trade(&self) -> Option<&Trade> {
        match &self.request {
            KeyRequest::Batch { trade, .. } => Some(trade),
            KeyRequest::Read { .. } => None,
        }
    }
}

/// A line of `hinterland bench --history`.
#[derive(Debug, Clone, Deserialize)]
pub struct ClientRow {
    pub trade_id: TradeId,
    pub scheduled_unix_ms: Timestamp,
    pub receipt_unix_ms: Option<Timestamp>,
    pub result: Option<Outcome>,
    pub height: Option<Height>,
    pub block_id: Option<BlockId>,
}

/// The fields of `hinterland bench --report` that the checker uses.
#[derive(Debug, Clone, Deserialize)]
pub struct BenchReport {
    pub started_unix_ms: Timestamp,
    pub trade_count: usize,
    pub failures: Vec<String>,
}

/// A half-open interval of time.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Window {
    pub start_unix_ms: Timestamp,
    pub end_unix_ms: Timestamp,
}

impl Window {
    pub fn new(start_unix_ms: Timestamp, end_unix_ms: Timestamp) -> Self {
        Self { start_unix_ms, end_unix_ms }
    }

    pub fn contains(&self, timestamp: Timestamp) -> bool {
        (self.start_unix_ms..self.end_unix_ms).contains(&timestamp)
    }
}

/// When the conditions of the promises held. The default is that every node is honest, that P5
/// applies throughout, and that P6 is not tested.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Conditions {
    /// The nodes whose answers during the run are not checked.
    pub byzantine_nodes: BTreeSet<NodeId>,
    /// When a quorum or an honest producer may have been absent. These may overlap.
    pub outages: Vec<Window>,
    /// When a quorum was certainly absent, so that the chain must stall.
    pub stalls: Vec<Window>,
    /// When every slot must have a block.
    pub filled_slots: Option<Window>,
    /// When every block must be its primary's.
    pub primary_slots: Option<Window>,
    /// The least `retention_blocks` of any node, unless it is the default.
    pub retention_blocks: Option<u64>,
}

pub struct History {
    /// In the last epoch that valid proofs of `audit` reach.
    pub chain: Chain,
    pub observations: Vec<Observation>,
    pub audit: Audit,
    pub results: Vec<ProvenResults>,
    pub rows: Vec<ClientRow>,
    pub report: BenchReport,
    /// The terms that the clients submitted, unless `bench` generated them itself.
    pub submitted_trades: Option<Vec<Trade>>,
    /// The transactions that operators and participants submitted, with the results they received.
    pub transactions: Vec<TransactionReceipt>,
    pub key_uses: Vec<KeyUse>,
    pub conditions: Conditions,
}

impl History {
    pub fn load(directory: &Path) -> Result<Self> {
        let audit: Audit = read_json(&directory.join(AUDIT_FILE))?;
        let version = audit.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "{AUDIT_FILE} has format_version {version}; expected {FORMAT_VERSION}"
        );
        let report: BenchReport = read_json(&directory.join(BENCH_REPORT_FILE))?;
        let find_file = |name| Some(directory.join(name)).filter(|path| path.exists());
        let read_trades = |path: &Path| read_workload(path, report.started_unix_ms);
        let conditions = find_file(CONDITIONS_FILE).as_deref().map(read_json).transpose()?;
        let transactions = find_file(TRANSACTIONS_DIRECTORY).as_deref().map(read_receipts);
        let key_uses = find_file(KEY_USES_FILE).as_deref().map(read_json).transpose()?;
        let genesis = Chain::new(read_json(&directory.join(GENESIS_FILE))?)?;
        // `check_chain` reports an invalid proof.
        let add_epoch = |chain: Chain, proof| chain.with_epoch(proof).unwrap_or(chain);
        Ok(Self {
            chain: audit.epoch_proofs.iter().fold(genesis, add_epoch),
            observations: read_json_lines(&directory.join(OBSERVATIONS_FILE))?,
            audit,
            results: read_results(&directory.join(RESULTS_FILE))?,
            rows: read_json_lines(&directory.join(BENCH_HISTORY_FILE))?,
            submitted_trades: find_file(WORKLOAD_FILE).as_deref().map(read_trades).transpose()?,
            report,
            transactions: transactions.transpose()?.unwrap_or_default(),
            key_uses: key_uses.unwrap_or_default(),
            conditions: conditions.unwrap_or_default(),
        })
    }

    pub fn iter_honest_observations(&self) -> impl Iterator<Item = &Observation> {
        let byzantine_nodes = &self.conditions.byzantine_nodes;
        self.observations.iter().filter(|observation| !byzantine_nodes.contains(&observation.node))
    }

    pub fn iter_honest_statuses(&self) -> impl Iterator<Item = (&Observation, &NodeStatus)> {
        self.iter_honest_observations().filter_map(|observation| match &observation.response {
            Response::Status(status) => Some((observation, status)),
            _ => None,
        })
    }

    pub fn iter_honest_accounts(&self) -> impl Iterator<Item = (NodeId, &AccountResponse)> {
        self.iter_honest_observations().filter_map(|observation| match &observation.response {
            Response::Account(account) => Some((observation.node, &**account)),
            _ => None,
        })
    }

    /// Returns each probe batch with its signer and its refusal, if any.
    pub fn iter_honest_writes(
        &self,
    ) -> impl Iterator<Item = (&Observation, Name, Option<Refusal>)> {
        self.iter_honest_observations().filter_map(|observation| match observation.response {
            Response::Write { signer, refusal } => Some((observation, signer, refusal)),
            _ => None,
        })
    }
}

/// Returns whether `node` has two archives to rely on.
pub fn may_prune(chain: &Chain, node: NodeId) -> bool {
    node.role != Role::Archive && chain.iter_node_ids(Role::Archive).count() >= 2
}

fn open_file(path: &Path) -> Result<BufReader<File>> {
    File::open(path).map(BufReader::new).with_context(|| format!("cannot read {}", path.display()))
}

fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let values = serde_json::Deserializer::from_reader(open_file(path)?).into_iter();
    values.collect::<Result<_, _>>().with_context(|| format!("cannot parse {}", path.display()))
}

fn read_receipts(directory: &Path) -> Result<Vec<TransactionReceipt>> {
    directory.read_dir()?.map(|entry| read_json(&entry?.path())).collect()
}

fn read_results(path: &Path) -> Result<Vec<ProvenResults>> {
    let mut reader = open_file(path)?;
    let mut results = Vec::new();
    while !reader.fill_buf()?.is_empty() {
        let next = ProvenResults::deserialize_reader(&mut reader);
        results.push(next.with_context(|| format!("cannot parse {}", path.display()))?);
    }
    Ok(results)
}
