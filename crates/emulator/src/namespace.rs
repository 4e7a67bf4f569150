//! Network namespaces and their devices. A thread, and not its process, is in a namespace.

use std::fs::{self, File};
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::{self, Command, Stdio};
use std::thread;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::NETWORK_PREFIX;

/// The addresses of a private namespace that bypass the emulator.
pub const LOOPBACK_PREFIX: [u8; 2] = [127, 200];
const DEVICE_NAME: &str = "wan0";

/// Moves this thread to a new namespace that has only `127.0.0.1` and [`LOOPBACK_PREFIX`]. The
/// threads and processes that it starts afterwards inherit that, so a program calls this before it
/// starts any.
pub fn enter_private_namespace() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET)
        .context("cannot create a network namespace; the emulated network requires root")?;
    let [first, second] = LOOPBACK_PREFIX;
    run_ip_commands(&format!(
        "link set lo up\naddress delete 127.0.0.1/8 dev lo\naddress add 127.0.0.1/32 dev lo\n\
         address add {first}.{second}.0.1/16 dev lo\n"
    ))
}

pub(crate) struct Namespace(File);

impl Namespace {
    pub fn create(address: Ipv4Addr) -> Result<(Self, SyncDevice)> {
        let create = move || enter_private_namespace().and_then(|()| Self::attach_current(address));
        thread::spawn(create).join().expect("the thread does not panic")
    }

    /// Adds a device with `address` to the namespace of this thread.
    pub fn attach_current(address: Ipv4Addr) -> Result<(Self, SyncDevice)> {
        let builder = DeviceBuilder::new().name(DEVICE_NAME).with(|linux| {
            linux.offload(true);
        });
        let device = builder.build_sync().context("cannot create a device with /dev/net/tun")?;
        device.set_nonblocking(true)?;
        let setting = format!("/proc/sys/net/ipv4/conf/{DEVICE_NAME}/route_localnet");
        fs::write(&setting, "1").with_context(|| format!("cannot write {setting}"))?;
        let [first, second] = NETWORK_PREFIX;
        // CUBIC is the default of common Linux distributions, whatever this machine's is.
        run_ip_commands(&format!(
            "address add {address}/32 scope global dev {DEVICE_NAME}\n\
             link set {DEVICE_NAME} mtu 1500 gso_max_size 16384 txqueuelen 20000 up\n\
             route add {first}.{second}.0.0/16 dev {DEVICE_NAME} src {address} congctl cubic\n"
        ))?;
        Ok((Self(File::open("/proc/thread-self/ns/net")?), device))
    }

    pub fn get_file(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", process::id(), self.0.as_raw_fd()).into()
    }
}

fn run_ip_commands(commands: &str) -> Result<()> {
    let child = Command::new("ip").args(["-batch", "-"]).stdin(Stdio::piped()).spawn();
    let mut child = child.context("cannot run `ip`; the emulated network requires iproute2")?;
    child.stdin.take().expect("stdin is piped").write_all(commands.as_bytes())?;
    let status = child.wait()?;
    ensure!(status.success(), "`ip` ended with {status} for the commands {commands:?}");
    Ok(())
}
