//! Finds the trades that could settle a second trade under an earlier trade's `trade_id`.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::select_all;
use hinterland_api_types::RecordedResult;
use hinterland_types::{
    Directory, MAX_BATCH_CONFIRMATIONS, MAX_GATE_EXTENSION, Name, NodeId, Outcome, Timestamp, Trade,
};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::ChainReader;
use super::earlier_results::{
    Finding, LookupMode, MIN_REQUEST_TRADES, adapt_max_count, count_part_trades,
};
use crate::failover::HEDGE_DELAY;
use crate::{ReadError, Resolution, ResultHandle};

/// The mode of each stage, and the least time between its lookups, which bounds the load on the nodes.
/// A trade that one stage leaves undecided enters the next, so it delays no trade that follows it.
const STAGES: [(LookupMode, Duration); 3] = [
    (LookupMode::Absences, Duration::from_millis(10)),
    (LookupMode::EarlierResults, Duration::from_millis(10)),
    (LookupMode::EarlierResults, Duration::from_secs(1)),
];

/// The time for which the first trade after a pause waits for the others of its call.
const COLLECTION_DELAY: Duration = Duration::from_millis(1);

/// Why a trade must not be sent.
#[derive(Debug, Clone)]
pub enum Objection {
    /// A revoked agent may not look the trade up, and may be authorised again before a batch executes.
    Unauthorised,
    /// The identity has this result, with an earlier delivery.
    ReusedId(ResultHandle),
}

impl Objection {
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::Unauthorised => Outcome::Unauthorised,
            Self::ReusedId(_) => Outcome::Conflict,
        }
    }

    pub(crate) fn into_resolution(self) -> Resolution {
        match self {
            Self::Unauthorised => Resolution::Unauthorised,
            Self::ReusedId(result) => Resolution::Conflict(result),
        }
    }
}

/// The trades that have not been sent, because the check of their ids has not ended.
#[derive(Debug, Clone, Default)]
pub struct ScreeningBacklog {
    pub trade_count: usize,
    pub last_failure: Option<ReadError>,
}

#[derive(Clone)]
enum Verdict {
    Accepted,
    Refused(Objection),
    Undecided(Vec<(NodeId, RecordedResult)>),
}

struct Candidate {
    trade: Trade,
    /// What the previous stage has heard. Their `index` is that of its lookup.
    claims: Vec<(NodeId, RecordedResult)>,
}

/// The verdict on each trade of a lookup, and the failure that has left one undecided.
type PartVerdicts = (Vec<Verdict>, Option<ReadError>);

struct Stage<K> {
    queue: VecDeque<(K, Candidate)>,
    /// The keys of the trades in `lookup`.
    running_keys: Vec<K>,
    lookup: JoinSet<(Vec<Candidate>, Result<PartVerdicts, ReadError>)>,
    started_at: Instant,
    /// No lookup starts before it.
    paused_until: Option<Instant>,
    max_count: usize,
}

/// Checks the ids of trades, each with a key of type `K`. Those without a result keep their order.
pub struct Screener<K> {
    reader: ChainReader,
    signer: Name,
    stages: [Stage<K>; STAGES.len()],
    /// The verdicts of the first stage wait for this many more, so that trades which fit in one batch share it.
    awaited_count: usize,
    held_verdicts: Vec<(K, Option<Objection>)>,
    last_failure: Option<ReadError>,
}

impl<K> Screener<K> {
    pub fn new(reader: ChainReader, signer: Name) -> Self {
        let stages = std::array::from_fn(|_| Stage {
            queue: VecDeque::new(),
            running_keys: Vec::new(),
            lookup: JoinSet::new(),
            started_at: Instant::now(),
            paused_until: None,
            max_count: MIN_REQUEST_TRADES,
        });
        Self {
            reader,
            signer,
            stages,
            awaited_count: 0,
            held_verdicts: Vec::new(),
            last_failure: None,
        }
    }

    pub fn push_trade(&mut self, key: K, trade: Trade) {
        if self.is_idle() {
            self.stages[0].paused_until = Some(Instant::now() + COLLECTION_DELAY);
        }
        self.stages[0].queue.push_back((key, Candidate { trade, claims: Vec::new() }));
    }

