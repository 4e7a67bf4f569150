//! Old rows whose `trade_id` is free again.

use std::thread;
use std::time::Duration;

use hinterland_client::{ChainReader, Credentials};
use hinterland_devnet::Signal;
use hinterland_types::{QuarterHour, Timestamp, Trade};

use crate::failed_fsync::compile_library;
use crate::gateway::support::{Gateway, format_identity};
use crate::harness::{Output, Workspace, wait_for_value};
use crate::object_storage::server::ObjectServer;

const HEADER: &str =
    "trade_id,buyer,seller,zone,delivery_start,duration_min,quantity_mwh,price_per_mwh\n";
const SUBMIT: &str = "submit --dir net --receipts out --as";
/// With `exchange` there are 100 participants, each with this share of the tombstones.
const TOMBSTONE_SHARE: usize = 10_000;
/// Exceeds the capacity of a memtable, whose expired entries the trade index then drops.
const FLUSH_TRADE_COUNT: usize = 33_000;

/// A devnet that started 3 h ago. Deliveries are counted in quarter-hours from the present.
struct OldChain {
    workspace: Workspace,
    now: QuarterHour,
}

impl OldChain {
    fn start(archive_count: usize) -> Self {
        let chain =
            Self { workspace: Workspace::new(), now: QuarterHour::containing(Timestamp::now()) };
        compile_library(&chain.workspace, "faulty_host");
        let nodes = format!("--validators 4 --producers 2 --leaders 1 --archives {archive_count}");
        chain.run_in_past(&format!("devnet up --dir net {nodes} --participants 99"), 0);
        chain
    }

