use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use hinterland_devnet::Signal;
use hinterland_types::{Height, QuarterHour, Timestamp};

use crate::harness::{Output, Workspace, wait_for_value};

const GENESIS: &str = "--genesis net/genesis.json";

impl Workspace {
    /// Applies `action`, and waits until every running node has its block.
    #[track_caller]
    pub fn apply_action(&self, action: &str) {
        let Output { stdout, .. } =
            self.run_command(&format!("transaction apply --dir net {action}"), 0);
        self.wait_for_result(&stdout);
    }

    /// Waits until every running node has the block that the output of `transaction` names.
    fn wait_for_result(&self, stdout: &str) {
        let height =
            stdout.split_once("applied at height ").unwrap().1.split([':', ',']).next().unwrap();
        self.wait_for_height(Height(height.parse().unwrap()));
    }

    fn wait_for_height(&self, height: Height) {
        for node in self.list_running_nodes() {
            let get_status = || self.get_status(&node.to_string());
            wait_for_value("a height", || get_status().filter(|s| s.finalized_height >= height));
        }
    }

    fn sign_as_operator(&self, index: u8, file: &str) {
        let key = format!("--key net/keys/operator-{index}.secret.json");
        self.run_command(
            &format!("transaction sign {GENESIS} {key} --as operator-{index} {file}"),
            0,
        );
    }

    /// Submits a trade of 100.00 in which `new-a` buys from `new-b`.
    #[track_caller]
    fn submit_new_trade(&self, signer: &str, trade_id: &str, expected_status: i32) -> Output {
        self.write_trades("new.csv", &[(trade_id, "50")]);
        let text = fs::read_to_string(self.resolve_path("new.csv")).unwrap();
        self.write_file(
            "new.csv",
            &text.replace("utility-000", "new-a").replace("utility-001", "new-b"),
        );
        self.run_command(
            &format!("submit --dir net --as {signer} --receipts out new.csv"),
            expected_status,
        )
    }

    /// Returns the status, cash balance and credit limit of `participant`.
    fn read_account(&self, participant: &str) -> String {
        let stdout = self.run_command("account --dir net --as operator-0", 0).stdout;
        let mut accounts =
            stdout.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let account = accounts.find(|account| account["participant"] == participant).unwrap();
        let status =
            if account["is_suspended"].as_bool().unwrap() { "suspended" } else { "active" };
        let get_amount = |field| account[field].as_str().unwrap();
        format!("{status} {} {}", get_amount("cash_balance"), get_amount("credit_limit"))
    }
}

#[test]
fn look_alike_reference_stops_only_an_equal_payment_and_a_duplicate_names_the_earlier_one() {
    let workspace = Workspace::with_devnet("");
    let apply_payment = |arguments: &str, exit_status| {
        let command = format!("transaction apply --dir net payment-from {arguments}");
        workspace.run_command(&command, exit_status).stderr
    };
    let names_earlier = |stderr: &str| {
        stderr.contains("100.00000 from utility-000 at height") && stderr.contains("\"BK71\"")
    };
    apply_payment("utility-000 100 --reference BK71", 0);
    let stderr = apply_payment("utility-000 100 --reference BK7l", 1);
    assert!(names_earlier(&stderr) && stderr.contains("--allow-similar-reference"), "{stderr}");
    apply_payment("utility-001 2500 --reference BK7I", 0);
    let stderr = apply_payment("utility-001 7 --reference bk71", 1);
    assert!(names_earlier(&stderr) && stderr.contains("duplicate_reference"), "{stderr}");
    let stderr = apply_payment("utility-001 7 --reference bk71 --allow-similar-reference", 1);
    assert!(stderr.contains("refused 1 rows"), "{stderr}");
    for reference in ["BK\u{202e}17", "BK71\u{1ad0}"] {
        let stderr = apply_payment(&format!("utility-000 100 --reference {reference}"), 2);
        assert!(stderr.contains("printable ASCII"), "{stderr}");
    }

    let action = "payment-from utility-000 100 --reference BK7l";
    workspace.run_command(&format!("transaction propose {GENESIS} --output a.json {action}"), 0);
    [0, 1].into_iter().for_each(|index| workspace.sign_as_operator(index, "a.json"));
    let submission = format!("transaction submit {GENESIS} --receipts out a.json");
    assert!(names_earlier(&workspace.run_command(&submission, 1).stderr));
    let proposal = format!("transaction propose {GENESIS} --output b.json {action}");
    workspace.run_command(&format!("{proposal} --allow-similar-reference"), 0);
    [0, 1].into_iter().for_each(|index| workspace.sign_as_operator(index, "b.json"));
    let submission = submission.replace("a.json", "b.json");
    let applied = workspace.run_command(&submission, 0);
    workspace.wait_for_result(&applied.stdout);
    assert_eq!(workspace.run_command(&submission, 0).stdout, applied.stdout);
    apply_payment("utility-000 100 --reference BK7l --allow-similar-reference", 1);
    assert_eq!(workspace.read_account("utility-000"), "active 200.00000 1000000000.00000");
}

