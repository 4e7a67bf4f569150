//! What one node has accepted in one attempt, and the attempt's deadlines. None of it is durable.
//!
//! This is Dolev-Strong agreement among the P standbys. An item that an honest validator accepts with
//! k endorsements reaches the honest standby in time, and every validator with k + 1 a step later.
//! Faulty standbys have P − 1 keys, so after P steps all honest validators hold the same items.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Block, BlockRef, ProducerIndex, Role, Term};

use crate::context::Context;
use crate::replica::VerifiedQc;
use crate::{Instant, Timing};

/// Two blocks prove that their producer is faulty.
const MAX_BLOCKS_PER_PRODUCER: usize = 2;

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
    high_qc: VerifiedQc,
    blocks: BTreeMap<ProducerIndex, Vec<Arc<Block>>>,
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
        Self { term, parent, started_at, step, closes_at, high_qc, blocks: BTreeMap::new() }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// The highest accepted certificate.
    pub fn high_qc(&self) -> &VerifiedQc {
        &self.high_qc
    }

    pub fn closes_at(&self) -> Instant {
        self.closes_at
    }

    /// Returns the phase at `now`, and when it ends.
    pub fn get_phase(&self, now: Instant) -> (AttemptPhase, Option<Instant>) {
        let expires_at =
            self.closes_at + self.step * Timing::CLOSED_STEP_COUNT + Timing::SLOW_REPLAY_ALLOWANCE;
        if now < self.closes_at {
            (AttemptPhase::Open, Some(self.closes_at))
        } else if now < expires_at {
            (AttemptPhase::Closed, Some(expires_at))
        } else {
            (AttemptPhase::Expired, None)
        }
    }

    /// Returns whether a node of `role` still accepts an item that `endorsement_count` other nodes
    /// have endorsed.
    fn is_in_time(&self, now: Instant, role: Role, endorsement_count: usize) -> bool {
        let half_step_count = 2 * endorsement_count as u32 + u32::from(role == Role::Producer);
        now < self.started_at + self.step * half_step_count / 2
    }

    pub fn admits_item(&self, context: &Context, item: &VerifiedItem, other_count: usize) -> bool {
        let is_new = match item {
            VerifiedItem::Qc(qc) => qc.view() > self.high_qc.view(),
            VerifiedItem::Block(block) => {
                self.blocks.get(&block.header().producer).is_none_or(|held| {
                    held.len() < MAX_BLOCKS_PER_PRODUCER
                        && held.iter().all(|b| b.id() != block.id())
                })
            }
        };
        is_new && self.is_in_time(context.now.monotonic, context.node.role, other_count)
    }

    /// Requires that `item` is new.
    pub fn insert_item(&mut self, item: &VerifiedItem) {
        match item {
            VerifiedItem::Qc(qc) => self.high_qc = qc.clone(),
            VerifiedItem::Block(block) => {
                self.blocks.entry(block.header().producer).or_default().push(block.clone());
            }
        }
    }

    /// Iterates over the blocks of the producers that have exactly one.
    pub fn iter_blocks(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.blocks.values().filter(|blocks| blocks.len() == 1).flatten()
    }

    /// Returns the highest certified block unless it is final, and else the first that is not invalid
    /// of `preferred` and of [`Self::iter_blocks`].
    pub fn choose_block(
        &self,
        preferred: impl Iterator<Item = BlockRef>,
        is_invalid: impl Fn(BlockRef) -> bool,
    ) -> Option<BlockRef> {
        let certified = Some(self.high_qc.block()).filter(|b| b.height > self.parent.height);
        let mut blocks = preferred.chain(self.iter_blocks().map(|block| block.to_ref()));
        certified.or_else(|| blocks.find(|&block| !is_invalid(block)))
    }
}

#[cfg(test)]
mod tests;
