use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::thread;

use crate::harness::Workspace;

#[test]
fn settles_once_both_parties_have_submitted() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("trades.csv", &[("a", "50"), ("b", "-10.5")]);
    let submit_as = |name: &str| {
        workspace
            .run_command(&format!("submit --dir net --as {name} --receipts {name} trades.csv"), 0)
    };
    let outputs = thread::scope(|scope| {
        let buyer = scope.spawn(|| submit_as("utility-000"));
        [submit_as("utility-001"), buyer.join().unwrap()]
    });
    for output in outputs {
        assert_eq!(output.list_results(), ["settled", "settled"]);
    }
    let output =
        workspace.run_command("verify --genesis net/genesis.json utility-000 utility-001", 0);
    assert_eq!(output.stdout.lines().count(), 4);
}

#[test]
fn reports_an_unmatched_trade_as_pending_and_other_terms_as_a_mismatch() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("agreed.csv", &[("a", "50")]);
    workspace.write_trades("other.csv", &[("a", "51")]);
    let submit = |arguments: &str, expected_status| {
        workspace
            .run_command(&format!("submit --dir net --receipts out {arguments}"), expected_status)
    };
    assert_eq!(submit("--as utility-000 --timeout-s 5 agreed.csv", 1).list_results(), ["pending"]);
    assert_eq!(submit("--as utility-001 other.csv", 1).list_results(), ["mismatch"]);
    assert!(workspace.list_files("out").is_empty());
    assert_eq!(submit("--as utility-001 agreed.csv", 0).list_results(), ["settled"]);
    assert_eq!(submit("--as utility-000 agreed.csv", 0).list_results(), ["settled"]);
}

#[test]
fn resubmission_returns_the_original_result_and_other_terms_conflict() {
    let workspace = Workspace::with_devnet("");
    let output = workspace.submit_as_agent("first", &[("a", "50"), ("a", "50.00")], 0);
    assert_eq!(output.list_results(), ["settled", "settled"]);
    assert!(output.stderr.lines().any(|line| line == "1 settled"), "{output:?}");
    workspace.submit_as_agent("second", &[("a", "50")], 0);
    let [first, second] = ["first", "second"].map(|directory| {
        let [path] = workspace.list_files(directory).try_into().unwrap();
        workspace.read_json(&path)
    });
    assert_eq!(first["block_id"], second["block_id"]);

    let output = workspace.submit_as_agent("third", &[("a", "51"), ("b", "1")], 1);
    assert_eq!(output.list_results(), ["conflict", "settled"]);
    let [path] = workspace.list_files("third").try_into().unwrap();
    let height = &workspace.read_json(&path)["height"];
    assert_eq!(workspace.read_buyer_balance("validator-0", height), "-102.00000");
}

#[test]
fn a_credit_rejection_has_a_receipt_and_fails_the_command() {
    let workspace = Workspace::with_devnet("--credit-limit 1.5e2");
    let output = workspace.submit_as_agent("out", &[("a", "75.01"), ("b", "75")], 1);
    assert_eq!(output.list_results(), ["credit_rejected", "settled"]);
    let output = workspace.run_command("verify --genesis net/genesis.json out", 0);
    assert_eq!(output.stdout.lines().count(), 2);
}

#[test]
fn every_trade_id_gets_its_own_file_and_a_rerun_repairs_a_truncated_one() {
    let workspace = Workspace::with_devnet("");
    let long_ids = ["界".repeat(100), "界".repeat(99) + "x"];
    let trade_ids = ["../up", "/root", "a/b", "a_b", "A_B", ".", "-f", &long_ids[0], &long_ids[1]];
    let trades = trade_ids.map(|trade_id| (trade_id, "1"));
    workspace.submit_as_agent("out", &trades, 0);
    let paths = workspace.list_files("out");
    let lowercase_paths: BTreeSet<_> = paths.iter().map(|path| path.to_lowercase()).collect();
    assert_eq!(lowercase_paths.len(), trade_ids.len());

    workspace.write_file(&paths[0], "");
    workspace.submit_as_agent("out", &trades, 0);
    assert_eq!(workspace.list_files("out"), paths);
    workspace.run_command("verify --genesis net/genesis.json out", 0);
}

