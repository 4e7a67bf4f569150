//! Runs a node's process: delivers its events and performs its actions.

use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{
    Action, Event, ExecutionReport, Message, NodeSetup, RestoredExecutor, Task, TaskOutput,
    answer_snapshot_request, answer_sync_request, create_node, create_served_event,
    restore_executor,
};
use hinterland_types::{Height, NodeId, Nonce, Role};
use rand::RngExt;

use crate::Violation;
use crate::checker::MAX_REPLAY_TIME;
use crate::cluster::Cluster;
use crate::disk::Record;
use crate::history::{IDLE_POLL_INTERVAL, STATEMENT_INTERVAL};
use crate::host::{Input, Process};
use crate::processor::Thread;

const MAX_TASK_OVERHEAD: Duration = Duration::from_millis(1);
const EXECUTION_TIME_PER_CONFIRMATION: Duration = Duration::from_micros(2);
const TIMER_RESOLUTION: Duration = Duration::from_micros(100);
const MAX_IMMEDIATE_TICK_COUNT: u32 = 100;

/// A replay that takes the execution of its draft has no `cost`.
fn get_remaining_cost(report: &ExecutionReport, cost: Duration) -> Duration {
    cost * u32::from(!matches!(report, ExecutionReport::Replayed { has_taken_draft: true, .. }))
}

impl Cluster {
    /// Starts a process from whatever the disk of the host holds.
    pub(crate) fn start_process(&mut self, index: usize) {
        let chain = self.load_chain(index).with_min_network_delay(self.min_network_delay_ms);
        let chain = chain.expect("min_network_delay_ms is in range");
        let release = self.select_release(index, &chain);
        let chain = Arc::new(chain.with_own_release(release));
        self.observe_epoch(index, &chain);
        let keys = self.get_keys(&chain, self.hosts[index].id.node);
        let history = self.create_history(self.hosts[index].id.node);
        let now = self.now();
        let host = &mut self.hosts[index];
        let restored = restore_executor(&host.disk, &chain, keys.producer_key.clone(), || false);
        let RestoredExecutor { executor, finalized, checkpoint_writer: journal, .. } =
            restored.expect("a stored final block applies").expect("nothing cancels the restore");
        let view = executor.get_view();
        let published_height = view.block().height;
        let setup = NodeSetup {
            chain: chain.clone(),
            node: host.id.node,
            regions: self.regions.clone(),
            topology_scale: self.config.topology_scale,
            keys,
            compresses_runs: self.config.compresses_runs,
            is_rolled_back: host.is_rolled_back,
            recovery_nonce: Nonce(self.random.random()),
            finalized,
            directory: executor.get_view().directory().clone(),
            safety_record: host.disk.safety_record.clone(),
            unfinalized_blocks: host.disk.list_unfinalized_blocks(published_height),
            snapshot_threshold: self
                .config
                .snapshot_threshold
                .filter(|_| host.id.node.role != Role::Archive),
        };
        let protocol = create_node(setup, host.fault, host.read_clock(now));
        host.process = Some(Process {
            protocol: protocol.expect("the fault applies to the role of the node"),
            chain,
            release,
            readiness: Default::default(),
            executor,
            history,
            journal,
            started_at: now,
            wake_at: None,
            timer_at: None,
            immediate_tick_count: 0,
            executor_busy_until: now,
            processor: None,
            slow_replays: Vec::new(),
            disk_busy_until: now,
            published_height,
            backlog: None,
        });
        host.undisturbed_since = now;
        self.checker.record_start(host.id.node, published_height);
        self.schedule_input(now, index, Input::Event(Event::Tick));
        self.follow_pending_change(index, &view);
        self.schedule_input(now + IDLE_POLL_INTERVAL, index, Input::PollHistory);
        if self.config.retention_blocks.is_some() && self.hosts[index].id.node.role == Role::Archive
        {
            self.schedule_input(now + STATEMENT_INTERVAL, index, Input::Scrub);
        }
        self.connect_peers(index, 0..self.hosts.len());
    }

