use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use hinterland_api_types::{Problem, ProblemKind, is_first_scrub_required};
use hinterland_client::{ChainReader, Credentials};
use hinterland_types::{Chain, Epoch, NodeId, NodeState, NodeStatus, Role};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::diagnosis::{MAX_CONCURRENT_REQUESTS, fetch_problems, print_problem};
use crate::identity::{TlsArgs, load_chain};
use crate::lost_blocks::report_lost_blocks;
use crate::terminal::{format_cell, print_line};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A change of a node reaches every diagnosis after two heartbeats.
const MAX_DIAGNOSIS_AGE: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const OBJECT_PROBLEMS: [ProblemKind; 3] = [
    ProblemKind::ObjectStoreUnavailable,
    ProblemKind::DamagedObjects,
    ProblemKind::SharedObjectStore,
];

/// Prints the state, finalized height and lag of every node of the current epoch.
///
/// The problems that the nodes diagnose, such as the cause of a stall, follow on standard error.
/// The exit status is 1 unless every node is active, lags by at most --max-lag blocks, lacks no
/// older block and has finalized a block since the latest change of the nodes, every archive has
/// checked its blocks since its start, and no problem stops the chain. With fewer than two archives,
/// f + 1 validators, and at least two, or else all nodes must have checked theirs too. It
/// is 1 as well if the chain contradicts the trust file, a node cannot write its watermark, or the
/// object store of an archive fails, has damaged objects or is that of all archives.
#[derive(clap::Args)]
pub struct Args {
    /// The genesis file, which lists the endpoints
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    tls: TlsArgs,
    /// The greatest lag of a healthy node
    #[arg(long, value_name = "BLOCKS", default_value_t = 4)]
    max_lag: u64,
    /// Polls for up to this long until every node is healthy
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait_s: u32,
    /// Prints one JSON line per node instead of a table
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Row {
    node: NodeId,
    status: Option<NodeStatus>,
    /// The number of final blocks that the node lacks.
    lag: Option<u64>,
    /// The number of older final blocks that the node has yet to fetch or repair.
    missing_block_count: Option<u64>,
    /// Whether its disk has no space for some of those.
    is_backfill_paused: bool,
    /// Whether it stores blocks that are declared lost, and that an archive lacks.
    holds_lost_blocks: bool,
    is_first_scrub_pending: bool,
    /// The latest epoch that the node knows.
    epoch: Option<Epoch>,
    /// Why there is no `status`.
    error: Option<String>,
}

impl Row {
    /// Returns what is wrong with the node, as the predicate of a sentence about several nodes.
    fn find_failure(
        &self,
        chain: &Chain,
        max_lag: u64,
        scrubbed_validator_count: usize,
    ) -> Option<String> {
        if self.epoch > Some(chain.epoch()) {
            return Some(format!(
                "know an epoch after {}, whose proof has not arrived",
                chain.epoch()
            ));
        }
        let is_current = self.lag.is_some_and(|lag| lag <= max_lag);
        let active = self.status.as_ref().filter(|status| status.state == NodeState::Active);
        let Some(status) = active.filter(|_| is_current) else {
            return Some(format!("are not active with a lag of at most {max_lag}"));
        };
        if self.holds_lost_blocks {
            return Some(
                "hold blocks that are declared lost, and prune nothing above them; correct the \
                 declaration, or empty their data directories if the blocks are of an abandoned branch"
                    .into(),
            );
        }
        if self.is_backfill_paused {
            return Some(
                "lack older blocks, and have stopped fetching them because their disks are too small; \
                 enlarge those, or run two archives that hold every block"
                    .into(),
            );
        }
        if self.missing_block_count != Some(0) {
            return Some("lack older blocks, of which another node may hold the only copy".into());
        }
        // The other archive may hold the only intact copy of a pruned block.
        if self.node.role == Role::Archive && self.is_first_scrub_pending {
            return Some(
                "are archives that have not checked all their blocks since their start".into(),
            );
        }
        // The operator may erase f validators next, or one if f is 0.
        if self.is_first_scrub_pending
            && is_first_scrub_required(chain, self.node.role)
            && scrubbed_validator_count <= chain.fault_threshold().max(1)
        {
            return Some("have not checked all their blocks since their start".into());
        }
        status
            .precedes_epoch(chain)
            .then(|| format!("have no final block of epoch {}", chain.epoch()))
    }
}

/// The result of one poll of all nodes.
struct Report {
    chain: Arc<Chain>,
    rows: Vec<Row>,
    problems: Vec<Problem>,
    /// The reasons for exit status 1.
    failures: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    let chain = Arc::new(load_chain(&args.genesis)?);
    let options = args.tls.create_options()?;
    let reader = ChainReader::new(chain, Credentials::Anonymous, &options)?;
    let deadline = Instant::now() + Duration::from_secs(args.wait_s.into());
    let runtime = tokio::runtime::Runtime::new()?;
    let Report { chain, rows, mut problems, mut failures } =
        runtime.block_on(poll_nodes(&reader, args.max_lag, deadline));
    if let Some(contradiction) = reader.find_contradiction() {
        failures.insert(0, contradiction.to_string());
    }
    if args.json {
        rows.iter().try_for_each(|row| print_line(serde_json::to_string(row)?))?;
    } else {
        print_table(&chain, &rows)?;
        eprintln!("Epoch {}", chain.epoch());
    }
    if failures.is_empty() {
        runtime.block_on(remove_stale_warnings(&reader, &rows, &mut problems));
    }
    problems.iter().for_each(print_problem);
    let has_lost_copies = rows.iter().any(|row| row.holds_lost_blocks);
    if has_lost_copies || rows.iter().any(|row| row.missing_block_count > Some(0)) {
        runtime.block_on(report_lost_blocks(&reader, has_lost_copies, REQUEST_TIMEOUT));
    }
    ensure!(failures.is_empty(), "{}", failures.join("; "));
    Ok(())
}

/// Returns the first report that has no failure or ends after `deadline`.
async fn poll_nodes(reader: &ChainReader, max_lag: u64, deadline: Instant) -> Report {
    reader.wait_for_lookups().await;
    loop {
        let chain = fetch_latest_epoch(reader).await;
        let rows = fetch_rows(reader, &chain).await;
        let mut failures = describe_failures(&chain, &rows, max_lag);
        if failures.is_empty() {
            // `run` reports a contradiction.
            let _ = reader.check_latest_block(REQUEST_TIMEOUT).await;
        }
        let is_last_poll = Instant::now() >= deadline || reader.find_contradiction().is_some();
        if failures.is_empty() || is_last_poll {
            let nodes =
                rows.iter().filter(|row| row.status.is_some()).map(|row| row.node).collect();
            let problems = fetch_problems(reader, nodes, REQUEST_TIMEOUT).await;
            // A network that waits for its genesis time is healthy.
            let is_failure = |problem: &Problem| {
                problem.is_critical && problem.kind != ProblemKind::GenesisInFuture
            };
            if failures.is_empty() && problems.iter().any(is_failure) {
                failures.push("the nodes report a critical problem".into());
            }
            if problems.iter().any(|problem| problem.kind == ProblemKind::ClockStepped) {
                failures.push("a node does not follow its system clock".into());
            }
            if problems.iter().any(|problem| problem.kind == ProblemKind::WatermarkOutdated) {
                failures.push("a node cannot write its epoch_floor_file".into());
            }
            if problems.iter().any(|problem| OBJECT_PROBLEMS.contains(&problem.kind)) {
                failures.push("the archives do not hold two copies of the history".into());
            }
            if failures.is_empty() || is_last_poll {
                return Report { chain, rows, problems, failures };
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits for up to `MAX_DIAGNOSIS_AGE` until the nodes withdraw the warnings that the healthy `rows`
/// contradict, and removes those from `problems`.
async fn remove_stale_warnings(reader: &ChainReader, rows: &[Row], problems: &mut Vec<Problem>) {
    use ProblemKind::{MissingBlocks, NoQuorumMargin, NodesUnavailable};
    let is_contradicted = |problem: &Problem| {
        matches!(problem.kind, MissingBlocks | NoQuorumMargin | NodesUnavailable)
    };
    let deadline = Instant::now() + MAX_DIAGNOSIS_AGE;
    while problems.iter().any(is_contradicted) && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        let nodes = rows.iter().map(|row| row.node).collect();
        let latest = fetch_problems(reader, nodes, REQUEST_TIMEOUT).await;
        problems.retain(|problem| !is_contradicted(problem));
        problems.extend(latest.into_iter().filter(is_contradicted));
    }
}

/// Refreshes the epochs for as long as proofs arrive, and returns the chain in the latest one.
pub(super) async fn fetch_latest_epoch(reader: &ChainReader) -> Arc<Chain> {
    loop {
        let (epoch, start) = (reader.chain().epoch(), Instant::now());
        reader.refresh_epochs(REQUEST_TIMEOUT).await;
        if reader.chain().epoch() == epoch || start.elapsed() < REQUEST_TIMEOUT {
            return reader.chain();
        }
    }
}

fn describe_failures(chain: &Chain, rows: &[Row], max_lag: u64) -> Vec<String> {
    let mut node_counts = BTreeMap::<String, usize>::new();
    let validators = rows.iter().filter(|row| row.node.role == Role::Validator);
    let scrubbed_count =
        validators.filter(|row| row.status.is_some() && !row.is_first_scrub_pending).count();
    for failure in rows.iter().filter_map(|row| row.find_failure(chain, max_lag, scrubbed_count)) {
        *node_counts.entry(failure).or_default() += 1;
    }
    let describe_failure =
        |(failure, node_count)| format!("{node_count} of {} nodes {failure}", rows.len());
    node_counts.into_iter().map(describe_failure).collect()
}

async fn fetch_statuses(reader: &ChainReader, nodes: impl Iterator<Item = NodeId>) -> Vec<Row> {
    let fetch_row = |node| async move {
        let result = match timeout(REQUEST_TIMEOUT, reader.get_status_response(node)).await {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(_) => Err(format!("no answer within {REQUEST_TIMEOUT:?}")),
        };
        let error = result.as_ref().err().cloned();
        let epoch = result.as_ref().ok().map(|response| response.epoch);
        let is_first_scrub_pending =
            result.as_ref().is_ok_and(|response| response.is_first_scrub_pending);
        let holds_lost_blocks = result.as_ref().is_ok_and(|response| response.holds_lost_blocks);
        let is_backfill_paused = result.as_ref().is_ok_and(|response| response.is_backfill_paused);
        let (status, missing_block_count) =
            result.ok().map(|response| (response.status, response.missing_block_count)).unzip();
        Row {
            node,
            status,
            lag: None,
            missing_block_count,
            is_backfill_paused,
            holds_lost_blocks,
            is_first_scrub_pending,
            epoch,
            error,
        }
    };
    stream::iter(nodes).map(fetch_row).buffer_unordered(MAX_CONCURRENT_REQUESTS).collect().await
}

async fn fetch_rows(reader: &ChainReader, chain: &Chain) -> Vec<Row> {
    let nodes = Role::ALL.into_iter().flat_map(|role| chain.iter_node_ids(role));
    let mut rows = fetch_statuses(reader, nodes).await;

    // Statuses carry no proof. A height that f + 1 validators have reached is final.
    let statuses = rows.iter().filter(|row| row.node.role == Role::Validator);
    let mut heights: Vec<u64> =
        statuses.filter_map(|row| Some(row.status.as_ref()?.finalized_height.0)).collect();
    heights.sort_unstable();
    let chain_height = heights.iter().rev().nth(chain.fault_threshold()).copied().unwrap_or(0);

    // A node may have answered seconds before the others, so only a later answer shows a lag.
    let is_below = |row: &mut Row| {
        row.status.as_ref().is_some_and(|status| status.finalized_height.0 < chain_height)
    };
    let new_rows = fetch_statuses(reader, rows.extract_if(.., is_below).map(|row| row.node)).await;
    rows.extend(new_rows);
    rows.sort_by_key(|row| row.node);
    for row in &mut rows {
        row.lag = row.status.as_ref().map(|status| {
            chain_height.max(status.known_height.0).saturating_sub(status.finalized_height.0)
        });
    }
    rows
}

fn print_table(chain: &Chain, rows: &[Row]) -> Result<()> {
    let header =
        ["NODE", "STATE", "HEIGHT", "LAG", "MISSING", "TERM", "LEADER", "API"].map(String::from);
    let format_row = |row: &Row| {
        let status = row.status.as_ref();
        let url = &chain.get_node(row.node).expect("the node is in the epoch").api_url;
        [
            row.node.to_string(),
            status.map_or("unreachable".into(), |status| status.state.to_string()),
            format_cell(status.map(|status| status.finalized_height)),
            format_cell(row.lag),
            format_cell(row.missing_block_count),
            format_cell(status.map(|status| status.term)),
            format_cell(status.map(|status| status.leader)),
            row.error.as_ref().map_or(url.clone(), |error| format!("{url} ({error})")),
        ]
    };
    let mut lines = std::iter::once(header).chain(rows.iter().map(format_row));
    lines.try_for_each(|[node, state, height, lag, missing, term, leader, url]| {
        print_line(format_args!(
            "{node:14} {state:11} {height:>9} {lag:>6} {missing:>7} {term:>6}  {leader:11} {url}"
        ))
    })
}
