//! Keeps counterparties at the same pace during an overload.
//!
//! A trade settles at the pace of its slower side. With equal shares alone, small participants stay
//! current while large ones fall behind, and blocks fill with confirmations that cannot settle yet.
//!
//! A participant's *lead* is the number of confirmations that it has queued, less those that its
//! counterparties have queued for trades with it. It changes on admission, so it does not lag by the
//! length of the mempool as the ledger's pending counts do. Only trades with a *backlogged* party
//! count, so a participant whose counterparty is merely absent is not held back by another's flood.

use std::time::Duration;

use hinterland_types::MAX_BATCH_CONFIRMATIONS;

use crate::Instant;

/// An overload ends this long after the mempool was last full or refused a batch.
const OVERLOAD_DURATION: Duration = Duration::from_secs(5);
/// How long a participant stays backlogged. A small one can take that long to be due its next batch.
const BACKLOG_DURATION: Duration = Duration::from_secs(30);
/// The leads may total this fraction of the mempool's capacity, or else one batch per participant.
const LEAD_BUDGET_DIVISOR: usize = 4;
/// A participant whose counterparties never follow keeps this fraction of an equal share.
const MIN_SHARE_DIVISOR: usize = 32;
/// Such participants divide this fraction of each block among them, if that gives each more. A
/// member that withholds its confirmations therefore throttles only counterparties that exceed it.
const TOTAL_DECAY_DIVISOR: usize = 64;

#[derive(Clone, Default)]
struct Participant {
    lead: i64,
    backlogged_until: Instant,
}

#[derive(Default)]
pub(super) struct Overload {
    /// By participant index. It is empty unless there is an overload.
    participants: Vec<Participant>,
    ends_at: Instant,
}

impl Overload {
    /// Starts or prolongs the overload.
    pub fn record_overload(&mut self, now: Instant, participant_count: usize) {
        self.ends_at = now + OVERLOAD_DURATION;
        self.participants.resize(participant_count, Participant::default());
    }

    pub fn is_active(&self) -> bool {
        !self.participants.is_empty()
    }

    pub fn is_backlogged(&self, now: Instant, participant_index: usize) -> bool {
        self.participants.get(participant_index).is_some_and(|p| now < p.backlogged_until)
    }

    /// Counts a queued batch of `signer`, given the buyer and the seller of each of its trades.
    pub fn record_batch(
        &mut self,
        now: Instant,
        signer: usize,
        parties: impl Iterator<Item = [usize; 2]>,
        has_full_share: bool,
        capacity: usize,
    ) {
        let (lead_limit, count) = (self.get_lead_limit(capacity), self.participants.len());
        let Some(participant) = self.participants.get_mut(signer) else { return };
        if has_full_share || participant.lead > lead_limit / 2 {
            participant.backlogged_until = now + BACKLOG_DURATION;
        }
        let is_backlogged = self.is_backlogged(now, signer);
        for [buyer, seller] in parties.filter(|parties| parties.contains(&signer)) {
            let counterparty = buyer + seller - signer;
            if counterparty < count && (is_backlogged || self.is_backlogged(now, counterparty)) {
                self.participants[signer].lead += 1;
                self.participants[counterparty].lead -= 1;
            }
        }
    }

    /// Ends an overload that has passed, or else lowers the positive leads by equal parts of the
    /// total decay, and each by at least the minimum share. Larger leads get what smaller ones leave.
    pub fn record_final_block(&mut self, now: Instant, confirmation_count: usize) {
        if now >= self.ends_at {
            self.participants.clear();
        }
        let divisor = MIN_SHARE_DIVISOR * self.participants.len();
        let leads = self.participants.iter_mut().map(|participant| &mut participant.lead);
        let mut leads: Vec<_> = leads.filter(|lead| **lead > 0).collect();
        leads.sort();
        let mut remaining_decay = confirmation_count / TOTAL_DECAY_DIVISOR;
        for (remaining_count, lead) in (1..=leads.len()).rev().zip(leads) {
            let share = confirmation_count.div_ceil(divisor).max(remaining_decay / remaining_count);
            let decay = share.min(*lead as usize);
            *lead -= decay as i64;
            remaining_decay = remaining_decay.saturating_sub(decay);
        }
    }

    /// Returns whether a batch of `trade_count` could take the lead of `signer` beyond its limit.
    pub fn is_ahead(&self, signer: usize, trade_count: usize, capacity: usize) -> bool {
        let max_lead = self.get_lead_limit(capacity) - trade_count as i64;
        self.participants.get(signer).is_some_and(|participant| participant.lead > max_lead)
    }

    fn get_lead_limit(&self, capacity: usize) -> i64 {
        let share = capacity / LEAD_BUDGET_DIVISOR / self.participants.len().max(1);
        share.max(MAX_BATCH_CONFIRMATIONS) as i64
    }
}

#[cfg(test)]
mod tests;
