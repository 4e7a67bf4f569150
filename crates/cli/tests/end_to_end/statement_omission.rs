//! Archives that omit trades from a statement.

use std::fs;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;

use hinterland_devnet::Signal;

use crate::harness::Workspace;

/// Answers each request for a statement with no trades, and forwards all others to `target`.
fn serve_connection(mut client: &TcpStream, target: SocketAddr) -> io::Result<()> {
    let lines = BufReader::new(client).lines().map_while(Result::ok);
    let head = String::from_iter(lines.take_while(|line| !line.is_empty()).map(|l| l + "\r\n"));
    if head.contains("/statements/") {
        let body = if head.contains("format=proven") { "" } else { "0" };
        let headers = format!("connection: close\r\ncontent-length: {}", body.len());
        return write!(client, "HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{body}");
    }
    let mut server = TcpStream::connect(target)?;
    write!(server, "{head}connection: close\r\n\r\n")?;
    io::copy(&mut server, &mut client).map(drop)
}

#[test]
fn statement_has_the_trades_that_its_first_source_omits() {
    check_statements_with_lying_archives(&["archive-0"]);
}

#[test]
#[should_panic(expected = "0 trades in 96 quarter-hours")]
fn statement_has_the_trades_that_all_archives_omit() {
    check_statements_with_lying_archives(&["archive-0", "archive-1"]);
}

fn check_statements_with_lying_archives(archives: &[&'static str]) {
    let workspace = Workspace::with_devnet(&format!("--archives {}", archives.len()));
    // The energy of the two trades cancels, so the proven positions do not show their absence.
    workspace.submit_as_agent("out", &[("a", "50")], 0);
    let text = fs::read_to_string(workspace.resolve_path("trades.csv")).unwrap();
    let text = text.replace("000,utility-001", "001,utility-000").replace(",50", ",80");
    workspace.write_file("trades.csv", &text);
    let output =
        workspace.run_command("submit --dir net --as exchange --receipts out trades.csv", 0);
    let height = output.stdout.split('\t').nth(4).unwrap();
    let day = &text.split_once("zone-0,").unwrap().1[.."2030-01-31".len()];

    let get_address = |node| -> SocketAddr {
        workspace.get_node(node).api_url.trim_start_matches("http://").parse().unwrap()
    };
    let target = get_address("validator-0");
    for &archive in archives {
        workspace.signal_node(archive, Signal::SIGKILL);
        let bind = || TcpListener::bind(get_address(archive)).ok();
        let listener = crate::harness::wait_for_value("the port of the archive", bind);
        thread::spawn(move || {
            for client in listener.incoming().map_while(Result::ok) {
                thread::spawn(move || serve_connection(&client, target));
            }
        });
    }
    let check_statements = |options: &str| {
        for member in ["utility-000", "auditor --participant utility-000"] {
            let arguments = format!("statement --dir net --as {member} --day {day} {options}");
            let output = workspace.run_command(&arguments, 0);
            assert!(output.stderr.contains("net cash 60.00000"), "{output:?}");
        }
    };
    check_statements("--time-zone UTC");

    // One validator cannot confirm a count, so only the feed proves completeness.
    workspace.read_buyer_balance("validator-0", &height.parse().unwrap());
    (1..4).for_each(|index| workspace.signal_node(&format!("validator-{index}"), Signal::SIGKILL));
    check_statements(&format!("--time-zone UTC --min-height {height}"));
}