    pub(crate) fn handle_input(&mut self, index: usize, input: Input) -> Result<(), Violation> {
        let now = self.now();
        let host = &mut self.hosts[index];
        let Some(process) = &mut host.process else { return Ok(()) };
        if let Some(backlog) = &mut process.backlog {
            backlog.push_back(input);
            return Ok(());
        }
        let event = match input {
            Input::Event(event) => Some(event),
            Input::Timer { scheduled_at } => {
                process.timer_at.take_if(|&mut timer_at| timer_at == scheduled_at);
                let is_due = process.wake_at.take_if(|&mut wake_at| wake_at <= now).is_some();
                self.arm_timer(index);
                is_due.then_some(Event::Tick)
            }
            Input::Forked(fork, report) => {
                Some(Event::Executed(process.executor.merge_fork(*fork, report)))
            }
            Input::Finalized(publication, checkpoint) => {
                let event = publication.create_event();
                self.checker.check_final_block(host, &publication.finalized)?;
                self.record_feed_block(&publication);
                self.follow_pending_change(index, &publication.view);
                let host = &mut self.hosts[index];
                if let Some(checkpoint) = checkpoint {
                    host.disk.append_record(Record::Checkpoint(checkpoint));
                }
                host.disk.append_record(Record::Finalized(Arc::new(publication.finalized)));
                self.sync_disk(index, Some(event));
                None
            }
            Input::Synced { record_count, event } => {
                if host.disk.safety_record.is_none() || host.is_rolled_back {
                    host.has_record_since = now;
                }
                host.is_rolled_back &= !matches!(event, Some(Event::Persisted { .. }));
                host.disk.sync_records(record_count);
                if let Some(Event::Published { height, .. }) = event {
                    process.published_height = height;
                    if host.caught_up_at <= host.undisturbed_since
                        && height.0 >= self.checker.final_blocks.len() as u64
                    {
                        host.caught_up_at = now;
                    }
                    let header =
                        host.disk.finalized.get(&height).map(|stored| stored.block.header());
                    if host.is_honest
                        && !header.is_some_and(|h| self.checker.is_abandoned_unknowingly(host, h))
                    {
                        self.publish_height(height)?;
                    }
                }
                event
            }
            Input::InstallRestore => {
                let id = host.id;
                self.install_restore(id);
                self.restore_process(id);
                None
            }
            Input::CheckReadiness => self.check_readiness(index),
            Input::SwitchRelease => {
                let id = host.id;
                self.kill_process(id);
                self.restore_process(id);
                None
            }
            Input::TimeSlice => {
                self.run_time_slice(index);
                None
            }
            Input::PollHistory => self.poll_history(index)?,
            Input::Scrub => Some(self.create_statement(index)),
        };
        event.map_or(Ok(()), |event| self.deliver_event(index, event))
    }

    fn publish_height(&mut self, height: Height) -> Result<(), Violation> {
        while height > self.get_final_height() {
            let now = self.now();
            let settled =
                self.checker.publish_block(now, &self.hosts, self.network.timely_since)?;
            let published = self.checker.final_blocks.last().expect("a block has been published");
            self.clients.record_final_block(now, &published.block, &settled);
            self.publish_feed_block();
        }
        Ok(())
    }

