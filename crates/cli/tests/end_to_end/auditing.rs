use std::fs;

use hinterland_reports::{ExportRecord, read_export_header};
use serde_json::json;

use crate::harness::{Workspace, wait_for_value};
use crate::operation::copy_directory;

const EXPORT: &str = "audit export --dir net --as auditor --output chain.bin";
const REPLAY: &str = "audit replay --genesis net/genesis.json chain.bin";

#[test]
fn interrupted_export_resumes_and_replays_offline() {
    let workspace = Workspace::with_devnet("");
    let path = workspace.resolve_path("chain.bin");
    workspace.run_command(&EXPORT.replace("auditor", "exchange"), 2);
    workspace.run_command(EXPORT, 0);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 10]).unwrap();
    assert!(workspace.run_command(REPLAY, 1).stderr.contains("ends within a record"));

    workspace.submit_as_agent("receipts", &[("a", "10"), ("b", "20")], 0);
    wait_for_value("an export with both trades", || {
        workspace.run_command(EXPORT, 0);
        workspace.run_command(REPLAY, 0).stdout.contains(" 2 final results").then_some(())
    });
    let mut bytes = fs::read(&path).unwrap();
    bytes[100] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert!(workspace.run_command(EXPORT, 1).stderr.contains("is damaged"));
    assert_eq!(fs::read(&path).unwrap(), bytes);
    workspace.run_command("devnet down --dir net", 0);
    assert!(workspace.run_command(REPLAY, 1).stderr.contains("first bad block is at height 1:"));
}

#[test]
fn exported_evidence_verifies_offline_and_a_changed_offender_does_not() {
    let faults = "--fault producer-1=invalid --fault producer-2=equivocate";
    let workspace = Workspace::with_devnet(faults);
    let verify = "evidence verify --genesis net/genesis.json evidence.json";
    let text = wait_for_value("evidence against both producers", || {
        let path = workspace.resolve_path("evidence.json");
        fs::remove_file(&path).ok();
        workspace.run_command("evidence export --dir net --as auditor --output evidence.json", 0);
        let text = fs::read_to_string(path).unwrap();
        let file: serde_json::Value = serde_json::from_str(&text).unwrap();
        let has_record = |offender: &str, kind: &str| {
            let mut records = file["evidence"].as_array().unwrap().iter();
            records.any(|record| record["offender"] == offender && record["kind"] == kind)
        };
        // producer-2 signs invalid blocks too, because no valid block conflicts with an empty one.
        (has_record("producer-1", "invalid_block")
            && has_record("producer-2", "conflicting_blocks"))
        .then_some(text)
    });
    let verdicts = workspace.run_command(verify, 1).stdout;
    assert!(
        verdicts.contains("UNPROVEN\tproducer-1\tan invalid block needs --chain"),
        "{verdicts}"
    );
    assert!(verdicts.contains("proven\tproducer-2\tsigned two blocks"), "{verdicts}");

    let verify = format!("{verify} --chain chain.bin");
    wait_for_value("an export with the parent of an invalid block", || {
        workspace.run_command(EXPORT, 0);
        let output = workspace.create_command(&verify).output().unwrap();
        let verdicts = String::from_utf8(output.stdout).unwrap();
        verdicts.contains("proven\tproducer-1\tsigned an invalid block").then_some(())
    });
    workspace.write_file("evidence.json", &text.replace("producer-2", "producer-0"));
    let verdicts = workspace.run_command(&verify, 1).stdout;
    assert!(verdicts.contains("UNPROVEN\tproducer-0\toffender is producer-0"), "{verdicts}");
}

