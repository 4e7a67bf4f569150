//! Keeps counterparties at the same pace during an overload.
//!
//! A trade settles at the pace of its slower side. With equal shares alone, small participants stay
//! current while large ones fall behind, and blocks fill with confirmations that cannot settle yet.
//! A participant's *confirmation surplus* is the number of confirmations that it has in any stream,
//! less those that its counterparties have for trades with it.

use hinterland_types::{Batch, MAX_BATCH_CONFIRMATIONS, Name};

use crate::context::Context;

/// The surplus from which a signer is ahead of its counterparties.
const MAX_SURPLUS: i64 = MAX_BATCH_CONFIRMATIONS as i64;
/// A signer that is ahead gets this fraction of another's share, so one whose counterparties never
/// follow is slowed in an overload and not stopped.
const AHEAD_SHARE_DIVISOR: u64 = 64;
/// Each final block forgives this fraction of every surplus.
const DECAY_DIVISOR: i64 = 64;

#[derive(Default)]
pub(super) struct Surpluses {
    /// By participant index.
    values: Vec<i64>,
}

impl Surpluses {
    /// Counts a verified batch that has entered a stream.
    pub fn record_batch(&mut self, context: &Context, batch: &Batch) {
        let directory = &context.directory;
        let Some(signer) = directory.find_participant_index(batch.signer()) else { return };
        let Ok(trades) = batch.resolve_trades(&context.chain, directory) else { return };
        self.values.resize(directory.participants().len(), 0);
        for parties in (0..batch.trade_count()).map(|index| trades.get_indexes(index)) {
            if signer == parties.buyer || signer == parties.seller {
                self.values[signer] += 1;
                self.values[parties.buyer + parties.seller - signer] -= 1;
            }
        }
    }

    pub fn apply_decay(&mut self) {
        self.values.iter_mut().for_each(|surplus| *surplus -= *surplus / DECAY_DIVISOR);
    }

    pub fn is_ahead(&self, context: &Context, signer: Name) -> bool {
        let index = context.directory.find_participant_index(signer);
        index.and_then(|index| self.values.get(index)).is_some_and(|&surplus| surplus > MAX_SURPLUS)
    }

    /// Returns what one byte of `signer` counts as in the fair queue.
    pub fn get_cost(&self, context: &Context, signer: Name) -> u64 {
        if self.is_ahead(context, signer) { AHEAD_SHARE_DIVISOR } else { 1 }
    }
}
