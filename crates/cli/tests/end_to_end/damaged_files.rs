//! Trade files and exports that are damaged, or whose meaning depends on the chain or the host.

use std::fs;

use crate::harness::{Workspace, wait_for_value};

const SUBMIT: &str = "submit --dir net --as exchange --receipts out trades.csv";
const EXPORT: &str = "audit export --dir net --as auditor --output chain.bin";
const REPLAY: &str = "audit replay --genesis net/genesis.json chain.bin";

fn create_trades(workspace: &Workspace) -> String {
    workspace.write_trades("trades.csv", &[("T-1", "84.20"), ("T-2", "84.20")]);
    fs::read_to_string(workspace.resolve_path("trades.csv")).unwrap()
}

#[test]
fn ambiguous_or_damaged_row_settles_nothing() {
    let workspace = Workspace::with_devnet("");
    let text = create_trades(&workspace);
    for text in [
        text.replace("T-2", "#T-2"),
        text.replace("T-2", "\u{feff}T-2"),
        text[..text.len() - "4.20\n".len()].to_owned(),
    ] {
        workspace.write_file("trades.csv", &text);
        let output = workspace.run_command(SUBMIT, 1);
        assert!(output.stdout.is_empty() && output.stderr.contains("row 3"), "{output:?}");
    }
}

#[test]
fn file_is_read_with_the_current_names() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    workspace.run_command("transaction apply --dir net add-zone ZONE-0", 0);
    workspace.run_command("keygen --role participant --output northgrid", 0);
    let admit = "admit northgrid --public-key northgrid.public.json --credit-limit 1";
    workspace.run_command(&format!("transaction apply --dir net {admit}"), 0);
    let text = create_trades(&workspace);

    workspace.write_file("trades.csv", &format!("{text}T-3,northgrid,utility-001\n"));
    assert!(workspace.run_command(SUBMIT, 1).stderr.contains("row 4"));

    workspace.write_file("trades.csv", &(text.replace("zone-0", "ZONE-0") + "TRL,2\n"));
    assert!(workspace.run_command(SUBMIT, 0).stderr.contains("row 4 is skipped"));
    let receipt = workspace.read_json(&workspace.list_files("out")[0]);
    assert_eq!(receipt["trade"]["zone"], "ZONE-0");
}

#[test]
fn time_zone_rules_are_not_those_of_the_host() {
    let workspace = Workspace::with_devnet("");
    // A TZif file of version 1 with one type, at UTC+6, and no transition.
    let counts = [0_u32, 0, 0, 0, 1, 4].map(u32::to_be_bytes).concat();
    let rules = [&b"TZif"[..], &[0; 16], &counts, &21_600_i32.to_be_bytes(), b"\0\0+06\0"].concat();
    fs::create_dir_all(workspace.resolve_path("tzdata/Asia")).unwrap();
    fs::write(workspace.resolve_path("tzdata/Asia/Almaty"), rules).unwrap();
    workspace.write_file("trades.csv", &create_trades(&workspace).replace("Z,", ","));
    let run_with_rules = |arguments: &str| {
        let output = workspace.create_command(arguments).env("TZDIR", "tzdata").output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    let dry_run = format!("{SUBMIT} --dry-run --time-zone Asia/Almaty");
    assert_eq!(run_with_rules(&dry_run), workspace.run_command(&dry_run, 0).stdout);
    let statement = "statement --dir net --as utility-000 --day 2030-01-31 --time-zone Asia/Almaty";
    assert!(run_with_rules(statement).contains("2030-01-31T00:00:00+05:00"));
}

fn export_several_blocks(workspace: &Workspace) -> Vec<u8> {
    wait_for_value("an export of several blocks", || {
        workspace.run_command(EXPORT, 0);
        fs::read(workspace.resolve_path("chain.bin")).ok().filter(|bytes| bytes.len() > 4_000)
    })
}

#[test]
fn export_continues_after_a_tail_of_zeros() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    let bytes = export_several_blocks(&workspace);
    for zero_count in [8, 200, 1_000, 2_500, bytes.len() - 40, bytes.len() - 5, bytes.len()] {
        let torn = [&bytes[..bytes.len() - zero_count], &vec![0; zero_count]].concat();
        fs::write(workspace.resolve_path("chain.bin"), torn).unwrap();
        workspace.run_command(EXPORT, 0);
        workspace.run_command(REPLAY, 0);
    }
    workspace.write_file("chain.bin", "another file");
    workspace.run_command(EXPORT, 1);
    assert_eq!(fs::read(workspace.resolve_path("chain.bin")).unwrap(), b"another file");
}

#[test]
fn replay_with_a_checkpoint_refuses_an_altered_earlier_record() {
    let workspace = Workspace::with_devnet("--block-interval-ms 100");
    let bytes = export_several_blocks(&workspace);
    workspace.run_command("devnet down --dir net", 0);
    let replay = format!("{REPLAY} --checkpoint audit");
    // Only the second run stores a digest of the records below the checkpoint.
    for _ in 0..2 {
        fs::write(workspace.resolve_path("chain.bin"), &bytes).unwrap();
        workspace.run_command(&replay, 0);
        for offset in (60..bytes.len()).step_by(bytes.len() / 40) {
            let mut altered = bytes.clone();
            altered[offset] ^= 1;
            fs::write(workspace.resolve_path("chain.bin"), altered).unwrap();
            let output = workspace.run_command(&replay, 1);
            assert!(output.stderr.contains("the first bad block"), "offset {offset}: {output:?}");
        }
    }
}
