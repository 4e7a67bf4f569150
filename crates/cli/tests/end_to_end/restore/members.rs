//! What members and auditors see of a restore or a fork. Their trust file is outside the devnet.

use std::fs;
use std::sync::Arc;

use hinterland_client::{
    Client, ClientOptions, Contradiction, Resolution, SubmitError, load_chain, load_signing_key,
};
use hinterland_types::{Outcome, QuarterHour, Timestamp, Trade};
use serde_json::{Value, json};

use super::stop_network;
use super::support::*;
use crate::epochs::wait_until_healthy;
use crate::harness::{Output, Workspace, wait_for_value};
use crate::operation::copy_directory;

const VERIFY: &str = "verify --genesis genesis.json";

fn start_network() -> Workspace {
    let workspace = Workspace::with_devnet("--block-interval-ms 200");
    let [source, copy] =
        ["net/genesis.json", "genesis.json"].map(|name| workspace.resolve_path(name));
    fs::copy(source, copy).unwrap();
    workspace
}

/// Restores the network from `backup`, and returns the command that imports the certificate.
fn restore_from_backup(workspace: &Workspace) -> String {
    stop_network(workspace);
    copy_directory(workspace, "backup", "net/data");
    let epoch = workspace.restore_network("")["next_epoch"].clone();
    start_nodes(workspace, &workspace.list_node_names().join(" "));
    wait_until_healthy(workspace);
    format!("trust import --genesis genesis.json net/restore-{epoch}.json")
}

#[track_caller]
fn run_as(workspace: &Workspace, name: &str, arguments: &str, expected_status: i32) -> Output {
    let identity = format!("--genesis genesis.json --key net/keys/{name}.secret.json --as {name}");
    workspace.run_command(&format!("{arguments} {identity}"), expected_status)
}

#[track_caller]
fn submit_trade(
    workspace: &Workspace,
    output: &str,
    trade: (&str, &str),
    expected_status: i32,
) -> Output {
    workspace.write_trades("trades.csv", &[trade]);
    run_as(workspace, "exchange", &format!("submit {output} trades.csv"), expected_status)
}

#[track_caller]
fn assert_error(output: Output, expected: &str) {
    assert!(output.stderr.contains(expected), "{output:?}");
}

fn parse_height(text: &str) -> u64 {
    text.split(['-', ' ']).next().unwrap().parse().unwrap()
}

fn list_verdicts(output: &Output) -> Vec<&str> {
    output.stdout.lines().map(|line| line.split('\t').next().unwrap()).collect()
}

/// Returns the `trade_id` and the cursor of each event after `cursor`.
#[track_caller]
fn read_feed(workspace: &Workspace, cursor: &str) -> (Vec<String>, Vec<String>) {
    let output = run_as(workspace, "utility-000", &format!("feed --after {cursor}"), 0);
    let events = output.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let get_text = |value: &Value| value.as_str().unwrap().to_owned();
    events.map(|event| (get_text(&event["trade"]["trade_id"]), get_text(&event["cursor"]))).unzip()
}

/// Waits until the backup's last blocks, which a certificate may have to name, follow all results.
fn back_up_later(workspace: &Workspace) {
    let get_height = || workspace.get_status("validator-0").unwrap().finalized_height.0;
    let height = get_height() + 5;
    wait_for_value("further blocks", || (get_height() > height).then_some(()));
    back_up_network(workspace);
    wait_until_healthy(workspace);
}

