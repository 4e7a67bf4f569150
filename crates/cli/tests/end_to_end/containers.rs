//! Commands as process 1, and in the network environment of a container.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::harness::{Workspace, wait_for_value};

#[test]
fn process_1_exits_on_a_termination_signal() {
    let workspace = Workspace::with_devnet("");
    workspace.submit_as_agent("out", &[("a", "1")], 0);
    let feed = workspace.create_command("feed --dir net --as utility-000 --follow");
    let mut parent = Command::new("unshare")
        .args(["--user", "--map-root-user", "--pid", "--kill-child"])
        .arg(feed.get_program())
        .args(feed.get_args())
        .current_dir(workspace.resolve_path(""))
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(parent.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.id()));
    kill(Pid::from_raw(children.unwrap().trim().parse().unwrap()), Signal::SIGTERM).unwrap();
    wait_for_value("the exit of feed", || parent.try_wait().unwrap());
    assert_eq!(parent.wait().unwrap().code(), Some(143));
}

#[test]
fn a_devnet_ignores_proxy_variables() {
    let workspace = Workspace::with_devnet("");
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_url = format!("http://{}", proxy.local_addr().unwrap());
    for arguments in ["account --dir net --as utility-000", "devnet status --dir net"] {
        let mut command = workspace.create_command(arguments);
        for name in ["HTTPS_PROXY", "HTTP_PROXY", "ALL_PROXY"] {
            command.env(name, &proxy_url).env(name.to_lowercase(), &proxy_url);
        }
        let output = command.env("NO_PROXY", "").env("no_proxy", "").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    proxy.set_nonblocking(true).unwrap();
    assert!(proxy.accept().is_err());
}
