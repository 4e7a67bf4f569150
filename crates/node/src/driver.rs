//! The protocol loop: it delivers events and starts the resulting actions. It waits for no disk or
//! socket: other threads do that.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{Action, Event, Message, Protocol, Task, Time};
use hinterland_dissemination::VerificationTask;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::epochs::EpochFollower;
use crate::execution::Job;
use crate::frame_admission::FrameAdmission;
use crate::handle::{Reply, SharedHandle, Submission};
use crate::health::LocalHealth;
use crate::history_thread::HistoryQueue;
use crate::inbox::{Input, Inputs};
use crate::metrics::Metrics;
use crate::outbound::MessageSender;
use crate::serving::SyncServer;
use crate::storage::{Write, WriteQueue};
use crate::timing::BlockTimer;
use crate::{NodeError, phases};

/// The longest time without a tick. It keeps the status current and follows wall clock steps.
const MAX_TICK_INTERVAL: Duration = Duration::from_secs(1);

/// The interval at which the metrics of the data path are updated.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Clock {
    origin: Instant,
    health: Arc<LocalHealth>,
}

impl Clock {
    pub fn start(health: Arc<LocalHealth>) -> Self {
        Self { origin: Instant::now(), health }
    }

    pub fn read_time(&self) -> Time {
        let monotonic = hinterland_consensus::Instant(self.origin.elapsed());
        Time { wall: self.health.read_time(), monotonic }
    }
}

/// Starts the protocol's actions on the other threads.
pub(crate) struct Dispatcher {
    pub sender: MessageSender,
    pub admission: FrameAdmission,
    pub sync_server: SyncServer,
    pub history: HistoryQueue,
    pub epochs: EpochFollower,
    pub jobs: std::sync::mpsc::Sender<Job>,
    pub verifications: std::sync::mpsc::Sender<VerificationTask>,
    pub writes: WriteQueue,
    pub health: Arc<LocalHealth>,
    pub metrics: Arc<Metrics>,
    pub block_timer: BlockTimer,
    pub replies: BTreeMap<u64, Reply>,
}

pub(crate) struct Driver {
    pub protocol: Box<dyn Protocol>,
    pub clock: Clock,
    pub dispatcher: Dispatcher,
    pub handle: Arc<SharedHandle>,
}

impl Driver {
    /// Runs until another thread reports a failure.
    pub async fn run_protocol(
        mut self,
        Inputs { mut events, mut chunks }: Inputs,
        mut submissions: mpsc::Receiver<Submission>,
    ) -> Result<Infallible, NodeError> {
        let mut timer = pin!(sleep_until(self.handle_event(Event::Tick).await));
        let mut request_id = 0;
        let mut sampled_at = Instant::now();
        loop {
            // The unbiased selection keeps any source from starving the others.
            let (event, _credit) = tokio::select! {
                Some(input) = events.recv() => match input {
                    Input::Event(event, credit) => (event, credit),
                    Input::Failure(error) => return Err(*error),
                },
                Some((event, credit)) = chunks.recv() => (event, Some(credit)),
                Some((batch, reply)) = submissions.recv() => {
                    request_id += 1;
                    self.dispatcher.replies.insert(request_id, reply);
                    (Event::BatchSubmitted { request_id, batch }, None)
                }
                () = &mut timer => (Event::Tick, None),
            };
            self.dispatcher.metrics.protocol_queue_length.set((events.len() + chunks.len()) as u64);
            let wake_at = self.handle_event(event).await;
            timer.as_mut().reset(wake_at);
            if sampled_at.elapsed() >= SAMPLING_INTERVAL {
                sampled_at = Instant::now();
                self.dispatcher
                    .metrics
                    .data
                    .record_statistics(&self.protocol.get_data_statistics());
            }
        }
    }

