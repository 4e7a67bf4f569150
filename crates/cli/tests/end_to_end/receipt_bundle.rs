use std::fs;

use crate::harness::Workspace;

const SUBMIT: &str = "submit --dir net --as exchange trades.csv --receipt-file";
const VERIFY: &str = "verify --genesis net/genesis.json";

#[test]
fn receipt_file_proves_each_result_of_a_run_and_no_altered_one() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    workspace.submit_as_agent("single", &[("a", "1"), ("unrelated", "2"), ("b", "3")], 0);
    workspace.run_command("devnet change --dir net --remove producer-2", 0);
    workspace.write_trades("trades.csv", &[("a", "1"), ("b", "4"), ("c", "5"), ("d", "6")]);
    let output = workspace.run_command(&format!("{SUBMIT} run.receipts"), 1);
    assert_eq!(output.list_results(), ["settled", "conflict", "settled", "settled"]);
    let bytes = fs::read(workspace.resolve_path("run.receipts")).unwrap();
    let output = workspace.run_command(&format!("{SUBMIT} run.receipts"), 1);
    assert!(output.stderr.contains("each run needs a new file"), "{}", output.stderr);
    workspace.write_trades("trades.csv", &[("b", "4")]);
    workspace.run_command(&format!("{SUBMIT} empty.receipts"), 1);
    assert!(!workspace.resolve_path("empty.receipts").exists());
    workspace.run_command("devnet down --dir net", 0);

    let output = workspace.run_command(&format!("{VERIFY} run.receipts"), 0);
    let mut trade_ids =
        Vec::from_iter(output.stdout.lines().filter_map(|line| line.rsplit(' ').next()));
    trade_ids.sort_unstable();
    assert_eq!(trade_ids, ["a", "c", "d"]);
    workspace.run_command(&format!("{VERIFY} --extract extracted run.receipts"), 0);
    assert_eq!(workspace.run_command(&format!("{VERIFY} extracted"), 0).stdout.lines().count(), 3);
    let [extracted, single] = ["extracted", "single"].map(|name| workspace.list_files(name));
    let [extracted, single] = [&extracted[0], &single[0]].map(|path| workspace.read_json(path));
    assert_eq!(extracted["merkle_path"], single["merkle_path"]);

    // Each byte is altered in a file of its own, and each of those files must be reported.
    fs::create_dir(workspace.resolve_path("altered")).unwrap();
    for offset in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[offset] ^= 1;
        fs::write(workspace.resolve_path(&format!("altered/{offset}.json")), altered).unwrap();
    }
    let stdout = workspace.run_command(&format!("{VERIFY} altered"), 1).stdout;
    for offset in 0..bytes.len() {
        assert!(stdout.contains(&format!("INVALID\taltered/{offset}.json")), "offset {offset}");
    }
    fs::write(workspace.resolve_path("cut.receipts"), &bytes[..bytes.len() - 1]).unwrap();
    assert!(
        workspace.run_command(&format!("{VERIFY} cut.receipts"), 1).stdout.starts_with("valid")
    );
}