#[test]
fn replay_continues_from_its_checkpoint_and_only_on_the_same_chain() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    let replay = format!("{REPLAY} --checkpoint audit");
    let export_until = |expected: &str| {
        wait_for_value("an export with the trades", || {
            workspace.run_command(EXPORT, 0);
            workspace.run_command(REPLAY, 0).stdout.contains(expected).then_some(())
        })
    };
    workspace.run_command(&EXPORT.replace("chain.bin", "short.bin"), 0);
    workspace.submit_as_agent("receipts", &[("a", "10"), ("b", "20")], 0);
    export_until("2 confirmations and 2 final results");
    assert_eq!(workspace.run_command(&replay, 0).stdout, workspace.run_command(REPLAY, 0).stdout);

    // The duplicate needs the trade index of the checkpoint, and the later blocks its epoch.
    workspace.run_command("devnet change --dir net --remove producer-2", 0);
    for (trade_id, total) in [("c", "4 confirmations"), ("d", "6 confirmations")] {
        workspace.submit_as_agent("receipts", &[("a", "10"), (trade_id, "30")], 0);
        export_until(total);
        let continued = workspace.run_command(&replay, 0);
        let whole = workspace.run_command(REPLAY, 0);
        let (counts, end) = continued.stdout.split_once(" up to ").unwrap();
        assert!(
            counts.contains("2 confirmations and 1 final results after the checkpoint"),
            "{counts}"
        );
        assert!(whole.stdout.ends_with(end), "{} does not end with {end}", whole.stdout);
    }
    assert!(workspace.run_command(&replay, 0).stdout.contains("valid: 0 confirmations"));
    // A checkpoint can be at any block, also at the last one of an epoch.
    let bytes = fs::read(workspace.resolve_path("chain.bin")).unwrap();
    let mut reader = &bytes[..];
    read_export_header(&mut reader, workspace.open_devnet().chain()).unwrap();
    while ExportRecord::read_from(&mut reader).unwrap().is_some() {
        fs::write(workspace.resolve_path("prefix.bin"), &bytes[..bytes.len() - reader.len()])
            .unwrap();
        workspace.run_command(
            &format!("{} --checkpoint each", REPLAY.replace("chain.bin", "prefix.bin")),
            0,
        );
    }
    let output = workspace.run_command(&replay.replace("chain.bin", "short.bin"), 1);
    assert!(output.stderr.contains("lacks the block of the checkpoint"), "{}", output.stderr);
}

#[test]
fn export_that_ends_in_an_abandoned_epoch_is_left_unchanged() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    let nodes = workspace.open_devnet().nodes().to_vec();
    let names = Vec::from_iter(nodes.iter().map(|node| node.name.to_string()));
    let start = format!("devnet start --dir net {}", names.join(" "));
    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "net/data", "backup");
    workspace.run_command(&start, 0);
    workspace.run_command("devnet change --dir net --add leader-2", 0);
    workspace.wait_for_blocks(5);
    // The second run continues across the change.
    for _ in 0..2 {
        workspace.run_command(EXPORT, 0);
    }
    let bytes = fs::read(workspace.resolve_path("chain.bin")).unwrap();
    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "backup", "net/data");
    workspace.restore_network("leader-2");
    workspace.run_command(&start, 0);
    workspace.wait_for_blocks(1);
    workspace.run_command(&format!("{EXPORT} --timeout-s 2"), 1);
    assert!(
        fs::read(workspace.resolve_path("chain.bin")).unwrap() == bytes,
        "the file has changed"
    );

    // The checkpoint stops at the restore's start block, and has read the abandoned change ahead of it.
    let replay = format!("{REPLAY} --checkpoint audit");
    workspace.run_command(&replay, 1);
    fs::remove_file(workspace.resolve_path("chain.bin")).unwrap();
    workspace.run_command(EXPORT, 0);
    assert!(workspace.run_command(&replay, 0).stdout.contains("after the checkpoint"));

    // Every block of the abandoned export is valid, so none convicts its producer.
    workspace.run_command("evidence export --dir net --as auditor --output evidence.json", 0);
    let (mut file, mut reader) = (workspace.read_json("evidence.json"), &bytes[..]);
    read_export_header(&mut reader, workspace.open_devnet().chain()).unwrap();
    let records = std::iter::from_fn(|| ExportRecord::read_from(&mut reader).unwrap());
    let create_accusation = |ExportRecord { block, .. }| {
        let (offender, encoded) =
            (block.header().producer, hex::encode(borsh::to_vec(&block).unwrap()));
        json!({"offender": format!("producer-{}", offender.0), "kind": "invalid_block", "reason": "", "header": block.signed_header(), "block": encoded})
    };
    file["evidence"] = records.map(create_accusation).collect();
    workspace.write_file("evidence.json", &file.to_string());
    let verify = "evidence verify --genesis net/genesis.json --chain chain.bin evidence.json";
    let verdicts = workspace.run_command(verify, 1).stdout;
    assert!(verdicts.lines().all(|line| line.starts_with("UNPROVEN")), "{verdicts}");
    assert!(verdicts.contains("does not continue its parent in epoch 0"), "{verdicts}");
}
