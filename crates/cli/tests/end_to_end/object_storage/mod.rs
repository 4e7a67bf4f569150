//! Archives whose history is in a bucket of a real S3-compatible server, or in a directory.

pub mod server;

use std::fs;
use std::path::PathBuf;

use hinterland_api_types::ProblemKind;
use hinterland_devnet::Signal;
use hinterland_node::ObjectStoreConfig;
use hinterland_types::{QuarterHour, Timestamp};
use serde_json::{Value, json};

use self::server::{ObjectServer, create_client};
use crate::harness::{Workspace, wait_for_value};
use crate::history::{find_files, start_configured_devnet};
use crate::restore::support::{back_up_network, kill_nodes, restore_backups};

/// Starts a devnet whose archive with each index uses the store that `get_store` returns.
fn start_archived_devnet(
    get_store: impl Fn(&Workspace, u16) -> ObjectStoreConfig,
) -> (Workspace, Value) {
    start_configured_devnet("--archives 2", |workspace, config| {
        let index = config.node.to_string().strip_prefix("archive-").map(|i| i.parse().unwrap());
        config.history.object_store = index.map(|index| get_store(workspace, index));
    })
}

/// Puts the objects of each archive outside its data directory.
fn create_store_directory(workspace: &Workspace, index: u16) -> ObjectStoreConfig {
    let directory = workspace.resolve_path(&format!("store-{index}"));
    fs::create_dir_all(&directory).unwrap();
    ObjectStoreConfig { directory: Some(directory), ..ObjectStoreConfig::default() }
}

impl Workspace {
    /// Waits until the archive has deleted every segment that it has now.
    pub fn wait_for_eviction(&self, archive: &str) {
        let directory = self.get_node(archive).data_directory;
        let last_segment = find_files(&directory, "log").pop().unwrap();
        wait_for_value("the eviction of a segment", || (!last_segment.exists()).then_some(()));
    }

    /// Lists the packs in the default store of the archive with `data_directory`, in order of height.
    pub fn list_packs(&self, data_directory: &str) -> Vec<PathBuf> {
        let archive = data_directory.rsplit('/').next().unwrap();
        let names = self.list_files(&format!("{data_directory}/objects/{archive}/blocks/0000000"));
        names.iter().map(|name| self.resolve_path(name)).collect()
    }

    /// Deletes the checkpoints of a stopped archive with the default store, so that it applies every block.
    pub fn remove_checkpoints(&self, archive: &str) {
        let directory = self.get_node(archive).data_directory;
        fs::remove_dir_all(directory.join("state")).unwrap();
        fs::remove_dir_all(directory.join(format!("objects/{archive}/checkpoints"))).unwrap();
    }

    fn wait_until_archived(&self, archive: &str, height: u64) {
        wait_for_value("an upload", || {
            self.read_gauge(archive, "archived_height").filter(|&other| other >= height as f64)
        });
    }

    fn settle_trade(&self, trade_id: &str) -> Value {
        self.submit_as_agent(trade_id, &[(trade_id, "50")], 0);
        self.read_json(&self.list_files(trade_id)[0])
    }

    fn read_block_status(&self, node: &str, receipt: &Value) -> u16 {
        let path = format!("/v1/blocks/{}", receipt["height"]);
        wait_for_value("an answer", || self.send_read(node, &path)).0
    }

    pub fn empty_data_directory(&self, node: &str) {
        let directory = self.get_node(node).data_directory;
        fs::remove_dir_all(&directory).unwrap();
        fs::create_dir(&directory).unwrap();
    }

    pub fn set_object_store(&self, archive: &str, store: ObjectStoreConfig) {
        let mut config = self.load_config(archive);
        config.history.object_store = Some(store);
        config.save(&self.get_node(archive).config_file).unwrap();
    }

