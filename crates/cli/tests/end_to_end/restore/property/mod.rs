//! Restores from seeded mixtures of stale, live-copied, partial and damaged backups and stores. Each is
//! refused before any signature with a way forward, or resumes with every final block that the files hold.
//!
//! `HINTERLAND_RESTORE_SEEDS=100..200` selects other seeds.

mod backups;

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;

use hinterland_node::ObjectStoreConfig;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::Value;

use self::backups::{ARCHIVE, Backups, list_files};
use super::support::{kill_nodes, start_nodes};
use crate::harness::{Workspace, wait_for_value};
use crate::object_storage::server::{ObjectServer, create_client};

const PLAN: &str = "restore plan --genesis net/genesis.json --output plan.json reports";

fn select_seeds(default_seeds: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("HINTERLAND_RESTORE_SEEDS") else { return default_seeds };
    let (start, end) = text.split_once("..").expect("the seeds are a range");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Returns the summary of a plan, after it has followed the advice of each refusal or warning.
fn create_plan(workspace: &Workspace) -> Value {
    for _ in 0..4 {
        let objects = list_files(&workspace.resolve_path("store"));
        let output = workspace.create_command("restore report --dir net --output reports").output();
        let output = output.unwrap();
        assert!(
            list_files(&workspace.resolve_path("store")) == objects,
            "a report wrote an object"
        );
        if !output.status.success() {
            let error = String::from_utf8(output.stderr).unwrap();
            assert!(error.contains("run `hinterland restore install`"), "{error}");
            let certificate =
                workspace.list_files("net").into_iter().find(|f| f.contains("restore-"));
            workspace
                .run_command(&format!("restore install --dir net {}", certificate.unwrap()), 0);
            continue;
        }
        let output = workspace.create_command(PLAN).output().unwrap();
        let (error, advice) =
            (String::from_utf8(output.stderr).unwrap(), " with the data directory of ");
        if output.status.success() && !error.contains(advice) {
            return serde_json::from_slice(&output.stdout).unwrap();
        }
        println!("{error}");
        let holder = error.split_once(advice).expect("a way forward").1.split(',').next().unwrap();
        workspace
            .run_command(&format!("restore import --dir net --from {holder} net/data/{holder}"), 0);
    }
    panic!("the advice does not lead to a plan");
}

fn complete_restore(workspace: &Workspace, abandoned_count: u64) {
    for operator in ["operator-0", "operator-1"] {
        let key = format!("--as {operator} --key net/keys/{operator}.secret.json");
        let approve = format!("restore approve --genesis net/genesis.json {key} plan.json");
        if abandoned_count > 0 {
            assert!(workspace.run_command(&approve, 1).stderr.contains("known to be final"));
        }
        workspace.run_command(&format!("{approve} --abandon-blocks {abandoned_count}"), 0);
    }
    workspace.run_command("restore sign --dir net --output signatures plan.json", 0);
    let assemble = "restore assemble --genesis net/genesis.json --output certificate.json";
    workspace.run_command(&format!("{assemble} plan.json signatures"), 0);
    workspace.run_command("restore install --dir net certificate.json", 0);
}

/// `held_heights` are those of the intact final blocks in the files.
fn check_restore(workspace: &Workspace, backups: &Backups, held_heights: &BTreeSet<u64>) {
    let summary = create_plan(workspace);
    println!("{summary}");
    let start_height = summary["start_block"]["height"].as_u64().unwrap();
    let abandoned_count = summary["abandoned_block_count"].as_u64().unwrap();
    // A block is abandoned only above one that no file holds, and with the operators' consent.
    assert!(!held_heights.contains(&(start_height + 1)), "the next block is held");
    assert!(held_heights.last() <= Some(&(start_height + abandoned_count)));
    let gaps: Vec<(u64, u64)> = serde_json::from_value(summary["gaps"].clone()).unwrap();
    let gap_heights = BTreeSet::from_iter(gaps.iter().flat_map(|&(first, last)| first..=last));
    assert!(gap_heights.is_disjoint(held_heights), "a held block is in a gap");
    complete_restore(workspace, abandoned_count);

    let names = workspace.list_node_names();
    start_nodes(workspace, &names.join(" "));
    for name in &names {
        wait_for_value(&format!("{name} to finalize a new block"), || {
            workspace.get_status(name).filter(|status| status.finalized_height.0 > start_height)
        });
    }
    let kept_count = backups.trade_heights.iter().filter(|&&height| height <= start_height).count();
    let balance = workspace.read_buyer_balance("validator-0", &(start_height + 1).into());
    assert_eq!(balance.parse::<f64>().unwrap(), -20.0 * kept_count as f64);
    // Without a gap, every node gets the whole history.
    if gaps.is_empty() {
        workspace.wait_until_status_passes();
    }
    kill_nodes(workspace, &names.join(" "));
}

fn check_seeds(seeds: Range<u64>, prepare_store: impl Fn(&Workspace, u64)) {
    let (workspace, backups) = Backups::record();
    for seed in seeds {
        println!("seed {seed}");
        let held_heights = backups.create_case(&workspace, &mut StdRng::seed_from_u64(seed));
        prepare_store(&workspace, seed);
        check_restore(&workspace, &backups, &held_heights);
    }
}

#[test]
fn restore_from_any_backups_and_a_directory_keeps_every_block() {
    check_seeds(select_seeds(0..8), |_, _| {});
}

#[test]
fn restore_from_any_backups_and_a_distant_bucket_keeps_every_block() {
    let server = ObjectServer::spawn();
    let (bucket, endpoint) = (server.create_bucket("history"), server.spawn_delaying_proxy(30));
    check_seeds(select_seeds(8..11), |workspace, seed| {
        let prefix = format!("seed-{seed}");
        let client = create_client(&bucket, &prefix);
        for (name, content) in list_files(&workspace.resolve_path("store").join(ARCHIVE)) {
            client.put_object(name.to_str().unwrap(), content).unwrap();
        }
        fs::remove_dir_all(workspace.resolve_path("store")).unwrap();
        let (endpoint, prefix) = (Some(endpoint.clone()), Some(prefix));
        workspace
            .set_object_store(ARCHIVE, ObjectStoreConfig { endpoint, prefix, ..bucket.clone() });
    });
}
