//! A client process on a [`Network`]: the real tracker, with a driver whose link the test controls.

use std::time::Duration;

use hinterland_types::{BatchId, Intent, MAX_BATCH_CONFIRMATIONS, Outcome, Slot, Trade};

use super::TaggedUpdates;
use super::contract::Answer;
use super::network::{FIXTURE, Network, SentBatch, create_trade};
use crate::refusals::CheckedRefusals;
use crate::resolution::Resolution;
use crate::submission::{EntryKey, QueuedTrade, UpdateSink};
use crate::tracker::{AbandonedTrade, Duplicate, Tracker};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Link {
    Up,
    /// Nothing is signed or received.
    Down,
    /// Batches are signed, but nothing is sent or received.
    Dropping,
    /// Batches stay in `Network::delayed_batches`.
    Delaying,
    /// The answers to reads are held back.
    SlowReads,
}

struct OpenBatch {
    batch: SentBatch,
    keys: Vec<EntryKey>,
    is_sent: bool,
}

pub struct Process {
    pub tracker: Tracker<u64>,
    pub link: Link,
    pub updates: TaggedUpdates,
    /// The tags of the trades that have been signed, with the intent of the batch.
    pub signed_tags: Vec<(u64, Intent)>,
    pub has_foreign_batch: bool,
    /// How far its lower bound of the chain's time is too low, until it receives the next block.
    pub clock_lag: Duration,
    batches: Vec<OpenBatch>,
    checks: Vec<CheckedRefusals>,
    next_height: usize,
}

impl Process {
    pub fn new(network: &Network) -> Self {
        let mut process = Self {
            tracker: Tracker::new(FIXTURE.chain.clone(), create_trade(0).buyer, Duration::MAX),
            link: Link::Up,
            updates: TaggedUpdates::default(),
            signed_tags: Vec::new(),
            has_foreign_batch: false,
            clock_lag: Duration::ZERO,
            batches: Vec::new(),
            checks: Vec::new(),
            next_height: network.blocks.len() - 2,
        };
        process.receive_blocks(network);
        process
    }

    pub fn submit_trade(&mut self, network: &Network, trade: Trade, intent: Intent, tag: u64) {
        let called_at = network.read_clock().instant;
        self.tracker.insert_trade(QueuedTrade { trade, intent, called_at, recipient: tag });
    }

    pub fn is_idle(&self) -> bool {
        self.batches.is_empty() && self.checks.is_empty() && self.tracker.count_unsigned() == 0
    }

    /// Returns the tags that have got an answer since the previous call.
    pub fn take_answers(&mut self) -> Vec<(u64, Answer)> {
        let pending = self.updates.pending_tags.drain(..).map(|tag| (tag, Outcome::Pending));
        let resolved = self.updates.resolutions.drain(..).map(|(tag, r)| (tag, r.outcome()));
        let outcomes = pending.chain(resolved).map(|(tag, o)| (tag, Answer::Outcome(o)));
        let superseded = self.tracker.take_superseded().into_iter();
        outcomes.chain(superseded.map(|queued| (queued.recipient, Answer::Superseded))).collect()
    }

    pub fn list_abandoned_trades(&self) -> Vec<AbandonedTrade> {
        let mut abandoned = Vec::new();
        for OpenBatch { batch, .. } in &self.batches {
            let SentBatch { id: batch_id, expiry_slot, intent, ref trades } = *batch;
            let create = |trade| AbandonedTrade { batch_id, expiry_slot, intent, trade };
            abandoned.extend(trades.iter().cloned().map(create));
        }
        abandoned
    }

    pub fn send_batches(&mut self, network: &mut Network) {
        let mut now = network.read_clock();
        now.lower_bound -= self.clock_lag;
        now.is_system_time_ahead = !self.clock_lag.is_zero();
        while self.link != Link::Down && self.tracker.count_unsigned() > 0 {
            let (keys, trades, intent) = self.tracker.take_unsigned(MAX_BATCH_CONFIRMATIONS, now);
            if keys.is_empty() {
                break;
            }
            let expiry_slot = self.tracker.compute_expiry_slot(now, Duration::ZERO);
            self.signed_tags.extend(keys.iter().map(|&k| (*self.tracker.get_recipient(k), intent)));
            let batch = SentBatch { id: network.create_batch_id(), expiry_slot, intent, trades };
            self.batches.push(OpenBatch { batch, keys, is_sent: false });
        }
        let queue = match self.link {
            Link::Down | Link::Dropping => return,
            Link::Delaying => &mut network.delayed_batches,
            Link::Up | Link::SlowReads => &mut network.batches,
        };
        for OpenBatch { batch, keys, is_sent } in &mut self.batches {
            if !*is_sent && !keys.iter().any(|&key| self.tracker.is_superseded(key)) {
                *is_sent = true;
                queue.push(batch.clone());
            }
        }
    }

    pub fn receive_blocks(&mut self, network: &Network) {
        if matches!(self.link, Link::Down | Link::Dropping) {
            return;
        }
        for block in &network.blocks[self.next_height..] {
            let slot: Slot = block.results.header().slot;
            let is_foreign = |id: &BatchId| self.batches.iter().all(|open| open.batch.id != *id);
            let follows_foreign_batch = !block.batch_ids.iter().map(is_foreign).is_sorted();
            let has_foreign_batch = block.batch_ids.iter().any(is_foreign);
            self.has_foreign_batch |= has_foreign_batch;
            let is_executed = |open: &OpenBatch| block.batch_ids.contains(&open.batch.id);
            let has_ended =
                |open: &mut OpenBatch| is_executed(open) || open.batch.expiry_slot <= slot;
            let mut executed = Vec::new();
            for open in self.batches.extract_if(.., has_ended) {
                match is_executed(&open) {
                    true => executed.extend(open.keys),
                    false => open.keys.iter().for_each(|&key| self.tracker.enqueue_repetition(key)),
                }
            }
            self.tracker.repeat_underranked_entries(
                network.read_clock(),
                block.results.results(),
                &mut executed,
            );
            self.tracker.remove_abandoned(slot, |id| block.batch_ids.contains(id));
            self.tracker.apply_block(
                &block.results,
                &executed,
                follows_foreign_batch,
                has_foreign_batch,
                &mut self.updates,
            );
        }
        (self.next_height, self.clock_lag) = (network.blocks.len(), Duration::ZERO);
        self.answer_reads(network);
    }

    fn answer_reads(&mut self, network: &Network) {
        let mut reads = self.tracker.take_required_reads();
        if !reads.refusals.is_empty() {
            let (trade, height) = (network.find_pending_trade(), network.get_height());
            let chain = &FIXTURE.chain;
            self.checks.push(CheckedRefusals::new(
                (chain, &[]),
                reads.refusals,
                trade.as_slice(),
                height,
            ));
        }
        if self.link != Link::SlowReads {
            for checked in self.checks.drain(..) {
                self.tracker.apply_checked_refusals(checked, &mut self.updates);
            }
        }
        if reads.needs_open_items {
            self.tracker.apply_open_items(&[], &mut self.updates);
        }
        for Duplicate { location, queued } in reads.duplicates {
            self.updates.add_resolution(queued, Resolution::Final(network.get_result(location)));
        }
        reads.searches.extend(self.tracker.take_required_reads().searches);
        for (queued, resolution) in reads.searches {
            self.updates.add_resolution(queued, resolution);
        }
    }
}