#[test]
fn abandoned_receipts_fail_and_their_trades_settle_again_after_an_import() {
    let workspace = start_network();
    submit_trade(&workspace, "--receipts kept", ("kept", "10"), 0);
    back_up_later(&workspace);
    submit_trade(&workspace, "--receipts lost", ("lost", "20"), 0);
    submit_trade(&workspace, "--receipt-file lost.receipts", ("lost", "20"), 0);
    let action = "set-credit-limit utility-002 5";
    workspace
        .run_command(&format!("transaction propose --dir net --output limit.json {action}"), 0);
    for operator in ["operator-0", "operator-1"] {
        run_as(&workspace, operator, "transaction sign limit.json", 0);
    }
    let submit_transaction =
        "transaction submit --genesis genesis.json --receipts limit limit.json";
    workspace.run_command(submit_transaction, 0);
    let import = restore_from_backup(&workspace);

    let hint = "hinterland trust import";
    assert_error(submit_trade(&workspace, "--receipts lost", ("lost", "99"), 1), hint);
    assert_error(workspace.run_command(submit_transaction, 1), hint);
    assert_error(workspace.run_command("status --genesis genesis.json", 1), hint);
    for command in ["account", "feed", "feed --follow", "open-items", "open-items --follow"] {
        assert_error(run_as(&workspace, "utility-000", command, 1), hint);
    }
    workspace.submit_as_agent("other", &[("other", "30")], 0);
    let output = workspace.run_command(&format!("{VERIFY} lost other"), 1);
    assert!(
        list_verdicts(&output) == ["INVALID"; 2] && output.stdout.matches(hint).count() == 2,
        "{output:?}"
    );

    // A verifier without a trust file learns of the restore from a receipt, in any order.
    fs::rename(workspace.resolve_path("state"), workspace.resolve_path("saved")).unwrap();
    let output = workspace.run_command(&format!("{VERIFY} lost lost.receipts other kept"), 1);
    assert_eq!(list_verdicts(&output), ["INVALID", "INVALID", "valid", "valid"]);
    assert!(!workspace.resolve_path("state").exists());
    fs::rename(workspace.resolve_path("saved"), workspace.resolve_path("state")).unwrap();

    workspace.run_command(&import, 0);
    let output = workspace.run_command(&format!("{VERIFY} kept lost lost.receipts limit"), 1);
    assert_eq!(list_verdicts(&output), ["valid", "INVALID", "INVALID", "INVALID"]);
    assert_eq!(output.stdout.matches("submit it again").count(), 3, "{output:?}");

    let read_file = |path: &String| fs::read(workspace.resolve_path(path)).unwrap();
    let abandoned = ["lost", "limit"].map(|name| read_file(&workspace.list_files(name)[0]));
    submit_trade(&workspace, "--receipts lost", ("lost", "20"), 0);
    submit_trade(&workspace, "--receipt-file new.receipts", ("lost", "20"), 0);
    workspace.run_command(submit_transaction, 0);
    workspace.run_command(&format!("{VERIFY} kept lost new.receipts limit other"), 0);
    assert_eq!(["lost", "limit"].map(|name| read_file(&workspace.list_files(name)[1])), abandoned);
    assert_eq!(
        submit_trade(&workspace, "--receipts kept", ("kept", "99"), 1).list_results(),
        ["conflict"]
    );
    workspace.run_command("status --genesis genesis.json --wait-s 60", 0);
}

#[test]
fn feed_names_the_cursor_to_return_to_after_each_restore() {
    let workspace = start_network();
    let mut kept_cursor = "0".to_owned();
    for _ in 0..2 {
        let trade_id = format!("kept-{}", kept_cursor.len());
        submit_trade(&workspace, "--receipts out", (&trade_id, "10"), 0);
        let (trade_ids, mut cursors) = read_feed(&workspace, &kept_cursor);
        assert_eq!(trade_ids.last(), Some(&trade_id));
        kept_cursor = cursors.pop().unwrap();
        back_up_later(&workspace);
        submit_trade(&workspace, "--receipts out", ("lost", "20"), 0);
        let lost_cursor = read_feed(&workspace, &kept_cursor).1.pop().unwrap();
        workspace.run_command(&restore_from_backup(&workspace), 0);
        let new_id = format!("new-{trade_id}");
        submit_trade(&workspace, "--receipts out", (&new_id, "30"), 0);

        for options in ["", "--follow"] {
            let output = run_as(
                &workspace,
                "utility-000",
                &format!("feed --after {lost_cursor} {options}"),
                1,
            );
            assert!(output.stdout.is_empty(), "{output:?}");
            let return_height = output.stderr.split("below height ").nth(1).unwrap();
            let heights = [&kept_cursor, return_height, &lost_cursor].map(parse_height);
            assert!(heights[0] <= heights[1] && heights[1] < heights[2], "{heights:?}");
        }
        let (trade_ids, cursors) = read_feed(&workspace, &kept_cursor);
        assert_eq!(trade_ids, [new_id]);
        assert!(read_feed(&workspace, &cursors[0]).0.is_empty());

        let (height, epoch) = (parse_height(&cursors[0]), cursors[0].split_once('@').unwrap().1);
        assert_error(
            run_as(&workspace, "utility-000", &format!("feed --after {height}"), 1),
            "restore",
        );
        assert_eq!(read_feed(&workspace, &format!("{}@{epoch}", height - 1)).0, trade_ids);
        let read_page = |query: String| {
            workspace
                .send_read("validator-0", &format!("/v1/feed/page?participant=utility-000&{query}"))
                .unwrap()
        };
        for query in
            [format!("from_height={}", height + 1), format!("after_cursor={}", height + 1_000)]
        {
            let (status, body) = read_page(query);
            assert!(status == 409 && body["height"].as_u64().unwrap() < height, "{body}");
        }
        assert_eq!(read_page(format!("after_cursor={height}@{epoch}")).0, 200);
    }
}

