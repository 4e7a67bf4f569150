//! The clearing house's commands.

mod bank;
mod payouts;
mod three_days;

use crate::harness::Workspace;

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
