//! A failed fsync in a real process, injected with `LD_PRELOAD`.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use hinterland_devnet::Signal;

use crate::harness::{Workspace, wait_for_value};

/// The fsync of the first block that contains this `trade_id` fails. The log packs the
/// characters of an id without dots, which hides it from the library.
pub const MARKED_TRADE_ID: &str = "marked.for.eio";

/// Compiles the file `<name>.c` of this directory.
pub fn compile_library(workspace: &Workspace, name: &str) -> PathBuf {
    let library = workspace.resolve_path(&format!("{name}.so"));
    let source = format!("{}/tests/end_to_end/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let definition = format!("-DMARKER=\"{MARKED_TRADE_ID}\"");
    let mut command = Command::new("cc");
    command.args(["-shared", "-fPIC", &definition, &source, "-o"]).arg(&library);
    assert!(command.status().unwrap().success());
    library
}

#[test]
fn validator_exits_on_a_failed_fsync_and_the_block_is_not_final_without_it() {
    let workspace = Workspace::with_devnet("");
    workspace.signal_node("validator-1", Signal::SIGKILL);
    let mut start = workspace.create_command("devnet start --dir net validator-1");
    assert!(
        start
            .env("LD_PRELOAD", compile_library(&workspace, "failed_fsync"))
            .status()
            .unwrap()
            .success()
    );
    wait_for_value("validator-1 to recover", || {
        workspace.get_status("validator-1").filter(|status| status.state.may_answer_reads())
    });
    // A quorum now requires validator-1.
    workspace.signal_node("validator-2", Signal::SIGKILL);
    workspace.submit_as_agent("before", &[("a", "50")], 0);
    let original = workspace.read_json(&workspace.list_files("before")[0]);

    workspace.write_trades("marked.csv", &[(MARKED_TRADE_ID, "1")]);
    let mut submit =
        workspace.create_command("submit --dir net --as exchange --receipts marked marked.csv");
    let mut submit = submit.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let validator = workspace.get_node("validator-1");
    wait_for_value("validator-1 to exit", || {
        (!workspace.list_running_nodes().contains(&validator.name)).then_some(())
    });
    let balance = workspace.read_buyer_balance("leader-0", &original["height"]);
    let submit_status = submit.try_wait().unwrap();
    submit.kill().and_then(|()| submit.wait()).unwrap();
    assert_eq!((balance.as_str(), submit_status), ("-100.00000", None));
    let log = fs::read_to_string(validator.log_file).unwrap();
    assert!(log.contains("cannot sync") && log.contains("(os error 5)"), "{log}");

    workspace.run_command("devnet start --dir net validator-1", 0);
    workspace.submit_as_agent("after", &[("a", "50"), (MARKED_TRADE_ID, "1")], 0);
    let receipts: Vec<_> =
        workspace.list_files("after").iter().map(|path| workspace.read_json(path)).collect();
    assert_eq!(receipts[0]["block_id"], original["block_id"]);
    assert_eq!(workspace.read_buyer_balance("validator-1", &receipts[1]["height"]), "-102.00000");
}
