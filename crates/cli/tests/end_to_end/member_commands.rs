//! What the member commands report after a rotation, without quota, in a stall and behind a proxy.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Once, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use hinterland_devnet::Signal;
use hinterland_types::{QuarterHour, Timestamp};
use serde_json::Value;

use crate::failed_fsync::compile_library;
use crate::harness::{SMALL_CLUSTER, Workspace, wait_for_value};

const PARTIES: &str = "--buyer utility-000 --seller utility-001";
const SUBMIT: &str = "submit --dir net --receipts out --as";
const PROXIED_BUYER: &str =
    "--genesis proxied.json --as utility-000 --key net/keys/utility-000.secret.json";

/// Writes `proxied.json`, whose endpoints close a connection unless `allows_request` holds.
pub fn start_proxies(
    workspace: &Workspace,
    allows_request: impl Fn(&str) -> bool + Send + Sync + 'static,
) {
    start_export_proxies(workspace, allows_request, |_, _| true);
}

/// Like [`start_proxies`]. `allows_export` gets a node's address and the length of its response to
/// `/v1/chain` after each read of up to 1,000 bytes.
fn start_export_proxies(
    workspace: &Workspace,
    allows_request: impl Fn(&str) -> bool + Send + Sync + 'static,
    allows_export: impl Fn(&str, usize) -> bool + Send + Sync + 'static,
) {
    let (allows_request, allows_export) = (Arc::new(allows_request), Arc::new(allows_export));
    let mut genesis = workspace.read_json("net/genesis.json");
    let lists = genesis.as_object_mut().unwrap().values_mut().filter_map(Value::as_array_mut);
    for api_url in lists.flatten().filter_map(|node| node.get_mut("api_url")) {
        let address = api_url.as_str().unwrap().replace("http://", "");
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        *api_url = format!("http://{}", listener.local_addr().unwrap()).into();
        let (allows_request, allows_export) = (allows_request.clone(), allows_export.clone());
        let forward = move |client: TcpStream| {
            let node = TcpStream::connect(&address)?;
            let is_export = AtomicBool::new(false);
            let check_request = |request: &str| {
                is_export.store(request.contains("/v1/chain"), Ordering::Relaxed);
                allows_request(request)
            };
            thread::scope(|scope| {
                scope.spawn(|| {
                    let (mut buffer, mut export_length) = ([0; 1_000], 0);
                    while let Ok(length @ 1..) = (&node).read(&mut buffer) {
                        export_length = if is_export.load(Ordering::Relaxed) {
                            export_length + length
                        } else {
                            0
                        };
                        let is_refused =
                            export_length > 0 && !allows_export(&address, export_length);
                        if is_refused || (&client).write_all(&buffer[..length]).is_err() {
                            break;
                        }
                    }
                    client.shutdown(Shutdown::Both)
                });
                let mut buffer = [0; 65_536];
                while let Ok(length @ 1..) = (&client).read(&mut buffer)
                    && check_request(&String::from_utf8_lossy(&buffer[..length]))
                    && (&node).write_all(&buffer[..length]).is_ok()
                {}
                node.shutdown(Shutdown::Both)
            })
        };
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let forward = forward.clone();
                thread::spawn(move || forward(client));
            }
        });
    }
    workspace.write_file("proxied.json", &genesis.to_string());
}

/// Submits trade `a` as the buyer, and returns the running command once the trade is pending.
fn start_pending_submission(workspace: &Workspace) -> std::process::Child {
    workspace.write_trades("a.csv", &[("a", "50")]);
    let mut command = workspace.create_command(&format!("{SUBMIT} utility-000 a.csv"));
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let list_items = || workspace.run_command("open-items --dir net --as utility-000", 0).stdout;
    wait_for_value("the open item", || (!list_items().is_empty()).then_some(()));
    child
}

