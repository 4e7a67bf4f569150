//! Copies of a running network's files, and the faults that operators find in their backups.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use hinterland_devnet::Signal;
use hinterland_node::ObjectStoreConfig;
use hinterland_storage::{Store, ignore_corruption};
use hinterland_types::{Height, Release};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::harness::Workspace;
use crate::operation::copy_directory;
use crate::restore::support::{kill_nodes, start_nodes};

pub const ARCHIVE: &str = "archive-0";
const STORE: &str = "store";
const COPY_COUNT: usize = 5;

/// The content of each file, by its path within a directory.
type Files = BTreeMap<PathBuf, Vec<u8>>;

pub fn list_files(directory: &Path) -> Files {
    let entries = walkdir::WalkDir::new(directory).into_iter().filter_map(Result::ok);
    let paths = entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path());
    paths
        .map(|path| (path.strip_prefix(directory).unwrap().into(), fs::read(path).unwrap()))
        .collect()
}

fn write_files(directory: &Path, files: &Files) {
    fs::remove_dir_all(directory).ok();
    fs::create_dir_all(directory).unwrap();
    for (name, content) in files {
        fs::create_dir_all(directory.join(name).parent().unwrap()).unwrap();
        fs::write(directory.join(name), content).unwrap();
    }
}

/// Returns the heights in the name of a pack.
fn parse_pack_heights(path: &Path) -> Option<std::ops::RangeInclusive<u64>> {
    path.starts_with(format!("{ARCHIVE}/blocks")).then_some(())?;
    let mut fields = path.file_name()?.to_str()?.split('-');
    let heights = fields.next()?.parse().ok()?..=fields.next()?.parse().ok()?;
    Some(heights).filter(|_| fields.next().is_some_and(|digest| !digest.contains('#')))
}

pub struct Backups {
    /// For each node and for the store, the copies from the oldest to the newest.
    copies: BTreeMap<String, Vec<Files>>,
    /// The packs of a branch that an earlier restore has abandoned, and the height that it has kept.
    abandoned_packs: (BTreeSet<PathBuf>, u64),
    /// Each trade costs the buyer 20.
    pub trade_heights: Vec<u64>,
}

impl Backups {
    /// Runs a chain that has had a restore, and has first a change of the nodes and then a release pending.
    pub fn record() -> (Workspace, Self) {
        let workspace = Workspace::new();
        let counts = "--validators 4 --producers 2 --leaders 1 --archives 1 --participants 3";
        workspace.run_command(&format!("devnet up --dir net {counts} --block-interval-ms 100"), 0);
        let abandoned_packs = restore_once(&workspace);
        let mut backups =
            Self { copies: BTreeMap::new(), abandoned_packs, trade_heights: Vec::new() };
        workspace.run_command("keygen --role archive --output absent", 0);
        let release =
            Release { protocol_version: Release::OWN.protocol_version + 1, ..Release::OWN };
        let epoch = &workspace.send_read("leader-0", "/v1/epochs").unwrap().1["epoch"];
        for index in 0..COPY_COUNT {
            let trade_id = format!("trade-{index}");
            let height = crate::restore::settle_trade(&workspace, &trade_id, "10");
            backups.trade_heights.push(height.as_u64().unwrap());
            if index == 1 {
                let node = "archive-1 absent.public.json 127.0.0.1:9 http://127.0.0.1:9";
                let identity = "--dir net --output change.json";
                workspace.run_command(
                    &format!(
                        "transaction propose {identity} change-nodes --epoch {epoch} --set {node}"
                    ),
                    0,
                );
                for operator in ["operator-0", "operator-1"] {
                    workspace.run_command(
                        &format!("transaction sign --dir net --as {operator} change.json"),
                        0,
                    );
                }
                let submit =
                    "transaction submit --dir net --timeout-s 2 --receipts receipts change.json";
                let output = workspace.create_command(submit).output().unwrap();
                // The command also waits for the next epoch, which never starts.
                assert!(String::from_utf8_lossy(&output.stdout).contains("applied"), "{output:?}");
            } else if index == 3 {
                workspace.run_command(
                    &format!("transaction apply --dir net cancel-change --epoch {epoch}"),
                    0,
                );
                workspace.run_command(&format!("upgrade schedule {release} --dir net"), 0);
            }
            workspace.wait_for_blocks(20);
            backups.copy_files(&workspace);
        }
        kill_nodes(&workspace, &workspace.list_node_names().join(" "));
        (workspace, backups)
    }

    fn copy_files(&mut self, workspace: &Workspace) {
        for name in workspace.list_node_names() {
            workspace.signal_node(&name, Signal::SIGSTOP);
            let mut directories = vec![(name.clone(), workspace.get_node(&name).data_directory)];
            directories
                .extend((name == ARCHIVE).then(|| (STORE.into(), workspace.resolve_path(STORE))));
            for (name, directory) in directories {
                self.copies.entry(name).or_default().push(list_files(&directory));
            }
            workspace.signal_node(&name, Signal::SIGCONT);
        }
    }

