//! Keeps back each matched payment that the books make doubtful.

use std::collections::{HashMap, HashSet};

use hinterland_api_types::RecordedPayment;
use hinterland_types::{
    Amount, Cycle, Height, Name, ObligationReport, PaymentDirection, PaymentRow,
    normalize_payment_reference,
};

use crate::{MatchedTransaction, UnmatchedTransaction, format_amount};

/// Follows the unpaid amounts through the payments of one import.
pub struct PaymentScreen {
    /// Each participant's obligations, oldest first.
    obligations: HashMap<Name, Vec<ObligationReport>>,
    /// The cycles that were closed after a restore.
    restored_cycles: HashSet<Name>,
    /// The participants whose new debits of those cycles add up to their unpaid payouts, so none is a charge.
    reconciled_participants: HashSet<Name>,
    /// The payments that have passed, by each of their references.
    proposed: HashMap<String, PaymentRow>,
}

impl PaymentScreen {
    /// `obligations` are all unpaid ones, and all of the quoted cycles. No restore has abandoned a
    /// block up to `kept_height`. `new_rows` are the import's payments that the ledger lacks.
    pub fn new(
        mut obligations: Vec<ObligationReport>,
        cycles: &[Cycle],
        kept_height: Option<Height>,
        new_rows: &[&PaymentRow],
    ) -> Self {
        obligations.sort_by_key(|report| report.obligation.cycle_number);
        let (mut by_participant, mut keys) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        for report in obligations
            .into_iter()
            .filter(|report| keys.insert((report.participant, report.obligation.cycle)))
        {
            by_participant.entry(report.participant).or_default().push(report);
        }
        let restored =
            cycles.iter().filter(|cycle| kept_height.is_some_and(|height| cycle.height > height));
        let restored_cycles = HashSet::from_iter(restored.map(|cycle| cycle.cycle));
        let reconciled_participants =
            list_reconciled_participants(&by_participant, &restored_cycles, new_rows);
        Self {
            obligations: by_participant,
            restored_cycles,
            reconciled_participants,
            proposed: HashMap::new(),
        }
    }

    /// `recorded` is the ledger's payment with a reference of this one.
    pub fn check_payment(
        &mut self,
        MatchedTransaction { transaction, mut row }: MatchedTransaction,
        recorded: Option<&RecordedPayment>,
    ) -> Result<PaymentRow, UnmatchedTransaction> {
        let result = match recorded {
            Some(RecordedPayment { payment, is_repetition: false, .. }) => Err(format!(
                "its reference is that of {}; record it with a suffix if it is a further payment",
                describe_row(payment)
            )),
            Some(RecordedPayment { payment, is_reversed: true, .. }) => Err(format!(
                "{} has been reversed; record it with a suffix, unless that is done or the bank has returned it",
                describe_row(payment)
            )),
            Some(RecordedPayment { payment, .. }) if payment.cycle == row.cycle => Ok(()),
            Some(RecordedPayment { payment, .. }) => {
                Err(format!("it is already recorded as {}", describe_row(payment)))
            }
            None => self.check_new_payment(&mut row),
        };
        match result {
            Ok(()) => Ok(row),
            Err(reason) => Err(UnmatchedTransaction { transaction: Box::new(transaction), reason }),
        }
    }

    fn check_new_payment(&mut self, row: &mut PaymentRow) -> Result<(), String> {
        let keys = Vec::from_iter(
            row.iter_references().map(|reference| normalize_payment_reference(reference.as_str())),
        );
        // A notification and a statement of one import hold the same payments, which the ledger records once.
        match keys.iter().find_map(|key| self.proposed.get(key)) {
            Some(earlier) if row.is_same_payment(earlier) => row.cycle = earlier.cycle,
            Some(earlier) => {
                return Err(format!(
                    "its reference is that of {} in this import; record it with a suffix if it is a further payment",
                    describe_row(earlier)
                ));
            }
            None => self.pay_obligation(row)?,
        }
        for key in keys {
            self.proposed.entry(key).or_insert_with(|| row.clone());
        }
        Ok(())
    }