    fn run_in_past(&self, arguments: &str, expected_status: i32) -> String {
        let mut command = self.workspace.create_command(arguments);
        command.env("LD_PRELOAD", self.workspace.resolve_path("faulty_host.so"));
        let output = command.env("CLOCK_OFFSET_MS", "-10800000").output().unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn write_rows<T: ToString>(&self, name: &str, rows: impl IntoIterator<Item = (T, i32)>) {
        let format_row = |(trade_id, offset): (T, i32)| {
            let start = QuarterHour(self.now.0.strict_add_signed(offset));
            format!("{},utility-000,utility-001,zone-0,{start},15,2,50\n", trade_id.to_string())
        };
        let rows = String::from_iter(rows.into_iter().map(format_row));
        self.workspace.write_file(name, &format!("{HEADER}{rows}"));
    }

    /// Restarts the nodes at the present time, and makes their trade indexes drop the old results.
    fn free_old_ids(&self) {
        self.restart_at_present();
        self.write_rows("bulk.csv", (0..FLUSH_TRADE_COUNT).map(|index| (index, 96)));
        self.workspace
            .run_command("submit --dir net --as exchange --receipt-file bulk bulk.csv", 0);
    }

    fn restart_at_present(&self) {
        let workspace = &self.workspace;
        let nodes =
            String::from_iter(workspace.list_running_nodes().iter().map(|n| format!(" {n}")));
        workspace.run_command("devnet down --dir net", 0);
        workspace.run_command(&format!("devnet start --dir net{nodes}"), 0);
        // The hold after the outage retains the old results for 20 blocks.
        let get_height = || workspace.get_status("validator-0")?.find_readable_height();
        let hold_end = wait_for_value("the restart", get_height).0 + 25;
        wait_for_value("the end of the hold", || get_height().filter(|height| height.0 > hold_end));
    }

    #[track_caller]
    fn submit(&self, arguments: &str, expected_status: i32) -> Output {
        self.workspace.run_command(&format!("{SUBMIT} {arguments}"), expected_status)
    }

    fn read_buyer_balance(&self) -> serde_json::Value {
        let output = self.workspace.run_command("account --dir net --as utility-000", 0);
        serde_json::from_str::<serde_json::Value>(&output.stdout).unwrap()["cash_balance"].clone()
    }
}

fn check_corrected_row_that_was_never_sent(archive_count: usize, record_nodes: [&str; 2]) {
    let chain = OldChain::start(archive_count);
    chain.write_rows("corrected.csv", [("a", -8)]);
    chain.write_rows("old.csv", [("a", 96)]);
    let original = chain.run_in_past(&format!("{SUBMIT} exchange corrected.csv"), 0);
    chain.free_old_ids();

    let balance = chain.read_buyer_balance();
    for signer in ["utility-000", "utility-001", "exchange"] {
        let output = chain.submit(&format!("{signer} old.csv"), 1);
        assert_eq!(output.list_results(), ["conflict"]);
        assert!(output.stderr.contains("has the result settled at height"), "{output:?}");
        assert!(output.stderr.contains("--allow-id-reuse"), "{output:?}");
    }
    let gateway = Gateway::start(&chain.workspace, "exchange", "");
    let file = std::fs::read_to_string(chain.workspace.resolve_path("old.csv")).unwrap();
    let headers = [("Content-Type", "text/csv")];
    gateway.api.try_send("POST", "/v1/trades/bulk?wait=accepted", &headers, &file).unwrap();
    gateway.api.wait_for_statuses(&["conflict"]);
    assert_eq!(chain.read_buyer_balance(), balance);
    chain.write_rows("mixed.csv", [("b", 96), ("a", 96), ("c", 96), ("a", 96)]);
    let output = chain.submit("exchange mixed.csv", 1);
    assert_eq!(output.list_results(), ["settled", "conflict", "settled", "conflict"]);
    assert_eq!(chain.submit("exchange corrected.csv", 0).stdout, original);

    chain.workspace.signal_node(record_nodes[0], Signal::SIGSTOP);
    assert_eq!(chain.submit("exchange old.csv", 1).list_results(), ["conflict"]);
    chain.workspace.signal_node(record_nodes[1], Signal::SIGSTOP);
    let output = chain.submit("exchange --timeout-s 5 old.csv", 1);
    assert!(output.stderr.contains("nothing was sent"), "{output:?}");
    assert!(output.stderr.contains("pass --allow-id-reuse"), "{output:?}");
    record_nodes.iter().for_each(|node| chain.workspace.signal_node(node, Signal::SIGCONT));

    // A deliberate reuse needs the option once per party, and both trades keep their results.
    for options in ["--allow-id-reuse", ""] {
        let output = chain.submit(&format!("utility-000 {options} --timeout-s 8 old.csv"), 1);
        assert_eq!(output.list_results(), ["pending"]);
    }
    assert_eq!(chain.submit("utility-001 old.csv", 1).list_results(), ["conflict"]);
    let reuse = chain.submit("utility-001 --allow-id-reuse old.csv", 0).stdout;
    assert_eq!(chain.submit("utility-000 old.csv", 0).stdout, reuse);
    let seller = Gateway::start(&chain.workspace, "utility-001", "");
    for start in [chain.now.0 - 8, chain.now.0 + 96].map(|index| QuarterHour(index).to_string()) {
        let path = format!("/v1/receipts?{}&delivery_start={start}", format_identity("a"));
        assert_eq!(seller.api.get_json(&path)["trade"]["delivery_start"], start);
    }
    assert_eq!(chain.submit("exchange corrected.csv", 0).stdout, original);
}

#[test]
fn corrected_row_that_was_never_sent_does_not_settle_on_a_chain_without_archives() {
    check_corrected_row_that_was_never_sent(0, ["producer-0", "producer-1"]);
}

#[test]
fn corrected_row_that_was_never_sent_does_not_settle_on_a_chain_with_archives() {
    check_corrected_row_that_was_never_sent(2, ["archive-0", "archive-1"]);
}

#[test]
fn old_row_does_not_settle_if_its_agent_is_authorised_again_during_the_lookup() {
    let chain = OldChain::start(2);
    let workspace = &chain.workspace;
    chain.write_rows("corrected.csv", [("a", -8)]);
    chain.run_in_past(&format!("{SUBMIT} exchange corrected.csv"), 0);
    chain.free_old_ids();
    let start = QuarterHour(chain.now.0 + 96);
    let rows = ["a,utility-000,utility-001", "b,utility-002,utility-003"]
        .map(|identity| format!("{identity},zone-0,{start},15,2,50\n"));
    workspace.write_file("old.csv", &format!("{HEADER}{}", rows.concat()));

    let balance = chain.read_buyer_balance();
    workspace.apply_action("revoke-agent utility-000 exchange");
    let signal_archives =
        |signal| ["archive-0", "archive-1"].map(|node| workspace.signal_node(node, signal));
    signal_archives(Signal::SIGSTOP);
    let output = thread::scope(|scope| {
        let submission = scope.spawn(|| chain.submit("exchange --timeout-s 120 old.csv", 1));
        // If the command reads the directory only after this delay, it finds the conflict.
        thread::sleep(Duration::from_secs(3));
        workspace
            .run_command("transaction apply --dir net authorise-agent utility-000 exchange", 0);
        signal_archives(Signal::SIGCONT);
        submission.join().unwrap()
    });
    let results = output.list_results();
    assert!(matches!(results[..], ["unauthorised" | "conflict", "settled"]), "{output:?}");
    assert_eq!(chain.submit("exchange old.csv", 1).list_results(), ["conflict", "settled"]);
    assert_eq!(chain.read_buyer_balance(), balance);
}

#[test]
fn terms_beyond_the_horizon_and_the_share_of_tombstones_never_settle_after_their_correction() {
    let chain = OldChain::start(0);
    let last_delivery = 7 * 96 - 2;
    chain.write_rows("far.csv", (0..TOMBSTONE_SHARE).map(|i| (format!("far-{i}"), last_delivery)));
    chain.write_rows("old.csv", [("a", last_delivery)]);
    chain.write_rows("corrected.csv", [("a", -8)]);
    for (file, row_count) in [("far.csv", TOMBSTONE_SHARE), ("old.csv", 1)] {
        let stdout = chain.run_in_past(&format!("{SUBMIT} utility-000 {file}"), 1);
        assert_eq!(stdout.matches("\toutside_window\t").count(), row_count);
    }
    chain.run_in_past(&format!("{SUBMIT} exchange corrected.csv"), 0);
    chain.free_old_ids();
    assert_eq!(chain.submit("exchange old.csv", 1).list_results(), ["conflict"]);
    // The ledger has no tombstone, so only the permanent record has refused the row.
    assert_eq!(chain.submit("exchange --allow-id-reuse old.csv", 0).list_results(), ["settled"]);
}

#[test]
fn archive_finds_an_expired_trade_after_the_loss_of_everything_but_its_objects() {
    let chain = OldChain::start(1);
    let workspace = &chain.workspace;
    chain.write_rows("old.csv", [("a", -8)]);
    chain.run_in_past(&format!("{SUBMIT} exchange old.csv"), 0);
    chain.free_old_ids();
    let read_status = |trade_id| {
        let path = format!("/v1/trades/utility-000/utility-001/{trade_id}");
        wait_for_value("an answer", || {
            workspace.send_read("archive-0", &path).filter(|(s, _)| *s != 503)
        })
        .0
    };
    assert_eq!(["a", "absent"].map(read_status), [200, 404]);
    drop(workspace.restart_node("archive-0", &|directory| {
        let moved = workspace.resolve_path("objects");
        std::fs::rename(directory.join("objects"), &moved).unwrap();
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::create_dir(directory).unwrap();
        std::fs::rename(moved, directory.join("objects")).unwrap();
    }));
    assert_eq!(["a", "absent"].map(read_status), [200, 404]);
}

#[test]
fn resubmission_finds_a_trade_that_was_booked_days_after_its_delivery() {
    let chain = OldChain::start(0);
    chain.write_rows("original.csv", [("T", 96)]);
    chain.run_in_past(&format!("{SUBMIT} exchange original.csv"), 0);
    let receipt = chain.workspace.resolve_path("out").read_dir().unwrap().next().unwrap().unwrap();
    let (receipt, delivery_start) = (receipt.path(), QuarterHour(chain.now.0 - 192));
    let action = format!(
        "cancel-trade {} --replacement-id K --delivery-start {delivery_start}",
        receipt.display()
    );
    chain.run_in_past(&format!("transaction apply --dir net {action}"), 0);
    chain.free_old_ids();
    chain.write_rows("late.csv", [("K", -192), ("unsent", -192)]);
    assert_eq!(
        chain.submit("utility-000 late.csv", 1).list_results(),
        ["settled", "outside_window"]
    );
}

#[test]
fn booking_under_a_used_id_needs_the_option_and_hides_no_result() {
    let chain = OldChain::start(2);
    let workspace = &chain.workspace;
    chain.write_rows("old.csv", [("same", -8), ("earlier", -7), ("twin", -8)]);
    chain.write_rows("wrong.csv", [("w-0", -8), ("w-1", -8), ("w-2", -8)]);
    let original = chain.run_in_past(&format!("{SUBMIT} exchange old.csv"), 0);
    chain.run_in_past(&format!("{SUBMIT} exchange wrong.csv"), 0);
    chain.restart_at_present();
    let trade = "trade --dir net --as utility-000 --buyer utility-000 --seller utility-001";
    let cancel_trade = |trade_id: &str, options: &str, expected_status| {
        workspace.run_command(&format!("{trade} --receipt {trade_id}.json {trade_id}"), 0);
        let arguments =
            format!("transaction apply --dir net cancel-trade {trade_id}.json {options}");
        workspace.run_command(&arguments, expected_status)
    };

    let balance = chain.read_buyer_balance();
    let stderr = cancel_trade("w-0", "--replacement-id same", 1).stderr;
    assert!(stderr.contains("has the result settled at height"), "{stderr}");
    assert!(stderr.contains("--allow-id-reuse"), "{stderr}");
    let start = QuarterHour(chain.now.0 - 8);
    workspace.write_file(
        "rows.csv",
        &format!("{HEADER}same,utility-000,utility-001,zone-0,{start},15,2,50\n"),
    );
    workspace.apply_action("suspend utility-000");
    let close_out = "close-out --dir net --as operator-0 --participant utility-000";
    workspace.run_command(&format!("{close_out} --output close-out.json rows.csv"), 0);
    for signer in ["operator-0", "operator-1", "utility-001"] {
        workspace
            .run_command(&format!("transaction sign --dir net --as {signer} close-out.json"), 0);
    }
    let submit = "transaction submit --genesis net/genesis.json --receipts out close-out.json";
    assert!(workspace.run_command(submit, 2).stderr.contains("needs --as and --key"));
    let arguments = format!("{submit} --as operator-0 --key net/keys/operator-0.secret.json");
    assert!(workspace.run_command(&arguments, 1).stderr.contains("nothing was sent"));
    workspace.apply_action("reinstate utility-000");
    assert_eq!(chain.read_buyer_balance(), balance);

    cancel_trade("w-0", "--replacement-id same --price-per-mwh 70 --allow-id-reuse", 0);
    cancel_trade("w-1", "--replacement-id earlier --price-per-mwh 70 --allow-id-reuse", 0);
    cancel_trade("w-2", "--replacement-id twin --allow-id-reuse", 0);
    cancel_trade("twin", "", 0);
    for signer in ["utility-000", "exchange"] {
        let results = chain.submit(&format!("{signer} old.csv"), 0).stdout;
        assert_eq!(results, original);
    }
    let day = &start.to_string()[..10];
    let stdout = workspace.run_command(&format!("{trade} --day {day} twin"), 0).stdout;
    assert!(stdout.contains(r#""status": "settled""#), "{stdout}");
}

#[test]
fn reused_id_delays_no_other_trade_while_the_object_store_is_down() {
    let (server, chain) = (ObjectServer::spawn(), OldChain::start(2));
    let workspace = &chain.workspace;
    chain.write_rows("corrected.csv", [("a", -8)]);
    chain.run_in_past(&format!("{SUBMIT} exchange corrected.csv"), 0);
    chain.restart_at_present();
    // The server refuses a client whose clock is in the past.
    let store = server.create_bucket("history");
    for archive in ["archive-0", "archive-1"] {
        workspace.set_object_store(archive, store.clone());
        drop(workspace.restart_node(archive, &|_| workspace.empty_data_directory(archive)));
    }
    let gateway = Gateway::start(workspace, "exchange", "");
    let post_rows = |trade_ids: &[&str]| {
        chain.write_rows("rows.csv", trade_ids.iter().map(|trade_id| (trade_id, 96)));
        let file = std::fs::read_to_string(workspace.resolve_path("rows.csv")).unwrap();
        let headers = [("Content-Type", "text/csv")];
        gateway.api.try_send("POST", "/v1/trades/bulk?wait=accepted", &headers, &file).unwrap();
    };
    post_rows(&["b"]);
    gateway.api.wait_for_statuses(&["settled"]);

    server.send_signal(Signal::SIGSTOP);
    post_rows(&["a", "c"]);
    post_rows(&["d"]);
    gateway.api.wait_for_statuses(&["settled", "accepted", "settled", "settled"]);
    chain.write_rows("mixed.csv", [("a", 96), ("e", 96)]);
    let output = chain.submit("exchange --timeout-s 5 mixed.csv", 1);
    assert_eq!(output.list_results(), ["unknown", "settled"]);
    assert!(output.stderr.contains("1 trades were not sent"), "{output:?}");
    server.send_signal(Signal::SIGCONT);
    gateway.api.wait_for_statuses(&["settled", "conflict", "settled", "settled"]);
}

#[test]
fn lookup_gives_the_delivery_of_a_retained_booking() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("old", &[("T", "50")], 0);
    let (receipt, start) = (&workspace.list_files("old")[0], "2020-01-01T00:00:00Z");
    workspace.apply_action(&format!(
        "cancel-trade {receipt} --replacement-id K --delivery-start {start}"
    ));
    let name = "utility-000".parse().unwrap();
    let devnet = workspace.open_devnet();
    let credentials = Credentials::Key { name, key: devnet.read_member_key(name).unwrap() };
    let reader =
        ChainReader::new(devnet.chain().clone(), credentials, &Default::default()).unwrap();
    let mut trade: Trade =
        serde_json::from_value(workspace.read_json(receipt)["trade"].clone()).unwrap();
    // The trade index holds the booking under a delivery after this one.
    trade.delivery_start = QuarterHour(QuarterHour::containing(Timestamp::now()).0 - 1);
    trade.trade_id = "K".parse().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let results = runtime.block_on(reader.find_earlier_results(&[&trade])).unwrap();
    assert_eq!(results[0].as_ref().unwrap().trade().delivery_start.to_string(), start);
}
