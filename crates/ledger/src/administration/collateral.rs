//! The rules of collateral, risk prices and the currency.

use std::sync::Arc;

use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{Amount, ClearingEvent, Currency, Name, Price, RiskPrice};

use super::{ActionResult, require};
use crate::transition::Transition;

impl Transition<'_> {
    pub(super) fn set_collateral(&mut self, participant: Name, collateral: Amount) -> ActionResult {
        let index = self.find_participant_index(participant)?;
        self.clearing.edit_book(index).book.collateral = collateral;
        self.post_entry(index, Amount(0), ClearingEvent::Collateral { collateral });
        Ok(())
    }

    pub(super) fn set_risk_price(&mut self, price: RiskPrice) -> ActionResult {
        require(self.get_settings().zones.contains(&price.zone), Outcome::UnknownZone)?;
        let prices = &mut Arc::make_mut(&mut self.clearing.terms).risk_prices;
        prices.retain(|other| other.zone != price.zone);
        prices.extend((price.risk_price != Price(0)).then_some(price));
        prices.sort_unstable_by_key(|price| price.zone);
        Ok(())
    }

    /// The first cycle fixes the currency, because its obligations never change.
    pub(super) fn set_currency(&mut self, currency: Currency) -> ActionResult {
        require(self.clearing.cycle_count == 0, Outcome::TooLate)?;
        Arc::make_mut(&mut self.clearing.terms).currency = currency;
        Ok(())
    }
}
