//! Passes the result of one task from a Rust thread to its Python caller.

use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use tokio::task::AbortHandle;

use crate::failure::{Exception, Failure};
use crate::notifier::{Notifier, Subscription, lock_mutex};
use crate::process_owned::ProcessOwned;
use crate::reply::{ProvenResult, Reply, format_json};

/// `_native.pyi` describes the fields.
#[derive(IntoPyObject)]
struct Completion(bool, String, Vec<ProvenResult>);

impl From<Result<Reply, Failure>> for Completion {
    fn from(result: Result<Reply, Failure>) -> Self {
        match result {
            Ok(Reply { json, results }) => Self(false, json, results),
            Err(failure) => Self(true, format_json(&failure), Vec::new()),
        }
    }
}

#[derive(Default)]
struct State {
    completion: Option<Completion>,
    subscription: Option<Subscription>,
    abort_handle: Option<AbortHandle>,
}

#[pyclass(frozen, module = "hinterland._native")]
pub struct Task(ProcessOwned<Arc<Mutex<State>>>);

impl Task {
    /// `start_task` returns a handle if the task can be aborted. `default_result` applies unless it sets another.
    pub fn start(
        default_result: Result<Reply, Failure>,
        start_task: impl FnOnce(ResultSender) -> Option<AbortHandle>,
    ) -> Self {
        let state = Arc::<Mutex<State>>::default();
        let abort_handle =
            start_task(ResultSender { state: state.clone(), result: Some(default_result) });
        lock_mutex(&state).abort_handle = abort_handle;
        Self(ProcessOwned::new(state))
    }
}

#[pymethods]
impl Task {
    fn add_notifier(&self, notifier: &Notifier, key: u64) {
        let (Some(state), Some(subscription)) = (self.0.get(), notifier.create_subscription(key))
        else {
            return;
        };
        let mut state = lock_mutex(state);
        match state.completion {
            Some(_) => subscription.send_key(),
            None => state.subscription = Some(subscription),
        }
    }

    fn take_completion(&self) -> Option<Completion> {
        let Some(state) = self.0.get() else {
            let message =
                "the call belongs to the parent of this forked process; repeat it, which is safe";
            return Some(Err(Failure::new(Exception::Unavailable, message)).into());
        };
        lock_mutex(state).completion.take()
    }

    fn abort(&self) {
        let abort_handle = self.0.get().and_then(|state| lock_mutex(state).abort_handle.take());
        if let Some(abort_handle) = abort_handle {
            abort_handle.abort();
        }
    }
}

/// Completes its task when it is dropped, even if the task is aborted or never starts.
pub struct ResultSender {
    state: Arc<Mutex<State>>,
    result: Option<Result<Reply, Failure>>,
}

impl ResultSender {
    pub fn send_result(mut self, result: Result<Reply, Failure>) {
        self.result = Some(result);
    }
}

impl Drop for ResultSender {
    fn drop(&mut self) {
        let completion = self.result.take().map(Completion::from);
        let mut state = lock_mutex(&self.state);
        state.completion = completion;
        if let Some(subscription) = state.subscription.take() {
            subscription.send_key();
        }
    }
}