    fn pay_obligation(&mut self, row: &mut PaymentRow) -> Result<(), String> {
        let PaymentRow { participant, direction, amount, .. } = *row;
        let quoted_cycle = row.cycle.expect("a matched payment has a cycle");
        // The bank may have booked it for the abandoned cycle with that id, whose amounts were others.
        let is_from_abandoned_cycle = self.restored_cycles.contains(&quoted_cycle)
            && (direction == PaymentDirection::FromParticipant
                || self.reconciled_participants.contains(&participant));
        let reports = self.obligations.entry(participant).or_default();
        let quoted = reports.iter().position(|report| report.obligation.cycle == quoted_cycle);
        let has_room = |report: &ObligationReport| {
            report.obligation.direction == direction
                && amount <= report.obligation.get_unpaid_amount()
        };
        let index = quoted
            .or_else(|| reports.iter().position(has_room).filter(|_| is_from_abandoned_cycle));
        let index = index
            .ok_or_else(|| format!("{participant} has no obligation in cycle {quoted_cycle}"))?;
        let obligation = &mut reports[index].obligation;
        let unpaid_amount = obligation.get_unpaid_amount();
        let (cycle, unpaid_text) = (obligation.cycle, format_amount(unpaid_amount));
        if obligation.direction != direction {
            return Err(format!(
                "the obligation of {participant} in cycle {cycle} has the other direction, so it may be a return"
            ));
        } else if amount > unpaid_amount {
            return Err(format!(
                "it exceeds the {unpaid_text} that is unpaid of the obligation of {participant} in cycle {cycle}"
            ));
        } else if direction == PaymentDirection::ToParticipant
            && amount < unpaid_amount
            && !is_from_abandoned_cycle
        {
            return Err(format!(
                "the payout to {participant} in cycle {cycle} is {unpaid_text}, so it may be a charge"
            ));
        }
        obligation.paid_amount = Amount(obligation.paid_amount.0 + amount.0);
        row.cycle = Some(cycle);
        Ok(())
    }
}

fn list_reconciled_participants(
    obligations: &HashMap<Name, Vec<ObligationReport>>,
    restored_cycles: &HashSet<Name>,
    new_rows: &[&PaymentRow],
) -> HashSet<Name> {
    let (mut debits, mut references) =
        (HashMap::<Name, (i128, HashSet<Name>)>::new(), HashSet::new());
    for row in new_rows.iter().filter(|row| row.direction == PaymentDirection::ToParticipant) {
        let keys =
            row.iter_references().map(|reference| normalize_payment_reference(reference.as_str()));
        let repetition_count = keys.filter(|key| !references.insert(key.clone())).count();
        if let Some(cycle) =
            row.cycle.filter(|cycle| repetition_count == 0 && restored_cycles.contains(cycle))
        {
            let (total, cycles) = debits.entry(row.participant).or_default();
            *total += row.amount.0;
            cycles.insert(cycle);
        }
    }
    debits.retain(|participant, (total, cycles)| {
        let obligations =
            obligations.get(participant).into_iter().flatten().map(|report| report.obligation);
        let payouts = obligations.filter(|o| {
            o.direction == PaymentDirection::ToParticipant && cycles.contains(&o.cycle)
        });
        payouts.map(|payout| payout.get_unpaid_amount().0).sum::<i128>() == *total
    });
    debits.into_keys().collect()
}

fn describe_row(row: &PaymentRow) -> String {
    let PaymentRow { participant, direction, amount, reference, .. } = row;
    let word = if *direction == PaymentDirection::FromParticipant { "from" } else { "to" };
    let cycle = row.cycle.map_or("without a cycle".into(), |cycle| format!("in cycle {cycle}"));
    let date = row.booking_date.map_or(String::new(), |date| format!(" on {date}"));
    format!(
        "the payment {reference} of {} {word} {participant}{date} {cycle}",
        format_amount(*amount)
    )
}
