//! Keeps counterparties at the same pace during an overload.
//!
//! A trade settles at the pace of its slower side. With equal shares alone, small participants stay
//! current while large ones fall behind, and blocks fill with confirmations that cannot settle yet.
//! A participant's *confirmation surplus* is the number of confirmations that it has in any stream,
//! less those that its counterparties have for trades with it.

use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{Batch, MAX_BATCH_CONFIRMATIONS};

use super::queue::{SigningOrder, get_order};
use crate::context::Context;

/// The surplus up to which a signer is not ahead of its counterparties. It allows one full batch, not two.
const MAX_SURPLUS: u64 = 3 * MAX_BATCH_CONFIRMATIONS as u64 / 2;
/// Each batch that a batch would overtake counts this many times, because it leaves its counterparties'
/// confirmations pending. Of the batches that wait at different producers, the oldest therefore goes first.
const OVERTAKING_WEIGHT: u64 = 2;
/// Without sequence numbers, a client is assumed to sign one batch in this many slots.
const SLOTS_PER_UNNUMBERED_BATCH: u64 = 4;
/// After this long without a batch of the signer in any stream, the overtaken ones count as lost. In an
/// overload, a small signer streams a full batch only about every 10 s.
const OVERTAKING_TIMEOUT: Duration = Duration::from_secs(15);
/// An overload ends this long after the latest refusal.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// The signers with a surplus divide this fraction of each block, so a counterparty that confirms
/// none of their trades slows them and does not stop them.
const DECAY_DIVISOR: i64 = 64;

#[derive(Default, Clone)]
struct Participant {
    surplus: i64,
    /// The order of the newest batch in which it has confirmed a trade of its own in this overload.
    newest_batch: Option<SigningOrder>,
    /// When the latest such batch entered a stream.
    streamed_at: Instant,
}

#[derive(Default)]
pub(super) struct Surpluses {
    /// By participant index. It is empty unless there is an overload.
    participants: Vec<Participant>,
    overload_ends_at: Instant,
}

impl Surpluses {
    /// Starts or prolongs the overload.
    pub fn record_refusal(&mut self, context: &Context) {
        self.overload_ends_at = context.now() + OVERLOAD_TIMEOUT;
        self.participants.resize(context.directory.participants().len(), Participant::default());
    }

    /// Counts a verified batch that has entered a stream. Waiting for a counterparty that confirms
    /// nothing would settle no trade, so the trades with one do not count.
    pub fn record_batch(&mut self, context: &Context, batch: &Batch) {
        if self.participants.is_empty() {
            return;
        }
        let directory = &context.directory;
        let Some(signer) = directory.find_participant_index(batch.signer()) else { return };
        let Ok(trades) = batch.resolve_trades(&context.chain, directory) else { return };
        self.participants.resize(directory.participants().len(), Participant::default());
        let order = get_order(batch);
        for parties in (0..batch.trade_count()).map(|index| trades.get_indexes(index)) {
            if signer == parties.buyer || signer == parties.seller {
                let newest_batch = &mut self.participants[signer].newest_batch;
                if newest_batch.is_none_or(|newest| !order.precedes(newest)) {
                    *newest_batch = Some(order);
                }
                self.participants[signer].streamed_at = context.now();
                let counterparty = &mut self.participants[parties.buyer + parties.seller - signer];
                if counterparty.newest_batch.is_some() {
                    counterparty.surplus -= 1;
                    self.participants[signer].surplus += 1;
                }
            }
        }
    }

    pub fn handle_final_block(&mut self, now: Instant, confirmation_count: u32) {
        if now >= self.overload_ends_at {
            self.participants.clear();
        }
        let surpluses = self.participants.iter_mut().map(|participant| &mut participant.surplus);
        let mut surpluses: Vec<_> = surpluses.filter(|surplus| **surplus > 0).collect();
        surpluses.sort();
        // The larger surpluses get the part of the decay that the smaller ones leave.
        let mut remaining_decay = i64::from(confirmation_count) / DECAY_DIVISOR;
        for (remaining_count, surplus) in (1..=surpluses.len() as i64).rev().zip(surpluses) {
            let decay = (remaining_decay / remaining_count).min(*surplus);
            *surplus -= decay;
            remaining_decay -= decay;
        }
    }

    /// Returns by how much `batch` could take its signer's surplus beyond the limit, which is usually 0.
    pub fn get_excess(&self, context: &Context, batch: &Batch) -> u64 {
        let index = context.directory.find_participant_index(batch.signer());
        let Some(&Participant { surplus, streamed_at, newest_batch: Some(newest) }) =
            index.and_then(|index| self.participants.get(index))
        else {
            return 0;
        };
        let mut size = batch.trade_count() as u64;
        if context.now() < streamed_at + OVERTAKING_TIMEOUT {
            size = size.saturating_add(estimate_overtaking_cost(batch, newest));
        }
        size.saturating_add_signed(surplus).saturating_sub(MAX_SURPLUS)
    }
}

/// Returns the weighted number of confirmations that the client has signed between `newest` and `batch`.
fn estimate_overtaking_cost(batch: &Batch, newest: SigningOrder) -> u64 {
    let cost_per_batch = OVERTAKING_WEIGHT * batch.trade_count() as u64;
    match batch.nonce().get_sequence_distance(newest.nonce) {
        ..0 => 0,
        0 => {
            let slot_count = batch.expiry_slot().0.saturating_sub(newest.expiry_slot.0);
            cost_per_batch.saturating_mul(slot_count) / SLOTS_PER_UNNUMBERED_BATCH
        }
        distance => cost_per_batch * (distance as u64 - 1),
    }
}
