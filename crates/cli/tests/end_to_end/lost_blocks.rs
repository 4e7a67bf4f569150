//! Blocks that no node holds, their declaration, and the blocks of another branch below a gap.

use std::io::Write;
use std::process::Command;
use std::sync::mpsc;
use std::{fs, thread};

use hinterland_devnet::Signal;
use hinterland_node::NodeConfig;
use serde_json::Value;

use crate::harness::{Workspace, wait_for_value};
use crate::history::{find_files, start_devnet};
use crate::operation::copy_directory;
use crate::restore::support::restore_backups;

const VOTING_NODES: &str =
    "leader-0 leader-1 producer-0 producer-1 producer-2 validator-0 validator-1 validator-2";

const UNKNOWN_TRADE: &str = "/v1/trades/utility-000/utility-001/unknown";

/// Returns every node but validator-3 to its backup, in a way that no node can tell from a power loss.
fn restore_disk_images(workspace: &Workspace) {
    let names = format!("{VOTING_NODES} archive-0 archive-1");
    restore_backups(workspace, &names);
    workspace.conceal_rollback(&names);
}

/// Settles the trade `later` after a backup, and waits until only the archives hold its block. Then stops
/// all nodes, keeps their data in `newest`, and restores the archives. Returns the receipt of the trade `old`.
fn lose_blocks() -> (Workspace, Value) {
    let (workspace, old_receipt) = start_devnet("--archives 2");
    (lose_blocks_of_running_nodes(workspace), old_receipt)
}

fn lose_blocks_of_running_nodes(workspace: Workspace) -> Workspace {
    workspace.restart_network(|| copy_directory(&workspace, "net/data", "backup"));
    workspace.submit_as_agent("later", &[("later", "50")], 0);
    let later_receipt = workspace.read_json(&workspace.list_files("later")[0]);
    for name in VOTING_NODES.split(' ').chain(["validator-3"]) {
        workspace.wait_until_pruned(name, &later_receipt);
    }
    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "net/data", "newest");
    restore_backups(&workspace, "archive-0 archive-1");
    workspace
}

/// Returns the arguments of the declaration that `status` prints.
fn wait_for_declaration(workspace: &Workspace) -> String {
    wait_for_value("a declaration", || {
        let stderr = workspace.run_command("status --genesis net/genesis.json", 1).stderr;
        Some(stderr.split_once("declare-lost-blocks ")?.1.lines().next()?.to_owned())
    })
}

fn declare_lost_blocks(workspace: &Workspace, arguments: &str) {
    workspace
        .run_command(&format!("transaction apply --dir net declare-lost-blocks {arguments}"), 0);
    workspace.wait_until_status_passes();
}

/// Applies the declaration that `status` prints.
fn accept_loss(workspace: &Workspace) {
    declare_lost_blocks(workspace, &wait_for_declaration(workspace));
}

/// Returns the status of a read of `path`, once `node` answers reads.
fn read_status_code(workspace: &Workspace, node: &str, path: &str) -> u16 {
    let is_readable =
        |body: &Value| body["code"] != "syncing" && body["code"] != "height_not_reached";
    wait_for_value("an answer", || {
        workspace.send_read(node, path).filter(|(_, body)| is_readable(body))
    })
    .0
}

#[test]
fn archives_skip_blocks_that_no_node_has_and_apply_them_once_one_does() {
    let (workspace, old_receipt) = lose_blocks();
    workspace.run_command("devnet start --dir net validator-3", 0);
    workspace.run_command(&format!("devnet start --dir net archive-0 archive-1 {VOTING_NODES}"), 0);
    let old_block = format!("/v1/blocks/{}", old_receipt["height"]);
    let read_trade = |trade_id| {
        let path = format!("/v1/trades/utility-000/utility-001/{trade_id}");
        read_status_code(&workspace, "archive-0", &path)
    };
    assert_eq!(read_status_code(&workspace, "archive-0", &old_block), 503);
    accept_loss(&workspace);
    assert_eq!(read_status_code(&workspace, "archive-0", &old_block), 200);
    workspace.submit_as_agent("again", &[("old", "50"), ("new", "1")], 0);
    workspace.wait_for_blocks(20);
    assert_eq!(["old", "later", "unknown"].map(read_trade), [200, 503, 503]);
    drop(workspace.restart_node("archive-0", &|_| {}));
    assert_eq!(["old", "new", "later", "unknown"].map(read_trade), [200, 200, 503, 503]);
    let lookup = "trade --dir net --as exchange --buyer utility-000 --seller utility-001 --timeout-s 3 unknown";
    let stderr = workspace.run_command(lookup, 1).stderr;
    assert!(!stderr.contains("has no confirmation or result"), "{stderr}");

    install_newest_archive(&workspace);
    wait_for_value("a complete index", || (read_trade("unknown") == 404).then_some(()));
    assert_eq!(["old", "new", "later"].map(read_trade), [200; 3]);
    workspace.wait_until_status_passes();
}