#[test]
fn an_error_in_one_row_prevents_every_row_from_being_sent() {
    let workspace = Workspace::with_devnet("");
    let output = workspace.submit_as_agent("out", &[("a", "50"), ("b", "fifty")], 1);
    assert!(output.stderr.contains("row 3, column price_per_mwh"), "{output:?}");
    // Had the first row been sent, other terms would now conflict.
    workspace.submit_as_agent("out", &[("a", "51")], 0);
}

#[test]
fn closed_standard_output_leaves_the_exit_status_to_the_operation() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("trades.csv", &[("T-1", "10")]);
    for (arguments, expected_status) in [
        ("submit --dir net --as exchange --receipts out trades.csv", 0),
        ("verify --genesis net/genesis.json out", 0),
        ("verify --genesis net/genesis.json out trades.csv", 1),
        ("account --dir net --as auditor", 0),
        ("transaction apply --dir net suspend utility-000", 0),
    ] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = workspace.create_command(arguments).stdout(writer).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{arguments}: {output:?}");
    }
}

#[test]
fn private_files_are_readable_only_by_their_owner() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("out", &[("a", "50")], 0);
    workspace.write_file("replaced.json", "");
    for arguments in [
        "trade --dir net --as auditor --buyer utility-000 --seller utility-001 --receipt replaced.json a",
        "statement --dir net --as utility-000 --day 2030-01-31 --time-zone UTC --output day.csv",
        "audit export --dir net --as auditor --output chain.bin",
        "transaction propose --dir net --output limit.json set-credit-limit utility-000 5",
    ] {
        workspace.run_command(arguments, 0);
    }
    let receipt_file = &workspace.list_files("out")[0];
    for name in ["out", receipt_file, "replaced.json", "day.csv", "chain.bin", "limit.json"] {
        let mode = workspace.resolve_path(name).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{name} has mode {mode:o}");
    }
}

#[test]
fn dry_run_checks_the_delivery_window() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("trades.csv", &[("a", "50")]);
    let arguments = "submit --dir net --as exchange --dry-run trades.csv";
    let trade: serde_json::Value =
        serde_json::from_str(&workspace.run_command(arguments, 0).stdout).unwrap();
    let text = std::fs::read_to_string(workspace.resolve_path("trades.csv")).unwrap();
    for time in ["2020-01-31T14:15:00Z", "2099-01-31T14:15:00Z"] {
        let delivery_start = trade["delivery_start"].as_str().unwrap();
        workspace.write_file("trades.csv", &text.replace(delivery_start, time));
        let output = workspace.run_command(arguments, 1);
        assert!(output.stderr.contains("outside the delivery window"), "{output:?}");
    }
}

#[test]
fn a_read_includes_the_trade_that_the_previous_command_settled() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100 --fault validator-0=invalid");
    for trade_count in 1..=12 {
        workspace.submit_as_agent("out", &[(&format!("T-{trade_count}"), "1")], 0);
        let output = workspace.run_command("account --dir net --as utility-000", 0);
        let account: serde_json::Value = serde_json::from_str(&output.stdout).unwrap();
        assert_eq!(account["cash_balance"], format!("-{}.00000", 2 * trade_count));
    }
}

#[test]
fn a_file_settles_only_in_the_currency_of_the_ledger() {
    let workspace = Workspace::with_devnet("");
    let submit_file = |symbol: &str, expected_status| {
        workspace.write_trades("trades.csv", &[("a", "50")]);
        let text = std::fs::read_to_string(workspace.resolve_path("trades.csv")).unwrap();
        workspace.write_file("trades.csv", &text.replacen('\n', &format!(" ({symbol})\n"), 1));
        workspace.run_command(
            "submit --dir net --as exchange --receipts out trades.csv",
            expected_status,
        )
    };
    let output = submit_file("$", 1);
    assert!(output.stderr.contains("in $, but the ledger's currency is EUR"), "{output:?}");
    workspace.apply_action("set-currency AUD");
    assert!(submit_file("€", 1).stderr.contains("nothing was sent"));
    assert_eq!(submit_file("$", 0).list_results(), ["settled"]);
}
