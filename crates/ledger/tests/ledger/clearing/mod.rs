//! Collateral, exposure, settlement cycles and the other clearing actions.

mod cancellations;
mod cycles;
mod defaults;
mod exposure;
mod generator;
mod model;
mod payments;
mod properties;

use hinterland_ledger::Finalization;
use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;

use crate::administration::create_key;
use crate::harness::{AGENT, Harness};

/// One unit of the currency.
const UNIT: i128 = 100_000;
/// The house account, which becomes the sixth participant.
const FUND: u16 = 5;
const VALUE_DATE: DeliveryDay = DeliveryDay(22_000);

fn create_harness(credit_limit: i128) -> Harness {
    Harness::new(Parameters::default(), Amount(credit_limit))
}

fn set_collateral(utility: u16, collateral: i128) -> AdminAction {
    let participant = get_utility_name(utility);
    AdminAction::SetCollateral { participant, collateral: Amount(collateral) }
}

fn set_risk_price(zone: &str, hundredths: i64) -> AdminAction {
    AdminAction::SetRiskPrice(RiskPrice { zone: parse_name(zone), risk_price: Price(hundredths) })
}

fn close_cycle(cycle: &str) -> AdminAction {
    AdminAction::CloseCycle { cycle: parse_name(cycle), value_date: VALUE_DATE }
}

fn create_row(
    utility: u16,
    direction: PaymentDirection,
    amount: i128,
    reference: &str,
    cycle: Option<&str>,
) -> PaymentRow {
    let terms =
        PaymentTerms { participant: get_utility_name(utility), direction, amount: Amount(amount) };
    PaymentRow::new(terms, reference.parse().unwrap(), cycle.map(parse_name))
}

fn reverse_payment(row: &PaymentRow) -> AdminAction {
    let PaymentRow { participant, direction, amount, reference, .. } = row.clone();
    AdminAction::ReversePayment { participant, direction, amount, reference }
}

fn cancel_trade(
    trade: &Trade,
    location: ResultLocation,
    replacement: Option<&Trade>,
) -> AdminAction {
    let replacement = replacement.cloned().map(Box::new);
    AdminAction::CancelTrade {
        trade: trade.clone().into(),
        location,
        restore_epoch: Epoch(0),
        replacement,
    }
}

fn suspend_utility(utility: u16) -> AdminAction {
    AdminAction::SuspendParticipant { participant: get_utility_name(utility) }
}

fn open_house_account(utility: u16, credit_limit: i128) -> AdminAction {
    let (participant, public_key) = (get_utility_name(utility), create_key(7).public_key());
    AdminAction::OpenHouseAccount { participant, public_key, credit_limit: Amount(credit_limit) }
}

fn post_entries(reference: &str, rows: &[(u16, i128, Option<&str>)]) -> AdminAction {
    let create_row = |&(utility, amount, cycle): &(u16, i128, Option<&str>)| TransferRow {
        participant: get_utility_name(utility),
        amount: Amount(amount),
        cycle: cycle.map(parse_name),
    };
    AdminAction::PostEntries {
        reference: reference.parse().unwrap(),
        entries: rows.iter().map(create_row).collect(),
    }
}

fn close_out(utility: u16, confirmed_by: Option<u16>, trades: &[Trade]) -> AdminAction {
    let (participant, confirmed_by) =
        (get_utility_name(utility), confirmed_by.map(get_utility_name));
    AdminAction::CloseOut { participant, confirmed_by, trades: trades.to_vec() }
}

impl Harness {
    fn get_next_slot(&self) -> u64 {
        self.get_view().block().slot.0 + 1
    }

    fn apply_action(&mut self, action: AdminAction) -> TransactionOutcome {
        self.submit_actions(self.get_next_slot(), &[action])[0]
    }

    fn finalize_actions(&mut self, actions: &[AdminAction]) -> Finalization {
        let slot = self.get_next_slot();
        self.append_block(slot, &self.wrap_actions(slot, actions))
    }

    fn record_rows(&mut self, rows: &[PaymentRow]) -> Vec<TransactionOutcome> {
        let action = AdminAction::RecordPayments { payments: rows.to_vec() };
        self.finalize_actions(&[action]).tree.results().clearing.row_outcomes.clone()
    }

    /// Returns a trade of `kwh` at a price of `hundredths`, with an id of its own.
    fn create_priced_trade(&self, buyer: u16, seller: u16, kwh: i64, hundredths: i64) -> Trade {
        let trade = self.fixture.create_trade(&format!("t{}", self.get_next_slot()), buyer, seller);
        Trade { quantity_mwh: Quantity(kwh), price_per_mwh: Price(hundredths), ..trade }
    }

    fn confirm_trade(&mut self, trade: &Trade) -> Outcome {
        self.submit_confirmations(self.get_next_slot(), &[(AGENT, trade)])[0]
    }

    fn submit_trade(&mut self, buyer: u16, seller: u16, kwh: i64, hundredths: i64) -> Outcome {
        self.confirm_trade(&self.create_priced_trade(buyer, seller, kwh, hundredths))
    }

    fn get_headroom(&self, utility: u16) -> Headroom {
        let view = self.get_view();
        let (account, _) = view.prove_account(get_utility_name(utility)).unwrap();
        Headroom::new(&account, &view.prove_book(utility.into()).0)
    }

    /// Returns the paid and the unpaid ones, ordered by `cycle_number`.
    fn list_obligations(&self, utility: u16) -> Vec<Obligation> {
        let view = self.get_view();
        let mut obligations = view.list_paid_obligations(utility.into());
        obligations.extend(view.prove_book(utility.into()).0.unpaid_obligations);
        obligations.sort_by_key(|obligation| obligation.cycle_number);
        obligations
    }
}