#[test]
fn a_rotation_ends_submit_and_the_followed_feed() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("out", &[("b", "50")], 0);
    let submission = start_pending_submission(&workspace);
    let mut command = workspace.create_command("feed --dir net --as utility-000 --follow");
    let mut follower = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(follower.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    workspace.run_command("keygen --role participant --output rotated", 0);
    workspace.apply_action("rotate-key utility-000 --public-key rotated.public.json");

    let output = submission.wait_with_output().unwrap();
    assert!(output.stdout.starts_with(b"a\tunknown\t"), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("has been rotated"), "{output:?}");
    let status = wait_for_value("the feed to exit", || follower.try_wait().unwrap());
    assert_eq!(status.code(), Some(1));
}

#[test]
fn files_in_opposite_order_settle_although_they_exceed_the_quota() {
    let workspace = Workspace::with_devnet("");
    workspace.apply_action("set-pending-quota 2");
    let mut trades = ["a", "b", "c", "d", "e", "f", "g", "h"].map(|trade_id| (trade_id, "50"));
    workspace.write_trades("utility-000.csv", &trades);
    trades.reverse();
    workspace.write_trades("utility-001.csv", &trades);
    let submit_file = |name| workspace.run_command(&format!("{SUBMIT} {name} {name}.csv"), 0);
    thread::scope(|scope| {
        scope.spawn(|| submit_file("utility-000"));
        submit_file("utility-001");
    });
}

#[test]
fn rows_without_quota_are_sent_again_only_when_they_can_execute() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    workspace.apply_action("set-pending-quota 1");
    let trade_ids = Vec::from_iter((0..200).map(|index| format!("T-{index}")));
    let trades = Vec::from_iter(trade_ids.iter().map(|trade_id| (trade_id.as_str(), "50")));
    workspace.write_trades("buyer.csv", &trades);
    let mut command = workspace.create_command(&format!("{SUBMIT} utility-000 buyer.csv"));
    let mut buyer = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let wait_for_pending = || {
        let items = wait_for_value("a pending row", || {
            let output = workspace.run_command("open-items --dir net --as utility-001", 0);
            serde_json::from_str::<Value>(&output.stdout).ok()
        });
        items["trade"]["trade_id"].as_str().unwrap().to_owned()
    };
    let settle_trade = |trade_id: &str| {
        workspace.write_trades("seller.csv", &[(trade_id, "50")]);
        workspace.run_command(&format!("{SUBMIT} utility-001 seller.csv"), 0);
    };
    (0..4).for_each(|_| settle_trade(&wait_for_pending()));
    wait_for_pending();
    workspace.run_command("audit export --dir net --as auditor --output chain.bin", 0);
    let summary = workspace.run_command("audit replay --genesis net/genesis.json chain.bin", 0);
    let confirmation_count: usize = summary.stdout.split(' ').nth(1).unwrap().parse().unwrap();
    assert!(confirmation_count < 2 * trades.len(), "{summary:?}");
    // The buyer's quota is full, and this row needs none.
    settle_trade("T-100");
    buyer.kill().unwrap();
    buyer.wait().unwrap();
}

#[test]
fn row_without_quota_settles_although_the_feed_hides_its_match() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    workspace.apply_action("set-pending-quota 1");
    workspace.write_trades("buyer.csv", &[("a", "50"), ("b", "50")]);
    workspace.write_trades("seller.csv", &[("b", "50")]);
    let (sender, feed_reads) = mpsc::channel();
    start_proxies(&workspace, move |request| {
        !request.contains("/v1/feed/page") || sender.send(()).is_ok_and(|()| false)
    });
    let mut command =
        workspace.create_command(&format!("submit {PROXIED_BUYER} --receipts out buyer.csv"));
    let mut buyer = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    // The command reads that route after a refusal.
    feed_reads.recv_timeout(Duration::from_secs(60)).unwrap();
    workspace.run_command(&format!("{SUBMIT} utility-001 --timeout-s 30 seller.csv"), 0);
    buyer.kill().unwrap();
    buyer.wait().unwrap();
}

