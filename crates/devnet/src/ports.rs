//! Loopback ports for devnets.
//!
//! A port that can be bound now may still belong to a devnet that is starting or has a stopped
//! node, so all devnets of a user record their ports in one locked registry file. The ports are
//! below the ephemeral range, where no outgoing connection can take them.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use anyhow::{Result, bail, ensure};
use hinterland_provisioning::files::acquire_lock;
use serde::{Deserialize, Serialize};

const FIRST_PORT: u16 = 10_000;
const DEFAULT_EPHEMERAL_START: u16 = 32_768;

/// The ports of one devnet. A reservation lapses when `owner_file` is deleted.
#[derive(Serialize, Deserialize)]
struct Reservation {
    owner_file: PathBuf,
    ports: BTreeSet<u16>,
}

/// Reserves `port_count` loopback addresses for as long as `owner_file` exists.
pub fn reserve_addresses(owner_file: &Path, port_count: usize) -> Result<Vec<SocketAddr>> {
    reserve_addresses_from(owner_file, None, port_count)
}

/// Like [`reserve_addresses`]. With a `first_port`, the ports are consecutive from that one.
pub(crate) fn reserve_addresses_from(
    owner_file: &Path,
    first_port: Option<u16>,
    port_count: usize,
) -> Result<Vec<SocketAddr>> {
    // `/tmp` has priority over `TMPDIR`, which can differ between concurrent callers.
    let file_name = format!("hinterland-ports-v1-{}.json", nix::unistd::getuid());
    let registry = acquire_lock(&Path::new("/tmp").join(&file_name))
        .or_else(|_| acquire_lock(&env::temp_dir().join(&file_name)))?;
    let mut reservations: Vec<Reservation> =
        serde_json::from_reader(io::BufReader::new(&registry)).unwrap_or_default();
    reservations.retain(|other| other.owner_file != owner_file && other.owner_file.exists());

    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let ports = match first_port {
        Some(first_port) => list_consecutive_ports(first_port, port_count, is_free)?,
        None => select_ports(&reservations, get_port_range(), port_count, is_free)?,
    };
    let addresses = ports.iter().map(|&port| (Ipv4Addr::LOCALHOST, port).into()).collect();
    reservations.iter_mut().for_each(|other| other.ports.retain(|port| !ports.contains(port)));
    reservations.retain(|other| !other.ports.is_empty());
    reservations.push(Reservation { owner_file: owner_file.into(), ports });

    let bytes = serde_json::to_vec(&reservations)?;
    registry.write_all_at(&bytes, 0)?;
    registry.set_len(bytes.len() as u64)?;
    Ok(addresses)
}

fn list_consecutive_ports(
    first_port: u16,
    port_count: usize,
    is_free: impl Fn(u16) -> bool,
) -> Result<BTreeSet<u16>> {
    let ports = BTreeSet::from_iter((first_port..=u16::MAX).take(port_count));
    let requirement = format!("the nodes need {port_count} consecutive ports from {first_port}");
    ensure!(ports.len() == port_count, "{requirement}, and the greatest port is {}", u16::MAX);
    if let Some(port) = ports.iter().find(|&&port| !is_free(port)) {
        bail!("{requirement}, and port {port} cannot be bound");
    }
    Ok(ports)
}

fn get_port_range() -> Range<u16> {
    let setting = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let ephemeral_start = setting.split_whitespace().next().and_then(|port| port.parse().ok());
    // If the ephemeral range leaves too few ports, an overlap with it is unavoidable.
    let ephemeral_start = ephemeral_start.filter(|&port| port >= FIRST_PORT + 5_000);
    FIRST_PORT..ephemeral_start.unwrap_or(DEFAULT_EPHEMERAL_START)
}

/// Selects unreserved ports, from a random offset that separates the devnets of different users.
/// Only when those are exhausted does it take the unused ports of the oldest reservations.
fn select_ports(
    reservations: &[Reservation],
    range: Range<u16>,
    port_count: usize,
    is_free: impl Fn(u16) -> bool,
) -> Result<BTreeSet<u16>> {
    let reserved_ports = reservations.iter().flat_map(|other| other.ports.iter().copied());
    let reserved_port_set: BTreeSet<u16> = reserved_ports.clone().collect();
    let first_port = rand::random_range(range.clone());
    let candidates = (first_port..range.end).chain(range.start..first_port);
    let candidates = candidates.filter(|port| !reserved_port_set.contains(port));
    let free_ports = candidates.chain(reserved_ports).filter(|&port| is_free(port));
    let ports: BTreeSet<u16> = free_ports.take(port_count).collect();
    let free_count = ports.len();
    ensure!(
        free_count == port_count,
        "{port_count} loopback ports are required; {free_count} in {range:?} are free"
    );
    Ok(ports)
}

#[cfg(test)]
mod tests;