    /// Replaces the data directories and the store, and deletes the watermarks and the trust file. Returns
    /// the heights of the final blocks that are intact in some file.
    pub fn create_case(&self, workspace: &Workspace, random: &mut StdRng) -> BTreeSet<u64> {
        let keys = workspace.list_files("net/keys").into_iter();
        for name in keys.filter(|name| name.contains(".epochs")).chain(["net/trust.json".into()]) {
            fs::remove_file(workspace.resolve_path(&name)).ok();
        }
        // The copies of only one or two owners are recent, so that their faults matter.
        let recent_count = random.random_range(1..=2);
        let owners = self.copies.keys().map(String::as_str).chain([STORE; 4]);
        let recent_owners = owners.sample(random, recent_count);
        let empty_share = *[0.2, 0.6, 1.0].choose(random).unwrap();
        let mut held_heights = BTreeSet::new();
        for (name, copies) in &self.copies {
            print!("{name}:");
            let files = match recent_owners.contains(&name.as_str()) {
                true => {
                    select_files(copies, random.random_range(2..COPY_COUNT), name == STORE, random)
                }
                false if random.random_bool(empty_share) => Files::new(),
                false => select_files(copies, random.random_range(0..2), name == STORE, random),
            };
            println!();
            if name == STORE {
                write_files(&workspace.resolve_path(STORE), &files);
                held_heights.extend(self.list_packed_heights(&files));
            } else {
                write_files(&workspace.get_node(name).data_directory, &files);
                held_heights.extend(list_logged_heights(workspace, name, &files));
            }
        }
        held_heights
    }

    fn list_packed_heights(&self, files: &Files) -> Vec<u64> {
        let (abandoned_names, kept_height) = &self.abandoned_packs;
        let originals = &self.copies[STORE][COPY_COUNT - 1];
        let intact = files.iter().filter(|&(name, content)| originals.get(name) == Some(content));
        let list_heights = |(name, _)| {
            let limit =
                if abandoned_names.contains::<PathBuf>(name) { *kept_height } else { u64::MAX };
            parse_pack_heights(name).into_iter().flatten().filter(move |&height| height <= limit)
        };
        intact.flat_map(list_heights).collect()
    }
}

/// Gives the archive an external store, and leaves the packs of an abandoned branch in it.
fn restore_once(workspace: &Workspace) -> (BTreeSet<PathBuf>, u64) {
    let names = workspace.list_node_names().join(" ");
    workspace.run_command("devnet down --dir net", 0);
    let directory = workspace.resolve_path(STORE);
    fs::rename(workspace.resolve_path("net/data/archive-0/objects"), &directory).unwrap();
    for name in names.split(' ') {
        let mut config = workspace.load_config(name);
        config.history.checkpoint_interval_blocks = 16.try_into().unwrap();
        config.history.segment_bytes = 16_384;
        config.history.object_store = (name == ARCHIVE).then(|| ObjectStoreConfig {
            directory: Some(directory.clone()),
            ..Default::default()
        });
        config.save(&workspace.get_node(name).config_file).unwrap();
    }
    copy_directory(workspace, "net/data", "backup");
    start_nodes(workspace, &names);
    workspace.wait_until_status_passes();
    workspace.wait_for_blocks(30);
    kill_nodes(workspace, &names);
    copy_directory(workspace, "backup", "net/data");
    let summary =
        workspace.run_command(&format!("restore run --dir net --lost {ARCHIVE}"), 0).stdout;
    let summary: serde_json::Value = serde_json::from_str(&summary).unwrap();
    let abandoned_names = list_files(&directory).into_keys().collect();
    start_nodes(workspace, &names);
    workspace.wait_until_status_passes();
    (abandoned_names, summary["start_block"]["height"].as_u64().unwrap())
}

/// Returns the copy at `index` with up to three faults.
fn select_files(copies: &[Files], index: usize, is_store: bool, random: &mut StdRng) -> Files {
    let mut files = copies[index].clone();
    print!(" copy {index}");
    let older = &copies[index.saturating_sub(1)];
    // The faults of single files spare the ones that any node can rebuild.
    let is_needed = |name: &&PathBuf| {
        let name = name.to_str().unwrap();
        ["blocks/", "manifests/", "pages/", "checkpoint", ".log", ".entries"]
            .iter()
            .any(|p| name.contains(p))
    };
    for _ in 0..random.random_range(0..=3) {
        let Some(name) = files.keys().filter(is_needed).choose(random).cloned() else { break };
        let offset = random.random_range(0..files[&name].len().max(1));
        match random.random_range(0..7) {
            fault @ (0 | 1) => {
                let is_older = |other: &PathBuf| (*other < name) == (fault == 0);
                print!(
                    ", live copy that is older {} {}",
                    ["before", "from"][fault],
                    name.display()
                );
                files.retain(|other, _| !is_older(other));
                files.extend(older.clone().into_iter().filter(|(other, _)| is_older(other)));
            }
            2 => {
                print!(", lacks {}", name.display());
                files.remove(&name);
            }
            3 => {
                print!(", flipped bit in {}", name.display());
                files
                    .get_mut(&name)
                    .unwrap()
                    .get_mut(offset)
                    .into_iter()
                    .for_each(|byte| *byte ^= 1);
            }
            4 => {
                print!(", truncated {}", name.display());
                files.get_mut(&name).unwrap().truncate(offset);
            }
            5 if is_store => {
                print!(", older manifests");
                let is_manifest = |name: &PathBuf| name.starts_with(format!("{ARCHIVE}/manifests"));
                files.retain(|name, _| !is_manifest(name));
                files.extend(copies[0].clone().into_iter().filter(|(name, _)| is_manifest(name)));
            }
            _ => {
                print!(", interrupted at {}", name.display());
                files.split_off(&name);
            }
        }
    }
    files
}

/// Reads a second copy of `files`, because opening a log repairs it.
fn list_logged_heights(workspace: &Workspace, name: &str, files: &Files) -> Vec<u64> {
    let directory = workspace.resolve_path("scratch");
    write_files(&directory, files);
    let chain_id = workspace.load_config(name).chain_id;
    let log = Store::open(&directory, chain_id, name.parse().unwrap()).unwrap().0.create_reader();
    let is_intact =
        |&height: &u64| ignore_corruption(log.read_finalized(Height(height))).unwrap().is_some();
    (1..=log.get_greatest_height().0).filter(is_intact).collect()
}
