//! Runs a few fault scenarios on small devnets. They are here and not in `hinterland-scenarios`
//! because Cargo builds the `hinterland` binary only for the tests of this package.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use hinterland_devnet::DevnetOptions;
use hinterland_provisioning::files::read_json;
use hinterland_scenarios::catalog::list_scenarios;
use hinterland_scenarios::check::Check;
use hinterland_scenarios::history::TRANSACTIONS_DIRECTORY;
use hinterland_scenarios::run::{Options, run_scenario};
use hinterland_scenarios::scenario::Topology;
use hinterland_scenarios::soak::{SoakOptions, run_soak};
use hinterland_types::TransactionReceipt;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The scheduler prefers a thread that only sleeps, so such a probe would miss a saturated processor.
const PROBE_PROCESSOR_TIME: Duration = Duration::from_millis(10);
/// The runner's transactions expire this long after the whole second in which it signs them.
const TRANSACTION_LIFETIME: Duration = Duration::from_mins(10);
/// 10 s, and the fraction of that second.
const MAX_TRANSACTION_LATENCY: Duration = Duration::from_secs(11);

/// Spins until this thread has run for `PROBE_PROCESSOR_TIME`. A preemption counts as 10 µs.
fn consume_processor_time() {
    let mut previous_at = Instant::now();
    let mut processor_time = Duration::ZERO;
    while processor_time < PROBE_PROCESSOR_TIME {
        let now = Instant::now();
        processor_time += (now - previous_at).min(Duration::from_micros(10));
        previous_at = now;
    }
}

/// Returns the result of `run_task`, and the longest delay of a wake-up, a computation and a synced write meanwhile.
fn measure_host_delay<T: Send>(run_task: impl FnOnce() -> T + Send) -> (T, Duration) {
    let file = tempfile::tempfile().unwrap();
    thread::scope(|scope| {
        let task = scope.spawn(run_task);
        let mut host_delay = Duration::ZERO;
        while !task.is_finished() {
            let due_at = Instant::now() + PROBE_INTERVAL + PROBE_PROCESSOR_TIME;
            thread::sleep(PROBE_INTERVAL);
            consume_processor_time();
            file.write_all_at(&[0], 0).and_then(|()| file.sync_all()).unwrap();
            host_delay = host_delay.max(due_at.elapsed());
        }
        (task.join().unwrap(), host_delay)
    })
}

/// Returns whether `check` must pass on a host that has delayed its processes by `host_delay`. A slot
/// allows for the default network delay, and the 5 s have about a second to spare.
fn is_required(check: Check, host_delay: Duration) -> bool {
    let max_delay_ms =
        if matches!(check, Check::FinalityGap | Check::OnlyEmptyBlocks) { 500 } else { 50 };
    !check.depends_on_speed() || host_delay.as_millis() <= max_delay_ms
}

/// Returns the time from the signing of each transaction until the runner saved its receipt.
fn list_transaction_latencies(history_directory: &Path) -> Vec<Duration> {
    let entries = history_directory.join(TRANSACTIONS_DIRECTORY).read_dir().into_iter().flatten();
    let compute_latency = |path: &Path| {
        let receipt: TransactionReceipt = read_json(path).unwrap();
        let expires_at = UNIX_EPOCH + Duration::from_millis(receipt.transaction.expires_at.0.0);
        let saved_at = path.metadata().unwrap().modified().unwrap();
        saved_at.duration_since(expires_at - TRANSACTION_LIFETIME).unwrap()
    };
    entries.map(|entry| compute_latency(&entry.unwrap().path())).collect()
}

/// Returns the latencies of the scenario's transactions.
fn assert_promises_hold(name: &str) -> Vec<Duration> {
    let devnet = DevnetOptions {
        validator_count: 4,
        producer_count: 3,
        leader_count: 2,
        participant_count: 4,
        ..DevnetOptions::default()
    };
    let options = Options {
        executable: env!("CARGO_BIN_EXE_hinterland").into(),
        devnet,
        network: None,
        rate: 50,
        duration_scale: 0.25,
        seed: 0,
        is_interrupted: Default::default(),
    };
    let catalog = list_scenarios(&Topology::new(&options.devnet, options.seed));
    let scenario = catalog.iter().find(|scenario| scenario.name == name).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (report, host_delay) =
        measure_host_delay(|| run_scenario(scenario, &options, directory.path()).unwrap());
    println!("{name}: host_delay is {host_delay:?}\n{report}");
    let failed_checks = report.violations.list_checks();
    assert!(
        !failed_checks.iter().any(|&check| is_required(check, host_delay)),
        "{failed_checks:?}"
    );
    list_transaction_latencies(directory.path())
}

#[test]
fn backup_fills_the_slots_of_a_killed_producer() {
    assert_promises_hold("producer-killed");
}

#[test]
fn no_receipt_is_lost_when_every_node_is_killed() {
    assert_promises_hold("all-killed");
}

#[test]
fn no_receipt_is_lost_when_every_disk_is_full() {
    assert_promises_hold("all-disks-full");
}

#[test]
fn no_height_goes_backward_when_a_validator_returns_with_an_empty_disk() {
    assert_promises_hold("disks-empty");
}

#[test]
fn chain_does_not_fork_when_every_producer_and_leader_is_malicious() {
    assert_promises_hold("malicious-mixed");
}

#[test]
fn chain_finalizes_nothing_and_refuses_writes_without_a_quorum() {
    assert_promises_hold("quorum-killed");
}

#[test]
fn isolated_minority_catches_up_after_a_partition() {
    assert_promises_hold("partition-minority");
}

#[test]
fn payments_and_trades_are_kept_when_a_validator_is_replaced_while_others_are_down() {
    let latencies = assert_promises_hold("validator-replaced");
    assert_eq!(latencies.len(), 4);
    assert!(latencies.iter().all(|&latency| latency < MAX_TRANSACTION_LATENCY), "{latencies:?}");
}

#[test]
fn short_soak_settles_every_trade_once_and_ends_with_the_votes_of_an_empty_validator() {
    let options = SoakOptions {
        executable: env!("CARGO_BIN_EXE_hinterland").into(),
        next_executable: None,
        rate: 50,
        segment_s: 3,
        trade_count: 300,
        seed: 0,
        archive_directory: None,
        is_interrupted: Default::default(),
    };
    let directory = tempfile::tempdir().unwrap();
    let report = run_soak(&options, directory.path()).unwrap();
    let failed_checks = report.violations.list_checks();
    assert!(failed_checks.iter().all(|check| check.depends_on_speed()), "{report}");
    assert!(report.to_string().starts_with("trades=450 "), "{report}");
}
