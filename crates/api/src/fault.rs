//! The false answers of a validator with the `invalid` fault. Each keeps its genuine proof, which
//! then fails to verify.

use hinterland_api_types::{
    AccountResponse, AccountsResponse, BookResponse, HouseBooksResponse, SettlementPage,
    TradeResponse,
};
use hinterland_types::{BatchId, CompactResults, ProvenResults};

pub trait Falsify {
    fn falsify(&mut self);
}

impl Falsify for AccountResponse {
    fn falsify(&mut self) {
        self.account.cash_balance.0 += 100_000;
    }
}

impl Falsify for AccountsResponse {
    /// Omits an account, and keeps the sum at zero.
    fn falsify(&mut self) {
        if let Some(row) = self.accounts.pop() {
            self.clearing_balance.0 += row.account.cash_balance.0;
        }
    }
}

impl Falsify for BookResponse {
    fn falsify(&mut self) {
        self.book.collateral.0 += 100_000;
        self.headroom.0 += 100_000;
    }
}

impl Falsify for HouseBooksResponse {
    fn falsify(&mut self) {
        self.books.iter_mut().for_each(|book| book.unpaid_obligations.clear());
        self.cycle_lines.pop();
    }
}

impl Falsify for SettlementPage {
    fn falsify(&mut self) {
        self.blocks.pop();
    }
}

impl Falsify for TradeResponse {
    fn falsify(&mut self) {
        self.trade.price_per_mwh.0 += 100;
        if let Some(receipt) = &mut self.receipt {
            receipt.trade = self.trade.clone();
        }
    }
}

impl Falsify for ProvenResults {
    fn falsify(&mut self) {
        for result in &mut self.results {
            result.trade.price_per_mwh.0 += 100;
        }
        if let Some(proven) = &mut self.summary {
            proven.summary.batch_ids.push(BatchId::ZERO);
        }
    }
}

impl Falsify for CompactResults {
    fn falsify(&mut self) {
        self.summary.summary.batch_ids.push(BatchId::ZERO);
    }
}