#[test]
fn operators_sign_separate_copies_and_a_payment_is_recorded_once() {
    let workspace = Workspace::with_devnet("");
    let propose = |file| {
        format!(
            "transaction propose {GENESIS} --output {file} payment-from utility-000 12.5 --reference P-1"
        )
    };
    let submit = |files: &str| format!("transaction submit {GENESIS} --receipts out {files}");
    workspace.run_command(&propose("a.json"), 0);
    fs::copy(workspace.resolve_path("a.json"), workspace.resolve_path("b.json")).unwrap();
    workspace.sign_as_operator(0, "a.json");
    workspace.sign_as_operator(2, "b.json");
    let output = workspace.run_command("transaction sign --dir net --as auditor a.json", 1);
    assert!(output.stderr.contains("may not sign for the operators"), "{output:?}");
    let output = workspace.run_command(&submit("a.json a.json"), 1);
    assert!(output.stderr.contains("requires 2"), "{output:?}");

    workspace.signal_node("producer-0", Signal::SIGKILL);
    let first = workspace.run_command(&submit("a.json b.json"), 0);
    workspace.wait_for_result(&first.stdout);
    assert_eq!(workspace.run_command(&submit("b.json a.json"), 0).stdout, first.stdout);
    workspace.run_command(&propose("c.json"), 0);
    [0, 1].into_iter().for_each(|index| workspace.sign_as_operator(index, "c.json"));
    let output = workspace.run_command(&submit("c.json"), 1);
    assert!(output.stdout.contains("duplicate_reference"), "{output:?}");
    assert_eq!(workspace.read_account("utility-000"), "active 12.50000 1000000000.00000");
    let feed = workspace.run_command("feed --dir net --as utility-000", 0).stdout;
    let event: serde_json::Value = serde_json::from_str(&feed).unwrap();
    assert_eq!([&event["status"], &event["action"]["reference"]], ["applied", "P-1"]);

    workspace.run_command(&format!("verify {GENESIS} out"), 0);
    let receipt =
        fs::read_to_string(workspace.resolve_path(&workspace.list_files("out")[0])).unwrap();
    workspace.write_file("altered.json", &receipt.replace("12.50000", "13.50000"));
    workspace.run_command(&format!("verify {GENESIS} altered.json"), 1);
}

#[test]
fn new_operators_and_auditors_replace_those_of_the_genesis_file() {
    let workspace = Workspace::with_devnet("");
    for (role, name) in [("operator", "dora"), ("auditor", "erik")] {
        workspace.run_command(&format!("keygen --role {role} --output net/keys/{name}"), 0);
        workspace
            .apply_action(&format!("add-{role} {name} --public-key net/keys/{name}.public.json"));
    }
    workspace.apply_action("remove-auditor auditor");
    workspace.apply_action("remove-operator operator-0");
    workspace.apply_action("set-operator-threshold 3");
    let output = workspace.run_command("transaction apply --dir net remove-operator dora", 1);
    assert!(output.stdout.contains("too_few_operators"), "{output:?}");

    workspace
        .run_command(&format!("transaction propose {GENESIS} --output a.json suspend exchange"), 0);
    (0..3).for_each(|index| workspace.sign_as_operator(index, "a.json"));
    let submit = format!("transaction submit {GENESIS} --receipts out a.json");
    let output = workspace.run_command(&submit, 1);
    assert!(output.stderr.contains("operator-0 may not sign"), "{output:?}");
    workspace.run_command("transaction sign --dir net --as dora a.json", 0);
    workspace.run_command(&submit, 0);

    let stdout = workspace.run_command("directory --dir net --as erik", 0).stdout;
    let directory: serde_json::Value = serde_json::from_str(&stdout).unwrap();
    assert_eq!(directory["operator_threshold"], 3);
    assert_eq!(
        [&directory["auditors"][0]["name"], &directory["operators"][2]["name"]],
        ["erik", "dora"]
    );
    workspace.run_command("account --dir net --as operator-0", 1);
    workspace.run_command("token --dir net --as dora --lifetime-s 86401", 2);
}

