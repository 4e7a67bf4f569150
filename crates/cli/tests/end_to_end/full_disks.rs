//! A chain that cannot prune, and the remedy once its disks are nearly full.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs;

use hinterland_api_types::ProblemKind;

use crate::harness::wait_for_value;
use crate::history::start_configured_devnet;

#[test]
fn nodes_without_space_refuse_trades_and_prune_once_archives_are_added() {
    // Earlier releases wrote this list for a genesis file without archives.
    let (workspace, receipt) = start_configured_devnet("", |_, config| {
        config.history.archives = (config.node.index % 2 == 0).then(Vec::new);
    });
    let marker = workspace.resolve_path("short-disk");
    fs::write(&marker, "").unwrap();
    let setting = ("SHORT_DISK_FILE", marker.to_str().unwrap());
    workspace.restart_on_faulty_host(&["validator-0"], setting);
    workspace.wait_until_status_passes();
    workspace.wait_for_problem("producer-0", ProblemKind::NoSpaceForTrades, &["validator-0"]);
    workspace.submit_as_agent("before", &[("before", "50")], 0);

    let full_nodes = ["validator-0", "validator-1"];
    workspace.restart_on_faulty_host(&full_nodes[1..], setting);
    workspace.write_trades("trades.csv", &[("after", "50")]);
    for producer in ["producer-0", "producer-1", "producer-2"] {
        workspace.wait_for_problem(producer, ProblemKind::NoSpaceForTrades, &full_nodes);
        let message = wait_for_value("the refusal of a batch", || {
            let body = workspace.post_batch(producer);
            (body["code"] == "stalled").then(|| body["message"].to_string())
        });
        assert!(
            message.contains("no disk space for trades on validator-0, validator-1"),
            "{message}"
        );
    }
    let output = workspace.run_command("status --genesis net/genesis.json", 1);
    assert!(output.stderr.contains("critical: no disk space for trades"), "{output:?}");

    workspace.run_command("devnet change --dir net --add archive-0 --add archive-1", 0);
    for name in full_nodes {
        workspace.wait_until_pruned(name, &receipt);
    }
    fs::remove_file(marker).unwrap();
    workspace.submit_as_agent("after", &[("after", "50")], 0);
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("archive-1", &receipt);
}
