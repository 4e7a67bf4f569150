//! A power loss of all validators at every step of a vote, which drops the unsynced writes of the log and
//! of the watermark. `power_loss.c` records what is synced.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use hinterland_devnet::Signal;
use hinterland_node::NodeConfig;
use hinterland_storage::{Store, VoteMark, Watermark};

use crate::epochs::wait_until_healthy;
use crate::failed_fsync::compile_library;
use crate::harness::{Workspace, wait_for_value};
use crate::restore::support::{kill_nodes, start_nodes};

const VALIDATORS: [&str; 4] = ["validator-0", "validator-1", "validator-2", "validator-3"];
/// A start syncs the file and its directory in steps 1 to 4. Steps 5 to 8 replace the file, and the
/// later ones overwrite each slot.
const STEPS: std::ops::RangeInclusive<u32> = 5..=12;

/// Keeps what was synced. With `is_torn` it also keeps the first half of each unsynced write.
fn drop_unsynced_writes(config: &NodeConfig, shadow_directory: &Path, is_torn: bool) {
    let read_shadow = |prefix: &str, path: &Path| {
        fs::read(shadow_directory.join(format!("{prefix}-{}", path.metadata().unwrap().ino())))
    };
    for entry in config.data_directory.read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "log")
            && let Ok(length) = read_shadow("length", &path)
        {
            let length: u64 = String::from_utf8(length).unwrap().parse().unwrap();
            let torn_length = length.midpoint(path.metadata().unwrap().len());
            let file = File::options().write(true).open(path).unwrap();
            file.set_len(if is_torn { torn_length } else { length }).unwrap();
        }
    }
    let path = config.get_watermark_path();
    let synced_entry = shadow_directory.join(path.file_name().unwrap());
    if !synced_entry.exists() {
        return;
    }
    fs::rename(synced_entry, &path).unwrap();
    let (synced, written) = (read_shadow("content", &path).unwrap(), fs::read(&path).unwrap());
    let changes =
        Vec::from_iter((0..synced.len()).filter(|&index| synced[index] != written[index]));
    let kept_length = changes.get(changes.len() / 2).filter(|_| is_torn).copied().unwrap_or(0);
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&synced[kept_length..], kept_length as u64).unwrap();
}

/// Returns how the latest vote of the watermark compares with that of the log.
fn compare_latest_votes(config: &NodeConfig) -> std::cmp::Ordering {
    let (watermark, _) = Watermark::load(&config.get_watermark_path()).unwrap();
    let (_, contents) = Store::open(&config.data_directory, config.chain_id, config.node).unwrap();
    let logged_view = contents.safety_record.map(|record| VoteMark::from_record(&record).view);
    watermark.get_latest_vote().map(|vote| vote.view).cmp(&logged_view)
}

#[test]
fn network_resumes_unattended_after_a_power_loss_at_every_step_of_a_vote() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    let library = compile_library(&workspace, "power_loss");
    let shadow_directory = workspace.resolve_path("shadow");
    let names = workspace.list_node_names().join(" ");
    workspace.submit_as_agent("before", &[("a", "50")], 0);
    kill_nodes(&workspace, &names);
    let mut orderings = BTreeSet::new();
    for (last_step, delayed_file) in STEPS.flat_map(|step| [(step, "log"), (step, "watermark")]) {
        fs::create_dir(&shadow_directory).unwrap();
        let mut start = workspace.create_command(&format!("devnet start --dir net {names}"));
        start.env("LD_PRELOAD", &library).env("SHADOW_DIRECTORY", &shadow_directory);
        start.env("LAST_STEP", last_step.to_string()).env("DELAYED_FILE", delayed_file);
        assert!(start.output().unwrap().status.success());
        // A rolled-back quorum stores no record, and so reaches no step.
        wait_for_value(&format!("two validators to reach step {last_step}"), || {
            let running_nodes = workspace.list_running_nodes();
            let is_running = |name: &&&str| running_nodes.contains(&name.parse().unwrap());
            (VALIDATORS.iter().filter(is_running).count() <= 2).then_some(())
        });
        let running_nodes = workspace.list_running_nodes();
        for node in running_nodes {
            // The node may have reached `last_step` since.
            let _ = workspace.open_devnet().signal_node(node, Signal::SIGKILL);
        }
        wait_for_value("the nodes to exit", || {
            workspace.list_running_nodes().is_empty().then_some(())
        });
        for (index, name) in VALIDATORS.into_iter().enumerate() {
            let config = workspace.load_config(name);
            drop_unsynced_writes(&config, &shadow_directory, index % 2 == 0);
            // Opening a log repairs it, which the other validators do themselves.
            if index >= 2 {
                orderings.insert(compare_latest_votes(&config));
            }
        }
        fs::remove_dir_all(&shadow_directory).unwrap();
    }
    assert_eq!(orderings.len(), 3, "either file must have been ahead once: {orderings:?}");
    start_nodes(&workspace, &names);
    wait_until_healthy(&workspace);
    workspace.submit_as_agent("after", &[("a", "50"), ("b", "50")], 0);
    let [before, after] = ["before", "after"].map(|directory| {
        workspace.read_json(&workspace.list_files(directory)[0])["block_id"].take()
    });
    assert_eq!(before, after);
    for name in VALIDATORS {
        let log = fs::read_to_string(workspace.get_node(name).log_file).unwrap();
        assert!(!log.contains("rolled"), "{log}");
    }
}
