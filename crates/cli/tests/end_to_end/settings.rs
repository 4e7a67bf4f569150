//! Changes of the zones, limits and timeouts of a running chain, and gate extensions around an outage.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use hinterland_devnet::Signal;
use hinterland_types::{DateTime, QuarterHour, Timestamp};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::harness::{Workspace, wait_for_value};

impl Workspace {
    /// Submits one trade as `signer`, after replacing `old` with `new` in its row. Returns the result.
    #[track_caller]
    fn submit_edited(
        &self,
        signer: &str,
        trade: (&str, &str),
        (old, new): (&str, &str),
        expected_status: i32,
    ) -> String {
        self.write_trades("edited.csv", &[trade]);
        let text = fs::read_to_string(self.resolve_path("edited.csv")).unwrap();
        self.write_file("edited.csv", &text.replace(old, new));
        let arguments =
            format!("submit --dir net --as {signer} --receipts out --timeout-s 5 edited.csv");
        let output = self.run_command(&arguments, expected_status);
        output.list_results().first().map_or(output.stderr.clone(), |result| result.to_string())
    }
}

#[test]
fn operators_change_zones_limits_and_the_quota() {
    let workspace = Workspace::with_devnet("--block-interval-ms 200");
    let submit = |trade, edit, status| workspace.submit_edited("exchange", trade, edit, status);
    let baltic = ("zone-0", "baltic");
    let large = (",15,2,", ",15,1500000,");
    assert!(submit(("a", "20000"), baltic, 1).contains("baltic"));
    for action in ["add-zone baltic", "set-price-limit 20000", "set-quantity-limit 2000000"] {
        workspace.apply_action(action);
    }
    assert_eq!(submit(("a", "20000"), baltic, 0), "settled");
    assert_eq!(submit(("b", "0"), large, 0), "settled");
    let positions = workspace.run_command("positions --dir net --as utility-000", 0).stdout;
    assert!(positions.contains("baltic"), "{positions}");

    for action in ["suspend-zone baltic", "set-quantity-limit 5", "set-pending-quota 1"] {
        workspace.apply_action(action);
    }
    assert_eq!(submit(("b", "0"), large, 0), "settled");
    assert_eq!(submit(("c", "0"), large, 1), "outside_limits");
    assert_eq!(submit(("c", "1"), baltic, 1), "suspended");
    workspace.write_trades("open.csv", &[("d", "1"), ("e", "1")]);
    let arguments = "submit --dir net --as utility-000 --receipts out --timeout-s 5 open.csv";
    assert_eq!(workspace.run_command(arguments, 1).list_results(), ["pending", "quota_exceeded"]);

    let directory = workspace.run_command("directory --dir net --as auditor", 0).stdout;
    let directory: Value = serde_json::from_str(&directory).unwrap();
    let fields =
        ["suspended_zones", "quantity_limit", "pending_quota"].map(|name| &directory[name]);
    assert_eq!(json!(fields), json!([["baltic"], "5.000", 1]));
    workspace.run_command("transaction apply --dir net set-network-delay 0", 2);
    workspace.run_command("audit export --dir net --as auditor --output chain.export", 0);
    workspace.run_command("audit replay --genesis net/genesis.json chain.export", 0);
}

#[test]
fn bench_generates_trades_under_the_current_zones_and_limits() {
    let workspace = Workspace::with_devnet("--block-interval-ms 200");
    let zones = workspace.open_devnet().chain().genesis().zones.clone();
    zones.iter().for_each(|zone| workspace.apply_action(&format!("suspend-zone {zone}")));
    let bench = "bench --dir net --rate 200 --duration-s 1 --report report.json";
    assert!(workspace.run_command(bench, 1).stderr.contains("a zone that is not suspended"));
    for action in ["add-zone baltic", "set-price-limit 10", "set-quantity-limit 1"] {
        workspace.apply_action(action);
    }
    workspace.run_command(bench, 0);
    assert_eq!(workspace.read_json("report.json")["settled_count"], 200);
}

