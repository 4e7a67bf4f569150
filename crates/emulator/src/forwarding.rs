//! The threads that move each packet through its sender's queue, its path and its receiver's queue.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle, available_parallelism};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::setpriority_process;
use rustix::thread::gettid;
use tun_rs::SyncDevice;

use crate::link::{Direction, Link};
use crate::packet::{MAX_PACKET_LENGTH, compute_wire_length, parse_destination, split_segments};

/// A worker's polling costs an eighth of a core, which the hosts' processes then lack.
const CORES_PER_WORKER: usize = 4;
const MAX_WORKER_COUNT: usize = 16;
/// The workers share the CPU with the hosts' processes, and must not wait for them.
const WORKER_NICENESS: i32 = -15;
const POLL_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 400_000 };
/// The one-way delay within a region. It exceeds `POLL_TIMEOUT`, so no worker needs a wakeup.
const LOCAL_DELAY: Duration = Duration::from_millis(1);
const MAX_READS_PER_POLL: usize = 256;

pub struct Host {
    pub device: SyncDevice,
    pub region_index: usize,
    pub link: Link,
}

pub struct Network {
    pub hosts: Vec<Host>,
    pub inter_region_delay_us: AtomicU64,
    pub loss_ppm: AtomicU64,
    /// A matrix with one row per source and one column per destination.
    pub blocked_pairs: Vec<AtomicBool>,
    pub is_stopped: AtomicBool,
}

struct Packet {
    bytes: Vec<u8>,
    destination_index: usize,
    due_at: Instant,
    has_passed_ingress: bool,
}

impl Network {
    /// Returns the packets that reach the destination's link. Within a region, where nothing is
    /// lost, a TSO packet is forwarded whole to save CPU time.
    fn route_packet(&self, source_index: usize, bytes: &[u8]) -> Option<Vec<Packet>> {
        let destination_index = parse_destination(bytes)?;
        let source = &self.hosts[source_index];
        let destination = self.hosts.get(destination_index)?;
        let length = compute_wire_length(bytes);
        let sent_at = source.link.enqueue_packet(Direction::Egress, Instant::now(), length)?;
        if self.blocked_pairs[source_index * self.hosts.len() + destination_index].load(Relaxed) {
            return None;
        }
        let (segments, delay) = if source.region_index == destination.region_index {
            (vec![bytes.to_vec()], LOCAL_DELAY)
        } else {
            source.link.record_inter_region_bytes(length);
            let mut segments = split_segments(bytes);
            segments.retain(|_| rand::random_range(0..1_000_000) >= self.loss_ppm.load(Relaxed));
            let delay = Duration::from_micros(self.inter_region_delay_us.load(Relaxed));
            (segments, delay.max(LOCAL_DELAY))
        };
        let due_at = sent_at + delay;
        let create_packet =
            |bytes| Packet { bytes, destination_index, due_at, has_passed_ingress: false };
        Some(segments.into_iter().map(create_packet).collect())
    }

    /// Takes a packet that is due. Returns it if it now waits in the destination's queue.
    fn advance_packet(&self, packet: Packet) -> Option<Packet> {
        let Host { device, link, .. } = &self.hosts[packet.destination_index];
        if packet.has_passed_ingress {
            link.record_delivery(packet.due_at.elapsed());
            // A failed write is a lost packet.
            device.send(&packet.bytes).ok();
            return None;
        }
        let length = compute_wire_length(&packet.bytes);
        let due_at = link.enqueue_packet(Direction::Ingress, packet.due_at, length)?;
        Some(Packet { due_at, has_passed_ingress: true, ..packet })
    }
}

pub fn spawn_workers(network: &Arc<Network>) -> Vec<JoinHandle<()>> {
    let core_count = available_parallelism().map_or(1, usize::from);
    let worker_count =
        core_count.div_ceil(CORES_PER_WORKER).min(MAX_WORKER_COUNT).min(network.hosts.len());
    let (outboxes, inboxes): (Vec<_>, Vec<_>) = (0..worker_count).map(|_| channel()).unzip();
    let spawn_worker = |(worker_index, inbox)| {
        let network = network.clone();
        let outboxes = outboxes.clone();
        thread::spawn(move || run_worker(&network, worker_index, &inbox, &outboxes))
    };
    inboxes.into_iter().enumerate().map(spawn_worker).collect()
}

/// Serves both directions of every host whose index is `worker_index` modulo the worker count.
fn run_worker(
    network: &Network,
    worker_index: usize,
    inbox: &Receiver<Packet>,
    outboxes: &[Sender<Packet>],
) {
    // Without the priority more packets are late, which the counters show.
    setpriority_process(Some(gettid()), WORKER_NICENESS).ok();
    let host_indexes = Vec::from_iter((worker_index..network.hosts.len()).step_by(outboxes.len()));
    let create_entry = |&index: &usize| PollFd::new(&network.hosts[index].device, PollFlags::IN);
    let mut poll_entries: Vec<PollFd> = host_indexes.iter().map(create_entry).collect();
    let mut schedule = BTreeMap::new();
    let mut sequence_numbers = 0_u64..;
    let mut buffer = vec![0; MAX_PACKET_LENGTH];
    while !network.is_stopped.load(Relaxed) {
        poll(&mut poll_entries, Some(&POLL_TIMEOUT)).ok();
        let entries = poll_entries.iter().zip(&host_indexes);
        for (_, &host_index) in entries.filter(|(entry, _)| !entry.revents().is_empty()) {
            for _ in 0..MAX_READS_PER_POLL {
                let Ok(length) = network.hosts[host_index].device.recv(&mut buffer) else { break };
                for packet in
                    network.route_packet(host_index, &buffer[..length]).unwrap_or_default()
                {
                    // The receiver has ended only if the emulator is stopped.
                    outboxes[packet.destination_index % outboxes.len()].send(packet).ok();
                }
            }
        }
        let mut create_entry = |packet: Packet| ((packet.due_at, sequence_numbers.next()), packet);
        schedule.extend(inbox.try_iter().map(&mut create_entry));
        let now = Instant::now();
        while let Some(entry) = schedule.first_entry().filter(|entry| entry.key().0 <= now) {
            let packet = network.advance_packet(entry.remove());
            schedule.extend(packet.map(&mut create_entry));
        }
    }
}
