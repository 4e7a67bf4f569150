use std::fs;
use std::net::TcpListener;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use hinterland_devnet::{Host, Signal, reserve_addresses};
use hinterland_node::NodeConfig;
use hinterland_types::Timestamp;
use nix::sys::signal::kill;
use nix::unistd::Pid;

use crate::harness::{Workspace, wait_for_value};

const HOSTS: [&str; 2] = ["a", "b"];
const NETWORK: &str = "--genesis out/genesis.json --tls-roots out/tls-root.pem";

/// A test network of two hosts on loopback, each with a leader, a producer and two validators.
struct TestNetwork(Workspace);

impl TestNetwork {
    fn start() -> Self {
        let workspace = Workspace::new();
        let addresses = reserve_addresses(&workspace.resolve_path(""), 64).unwrap();
        let is_consecutive = |run: &&[std::net::SocketAddr]| run[7].port() == run[0].port() + 7;
        let first_ports = addresses.chunks(8).filter(is_consecutive).map(|run| run[0].port());
        let format_host = |(name, first_port)| {
            format!(
                "[[hosts]]\nname = '{name}'\naddress = '127.0.0.1'\nlisten_ip = '127.0.0.1'\n\
                 first_port = {first_port}\nleaders = 1\nproducers = 1\nvalidators = 2\n"
            )
        };
        let inventory: String = HOSTS.into_iter().zip(first_ports).map(format_host).collect();
        workspace.write_file("inventory.toml", &inventory);
        let options = "--output out --generate-test-keys --participants 4";
        workspace.run_command(&format!("deploy --inventory inventory.toml {options}"), 0);
        let network = Self(workspace);
        network.control_hosts("init");
        network.control_hosts("start");
        network.0.run_command(&format!("status {NETWORK} --wait-s 60"), 0);
        network
    }

    fn control_hosts(&self, action: &str) {
        for host in self.0.list_files("out/hosts") {
            self.0.run_command(&format!("host {action} --dir {host} --data-root data"), 0);
        }
    }
}

impl Drop for TestNetwork {
    fn drop(&mut self) {
        self.control_hosts("stop");
    }
}

