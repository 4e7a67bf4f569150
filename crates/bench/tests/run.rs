//! Whole runs against the real ledger, HTTP servers and clients.

#[expect(dead_code, reason = "the client's tests use the rest of the harness")]
#[path = "../../client/tests/cluster/harness.rs"]
mod harness;

use std::time::Duration;

use harness::{Cluster, get_producer, resolve_trade, wait_for};
use hinterland_bench::{
    BenchError, Event, Options, Pattern, Report, Signing, Workload, parse_workload, run_bench,
};
use hinterland_types::testing::get_utility_name;
use hinterland_types::{AdminAction, NodeId, QuarterHour, Role, SigningKey, Timestamp};
use serde_json::{Value, json};

const GENERATED: Workload =
    Workload::Generated { rate: 300, duration_s: 1, seed: 1, pattern: Pattern::Zipf };
/// A trade, its resubmission, its identity with other terms, a trade beyond the credit limit and a
/// trade whose gate has closed.
const WORKLOAD_FILE: &str = "\
offset_ms,trade_id,buyer,seller,zone,delivery_offset_min,duration_min,quantity_mwh,price_per_mwh
0,a,utility-000,utility-001,zone-0,60,15,2.5,-10
300,a,utility-000,utility-001,zone-0,60,15,2.5,-10
400,a,utility-000,utility-001,zone-0,60,15,2.5,11
10,b,utility-000,utility-001,zone-0,60,15,1000000,9999
20,c,utility-000,utility-001,zone-0,-60,15,1,1
";

async fn run_workload(
    cluster: &Cluster,
    workload: Workload,
    options: Options,
    on_start: impl Fn(),
) -> Report {
    let chain = cluster.fixture.chain.clone();
    let keys = cluster.fixture.member_keys.clone();
    let options = Options { client: cluster.options.clone(), ..options };
    let on_event = |event| {
        if matches!(event, Event::Started { .. }) {
            on_start();
        }
    };
    wait_for(run_bench(chain.clone(), chain.genesis_directory(), keys, workload, options, on_event))
        .await
        .unwrap()
}

