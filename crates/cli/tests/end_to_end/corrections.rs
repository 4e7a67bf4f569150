//! Open items, mismatches, replacement, withdrawal and the rotation of a stolen key.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::mpsc;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{Output, Workspace, wait_for_value};

const PARTIES: &str = "--buyer utility-000 --seller utility-001";

impl Workspace {
    fn submit_file(&self, arguments: &str, expected_status: i32) -> Output {
        let command = format!("submit --dir net --receipts out --timeout-s 5 --as {arguments}");
        self.run_command(&command, expected_status)
    }

    fn list_open_items(&self, arguments: &str) -> Vec<Value> {
        let output = self.run_command(&format!("open-items --dir net --as {arguments}"), 0);
        output.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

#[test]
fn both_parties_learn_of_a_mismatch_and_an_old_file_does_not_undo_the_correction() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("old.csv", &[("a", "8420")]);
    workspace.write_trades("new.csv", &[("a", "84.20")]);
    let disagreement = "price_per_mwh is 8420.00 for utility-000 and 84.20 for utility-001";
    assert_eq!(workspace.submit_file("utility-000 old.csv", 1).list_results(), ["pending"]);
    for (arguments, result) in
        [("utility-001 new.csv", "mismatch"), ("utility-000 old.csv", "pending")]
    {
        let output = workspace.submit_file(arguments, 1);
        assert_eq!(output.list_results(), [result]);
        assert_eq!(output.stderr.matches(disagreement).count(), 1, "{output:?}");
    }
    let items = workspace.list_open_items("utility-000");
    assert_eq!(items[0]["differing_fields"], json!(["price_per_mwh"]));
    assert_eq!(items, workspace.list_open_items("utility-001"));
    assert_eq!(items, workspace.list_open_items("auditor --participant utility-001"));

    let output = workspace.submit_file("utility-000 --replace new.csv", 1);
    assert!(output.stderr.contains("utility-001 must submit again"), "{output:?}");
    let output = workspace.submit_file("utility-000 old.csv", 1);
    assert_eq!(output.list_results(), ["mismatch"]);
    assert!(output.stderr.contains("84.20 on the ledger and 8420.00 in the file"), "{output:?}");
    workspace.submit_file("utility-001 new.csv", 0);
    assert!(workspace.list_open_items("utility-001").is_empty());
}

#[test]
fn following_the_open_items_shows_each_party_the_mismatch_the_correction_and_the_withdrawal() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("85.csv", &[("a", "85")]);
    workspace.write_trades("84.csv", &[("a", "84")]);
    let mut followers = ["utility-000", "utility-001"].map(|party| {
        let mut command =
            workspace.create_command(&format!("open-items --dir net --follow --as {party}"));
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let stdout = child.stdout.take().unwrap();
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || BufReader::new(stdout).lines().try_for_each(|l| sender.send(l)));
        (child, lines, Vec::new())
    });
    for arguments in [
        "submit --as utility-000 85.csv",
        "submit --as utility-001 84.csv",
        "submit --as utility-000 --replace 84.csv",
        &format!("withdraw --as utility-000 {PARTIES} a"),
    ] {
        let command = format!("{arguments} --dir net --receipts out --timeout-s 3");
        workspace.create_command(&command).output().unwrap();
        for (_, lines, changes) in &mut followers {
            changes.extend(lines.recv_timeout(Duration::from_secs(30)));
        }
    }
    followers.iter_mut().for_each(|(child, ..)| child.kill().unwrap());
    for (mut child, _, changes) in followers {
        child.wait().unwrap();
        let changes = changes.into_iter().map(|line| {
            let change: Value = serde_json::from_str(&line.unwrap()).unwrap();
            json!([change["status"], change["differing_fields"], change["action_required_by"]])
        });
        let expected = json!([
            ["pending", [], ["utility-001"]],
            ["mismatch", ["price_per_mwh"], ["utility-001", "utility-000"]],
            ["pending", [], ["utility-001"]],
            ["closed", [], []],
        ]);
        assert_eq!(Value::from_iter(changes), expected);
    }
}

#[test]
fn withdrawal_is_permanent_and_reports_a_result_that_came_first() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("all.csv", &[("a", "50"), ("b", "50")]);
    workspace.write_trades("b.csv", &[("b", "50")]);
    workspace.submit_file("utility-000 all.csv", 1);
    workspace.submit_file("utility-001 b.csv", 0);
    let withdraw = |arguments: &str, expected_status| {
        let command =
            format!("withdraw --dir net {PARTIES} --receipts withdrawals --as {arguments}");
        workspace.run_command(&command, expected_status)
    };
    assert!(withdraw("exchange a", 2).stderr.contains("neither --buyer nor --seller"));
    assert_eq!(withdraw("utility-001 --timeout-s 6 a", 1).list_results(), ["not_pending"]);
    let first = withdraw("utility-000 --timeout-s 10 a b c", 1);
    assert_eq!(first.list_results(), ["withdrawn", "settled", "not_pending"]);
    assert!(first.stdout.starts_with(&withdraw("utility-000 a", 0).stdout));
    let output = workspace.run_command("verify --genesis net/genesis.json withdrawals", 0);
    assert!(output.stdout.contains("withdrawn"), "{output:?}");
    for (party, result) in [("utility-000", "withdrawn"), ("utility-001", "conflict")] {
        let output = workspace.submit_file(&format!("{party} all.csv"), 1);
        assert_eq!(output.list_results(), [result, "settled"]);
    }
    let output = workspace.run_command(&format!("trade --dir net --as utility-001 {PARTIES} a"), 0);
    assert!(output.stdout.contains(r#""status": "withdrawn""#), "{output:?}");
}

#[test]
fn confirmation_of_a_stolen_key_does_not_settle_after_the_rotation() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("stolen.csv", &[("a", "9000")]);
    workspace.submit_file("utility-000 stolen.csv", 1);
    workspace.apply_action("suspend utility-000");
    assert_eq!(workspace.list_open_items("utility-000").len(), 1);
    workspace.run_command("keygen --role participant --output rotated", 0);
    workspace.apply_action("rotate-key utility-000 --public-key rotated.public.json");
    workspace.apply_action("reinstate utility-000");
    assert!(workspace.list_open_items("utility-000 --key rotated.secret.json").is_empty());
    assert_eq!(workspace.submit_file("exchange stolen.csv", 1).list_results(), ["unauthorised"]);
    assert_eq!(workspace.submit_file("utility-001 stolen.csv", 1).list_results(), ["pending"]);
}

#[test]
fn withdrawal_waits_for_a_confirmation_that_another_process_has_on_its_way() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("early.csv", &[("early", "50")]);
    workspace.write_trades("late.csv", &[("late", "50")]);
    workspace.submit_file("utility-000 early.csv", 1);
    std::thread::scope(|scope| {
        let command = format!("withdraw --dir net --as utility-000 {PARTIES} late early");
        let workspace = &workspace;
        scope.spawn(move || workspace.run_command(&command, 0));
        // The command has then looked both trades up.
        wait_for_value("a withdrawal", || {
            workspace.list_open_items("utility-000").is_empty().then_some(())
        });
        workspace.submit_file("utility-000 late.csv", 1);
    });
}