#[test]
fn submit_reads_no_open_items_while_it_waits_for_original_results() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("out", &[("a", "50")], 0);
    workspace.write_trades("a.csv", &[("a", "50")]);
    let (sender, list_reads) = mpsc::channel();
    let first_read_at = OnceLock::new();
    start_proxies(&workspace, move |request| match request {
        _ if request.contains("/open-items") => sender.send(()).is_ok(),
        _ if request.contains("/v1/results") => {
            first_read_at.get_or_init(Instant::now).elapsed() > Duration::from_secs(4)
        }
        _ => true,
    });
    workspace.run_command(&format!("submit {PROXIED_BUYER} --receipts again a.csv"), 0);
    assert_eq!(list_reads.try_iter().count(), 0);
}

#[test]
fn waiting_replacement_that_a_later_one_overtakes_is_superseded() {
    let workspace = Workspace::with_devnet("");
    workspace.write_trades("first.csv", &[("a", "50")]);
    workspace.write_trades("second.csv", &[("a", "51")]);
    let mut command =
        workspace.create_command(&format!("{SUBMIT} utility-000 --replace first.csv"));
    let first = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let list_items = || workspace.run_command("open-items --dir net --as utility-000", 0).stdout;
    wait_for_value("the open item", || (!list_items().is_empty()).then_some(()));
    workspace.run_command(&format!("{SUBMIT} utility-000 --replace --timeout-s 4 second.csv"), 1);
    wait_for_value("the replacement", || list_items().contains("51.00").then_some(()));
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(first.id() as i32), Signal::SIGINT).unwrap();
    let output = first.wait_with_output().unwrap();
    assert!(output.stdout.starts_with(b"a\tsuperseded"), "{output:?}");
}

#[test]
fn replacement_of_terms_whose_gate_closed_in_an_outage_is_not_superseded() {
    let workspace = Workspace::new();
    compile_library(&workspace, "faulty_host");
    let run_one_hour_ago = |arguments: &str| {
        let mut command = workspace.create_command(arguments);
        command.env("LD_PRELOAD", workspace.resolve_path("faulty_host.so"));
        command.env("CLOCK_OFFSET_MS", "-3600000").output().unwrap()
    };
    assert!(run_one_hour_ago(&format!("devnet up --dir net {SMALL_CLUSTER}")).status.success());
    workspace.write_trades("new.csv", &[("a", "50")]);
    let text = std::fs::read_to_string(workspace.resolve_path("new.csv")).unwrap();
    let old_delivery = QuarterHour(QuarterHour::containing(Timestamp::now()).0 - 1).to_string();
    workspace.write_file("old.csv", &text.replace(text.rsplit(',').nth(3).unwrap(), &old_delivery));
    let output = run_one_hour_ago(&format!("{SUBMIT} utility-000 --timeout-s 4 old.csv"));
    assert!(output.stdout.starts_with(b"a\tpending"), "{output:?}");
    let nodes =
        Vec::from_iter(workspace.list_running_nodes().iter().map(ToString::to_string)).join(" ");
    workspace.run_command("devnet down --dir net", 0);
    workspace.run_command(&format!("devnet start --dir net {nodes}"), 0);

    let arguments = format!("{SUBMIT} utility-000 --replace --allow-id-reuse new.csv");
    let output = workspace.run_command(&arguments, 1);
    // The old terms expire after the hold of 20 blocks, which a slow machine may reach first.
    let result = output.stdout.split('\t').nth(1).unwrap();
    assert!(["mismatch", "conflict"].contains(&result), "{}", output.stdout);
    assert!(!output.stderr.contains("superseded"), "{}", output.stderr);
}

#[test]
fn in_a_stall_reads_need_a_height_and_withdraw_has_one_timeout() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("out", &[("a", "50")], 0);
    for validator in ["validator-0", "validator-1"] {
        workspace.signal_node(validator, Signal::SIGKILL);
    }
    let output = workspace.run_command("account --dir net --as utility-000 --timeout-s 3", 1);
    assert!(output.stderr.contains("--min-height"), "{output:?}");
    workspace.run_command("account --dir net --as utility-000 --min-height 1", 0);
    workspace.run_command("open-items --dir net --as utility-000 --min-height 1", 0);

    let trade_ids = String::from_iter((0..60).map(|index| format!(" {index}")));
    let command = format!("withdraw --dir net --as utility-000 --timeout-s 3 {PARTIES}{trade_ids}");
    let started_at = Instant::now();
    assert_eq!(workspace.run_command(&command, 1).list_results(), ["unknown"; 60]);
    assert!(started_at.elapsed() < Duration::from_secs(40));
}