#[test]
fn status_reports_a_stopped_node_and_host_start_starts_only_that_node() {
    let TestNetwork(workspace) = &TestNetwork::start();
    workspace.run_command("host stop --dir out/hosts/b validator-3", 0);
    let output = workspace.run_command(&format!("status {NETWORK}"), 1);
    let line = output.stdout.lines().find(|line| line.starts_with("validator-3")).unwrap();
    assert!(line.contains("unreachable"), "{output:?}");

    let output = workspace.run_command("host start --dir out/hosts/b --data-root data", 0);
    assert_eq!(output.stdout, "Started validator-3.\n");
    let output = workspace.run_command(&format!("status {NETWORK} --wait-s 60 --json"), 0);
    assert_eq!(output.stdout.matches(r#""state":"active""#).count(), 8, "{output:?}");
    // Without the root, no certificate verifies.
    let output = workspace.run_command("status --genesis out/genesis.json", 1);
    assert!(output.stderr.contains("8 of 8 nodes"), "{output:?}");
}

#[test]
fn deploy_adds_a_host_to_a_running_chain() {
    let TestNetwork(workspace) = &TestNetwork::start();
    let addresses = reserve_addresses(&workspace.resolve_path("inventory.toml"), 16).unwrap();
    let ports = addresses.windows(2).find(|pair| pair[1].port() == pair[0].port() + 1).unwrap();
    // Listed first, it must not take the names of the running nodes.
    let host = format!(
        "[[hosts]]\nname = 'c'\nregion = 'east'\naddress = '127.0.0.1'\nlisten_ip = '127.0.0.1'\n\
         first_port = {}\nvalidators = 1\n",
        ports[0].port()
    );
    let inventory = fs::read_to_string(workspace.resolve_path("inventory.toml")).unwrap();
    workspace.write_file("inventory.toml", &(host + &inventory));
    let genesis = workspace.read_json("out/genesis.json");
    workspace.run_command("deploy --inventory inventory.toml --output out --generate-test-keys", 0);
    assert_eq!(workspace.read_json("out/hosts/c/genesis.json"), genesis);
    for path in ["a/config/validator-0.toml", "c/config/validator-4.toml"] {
        let config = fs::read_to_string(workspace.resolve_path(&format!("out/hosts/{path}")));
        assert!(config.unwrap().contains("[regions]\neast = [\"validator-4\"]"), "{path}");
    }

    for action in ["init", "start"] {
        workspace.run_command(&format!("host {action} --dir out/hosts/c --data-root data"), 0);
    }
    let proposal = "out/node-changes/epoch-0.json";
    for name in ["operator-0", "operator-1"] {
        let identity =
            format!("--genesis out/genesis.json --key out/keys/{name}.secret.json --as {name}");
        workspace.run_command(&format!("transaction sign {identity} {proposal}"), 0);
    }
    workspace.run_command(&format!("transaction submit {NETWORK} --receipts out {proposal}"), 0);
    let output = workspace.run_command(&format!("status {NETWORK} --wait-s 60 --json"), 0);
    assert_eq!(output.stdout.matches(r#""state":"active""#).count(), 9, "{output:?}");
}

#[test]
fn deploy_extends_an_output_from_public_keys_and_undoes_a_failed_attempt() {
    let workspace = Workspace::new();
    workspace.run_command("keygen --role operator --output k/alice", 0);
    let mut inventory = write_consortium_inventory(&workspace)
        .replace("[genesis]\n", "[genesis]\noperator_threshold = 1\n");
    inventory += "[[genesis.operators]]\nname = 'alice'\npublic_key_file = 'k/alice.public.json'\n";
    let deploy = |inventory: &str, expected_status| {
        workspace.write_file("inventory.toml", inventory);
        workspace.run_command("deploy --inventory inventory.toml --output out", expected_status)
    };
    let chain_id = deploy(&inventory, 0).stdout;
    assert!(deploy(&inventory.replace("leaders = 1", "leaders = 2"), 1).stderr.contains("host h3"));
    for (epoch, index) in [(0, 4), (1, 5)] {
        inventory += &format!("[[hosts]]\nname = 'h{index}'\nvalidators = 1\n");
        assert!(deploy(&inventory, 1).stderr.contains(&format!("validator-{index}.public.json")));
        assert_eq!(workspace.list_files("out/hosts").len(), index);
        workspace.run_command(&format!("keygen --role validator --output k/validator-{index}"), 0);
        assert_eq!(deploy(&inventory, 0).stdout, chain_id);
        let proposal = workspace.read_json(&format!("out/node-changes/epoch-{epoch}.json"));
        let action = &proposal["transaction"]["action"];
        assert_eq!(action["epoch"], epoch);
        assert_eq!(action["updates"][0]["node"], format!("validator-{index}"));
    }
}

#[test]
fn deploy_writes_new_regions_into_an_existing_output() {
    let workspace = Workspace::new();
    let deploy = |region_line: &str, expected_status| {
        let inventory = format!(
            "[[hosts]]\nname = 'a'\nleaders = 1\nproducers = 1\nvalidators = 3\n\
             [[hosts]]\nname = 'b'\nvalidators = 1\n{region_line}"
        );
        workspace.write_file("inventory.toml", &inventory);
        let arguments = "deploy --inventory inventory.toml --output out --generate-test-keys";
        workspace.run_command(arguments, expected_status)
    };
    let chain_id = deploy("", 0).stdout;
    let tls_roots = fs::read(workspace.resolve_path("out/tls-root.pem")).unwrap();
    assert!(deploy("", 1).stderr.contains("has every host and region"));

    assert_eq!(deploy("region = 'east'", 0).stdout, chain_id);
    for path in ["a/config/leader-0.toml", "b/config/validator-3.toml"] {
        let config = fs::read_to_string(workspace.resolve_path(&format!("out/hosts/{path}")));
        assert!(config.unwrap().contains("[regions]\neast = [\"validator-3\"]"), "{path}");
    }
    assert_eq!(fs::read(workspace.resolve_path("out/tls-root.pem")).unwrap(), tls_roots);
    assert!(!workspace.resolve_path("out/node-changes").exists());
}

#[test]
fn concurrent_bench_shards_check_every_balance_and_merge() {
    let TestNetwork(workspace) = &TestNetwork::start();
    let start_unix_ms = Timestamp::now().0 + 5000;
    let shards = [0, 1].map(|index| {
        let arguments = format!(
            "bench {NETWORK} --keys out/keys --shard {index}/2 --start-unix-ms {start_unix_ms} \
             --rate 50 --duration-s 2 --report {index}.json"
        );
        workspace.create_command(&arguments).stdout(Stdio::null()).spawn().unwrap()
    });
    for mut shard in shards {
        assert!(shard.wait().unwrap().success());
    }
    workspace.run_command("bench-merge --report all.json 0.json 1.json", 0);
    let [first, second, merged] = ["0.json", "1.json", "all.json"].map(|f| workspace.read_json(f));
    assert_eq!(
        (&merged["settled_count"], &merged["checked_account_count"]),
        (&200.into(), &4.into())
    );
    let [first, second, merged] =
        [first, second, merged].map(|report| report["latency_ms"]["max"].as_f64().unwrap());
    assert_eq!(merged, first.max(second));
    let output = workspace.run_command("bench-merge 0.json 0.json", 1);
    assert!(output.stderr.contains("a party in two reports"), "{output:?}");
}

/// Writes an inventory of four hosts in two regions, with the keys that their owners would share.
fn write_consortium_inventory(workspace: &Workspace) -> String {
    let mut inventory = String::from(
        "public_key_directory = 'k'\n[installation]\nwatermark_root = '/mnt/w'\n[genesis]\nzones = ['north']\n",
    );
    for name in ["x", "y"] {
        workspace.run_command(&format!("keygen --role participant --output k/{name}"), 0);
        inventory += &format!(
            "[[genesis.participants]]\nname = '{name}'\npublic_key_file = 'k/{name}.public.json'\n\
             credit_limit = '1'\n"
        );
    }
    for (index, region) in ["west", "west", "east", "north"].into_iter().enumerate() {
        workspace.run_command(&format!("keygen --role validator --output k/validator-{index}"), 0);
        inventory +=
            &format!("[[hosts]]\nname = 'h{index}'\nregion = '{region}'\nvalidators = 1\n");
        if index < 2 {
            workspace.run_command(&format!("keygen --role archive --output k/archive-{index}"), 0);
            inventory += "archives = 1\n";
        }
    }
    for role in ["leader", "producer"] {
        workspace.run_command(&format!("keygen --role {role} --output k/{role}-0"), 0);
        inventory += &format!("{role}s = 1\n");
    }
    for path in workspace.list_files("k").iter().filter(|path| path.contains("secret")) {
        fs::remove_file(workspace.resolve_path(path)).unwrap();
    }
    workspace.write_file("inventory.toml", &inventory);
    inventory
}

#[test]
fn deploy_needs_only_public_keys_and_warns_of_single_points_of_failure() {
    let workspace = Workspace::new();
    write_consortium_inventory(&workspace);
    let output = workspace.run_command("deploy --inventory inventory.toml --output out", 0);
    assert_eq!(
        output.stderr,
        "warning: losing host h3 leaves no producer\n\
         warning: losing region north leaves no producer\n\
         warning: losing region west leaves 2 of 4 validators; the quorum is 3\n"
    );
    assert!(workspace.list_files("out/hosts/h3/keys").is_empty());
    assert_eq!(workspace.list_files("out/hosts/h3/config").len(), 3);
    let config = fs::read_to_string(workspace.resolve_path("out/hosts/h3/config/validator-3.toml"));
    assert!(config.unwrap().contains("epoch_floor_file = \"/mnt/w/validator-3."));
    let target =
        fs::read_to_string(workspace.resolve_path("out/hosts/h3/systemd/hinterland.target"));
    assert!(target.unwrap().contains("Wants=hinterland@validator-3.service\n"));
    let service =
        fs::read_to_string(workspace.resolve_path("out/hosts/h3/systemd/hinterland@.service"));
    let writable_paths = "ReadWritePaths=/var/lib/hinterland /mnt/w /etc/hinterland/keys\n";
    assert!(service.unwrap().contains(writable_paths), "a node cannot erase retired keys");
    assert_eq!(
        workspace.read_json("out/genesis.json")["validators"][3]["api_url"],
        "https://h3:7005"
    );
    // A second run leaves the first one's output alone.
    workspace.run_command("deploy --inventory inventory.toml --output out", 1);
    assert_eq!(workspace.list_files("out/hosts").len(), 4);
}

#[test]
fn deploy_applies_a_new_watermark_root_to_the_existing_hosts() {
    let workspace = Workspace::new();
    let inventory = write_consortium_inventory(&workspace);
    let command = "deploy --inventory inventory.toml --output out";
    workspace.run_command(command, 0);
    workspace.write_file("inventory.toml", &inventory.replace("/mnt/w", "/mnt/other"));
    let output = workspace.run_command(command, 0);
    assert!(output.stderr.contains("one node at a time"), "{output:?}");
    for path in ["config/validator-3.toml", "systemd/hinterland@.service"] {
        let text =
            fs::read_to_string(workspace.resolve_path(&format!("out/hosts/h3/{path}"))).unwrap();
        assert!(text.contains("/mnt/other") && !text.contains("/mnt/w"), "{text}");
    }
    workspace.run_command(command, 1);
}

#[test]
fn deploy_refuses_an_invalid_inventory_and_leaves_no_output() {
    let workspace = Workspace::new();
    let inventory = write_consortium_inventory(&workspace);
    for (text, expected) in [
        (inventory.replace("'h1'", "'../h1'"), "host name \"../h1\""),
        (inventory.replace("'h1'", "'h0'"), "appears twice"),
        (inventory.clone() + "first_port = 65533\n", "too few ports"),
        (inventory.clone() + "archives = 1\n", "archive-2.public.json"),
        (inventory.replacen("archives = 1", "", 1), "needs at least 2 archives, and has 1"),
        (inventory.replace("[installation]", "[installation]\ndata_root = '/a b'"), "data_root"),
        (inventory.replace("watermark_root = '/mnt/w'", ""), "lacks installation.watermark_root"),
        (inventory.replace("/mnt/w", "/var/lib/hinterland/w"), "must be outside data_root"),
    ] {
        workspace.write_file("invalid.toml", &text);
        let output = workspace.run_command("deploy --inventory invalid.toml --output out", 1);
        assert!(output.stderr.contains(expected), "{expected}: {output:?}");
        assert!(!workspace.resolve_path("out").exists());
    }
}

const START_VALIDATOR: &str = "host start --dir out/hosts/b --data-root data validator-3";

#[test]
fn host_start_fails_if_another_process_has_the_peer_address() {
    let TestNetwork(workspace) = &TestNetwork::start();
    workspace.run_command("host stop --dir out/hosts/b validator-2 validator-3", 0);
    let [other_address, address] = ["validator-2", "validator-3"].map(|node| {
        let path = workspace.resolve_path(&format!("out/hosts/b/config/{node}.toml"));
        NodeConfig::load(&path).unwrap().peer_listen_address
    });
    let _listener = TcpListener::bind(address).unwrap();
    let output = workspace.run_command(&format!("{START_VALIDATOR} validator-2"), 1);
    std::net::TcpStream::connect(other_address).expect("validator-2 has started");
    assert!(
        output.stderr.contains("validator-3 cannot listen on peer_listen_address"),
        "{output:?}"
    );
}

#[test]
fn host_start_replaces_a_process_that_is_still_exiting() {
    let TestNetwork(workspace) = &TestNetwork::start();
    let pid =
        fs::read_to_string(workspace.resolve_path("out/hosts/b/run/validator-3.pid")).unwrap();
    let pid = Pid::from_raw(pid.trim().parse().unwrap());
    kill(pid, Signal::SIGSTOP).unwrap();
    wait_for_value("the node to stop", || {
        fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().find(") T ")
    });
    let output = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            kill(pid, Signal::SIGKILL).unwrap();
        });
        workspace.run_command(START_VALIDATOR, 0)
    });
    assert_eq!(output.stdout, "Started validator-3.\n");
}