#[test]
fn every_action_takes_effect_under_load_and_survives_a_restart() {
    let workspace = Workspace::with_devnet("");
    let mut bench =
        workspace.create_command("bench --dir net --rate 200 --duration-s 12 --report report.json");
    let mut bench = bench.stdout(Stdio::piped()).spawn().unwrap();
    let mut bench_output = BufReader::new(bench.stdout.take().unwrap());
    bench_output.read_line(&mut String::new()).unwrap();

    for name in ["new-a", "new-b"] {
        workspace.run_command(&format!("keygen --role participant --output net/keys/{name}"), 0);
        workspace.apply_action(&format!(
            "admit {name} --public-key net/keys/{name}.public.json --credit-limit 0"
        ));
    }
    workspace.apply_action("authorise-agent new-b exchange");
    workspace.apply_action("authorise-agent new-a exchange");
    assert_eq!(workspace.submit_new_trade("exchange", "1", 1).list_results(), ["credit_rejected"]);
    workspace.apply_action("set-credit-limit new-a 500");
    workspace.submit_new_trade("exchange", "2", 0);
    workspace.apply_action("suspend new-b");
    assert_eq!(workspace.submit_new_trade("new-a", "3", 1).list_results(), ["suspended"]);
    workspace.apply_action("reinstate new-b");
    workspace.apply_action("revoke-agent new-b exchange");
    assert_eq!(workspace.submit_new_trade("exchange", "3", 1).list_results(), ["unauthorised"]);
    workspace.apply_action("payment-to new-b 100 --reference P-1");
    let current = QuarterHour::containing(Timestamp::now());
    workspace.apply_action(&format!(
        "extend-gate --first-delivery {current} --closes-at {}",
        QuarterHour(current.0 + 4)
    ));
    workspace.run_command("keygen --role participant --output rotated", 0);
    workspace.apply_action("rotate-key new-a --public-key rotated.public.json");
    assert!(bench.wait().unwrap().success());
    assert_eq!(workspace.read_json("report.json")["settled_count"], 2_400);

    let names: Vec<_> = workspace.list_running_nodes().iter().map(ToString::to_string).collect();
    let height = workspace.get_status("validator-0").unwrap().finalized_height;
    names.iter().for_each(|name| workspace.signal_node(name, Signal::SIGKILL));
    fs::remove_dir_all(workspace.get_node("producer-1").data_directory).unwrap();
    workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    workspace.wait_for_height(height);
    let output = workspace.submit_new_trade("new-a", "2", 1);
    assert!(output.stderr.contains("not the key of new-a"), "{output:?}");
    workspace.submit_new_trade("new-a --key rotated.secret.json", "2", 0);
    assert_eq!(workspace.read_account("new-a"), "active -100.00000 500.00000");
    assert_eq!(workspace.read_account("new-b"), "active 0.00000 0.00000");
    workspace.run_command(&format!("verify {GENESIS} out"), 0);
}

#[test]
fn bench_accepts_a_rotated_key() {
    let workspace = Workspace::with_devnet("");
    workspace.run_command("keygen --role participant --output new", 0);
    workspace.run_command(
        "transaction apply --dir net rotate-key utility-000 --public-key new.public.json",
        0,
    );
    let key_file = workspace.resolve_path("net/keys/utility-000.secret.json");
    std::fs::rename(workspace.resolve_path("new.secret.json"), key_file).unwrap();
    workspace.run_command("bench --dir net --rate 20 --duration-s 1", 0);
}

/// It is checked against the last block of epoch 0, and gets a result from epoch 1.
#[test]
fn a_transaction_right_after_a_change_of_nodes_gets_its_receipt() {
    let workspace = Workspace::with_devnet("--block-interval-ms 2000");
    let action = "set-credit-limit utility-000 5";
    workspace.run_command(&format!("transaction propose {GENESIS} --output a.json {action}"), 0);
    [0, 1].into_iter().for_each(|index| workspace.sign_as_operator(index, "a.json"));
    workspace.apply_action("change-nodes --epoch 0 --remove leader-1");
    // A node that is still entering the epoch would refuse a read, and so reveal the epoch.
    workspace.run_command(&format!("status {GENESIS} --wait-s 60"), 0);
    workspace.run_command(&format!("transaction submit {GENESIS} --receipts out a.json"), 0);
    workspace.run_command(&format!("verify {GENESIS} out"), 0);
}