#[test]
fn a_greater_network_delay_lets_a_slow_producer_keep_its_slots() {
    let workspace = Workspace::with_devnet("--fault producer-0=slow:1000");
    workspace.apply_action("set-network-delay 500");
    let mut height = workspace.get_status("validator-0").unwrap().finalized_height;
    let api_url = workspace.get_node("validator-0").api_url;
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    wait_for_value("a block of the slow producer in its own slot", || {
        let mut response =
            agent.get(format!("{api_url}/v1/blocks/{}", height.next())).call().ok()?;
        let block: Value = serde_json::from_reader(response.body_mut().as_reader()).unwrap();
        height = height.next();
        (block["producer"] == "producer-0" && block["producer_rank"] == 0).then_some(())
    });
}

#[test]
fn an_extension_that_waits_through_an_outage_keeps_the_pending_trades() {
    let workspace = Workspace::with_devnet("");
    // Reopening a past gate gives one that closes within seconds.
    let delivery = QuarterHour::containing(Timestamp::now());
    let closes_at = Timestamp(Timestamp::now().0 / 1_000 * 1_000) + Duration::from_secs(12);
    let extend =
        |time| format!("extend-gate --first-delivery {delivery} --closes-at {}", DateTime(time));
    workspace.apply_action(&extend(closes_at));
    let header =
        "trade_id,buyer,seller,zone,delivery_start,duration_min,quantity_mwh,price_per_mwh";
    workspace.write_file(
        "a.csv",
        &format!("{header}\na,utility-000,utility-001,zone-0,{delivery},15,2,1\n"),
    );
    let buyer = "submit --dir net --as utility-000 --receipts out a.csv";
    let buyer = workspace.create_command(buyer).stdout(Stdio::null()).spawn();
    let list_open_items =
        || workspace.run_command("open-items --dir net --as utility-001", 0).stdout;
    wait_for_value("a pending confirmation", || (!list_open_items().is_empty()).then_some(()));

    let producers = ["producer-0", "producer-1", "producer-2"];
    producers.iter().for_each(|name| workspace.signal_node(name, Signal::SIGKILL));
    let outage_end = closes_at.max(Timestamp::now() + Duration::from_secs(6));
    let extension =
        format!("transaction apply --dir net {}", extend(closes_at + Duration::from_hours(1)));
    let operators = workspace.create_command(&extension).stdout(Stdio::null()).spawn();
    let operators_pid = Pid::from_raw(operators.as_ref().unwrap().id() as i32);
    wait_for_value("the gate to close", || (Timestamp::now() > outage_end).then_some(()));
    // An extension in the first block after the outage would precede the expiries even without a hold.
    kill(operators_pid, Signal::SIGSTOP).unwrap();
    let get_height = || workspace.get_status("validator-0").unwrap().finalized_height.0;
    let outage_height = get_height();
    workspace.run_command(&format!("devnet start --dir net {}", producers.join(" ")), 0);
    // The first blocks are fallback blocks, whose slots precede the gate closure.
    wait_for_value("five further blocks", || (get_height() >= outage_height + 5).then_some(()));
    kill(operators_pid, Signal::SIGCONT).unwrap();

    assert!(operators.unwrap().wait().unwrap().success());
    let seller =
        workspace.run_command("submit --dir net --as utility-001 --receipts sold a.csv", 0);
    assert_eq!(seller.list_results(), ["settled"]);
    assert!(buyer.unwrap().wait().unwrap().success());
}

#[test]
fn environment_supplies_flags_that_the_command_line_overrides() {
    let workspace = Workspace::with_devnet("");
    let read_participant = |arguments: &str| {
        let variables = [
            ("HINTERLAND_GENESIS", "net/genesis.json"),
            ("HINTERLAND_KEY", "net/keys/utility-000.secret.json"),
            ("HINTERLAND_AS", "utility-000"),
            ("HINTERLAND_DIR", ""),
        ];
        let output = workspace.create_command(arguments).envs(variables).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["participant"].clone()
    };
    assert_eq!(read_participant("account"), "utility-000");
    assert_eq!(read_participant("account --dir=net --as utility-001"), "utility-001");
}