#[test]
fn withdraw_needs_no_list_of_the_open_items() {
    let workspace = Workspace::with_devnet("");
    let mut submission = start_pending_submission(&workspace);
    start_proxies(&workspace, |request| !request.contains("/open-items"));
    workspace.run_command(&format!("withdraw {PROXIED_BUYER} {PARTIES} a"), 0);
    submission.wait().unwrap();
}

#[test]
fn account_includes_a_suspension_between_its_reads() {
    let workspace = Arc::new(Workspace::with_devnet(""));
    let (weak_workspace, suspension) = (Arc::downgrade(&workspace), Once::new());
    start_proxies(&workspace, move |request| {
        if request.contains("/v1/accounts/") {
            suspension.call_once(|| {
                let workspace = weak_workspace.upgrade().unwrap();
                workspace.apply_action("suspend utility-000");
                let output = workspace.run_command("account --dir net --as utility-000", 0);
                let account: Value = serde_json::from_str(&output.stdout).unwrap();
                for node in workspace.list_running_nodes().iter().map(ToString::to_string) {
                    if !node.starts_with("leader") {
                        workspace.read_buyer_balance(&node, &account["height"]);
                    }
                }
            });
        }
        true
    });
    let output = workspace.run_command(&format!("account {PROXIED_BUYER}"), 0);
    assert!(output.stdout.contains(r#""is_suspended":true"#), "{output:?}");
}

#[test]
fn an_export_asks_the_nodes_again_after_all_were_unavailable() {
    let workspace = Workspace::with_devnet("");
    let failures = Mutex::new(0..workspace.list_running_nodes().len());
    start_proxies(&workspace, move |request| {
        !request.contains("/v1/chain") || failures.lock().unwrap().next().is_none()
    });
    let auditor = "--genesis proxied.json --as auditor --key net/keys/auditor.secret.json";
    workspace.run_command(&format!("audit export {auditor} --output chain.bin"), 0);
}

const PROXIED_EXPORT: &str = "audit export --genesis proxied.json --as auditor --key net/keys/auditor.secret.json --output chain.bin";

/// Returns a devnet with one archive, whose export has about 20 blocks of several kB.
fn start_chain_with_trades() -> Workspace {
    let workspace = Workspace::with_devnet("--archives 1 --block-interval-ms 100");
    workspace.run_command("bench --dir net --rate 1000 --duration-s 2", 0);
    workspace
}

#[test]
fn an_export_continues_after_every_node_has_failed_midway() {
    let workspace = start_chain_with_trades();
    let failed_addresses = Mutex::new(std::collections::HashSet::new());
    start_export_proxies(
        &workspace,
        |_| true,
        move |address, length| {
            length < 2_000 || !failed_addresses.lock().unwrap().insert(address.to_owned())
        },
    );
    let output = workspace.run_command(PROXIED_EXPORT, 0);
    assert!(output.stderr.contains("warning: archive-0"), "{output:?}");
    workspace.run_command("audit replay --genesis net/genesis.json chain.bin", 0);
}

#[test]
fn an_export_leaves_a_slow_node() {
    let workspace = start_chain_with_trades();
    let slow_url = workspace.get_node("archive-0").api_url;
    let slow_length = Arc::new(AtomicUsize::new(0));
    let recorded_length = slow_length.clone();
    start_export_proxies(
        &workspace,
        |_| true,
        move |address, length| {
            if slow_url.ends_with(address) {
                recorded_length.fetch_max(length, Ordering::Relaxed);
                thread::sleep(Duration::from_millis(80));
            }
            true
        },
    );
    workspace.run_command(&format!("{PROXIED_EXPORT} --timeout-s 10"), 0);
    let export_length = workspace.resolve_path("chain.bin").metadata().unwrap().len() as usize;
    assert!(slow_length.load(Ordering::Relaxed) < export_length);
    workspace.run_command("audit replay --genesis net/genesis.json chain.bin", 0);
}

#[test]
fn submit_works_with_a_clock_that_is_two_days_ahead() {
    let workspace = Workspace::with_devnet("");
    compile_library(&workspace, "faulty_host");
    workspace.write_trades("a.csv", &[("a", "50")]);
    let mut command = workspace.create_command(&format!("{SUBMIT} exchange a.csv"));
    command.env("LD_PRELOAD", workspace.resolve_path("faulty_host.so"));
    let output = command.env("CLOCK_OFFSET_MS", "172800000").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn each_request_of_a_read_has_a_new_token() {
    let workspace = Workspace::with_devnet("");
    let first_token = OnceLock::new();
    start_proxies(&workspace, move |request| {
        let token = request.lines().find(|line| line.contains("Bearer")).map(str::to_owned);
        !request.contains("/v1/accounts/") || *first_token.get_or_init(|| token.clone()) != token
    });
    workspace.run_command(&format!("account {PROXIED_BUYER} --timeout-s 20"), 0);
}

#[test]
fn withdraw_waits_for_a_batch_that_reuses_the_id_of_an_old_result() {
    let workspace = Workspace::new();
    compile_library(&workspace, "faulty_host");
    let run_three_hours_ago = |arguments: &str| {
        let mut command = workspace.create_command(arguments);
        command.env("LD_PRELOAD", workspace.resolve_path("faulty_host.so"));
        let output = command.env("CLOCK_OFFSET_MS", "-10800000").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    run_three_hours_ago(&format!("devnet up --dir net {SMALL_CLUSTER}"));
    workspace.write_trades("new.csv", &[("a", "50")]);
    let text = std::fs::read_to_string(workspace.resolve_path("new.csv")).unwrap();
    let old_delivery = QuarterHour(QuarterHour::containing(Timestamp::now()).0 - 8).to_string();
    workspace.write_file("old.csv", &text.replace(text.rsplit(',').nth(3).unwrap(), &old_delivery));
    run_three_hours_ago(&format!("{SUBMIT} exchange old.csv"));
    let nodes =
        String::from_iter(workspace.list_running_nodes().iter().map(|node| format!(" {node}")));
    workspace.run_command("devnet down --dir net", 0);
    workspace.run_command(&format!("devnet start --dir net{nodes}"), 0);
    // The hold after the outage retains the old result for 20 blocks.
    let get_height = || workspace.get_status("validator-0")?.find_readable_height();
    let hold_end = wait_for_value("the restart", get_height).0 + 25;
    wait_for_value("the end of the hold", || get_height().filter(|height| height.0 > hold_end));
    workspace.run_command(&format!("{SUBMIT} utility-000 old.csv"), 0);

    let (sender, lookups) = mpsc::channel();
    start_proxies(&workspace, move |request| {
        !request.contains("/v1/trades/") || sender.send(()).is_ok()
    });
    thread::scope(|scope| {
        scope.spawn(|| workspace.run_command(&format!("withdraw {PROXIED_BUYER} {PARTIES} a"), 0));
        lookups.recv_timeout(Duration::from_secs(60)).unwrap();
        let output =
            workspace.run_command(&format!("{SUBMIT} utility-000 --allow-id-reuse new.csv"), 1);
        assert_eq!(output.list_results(), ["withdrawn"]);
    });
}

#[test]
fn late_rerun_of_withdraw_needs_only_one_archive_of_a_pruned_chain() {
    let (workspace, _) = crate::history::start_devnet("--archives 2");
    compile_library(&workspace, "faulty_host");
    let mut submission = start_pending_submission(&workspace);
    let withdrawal = format!("withdraw --dir net --as utility-000 {PARTIES} --timeout-s 10 a");
    let original = workspace.run_command(&withdrawal, 0).stdout;
    submission.wait().unwrap();
    let run_three_days_later = |arguments: &str| {
        let mut command = workspace.create_command(arguments);
        command.env("LD_PRELOAD", workspace.resolve_path("faulty_host.so"));
        let output = command.env("CLOCK_OFFSET_MS", "259200000").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    // A block after the withdrawal, which no node caches after the restart.
    let height = original.trim_end().rsplit('\t').next().unwrap().parse::<u64>().unwrap() + 1;
    workspace.wait_for_blocks(10);
    let nodes = Vec::from_iter(workspace.list_running_nodes().iter().map(ToString::to_string));
    workspace.run_command("devnet down --dir net", 0);
    run_three_days_later(&format!("devnet start --dir net {}", nodes.join(" ")));
    for node in nodes.iter().filter(|node| node.starts_with("validator")) {
        workspace.wait_until_pruned(node, &serde_json::json!({"height": height}));
    }
    workspace.signal_node("archive-0", Signal::SIGKILL);
    assert_eq!(run_three_days_later(&withdrawal), original);
}

#[test]
fn bench_checks_the_balances_after_every_node_is_replaced() {
    let workspace = Workspace::new();
    let nodes = "--validators 1 --producers 1 --leaders 1 --participants 2";
    workspace.run_command(&format!("devnet up --dir net {nodes} --block-interval-ms 100"), 0);
    let old_nodes = workspace.list_running_nodes();
    thread::scope(|scope| {
        scope.spawn(|| workspace.run_command("bench --dir net --rate 10 --duration-s 15", 0));
        wait_for_value("a trade of the run", || {
            let output = workspace.run_command("feed --dir net --as utility-000", 0);
            (!output.stdout.is_empty()).then_some(())
        });
        let changes = ["validator", "producer", "leader"]
            .map(|role| format!("--add {role}-1 --remove {role}-0"));
        workspace.run_command(&format!("devnet change --dir net {}", changes.join(" ")), 0);
        // The clients of the run learn of the new nodes from the old ones.
        thread::sleep(Duration::from_secs(5));
        old_nodes.iter().for_each(|node| workspace.signal_node(&node.to_string(), Signal::SIGKILL));
    });
}

#[test]
fn many_clients_settle_within_a_low_descriptor_limit() {
    let workspace = Workspace::new();
    let cluster = "--validators 7 --producers 1 --leaders 1 --participants 60";
    workspace.run_command(&format!("devnet up --dir net {cluster}"), 0);
    // After a change of the directory, each client and each reader asks every validator.
    workspace.apply_action("set-pending-quota 1000");
    let mut command = Command::new("prlimit");
    command.args(["--nofile=600", env!("CARGO_BIN_EXE_hinterland")]);
    command
        .args("bench --rate 20 --duration-s 1 --dir".split(' '))
        .arg(workspace.resolve_path("net"));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_lookup_puts_no_slash_or_dot_segment_in_the_path() {
    let workspace = Workspace::with_devnet("");
    let trades = ["EPEX//4711&a+b", ".."].map(|trade_id| (trade_id, "50"));
    workspace.submit_as_agent("out", &trades, 0);
    start_proxies(&workspace, |request| !request.split('?').next().unwrap().contains('%'));
    for (trade_id, _) in trades {
        workspace.run_command(&format!("trade {PROXIED_BUYER} {PARTIES} {trade_id}"), 0);
    }
}

#[test]
fn a_first_read_waits_while_statuses_keep_arriving() {
    let workspace = Workspace::new();
    workspace.run_command("devnet up --dir net --validators 10 --producers 1 --leaders 1", 0);
    let status_count = AtomicU32::new(0);
    start_proxies(&workspace, move |request| {
        if !request.contains("/v1/status") {
            return true;
        }
        // Only the first round is answered, and its quorum is complete after 3 s.
        let index = status_count.fetch_add(1, Ordering::Relaxed);
        thread::sleep(Duration::from_millis(500) * index.min(10));
        index < 10
    });
    workspace.run_command(&format!("account {PROXIED_BUYER} --timeout-s 20"), 0);
}
