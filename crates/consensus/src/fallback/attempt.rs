//! What one node has accepted in one attempt, and the attempt's deadlines. None of it is durable.
//!
//! This is Dolev-Strong agreement among the P standbys. An item that an honest validator accepts with
//! k endorsements reaches the honest standby in time, and every validator with k + 1 a step later.
//! Faulty standbys have P − 1 keys, so after P steps all honest validators hold the same items.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Block, BlockRef, ProducerIndex, Role, Term};

use crate::replica::{MAX_FALLBACK_BLOCKS_PER_PRODUCER, VerifiedQc};
use crate::{Instant, Timing};

/// A verified certificate, or a verified fallback block of the attempt's parent.
#[derive(Clone)]
pub(crate) enum VerifiedItem {
    Qc(VerifiedQc),
    Block(Arc<Block>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum AttemptPhase {
    /// Items are accepted. Validators vote in rounds 1 and 2.
    Open,
    /// The choice is fixed. Validators vote in rounds 3 and 4.
    Closed,
    /// Validators also time out for the next attempt.
    Expired,
}

pub(crate) struct Attempt {
    term: Term,
    /// The final block.
    parent: BlockRef,
    started_at: Instant,
    step: Duration,
    closes_at: Instant,
    expires_at: Instant,
    /// What `expires_at` becomes once a withheld certificate is accepted.
    extended_expiry: Instant,
    high_qc: VerifiedQc,
    blocks: BTreeMap<ProducerIndex, Vec<BlockRef>>,
}

/// Returns how many times longer the steps of the attempt `term` are. Odd attempts grow until they fit
/// any network delay, and even ones stay short for a network that has recovered.
pub(crate) fn get_step_factor(term: Term) -> u32 {
    let odd_number = term.find_attempt_number().filter(|number| number % 2 == 1);
    odd_number.map_or(1, |number| number.div_ceil(2))
}

impl Attempt {
    pub fn new(
        timing: &Timing,
        now: Instant,
        term: Term,
        parent: BlockRef,
        high_qc: VerifiedQc,
    ) -> Self {
        let step = timing.attempt_step * get_step_factor(term);
        // The extra step lets the first attempt accept its own round 1 certificate.
        let started_at = now + step * u32::from(term.find_attempt_number() == Some(0));
        let closes_at = started_at + step * timing.open_step_count;
        let expires_at = closes_at + step * Timing::CLOSED_STEP_COUNT;
        Self {
            term,
            parent,
            started_at,
            step,
            closes_at,
            expires_at,
            // The withheld block may have a withheld parent, and wait for the replay of a third.
            extended_expiry: expires_at + 2 * timing.replay_budget,
            high_qc,
            blocks: BTreeMap::new(),
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn parent(&self) -> BlockRef {
        self.parent
    }

    /// The highest accepted certificate.
    pub fn high_qc(&self) -> &VerifiedQc {
        &self.high_qc
    }

    /// Returns the phase at `now`, and when it ends.
    pub fn get_phase(&self, now: Instant) -> (AttemptPhase, Option<Instant>) {
        if now < self.closes_at {
            (AttemptPhase::Open, Some(self.closes_at))
        } else if now < self.expires_at {
            (AttemptPhase::Closed, Some(self.expires_at))
        } else {
            (AttemptPhase::Expired, None)
        }
    }

    /// Returns whether a node of `role` still accepts an item that `endorsement_count` other nodes
    /// have endorsed.
    pub fn is_in_time(&self, now: Instant, role: Role, endorsement_count: usize) -> bool {
        let half_step_count = 2 * endorsement_count as u32 + u32::from(role == Role::Producer);
        now < self.started_at + self.step * half_step_count / 2
    }

    pub fn is_new(&self, item: &VerifiedItem) -> bool {
        match item {
            VerifiedItem::Qc(qc) => qc.view() > self.high_qc.view(),
            VerifiedItem::Block(block) => {
                self.blocks.get(&block.header().producer).is_none_or(|blocks| {
                    blocks.len() < MAX_FALLBACK_BLOCKS_PER_PRODUCER
                        && !blocks.contains(&block.to_ref())
                })
            }
        }
    }

    /// Requires that `item` is new.
    pub fn insert_item(&mut self, item: &VerifiedItem) {
        match item {
            VerifiedItem::Qc(qc) => {
                if qc.view().term < self.term {
                    self.expires_at = self.extended_expiry;
                }
                self.high_qc = qc.clone();
            }
            VerifiedItem::Block(block) => {
                self.blocks.entry(block.header().producer).or_default().push(block.to_ref());
            }
        }
    }

    /// Returns the highest certified block unless it is final, and else the block of the first
    /// producer whose only block is not invalid.
    pub fn choose_block(&self, is_invalid: impl Fn(BlockRef) -> bool) -> Option<BlockRef> {
        let certified = Some(self.high_qc.block()).filter(|b| b.height > self.parent.height);
        let only_blocks = self.blocks.values().filter(|blocks| blocks.len() == 1);
        certified.or_else(|| only_blocks.map(|blocks| blocks[0]).find(|&block| !is_invalid(block)))
    }
}

#[cfg(test)]
mod tests;