    /// Checks the reads of a member that only the objects can answer.
    fn assert_serves_history(&self, trade_ids: &[&str]) {
        let feed = self.run_command("feed --dir net --as utility-000", 0).stdout;
        let receipt = self.read_json(&self.list_files("old")[0]);
        let day = &receipt["trade"]["delivery_start"].as_str().unwrap()[..10];
        let arguments = format!("statement --dir net --as utility-000 --day {day} --time-zone UTC");
        let statement = self.run_command(&arguments, 0).stdout;
        for quoted_id in trade_ids.iter().map(|trade_id| format!("\"{trade_id}\"")) {
            assert!(feed.contains(&quoted_id), "{feed}");
            assert!(statement.contains(&quoted_id), "{statement}");
        }
    }
}

#[test]
fn outage_and_corruption_of_a_bucket_show_in_status_and_pause_pruning() {
    let server = ObjectServer::spawn();
    let (workspace, old_receipt) = start_archived_devnet(|workspace, index| match index {
        0 => server.create_bucket("history"),
        _ => create_store_directory(workspace, index),
    });
    workspace.wait_for_eviction("archive-0");
    workspace.wait_until_pruned("validator-0", &old_receipt);

    server.send_signal(Signal::SIGSTOP);
    let receipt = workspace.settle_trade("during");
    let problem = workspace.wait_for_problem(
        "archive-0",
        ProblemKind::ObjectStoreUnavailable,
        &["archive-0"],
    );
    assert!(problem.message.contains("archive-0: "), "{problem:?}");
    let stderr = workspace.run_command("status --genesis net/genesis.json", 1).stderr;
    assert!(stderr.contains("the object store fails or is slow on archive-0"), "{stderr}");
    // The archive starts, and serves its log, without the store.
    drop(workspace.restart_node("archive-0", &|_| {}));
    workspace.wait_for_blocks(40);
    assert_eq!(workspace.read_block_status("validator-0", &receipt), 200);
    assert_eq!(workspace.read_block_status("archive-0", &receipt), 200);
    assert_eq!(workspace.read_block_status("archive-0", &old_receipt), 503);
    server.send_signal(Signal::SIGCONT);
    workspace.wait_until_pruned("validator-0", &receipt);
    workspace.assert_serves_old_trade("archive-0", &old_receipt);

    kill_nodes(&workspace, "archive-1");
    workspace.assert_serves_history(&["old", "during"]);
    let store = workspace.load_config("archive-0").history.object_store.unwrap();
    let client = create_client(&store, "archive-0");
    let packs = client.list_objects("blocks").unwrap();
    let [first, second, third] = [0, 1, 2].map(|index| format!("blocks/{}", packs[index].0));
    client.delete_object(&first).unwrap();
    client.put_object(&second, vec![0; packs[1].1 as usize]).unwrap();
    client.put_object(&third, "truncated").unwrap();
    drop(workspace.restart_node("archive-0", &|_| {}));
    workspace.wait_for_problem("validator-0", ProblemKind::DamagedObjects, &["archive-0"]);
    assert_eq!(workspace.read_block_status("archive-0", &json!({ "height": 1 })), 503);
    workspace.run_command("devnet start --dir net archive-1", 0);
    workspace.wait_until_status_passes();
    kill_nodes(&workspace, "archive-1");
    workspace.run_command("audit export --dir net --as auditor --output chain.bin", 0);
    workspace.run_command("audit replay --genesis net/genesis.json chain.bin", 0);
}

#[test]
#[should_panic(expected = "the new id is not sent")]
fn new_id_is_sent_after_a_long_outage_of_the_object_stores() {
    let server = ObjectServer::spawn();
    let (workspace, _) =
        start_archived_devnet(|_, index| server.create_bucket(&format!("history-{index}")));
    let names = workspace.list_node_names();
    let nodes = Vec::from_iter(names.iter().map(String::as_str));
    let step_file = workspace.resolve_path("step");
    workspace.restart_on_faulty_host(&nodes, ("CLOCK_ADVANCE_FILE", step_file.to_str().unwrap()));
    workspace.wait_until_status_passes();
    server.send_signal(Signal::SIGSTOP);
    workspace.write_file("step", "");
    workspace.wait_for_problem("validator-0", ProblemKind::ClockStepped, &nodes);
    for node in &nodes {
        workspace.open_devnet().signal_node(node.parse().unwrap(), Signal::SIGUSR1).unwrap();
    }
    workspace.wait_for_blocks(workspace.open_devnet().chain().count_expiry_hold_blocks() + 20);
    // The step of the clocks is three days.
    let delivery_start = QuarterHour(QuarterHour::containing(Timestamp::now()).0 + 5 * 96);
    let header =
        "trade_id,buyer,seller,zone,delivery_start,duration_min,quantity_mwh,price_per_mwh";
    let row = format!("new,utility-000,utility-001,zone-0,{delivery_start},15,1,50");
    workspace.write_file("trades.csv", &format!("{header}\n{row}\n"));
    let command = "submit --dir net --as exchange --receipts out --timeout-s 10 trades.csv";
    let output = workspace.create_command(command).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "the new id is not sent: {stderr}");
}