    fn deliver_event(&mut self, index: usize, event: Event) -> Result<(), Violation> {
        let now = self.now();
        let host = &mut self.hosts[index];
        self.trace.record_event(now, host.id, &event);
        // P5 counts a validator only once it has caught up.
        if matches!(event, Event::Imported(_, Ok(_))) && host.id.node.role == Role::Validator {
            host.undisturbed_since = now;
        }
        if let Event::Executed(report) = &event {
            self.checker.record_execution(now, host.id.node, report);
            if let ExecutionReport::Built { result: Ok(block), .. } = report
                && self.block_cost.is_some()
            {
                self.block_slots.insert(block.id(), block.header().slot);
            }
        }
        let id = host.id;
        let is_honest = host.is_honest;
        let time = host.read_clock(now);
        let process = host.get_process();
        let is_tick = matches!(event, Event::Tick);
        let output = process.protocol.handle_event(time, event);
        process.wake_at =
            output.wake_at.map(|wake_at| process.started_at.saturating_add(wake_at.0));
        if is_tick {
            let is_immediate = process.wake_at.is_some_and(|wake_at| wake_at <= now);
            process.immediate_tick_count =
                (process.immediate_tick_count + 1) * u32::from(is_immediate);
            if process.immediate_tick_count > MAX_IMMEDIATE_TICK_COUNT {
                return Err(Violation::BusyLoop { node: id.node });
            }
        }
        if is_honest {
            let (status, height) = (process.protocol.get_status(time), process.published_height);
            self.checker.check_status(&self.hosts[index], &status, height)?;
        }
        self.arm_timer(index);
        for action in output.actions {
            self.trace.record_action(now, id, &action);
            if is_honest {
                self.checker.check_action(&self.hosts[index], &action)?;
            }
            self.perform_action(index, action)?;
        }
        Ok(())
    }

    /// Ensures that a timer expires no later than `wake_at`.
    fn arm_timer(&mut self, index: usize) {
        let earliest = self.now() + TIMER_RESOLUTION;
        let process = self.hosts[index].get_process();
        if let Some(scheduled_at) = process.wake_at.map(|wake_at| wake_at.max(earliest))
            && process.timer_at.is_none_or(|timer_at| scheduled_at < timer_at)
        {
            process.timer_at = Some(scheduled_at);
            self.schedule_input(scheduled_at, index, Input::Timer { scheduled_at });
        }
    }

    fn perform_action(&mut self, index: usize, action: Action) -> Result<(), Violation> {
        let now = self.now();
        let host = &mut self.hosts[index];
        let disk = &mut host.disk;
        match action {
            Action::Send { recipients, message } => {
                self.checker.record_certificate(&message);
                for recipient in recipients {
                    self.send_message(index, recipient, &message);
                }
            }
            Action::Execute(task) => self.execute_task(index, task),
            Action::VerifyBatches(task) => {
                let finished_at =
                    self.now() + self.sample_duration(Duration::ZERO, MAX_TASK_OVERHEAD);
                self.schedule_input(
                    finished_at,
                    index,
                    Input::Event(Event::BatchesVerified(task.run())),
                );
            }
            Action::Persist { sequence, blocks, record } => {
                blocks.into_iter().for_each(|block| disk.append_record(Record::Block(block)));
                disk.append_record(Record::Safety(Box::new(record)));
                self.sync_disk(index, Some(Event::Persisted { sequence }));
            }
            Action::ServeFinalized { peer, first_height, max_count, kind } => {
                let Ok(message) = answer_sync_request(disk, first_height, max_count, kind);
                if let Message::FinalizedBlocks(blocks) = &message {
                    blocks.iter().try_for_each(|block| {
                        self.checker.check_served_block(host, block.proof.header())
                    })?;
                }
                self.send_answer(index, peer, &message);
            }
            Action::Import(task) => self.import_snapshot(index, task),
            Action::ServeSnapshot { peer, request } => {
                let message = answer_snapshot_request(disk, request);
                self.send_answer(index, peer, &message);
            }
            Action::RepairBlocks { blocks, directory } => {
                self.repair_blocks(index, blocks, &directory)?;
            }
            Action::RecordArchivedHeight { archive, heights } => {
                let received_at = host.read_clock(now).monotonic;
                host.get_process().history.record_statement(archive, heights, received_at);
            }
            Action::EnterEpoch(chain) => self.enter_epoch(index, &chain),
            Action::ReportFork { .. } | Action::ReportRestore(_) if host.lacks_restore => {
                self.schedule_installation(index)
            }
            Action::CountDecision(decision) if host.is_honest => {
                *self.decision_counts.entry(decision).or_default() += 1;
            }
            Action::StoreEvidence(_)
            | Action::StoreForkProof(_)
            | Action::ReportFork { .. }
            | Action::ReportRestore(_)
            | Action::CountDecision(_) => {}
            Action::AppendDescendant(block) => disk.append_record(Record::Block(block)),
            Action::StoreBlock(block) => {
                disk.append_record(Record::Block(block));
                self.sync_disk(index, None);
            }
            Action::AnswerSubmission { request_id, result } => {
                self.handle_answer(request_id, result);
            }
        }
        Ok(())
    }