#[test]
fn audit_continues_across_a_restore_and_refuses_the_abandoned_branch() {
    let workspace = start_network();
    let export = |name: &str, expected_status| {
        run_as(&workspace, "auditor", &format!("audit export --output {name}.bin"), expected_status)
    };
    let replay = |arguments: &str, expected_status| {
        workspace.run_command(
            &format!("audit replay --genesis genesis.json {arguments}"),
            expected_status,
        )
    };
    for name in ["kept", "lost"] {
        submit_trade(&workspace, "--receipts out", (name, "10"), 0);
        export(name, 0);
        replay(&format!("--checkpoint {name} {name}.bin"), 0);
        if name == "kept" {
            back_up_later(&workspace);
        }
    }
    workspace.run_command(&restore_from_backup(&workspace), 0);
    workspace.run_command("devnet change --dir net --remove producer-2", 0);
    submit_trade(&workspace, "--receipts out", ("new", "10"), 0);

    export("kept", 0);
    assert!(replay("--checkpoint kept kept.bin", 0).stdout.contains(" 1 final results after"));
    replay("--checkpoint kept kept.bin", 0);
    assert_error(replay("lost.bin", 1), "abandoned");
    assert_error(replay("--checkpoint lost kept.bin", 1), "new checkpoint directory");

    let lost = fs::read(workspace.resolve_path("lost.bin")).unwrap();
    let error = export("lost", 1).stderr;
    assert_eq!(fs::read(workspace.resolve_path("lost.bin")).unwrap(), lost);
    let length = error.split("head -c ").nth(1).unwrap().split('`').next().unwrap();
    fs::write(workspace.resolve_path("copy.bin"), &lost[..length.parse().unwrap()]).unwrap();
    export("copy", 0);
    export("copy", 0);
    fs::remove_dir_all(workspace.resolve_path("state")).unwrap();
    assert!(replay("copy.bin", 0).stdout.contains(" 2 final results"));
}

#[test]
fn returning_member_refuses_a_fork_from_disk_images_until_it_is_certified() {
    let workspace = start_network();
    let names = workspace.list_node_names().join(" ");
    back_up_later(&workspace);
    submit_trade(&workspace, "--receipts first", ("T-1", "10"), 0);
    let void_cursor = read_feed(&workspace, "0").1.remove(0);
    let show = workspace.run_command("trust show --genesis genesis.json", 0).stdout;
    let trusted_height =
        serde_json::from_str::<Value>(&show).unwrap()["latest_block"]["height"].as_u64();
    stop_network(&workspace);
    copy_directory(&workspace, "backup", "net/data");
    workspace.conceal_rollback(&names);
    start_nodes(&workspace, &names);

    for min_height in [0, trusted_height.unwrap() + 5] {
        let has_height =
            || workspace.get_status("validator-0").filter(|s| s.finalized_height.0 >= min_height);
        wait_for_value("the fork's height", has_height);
        assert_error(submit_trade(&workspace, "--receipts second", ("T-1", "99"), 1), "has forked");
    }
    wait_until_healthy(&workspace);
    assert_error(run_as(&workspace, "utility-000", "account", 1), "has forked");
    assert_error(
        workspace.run_command("status --genesis genesis.json --wait-s 60", 1),
        "has forked",
    );
    assert_eq!(workspace.run_command("trust show --genesis genesis.json", 0).stdout, show);
    assert_eq!(workspace.read_buyer_balance("validator-0", &json!(0)), "0.00000");

    // The operators continue the fork, whose start block is above the member's.
    back_up_later(&workspace);
    let import = restore_from_backup(&workspace);
    assert_error(run_as(&workspace, "utility-000", "account", 1), "hinterland trust import");
    workspace.run_command(&import, 0);
    let output = workspace.run_command(&format!("{VERIFY} first"), 1);
    assert!(output.stdout.contains("has abandoned the block"), "{output:?}");
    submit_trade(&workspace, "--receipts second", ("T-1", "10"), 0);
    // No report has shown the member's branch, so only the block id refuses this cursor.
    let output = run_as(&workspace, "utility-000", &format!("feed --after {void_cursor}"), 1);
    assert_error(output, "latest earlier cursor");
}

