//! The members' first guide.

use std::path::Path;
use std::process::Command;

use super::support::Gateway;
use crate::clearing::list_code_blocks;
use crate::harness::{Workspace, wait_for_value};

#[test]
fn five_commands_lead_from_a_key_to_a_settled_trade_and_a_sql_query() {
    let blocks = list_code_blocks(include_str!("../../../../../docs/tutorial.md"));
    let texts = Vec::from_iter(blocks.iter().map(|&(_, text)| text.trim()));
    let [devnet, gateway, submission, response, receipt, query, row] = texts[..] else {
        panic!("the guide has the blocks {texts:?}");
    };
    let workspace = Workspace::new();
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_hinterland")).parent().unwrap();
    let create_command = |script: &str| {
        let mut command = Command::new("bash");
        let path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
        command.args(["-c", script]).current_dir(workspace.resolve_path(".")).env("PATH", path);
        command.env("XDG_STATE_HOME", workspace.resolve_path("state")).env("no_proxy", "*");
        command
    };
    let run_script = |script: &str| {
        let output = create_command(script).output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    run_script(devnet);
    // The default port may belong to another process.
    let script = format!("exec {} --listen 127.0.0.1:0", gateway.strip_suffix('&').unwrap());
    let gateway = Gateway::spawn_command(&workspace, "gateway", create_command(&script));
    let run_request =
        |script: &str| run_script(&script.replace("http://127.0.0.1:8400", &gateway.api.url));
    let output = run_request(submission);
    assert!(output.starts_with(response), "{output}");
    run_request(receipt);
    workspace.run_command("verify --genesis net/genesis.json T-1.json", 0);
    let output =
        wait_for_value("a row", || Some(run_script(query)).filter(|rows| !rows.is_empty()));
    assert_eq!(output.trim(), row);
}
