//! Queues the client's warnings for Python's `logging`, and keeps each node's latest error.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::fmt::{Debug, Write};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use hinterland_process_local::ProcessLocal;
use pyo3::prelude::*;
use tracing::field::Field;
use tracing::{Level, Metadata, Subscriber, span};

use crate::notifier::lock_mutex;

/// Python takes the warnings only during its calls, and loses the oldest beyond this count.
const MAX_WARNING_COUNT: usize = 1000;

static WARNINGS: ProcessLocal<Mutex<VecDeque<String>>> = ProcessLocal::new(Mutex::default);

thread_local! {
    /// Those of the connection whose runtime owns this thread.
    static NODE_ERRORS: OnceCell<Arc<NodeErrors>> = const { OnceCell::new() };
}

#[derive(Default)]
pub struct NodeErrors(Mutex<BTreeMap<String, (Instant, String)>>);

impl NodeErrors {
    /// Records here the errors that the current thread traces.
    pub fn attach_thread(self: &Arc<Self>) {
        NODE_ERRORS.with(|errors| _ = errors.set(self.clone()));
    }

    pub fn list_errors_since(&self, start: Instant) -> BTreeMap<String, String> {
        let errors = self.lock_errors();
        let recent = errors.iter().filter(|(_, (failed_at, _))| *failed_at >= start);
        recent.map(|(node, (_, error))| (node.clone(), error.clone())).collect()
    }

    fn lock_errors(&self) -> MutexGuard<'_, BTreeMap<String, (Instant, String)>> {
        lock_mutex(&self.0)
    }
}

#[pyfunction]
pub fn take_warnings() -> Vec<String> {
    std::mem::take(&mut *lock_mutex(WARNINGS.get())).into()
}

/// The subscriber is global only within this shared library.
pub fn install_subscriber() {
    let _ = tracing::subscriber::set_global_default(EventSubscriber);
}

/// Unlike `tracing_subscriber::Registry`, it has no lock that a forked child could inherit.
struct EventSubscriber;

impl Subscriber for EventSubscriber {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event()
            && metadata.target().starts_with("hinterland")
            && *metadata.level() <= Level::DEBUG
    }

    fn event(&self, event: &tracing::Event<'_>) {
        let mut fields = BTreeMap::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            fields.insert(field.name(), format!("{value:?}"));
        });
        if let (Some(node), Some(error), Some(errors)) =
            (fields.get("node"), fields.get("error"), NODE_ERRORS.with(|e| e.get().cloned()))
        {
            errors.lock_errors().insert(node.clone(), (Instant::now(), error.clone()));
        }
        if *event.metadata().level() <= Level::WARN {
            let mut text = fields.remove("message").unwrap_or_default();
            fields.iter().for_each(|(name, value)| _ = write!(text, "; {name}: {value}"));
            let mut warnings = lock_mutex(WARNINGS.get());
            if warnings.len() == MAX_WARNING_COUNT {
                warnings.pop_front();
            }
            warnings.push_back(text);
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
