//! One core that a node's threads share by their priorities. Without it, each thread has its own core.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hinterland_consensus::{Event, ExecutionReport, Message};
use hinterland_dissemination::DataMessage;

use crate::host::Input;
use crate::link::MAX_STREAM_FRAME_AGE;
use crate::{Cluster, HostId, Violation};

const TIME_SLICE: Duration = Duration::from_millis(2);
/// Linux's weights for a niceness of 0 and 10.
const NORMAL_WEIGHT: u32 = 1_024;
const BACKGROUND_WEIGHT: u32 = 110;

/// The processor time of a node's work.
#[derive(Debug, Clone, Copy)]
pub struct ProcessorCosts {
    pub per_stream_byte: Duration,
    pub per_replayed_confirmation: Duration,
    pub per_applied_confirmation: Duration,
}

impl ProcessorCosts {
    /// Returns the time that the executor takes to yield `input`.
    fn compute_execution_time(&self, input: &Input) -> Duration {
        let (Input::Event(Event::Executed(report)) | Input::Forked(_, report)) = input else {
            return Duration::ZERO;
        };
        if let ExecutionReport::Applied { block, .. } = report {
            return self.per_applied_confirmation * block.header().confirmation_count;
        }
        let header = report.find_replayed_header();
        self.per_replayed_confirmation * header.map_or(0, |header| header.confirmation_count)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Thread {
    Protocol,
    Executor,
    Worker,
    BackgroundWorker,
}

struct Job {
    input: Input,
    queued_at: Duration,
    remaining: Duration,
}

pub(crate) struct Processor {
    costs: ProcessorCosts,
    queues: BTreeMap<Thread, VecDeque<Job>>,
}

impl Processor {
    /// Delays `input` until `thread` has had the processor for the time `remaining`.
    fn push_job(&mut self, now: Duration, thread: Thread, remaining: Duration, input: Input) {
        self.queues.entry(thread).or_default().push_back(Job { input, queued_at: now, remaining });
    }

    /// Returns the inputs whose work ends within the next `TIME_SLICE`.
    fn run_time_slice(&mut self, now: Duration) -> Vec<Input> {
        // Peers drop the chunks that a slow receiver does not read.
        if let Some(chunks) = self.queues.get_mut(&Thread::Protocol) {
            chunks.retain(|job| now <= job.queued_at + MAX_STREAM_FRAME_AGE);
        }
        self.queues.retain(|_, jobs| !jobs.is_empty());
        let get_weight = |thread: &Thread| match thread {
            Thread::BackgroundWorker => BACKGROUND_WEIGHT,
            _ => NORMAL_WEIGHT,
        };
        let total_weight: u32 = self.queues.keys().map(get_weight).sum();
        let mut inputs = Vec::new();
        for (thread, jobs) in &mut self.queues {
            let mut share = TIME_SLICE * get_weight(thread) / total_weight;
            while let Some(job) = jobs.pop_front_if(|job| job.remaining <= share) {
                share -= job.remaining;
                inputs.push(job.input);
            }
            if let Some(job) = jobs.front_mut() {
                job.remaining -= share;
            }
        }
        inputs
    }
}

impl Cluster {
    /// Confines the running process of `host` to one core with these `costs`.
    pub fn limit_processor(&mut self, host: impl Into<HostId>, costs: ProcessorCosts) {
        let index = self.begin_disruption("limit processor of", host);
        let processor = Processor { costs, queues: BTreeMap::new() };
        self.hosts[index].get_process().processor = Some(processor);
        self.schedule_input(self.now(), index, Input::TimeSlice);
    }

    pub(crate) fn run_time_slice(&mut self, index: usize) {
        let now = self.now();
        let processor = self.hosts[index].get_process().processor.as_mut();
        for input in processor.expect("the processor is limited").run_time_slice(now) {
            self.schedule_input(now, index, input);
        }
        self.schedule_input(now + TIME_SLICE, index, Input::TimeSlice);
    }

    /// Only chunks wait for a limited processor, because other messages have their own queue.
    pub(crate) fn receive_message(&mut self, index: usize, event: Event) -> Result<(), Violation> {
        let now = self.now();
        let process = self.hosts[index].process.as_mut();
        match process.and_then(|process| process.processor.as_mut()) {
            Some(processor) if let Some(byte_count) = count_stream_bytes(&event) => {
                let work = processor.costs.per_stream_byte * byte_count;
                processor.push_job(now, Thread::Protocol, work, Input::Event(event));
                Ok(())
            }
            _ => self.handle_input(index, Input::Event(event)),
        }
    }

    /// Delivers the executor's `input` at `finished_at`, or once `thread` has had its time on a limited processor.
    pub(crate) fn schedule_job(
        &mut self,
        finished_at: Duration,
        index: usize,
        thread: Thread,
        input: Input,
    ) {
        let now = self.now();
        match &mut self.hosts[index].get_process().processor {
            Some(processor) => {
                let work = processor.costs.compute_execution_time(&input);
                processor.push_job(now, thread, work, input);
            }
            None => self.schedule_input(finished_at, index, input),
        }
    }
}

fn count_stream_bytes(event: &Event) -> Option<u32> {
    match event {
        Event::MessageReceived { message: Message::Data(DataMessage::Chunk(chunk, _)), .. } => {
            Some(chunk.payload.len() as u32)
        }
        _ => None,
    }
}
