//! Verifies batches while their block is still to come. A batch remembers its verdict, so the replay
//! does not repeat the work, and it checks whatever this module has not reached.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, Chain, Directory, ProducerIndex, Role};

use crate::context::{Context, Output};
use crate::store::{ChunkStore, Run};
use crate::{ChunkId, Lag};

/// Work is counted in confirmations. A batch's signature takes as long as this many.
const SIGNATURE_WORK: usize = 32;
/// A task is due once it has this much work, and takes no further run. That is about 8 ms, or 750 signatures.
const TASK_WORK: usize = 768 * SIGNATURE_WORK;
/// The bounds on the wait of a smaller task. A signature costs 40% less among 500 than among 30.
const MIN_TASK_DELAY: Duration = Duration::from_millis(12);
const MAX_TASK_DELAY: Duration = Duration::from_millis(250);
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

/// Returns half of the time until the next draft may arrive, which is at the start of a slot from a near
/// producer, and `network_delay` later from a distant one.
fn get_task_delay(context: &Context) -> Duration {
    let time_to_slot = context.get_time_to_next_slot();
    let time_to_distant_draft = (time_to_slot + context.get_network_delay())
        .checked_sub(context.chain.parameters().block_interval());
    (time_to_distant_draft.unwrap_or(time_to_slot).min(time_to_slot) / 2)
        .clamp(MIN_TASK_DELAY, MAX_TASK_DELAY)
}

/// Runs one task at a time.
#[derive(Default)]
pub(crate) struct Verifier {
    /// The last chunk of each run, with its work.
    queue: VecDeque<(ChunkId, usize)>,
    queued_work: usize,
    /// When the next task starts, if one is queued and none is running.
    due_at: Instant,
    is_running: bool,
    suspicion_expiries: BTreeMap<ProducerIndex, Instant>,
}

impl Verifier {
    pub fn is_suspect(&self, now: Instant, producer: ProducerIndex) -> bool {
        self.suspicion_expiries.get(&producer).is_some_and(|&expiry| now < expiry)
    }

    /// Only a producer spends time on a suspect's batches, because it has to tell which of them its
    /// block may include. A lagging node verifies nothing, because it will apply the write sets.
    pub fn push_run(&mut self, context: &Context, run: &Run) {
        let id = ChunkId { stream: run.stream, index: run.indexes.end - 1 };
        let is_producer = context.node.role == Role::Producer;
        let is_lagging = context.lags.own_lag != Lag::None;
        if !is_producer && (is_lagging || self.is_suspect(context.now(), id.stream.producer)) {
            return;
        }
        if self.queue.is_empty() {
            let delay = if is_producer { Duration::ZERO } else { get_task_delay(context) };
            self.due_at = context.now() + delay;
        }
        if self.queue.len() == MAX_QUEUED_RUNS {
            self.pop_run();
        }
        let work = run.batches.iter().map(|batch| SIGNATURE_WORK + batch.trade_count()).sum();
        self.queue.push_back((id, work));
        self.queued_work += work;
        if self.queued_work >= TASK_WORK {
            self.due_at = self.due_at.min(context.now());
        }
    }

    fn pop_run(&mut self) -> Option<(ChunkId, usize)> {
        self.queue.pop_front().inspect(|(_, work)| self.queued_work -= work)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.is_running && !self.queue.is_empty()).then_some(self.due_at)
    }

    pub fn start_due_task(&mut self, context: &mut Context, store: &ChunkStore) {
        if self.get_deadline().is_none_or(|due_at| context.now() < due_at) {
            return;
        }
        let mut runs = Vec::new();
        let mut task_work = 0;
        // A small rest joins this task.
        while (task_work < TASK_WORK || self.queued_work < TASK_WORK / 2)
            && let Some((id, work)) = self.pop_run()
        {
            if let Some(stored) = store.find_chunk(id) {
                task_work += work;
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
