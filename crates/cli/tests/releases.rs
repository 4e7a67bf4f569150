//! Switches devnets to a second build, which has another rules version and another protocol version.

#[path = "end_to_end/harness.rs"]
#[expect(dead_code, reason = "the end-to-end tests use the rest")]
mod harness;

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use hinterland_devnet::Signal;
use hinterland_node::NodeConfig;
use hinterland_types::Release;

use crate::harness::{Workspace, wait_for_value};

const NEXT_RELEASE: Release = Release {
    rules_version: Release::OWN.rules_version + 1,
    protocol_version: Release::OWN.protocol_version + 1,
};
const STATUS: &str = "upgrade status --genesis net/genesis.json";

/// The build shares the dependencies of this one, and leaves its binary in place.
static NEXT_BINARY: LazyLock<PathBuf> = LazyLock::new(|| {
    let profile_directory = Path::new(env!("CARGO_BIN_EXE_hinterland")).parent().unwrap();
    let (profile, build_directory) =
        (profile_directory.file_name().unwrap(), profile_directory.parent().unwrap());
    let target_directory = build_directory.join("next-release");
    let mut command = Command::new(env!("CARGO"));
    // Build scripts watch the variables that Cargo sets for a test. Inheriting them would rebuild
    // their dependents, here and again in the next outer build.
    for (name, _) in std::env::vars() {
        if name.starts_with("CARGO_PKG_")
            || name.starts_with("CARGO_MANIFEST_")
            || name == "OUT_DIR"
        {
            command.env_remove(name);
        }
    }
    let status = command
        .args([
            "build",
            "--quiet",
            "--bin",
            "hinterland",
            "--features",
            "next-release",
            "--profile",
        ])
        .arg(if profile == "debug" { "dev".as_ref() } else { profile })
        .env("CARGO_BUILD_BUILD_DIR", build_directory)
        .env("CARGO_TARGET_DIR", &target_directory)
        .status();
    assert!(status.unwrap().success());
    target_directory.join(profile).join("hinterland")
});

impl Workspace {
    /// Starts a devnet, beside the second build as `hinterland-next`. Each of `separate_nodes` has a
    /// release directory of its own, as on another host.
    fn for_upgrade(separate_nodes: &[&str]) -> Self {
        let binary = &*NEXT_BINARY;
        let workspace = Self::with_devnet("");
        std::os::unix::fs::symlink(binary, workspace.resolve_path("hinterland-next")).unwrap();
        for name in separate_nodes {
            let path = workspace.get_node(name).config_file;
            let release_directory = Some(workspace.resolve_path(&format!("{name}-releases")));
            NodeConfig { release_directory, ..NodeConfig::load(&path).unwrap() }
                .save(&path)
                .unwrap();
            workspace.kill_nodes(&[name]);
            workspace.run_command(&format!("devnet start --dir net {name}"), 0);
        }
        workspace.submit_as_agent("before", &[("a", "50")], 0);
        workspace
    }

    fn stage_binary(&self, binary: &str, name: &str) {
        let command = format!("upgrade stage --binary {binary} --config net/config/{name}.toml");
        assert_eq!(self.run_command(&command, 0).stdout, format!("{NEXT_RELEASE}\n"));
    }

    fn schedule_release(&self, options: &str) -> String {
        self.run_command(&format!("upgrade schedule {NEXT_RELEASE} --dir net {options}"), 0).stderr
    }

    fn kill_nodes(&self, names: &[&str]) {
        names.iter().for_each(|name| self.signal_node(name, Signal::SIGKILL));
        wait_for_value("the nodes to exit", || {
            let running_nodes = self.list_running_nodes();
            names.iter().all(|name| !running_nodes.contains(&name.parse().unwrap())).then_some(())
        });
    }

    fn list_node_names(&self) -> Vec<String> {
        self.open_devnet().nodes().iter().map(|node| node.name.to_string()).collect()
    }

