//! Keeps the batches that have made a block too slow out of the following blocks.
//!
//! The batches of such a block are *deferred* in groups. Later blocks *retry* one group each, and halve
//! it if they are too slow as well. So the cheap batches settle, and an expensive one gets a block of its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hinterland_ledger::BlockTemplate;
use hinterland_types::{Batch, BatchId, Block, Height};

use crate::Instant;
use crate::context::Context;
use crate::replica::Replica;

/// After a fallback block, the other batches get this long before a retry risks the next one.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// A group that has waited this long is retried without that pause.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// The wait of a batch that was too slow in a retry of its own.
const SINGLE_BATCH_BACKOFF: Duration = Duration::from_secs(30);
/// After this many slow blocks of new batches in a row, those are no cheaper than the deferred ones.
const MAX_LOSS_COUNT: u32 = 2;
/// A build may run beside one slow build whose height is final.
const MAX_RUNNING_BUILDS: usize = 2;
/// A faulty leader can request any number of builds while no block becomes final.
const MAX_TRACKED_BUILDS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Final,
    LostToRegularBlock,
    LostToFallbackBlock,
}

struct Build {
    template: BlockTemplate,
    batches: Vec<Arc<Batch>>,
    is_retry: bool,
    started_at: Instant,
    finished_at: Option<Instant>,
    outcome: Option<Outcome>,
    /// Whether the build has been found to be both slow and lost.
    is_blamed: bool,
}

struct Group {
    batches: Vec<Arc<Batch>>,
    /// The earliest time of its retry.
    retry_at: Instant,
}

#[derive(Default)]
pub(super) struct Deferrals {
    /// The regular builds that run, or whose height is not final.
    builds: Vec<Build>,
    groups: Vec<Group>,
    /// The slow blocks of new batches since the last final one.
    loss_count: u32,
    /// Whether this producer's latest block is lost. The leader then asks a backup before a slow build ends.
    has_lost_block: bool,
    /// Whether a slow block has lost to a fallback block, and no regular block has been final since. The
    /// work of its slot may be the cause, for which validators wait only in an empty block.
    needs_empty_block: bool,
    /// The greatest height at which another producer's slow block has been lost.
    observed_height: Height,
    /// When the latest fallback block became final.
    fallback_at: Option<Instant>,
}

impl Deferrals {
    pub fn can_start_build(&self) -> bool {
        let running = || self.builds.iter().filter(|build| build.finished_at.is_none());
        running().count() < MAX_RUNNING_BUILDS && running().all(|build| build.is_blamed)
    }

    /// Returns whether the next block would retry a single batch. It starts before its slot, because the
    /// validators' timeout runs from the previous final block.
    pub fn has_single_retry(&self, context: &Context, replica: &Replica) -> bool {
        let index = self.choose_group(context, replica).filter(|_| !self.needs_empty_block);
        index.is_some_and(|index| self.groups[index].batches.len() == 1)
    }

    /// Returns the batches of the block of `template`, and records its build. `select_batches` selects
    /// among the batches that satisfy its argument. A backup must be quick, and so retries nothing.
    pub fn start_build(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        template: BlockTemplate,
        is_backup: bool,
        select_batches: impl Fn(&mut Context, &dyn Fn(&Batch) -> bool) -> Vec<Arc<Batch>>,
    ) -> Vec<Arc<Batch>> {
        let mut batches = Vec::new();
        while batches.is_empty()
            && !is_backup
            && !self.needs_empty_block
            && let Some(index) = self.choose_group(context, replica)
        {
            let ids = collect_ids(&self.groups[index].batches);
            batches = select_batches(context, &|batch| ids.contains(&batch.id()));
            if batches.is_empty() {
                self.groups.remove(index);
            }
        }
        let is_retry = !batches.is_empty();
        if !is_retry {
            let ids = collect_ids(self.groups.iter().flat_map(|group| &group.batches));
            let is_eligible = |batch: &Batch| !self.needs_empty_block && !ids.contains(&batch.id());
            batches = select_batches(context, &is_eligible);
        }
        if self.builds.len() >= MAX_TRACKED_BUILDS {
            self.builds.extract_if(.., |build| build.finished_at.is_some()).next();
        }
        self.builds.push(Build {
            template,
            batches: batches.clone(),
            is_retry,
            started_at: context.now.monotonic,
            finished_at: None,
            outcome: None,
            is_blamed: false,
        });
        batches
    }

    /// Returns whether the latest build is a retry.
    pub fn is_retrying(&self) -> bool {
        self.builds.last().is_some_and(|build| build.is_retry)
    }

    pub fn finish_build(&mut self, context: &Context, template: &BlockTemplate) {
        for build in self.builds.iter_mut().filter(|build| build.template == *template) {
            build.finished_at = Some(context.now.monotonic);
        }
    }

