//! Runs the independent stages of a large block on threads of their own.

use std::sync::mpsc;
use std::thread;

/// Threads nearly halve the wall time of a block, for 3 to 5% more of a node's CPU time. They are used
/// from the size at which one thread takes about 50 ms. See `journal/ledger/trade-path.md`.
const MIN_PARALLEL_CONFIRMATION_COUNT: usize = 1 << 17;

#[derive(Clone, Copy)]
pub(crate) enum Parallelism {
    Sequential,
    Threads,
}

impl Parallelism {
    pub fn for_block(confirmation_count: usize) -> Self {
        let is_parallel = confirmation_count >= MIN_PARALLEL_CONFIRMATION_COUNT
            && thread::available_parallelism().is_ok_and(|core_count| core_count.get() > 1);
        if is_parallel { Self::Threads } else { Self::Sequential }
    }

    pub fn run_both<A: Send, B>(
        self,
        run_first: impl FnOnce() -> A + Send,
        run_second: impl FnOnce() -> B,
    ) -> (A, B) {
        match self {
            Self::Sequential => (run_first(), run_second()),
            Self::Threads => thread::scope(|scope| {
                let first = scope.spawn(run_first);
                let second = run_second();
                (first.join().expect("no stage panics"), second)
            }),
        }
    }

    /// Calls `consume` with each of `items` until it fails. The items may be computed ahead of it.
    pub fn run_pipeline<T: Send, E>(
        self,
        mut items: impl Iterator<Item = T> + Send,
        consume: impl FnMut(T) -> Result<(), E>,
    ) -> Result<(), E> {
        match self {
            Self::Sequential => items.try_for_each(consume),
            Self::Threads => {
                let (sender, receiver) = mpsc::channel();
                let produce = move || items.try_for_each(|item| sender.send(item).ok());
                self.run_both(produce, || receiver.into_iter().try_for_each(consume)).1
            }
        }
    }
}