/// Starts the nodes after [`lose_blocks`], and waits until `archives` have skipped the gap.
fn start_restored_nodes(workspace: &Workspace, archives: &str) {
    workspace.run_command("devnet start --dir net validator-3", 0);
    workspace.run_command(&format!("devnet start --dir net {archives} {VOTING_NODES}"), 0);
    for archive in archives.split_whitespace() {
        assert_eq!(read_status_code(workspace, archive, UNKNOWN_TRADE), 503);
    }
}

fn install_newest_archive(workspace: &Workspace) {
    let install = |_: &_| copy_directory(workspace, "newest/archive-1", "net/data/archive-1");
    drop(workspace.restart_node("archive-1", &install));
}

#[test]
fn export_holds_every_block_before_lost_ones_and_fails() {
    let (workspace, old_receipt) = lose_blocks();
    start_restored_nodes(&workspace, "archive-0 archive-1");
    accept_loss(&workspace);
    let export = "audit export --dir net --as auditor --timeout-s 5 --output chain.bin";
    let stderr = workspace.run_command(export, 1).stderr;
    let (_, end) =
        stderr.split_once("chain.bin is incomplete, and ends at height ").expect(&stderr);
    let height: u64 = end.split(':').next().unwrap().parse().unwrap();
    assert!(height >= old_receipt["height"].as_u64().unwrap(), "{stderr}");
    let replay = workspace.run_command("audit replay --genesis net/genesis.json chain.bin", 0);
    assert!(replay.stdout.contains(&format!("up to height {height},")), "{replay:?}");
    let next_block = format!("/v1/blocks/{}", height + 1);
    assert_eq!(read_status_code(&workspace, "archive-0", &next_block), 503, "{stderr}");
}

#[test]
fn archive_completes_its_identity_record_although_an_older_block_is_lost() {
    let (workspace, _) = start_devnet("--archives 2");
    // Only the archives then hold the first blocks, and their checkpoints are above those.
    workspace.wait_for_deletions(3);
    workspace.wait_for_eviction("archive-0");
    workspace.wait_for_eviction("archive-1");
    // A start records the identities of all blocks at once.
    workspace.restart_network(|| {});
    workspace.wait_for_blocks(20);
    let workspace = lose_blocks_of_running_nodes(workspace);
    for directory in ["net/data/archive-0", "net/data/archive-1", "newest/archive-1"] {
        fs::remove_file(&workspace.list_packs(directory)[0]).unwrap();
    }
    start_restored_nodes(&workspace, "archive-0 archive-1");
    install_newest_archive(&workspace);
    wait_for_value("a complete index", || {
        (read_status_code(&workspace, "archive-0", UNKNOWN_TRADE) == 404).then_some(())
    });
    assert_eq!(read_status_code(&workspace, "archive-0", "/v1/blocks/1"), 503);
}

#[test]
fn archive_stops_on_a_signal_during_its_restart() {
    let (workspace, _) = start_devnet("--archives 1");
    let node = workspace.get_node("archive-0");
    let mut config = NodeConfig::load(&node.config_file).unwrap();
    let genesis = fs::read(&config.genesis_file).unwrap();
    config.genesis_file = workspace.resolve_path("genesis-copy.json");
    fs::write(&config.genesis_file, &genesis).unwrap();
    config.save(&node.config_file).unwrap();
    drop(workspace.restart_node("archive-0", &|_| {}));
    workspace.wait_until_status_passes();
    // The restart blocks at this FIFO.
    fs::remove_file(&config.genesis_file).unwrap();
    assert!(Command::new("mkfifo").arg(&config.genesis_file).status().unwrap().success());
    let objects = node.data_directory.join("objects/archive-0");
    fs::rename(objects, workspace.resolve_path("moved-objects")).unwrap();
    let has_logged = |text| fs::read_to_string(&node.log_file).unwrap().find(text);
    wait_for_value("the restart", || has_logged("the archive restarts"));
    fs::write(&node.log_file, "").unwrap();
    let (genesis_file, (sender, receiver)) = (config.genesis_file.clone(), mpsc::channel());
    thread::spawn(move || sender.send(fs::File::options().write(true).open(config.genesis_file)));
    let mut fifo = wait_for_value("a reader of the FIFO", || receiver.try_recv().ok()).unwrap();
    workspace.signal_node("archive-0", Signal::SIGTERM);
    wait_for_value("the receipt of the signal", || has_logged("stopping on SIGTERM"));
    // The restart reads the file more than once.
    fs::remove_file(&genesis_file).unwrap();
    fs::write(&genesis_file, &genesis).unwrap();
    fifo.write_all(&genesis).unwrap();
    drop(fifo);
    wait_for_value("an exit", || {
        (!workspace.list_running_nodes().contains(&node.name)).then_some(())
    });
}