    /// Runs `task` at once, and reports its output when the executor would have finished it.
    fn execute_task(&mut self, index: usize, task: Task) {
        let mut confirmation_count = match &task {
            Task::Build { template, candidates } => {
                let counts = candidates.iter().map(|batch| batch.trade_count() as u32);
                counts.sum::<u32>().min(template.size_limit)
            }
            _ => 0,
        };
        let overhead = self.sample_duration(Duration::ZERO, MAX_TASK_OVERHEAD);
        let now = self.now();
        let cost = self.compute_task_cost(self.hosts[index].id.node, &task);
        let host = &mut self.hosts[index];
        let (fault, node) = (host.fault, host.id.node);
        let process = host.get_process();
        // Tests count the allocations and the verifications of the schedule's thread.
        process.executor.set_min_parallel_size(usize::MAX);
        let started_at = process.executor_busy_until.max(now);
        if task.is_concurrent() {
            let thread =
                if task.is_background() { Thread::BackgroundWorker } else { Thread::Worker };
            let mut fork = Box::new(process.executor.fork());
            let Some(TaskOutput::Report(report)) = fork.run_task(task) else {
                unreachable!("a concurrent task has a report")
            };
            let replayed = report.find_replayed_header();
            confirmation_count += replayed.map_or(0, |header| header.confirmation_count);
            let delay = fault.map(|fault| fault.get_execution_delay(&report)).unwrap_or_default();
            let duration =
                delay.max(overhead + EXECUTION_TIME_PER_CONFIRMATION * confirmation_count);
            let finished_at = started_at + duration + get_remaining_cost(&report, cost);
            if duration > MAX_REPLAY_TIME && self.config.overrunning_validators.contains(&node) {
                process.slow_replays.extend(replayed.map(|h| (h.compute_id(), finished_at)));
            }
            return self.schedule_job(finished_at, index, thread, Input::Forked(fork, report));
        }
        let mut finished_at = started_at + overhead;
        let output = process.executor.run_task(task);
        if let Some(TaskOutput::Report(report)) = &output {
            finished_at += get_remaining_cost(report, cost);
        }
        process.executor_busy_until = finished_at;
        let input = match output {
            Some(TaskOutput::Report(report)) => Input::Event(Event::Executed(report)),
            Some(TaskOutput::Finalized(publication)) => {
                self.record_publication(index, publication, false)
            }
            None => return,
        };
        self.schedule_job(finished_at, index, Thread::Executor, input);
    }

    fn send_answer(&mut self, index: usize, peer: NodeId, answer: &Message) {
        self.schedule_input(self.now(), index, Input::Event(create_served_event(peer, answer)));
        self.send_message(index, peer, answer);
    }

    /// Syncs what has been appended, then delivers `event`. Overlapping syncs share their time.
    pub(crate) fn sync_disk(&mut self, index: usize, event: Option<Event>) {
        let max_time = self.config.max_fsync_time;
        let now = self.now();
        let mut finished_at = now + self.sample_duration(max_time / 10, max_time);
        let host = &mut self.hosts[index];
        if let Some(sync_time) = host.sync_time {
            // A write joins the sync that waits for the running one.
            let busy_until = host.get_process().disk_busy_until;
            let has_waiting_sync = busy_until >= now + sync_time;
            finished_at = busy_until.max(now) + sync_time * u32::from(!has_waiting_sync);
            // Up to four votes, each after the sync that is running.
            self.checker.record_slow_task(finished_at, 8 * sync_time);
        }
        let record_count = host.disk.record_count();
        let process = host.get_process();
        process.disk_busy_until = process.disk_busy_until.max(finished_at);
        let finished_at = process.disk_busy_until;
        self.schedule_input(finished_at, index, Input::Synced { record_count, event });
    }
}
