//! Asks nodes what is wrong with the network. No answer has a proof, so the majority decides.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hinterland_api_types::Problem;
use hinterland_client::ChainReader;
use hinterland_types::NodeId;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

pub const MAX_CONCURRENT_REQUESTS: usize = 256;
/// How long a command runs before it first asks. On a healthy network most have ended by then.
const INITIAL_DELAY: Duration = Duration::from_millis(1_500);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const POLLED_NODE_COUNT: usize = 5;

/// Returns the problems that at least half of the answering `nodes` report, in their most common
/// form, and those that a node reports about itself alone. The critical ones come first.
pub async fn fetch_problems(
    reader: &ChainReader,
    nodes: Vec<NodeId>,
    request_timeout: Duration,
) -> Vec<Problem> {
    let fetch_answer = |node| async move {
        Some((node, timeout(request_timeout, reader.get_diagnosis(node)).await.ok()?.ok()?))
    };
    let answers = stream::iter(nodes).map(fetch_answer).buffer_unordered(MAX_CONCURRENT_REQUESTS);
    let answers: Vec<_> = answers.filter_map(std::future::ready).collect().await;
    let mut reports_by_kind = BTreeMap::<_, BTreeMap<NodeId, &Problem>>::new();
    for (node, diagnosis) in &answers {
        for problem in &diagnosis.problems {
            reports_by_kind.entry(problem.kind).or_default().insert(*node, problem);
        }
    }
    let mut problems = Vec::new();
    for reports in reports_by_kind.values() {
        let count_copies = |problem: &&&Problem| reports.values().filter(|r| r == problem).count();
        let common = reports.values().max_by_key(count_copies);
        let common = common.filter(|_| 2 * reports.len() >= answers.len());
        let is_covered = |node| common.is_some_and(|problem| problem.nodes.contains(node));
        let own = reports.iter().filter(|(node, p)| p.nodes == [**node] && !is_covered(node));
        problems.extend(common.map(|&problem| problem.clone()));
        // A problem of a single node does not stop the chain.
        problems.extend(own.map(|(_, &problem)| Problem { is_critical: false, ..problem.clone() }));
    }
    problems.sort_by_key(|problem| !problem.is_critical);
    problems
}

/// Prints `problem` to standard error, without the control characters that a node may have sent.
pub fn print_problem(problem: &Problem) {
    let severity = if problem.is_critical { "critical" } else { "warning" };
    eprintln!("{severity}: {}", problem.message.replace(char::is_control, " "));
}

/// Prints each cause of a stall once, for as long as the future is polled.
pub async fn report_stalls(reader: ChainReader) {
    let mut reported = HashSet::new();
    sleep(INITIAL_DELAY).await;
    reader.refresh_epochs(POLL_TIMEOUT).await;
    loop {
        let chain = reader.chain();
        let nodes = chain.nodes().iter().map(|(node, _)| node);
        let nodes = nodes.sample(&mut rand::rng(), POLLED_NODE_COUNT);
        for problem in fetch_problems(&reader, nodes, POLL_TIMEOUT).await {
            if problem.is_critical && reported.insert(problem.message.clone()) {
                print_problem(&problem);
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