    /// Returns the table of `upgrade status` once its error has `expected`.
    fn wait_for_error(&self, expected: &str) -> String {
        wait_for_value(expected, || {
            let output = self.create_command(STATUS).output().unwrap();
            let [table, error] =
                [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
            (output.status.code() == Some(1) && error.contains(expected)).then_some(table)
        })
    }

    /// Waits until every node runs `expected`, and checks that trade `a` has kept its one result.
    fn assert_running(&self, expected: Release) {
        let table = self.run_command(&format!("{STATUS} {expected} --wait-s 60"), 0).stdout;
        let mut releases =
            table.lines().skip(1).map(|line| line.split_whitespace().nth(1).unwrap());
        assert!(releases.all(|release| release == expected.to_string()), "{table}");
        self.run_command("status --genesis net/genesis.json --wait-s 60", 0);
        let output = self.submit_as_agent("after", &[("a", "70"), ("b", "1")], 1);
        assert_eq!(output.list_results(), ["conflict", "settled"]);
        self.run_command("verify --genesis net/genesis.json before after", 0);
    }

    fn copy_directory(&self, source: &str, destination: &str) {
        let paths = [source, destination].map(|name| self.resolve_path(name));
        fs::remove_dir_all(&paths[1]).ok();
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }

    fn write_script(&self, name: &str, body: &str) {
        // No file that this process has written is executed, because a concurrent fork could hold it open.
        self.write_file("script.txt", &format!("#!/bin/sh\n{body}\n"));
        let copy = Command::new("cp")
            .args([self.resolve_path("script.txt"), self.resolve_path(name)])
            .status();
        assert!(copy.unwrap().success());
        fs::set_permissions(self.resolve_path(name), fs::Permissions::from_mode(0o755)).unwrap();
    }
}

#[test]
fn commands_of_the_guide_switch_every_process_under_load() {
    let workspace = Workspace::for_upgrade(&[]);
    let mut bench = workspace.create_command("bench --dir net --rate 200 --duration-s 8");
    let mut bench = bench.stdout(Stdio::piped()).spawn().unwrap();
    let mut bench_output = BufReader::new(bench.stdout.take().unwrap());
    bench_output.read_line(&mut String::new()).unwrap();
    let nodes = workspace.open_devnet().nodes().to_vec();

    let guide = include_str!("../../../docs/guides/operators/upgrade.md");
    let steps = guide.split("\n## ").find(|section| section.starts_with("Switch")).unwrap();
    let commands =
        Vec::from_iter(steps.lines().filter_map(|line| line.trim().strip_prefix("hinterland ")));
    assert_eq!(commands.len(), 7);
    for command in commands {
        let command = (command.replace("/etc/hinterland/config/*", "net/config/validator-0"))
            .replace("genesis.json", "net/genesis.json")
            .replace("rules-5-protocol-10", &NEXT_RELEASE.to_string())
            .replace("alice.secret", "net/keys/alice.secret")
            .replace("bob.secret", "net/keys/bob.secret");
        workspace
            .run_command(&command.replace("alice", "operator-0").replace("bob", "operator-1"), 0);
    }
    let report: Vec<_> = bench_output.lines().map(Result::unwrap).collect();
    assert!(bench.wait().unwrap().success(), "{report:#?}");
    workspace.assert_running(NEXT_RELEASE);
    assert_eq!(workspace.open_devnet().nodes(), nodes);

    // Only the second build has the rules of the later blocks.
    workspace.run_command("audit export --dir net --as auditor --output chain.bin", 0);
    let replay = ["audit", "replay", "--genesis", "net/genesis.json", "chain.bin"];
    let error = workspace.run_command(&replay.join(" "), 1).stderr;
    assert!(error.contains(&format!("rules of release {NEXT_RELEASE}")), "{error}");
    let mut next_replay = Command::new(&*NEXT_BINARY);
    next_replay
        .args(replay)
        .current_dir(workspace.resolve_path(""))
        .env("XDG_STATE_HOME", workspace.resolve_path("state"));
    assert!(next_replay.output().unwrap().status.success());

    // The installed binary starts the staged one, and without that leaves the data alone.
    workspace.run_command("devnet down --dir net", 0);
    fs::rename(workspace.resolve_path("net/releases"), workspace.resolve_path("releases")).unwrap();
    let error = workspace.run_command("run --config net/config/validator-0.toml", 1).stderr;
    assert!(error.contains(&format!("has blocks of release {NEXT_RELEASE}")), "{error}");
    workspace.stage_binary("hinterland-next", "validator-0");
    workspace.run_command(
        &format!("devnet start --dir net {}", workspace.list_node_names().join(" ")),
        0,
    );
    workspace.submit_as_agent("restarted", &[("c", "1")], 0);
}

#[test]
fn absent_nodes_that_are_down_paused_or_without_the_binary_follow_later() {
    let workspace = Workspace::for_upgrade(&["producer-1"]);
    workspace.stage_binary("hinterland-next", "validator-0");
    workspace.wait_for_error(&format!("does not run {NEXT_RELEASE}, which is not pending"));
    workspace.kill_nodes(&["validator-0"]);
    workspace.schedule_release("");
    let table = workspace.wait_for_error(&format!("producer-1: {NEXT_RELEASE} is not staged"));
    assert!(table.contains("its API is unreachable"), "{table}");
    workspace.submit_as_agent("pending", &[("p", "1")], 0);

    workspace.signal_node("leader-1", Signal::SIGSTOP);
    let warning = workspace.schedule_release("--epoch 0 --absent validator-0 producer-1 leader-1");
    assert!(warning.contains("discards the pending release"), "{warning}");
    workspace.wait_for_error(&format!(
        "producer-1: it runs {}, and the epoch needs {NEXT_RELEASE}",
        Release::OWN
    ));
    workspace.submit_as_agent("switched", &[("s", "1")], 0);
    wait_for_value("the problem of the missing release", || {
        let error = workspace.run_command("status --genesis net/genesis.json", 1).stderr;
        error
            .contains(&format!("epoch 1 needs release {NEXT_RELEASE}, and producer-1"))
            .then_some(())
    });

    workspace.signal_node("leader-1", Signal::SIGCONT);
    workspace.run_command("devnet start --dir net validator-0", 0);
    workspace.stage_binary("hinterland-next", "producer-1");
    workspace.assert_running(NEXT_RELEASE);
}

#[test]
fn nodes_that_crash_during_the_switch_or_lose_their_data_start_the_release() {
    let workspace = Workspace::for_upgrade(&[]);
    let names = workspace.list_node_names();
    let log_file = workspace.get_node("leader-0").log_file;
    workspace.schedule_release("");
    workspace.stage_binary("hinterland-next", "validator-0");
    wait_for_value("the switch", || {
        fs::read_to_string(&log_file).unwrap().contains("switching to").then_some(())
    });
    workspace.kill_nodes(&Vec::from_iter(names.iter().map(String::as_str)));
    fs::remove_dir_all(workspace.get_node("producer-2").data_directory).unwrap();
    workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    workspace.assert_running(NEXT_RELEASE);
}

#[test]
fn release_that_fails_its_check_waits_and_one_that_fails_to_start_is_undone_without_loss() {
    let workspace = Workspace::for_upgrade(&[]);
    let error = workspace
        .run_command("upgrade stage --binary /bin/true --config net/config/leader-0.toml", 1)
        .stderr;
    assert!(error.contains("no Hinterland binary"), "{error}");
    let marker = workspace.resolve_path("refuse-check");
    let check = format!(
        "[ -e {} ] && echo unknown format >&2 || exec {} \"$@\"",
        marker.display(),
        NEXT_BINARY.display()
    );
    workspace.write_script("broken", &format!("case \"$*\" in *--check) {check};; esac\nexit 1"));
    workspace.stage_binary("broken", "validator-0");
    fs::write(&marker, "").unwrap();
    workspace.schedule_release("");
    workspace.wait_for_error("unknown format");
    workspace.submit_as_agent("pending", &[("p", "1")], 0);

    fs::remove_file(marker).unwrap();
    wait_for_value("every node to fail", || {
        workspace.list_running_nodes().is_empty().then_some(())
    });
    workspace.run_command("restore run --dir net", 0);
    workspace.run_command(
        &format!("devnet start --dir net {}", workspace.list_node_names().join(" ")),
        0,
    );
    workspace.assert_running(Release::OWN);
    workspace.run_command("verify --genesis net/genesis.json pending", 0);
    assert_eq!(
        workspace.submit_as_agent("repeated", &[("p", "2")], 1).list_results(),
        ["conflict"]
    );

    workspace.stage_binary("hinterland-next", "validator-0");
    workspace.schedule_release("");
    workspace.assert_running(NEXT_RELEASE);
}

#[test]
fn lost_node_with_blocks_of_an_abandoned_release_returns_to_the_installed_binary() {
    let workspace = Workspace::for_upgrade(&[]);
    let names = workspace.list_node_names().join(" ");
    workspace.run_command("devnet down --dir net", 0);
    workspace.copy_directory("net/data", "backup");
    workspace.run_command(&format!("devnet start --dir net {names}"), 0);
    workspace.stage_binary("hinterland-next", "validator-0");
    workspace.schedule_release("");
    let marker = workspace.get_node("producer-2").data_directory.join("release");
    wait_for_value("a block of the release", || {
        (fs::read_to_string(&marker).ok()?.trim() == NEXT_RELEASE.to_string()).then_some(())
    });
    workspace.run_command("devnet down --dir net", 0);

    workspace.copy_directory("net/data/producer-2", "backup/producer-2");
    workspace.copy_directory("backup", "net/data");
    workspace.run_command("restore run --dir net --lost producer-2", 0);
    workspace.run_command(&format!("devnet start --dir net {names}"), 0);
    workspace.assert_running(Release::OWN);
}

#[test]
fn status_fails_while_the_new_binary_runs_a_chain_that_was_restored_to_before_its_release() {
    let workspace = Workspace::for_upgrade(&[]);
    let names = workspace.list_node_names();
    workspace.run_command("devnet down --dir net", 0);
    workspace.copy_directory("net/data", "backup");
    workspace.run_command(&format!("devnet start --dir net {}", names.join(" ")), 0);
    workspace.stage_binary("hinterland-next", "validator-0");
    workspace.schedule_release("");
    workspace.run_command(&format!("{STATUS} {NEXT_RELEASE} --wait-s 60"), 0);
    workspace.run_command("devnet down --dir net", 0);

    workspace.copy_directory("backup", "net/data");
    workspace.run_command("restore run --dir net", 0);
    let mut start = Command::new(&*NEXT_BINARY);
    start.args(["devnet", "start", "--observe-s", "0", "--dir"]).arg(workspace.resolve_path("net"));
    assert!(start.args(names).output().unwrap().status.success());
    workspace.run_command("status --genesis net/genesis.json --wait-s 60", 0);
    let error = workspace.run_command(STATUS, 1).stderr;
    assert!(error.contains("neither active nor pending"), "{error}");

    workspace.schedule_release("");
    workspace.assert_running(NEXT_RELEASE);
}
