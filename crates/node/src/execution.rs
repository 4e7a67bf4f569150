//! The executor thread: it runs the protocol's tasks. The verifier thread prepares their batches.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use hinterland_api::Api;
use hinterland_api_types::BlockTiming;
use hinterland_consensus::{Event, Executor, Fault, ImportOutput, ImportTask, Task, TaskOutput};
use hinterland_dissemination::VerificationTask;
use hinterland_storage::{StorageError, lower_thread_priority};

use crate::checkpoints::DiskSnapshotStore;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::storage::{Write, WriteQueue};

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

pub(crate) struct ExecutorThread {
    pub executor: Executor,
    pub api: Api,
    pub snapshots: DiskSnapshotStore,
    pub fault: Option<Fault>,
    pub inbox: Inbox,
    pub writes: WriteQueue,
    pub metrics: Arc<Metrics>,
    pub stop: StopSignal,
}

impl ExecutorThread {
    pub fn run_jobs(mut self, jobs: Receiver<Job>) {
        for job in jobs {
            self.metrics.executor_queue_length.dec();
            let (task, timing) = match job {
                Job::Execute(task, timing) => (task, timing),
                Job::Import(task) => match self.run_import(task) {
                    Ok(()) => continue,
                    Err(error) => return self.inbox.push_failure(error),
                },
            };
            let start = Instant::now();
            let delay = self.fault.map_or(Duration::ZERO, |fault| fault.get_execution_delay(&task));
            let histogram = match task {
                Task::Replay(_) => Some(&self.metrics.replay_seconds),
                Task::Build { .. } => Some(&self.metrics.build_seconds),
                _ => None,
            };
            let output = self.executor.run_task(task);
            if self.stop.wait_timeout(delay.saturating_sub(start.elapsed())) {
                return;
            }
            if let Some(histogram) = histogram {
                histogram.observe(start.elapsed().as_secs_f64());
            }
            match output {
                Some(TaskOutput::Report(report)) => {
                    let tree = self.executor.find_result_tree(&report);
                    self.inbox.push_event(Event::Executed(report));
                    tree.inspect(|tree| self.api.prepare_proofs(tree));
                }
                Some(TaskOutput::Finalized(publication)) => {
                    self.writes.push_write(Write::Publication(publication, timing));
                }
                None => {}
            }
        }
    }

    fn run_import(&mut self, task: ImportTask) -> Result<(), StorageError> {
        match self.executor.run_import(task, &mut self.snapshots)? {
            Some(ImportOutput::Verified(request, result)) => {
                self.inbox.push_event(Event::Imported(request, result));
            }
            Some(ImportOutput::Installed(publication)) => {
                let writer = self.snapshots.commit_import(&publication)?;
                self.writes.push_write(Write::Snapshot(writer.into()));
                self.writes.push_write(Write::Publication(publication, None));
            }
            None => {}
        }
        Ok(())
    }
}

/// Verifies batches with the processor time that the other threads leave.
pub(crate) fn run_verifications(tasks: Receiver<VerificationTask>, inbox: &Inbox) {
    lower_thread_priority();
    for task in tasks {
        inbox.push_event(Event::BatchesVerified(task.run()));
    }
}
