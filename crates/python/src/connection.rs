//! The threads and the tasks of one Python client in one process.

use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::maybe_done;
use hinterland_client::{OpenItemWatcher, flush_trust_files};
use hinterland_types::{Intent, Trade};
use nix::sys::signal::SigSet;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::failure::{Exception, Failure};
use crate::notifier::lock_mutex;
use crate::process_owned::ProcessOwned;
use crate::reads::{find_earlier_results, run_read};
use crate::reply::{Reply, format_json};
use crate::session::Session;
use crate::submission::Submission;
use crate::task::Task;
use crate::trades::{PythonTrade, create_value_error};

/// One thread follows the feed while the other verifies a long response.
const WORKER_THREAD_COUNT: usize = 2;
/// A worker only has to finish its current verification.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// The caller must not use it in a forked child, which lacks its threads.
#[pyclass(frozen, module = "hinterland._native")]
pub struct Connection {
    handle: Handle,
    runtime: Mutex<Option<Runtime>>,
    session: Arc<Session>,
    /// Makes the calls queue their trades in their order, so that none undoes a later correction.
    queue_lock: Arc<tokio::sync::Mutex<()>>,
    process_id: u32,
}

#[pymethods]
impl Connection {
    #[new]
    fn new(config: &str, trust_file: Option<PathBuf>) -> PyResult<Self> {
        let config = serde_json::from_str(config).map_err(create_value_error)?;
        let session = Arc::new(Session::new(config, trust_file));
        let node_errors = session.node_errors.clone();
        let runtime = Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            .thread_name("hinterland")
            .on_thread_start(move || {
                block_signals();
                node_errors.attach_thread();
            })
            .enable_all()
            .build()?;
        let (handle, process_id) = (runtime.handle().clone(), std::process::id());
        Ok(Self {
            handle,
            runtime: Some(runtime).into(),
            session,
            queue_lock: Arc::default(),
            process_id,
        })
    }

    fn get_verified_height(&self) -> u64 {
        self.session.find_reader().map_or(0, |reader| reader.get_verified_height().0)
    }

    fn list_epoch_proofs(&self, known_epoch: u64) -> Vec<String> {
        let chain = self.session.find_reader().map(|reader| reader.chain());
        let chain = chain.filter(|chain| u64::from(chain.epoch().0) > known_epoch);
        let proofs = chain.map(|chain| chain.list_epoch_proofs(chain.epoch()));
        proofs.iter().flatten().map(format_json).collect()
    }

    fn start_read(&self, request: String) -> Task {
        let session = self.session.clone();
        self.spawn_task(async move {
            let request = serde_json::from_str(&request).map_err(Failure::from_invalid_value)?;
            run_read(&session, request).await
        })
    }

    fn start_lookup(&self, trades: Vec<PythonTrade>) -> Task {
        let (session, trades) = (self.session.clone(), unwrap_trades(trades));
        self.spawn_task(async move { find_earlier_results(&session, &trades).await })
    }

    fn start_submission(
        &self,
        submission: &Submission,
        trades: Vec<PythonTrade>,
        intent: &str,
        timeout_ms: u64,
    ) -> PyResult<Task> {
        let intent: Intent = serde_json::from_value(intent.into()).map_err(create_value_error)?;
        let (session, submission) = (self.session.clone(), submission.clone());
        let trades = unwrap_trades(trades);
        let called_at = Instant::now();
        // Tasks start in any order. The lock is fair, and the first poll enters its queue.
        let mut queue_guard = Box::pin(maybe_done(self.queue_lock.clone().lock_owned()));
        queue_guard.as_mut().now_or_never();
        Ok(self.spawn_task(async move {
            session.connect_client().await?;
            queue_guard.as_mut().await;
            submission.queue_trades(&session, trades, intent, called_at).await?;
            drop(queue_guard);
            submission.wait_for_outcomes(&session, false, Duration::from_millis(timeout_ms)).await
        }))
    }

