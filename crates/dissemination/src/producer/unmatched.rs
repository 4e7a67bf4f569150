//! The confirmations in the streams and in recent blocks whose counterparts are in no stream yet.
//!
//! Each is pending, or becomes pending unless its counterpart reaches the same block. A participant's
//! *surplus* counts those of its confirmations that their counterparties are on course to match, and its
//! *deficit* is the part of the others' surpluses that it has yet to match.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use hinterland_types::clock::Instant;
use hinterland_types::{Batch, BatchId, IdentityDigest, Intent, Nonce, count_quota_units};

use super::readiness::{BatchNumber, Readiness};
use crate::context::Context;

/// Further confirmations are not tracked. The table then takes 70 MB.
const MAX_UNMATCHED_COUNT: usize = 1_000_000;
/// A confirmation is forgotten after this many final blocks, or up to `EXPIRY_PERIOD` more.
const MAX_AGE: u32 = 120;
const EXPIRY_PERIOD: u32 = 16;
/// The counts of recent matches lose this fraction with each final block, so at a steady rate they are
/// the matches of this many blocks. They do not fall while the chain stalls.
pub(super) const RECENT_BLOCK_COUNT: usize = 4;
/// A pair adds at most this to the surplus per recent match, and this without one. The counterparty
/// would need over 128 blocks for any further confirmations, so it withholds them.
const SURPLUS_PER_MATCH: usize = 32;
const MIN_PAIR_SURPLUS: usize = 16;

/// The participant indexes of a signer and its counterparty.
type PairKey = [u32; 2];

struct Confirmation {
    pair: PairKey,
    block_number: u32,
    quota_units: u8,
    /// Its batch, unless its counterparty seems to withhold it.
    awaiting_batch: Option<BatchNumber>,
}

/// The confirmations of one signer for trades with one counterparty.
#[derive(Default, Clone, Copy)]
pub(super) struct Pair {
    unmatched_count: usize,
    recent_match_count: usize,
}

impl Pair {
    fn get_surplus_limit(&self) -> usize {
        MIN_PAIR_SURPLUS + SURPLUS_PER_MATCH * self.recent_match_count
    }

    pub fn get_surplus(&self) -> usize {
        self.unmatched_count.min(self.get_surplus_limit())
    }

    /// Returns how many further confirmations would add to the surplus.
    pub fn get_capacity(&self) -> usize {
        self.get_surplus_limit() - self.get_surplus()
    }
}

#[derive(Default, Clone, Copy)]
pub(super) struct Participant {
    pub surplus: usize,
    pub deficit: usize,
    /// Its surplus, and the confirmations that seem to be withheld.
    pub unmatched_count: usize,
    /// Counts the trades of which it has confirmed either the first or the second side.
    pub recent_match_count: usize,
    /// When its latest batch entered a stream.
    pub streamed_at: Option<Instant>,
    /// The nonce of its batch with the greatest sequence number, or of a later one of another session.
    latest_nonce: Option<Nonce>,
    /// The batches before `latest_nonce` that are in no stream. Some never arrive, so this count decays.
    gap_count: usize,
    /// When a counterparty last matched one of its confirmations.
    pub matched_at: Instant,
}

impl Participant {
    /// Returns how many of its batches precede the one with `nonce`, and are in no stream.
    pub fn count_preceding_batches(&self, nonce: Nonce) -> usize {
        match self.latest_nonce.map_or(0, |latest| nonce.get_sequence_distance(latest)) {
            distance @ 1.. => self.gap_count + distance as usize - 1,
            _ => 0,
        }
    }

    fn record_nonce(&mut self, nonce: Nonce) {
        if self.latest_nonce.is_some_and(|latest| latest.get_sequence_distance(nonce) > 0) {
            self.gap_count = self.gap_count.saturating_sub(1);
        } else {
            self.gap_count = self.count_preceding_batches(nonce);
            self.latest_nonce = Some(nonce);
        }
    }
}

