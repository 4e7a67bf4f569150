//! A host's link: one FIFO queue in each direction, and its counters.

use std::ops::Sub;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A queue drops packets beyond this much queueing delay.
const QUEUE_LIMIT: Duration = Duration::from_millis(80);
const LATE_PACKET_DELAY: Duration = Duration::from_millis(10);

/// The byte counts include the IP and TCP headers.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Counters {
    pub egress_bytes: u64,
    pub ingress_bytes: u64,
    /// The part of `egress_bytes` that went to other regions.
    pub inter_region_bytes: u64,
    pub queue_drop_count: u64,
    pub packet_count: u64,
    /// The packets that the emulator delivered over 10 ms after their time, because it lacked CPU.
    pub late_packet_count: u64,
}

impl Sub for Counters {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            egress_bytes: self.egress_bytes - earlier.egress_bytes,
            ingress_bytes: self.ingress_bytes - earlier.ingress_bytes,
            inter_region_bytes: self.inter_region_bytes - earlier.inter_region_bytes,
            queue_drop_count: self.queue_drop_count - earlier.queue_drop_count,
            packet_count: self.packet_count - earlier.packet_count,
            late_packet_count: self.late_packet_count - earlier.late_packet_count,
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Direction {
    Egress,
    Ingress,
}

struct State {
    mbit_s: u32,
    /// When the queue of each direction becomes empty.
    idle_at: [Instant; 2],
    counters: Counters,
}

/// Only one worker uses a link, so its lock is uncontended.
pub(crate) struct Link(Mutex<State>);

impl Link {
    pub fn new(mbit_s: u32) -> Self {
        let idle_at = [Instant::now(); 2];
        Self(Mutex::new(State { mbit_s, idle_at, counters: Counters::default() }))
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        update(&mut self.0.lock().expect("no thread panics"))
    }

    pub fn set_rate(&self, mbit_s: u32) {
        self.update_state(|state| state.mbit_s = mbit_s);
    }

    pub fn read_counters(&self) -> Counters {
        self.update_state(|state| state.counters)
    }

    /// Returns when a packet that arrives at `arrival` has left the queue, or `None` if it is dropped.
    pub fn enqueue_packet(
        &self,
        direction: Direction,
        arrival: Instant,
        length: u64,
    ) -> Option<Instant> {
        self.update_state(|State { mbit_s, idle_at, counters }| {
            let idle_at = &mut idle_at[direction as usize];
            if *idle_at > arrival + QUEUE_LIMIT {
                counters.queue_drop_count += 1;
                return None;
            }
            match direction {
                Direction::Egress => counters.egress_bytes += length,
                Direction::Ingress => counters.ingress_bytes += length,
            }
            let transmission_time = Duration::from_nanos(length * 8000 / u64::from(*mbit_s));
            *idle_at = arrival.max(*idle_at) + transmission_time;
            Some(*idle_at)
        })
    }

    pub fn record_inter_region_bytes(&self, length: u64) {
        self.update_state(|state| state.counters.inter_region_bytes += length);
    }

    pub fn record_delivery(&self, lateness: Duration) {
        self.update_state(|State { counters, .. }| {
            counters.packet_count += 1;
            counters.late_packet_count += u64::from(lateness > LATE_PACKET_DELAY);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_spaces_packets_at_the_link_rate_and_drops_those_beyond_its_limit() {
        let link = Link::new(10);
        let now = Instant::now();
        let departures = (0..100).map_while(|_| link.enqueue_packet(Direction::Egress, now, 1_250));
        let expected = (1..=81).map(|index| now + Duration::from_millis(index));
        assert_eq!(Vec::from_iter(departures), Vec::from_iter(expected));
        let Counters { egress_bytes, queue_drop_count, .. } = link.read_counters();
        assert_eq!((egress_bytes, queue_drop_count), (81 * 1_250, 1));
        let departure = link.enqueue_packet(Direction::Ingress, now, 1_250);
        assert_eq!(departure, Some(now + Duration::from_millis(1)));
    }
}