    fn start_wait(&self, submission: &Submission, until_resolved: bool, timeout_ms: u64) -> Task {
        let (session, submission) = (self.session.clone(), submission.clone());
        let timeout = Duration::from_millis(timeout_ms);
        self.spawn_task(async move {
            submission.wait_for_outcomes(&session, until_resolved, timeout).await
        })
    }

    fn start_poll(&self, watcher: &Watcher, participant: String) -> Task {
        let (session, watcher) = (self.session.clone(), watcher.0.get().cloned());
        self.spawn_task(async move {
            let message = "the watcher belongs to the parent of this forked process";
            let watcher = watcher.ok_or_else(|| Failure::new(Exception::Unavailable, message))?;
            let participant = participant.parse().map_err(Failure::from_invalid_value)?;
            crate::feed::wait_for_changes(&session, &watcher, participant).await
        })
    }

    /// Ends all tasks, closes the sockets and writes the trust file.
    fn start_close(&self, py: Python<'_>) -> Task {
        let runtime = self.take_runtime();
        Task::start(Ok(Reply::new(())), |sender| {
            let close_runtime = move || {
                block_signals();
                if let Some(runtime) = runtime {
                    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
                }
                flush_trust_files();
                drop(sender);
            };
            py.detach(|| {
                // A failed `spawn` drops `close_runtime`, which shuts the runtime down on this thread.
                if std::thread::Builder::new().spawn(close_runtime).is_err() {
                    flush_trust_files();
                }
            });
            None
        })
    }
}

impl Connection {
    fn take_runtime(&self) -> Option<Runtime> {
        lock_mutex(&self.runtime).take()
    }

    fn spawn_task(
        &self,
        task: impl Future<Output = Result<Reply, Failure>> + Send + 'static,
    ) -> Task {
        let (node_errors, started_at) = (self.session.node_errors.clone(), Instant::now());
        let message = "the client was closed. Its trades may still execute, and submitting them again is safe";
        Task::start(Err(Failure::new(Exception::Unavailable, message)), |sender| {
            let handle = self.handle.spawn(async move {
                let result = AssertUnwindSafe(task).catch_unwind().await;
                let mut result = result.unwrap_or_else(|_| {
                    Err(Failure::new(Exception::Hinterland, "the Rust client has panicked"))
                });
                if let Err(failure) = &mut result {
                    let latest_errors = std::mem::take(&mut failure.node_errors);
                    failure.node_errors = node_errors.list_errors_since(started_at);
                    failure.node_errors.extend(latest_errors);
                }
                sender.send_result(result);
            });
            Some(handle.abort_handle())
        })
    }
}

impl Drop for Connection {
    /// In a forked child, a shutdown would wait for absent threads, and remove the parent's sockets
    /// from the epoll instance that both share.
    fn drop(&mut self) {
        let runtime = self.runtime.get_mut().unwrap_or_else(PoisonError::into_inner).take();
        if std::process::id() != self.process_id {
            std::mem::forget((runtime, self.handle.clone(), self.session.clone()));
        } else if let Some(runtime) = runtime {
            runtime.shutdown_background();
        }
    }
}

/// Leaves the process's signals to the application's threads. Threads that this one starts inherit the mask.
fn block_signals() {
    let _ = SigSet::all().thread_block();
}

fn unwrap_trades(trades: Vec<PythonTrade>) -> Vec<Trade> {
    trades.into_iter().map(|trade| trade.0).collect()
}

/// The open items that `Connection::start_poll` has reported.
#[pyclass(frozen, module = "hinterland._native")]
pub struct Watcher(ProcessOwned<Arc<tokio::sync::Mutex<Option<OpenItemWatcher>>>>);

#[pymethods]
impl Watcher {
    #[new]
    fn new() -> Self {
        Self(ProcessOwned::new(Arc::default()))
    }
}
