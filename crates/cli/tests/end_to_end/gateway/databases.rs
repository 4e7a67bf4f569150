//! A PostgreSQL server for one test, and queries on a gateway's tables.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::LazyLock;

use hinterland_types::Amount;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid};
use tempfile::TempDir;

use super::support::Gateway;
use crate::harness::wait_for_value;

pub const PARTICIPANTS: [&str; 4] = ["exchange", "utility-000", "utility-001", "utility-002"];
/// PostgreSQL refuses to run as root, so root runs it as `nobody`.
const NOBODY_ID: u32 = 65_534;

static PROGRAM_DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/install-postgresql");
    run_program(&mut Command::new(script)).trim().into()
});

#[track_caller]
fn run_program(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

pub struct PostgresqlServer {
    directory: TempDir,
    port: u16,
    process: Option<Child>,
}

impl PostgresqlServer {
    /// Starts a server with TLS on loopback.
    pub fn create() -> Self {
        let directory = TempDir::new().unwrap();
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let key_path = directory.path().join("key.pem");
        fs::write(directory.path().join("certificate.pem"), certified.cert.pem()).unwrap();
        fs::write(&key_path, certified.signing_key.serialize_pem()).unwrap();
        fs::set_permissions(&key_path, fs::Permissions::from_mode(0o600)).unwrap();
        for path in [directory.path(), &key_path].iter().filter(|_| Uid::effective().is_root()) {
            chown(path, Some(NOBODY_ID), Some(NOBODY_ID)).unwrap();
        }
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let mut server = Self { directory, port, process: None };
        let arguments = "--no-sync --auth trust --username gateway --encoding UTF8 --locale C data";
        run_program(server.create_command("initdb").args(arguments.split(' ')));
        server.start_process();
        server
    }

    pub fn create_command(&self, program: &str) -> Command {
        let mut command = Command::new(PROGRAM_DIRECTORY.join(program));
        if Uid::effective().is_root() {
            command.uid(NOBODY_ID).gid(NOBODY_ID);
        }
        command.current_dir(&self.directory).env("HOME", self.directory.path());
        command
    }

    /// Without `synchronous_commit`, a crash also loses commits that the server has acknowledged.
    pub fn start_process(&mut self) {
        let settings = "--listen_addresses=127.0.0.1 --unix_socket_directories= --ssl=on \
            --ssl_cert_file=../certificate.pem --ssl_key_file=../key.pem --synchronous_commit=off";
        let port = self.port.to_string();
        let log = File::create(self.directory.path().join("log")).unwrap();
        let mut command = self.create_command("postgres");
        command.args(["-D", "data", "-p", &port]).args(settings.split_whitespace()).stderr(log);
        self.process = Some(command.spawn().unwrap());
        let mut probe = self.create_command("pg_isready");
        probe.args(["--quiet", "--dbname", &self.format_url()]);
        wait_for_value("PostgreSQL", || probe.status().unwrap().success().then_some(()));
    }

    /// Ends all of the server's processes at once, so that the next start needs crash recovery.
    pub fn kill_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            kill(Pid::from_raw(process.id() as i32), Signal::SIGQUIT).unwrap();
            process.wait().unwrap();
        }
    }

    pub fn format_url(&self) -> String {
        format!("postgresql://gateway@127.0.0.1:{}/postgres?sslmode=require", self.port)
    }

    pub fn format_arguments(&self) -> String {
        let roots = self.directory.path().join("certificate.pem");
        format!("--database {} --database-tls-roots {}", self.format_url(), roots.display())
    }
}

impl Drop for PostgresqlServer {
    fn drop(&mut self) {
        self.kill_process();
    }
}

pub enum Tables<'a> {
    Sqlite(&'a Gateway),
    Postgresql(&'a PostgresqlServer),
}

impl Tables<'_> {
    /// Returns each row with `|` between its cells. `{text}` selects the exact form of a number.
    #[track_caller]
    pub fn query_rows(&self, query: &str) -> Vec<String> {
        match self {
            Self::Sqlite(gateway) => {
                let connection =
                    rusqlite::Connection::open(gateway.directory.join("ledger.sqlite")).unwrap();
                let mut statement = connection.prepare(&query.replace("{text}", "_text")).unwrap();
                let column_count = statement.column_count();
                let rows = statement.query_map((), |row| {
                    let format_cell = |index| match row.get_unwrap(index) {
                        rusqlite::types::Value::Text(text) => text,
                        rusqlite::types::Value::Integer(number) => number.to_string(),
                        other => panic!("column {index} has the value {other:?}"),
                    };
                    Ok(Vec::from_iter((0..column_count).map(format_cell)).join("|"))
                });
                rows.unwrap().map(Result::unwrap).collect()
            }
            Self::Postgresql(server) => {
                let mut psql = server.create_command("psql");
                psql.args(["-XAt", &server.format_url(), "-c", &query.replace("{text}", "")]);
                let output = run_program(psql.env("PGTZ", "UTC"));
                output.lines().map(|row| row.replace(":00+00|", ":00Z|")).collect()
            }
        }
    }
}

/// Compares the tables with the proven state of each of `participants`, on a chain that is idle.
#[track_caller]
pub fn assert_tables_equal_ledger(gateway: &Gateway, tables: &Tables, participants: &[&str]) {
    for participant in participants {
        let proven = wait_for_value("proven positions", || {
            let path = format!("/v1/positions?participant={participant}");
            gateway.api.try_send("GET", &path, &[], "").ok().filter(|(status, _)| *status == 200)
        })
        .1;
        wait_for_value("the tables to reach the proven height", || {
            let mirror = gateway.api.get_json("/v1/status")["mirror"].take();
            (mirror["height"].as_u64() >= proven["height"].as_u64() && mirror["error"].is_null())
                .then_some(())
        });
        let condition = format!("WHERE participant = '{participant}'");
        let sum_amounts = |source: &str| {
            let rows = tables.query_rows(&format!("SELECT {source} {condition}"));
            Amount(rows.iter().map(|row| row.parse::<Amount>().unwrap().0).sum()).to_string()
        };
        assert_eq!(sum_amounts("cash_balance{text} FROM balances"), proven["cash_balance"]);
        assert_eq!(sum_amounts("amount{text} FROM cash_entries"), proven["cash_balance"]);
        let rows = tables.query_rows(&format!(
            "SELECT zone, delivery_start, net_quantity_mwh{{text}} FROM positions \
             {condition} AND net_quantity_mwh <> 0"
        ));
        let mut actual = Vec::from_iter(rows.iter().map(|row| row.replace(' ', "T")));
        let mut expected =
            Vec::from_iter(proven["positions"].as_array().unwrap().iter().map(|p| {
                ["zone", "delivery_start", "net_quantity_mwh"]
                    .map(|f| p[f].as_str().unwrap())
                    .join("|")
            }));
        actual.sort();
        expected.sort();
        assert_eq!(actual, expected, "{participant}");
    }
}