#[test]
fn network_without_any_data_directory_restores_from_a_bucket() {
    let server = ObjectServer::spawn();
    let (workspace, old_receipt) = start_archived_devnet(|_, index| match index {
        0 => ObjectStoreConfig {
            endpoint: Some(server.get_http_endpoint()),
            ..server.create_bucket("history")
        },
        _ => ObjectStoreConfig::default(),
    });
    workspace.run_command("devnet change --dir net --rekey validator-1", 0);
    let height = workspace.settle_trade("later")["height"].as_u64().unwrap();
    workspace.wait_until_archived("archive-0", height + 30);
    let names = workspace.list_node_names();
    kill_nodes(&workspace, &names.join(" "));
    names.iter().for_each(|name| workspace.empty_data_directory(name));

    let summary = workspace.restore_network("");
    assert!(summary["start_block"]["height"].as_u64().unwrap() >= height + 30, "{summary}");
    workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    workspace.wait_until_status_passes();
    // The restored ledger knows the identities, so a repetition gets the first result.
    workspace.submit_as_agent("again", &[("old", "50")], 0);
    assert_eq!(
        workspace.read_json(&workspace.list_files("again")[0])["block_id"],
        old_receipt["block_id"]
    );
    workspace.settle_trade("new");
    workspace.assert_serves_history(&["old", "later", "new"]);
    workspace.assert_serves_old_trade("archive-1", &old_receipt);
}

#[test]
fn archives_on_one_store_are_one_copy() {
    let (workspace, receipt) =
        start_archived_devnet(|workspace, _| create_store_directory(workspace, 0));
    wait_for_value("the problem", || {
        let stderr =
            workspace.create_command("status --genesis net/genesis.json").output().unwrap().stderr;
        String::from_utf8(stderr).unwrap().find("the archives use one object store")
    });
    workspace.wait_for_eviction("archive-1");
    workspace.wait_for_blocks(30);
    assert_eq!(workspace.read_block_status("validator-0", &receipt), 200);

    // The archive finds that the new store lacks its objects, and fetches the blocks again.
    workspace.set_object_store("archive-1", create_store_directory(&workspace, 1));
    drop(workspace.restart_node("archive-1", &|_| {}));
    workspace.wait_until_pruned("validator-0", &receipt);
    workspace.wait_until_status_passes();
    workspace.assert_serves_old_trade("archive-1", &receipt);
}

#[test]
fn new_archive_takes_over_the_objects_of_another_without_a_peer_and_without_a_replay() {
    let (workspace, receipt) = start_archived_devnet(create_store_directory);
    workspace.wait_until_pruned("validator-0", &receipt);
    workspace.wait_until_archived("archive-0", receipt["height"].as_u64().unwrap() + 40);
    let store = create_store_directory(&workspace, 0);
    workspace.set_object_store(
        "archive-1",
        ObjectStoreConfig { prefix: Some("archive-0".into()), ..store },
    );
    let read_log = workspace.restart_node("archive-1", &|path| fs::remove_dir_all(path).unwrap());
    wait_for_value("the refusal of the first archive's writes", || {
        let problems = workspace.list_problems("archive-0")?;
        problems.into_iter().find(|problem| problem.message.contains("has taken over this prefix"))
    });
    kill_nodes(&workspace, "archive-0");
    workspace.assert_serves_old_trade("archive-1", &receipt);
    let log = read_log();
    assert!(
        log.contains("downloading a checkpoint") && !log.contains("checkpoint_height=0"),
        "{log}"
    );
}

