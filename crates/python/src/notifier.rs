//! The descriptor on which a thread, a greenlet or an event loop waits for tasks.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};

use crate::process_owned::ProcessOwned;

#[derive(Default)]
struct State {
    /// Readable while `keys` is not empty.
    descriptor: Option<OwnedFd>,
    keys: Vec<u64>,
}

/// Reports the completion of one task to a [`Notifier`].
pub struct Subscription {
    state: Arc<Mutex<State>>,
    key: u64,
}

impl Subscription {
    pub fn send_key(self) {
        let mut state = lock_mutex(&self.state);
        state.keys.push(self.key);
        if let Some(descriptor) = &state.descriptor {
            let _ = rustix::io::write(descriptor, &1_u64.to_ne_bytes());
        }
    }
}

#[pyclass(frozen, module = "hinterland._native")]
pub struct Notifier(ProcessOwned<Arc<Mutex<State>>>);

#[pymethods]
impl Notifier {
    /// At the limit on open files it has no descriptor, because the task is already running.
    #[new]
    fn new() -> Self {
        let descriptor = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).ok();
        Self(ProcessOwned::new(Arc::new(State { descriptor, keys: Vec::new() }.into())))
    }

    fn get_descriptor(&self) -> Option<RawFd> {
        self.lock_state()?.descriptor.as_ref().map(AsRawFd::as_raw_fd)
    }

    fn take_keys(&self) -> Vec<u64> {
        let Some(mut state) = self.lock_state() else { return Vec::new() };
        if let Some(descriptor) = &state.descriptor {
            let _ = rustix::io::read(descriptor, &mut [0; 8]);
        }
        std::mem::take(&mut state.keys)
    }

    fn close(&self) {
        if let Some(mut state) = self.lock_state() {
            *state = State::default();
        }
    }
}

impl Notifier {
    pub fn create_subscription(&self, key: u64) -> Option<Subscription> {
        Some(Subscription { state: self.0.get()?.clone(), key })
    }

    fn lock_state(&self) -> Option<MutexGuard<'_, State>> {
        self.0.get().map(|state| lock_mutex(state))
    }
}

pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
