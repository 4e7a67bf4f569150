//! Runs the independent stages of a large block on threads of their own.

use std::sync::mpsc;
use std::thread;

/// Below this number of confirmations, starting a thread costs more than it saves.
const MIN_PARALLEL_CONFIRMATION_COUNT: usize = 16_384;

#[derive(Clone, Copy)]
pub(crate) enum Parallelism {
    Sequential,
    Threads,
}

impl Parallelism {
    pub fn for_block(confirmation_count: usize) -> Self {
        if confirmation_count < MIN_PARALLEL_CONFIRMATION_COUNT {
            Self::Sequential
        } else {
            Self::Threads
        }
    }

    pub fn run_both<A: Send, B>(
        self,
        run_first: impl FnOnce() -> A + Send,
        run_second: impl FnOnce() -> B,
    ) -> (A, B) {
        match self {
            Self::Sequential => (run_first(), run_second()),
            Self::Threads => thread::scope(|scope| {
                let (first, second) = (scope.spawn(run_first), run_second());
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
