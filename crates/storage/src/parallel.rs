//! Short-lived threads for a start or a snapshot. A node keeps no thread pool for them.

use std::num::NonZeroUsize;
use std::sync::mpsc;
use std::thread::{self, Scope};

/// Each thread may hold a partition of the index in memory.
const MAX_THREAD_COUNT: usize = 3;

/// Returns `compute(0)` to `compute(count - 1)` in order. Each thread works one value ahead.
pub fn map_in_parallel<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    count: usize,
    compute: &'scope (impl Fn(usize) -> T + Sync),
) -> impl Iterator<Item = T> {
    let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = core_count.min(MAX_THREAD_COUNT);
    let spawn_thread = |first_index| {
        let (sender, receiver) = mpsc::sync_channel(0);
        let mut indexes = (first_index..count).step_by(thread_count);
        scope.spawn(move || indexes.try_for_each(|index| sender.send(compute(index))).is_ok());
        receiver
    };
    let receivers: Vec<_> = (0..thread_count).map(spawn_thread).collect();
    (0..count).map(move |index| receivers[index % thread_count].recv().expect("no thread panics"))
}
