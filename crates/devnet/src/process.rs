//! Node processes.
//!
//! A node inherits its locked pid file as standard input, so the lock lasts exactly as long as the
//! process has open files. A zombie therefore counts as stopped, a paused node as running, and the
//! pid of a node that has exited, which the kernel may have reused, is never signalled.

use std::ffi::OsString;
use std::fs::{self, OpenOptions, TryLockError};
use std::io::Read;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, anyhow};
use hinterland_provisioning::files::{acquire_lock, open_lock_file};
use hinterland_provisioning::layout::Layout;
use hinterland_types::NodeId;
use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// How long a node may take to exit after SIGTERM or SIGKILL.
pub(crate) const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a new process may take to accept peers or to exit.
const LISTEN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a started node has to keep running. A validator first writes 500 ms after it responds.
pub const STARTUP_OBSERVATION_TIME: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const QUOTED_LOG_LINE_COUNT: usize = 3;

/// Raises the soft limit on open files to the hard limit. A leader or a producer has a connection
/// to every node.
pub fn raise_open_file_limit() -> nix::Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)
}

/// Makes the process of `command` allocate small pages. Huge ones save a node under load a tenth of its CPU
/// time, but raise an idle one from 3 to 13 MiB, which matters if many share a machine.
pub fn disable_huge_pages(command: &mut Command) {
    command.env("MIMALLOC_ALLOW_THP", "0");
}

/// Starts a stopped node in its own process group, with `option` for `run`, and returns its pid.
/// The caller holds the directory's lock.
pub(crate) fn spawn_node(
    layout: &Layout,
    mut command: Command,
    node: NodeId,
    option: Option<OsString>,
) -> Result<u32> {
    let pid_file = acquire_lock(&layout.get_pid_file(node))?;
    pid_file.set_len(0)?;
    let log_file = OpenOptions::new().create(true).append(true).open(layout.get_log_file(node))?;
    let child = command
        .args(["run", "--config"])
        .arg(layout.get_config_file(node))
        .args(option)
        .stdin(pid_file.try_clone()?)
        .stdout(log_file.try_clone()?)
        .stderr(log_file)
        .process_group(0)
        .spawn()
        .with_context(|| format!("cannot run {} for {node}", command.get_program().display()))?;
    pid_file.write_all_at(format!("{}\n", child.id()).as_bytes(), 0)?;
    Ok(child.id())
}

pub(crate) fn is_running(layout: &Layout, node: NodeId) -> Result<bool> {
    match open_lock_file(&layout.get_pid_file(node))?.try_lock_shared() {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Returns false if the node is not running. The caller holds the directory's lock.
pub(crate) fn send_signal(layout: &Layout, node: NodeId, signal: Signal) -> Result<bool> {
    if !is_running(layout, node)? {
        return Ok(false);
    }
    let pid_file = layout.get_pid_file(node);
    let pid = fs::read_to_string(&pid_file)?.trim().parse().ok().filter(|&pid| pid > 0);
    let pid = pid.with_context(|| format!("{} holds no pid", pid_file.display()))?;
    match kill(Pid::from_raw(pid), signal) {
        Ok(()) => Ok(true),
        Err(Errno::ESRCH) => Ok(false),
        Err(error) => Err(error).with_context(|| format!("cannot send {signal} to {node}")),
    }
}

/// Waits for `nodes` to exit, and returns those that still run after `timeout`.
pub(crate) fn wait_for_exit(
    layout: &Layout,
    nodes: &[NodeId],
    timeout: Duration,
) -> Result<Vec<NodeId>> {
    let deadline = Instant::now() + timeout;
    let mut running_nodes = Vec::new();
    for &node in nodes {
        while is_running(layout, node)? {
            if Instant::now() >= deadline {
                running_nodes.push(node);
                break;
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(running_nodes)
}

/// Stops `nodes`, paused or not, and waits until all have exited. The caller holds the
/// directory's lock.
pub(crate) fn stop_nodes(layout: &Layout, mut nodes: Vec<NodeId>) -> Result<()> {
    let mut first_error = None;
    for signals in [&[Signal::SIGTERM, Signal::SIGCONT][..], &[Signal::SIGKILL]] {
        for &signal in signals {
            for &node in &nodes {
                first_error = first_error.or(send_signal(layout, node, signal).err());
            }
        }
        nodes = wait_for_exit(layout, &nodes, EXIT_TIMEOUT)?;
    }
    if nodes.is_empty() {
        return Ok(());
    }
    let error = first_error.unwrap_or_else(|| anyhow!("SIGKILL had no effect"));
    Err(error).with_context(|| format!("these nodes are still running: {nodes:?}"))
}

/// Waits until the node closes a connection. It listens from its start, and serves its API early,
/// but accepts peers only once it has restored its data directory.
pub(crate) fn wait_for_response(peer_address: &SocketAddr, timeout: Duration) -> io::Result<()> {
    let mut stream = TcpStream::connect_timeout(peer_address, timeout)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.shutdown(Shutdown::Write)?;
    stream.read(&mut [0]).map(drop)
}

/// Waits briefly until each new process responds on its peer address, and fails if one has exited.
pub(crate) fn check_startup(layout: &Layout, nodes: &[(NodeId, SocketAddr)]) -> Result<()> {
    wait_for_responses(layout, nodes)?;
    nodes.iter().try_for_each(|&(node, _)| check_running(layout, node))
}

/// Fails if one of `nodes` exits within `duration`.
pub(crate) fn observe_nodes(layout: &Layout, nodes: &[NodeId], duration: Duration) -> Result<()> {
    wait_for_exit(layout, nodes, duration)?;
    nodes.iter().try_for_each(|&node| check_running(layout, node))
}

/// Waits for up to `LISTEN_TIMEOUT` until each node has responded on its peer address or exited.
pub(crate) fn wait_for_responses(layout: &Layout, nodes: &[(NodeId, SocketAddr)]) -> Result<()> {
    find_unresponsive_node(layout, nodes, LISTEN_TIMEOUT).map(drop)
}

/// Returns the first of `nodes` that neither responds on its peer address nor exits within `timeout`.
pub(crate) fn find_unresponsive_node(
    layout: &Layout,
    nodes: &[(NodeId, SocketAddr)],
    timeout: Duration,
) -> Result<Option<NodeId>> {
    let deadline = Instant::now() + timeout;
    for &(node, peer_address) in nodes {
        while is_running(layout, node)? {
            let Some(remaining) = deadline.checked_duration_since(Instant::now()) else {
                return Ok(Some(node));
            };
            if wait_for_response(&peer_address, remaining).is_ok() {
                break;
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(None)
}

/// Fails with the end of the node's log if the node has exited.
pub(crate) fn check_running(layout: &Layout, node: NodeId) -> Result<()> {
    if is_running(layout, node)? {
        return Ok(());
    }
    let log_file = layout.get_log_file(node);
    let log = fs::read_to_string(&log_file).unwrap_or_else(|error: io::Error| error.to_string());
    let mut lines: Vec<&str> = log.lines().rev().take(QUOTED_LOG_LINE_COUNT).collect();
    lines.reverse();
    Err(anyhow!("{node} exited; {} ends with:\n{}", log_file.display(), lines.join("\n")))
}
