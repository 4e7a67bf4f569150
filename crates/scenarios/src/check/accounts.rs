//! The rules of P3: every account is what the settled trades and the applied actions add up to.

use std::collections::BTreeMap;

use hinterland_api_types::{AccountResponse, PositionsResponse};
use hinterland_types::{
    Account, AdminAction, Amount, Height, Name, Outcome, PaymentDirection, ProofError, QuarterHour,
    Trade,
};

use super::ledger::FinalResult;
use super::{Check, Violations};
use crate::history::History;

/// Each account after each block that changed it. Changes are made in order of execution.
struct ExpectedAccounts<'a> {
    versions: BTreeMap<(Name, Height), Account>,
    violations: &'a mut Violations,
}

impl ExpectedAccounts<'_> {
    fn find_account(&self, name: Name, height: Height) -> Option<&Account> {
        let mut versions = self.versions.range((name, Height(0))..=(name, height));
        versions.next_back().map(|(_, account)| account)
    }

    fn open_account(&mut self, participant: Name, height: Height, credit_limit: Amount) {
        if self.find_account(participant, height).is_some() {
            let description = format!("{participant} is admitted again at height {height}");
            self.violations.add(Check::CorrectAccounts, description);
        }
        let account = Account { participant, cash_balance: Amount(0), credit_limit };
        self.versions.insert((participant, height), account);
    }

    /// A balance may stay below a limit that was lowered, and may not fall further.
    fn edit_account(&mut self, name: Name, height: Height, edit: impl FnOnce(&mut Account)) {
        let Some(mut account) = self.find_account(name, height).cloned() else {
            let description = format!("{name} is changed at height {height}, before its admission");
            return self.violations.add(Check::CorrectAccounts, description);
        };
        let old_balance = account.cash_balance;
        edit(&mut account);
        if account.cash_balance < old_balance && account.cash_balance.0 < -account.credit_limit.0 {
            let description = format!("{name} exceeds its credit limit at height {height}");
            self.violations.add(Check::CorrectAccounts, description);
        }
        self.versions.insert((name, height), account);
    }

    fn settle_trade(&mut self, height: Height, trade: &Trade) {
        let amount = compute_amount(trade);
        self.edit_account(trade.buyer, height, |account| account.cash_balance.0 -= amount);
        self.edit_account(trade.seller, height, |account| account.cash_balance.0 += amount);
    }

    fn check_rejection(&mut self, height: Height, trade: &Trade) {
        let amount = compute_amount(trade);
        let payer = if amount < 0 { trade.seller } else { trade.buyer };
        let can_pay = |a: &Account| a.cash_balance.0 - amount.abs() >= -a.credit_limit.0;
        if self.find_account(payer, height).is_some_and(can_pay) {
            let identity = trade.to_identity();
            let description = format!("{payer} had the credit for {identity} at height {height}");
            self.violations.add(Check::CorrectAccounts, description);
        }
    }

    fn apply_action(&mut self, height: Height, action: &AdminAction) {
        match *action {
            AdminAction::AdmitParticipant { participant, credit_limit, .. } => {
                self.open_account(participant, height, credit_limit);
            }
            AdminAction::SetCreditLimit { participant, credit_limit } => {
                self.edit_account(participant, height, |a| a.credit_limit = credit_limit);
            }
            AdminAction::RecordPayment { participant, direction, amount, .. } => {
                let change = match direction {
                    PaymentDirection::FromParticipant => amount.0,
                    PaymentDirection::ToParticipant => -amount.0,
                };
                self.edit_account(participant, height, |account| account.cash_balance.0 += change);
            }
            _ => {}
        }
    }
}

/// Returns what the buyer pays, in units of 0.00001.
fn compute_amount(trade: &Trade) -> i128 {
    i128::from(trade.quantity_mwh.0) * i128::from(trade.price_per_mwh.0)
}

/// Recomputes each account at each height, and compares every account that was read.
pub fn check_accounts(
    history: &History,
    results: &[FinalResult],
    actions: &[(Height, &AdminAction)],
    violations: &mut Violations,
) {
    let mut accounts = ExpectedAccounts { versions: BTreeMap::new(), violations };
    for participant in &history.chain.genesis().participants {
        accounts.open_account(participant.name, Height(0), participant.credit_limit);
    }
    // A block's transactions execute after its trades.
    let mut actions = actions.iter().peekable();
    let mut settlements = Vec::new();
    for &(height, result) in results {
        while let Some(&(height, action)) = actions.next_if(|(earlier, _)| *earlier < height) {
            accounts.apply_action(height, action);
        }
        match result.outcome {
            Outcome::Settled => {
                accounts.settle_trade(height, &result.trade);
                settlements.push((height, &result.trade));
            }
            Outcome::CreditRejected => accounts.check_rejection(height, &result.trade),
            _ => {}
        }
    }
    actions.for_each(|&(height, action)| accounts.apply_action(height, action));

    let audited = history.audit.accounts.iter().map(|account| &account.proven_account);
    let polled = history.iter_honest_accounts().map(|(_, account)| account);
    for AccountResponse { height, account, proof, finality_proof, .. } in polled.chain(audited) {
        let name = account.participant;
        let verification = finality_proof.verify_headers().and_then(|header| {
            ProofError::check_field("height", *height, header.height)?;
            proof.verify_account(header, account)
        });
        if let Err(error) = verification {
            let description = format!("account {name} at {height}: {error}");
            accounts.violations.add(Check::ValidProof, description);
        }
        let expected = accounts.find_account(name, *height);
        if Some(account) != expected {
            let description = format!("height {height} has {account:?}; expected {expected:?}");
            accounts.violations.add(Check::CorrectAccounts, description);
        }
    }
    for account in &history.audit.accounts {
        check_positions(history, account, &settlements, violations);
    }
}

fn check_positions(
    history: &History,
    PositionsResponse { proven_account, positions }: &PositionsResponse,
    settlements: &[(Height, &Trade)],
    violations: &mut Violations,
) {
    let AccountResponse { height, account, proof, finality_proof, .. } = proven_account;
    let name = account.participant;
    let verification = (finality_proof.verify_headers()).and_then(|header| {
        proof.verify_positions(history.chain.genesis_directory(), header, account, positions)
    });
    if let Err(error) = verification {
        violations.add(Check::ValidProof, format!("positions of {name}: {error}"));
    }

    let mut expected: BTreeMap<(Name, QuarterHour), i128> = BTreeMap::new();
    for (_, trade) in settlements.iter().filter(|(h, trade)| h <= height && trade.has_party(name)) {
        let quarter_hour_count = u32::from(trade.duration_min / 15).max(1);
        // A quantity has 3 decimals and a position has 5.
        let energy = i128::from(trade.quantity_mwh.0) * 100 / i128::from(quarter_hour_count);
        for index in 0..quarter_hour_count {
            let key = (trade.zone, QuarterHour(trade.delivery_start.0 + index));
            *expected.entry(key).or_default() += if trade.buyer == name { energy } else { -energy };
        }
    }
    expected.retain(|_, energy| *energy != 0);
    let actual = positions.iter().map(|p| ((p.zone, p.delivery_start), p.net_quantity_mwh.0));
    if actual.collect::<BTreeMap<_, _>>() != expected {
        let description = format!("the positions of {name} at {height} differ from its trades");
        violations.add(Check::CorrectAccounts, description);
    }
}