/// Restarts validator-3 with a shell `script` as its executable. `$BINARY` is the real one, and `$LOG` its log.
fn restart_validator_with_script(workspace: &Workspace, script: &str) -> Result<(), String> {
    workspace.run_command("host stop --dir out/hosts/b validator-3", 0);
    let directory = workspace.resolve_path("out/hosts/b");
    let log_path = directory.join("logs/validator-3.log");
    fs::write(&log_path, "").unwrap();
    let binary = env!("CARGO_BIN_EXE_hinterland");
    workspace.write_file(
        "node.txt",
        &format!("#!/bin/sh\nBINARY={binary:?} LOG={log_path:?}\n{script}\n"),
    );
    // A file that this process has written may still be open in the child of another test.
    let [source, executable] = ["node.txt", "node.sh"].map(|name| workspace.resolve_path(name));
    assert!(
        std::process::Command::new("install")
            .args([&source, &executable])
            .status()
            .unwrap()
            .success()
    );
    let host = Host::open(
        &directory,
        &["validator-3".parse().unwrap()],
        Some(&workspace.resolve_path("data")),
    );
    host.unwrap().start_nodes(&executable).map(drop).map_err(|error| error.to_string())
}

#[test]
fn host_start_fails_for_a_node_that_exits_just_after_it_has_responded() {
    let TestNetwork(workspace) = &TestNetwork::start();
    // With the greater delay, a validator first writes 5.5 s after it has responded.
    for (min_network_delay_ms, exit_delay_s) in [(None, 0.3), (Some(1_000), 5.5)] {
        let path = workspace.resolve_path("out/hosts/b/config/validator-3.toml");
        NodeConfig { min_network_delay_ms, ..NodeConfig::load(&path).unwrap() }
            .save(&path)
            .unwrap();
        let script = format!(
            r#""$BINARY" "$@" &
            until grep -q 'restored the ledger' "$LOG"; do sleep 0.05; done
            sleep {exit_delay_s}; kill -KILL $!; wait"#
        );
        let error = restart_validator_with_script(workspace, &script).unwrap_err();
        assert!(error.contains("validator-3 exited"), "{error}");
    }
}