fn assert_all_settled(report: &Report) {
    assert_eq!(report.failures, [""; 0]);
    assert_eq!((report.trade_count, report.settled_count, report.missing_count), (300, 300, 0));
    assert!(report.latency_ms.max.is_some() && report.blocks.block_count > 0, "{report}");
    assert_eq!(report.seal_to_final_ms.max, Some(1.5), "the harness reports 1500 µs");
    assert!(report.sampled_receipt_count > 0 && report.checked_account_count > 1, "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn settles_the_same_seed_again_in_each_signing_mode() {
    let cluster = Cluster::start();
    for signing in [Signing::TwoSided, Signing::Agent, Signing::PerTrade] {
        let options = Options { signing, ..Options::default() };
        assert_all_settled(&run_workload(&cluster, GENERATED, options, || ()).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_sided_confirmations_end_as_pending() {
    let options = Options { signing: Signing::Buyer, ..Options::default() };
    let report = run_workload(&Cluster::start(), GENERATED, options, || ()).await;
    assert_eq!(report.result_counts, [("pending".to_owned(), 300)].into(), "{report}");
    assert!(report.failures.is_empty() && report.latency_ms.max.is_some(), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn passes_with_dead_paused_and_stale_nodes() {
    let cluster = Cluster::start();
    cluster.kill_node(get_producer(0));
    cluster.silence_node(NodeId::new(Role::Validator, 0));
    cluster.lock_behaviour(NodeId::new(Role::Validator, 1)).is_stale = true;
    let pause_producer = || cluster.silence_node(get_producer(1));
    let report = run_workload(&cluster, GENERATED, Options::default(), pause_producer).await;
    assert_all_settled(&report);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shows_original_results_when_a_workload_file_runs_again() {
    let cluster = Cluster::start();
    let file = tempfile::NamedTempFile::new().unwrap();
    let workload = parse_workload(
        cluster.fixture.chain.genesis_directory(),
        WORKLOAD_FILE,
        &Default::default(),
    )
    .unwrap()
    .0;
    let options = Options { history_file: Some(file.path().into()), ..Options::default() };
    let mut settlements = Vec::new();
    let mut quarter_hours = Vec::new();
    // The agent goes first, because two parties' corrections could overtake the first terms.
    for signing in [Signing::Agent, Signing::TwoSided] {
        let options = Options { signing, ..options.clone() };
        let report = run_workload(&cluster, workload.clone(), options, || ()).await;
        assert_eq!((&report.failures, report.checked_account_count), (&vec![], 2));
        quarter_hours.push(QuarterHour::containing(report.started_unix_ms));
        // A quarter-hour boundary between the runs changes the deliveries, and so the terms.
        if quarter_hours.first() != quarter_hours.last() {
            assert_eq!(json!(report.result_counts), json!({"conflict": 4, "outside_window": 1}));
            break;
        }
        let text = std::fs::read_to_string(file.path()).unwrap();
        let lines: Vec<Value> = text.lines().map(|l| serde_json::from_str(l).unwrap()).collect();
        let results: Vec<_> = lines.iter().map(|line| &line["result"]).collect();
        assert_eq!(
            results,
            ["settled", "settled", "conflict", "credit_rejected", "outside_window"]
        );
        settlements.extend(lines[..2].iter().map(|line| line["block_id"].clone()));
    }
    assert!(settlements.iter().all(|block_id| *block_id == settlements[0]), "{settlements:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fails_with_missing_results_if_the_chain_stalls() {
    let cluster = Cluster::start();
    let options = Options { drain_timeout: Duration::from_millis(100), ..Options::default() };
    let report = run_workload(&cluster, GENERATED, options, || cluster.stall_chain()).await;
    assert_eq!(report.failures, ["300 of 300 trades have no result"]);
    assert_eq!((report.latency_ms.p50, report.trades_per_s), (None, 0.0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fails_before_the_start_if_no_quorum_reports_the_height() {
    let cluster = Cluster::start();
    (0..2).for_each(|index| cluster.kill_node(NodeId::new(Role::Validator, index)));
    let (chain, keys) = (cluster.fixture.chain.clone(), cluster.fixture.member_keys.clone());
    let mut options = Options { client: cluster.options.clone(), ..Options::default() };
    options.client.read_timeout = Duration::from_millis(200);
    let on_event = |event| panic!("unexpected event {event:?}");
    let run =
        run_bench(chain.clone(), chain.genesis_directory(), keys, GENERATED, options, on_event);
    let result = wait_for(run).await;
    assert!(matches!(result, Err(BenchError::UnknownHeight(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fails_if_a_trade_outside_the_workload_changes_a_balance() {
    let cluster = Cluster::start();
    let client = cluster.create_client("exchange");
    let trade = cluster.create_trade("outside");
    let settle_trade = || {
        let runtime = tokio::runtime::Handle::current();
        tokio::task::block_in_place(|| runtime.block_on(resolve_trade(&client, trade.clone())));
    };
    let report = run_workload(&cluster, GENERATED, Options::default(), settle_trade).await;
    assert_eq!(report.failures.len(), 2, "{report}");
    assert!(report.failures[0].starts_with("cash_balance of utility-000 is "), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fails_with_missing_results_if_a_key_is_rotated() {
    let cluster = Cluster::start();
    let observer = cluster.create_client("utility-000");
    let participant = get_utility_name(0);
    let public_key = SigningKey::generate().public_key();
    let rotate_key = async || {
        let slot = cluster.fixture.chain.get_slot_at(Timestamp::now());
        let action = AdminAction::RotateKey { participant, public_key };
        let signed = cluster.fixture.sign_transaction(action, slot);
        observer.reader().submit_transaction(&signed).await.unwrap();
    };
    let runtime = tokio::runtime::Handle::current();
    let on_start = || tokio::task::block_in_place(|| runtime.block_on(rotate_key()));
    let workload =
        Workload::Generated { rate: 300, duration_s: 2, seed: 1, pattern: Pattern::Zipf };
    let options = Options { drain_timeout: Duration::from_millis(100), ..Options::default() };
    let report = run_workload(&cluster, workload, options, on_start).await;
    assert!(report.missing_count > 0 && !report.failures.is_empty(), "{report}");
}
