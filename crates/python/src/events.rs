//! The queue from the Rust threads of this process to its Python thread.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Mutex, PoisonError};

use hinterland_process_local::ProcessLocal;
use pyo3::prelude::*;

use crate::reply::ProvenResult;

/// `_native.pyi` describes the kinds.
#[derive(IntoPyObject)]
pub struct Event(pub &'static str, pub u64, pub String, pub Vec<ProvenResult>);

static QUEUE: ProcessLocal<(Sender<Event>, Mutex<Receiver<Event>>)> = ProcessLocal::new(|| {
    let (sender, receiver) = channel();
    (sender, Mutex::new(receiver))
});

pub fn send_event(event: Event) {
    QUEUE.get().0.send(event).expect("the queue holds its receiver");
}

/// Waits for the next event without the GIL.
#[pyfunction]
pub fn receive_event(py: Python<'_>) -> Event {
    py.detach(|| {
        let receiver = QUEUE.get().1.lock().unwrap_or_else(PoisonError::into_inner);
        receiver.recv().expect("the queue holds a sender")
    })
}