    /// Returns the time of the next tick.
    async fn handle_event(&mut self, event: Event) -> Instant {
        let start = Instant::now();
        let now = self.clock.read_time();
        self.dispatcher.block_timer.record_event(&event);
        phases::log_event(&event);
        if let Event::Published { directory, .. } = &event {
            self.dispatcher.epochs.adopt_network_delay(directory.settings());
        }
        if let Event::ChangePending(pending) = &event {
            self.dispatcher.epochs.network.set_pending_change(pending.clone());
        }
        let is_vote = matches!(event, Event::MessageReceived { message: Message::Vote(_), .. });
        let output = self.protocol.handle_event(now, event);
        let has_sent = output.actions.iter().any(|action| matches!(action, Action::Send { .. }));
        for action in output.actions {
            self.dispatcher.start_action(action);
        }
        let status = self.protocol.get_status(now);
        let has_gap = self.handle.health.get_history().missing_block_count > 0;
        self.dispatcher.epochs.poll_peers_and_keys(status.finalized_height, has_gap);
        let signing_state =
            self.dispatcher.epochs.get_signing_state(self.protocol.has_recovery_quorum());
        self.handle.health.set_signing_state(signing_state);
        self.handle.set_status(status);
        self.dispatcher.metrics.event_seconds.observe(start.elapsed().as_secs_f64());
        if has_sent && is_vote {
            self.dispatcher.metrics.aggregation_seconds.observe(start.elapsed().as_secs_f64());
        }
        if has_sent {
            // The control lane usually shares this thread. It writes before the next event is handled.
            tokio::task::yield_now().await;
        }
        let latest = now.monotonic + MAX_TICK_INTERVAL;
        self.clock.origin + output.wake_at.map_or(latest, |wake_at| wake_at.min(latest)).0
    }
}

impl Dispatcher {
    /// The job is discarded if the executor has failed, which stops the node.
    fn push_job(&self, job: Job) {
        self.metrics.executor_queue_length.inc();
        let _ = self.jobs.send(job);
    }

    fn start_action(&mut self, action: Action) {
        phases::log_action(&action);
        match action {
            Action::Send { recipients, message } => {
                self.admission.record_message(&recipients, &message);
                self.sender.send_message(&recipients, &message);
                self.block_timer.record_message(&message);
            }
            Action::Execute(task) => {
                let timing = self.block_timer.record_task(&task);
                if let Task::ExecuteDraft(draft) = &task {
                    self.writes.push_write(Write::Draft(draft.clone()));
                }
                self.push_job(Job::Execute(task, timing));
            }
            // The verifier thread ends only when this sender is dropped.
            Action::VerifyBatches(task) => drop(self.verifications.send(task)),
            Action::Import(task) => self.push_job(Job::Import(task)),
            Action::Persist { sequence, blocks, record } => {
                self.writes.push_write(Write::Persist { sequence, blocks, record: record.into() });
            }
            Action::StoreBlock(block) => self.writes.push_write(Write::Block(block)),
            Action::AppendDescendant(block) => self.writes.push_write(Write::Descendant(block)),
            Action::ServeFinalized { peer, first_height, max_count, kind } => {
                self.sync_server.serve_blocks(peer, first_height, max_count, kind);
            }
            Action::ServeSnapshot { peer, request } => {
                self.sync_server.serve_snapshot(peer, request);
            }
            Action::RepairBlocks { blocks, directory } => {
                self.history.push_answer(blocks, directory)
            }
            Action::RecordArchivedHeight { archive, heights } => {
                self.history.push_statement(archive, heights)
            }
            Action::EnterEpoch(chain) => self.epochs.enter_epoch(chain),
            Action::StoreForkProof(proof) => {
                self.health.set_fork_proof(proof.clone());
                self.writes.push_write(Write::ForkProof(proof));
            }
            Action::ReportFork { chain, height } => self.epochs.stop_after_fork(chain, height),
            Action::ReportRestore(restore) => {
                let (next_epoch, start_height) = (restore.next_epoch, restore.start_block.height);
                let error = crate::NodeError::UninstalledRestore { next_epoch, start_height };
                self.epochs.current.inbox.push_failure(error);
            }
            Action::StoreEvidence(evidence) => {
                self.metrics.evidence.inc();
                self.writes.push_write(Write::Evidence(evidence));
            }
            Action::CountDecision(decision) => self.metrics.count_decision(decision),
            Action::AnswerSubmission { request_id, result } => {
                let reply = self.replies.remove(&request_id).expect("a request has one answer");
                // The client may have disconnected.
                let _ = reply.send(result);
            }
        }
    }
}
