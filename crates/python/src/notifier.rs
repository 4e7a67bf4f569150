//! The descriptor on which a thread, a greenlet or an event loop waits for tasks.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hinterland_process_local::ProcessLocal;
use nix::sys::resource::{Resource, getrlimit};
use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};

use crate::process_owned::ProcessOwned;

/// Waits use at most this fraction of the limit on open files, so that they cannot starve the clients.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 16;

static DESCRIPTOR_COUNT: ProcessLocal<AtomicU64> = ProcessLocal::new(AtomicU64::default);

struct Descriptor(OwnedFd);

impl Descriptor {
    fn try_create() -> Option<Self> {
        let (limit, _) = getrlimit(Resource::RLIMIT_NOFILE).ok()?;
        let count = DESCRIPTOR_COUNT.get();
        if count.load(Ordering::Relaxed) >= limit / DESCRIPTOR_LIMIT_DIVISOR {
            return None;
        }
        let descriptor = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).ok()?;
        count.fetch_add(1, Ordering::Relaxed);
        Some(Self(descriptor))
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        DESCRIPTOR_COUNT.get().fetch_sub(1, Ordering::Relaxed);
    }
}

#[derive(Default)]
struct State {
    /// Readable while `keys` is not empty.
    descriptor: Option<Descriptor>,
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
        if let Some(Descriptor(descriptor)) = &state.descriptor {
            let _ = rustix::io::write(descriptor, &1_u64.to_ne_bytes());
        }
    }
}

#[pyclass(frozen, module = "hinterland._native")]
pub struct Notifier(ProcessOwned<Arc<Mutex<State>>>);

#[pymethods]
impl Notifier {
    /// Without a descriptor its caller polls. It never fails, because the task is already running.
    #[new]
    fn new() -> Self {
        let descriptor = Descriptor::try_create();
        Self(ProcessOwned::new(Arc::new(State { descriptor, keys: Vec::new() }.into())))
    }

    fn get_descriptor(&self) -> Option<RawFd> {
        self.lock_state()?.descriptor.as_ref().map(|descriptor| descriptor.0.as_raw_fd())
    }

    fn take_keys(&self) -> Vec<u64> {
        let Some(mut state) = self.lock_state() else { return Vec::new() };
        if let Some(Descriptor(descriptor)) = &state.descriptor {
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