/// Sums over all participants.
#[derive(Default, Clone, Copy)]
pub(super) struct Totals {
    pub surplus: usize,
    pub recent_match_count: usize,
    /// The participants with a surplus or a recent match, as of the latest final block.
    pub active_count: usize,
}

/// No result depends on the order of the hash tables.
#[derive(Default)]
pub(super) struct Unmatched {
    confirmations: HashMap<u64, Confirmation>,
    /// The quota that they use once they are all pending.
    unit_count: usize,
    /// The `block_number` at which each batch was recorded, until a final block executes it.
    recorded_batches: HashMap<BatchId, u32>,
    pairs: HashMap<PairKey, Pair>,
    /// By participant index.
    participants: Vec<Participant>,
    totals: Totals,
    pub readiness: Readiness,
    /// The number of final blocks so far.
    block_number: u32,
}

fn get_key(identity: IdentityDigest) -> u64 {
    identity.0 as u64
}

fn decay_count(count: &mut usize) {
    *count -= count.div_ceil(RECENT_BLOCK_COUNT);
}

impl Unmatched {
    pub fn count_confirmations(&self) -> usize {
        self.confirmations.len()
    }

    pub fn count_units(&self) -> usize {
        self.unit_count
    }

    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn get_participant(&self, index: usize) -> Participant {
        self.participants.get(index).copied().unwrap_or_default()
    }

    /// Returns the participant index of the signer of the unmatched confirmation of `identity`.
    pub fn find_signer(&self, identity: IdentityDigest) -> Option<usize> {
        self.confirmations.get(&get_key(identity)).map(|found| found.pair[0] as usize)
    }

    pub fn get_pair(&self, signer: usize, counterparty: usize) -> Pair {
        self.pairs.get(&[signer as u32, counterparty as u32]).copied().unwrap_or_default()
    }

    /// Records a verified batch of a stream. Each batch counts once, because a confirmation that counted
    /// again after its match would wait for a counterpart that never comes.
    pub fn record_batch(&mut self, context: &Context, batch: &Batch) {
        if self.recorded_batches.insert(batch.id(), self.block_number).is_none() {
            self.record_confirmations(context, batch);
        }
    }

    /// Records a batch of a final block. The pool accepts no further copy of it.
    pub fn record_final_batch(&mut self, context: &Context, batch: &Batch) {
        if self.recorded_batches.remove(&batch.id()).is_none() {
            self.record_confirmations(context, batch);
        }
    }

    fn record_confirmations(&mut self, context: &Context, batch: &Batch) {
        let directory = &context.directory;
        let Some(signer) = directory.find_participant_index(batch.signer()) else { return };
        let Ok(trades) = batch.resolve_trades(&context.chain, directory) else { return };
        self.participants.resize(directory.participants().len(), Participant::default());
        let participant = &mut self.participants[signer];
        participant.streamed_at = Some(context.now());
        participant.record_nonce(batch.nonce());
        let is_withdrawal = batch.intent() == Intent::Withdraw;
        let has_space = self.confirmations.len() < MAX_UNMATCHED_COUNT;
        let batch_number = self.readiness.get_next_number();
        let mut awaited_count = 0;
        for (trade_index, &identity) in batch.get_digests().identities.iter().enumerate() {
            let parties = trades.get_indexes(trade_index);
            let is_party = signer == parties.buyer || signer == parties.seller;
            match self.confirmations.entry(get_key(identity)) {
                Entry::Vacant(entry) if is_party && has_space && !is_withdrawal => {
                    let counterparty = parties.buyer + parties.seller - signer;
                    let pair = [signer as u32, counterparty as u32];
                    let counts = self.pairs.entry(pair).or_default();
                    let is_awaited = counts.unmatched_count < counts.get_surplus_limit();
                    counts.unmatched_count += 1;
                    self.participants[signer].unmatched_count += 1;
                    self.participants[signer].surplus += usize::from(is_awaited);
                    self.participants[counterparty].deficit += usize::from(is_awaited);
                    self.totals.surplus += usize::from(is_awaited);
                    awaited_count += usize::from(is_awaited);
                    let awaiting_batch = is_awaited.then_some(batch_number);
                    let quota_units = count_quota_units(&batch.get_trade(trade_index));
                    self.unit_count += usize::from(quota_units);
                    entry.insert(Confirmation {
                        pair,
                        quota_units,
                        block_number: self.block_number,
                        awaiting_batch,
                    });
                }
                Entry::Occupied(entry)
                    if (entry.get().pair[0] as usize == signer) == is_withdrawal =>
                {
                    let confirmation = entry.remove();
                    self.record_removal(
                        context.now(),
                        confirmation,
                        (!is_withdrawal).then_some(signer),
                    );
                }
                _ => {}
            }
        }
        self.readiness.record_batch(context.now(), batch, awaited_count);
    }

