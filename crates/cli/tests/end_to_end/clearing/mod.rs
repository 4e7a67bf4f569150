//! The clearing house's commands.

mod bank;
mod three_days;

use std::path::Path;
use std::process::Command;

use crate::harness::Workspace;

/// Returns the fenced blocks of `document`, each with its language.
pub fn list_code_blocks(document: &str) -> Vec<(&str, &str)> {
    document.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap()).collect()
}

#[test]
fn commands_of_the_guide_print_what_it_shows() {
    const SEPARATOR: &str = "--- end of block ---";
    let blocks =
        list_code_blocks(include_str!("../../../../../docs/guides/operators/close-the-day.md"));
    let commands = blocks.iter().map(|&(language, text)| if language == "sh" { text } else { "" });
    let script = Vec::from_iter(commands).join(&format!("echo '{SEPARATOR}'\n"));
    let workspace = Workspace::new();
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_hinterland")).parent().unwrap();
    let output = Command::new("bash")
        .args(["-e", "-c", &script])
        .current_dir(workspace.resolve_path("."))
        .env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()))
        .env("XDG_STATE_HOME", workspace.resolve_path("state"))
        .output()
        .unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|b| String::from_utf8(b).unwrap());
    assert!(output.status.success(), "{stdout}\n{stderr}");
    // A block of text shows parts of the output of the block before it.
    for (printed, &(language, text)) in stdout.split(SEPARATOR).zip(&blocks[1..]) {
        for expected in text.lines().filter(|_| language == "text") {
            assert!(printed.contains(expected), "{expected} is not in {printed}");
        }
    }
}

#[test]
fn refused_row_fails_the_command_and_a_bad_statement_writes_nothing() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    let rows = "participant,direction,amount,reference\nutility-000,from,5,A\nnobody,from,6,B\n";
    workspace.write_file("payments.csv", rows);
    let output =
        workspace.run_command("transaction apply --dir net record-payments payments.csv", 1);
    assert!(output.stdout.contains("1 applied; 1 unknown_participant"), "{output:?}");
    assert!(output.stdout.contains("row 2\tunknown_participant"), "{output:?}");
    let output =
        workspace.run_command("headroom --dir net --as exchange --participant utility-000", 0);
    assert!(output.stdout.contains(r#""cash_balance":"5.00000""#), "{output:?}");
    workspace.run_command("headroom --dir net --as utility-001 --participant utility-000", 1);

    workspace.write_file("bad.xml", "<BkToCstmrStmt><Stmt><Acct><Id><IBAN>DE89370400440532013000</IBAN></Id></Acct><Ntry/></Stmt></BkToCstmrStmt>");
    let output =
        workspace.run_command("import-statement --dir net --as auditor --house-iban DE89370400440532013000 --output out bad.xml", 1);
    assert!(output.stderr.contains("bad.xml: entry 1 in line 1: it has no Amt"), "{output:?}");
    assert!(!workspace.resolve_path("out").exists());
    let output = workspace.run_command("cycle export --dir net --as auditor monday", 1);
    assert!(output.stderr.contains("no cycle has the id monday"), "{output:?}");
}
