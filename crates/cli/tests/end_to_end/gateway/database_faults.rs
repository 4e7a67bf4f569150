//! The manual's procedures for the databases, and servers that are locked, stale or silent.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rusqlite::Connection;
use serde_json::json;

use super::databases::*;
use super::support::*;
use crate::harness::wait_for_value;

const TABLE_NAMES: [&str; 7] =
    ["results", "cancellations", "cash_entries", "balances", "positions", "blocks", "mirror"];

fn settle_trades(agent: &ApiClient, prefix: &str, count: usize) {
    let trades =
        Vec::from_iter((0..count).map(|index| create_trade(&format!("{prefix}-{index}"), "0.01")));
    agent.send_request("POST", "/v1/trades/bulk?wait=result&timeout_s=300", &json!(trades), 200);
}

fn stop_gateway(mut gateway: Gateway) {
    kill(Pid::from_raw(gateway.process.id() as i32), Signal::SIGTERM).unwrap();
    assert!(gateway.process.wait().unwrap().success());
}

fn wait_for_error(gateway: &Gateway) -> String {
    wait_for_value("the error of the tables", || {
        gateway.api.get_json("/v1/status")["mirror"]["error"].as_str().map(String::from)
    })
}

#[test]
fn sqlite_tables_equal_the_ledger_after_a_restore_or_a_rebuild() {
    let workspace = start_small_devnet();
    let agent = Gateway::start(&workspace, "exchange", "");
    let start_buyer = || {
        let buyer = Gateway::start(&workspace, "utility-000", "");
        assert_tables_equal_ledger(&buyer, &Tables::Sqlite(&buyer), &["utility-000"]);
        buyer
    };
    let buyer = start_buyer();
    let [path, wal_path] =
        ["ledger.sqlite", "ledger.sqlite-wal"].map(|name| buyer.directory.join(name));
    let [backup_path, outbox_backup_path] =
        ["ledger", "outbox"].map(|name| workspace.resolve_path(name));
    let is_saved = AtomicBool::new(false);
    std::thread::scope(|scope| {
        settle_trades(&agent.api, "A", 100);
        scope.spawn(|| {
            (0..100)
                .take_while(|_| !is_saved.load(Ordering::Relaxed))
                .for_each(|index| settle_trades(&agent.api, &format!("A{index}"), 100));
        });
        for (source, target) in
            [(&path, &backup_path), (&agent.directory.join("outbox.sqlite"), &outbox_backup_path)]
        {
            Connection::open(source).unwrap().execute("VACUUM INTO ?", [target.to_str()]).unwrap();
        }
        is_saved.store(true, Ordering::Relaxed);
    });
    let query = "SELECT count(*) >= 100 FROM submissions WHERE proof_id IS NOT NULL";
    assert!(
        Connection::open(outbox_backup_path)
            .unwrap()
            .query_one(query, (), |row| row.get::<_, bool>(0))
            .unwrap()
    );
    settle_trades(&agent.api, "B", 100);
    stop_gateway(buyer);
    fs::copy(&backup_path, &path).unwrap();

    // SIGKILL leaves a WAL, which must not be applied to the backup.
    drop(start_buyer());
    drop(start_buyer());
    fs::copy(&backup_path, &path).unwrap();
    let arguments =
        "gateway --dir net --as utility-000 --data-dir utility-000 --listen 127.0.0.1:0";
    assert!(workspace.run_command(arguments, 1).stderr.contains("belongs to another state"));
    fs::remove_file(wal_path).unwrap();
    stop_gateway(start_buyer());

    let statements = String::from_iter(TABLE_NAMES.map(|name| format!("DROP TABLE {name};")));
    Connection::open(&path)
        .unwrap()
        .execute_batch(&format!("DROP VIEW trades; {statements}"))
        .unwrap();
    start_buyer();

    let outbox_path = agent.directory.join("outbox.sqlite");
    stop_gateway(agent);
    fs::copy(outbox_path, &backup_path).unwrap();
    assert!(
        Connection::open(backup_path)
            .unwrap()
            .query_one(query, (), |row| row.get::<_, bool>(0))
            .unwrap()
    );
}

#[test]
fn postgresql_tables_are_rebuilt_and_a_list_has_the_height_of_its_rows() {
    let workspace = start_small_devnet();
    let server = PostgresqlServer::create();
    let tables = Tables::Postgresql(&server);
    // The first host accepts connections and never answers.
    let silent_host = TcpListener::bind("127.0.0.1:0").unwrap();
    let arguments = (server
        .format_arguments()
        .replace('@', &format!("@{},", silent_host.local_addr().unwrap())))
    .replace("sslmode=require", "sslmode=verify-full&connect_timeout=2");
    let start_auditor = || {
        let auditor = Gateway::start(&workspace, "auditor", &arguments);
        assert_tables_equal_ledger(&auditor, &tables, &PARTICIPANTS);
        auditor
    };
    let agent = Gateway::start(&workspace, "exchange", "");
    settle_trades(&agent.api, "A", 10);
    drop(start_auditor());
    tables.query_rows(&format!("DROP TABLE {} CASCADE", TABLE_NAMES.join(", ")));
    let auditor = start_auditor();

    // A standby that lags and refuses writes.
    tables.query_rows(
        "ALTER DATABASE postgres SET default_transaction_read_only = on; \
         UPDATE mirror SET height = 0, feed_cursor = '0'; DELETE FROM results",
    );
    wait_for_error(&auditor);
    assert!(auditor.api.get_json("/v1/status")["mirror"]["height"].is_null());
    assert_eq!(auditor.api.get_json("/v1/results"), json!({"height": 0, "results": []}));
}

#[test]
fn postgresql_gets_a_bounded_number_of_connections_and_must_store_unicode() {
    let workspace = start_small_devnet();
    let server = PostgresqlServer::create();
    let tables = Tables::Postgresql(&server);
    let auditor = Gateway::start(&workspace, "auditor", &server.format_arguments());
    assert_tables_equal_ledger(&auditor, &tables, &["utility-000"]);
    let mut psql = server.create_command("psql");
    let mut session = psql
        .args(["-XAtq", &server.format_url()])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    writeln!(session.stdin.as_ref().unwrap(), "BEGIN; LOCK TABLE results; SELECT 1;").unwrap();
    BufReader::new(session.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let count_waiting_reads = || {
        let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        tables.query_rows(query)[0].parse::<usize>().unwrap()
    };
    for index in 0..12 {
        let mut stream = TcpStream::connect(&auditor.api.url["http://".len()..]).unwrap();
        write!(
            stream,
            "GET /v1/results HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n",
            auditor.api.token
        )
        .unwrap();
        wait_for_value("a waiting read", || (count_waiting_reads() > 0).then_some(()));
        assert!(count_waiting_reads() <= 4, "request {index}");
    }
    session.wait().unwrap();
    auditor.api.get_json("/v1/results");

    tables.query_rows("CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0");
    let gateway = Gateway::start(
        &workspace,
        "exchange",
        &server.format_arguments().replace("/postgres?", "/latin?"),
    );
    assert!(wait_for_error(&gateway).contains("the encoding LATIN1"));
}
