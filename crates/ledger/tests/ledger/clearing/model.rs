//! A model that recomputes everything from plain lists, as `docs/reference/clearing-rules.md` defines it.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::PaymentDirection::FromParticipant;
use hinterland_types::TransactionOutcome::*;

use super::*;

pub const UTILITY_COUNT: u16 = 4;
/// The four utilities and a house account, each with its participant index.
pub const PARTICIPANTS: [u16; 5] = [0, 1, 2, 3, FUND];
pub const CREDIT_LIMIT: i128 = 300 * UNIT;

/// Positive amounts are owed by the participant.
#[derive(Debug, Clone, Copy)]
pub struct ModelObligation {
    pub cycle: Name,
    pub participant: Name,
    pub amount: i128,
    pub paid_amount: i128,
}

#[derive(Default, Clone)]
pub struct Model {
    pub now: u32,
    /// Those that have settled and are not cancelled.
    pub trades: Vec<Trade>,
    pub booked_ids: BTreeSet<TradeId>,
    /// Each has been posted under one of `transfer_references`.
    pub transfers: Vec<TransferRow>,
    pub transfer_references: BTreeSet<PaymentReference>,
    pub suspended: BTreeSet<Name>,
    /// Each with the part that paid an obligation, and whether it is reversed.
    pub payments: Vec<(PaymentRow, i128, bool)>,
    pub obligations: Vec<ModelObligation>,
    pub cycles: Vec<Name>,
    pub collateral: BTreeMap<Name, i128>,
    pub risk_prices: BTreeMap<Name, i128>,
}

pub fn get_sign(direction: PaymentDirection) -> i128 {
    if direction == FromParticipant { 1 } else { -1 }
}

pub fn get_side(trade: &Trade, participant: Name) -> i128 {
    i128::from(trade.buyer == participant) - i128::from(trade.seller == participant)
}

impl Model {
    pub fn iter_obligations(&self, participant: Name) -> impl Iterator<Item = &ModelObligation> {
        self.obligations.iter().filter(move |obligation| obligation.participant == participant)
    }

    /// Every unit that a participant has earned or paid is in exactly one cycle, or still open.
    pub fn get_balance(&self, participant: Name) -> i128 {
        let traded = self.trades.iter().map(|t| {
            -get_side(t, participant) * i128::from(t.quantity_mwh.0) * i128::from(t.price_per_mwh.0)
        });
        let payments = self
            .payments
            .iter()
            .filter(|(row, _, is_reversed)| row.participant == participant && !is_reversed);
        let paid = payments.map(|(row, ..)| get_sign(row.direction) * row.amount.0);
        let in_cycles = self.iter_obligations(participant).map(|o| o.amount - o.paid_amount);
        let transfers = self.transfers.iter().filter(|row| row.participant == participant);
        traded.chain(paid).chain(in_cycles).chain(transfers.map(|row| row.amount.0)).sum()
    }

    pub fn list_positions(&self, participant: Name) -> BTreeMap<(u32, Name), i128> {
        let mut positions = BTreeMap::new();
        for trade in &self.trades {
            let count = u32::from(trade.duration_min / 15);
            let share = i128::from(trade.quantity_mwh.0) * 100 / i128::from(count);
            for period in (trade.delivery_start.0..).take(count as usize) {
                *positions.entry((period, trade.zone)).or_default() +=
                    get_side(trade, participant) * share;
            }
        }
        positions.retain(|&(period, _), net| *net != 0 && period + 7 * 96 > self.now);
        positions
    }

    pub fn get_headroom(&self, participant: Name) -> i128 {
        let positions = self.list_positions(participant).into_iter();
        let short = positions.filter(|&((period, _), net)| period >= self.now && net < 0);
        let short: i128 =
            short.map(|((_, zone), net)| -net * self.risk_prices.get(&zone).unwrap_or(&0)).sum();
        let unpaid: i128 =
            self.iter_obligations(participant).map(|o| (o.amount - o.paid_amount).max(0)).sum();
        let exposure = unpaid + (short + 99) / 100 - self.get_balance(participant);
        CREDIT_LIMIT + self.collateral.get(&participant).unwrap_or(&0) - exposure
    }

    fn is_covered(&self, trade: &Trade, party: Name) -> bool {
        if self.risk_prices.get(&trade.zone).is_none_or(|&price| price == 0) {
            let payer = if trade.price_per_mwh.0 < 0 { trade.seller } else { trade.buyer };
            return party != payer || trade.compute_amount().0.abs() <= self.get_headroom(payer);
        }
        let mut next = self.clone();
        next.trades.push(trade.clone());
        next.get_headroom(party) >= self.get_headroom(party).min(0)
    }

    pub fn confirm_trade(&mut self, trade: &Trade) -> Outcome {
        if self.suspended.iter().any(|&name| trade.has_party(name)) {
            return Outcome::Suspended;
        }
        if !(self.is_covered(trade, trade.buyer) && self.is_covered(trade, trade.seller)) {
            return Outcome::CreditRejected;
        }
        self.trades.push(trade.clone());
        Outcome::Settled
    }

    fn find_obligation(&mut self, participant: Name, cycle: Name) -> Option<&mut ModelObligation> {
        self.obligations.iter_mut().find(|o| (o.participant, o.cycle) == (participant, cycle))
    }

