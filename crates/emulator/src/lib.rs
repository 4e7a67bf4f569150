//! Forwards IPv4 packets between network namespaces with delay, loss and limited link rates.
//!
//! Each host is a namespace with a TUN device, so its processes use the kernel's TCP, with CUBIC
//! and an MTU of 1,500. The calling process is one of the hosts. It needs root and `iproute2`.
//! The namespaces have no name, so the kernel removes them with their last process.

mod forwarding;
mod link;
mod namespace;
mod packet;

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Result, ensure};

use self::forwarding::{Host, Network, spawn_workers};
pub use self::link::Counters;
use self::link::Link;
use self::namespace::Namespace;
pub use self::namespace::{LOOPBACK_PREFIX, enter_private_namespace};

/// The addresses are in the loopback range, on which a node may serve its API without TLS.
const NETWORK_PREFIX: [u8; 2] = [127, 201];

#[derive(Debug, Clone, Copy)]
pub struct HostOptions {
    pub region_index: usize,
    /// The rate of each direction of the host's link.
    pub mbit_s: u32,
}

/// The conditions between any two regions.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct PathOptions {
    pub round_trip: Duration,
    pub loss_percent: f64,
}

/// Dropping this stops the forwarding and removes the devices.
pub struct Emulator {
    network: Arc<Network>,
    namespaces: Vec<Namespace>,
    workers: Vec<JoinHandle<()>>,
}

impl Emulator {
    /// Host 0 is the namespace of this process, which has called [`enter_private_namespace`].
    pub fn start(hosts: &[HostOptions], path: PathOptions) -> Result<Self> {
        let host_count = hosts.len();
        ensure!(host_count < usize::from(u16::MAX), "{host_count} hosts exceed the address range");
        let mut namespaces = Vec::new();
        let mut devices = Vec::new();
        for (index, &HostOptions { region_index, mbit_s }) in hosts.iter().enumerate() {
            let attach = if index == 0 { Namespace::attach_current } else { Namespace::create };
            let (namespace, device) = attach(Self::get_address(index))?;
            namespaces.push(namespace);
            devices.push(Host { device, region_index, link: Link::new(mbit_s) });
        }
        let network = Arc::new(Network {
            hosts: devices,
            inter_region_delay_us: AtomicU64::default(),
            loss_ppm: AtomicU64::default(),
            blocked_pairs: (0..host_count * host_count).map(|_| AtomicBool::default()).collect(),
            is_stopped: AtomicBool::default(),
        });
        let emulator = Self { workers: spawn_workers(&network), network, namespaces };
        emulator.set_path(path);
        Ok(emulator)
    }

    pub fn get_address(host_index: usize) -> Ipv4Addr {
        let ([first, second], [third, fourth]) =
            (NETWORK_PREFIX, (host_index as u16 + 1).to_be_bytes());
        Ipv4Addr::new(first, second, third, fourth)
    }

    /// Returns the file for `nsenter --net`, which is valid for as long as the emulator exists.
    pub fn get_namespace_file(&self, host_index: usize) -> PathBuf {
        self.namespaces[host_index].get_file()
    }

    pub fn set_path(&self, PathOptions { round_trip, loss_percent }: PathOptions) {
        self.network.inter_region_delay_us.store(round_trip.as_micros() as u64 / 2, Relaxed);
        self.network.loss_ppm.store((loss_percent * 1e4) as u64, Relaxed);
    }

    pub fn set_link_rate(&self, host_index: usize, mbit_s: u32) {
        self.network.hosts[host_index].link.set_rate(mbit_s);
    }

    /// Drops every packet for which `is_blocked(source_index, destination_index)` holds. It
    /// replaces the previous partition.
    pub fn set_partition(&self, is_blocked: impl Fn(usize, usize) -> bool) {
        let host_count = self.network.hosts.len();
        for (index, pair) in self.network.blocked_pairs.iter().enumerate() {
            pair.store(is_blocked(index / host_count, index % host_count), Relaxed);
        }
    }

    /// Returns each host's totals since the start.
    pub fn read_counters(&self) -> Vec<Counters> {
        self.network.hosts.iter().map(|host| host.link.read_counters()).collect()
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.network.is_stopped.store(true, Relaxed);
        self.workers.drain(..).for_each(|worker| drop(worker.join()));
    }
}
