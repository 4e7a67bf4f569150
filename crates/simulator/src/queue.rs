//! The virtual clock and the events that are scheduled on it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// Yields events by time, and in insertion order at equal times.
pub struct EventQueue<T> {
    now: Duration,
    /// `(time in nanoseconds, sequence, index into events)`. The events themselves are too large
    /// to move around a heap.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Vec<Option<T>>,
    free_indexes: Vec<usize>,
    sequence: u64,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        let events = Vec::new();
        let free_indexes = Vec::new();
        Self { now: Duration::ZERO, heap: BinaryHeap::new(), events, free_indexes, sequence: 0 }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn schedule_event(&mut self, time: Duration, event: T) {
        assert!(time >= self.now, "time {time:?} is before the current time {:?}", self.now);
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[index] = Some(event);
        self.sequence += 1;
        let time_ns = time.as_nanos().try_into().unwrap_or(u64::MAX);
        self.heap.push(Reverse((time_ns, self.sequence, index)));
    }

    /// Advances the clock to the next event, or to `deadline` if no event precedes it.
    pub fn pop_event(&mut self, deadline: Duration) -> Option<T> {
        match self.heap.peek() {
            Some(&Reverse((time_ns, _, index))) if Duration::from_nanos(time_ns) <= deadline => {
                self.heap.pop();
                self.now = Duration::from_nanos(time_ns);
                self.free_indexes.push(index);
                self.events[index].take()
            }
            _ => {
                self.now = self.now.max(deadline);
                None
            }
        }
    }
}