    pub fn handle_final_block(&mut self, context: &Context, block: &Block) {
        let header = block.header();
        let undecided = self.builds.iter_mut().filter(|build| build.outcome.is_none());
        for build in undecided.filter(|build| build.template.parent.height < header.height) {
            let BlockTemplate { producer, attempt, .. } = build.template;
            self.has_lost_block = (producer, attempt) != (header.producer, header.attempt);
            build.outcome = Some(match (self.has_lost_block, header.is_fallback()) {
                (false, _) => Outcome::Final,
                (true, false) => Outcome::LostToRegularBlock,
                (true, true) => Outcome::LostToFallbackBlock,
            });
            if !self.has_lost_block && !build.is_retry && !build.batches.is_empty() {
                self.loss_count = 0;
            }
        }
        if header.is_fallback() {
            self.fallback_at = Some(context.now.monotonic);
        } else {
            self.needs_empty_block = false;
        }
        if !self.groups.is_empty() {
            let ids = collect_ids(block.batches());
            self.remove_batches(|batch| {
                ids.contains(&batch.id()) || batch.expiry_slot() <= header.slot
            });
        }
    }

    /// Defers the batches of each lost block that was slow to build, or too slow for a quorum to replay.
    pub fn defer_slow_batches(&mut self, context: &Context, replica: &Replica) {
        let timeout = context.timing.producer_timeout + 3 * replica.overruns().get_fixed_excess();
        let mut builds = std::mem::take(&mut self.builds);
        for build in builds.iter_mut().filter(|build| !build.is_blamed) {
            let end = build.finished_at.unwrap_or(context.now.monotonic);
            let is_slow = end >= build.started_at + timeout;
            build.is_blamed = match build.outcome {
                None | Some(Outcome::Final) => false,
                Some(Outcome::LostToRegularBlock) => is_slow,
                Some(Outcome::LostToFallbackBlock) => is_slow || context.data.is_quorum_overrun(),
            };
            if build.is_blamed {
                self.needs_empty_block |= build.outcome == Some(Outcome::LostToFallbackBlock);
                self.loss_count += u32::from(!build.is_retry && !build.batches.is_empty());
                self.defer_batches(context, std::mem::take(&mut build.batches), build.is_retry);
            }
        }
        builds.retain(|build| build.outcome.is_none() || build.finished_at.is_none());
        self.builds = builds;
        for (block, started_at) in replica.iter_obsolete_replays() {
            if block.header().height > self.observed_height && context.is_due(*started_at + timeout)
            {
                self.observed_height = block.header().height;
                self.handle_failed_retry(context, block);
            }
        }
    }

    /// Spares this producer the retry that another one has made in `block`. That defers no further
    /// batch, because a faulty producer could add any to an expensive one.
    fn handle_failed_retry(&mut self, context: &Context, block: &Block) {
        let ids = collect_ids(self.groups.iter().flat_map(|group| &group.batches));
        if block.batches().iter().all(|batch| ids.contains(&batch.id())) {
            self.defer_batches(context, block.batches().to_vec(), true);
        }
    }

    /// The size of a block does not count the work of its transactions, so those are blamed first. A block
    /// above `base_block_size` is left to the limit on sizes.
    fn defer_batches(&mut self, context: &Context, mut batches: Vec<Arc<Batch>>, is_retry: bool) {
        let now = context.now.monotonic;
        let ids = collect_ids(&batches);
        self.remove_batches(|batch| ids.contains(&batch.id()));
        let is_transaction = |batch: &Arc<Batch>| batch.transaction().is_some();
        let transaction_count = batches.iter().filter(|batch| is_transaction(batch)).count();
        let size: usize = batches.iter().map(|batch| batch.trade_count()).sum();
        if (1..batches.len()).contains(&transaction_count) {
            batches.retain(is_transaction);
            self.groups.push(Group { batches, retry_at: now });
        } else if batches.len() == 1 {
            self.groups.push(Group {
                batches,
                retry_at: now + SINGLE_BATCH_BACKOFF * u32::from(is_retry),
            });
        } else if !batches.is_empty() && size <= context.chain.parameters().base_block_size as usize
        {
            let second_half = batches.split_off(batches.len() / 2);
            let halves = [batches, second_half];
            self.groups.extend(halves.map(|batches| Group { batches, retry_at: now }));
        }
    }

    fn remove_batches(&mut self, must_remove: impl Fn(&Batch) -> bool) {
        self.groups.retain_mut(|group| {
            group.batches.retain(|batch| !must_remove(batch));
            !group.batches.is_empty()
        });
    }

    /// Returns the index of the group to retry. That is the oldest, or the smallest while new batches
    /// are too slow as well.
    fn choose_group(&self, context: &Context, replica: &Replica) -> Option<usize> {
        // Other blocks pass only one slow task.
        if replica.iter_obsolete_replays().next().is_some()
            || self.builds.iter().any(|build| build.finished_at.is_none())
        {
            return None;
        }
        let groups = self.groups.iter().enumerate();
        let mut due = groups.filter(|(_, group)| context.is_due(group.retry_at));
        if self.loss_count >= MAX_LOSS_COUNT {
            return due.min_by_key(|(_, group)| group.batches.len()).map(|(index, _)| index);
        }
        let is_calm = !self.has_lost_block
            && replica.tree().iter_entries().all(|entry| !entry.block.header().is_fallback())
            && self.fallback_at.is_none_or(|at| context.is_due(at + RETRY_PAUSE))
            && context.is_due(replica.overruns().get_recovery_time(context));
        let group =
            due.find(|(_, group)| is_calm || context.is_due(group.retry_at + MAX_RETRY_DELAY));
        group.map(|(index, _)| index)
    }
}

fn collect_ids<'a>(batches: impl IntoIterator<Item = &'a Arc<Batch>>) -> BTreeSet<BatchId> {
    batches.into_iter().map(|batch| batch.id()).collect()
}