#[test]
fn archive_skips_lost_blocks_only_once_a_dead_archive_is_removed() {
    let (workspace, old_receipt) = lose_blocks();
    start_restored_nodes(&workspace, "");
    workspace.run_command("devnet start --dir net archive-0", 0);
    workspace.wait_for_blocks(100);
    assert!(!workspace.get_status("archive-0").unwrap().state.may_answer_reads());
    let stderr = workspace.run_command("status --genesis net/genesis.json", 1).stderr;
    assert!(!stderr.contains("declare-lost-blocks"), "{stderr}");
    workspace.run_command("devnet change --dir net --remove archive-1", 0);
    let old_block = format!("/v1/blocks/{}", old_receipt["height"]);
    accept_loss(&workspace);
    for node in ["archive-0", "validator-0"] {
        assert_eq!(read_status_code(&workspace, node, &old_block), 200);
    }
}

#[test]
fn nodes_prune_the_blocks_after_lost_ones() {
    let (workspace, _) = lose_blocks();
    start_restored_nodes(&workspace, "archive-0 archive-1");
    let height = workspace.get_status("archive-0").unwrap().finalized_height.next();
    workspace.wait_for_blocks(100);
    assert_eq!(read_status_code(&workspace, "validator-3", &format!("/v1/blocks/{height}")), 200);
    accept_loss(&workspace);
    workspace.wait_until_pruned("validator-3", &serde_json::json!({ "height": height }));
}

#[test]
fn blocks_that_are_wrongly_declared_lost_return_from_the_node_that_has_them() {
    let (workspace, _) = start_devnet("--archives 2");
    // Without archives in its configuration, validator-3 prunes nothing.
    let config_file = workspace.get_node("validator-3").config_file;
    let pruning_config = workspace.load_config("validator-3");
    let mut config = pruning_config.clone();
    config.history.archives = Some(Vec::new());
    config.save(&config_file).unwrap();
    workspace.restart_network(|| copy_directory(&workspace, "net/data", "backup"));
    workspace.submit_as_agent("later", &[("later", "50")], 0);
    let receipt = workspace.read_json(&workspace.list_files("later")[0]);
    VOTING_NODES.split(' ').for_each(|name| workspace.wait_until_pruned(name, &receipt));
    workspace.run_command("devnet down --dir net", 0);
    restore_backups(&workspace, "archive-0 archive-1");
    workspace.run_command(&format!("devnet start --dir net archive-0 archive-1 {VOTING_NODES}"), 0);
    assert_eq!(read_status_code(&workspace, "archive-0", UNKNOWN_TRADE), 503);
    let declaration = wait_for_declaration(&workspace);
    workspace
        .run_command(&format!("transaction apply --dir net declare-lost-blocks {declaration}"), 0);
    let height = workspace.get_status("producer-0").unwrap().finalized_height;
    workspace.wait_until_pruned("validator-0", &serde_json::json!({ "height": height }));

    pruning_config.save(&config_file).unwrap();
    workspace.run_command("devnet start --dir net validator-3", 0);
    for archive in ["archive-0", "archive-1"] {
        wait_for_value("a complete index", || {
            (read_status_code(&workspace, archive, UNKNOWN_TRADE) == 404).then_some(())
        });
    }
    workspace.wait_until_pruned("validator-3", &receipt);
}

