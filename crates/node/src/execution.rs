//! The executor thread runs the protocol's tasks in order, and passes the concurrent ones to workers.
//! The verifier thread prepares their batches.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use hinterland_api::Api;
use hinterland_api_types::BlockTiming;
use hinterland_consensus::{
    Event, ExecutionReport, Executor, Fault, ImportOutput, ImportTask, Task, TaskOutput,
};
use hinterland_dissemination::VerificationTask;
use hinterland_storage::{StorageError, lower_thread_priority};

use crate::NodeError;
use crate::checkpoints::DiskSnapshotStore;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::storage::{Write, WriteQueue};
use crate::subsystems::spawn_thread;

/// Tells a thread that the node is stopping. It is set by dropping the sender.
pub(crate) struct StopSignal(Receiver<Infallible>);

impl StopSignal {
    pub fn new() -> (mpsc::Sender<Infallible>, Self) {
        let (sender, receiver) = mpsc::channel();
        (sender, Self(receiver))
    }

    /// Waits for at most `timeout`, and returns whether the signal is set.
    pub fn wait_timeout(&self, timeout: Duration) -> bool {
        self.0.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected)
    }
}

#[expect(clippy::large_enum_variant, reason = "few jobs are queued")]
pub(crate) enum Job {
    /// With the timing of the block if the task finalizes one of this producer.
    Execute(Task, Option<BlockTiming>),
    Import(ImportTask),
}

/// What the executor thread shares with its workers.
pub(crate) struct Execution {
    pub executor: Mutex<Executor>,
    pub api: Api,
    pub fault: Option<Fault>,
    pub inbox: Inbox,
    pub writes: WriteQueue,
    pub metrics: Arc<Metrics>,
}

/// A thread that runs one concurrent task at a time. The protocol bounds their number.
struct Worker {
    tasks: mpsc::Sender<(Executor, Task)>,
    is_busy: Arc<AtomicBool>,
    /// A thread cannot regain its priority, so it runs only background tasks or none.
    is_background: bool,
}

impl Execution {
    /// Runs until `jobs` closes, `stop` is set or an import fails.
    pub fn run_jobs(
        &self,
        jobs: Receiver<Job>,
        mut snapshots: DiskSnapshotStore,
        stop: StopSignal,
    ) {
        thread::scope(|scope| {
            let mut workers = Vec::new();
            let mut jobs = jobs.into_iter().take_while(|_| !stop.wait_timeout(Duration::ZERO));
            let result = jobs.try_for_each(|job| {
                self.metrics.executor_queue_length.dec();
                match job {
                    Job::Execute(task, _) if task.is_concurrent() => {
                        self.start_concurrent_task(scope, &mut workers, task)?
                    }
                    Job::Execute(task, timing) => self.run_ordered_task(task, timing),
                    Job::Import(task) => self.run_import(task, &mut snapshots)?,
                }
                Ok::<_, NodeError>(())
            });
            result.unwrap_or_else(|error| self.inbox.push_failure(error));
        });
    }

    /// Verifies batches and prefetches their index entries, with the processor time that the other
    /// threads leave.
    pub fn run_verifications(&self, tasks: Receiver<VerificationTask>) {
        lower_thread_priority();
        let directory = self.lock_executor().get_view().directory().clone();
        directory.participants().iter().for_each(|entry| entry.public_key.prepare_verification());
        drop(directory);
        for task in tasks {
            let report = task.run();
            let batches = task.list_valid_batches(&report);
            self.inbox.push_event(Event::BatchesVerified(report));
            let view = self.lock_executor().get_view();
            batches.into_iter().for_each(|batch| view.prefetch_entries(batch));
        }
    }

    fn lock_executor(&self) -> MutexGuard<'_, Executor> {
        self.executor.lock().expect("a panic aborts the process")
    }

    fn run_ordered_task(&self, task: Task, timing: Option<BlockTiming>) {
        let started_at = Instant::now();
        let output = self.lock_executor().run_task(task);
        match output {
            Some(TaskOutput::Report(report)) => {
                self.record_duration(&report, started_at);
                self.deliver_report(report);
            }
            Some(TaskOutput::Finalized(publication)) => {
                self.writes.push_write(Write::Publication(publication, timing));
            }
            None => {}
        }
    }

    /// Takes the first idle worker, so that one thread and its heap run nearly every block.
    fn start_concurrent_task<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        workers: &mut Vec<Worker>,
        task: Task,
    ) -> Result<(), NodeError> {
        let is_background = task.is_background();
        let is_acquired = |worker: &Worker| {
            worker.is_background == is_background && !worker.is_busy.swap(true, Ordering::Relaxed)
        };
        let index = workers.iter().position(is_acquired).unwrap_or(workers.len());
        if index == workers.len() {
            let (tasks, receiver) = mpsc::channel();
            let is_busy = Arc::new(AtomicBool::new(true));
            workers.push(Worker { tasks, is_busy: is_busy.clone(), is_background });
            spawn_thread(scope, "executor-worker", move || {
                if is_background {
                    lower_thread_priority();
                }
                self.run_worker(receiver, &is_busy)
            })?;
        }
        let fork = self.lock_executor().fork();
        workers[index].tasks.send((fork, task)).expect("a worker outlives its sender");
        Ok(())
    }

    fn run_worker(&self, tasks: Receiver<(Executor, Task)>, is_busy: &AtomicBool) {
        for (mut fork, task) in &tasks {
            let started_at = Instant::now();
            let Some(TaskOutput::Report(report)) = fork.run_task(task) else {
                unreachable!("a concurrent task has a report")
            };
            // A busy worker gets no task, so only the node's shutdown ends the wait early.
            let delay = self.fault.map_or(Duration::ZERO, |f| f.get_execution_delay(&report));
            let remaining = delay.saturating_sub(started_at.elapsed());
            if matches!(tasks.recv_timeout(remaining), Err(RecvTimeoutError::Disconnected)) {
                return;
            }
            self.record_duration(&report, started_at);
            let report = self.lock_executor().merge_fork(fork, report);
            is_busy.store(false, Ordering::Relaxed);
            self.deliver_report(report);
        }
    }

    fn record_duration(&self, report: &ExecutionReport, started_at: Instant) {
        let duration_s = started_at.elapsed().as_secs_f64();
        if matches!(report, ExecutionReport::Built { .. }) {
            self.metrics.build_seconds.observe(duration_s);
        } else if report.find_replayed_header().is_some() {
            self.metrics.replay_seconds.observe(duration_s);
        }
    }

    fn deliver_report(&self, report: ExecutionReport) {
        let tree = self.lock_executor().find_result_tree(&report).cloned();
        self.inbox.push_event(Event::Executed(report));
        tree.inspect(|tree| self.api.prepare_proofs(tree));
    }

    fn run_import(
        &self,
        task: ImportTask,
        snapshots: &mut DiskSnapshotStore,
    ) -> Result<(), StorageError> {
        let output = self.lock_executor().run_import(task, snapshots)?;
        match output {
            Some(ImportOutput::Verified(request, result)) => {
                self.inbox.push_event(Event::Imported(request, result));
            }
            Some(ImportOutput::Installed(publication)) => {
                let writer = snapshots.commit_import(&publication)?;
                self.writes.push_write(Write::Snapshot(writer.into()));
                self.writes.push_write(Write::Publication(publication, None));
            }
            None => {}
        }
        Ok(())
    }
}
