use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use hinterland_client::{ChainReader, Credentials};
use hinterland_types::{Chain, NodeId, NodeState, NodeStatus, Role};
use serde::Serialize;
use tokio::time::timeout;

use crate::diagnosis::{MAX_CONCURRENT_REQUESTS, fetch_problems, print_problem};
use crate::identity::{TlsArgs, load_chain};
use crate::terminal::{format_cell, print_line};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Prints the state, finalized height and lag of every node of the current epoch.
///
/// The problems that the nodes diagnose, such as the cause of a stall, follow on standard error.
/// The exit status is 1 unless every node is active and lags by at most --max-lag blocks.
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
    /// Why there is no `status`.
    error: Option<String>,
}

impl Row {
    fn is_healthy(&self, max_lag: u64) -> bool {
        self.status.as_ref().is_some_and(|status| status.state == NodeState::Active)
            && self.lag.is_some_and(|lag| lag <= max_lag)
    }
}

pub fn run(args: Args) -> Result<()> {
    let chain = Arc::new(load_chain(&args.genesis)?);
    let options = args.tls.create_options()?;
    let reader = ChainReader::new(chain, Credentials::Anonymous, &options)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let deadline = Instant::now() + Duration::from_secs(args.wait_s.into());
    let count_unhealthy =
        |rows: &[Row]| rows.iter().filter(|row| !row.is_healthy(args.max_lag)).count();
    let mut rows = runtime.block_on(fetch_rows(&reader));
    while count_unhealthy(&rows) > 0 && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
        rows = runtime.block_on(fetch_rows(&reader));
    }
    if args.json {
        rows.iter().try_for_each(|row| print_line(serde_json::to_string(row)?))?;
    } else {
        print_table(&reader.chain(), &rows)?;
        eprintln!("Epoch {}", reader.chain().epoch());
    }
    let nodes = rows.iter().filter(|row| row.status.is_some()).map(|row| row.node).collect();
    let problems = runtime.block_on(fetch_problems(&reader, nodes, REQUEST_TIMEOUT));
    problems.iter().for_each(print_problem);
    let unhealthy_count = count_unhealthy(&rows);
    let node_count = rows.len();
    ensure!(
        unhealthy_count == 0,
        "{unhealthy_count} of {node_count} nodes are not active with a lag of at most {}",
        args.max_lag
    );
    Ok(())
}

async fn fetch_statuses(reader: &ChainReader, nodes: impl Iterator<Item = NodeId>) -> Vec<Row> {
    let fetch_row = |node| async move {
        let result = match timeout(REQUEST_TIMEOUT, reader.get_status_response(node)).await {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(_) => Err(format!("no answer within {REQUEST_TIMEOUT:?}")),
        };
        let error = result.as_ref().err().cloned();
        let (status, missing_block_count) =
            result.ok().map(|response| (response.status, response.missing_block_count)).unzip();
        Row { node, status, lag: None, missing_block_count, error }
    };
    stream::iter(nodes).map(fetch_row).buffer_unordered(MAX_CONCURRENT_REQUESTS).collect().await
}

async fn fetch_rows(reader: &ChainReader) -> Vec<Row> {
    reader.refresh_epochs(REQUEST_TIMEOUT).await;
    let chain = reader.chain();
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