    /// Returns whether the lookup of a further trade would start at once.
    pub fn is_idle(&self) -> bool {
        let Stage { queue, lookup, paused_until, .. } = &self.stages[0];
        queue.is_empty() && lookup.is_empty() && paused_until.is_none()
    }

    pub fn get_backlog(&self) -> ScreeningBacklog {
        let counts = self.stages.iter().map(|stage| stage.queue.len() + stage.running_keys.len());
        let trade_count = counts.sum::<usize>() + self.held_verdicts.len();
        ScreeningBacklog {
            trade_count,
            last_failure: self.last_failure.clone().filter(|_| trade_count > 0),
        }
    }

    /// Returns the trades that the next lookup decides, each with its objection if it must not be sent.
    /// The list may be empty. Cancellation loses nothing.
    pub async fn wait_for_verdicts(&mut self) -> Vec<(K, Option<Objection>)> {
        (0..STAGES.len()).for_each(|index| self.start_lookup(index));
        let pause_ends = self.stages.iter().filter(|stage| stage.lookup.is_empty());
        let pause_end = pause_ends.filter_map(|stage| stage.paused_until).min();
        let lookups = self.stages.each_mut().map(|stage| {
            Box::pin(async {
                match stage.lookup.join_next().await {
                    Some(Ok(output)) => output,
                    Some(Err(error)) if error.is_panic() => {
                        std::panic::resume_unwind(error.into_panic())
                    }
                    _ => std::future::pending().await,
                }
            })
        });
        let lookup = select_all(lookups).map(|(output, index, _)| (index, output));
        let finished = tokio::select! {
            finished = lookup => Some(finished),
            () = sleep_until(pause_end.unwrap_or_else(Instant::now)), if pause_end.is_some() => None,
        };
        for stage in &mut self.stages {
            stage.paused_until.take_if(|end| *end <= Instant::now());
        }
        let Some((index, (trades, result))) = finished else { return Vec::new() };
        self.finish_lookup(index, trades, result)
    }

    fn start_lookup(&mut self, index: usize) {
        let (stage, (mode, interval)) = (&mut self.stages[index], STAGES[index]);
        if stage.queue.is_empty() || !stage.lookup.is_empty() || stage.paused_until.is_some() {
            return;
        }
        if index == 0 && self.awaited_count == 0 {
            self.awaited_count = stage.queue.len().min(MAX_BATCH_CONFIRMATIONS);
        }
        let count =
            count_part_trades(stage.queue.iter().map(|entry| &entry.1.trade), stage.max_count);
        let trades: Vec<Candidate>;
        (stage.running_keys, trades) = stage.queue.drain(..count).unzip();
        stage.started_at = Instant::now();
        stage.paused_until = Some(stage.started_at + interval);
        let (reader, signer) = (self.reader.clone(), self.signer);
        stage.lookup.spawn(async move {
            let result = reader.screen_part(signer, &trades, mode).await;
            (trades, result)
        });
    }

    fn finish_lookup(
        &mut self,
        index: usize,
        trades: Vec<Candidate>,
        result: Result<PartVerdicts, ReadError>,
    ) -> Vec<(K, Option<Objection>)> {
        let stage = &mut self.stages[index];
        stage.max_count =
            adapt_max_count(stage.max_count, trades.len(), stage.started_at.elapsed());
        let entries = std::mem::take(&mut stage.running_keys).into_iter().zip(trades);
        let (verdicts, failure) = match result {
            Ok(part) => part,
            Err(error) => {
                entries.rev().for_each(|entry| stage.queue.push_front(entry));
                stage.paused_until = stage.paused_until.max(Some(Instant::now() + HEDGE_DELAY));
                self.record_failure(error);
                return Vec::new();
            }
        };
        let next_queue = &mut self.stages[(index + 1).min(STAGES.len() - 1)].queue;
        let (trade_count, mut decided) = (verdicts.len(), Vec::new());
        for ((key, Candidate { trade, .. }), verdict) in entries.zip(verdicts) {
            match verdict {
                Verdict::Accepted => decided.push((key, None)),
                Verdict::Refused(objection) => decided.push((key, Some(objection))),
                Verdict::Undecided(claims) => {
                    next_queue.push_back((key, Candidate { trade, claims }))
                }
            }
        }
        if let Some(error) = failure.filter(|_| index > 0 && decided.len() < trade_count) {
            self.record_failure(error);
        }
        if index > 0 {
            return decided;
        }
        self.held_verdicts.append(&mut decided);
        self.awaited_count = self.awaited_count.saturating_sub(trade_count);
        if self.awaited_count > 0 {
            self.stages[0].paused_until = None;
            return Vec::new();
        }
        std::mem::take(&mut self.held_verdicts)
    }

