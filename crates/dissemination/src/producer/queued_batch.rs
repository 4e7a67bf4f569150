//! An admitted batch, with the sample of its trades from which pacing estimates its effect.

use std::cell::Cell;
use std::sync::Arc;

use foldhash::HashSet;
use hinterland_types::clock::Instant;
use hinterland_types::{Batch, IdentityDigest, Intent};

use crate::context::Context;

const SAMPLE_SIZE: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct SampledTrade {
    pub identity: IdentityDigest,
    /// Its participant index. The trade of an agent has none.
    pub counterparty: Option<usize>,
}

/// An estimate of what a batch would change by entering the stream, in confirmations.
#[derive(Clone, Copy)]
pub(super) struct Effect {
    pub match_count: usize,
    pub is_mostly_matched: bool,
    /// What it would add to its signer's surplus.
    pub addition: usize,
    /// The same, including the confirmations that would seem to be withheld.
    pub gross_addition: usize,
    pub expires_at: Instant,
}

#[derive(Clone)]
pub(super) struct QueuedBatch {
    pub batch: Arc<Batch>,
    pub admitted_at: Instant,
    /// The signer's participant index, if it has one.
    pub signer_index: Option<usize>,
    /// Sorted by counterparty. It is empty for withdrawals, which neither match nor await anything.
    pub sample: Vec<SampledTrade>,
    pub effect: Cell<Option<Effect>>,
}

impl QueuedBatch {
    pub fn new(context: &Context, batch: Arc<Batch>) -> Self {
        let find_index = |name| context.directory.find_participant_index(name);
        let signer = batch.signer();
        let trade_count = if batch.intent() == Intent::Withdraw { 0 } else { batch.trade_count() };
        let sample_size = trade_count.min(SAMPLE_SIZE);
        let mut sample = Vec::from_iter((0..sample_size).map(|index| {
            let trade_index = (2 * index + 1) * trade_count / (2 * sample_size);
            let trade = batch.get_trade(trade_index);
            let other = if *trade.buyer == signer { trade.seller } else { trade.buyer };
            SampledTrade {
                identity: batch.get_digests().identities[trade_index],
                counterparty: find_index(*other).filter(|_| trade.has_party(signer)),
            }
        }));
        sample.sort_by_key(|trade| trade.counterparty);
        let signer_index = find_index(signer);
        Self { batch, admitted_at: context.now(), signer_index, sample, effect: Cell::new(None) }
    }

    /// Returns the number of trades for which `sampled_count` trades of the sample stand.
    pub fn scale_count(&self, sampled_count: usize) -> usize {
        sampled_count * self.batch.trade_count() / self.sample.len().max(1)
    }

    /// Returns whether this batch may enter the stream before the `earlier` ones of its signer. No
    /// correction passes what it corrects, and transactions keep their order.
    pub fn may_pass<'a>(&self, mut earlier: impl Iterator<Item = &'a Batch>) -> bool {
        if self.batch.transaction().is_some() {
            return earlier.all(|other| other.transaction().is_none());
        }
        let is_confirm = |batch: &Batch| batch.intent().to_original().is_confirm();
        let mut identities = None;
        earlier.filter(|other| !is_confirm(&self.batch) || !is_confirm(other)).all(|other| {
            let identities = identities.get_or_insert_with(|| {
                HashSet::from_iter(self.batch.get_digests().identities.iter().map(|id| id.0))
            });
            other.get_digests().identities.iter().all(|id| !identities.contains(&id.0))
        })
    }
}
