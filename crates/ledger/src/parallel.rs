//! Runs the independent parts of a large block on a pool of threads. No result depends on it.

use std::sync::{LazyLock, mpsc};
use std::thread;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// From this `confirmation_count` one thread takes over 10 ms. See `journal/ledger/parallel-execution.md`.
pub(crate) const MIN_PARALLEL_SIZE: usize = 1 << 14;
/// The rules run on one thread and take a quarter of the time, so more threads gain little.
const MAX_THREAD_COUNT: usize = 4;

/// `None` on one core, and if no thread can be started.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let thread_count = thread::available_parallelism().ok()?.get().min(MAX_THREAD_COUNT);
    let builder = ThreadPoolBuilder::new().thread_name(|_| "executor-pool".into());
    (thread_count > 1).then(|| builder.num_threads(thread_count).build().ok())?
});

#[derive(Clone, Copy)]
pub(crate) enum Parallelism {
    Sequential,
    Threads,
}

impl Parallelism {
    /// Both arguments have the same unit. For a block, that is the time of one confirmation, about 1 µs.
    pub fn for_work(work: usize, min_parallel_size: usize) -> Self {
        if work >= min_parallel_size { Self::Threads } else { Self::Sequential }
    }

    fn find_pool(self) -> Option<&'static ThreadPool> {
        matches!(self, Self::Threads).then(|| POOL.as_ref())?
    }

    pub fn count_threads(self) -> usize {
        self.find_pool().map_or(1, ThreadPool::current_num_threads)
    }

    pub fn run_both<A: Send, B: Send>(
        self,
        run_first: impl FnOnce() -> A + Send,
        run_second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match self.find_pool() {
            None => (run_first(), run_second()),
            Some(pool) => pool.join(run_first, run_second),
        }
    }

    /// Returns the result of `map_chunk` for each `chunk_length` of `items`, in order.
    pub fn map_chunks<T: Sync, R: Send>(
        self,
        items: &[T],
        chunk_length: usize,
        map_chunk: impl Fn(&[T]) -> R + Sync,
    ) -> Vec<R> {
        match self.find_pool() {
            None => items.chunks(chunk_length).map(map_chunk).collect(),
            // The cost of a chunk varies widely, so any of them can be stolen.
            Some(pool) => pool.install(|| {
                items.par_chunks(chunk_length).with_max_len(1).map(&map_chunk).collect()
            }),
        }
    }

    /// Calls `consume` with each of `items`, which may be computed ahead of it. The caller is no thread of
    /// the pool.
    pub fn run_pipeline<T: Send>(
        self,
        mut items: impl Iterator<Item = T> + Send,
        consume: impl FnMut(T),
    ) {
        let Some(pool) = self.find_pool() else { return items.for_each(consume) };
        let (sender, receiver) = mpsc::channel();
        pool.in_place_scope(|scope| {
            scope.spawn(move |_| drop(items.try_for_each(|item| sender.send(item))));
            receiver.into_iter().for_each(consume);
        })
    }
}