#[test]
fn node_serves_no_abandoned_block_below_a_snapshot_while_the_archives_are_down() {
    let (workspace, _) = start_devnet("--archives 2");
    workspace.restart_network(|| copy_directory(&workspace, "net/data", "backup"));
    workspace.submit_as_agent("lost", &[("lost", "50")], 0);
    let height = &workspace.read_json(&workspace.list_files("lost")[0])["height"];
    workspace.read_buyer_balance("validator-3", height);
    workspace.run_command("devnet down --dir net", 0);
    restore_disk_images(&workspace);
    workspace.run_command(&format!("devnet start --dir net archive-0 archive-1 {VOTING_NODES}"), 0);
    workspace.wait_for_blocks(100);
    // Only the archives still have the child of the last abandoned block.
    let pruned_height = serde_json::json!({ "height": height.as_u64().unwrap() + 40 });
    for name in VOTING_NODES.split(' ') {
        workspace.wait_until_pruned(name, &pruned_height);
    }
    for name in ["archive-0", "archive-1"] {
        workspace.signal_node(name, Signal::SIGKILL);
    }
    workspace.run_command("devnet start --dir net validator-3", 0);
    let assert_refusals = || {
        for path in ["/v1/blocks/", "/v1/chain?from_height="].map(|path| format!("{path}{height}"))
        {
            assert_eq!(read_status_code(&workspace, "validator-3", &path), 503, "{path}");
        }
    };
    assert_refusals();
    drop(workspace.restart_node("validator-3", &|_| {}));
    assert_refusals();
    workspace.run_command("devnet start --dir net archive-0", 0);
    let log_file = workspace.get_node("validator-3").log_file;
    wait_for_value("the detection of the fork", || {
        fs::read_to_string(&log_file).unwrap().find("a verified proof contradicts the final block")
    });
}

#[test]
fn lost_block_below_a_snapshot_does_not_hide_the_history_of_a_chain_without_archives() {
    let (workspace, receipt) = start_devnet("");
    workspace.signal_node("validator-1", Signal::SIGKILL);
    workspace.wait_for_blocks(120);
    workspace.restart_network(|| {
        for name in VOTING_NODES.replace("validator-1", "validator-3").split(' ') {
            let segments = find_files(&workspace.get_node(name).data_directory, "log");
            let lost_segments = &segments[..segments.len() / 2];
            lost_segments.iter().for_each(|path| fs::remove_file(path).unwrap());
        }
    });
    accept_loss(&workspace);
    for node in ["validator-1", "validator-0"] {
        workspace.assert_serves_old_trade(node, &receipt);
    }
}

#[test]
fn archives_that_are_restored_from_an_abandoned_branch_do_not_serve_it() {
    let (workspace, old_receipt) = start_devnet("--archives 2");
    workspace.restart_network(|| copy_directory(&workspace, "net/data", "backup"));
    workspace.submit_as_agent("lost", &[("lost", "50")], 0);
    let receipt = workspace.read_json(&workspace.list_files("lost")[0]);
    workspace.read_buyer_balance("archive-0", &receipt["height"]);
    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "net/data", "abandoned");
    restore_disk_images(&workspace);
    workspace.run_command(&format!("devnet start --dir net archive-0 archive-1 {VOTING_NODES}"), 0);
    let pruned_height = serde_json::json!({ "height": receipt["height"].as_u64().unwrap() + 60 });
    for name in VOTING_NODES.split(' ') {
        workspace.wait_until_pruned(name, &pruned_height);
    }
    workspace.run_command("devnet down --dir net", 0);
    for name in ["archive-0", "archive-1"] {
        copy_directory(&workspace, &format!("abandoned/{name}"), &format!("net/data/{name}"));
    }
    workspace.run_command(&format!("devnet start --dir net archive-0 archive-1 {VOTING_NODES}"), 0);
    let path = format!("/v1/blocks/{}", receipt["height"]);
    assert_eq!(read_status_code(&workspace, "archive-0", &path), 503);

    workspace.run_command("devnet change --dir net --remove validator-3", 0);
    // The operators declare the blocks from the last one that they know to be on both branches.
    let suggestion = wait_for_declaration(&workspace);
    let last_height = suggestion.split(' ').nth(1).unwrap();
    let first_height = old_receipt["height"].as_u64().unwrap() + 1;
    let id = old_receipt["block_id"].as_str().unwrap();
    declare_lost_blocks(&workspace, &format!("{first_height} {last_height} {id}"));
    workspace.assert_serves_old_trade("archive-0", &old_receipt);
    assert_eq!(read_status_code(&workspace, "archive-0", &path), 503);
}
