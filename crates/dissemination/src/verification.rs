//! Verifies batches while their block is still to come. A batch remembers its verdict, so the replay
//! does not repeat the work, and it checks whatever this module has not reached.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, Chain, Directory, ProducerIndex, Role};

use crate::ChunkId;
use crate::context::{Context, Output};
use crate::store::{ChunkStore, Run};

/// A task takes no further run beyond this many batches, which is about 5 ms of work.
const MAX_TASK_BATCHES: usize = 256;
/// Batches wait this long for a full task, because verifying many at once halves the cost of each.
const MAX_TASK_DELAY: Duration = Duration::from_millis(100);
/// Older runs are left to the replay.
const MAX_QUEUED_RUNS: usize = 4_096;
/// How long a producer is suspect after an invalid batch in its stream. That is no proof of a fault,
/// because the producer may have accepted it before a key was rotated.
const SUSPICION_TIME: Duration = Duration::from_secs(10);

/// The batches of some runs, each named by its last chunk.
#[derive(Debug, Clone)]
pub struct VerificationTask {
    chain: Arc<Chain>,
    directory: Arc<Directory>,
    runs: Vec<(ChunkId, Vec<Arc<Batch>>)>,
}

/// Whether each batch of each run is valid.
#[derive(Debug, Clone)]
pub struct VerificationReport {
    pub(crate) runs: Vec<(ChunkId, Vec<bool>)>,
}

impl VerificationTask {
    /// Returns the batches that `report`, which is this task's, has found valid.
    pub fn list_valid_batches(&self, report: &VerificationReport) -> Vec<&Batch> {
        let batches = self.runs.iter().flat_map(|(_, batches)| batches);
        let verdicts = report.runs.iter().flat_map(|(_, verdicts)| verdicts);
        let valid = batches.zip(verdicts).filter(|&(_, &is_valid)| is_valid);
        valid.map(|(batch, _)| &**batch).collect()
    }

    pub fn run(&self) -> VerificationReport {
        let Self { chain, directory, runs } = self;
        let batches = runs.iter().flat_map(|(_, batches)| batches).map(Arc::as_ref);
        let are_all_valid = Batch::verify_all(chain, directory, batches).is_ok();
        let is_valid = |batch: &Arc<Batch>| are_all_valid || batch.verify(chain, directory).is_ok();
        let verdicts =
            runs.iter().map(|(id, batches)| (*id, batches.iter().map(is_valid).collect()));
        VerificationReport { runs: verdicts.collect() }
    }
}

/// Runs one task at a time.
#[derive(Default)]
pub(crate) struct Verifier {
    queue: VecDeque<ChunkId>,
    /// When the next task starts, if one is queued and none is running.
    due_at: Instant,
    /// The number of batches that have been queued since the queue was last empty.
    queued_batch_count: usize,
    is_running: bool,
    suspicion_expiries: BTreeMap<ProducerIndex, Instant>,
}

impl Verifier {
    pub fn is_suspect(&self, now: Instant, producer: ProducerIndex) -> bool {
        self.suspicion_expiries.get(&producer).is_some_and(|&expiry| now < expiry)
    }

    /// Queues `run`. Only a producer spends time on a suspect's
    /// batches, because it has to tell which of them its block may include.
    pub fn push_run(&mut self, context: &Context, run: &Run) {
        let id = ChunkId { stream: run.stream, index: run.indexes.end - 1 };
        let is_producer = context.node.role == Role::Producer;
        if !is_producer && self.is_suspect(context.now(), id.stream.producer) {
            return;
        }
        if self.queue.is_empty() {
            let delay = (context.get_time_to_next_slot() / 2).min(MAX_TASK_DELAY);
            self.due_at = context.now() + if is_producer { Duration::ZERO } else { delay };
            self.queued_batch_count = 0;
        }
        self.queued_batch_count += run.batches.len();
        if self.queued_batch_count >= MAX_TASK_BATCHES {
            self.due_at = self.due_at.min(context.now());
        }
        if self.queue.len() == MAX_QUEUED_RUNS {
            self.queue.pop_front();
        }
        self.queue.push_back(id);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.is_running && !self.queue.is_empty()).then_some(self.due_at)
    }

    pub fn start_due_task(&mut self, context: &mut Context, store: &ChunkStore) {
        if self.get_deadline().is_none_or(|due_at| context.now() < due_at) {
            return;
        }
        let mut runs = Vec::new();
        let mut batch_count = 0;
        while batch_count < MAX_TASK_BATCHES
            && let Some(id) = self.queue.pop_front()
        {
            if let Some(stored) = store.find_chunk(id) {
                batch_count += stored.batches().len();
                runs.push((id, stored.batches().to_vec()));
            }
        }
        self.is_running = true;
        let chain = context.chain.clone();
        let directory = context.directory.clone();
        context.outputs.push_back(Output::Verify(VerificationTask { chain, directory, runs }));
    }

    pub fn handle_report(&mut self, now: Instant, report: &VerificationReport) {
        self.is_running = false;
        for (id, _) in report.runs.iter().filter(|(_, verdicts)| verdicts.contains(&false)) {
            self.suspicion_expiries.insert(id.stream.producer, now + SUSPICION_TIME);
        }
    }
}