    fn record_failure(&mut self, error: ReadError) {
        tracing::warn!("trades wait for the check of reused ids: {error}");
        self.last_failure = Some(error);
    }
}

impl ChainReader {
    async fn screen_part(
        &self,
        signer: Name,
        candidates: &[Candidate],
        mode: LookupMode,
    ) -> Result<PartVerdicts, ReadError> {
        let trades = Vec::from_iter(candidates.iter().map(|candidate| &candidate.trade));
        let check_authority = |directory: &Directory| {
            let flags = trades.iter().map(|t| directory.may_confirm(signer, t.buyer, t.seller));
            let flags = Vec::from_iter(flags);
            if flags.contains(&false) { Err(flags) } else { Ok(flags) }
        };
        // A trade is unauthorised only if it is so after every change that is final now.
        let mut is_authorised = check_authority(&self.get_directory());
        let mut refusal = Verdict::Undecided(Vec::new());
        if mode != LookupMode::Absences {
            refusal = Verdict::Refused(Objection::Unauthorised);
            if is_authorised.is_err() {
                is_authorised = self.check_directory(check_authority).await?;
            }
        }
        let block_time = Timestamp(self.0.latest_block_time_ms.load(Ordering::Relaxed));
        let mut refusals = self.0.record_nodes.refusals.subscribe();
        loop {
            let (Ok(flags) | Err(flags)) = &is_authorised;
            // No extension can reopen the gate of the others, so the ledger's answer is safe.
            let may_settle =
                |trade: &Trade| block_time <= trade.delivery_start.start() + MAX_GATE_EXTENSION;
            let indexes = (0..trades.len()).filter(|&i| flags[i] && may_settle(trades[i]));
            let (indexes, part): (Vec<_>, Vec<_>) = indexes.map(|i| (i, trades[i])).unzip();
            let create_verdict =
                |&flag: &bool| if flag { Verdict::Accepted } else { refusal.clone() };
            let mut verdicts = Vec::from_iter(flags.iter().map(create_verdict));
            if part.is_empty() {
                return Ok((verdicts, None));
            }
            let mut claims = Vec::new();
            for (index, &candidate_index) in indexes.iter().enumerate() {
                let known = candidates[candidate_index].claims.iter();
                claims
                    .extend(known.map(|&(node, claim)| (node, RecordedResult { index, ..claim })));
            }
            // One revoked trade makes a node refuse the lookup of all. It may lie, so the lookup continues.
            let wait_for_revocation = async {
                loop {
                    let _ = refusals.changed().await;
                    if self.synchronize_height().await.is_ok()
                        && let Ok(directory) = self.refresh_directory().await
                        && let Err(new_flags) = check_authority(&directory)
                        && new_flags != *flags
                    {
                        return new_flags;
                    }
                    sleep(HEDGE_DELAY).await;
                }
            };
            let found = tokio::select! {
                found = self.look_up_part(&part, &claims, mode) => found?,
                new_flags = Box::pin(wait_for_revocation) => {
                    is_authorised = Err(new_flags);
                    continue;
                }
            };
            for (index, finding) in indexes.iter().copied().zip(found.findings) {
                verdicts[index] = match finding {
                    Finding::Absent => Verdict::Accepted,
                    Finding::Found { result, .. } => Verdict::Refused(Objection::ReusedId(result)),
                    Finding::Undecided => Verdict::Undecided(Vec::new()),
                };
            }
            for (node, claim) in found.claims {
                if let Verdict::Undecided(claims) = &mut verdicts[indexes[claim.index]] {
                    claims.push((node, claim));
                }
            }
            return Ok((verdicts, found.failure));
        }
    }
}
