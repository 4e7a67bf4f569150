//! A static that a forked process does not share with its parent.
//!
//! `fork` copies the memory but only the calling thread. In the child, an inherited mutex can stay locked, and
//! inherited state can wait for a thread that does not exist. Python programs fork with a running client.

use std::sync::OnceLock;

pub struct ProcessLocal<T> {
    create_value: fn() -> T,
    first: OnceLock<Box<Entry<T>>>,
}

/// The value of one process. `next` is that of its descendant.
struct Entry<T> {
    process_id: u32,
    value: T,
    next: OnceLock<Box<Entry<T>>>,
}

impl<T> ProcessLocal<T> {
    pub const fn new(create_value: fn() -> T) -> Self {
        Self { create_value, first: OnceLock::new() }
    }

    /// Returns the value of this process, which its first call creates.
    pub fn get(&self) -> &T {
        self.get_for_process(std::process::id())
    }

    fn get_for_process(&self, process_id: u32) -> &T {
        let create_entry =
            || Box::new(Entry { process_id, value: (self.create_value)(), next: OnceLock::new() });
        let mut entry = self.first.get_or_init(create_entry);
        // An ancestor that has exited may have had the same id.
        while entry.process_id != process_id || entry.next.get().is_some() {
            entry = entry.next.get_or_init(create_entry);
        }
        &entry.value
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    #[test]
    fn each_descendant_gets_a_new_value_even_with_the_id_of_an_ancestor() {
        let counter = ProcessLocal::new(AtomicU32::default);
        let increment = |id| counter.get_for_process(id).fetch_add(1, Ordering::Relaxed);
        assert_eq!([1, 1, 2, 2, 1, 1].map(increment), [0, 1, 0, 1, 0, 1]);
    }
}