    /// Records that `second_signer` has matched `confirmation`, or else that it is withdrawn.
    #[inline]
    fn record_removal(
        &mut self,
        now: Instant,
        confirmation: Confirmation,
        second_signer: Option<usize>,
    ) {
        self.unit_count -= usize::from(confirmation.quota_units);
        if let Some(number) = confirmation.awaiting_batch {
            self.readiness.record_match(now, number);
        }
        let pair = self.pairs.get_mut(&confirmation.pair).expect("every confirmation is counted");
        let old_surplus = pair.get_surplus();
        pair.unmatched_count -= 1;
        pair.recent_match_count += usize::from(second_signer.is_some());
        let counterparty = &mut self.participants[confirmation.pair[1] as usize];
        counterparty.deficit = counterparty.deficit - old_surplus + pair.get_surplus();
        let first_signer = &mut self.participants[confirmation.pair[0] as usize];
        first_signer.unmatched_count -= 1;
        first_signer.surplus = first_signer.surplus - old_surplus + pair.get_surplus();
        self.totals.surplus = self.totals.surplus - old_surplus + pair.get_surplus();
        if let Some(index) = second_signer {
            self.totals.recent_match_count += 2;
            first_signer.matched_at = now;
            first_signer.recent_match_count += 1;
            self.participants[index].recent_match_count += 1;
        }
    }

    pub fn handle_final_block(&mut self) {
        self.block_number = self.block_number.wrapping_add(1);
        if self.block_number.is_multiple_of(EXPIRY_PERIOD) {
            self.remove_old_confirmations();
        }
        for participant in &mut self.participants {
            (participant.surplus, participant.deficit, participant.unmatched_count) = (0, 0, 0);
            decay_count(&mut participant.recent_match_count);
            decay_count(&mut participant.gap_count);
        }
        self.totals = Totals::default();
        self.pairs.retain(|&key, pair| {
            decay_count(&mut pair.recent_match_count);
            let [signer, counterparty] = key.map(|index| index as usize);
            self.participants[signer].surplus += pair.get_surplus();
            self.participants[signer].unmatched_count += pair.unmatched_count;
            self.participants[counterparty].deficit += pair.get_surplus();
            pair.unmatched_count + pair.recent_match_count > 0
        });
        for &Participant { surplus, recent_match_count, .. } in &self.participants {
            self.totals.surplus += surplus;
            self.totals.recent_match_count += recent_match_count;
            self.totals.active_count += usize::from(surplus + recent_match_count > 0);
        }
    }

    /// The caller recomputes the surpluses.
    fn remove_old_confirmations(&mut self) {
        self.confirmations.retain(|_, Confirmation { pair, block_number, quota_units, .. }| {
            let is_old = self.block_number.wrapping_sub(*block_number) >= MAX_AGE;
            if is_old {
                self.unit_count -= usize::from(*quota_units);
                self.pairs.get_mut(pair).expect("every confirmation is counted").unmatched_count -=
                    1;
            }
            !is_old
        });
        self.recorded_batches.retain(|_, number| self.block_number.wrapping_sub(*number) < MAX_AGE);
        self.confirmations.shrink_to(8 * self.confirmations.len());
        self.pairs.shrink_to(8 * self.pairs.len());
    }
}