#[test]
fn archive_sets_aside_the_objects_that_a_restore_abandons() {
    let (workspace, old_receipt) = start_archived_devnet(|workspace, index| match index {
        0 => create_store_directory(workspace, index),
        _ => ObjectStoreConfig::default(),
    });
    back_up_network(&workspace);
    let abandoned = workspace.settle_trade("abandoned");
    workspace.wait_until_archived("archive-0", abandoned["height"].as_u64().unwrap() + 30);
    let names = workspace.list_node_names().join(" ");
    kill_nodes(&workspace, &names);
    restore_backups(&workspace, &names);
    workspace.empty_data_directory("archive-0");
    let epoch = workspace.restore_network("archive-0")["next_epoch"].as_u64().unwrap();
    workspace.install_certificate("archive-0", epoch);
    workspace.run_command(&format!("devnet start --dir net {names}"), 0);
    workspace.wait_until_archived("archive-0", abandoned["height"].as_u64().unwrap());
    workspace.wait_for_eviction("archive-0");
    kill_nodes(&workspace, "archive-1");
    let read_log = workspace.restart_node("archive-0", &|path| fs::remove_dir_all(path).unwrap());
    workspace.assert_serves_old_trade("archive-0", &old_receipt);
    let read_status = |path: &str| {
        wait_for_value("an answer", || {
            workspace.send_read("archive-0", path).filter(|(s, _)| *s != 503)
        })
    };
    let (status, block) = read_status(&format!("/v1/blocks/{}", abandoned["height"]));
    let abandoned_id = abandoned["block_id"].as_str().unwrap();
    assert!(status == 200 && !block.to_string().contains(abandoned_id), "{block}\n{}", read_log());
    assert_eq!(read_status("/v1/trades/utility-000/utility-001/abandoned").0, 404);
}

#[test]
fn archive_without_credentials_exits_before_any_request() {
    let workspace = Workspace::with_devnet("--archives 1");
    kill_nodes(&workspace, "archive-0");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    let store =
        ObjectStoreConfig { endpoint, bucket: Some("history".into()), ..Default::default() };
    workspace.set_object_store("archive-0", store);
    let config_file = workspace.get_node("archive-0").config_file;
    let mut command = workspace.create_command(&format!("run --config {}", config_file.display()));
    let output = command.env_clear().output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && stderr.contains("has no credentials"), "{stderr}");
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}

#[test]
fn report_fails_if_the_store_does_not_answer_and_warns_if_it_is_empty() {
    let workspace = Workspace::with_devnet("--archives 1");
    workspace.wait_until_archived("archive-0", 1);
    workspace.run_command("devnet down --dir net", 0);
    let report = "restore report --dir net --node archive-0 --output reports";
    // This server closes every connection.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let store = ObjectStoreConfig { endpoint, bucket: Some("a".into()), ..Default::default() };
    workspace.set_object_store("archive-0", store);
    let mut command = workspace.create_command(report);
    let output =
        command.envs([("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")]).output();
    let output = output.unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && stderr.contains("cannot list manifests"), "{stderr}");

    workspace.set_object_store("archive-0", create_store_directory(&workspace, 0));
    let stderr = workspace.run_command(report, 0).stderr;
    assert!(stderr.contains("are absent or corrupt in"), "{stderr}");
}

#[test]
fn report_finds_a_truncated_pack_below_its_checkpoint() {
    let (workspace, _) = start_archived_devnet(create_store_directory);
    workspace.wait_for_eviction("archive-0");
    workspace.run_command("devnet down --dir net", 0);
    let pack = workspace.resolve_path(&workspace.list_files("store-0/archive-0/blocks/0000000")[0]);
    let content = fs::read(&pack).unwrap();
    fs::write(&pack, &content[..content.len() - 1]).unwrap();
    let report = "restore report --dir net --node archive-0 --output reports";
    assert!(workspace.run_command(report, 0).stderr.contains("are absent or corrupt in"));
    assert_ne!(workspace.read_json("reports/archive-0.json")["held_heights"][0][0], 1);
}