#[test]
fn running_client_continues_unless_the_restore_abandons_its_blocks() {
    let workspace = start_network();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let connect = || {
        let chain = Arc::new(load_chain(workspace.resolve_path("net/genesis.json")).unwrap());
        let chain = chain.to_genesis().with_trust_file(workspace.resolve_path("member.json"));
        let key =
            load_signing_key(workspace.resolve_path("net/keys/exchange.secret.json")).unwrap();
        runtime.block_on(Client::connect(
            chain.into(),
            "exchange".parse().unwrap(),
            key,
            ClientOptions::default(),
        ))
    };
    let settle_trade = |client: &Client, trade_id: &str| {
        let delivery_start = QuarterHour(QuarterHour::containing(Timestamp::now()).0 + 96);
        let trade = json!({
            "trade_id": trade_id, "buyer": "utility-000", "seller": "utility-001", "zone": "zone-0",
            "delivery_start": delivery_start, "duration_min": 15, "quantity_mwh": "1", "price_per_mwh": "1",
        });
        let submission = client.submit(serde_json::from_value::<Trade>(trade).unwrap()).unwrap();
        let Ok(Resolution::Final(result)) = runtime.block_on(submission) else {
            panic!("{trade_id} has no result")
        };
        assert_eq!(result.outcome(), Outcome::Settled);
        result.create_receipt()
    };
    let client = connect().unwrap();
    let kept = settle_trade(&client, "kept");
    stop_network(&workspace);
    copy_directory(&workspace, "net/data", "backup");
    restore_from_backup(&workspace);
    settle_trade(&client, "kept too");

    back_up_later(&workspace);
    let lost = settle_trade(&client, "lost");
    let import = restore_from_backup(&workspace);
    assert_eq!(runtime.block_on(client.wait_until_stopped()), SubmitError::ChainRestored);
    assert!(matches!(
        client.reader().find_contradiction(),
        Some(Contradiction::UnimportedRestore { .. })
    ));
    assert!(connect().err().unwrap().to_string().contains("hinterland trust import"));
    workspace.run_command(&format!("{import} --trust-file member.json"), 0);
    settle_trade(&connect().unwrap(), "lost");
    let chain = load_chain(workspace.resolve_path("net/genesis.json")).unwrap();
    assert!(kept.verify(&chain).is_ok() && lost.verify(&chain).is_err());
}

#[test]
fn rerun_after_a_restore_does_not_confirm_rows_whose_correction_has_a_receipt() {
    let workspace = start_minimal_devnet();
    let submit = |name: &str, arguments: &str, status| {
        let command = format!("submit --dir net --as {name} --receipts {name} --timeout-s 3");
        workspace.run_command(&format!("{command} {arguments}"), status)
    };
    workspace.write_trades("kept.csv", &[("kept", "1"), ("corrected", "1")]);
    workspace.write_trades("old.csv", &[("kept", "1"), ("withdrawn", "1"), ("replaced", "1")]);
    workspace.write_trades("new.csv", &[("replaced", "2")]);
    submit("utility-000", "kept.csv", 1);
    back_up_network(&workspace);
    submit("utility-000", "old.csv", 1);
    workspace.write_trades("corrected.csv", &[("corrected", "2")]);
    submit("utility-000", "--replace corrected.csv", 1);
    let options =
        "--as utility-000 --receipts utility-000 --buyer utility-000 --seller utility-001";
    workspace.run_command(&format!("withdraw --dir net {options} kept withdrawn corrected"), 0);
    submit("exchange", "new.csv", 0);
    submit("utility-000", "--replace new.csv", 0);

    workspace.run_command("devnet down --dir net", 0);
    copy_directory(&workspace, "backup", "net/data");
    workspace.restore_network("");
    start_nodes(&workspace, &workspace.list_node_names().join(" "));
    wait_until_healthy(&workspace);
    for _ in 0..2 {
        let results = submit("utility-000", "old.csv", 1);
        assert_eq!(results.list_results(), ["withdrawn", "not_pending", "conflict"]);
    }
    assert_eq!(submit("utility-000", "corrected.csv", 1).list_results(), ["withdrawn"]);
    assert_eq!(
        submit("utility-001", "old.csv", 1).list_results(),
        ["conflict", "pending", "pending"]
    );
}