    fn record_row(&mut self, row: &PaymentRow) -> TransactionOutcome {
        if let Some((earlier, ..)) =
            self.payments.iter().find(|(p, ..)| p.reference == row.reference)
        {
            return if earlier == row { AlreadyRecorded } else { DuplicateReference };
        }
        let (sign, amount) = (get_sign(row.direction), row.amount.0);
        let mut part = 0;
        if let Some(cycle) = row.cycle {
            let obligation = self.find_obligation(row.participant, cycle);
            let Some(obligation) = obligation.filter(|o| o.amount.signum() == sign) else {
                return UnknownObligation;
            };
            part = amount.min((obligation.amount - obligation.paid_amount).abs());
            if sign < 0 && part < amount {
                return ObligationExceeded;
            }
            obligation.paid_amount += sign * part;
        } else if sign < 0 && amount > self.get_headroom(row.participant) {
            return CreditExceeded;
        }
        self.payments.push((row.clone(), sign * part, false));
        Applied
    }

    fn close_cycle(&mut self, cycle: Name) -> TransactionOutcome {
        if self.cycles.contains(&cycle) {
            return NameInUse;
        }
        self.cycles.push(cycle);
        for participant in (0..UTILITY_COUNT).map(get_utility_name) {
            let payout_limit = self.get_headroom(participant).max(0);
            let amount = -self.get_balance(participant).min(payout_limit) / 1_000 * 1_000;
            let unpaid = self.iter_obligations(participant).filter(|o| o.paid_amount != o.amount);
            if amount != 0 && unpaid.count() < 30 {
                self.obligations.push(ModelObligation {
                    cycle,
                    participant,
                    amount,
                    paid_amount: 0,
                });
            }
        }
        Applied
    }

    fn reverse_payment(&mut self, reference: &PaymentReference) -> TransactionOutcome {
        let payment = self.payments.iter_mut().find(|(row, ..)| row.reference == *reference);
        let (row, part, is_reversed) = payment.expect("the generator names a recorded payment");
        if std::mem::replace(is_reversed, true) {
            return AlreadyReversed;
        }
        if let (participant, Some(cycle), part) = (row.participant, row.cycle, *part) {
            self.find_obligation(participant, cycle).unwrap().paid_amount -= part;
        }
        Applied
    }

    fn book_trade(&mut self, trade: &Trade) {
        self.booked_ids.insert(trade.trade_id.clone());
        self.trades.push(trade.clone());
    }

    fn cancel_trade(&mut self, trade: &Trade, replacement: Option<&Trade>) -> TransactionOutcome {
        let Some(index) = self.trades.iter().position(|other| other == trade) else {
            return AlreadyCancelled;
        };
        if replacement.is_some_and(|trade| self.booked_ids.contains(&trade.trade_id)) {
            return TradeIdInUse;
        }
        self.trades.remove(index);
        replacement.into_iter().for_each(|trade| self.book_trade(trade));
        Applied
    }

    fn close_out(
        &mut self,
        participant: Name,
        confirmed_by: Option<Name>,
        trade: &Trade,
    ) -> TransactionOutcome {
        let other = trade.get_other_party(participant);
        if !self.suspended.contains(&participant) {
            NotSuspended
        } else if other != get_utility_name(FUND) && confirmed_by != Some(other) {
            NotConfirmed
        } else if !self.is_covered(trade, other) {
            CreditExceeded
        } else if self.booked_ids.contains(&trade.trade_id) {
            TradeIdInUse
        } else {
            self.book_trade(trade);
            Applied
        }
    }

    /// The generator's first row is the fund's, and its second a member's.
    fn post_entries(
        &mut self,
        reference: &PaymentReference,
        rows: &[TransferRow],
    ) -> TransactionOutcome {
        let TransferRow { participant, amount: Amount(amount), cycle } = rows[1];
        if self.transfer_references.contains(reference) {
            return DuplicateReference;
        }
        if amount > 0 && amount > self.get_headroom(rows[0].participant) {
            return CreditExceeded;
        }
        if let Some(cycle) = cycle {
            let obligation = self.find_obligation(participant, cycle);
            let Some(obligation) = obligation.filter(|o| o.amount.signum() == amount.signum())
            else {
                return UnknownObligation;
            };
            if (obligation.paid_amount + amount).abs() > obligation.amount.abs() {
                return ObligationExceeded;
            }
            obligation.paid_amount += amount;
        }
        self.transfer_references.insert(reference.clone());
        self.transfers.extend_from_slice(rows);
        Applied
    }

    /// Returns the outcome, and adds those of the rows to `row_outcomes`. The caller sets risk prices.
    pub fn execute_action(
        &mut self,
        action: &AdminAction,
        row_outcomes: &mut Vec<TransactionOutcome>,
    ) -> TransactionOutcome {
        match *action {
            AdminAction::SetCollateral { participant, collateral } => {
                self.collateral.insert(participant, collateral.0);
            }
            AdminAction::CloseCycle { cycle, .. } => return self.close_cycle(cycle),
            AdminAction::RecordPayments { ref payments } => {
                row_outcomes.extend(payments.iter().map(|row| self.record_row(row)));
            }
            AdminAction::ReversePayment { ref reference, .. } => {
                return self.reverse_payment(reference);
            }
            AdminAction::SetRiskPrice(_) => {}
            AdminAction::SuspendParticipant { participant } => {
                _ = self.suspended.insert(participant)
            }
            AdminAction::ReinstateParticipant { participant } => {
                _ = self.suspended.remove(&participant)
            }
            AdminAction::CancelTrade { ref trade, ref replacement, .. } => {
                return self.cancel_trade(trade, replacement.as_deref());
            }
            AdminAction::CloseOut { participant, confirmed_by, ref trades } => {
                row_outcomes
                    .extend(trades.iter().map(|t| self.close_out(participant, confirmed_by, t)));
            }
            AdminAction::PostEntries { ref reference, ref entries } => {
                return self.post_entries(reference, entries);
            }
            _ => unreachable!("the generator has no {action:?}"),
        }
        Applied
    }
}