#[test]
fn host_start_waits_for_a_node_that_loads_slowly() {
    let TestNetwork(workspace) = &TestNetwork::start();
    restart_validator_with_script(workspace, r#"sleep 14; exec "$BINARY" "$@""#).unwrap();
    let log =
        fs::read_to_string(workspace.resolve_path("out/hosts/b/logs/validator-3.log")).unwrap();
    assert!(log.contains("restored the ledger"), "{log}");
}

#[test]
fn repeated_host_start_waits_for_a_node_that_is_still_loading() {
    let TestNetwork(workspace) = &TestNetwork::start();
    workspace.run_command("host stop --dir out/hosts/b validator-3", 0);
    let log_path = workspace.resolve_path("out/hosts/b/logs/validator-3.log");
    fs::write(&log_path, "").unwrap();
    let has_logged = |text| fs::read_to_string(&log_path).unwrap().contains(text);
    // The node blocks when it opens this FIFO.
    let fifo = workspace.resolve_path("data/validator-3/links");
    fs::remove_file(&fifo).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let mut first_start = workspace.create_command(START_VALIDATOR).spawn().unwrap();
    wait_for_value("the API", || has_logged("limiting the API").then_some(()));
    first_start.kill().and_then(|()| first_start.wait()).unwrap();
    let may_load = std::sync::atomic::AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(14));
            workspace.run_command("host stop --dir out/hosts/b validator-2", 0);
            may_load.store(true, std::sync::atomic::Ordering::SeqCst);
            fs::write(&fifo, "").unwrap();
        });
        workspace.run_command(START_VALIDATOR, 0);
        assert!(may_load.load(std::sync::atomic::Ordering::SeqCst));
        // Another thread of the node writes the log.
        wait_for_value("the ledger", || has_logged("restored the ledger").then_some(()));
    });
}
