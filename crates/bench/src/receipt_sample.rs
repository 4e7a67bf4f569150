//! A reservoir sample of receipts from the whole run.

use hinterland_client::Updates;
use hinterland_types::{Chain, Receipt};

use crate::Report;

/// Verifying one standalone receipt takes about 1 ms.
const RECEIPT_SAMPLE_SIZE: usize = 200;

#[derive(Default)]
pub(crate) struct ReceiptSample {
    offer_count: usize,
    receipts: Vec<Receipt>,
}

impl ReceiptSample {
    pub fn offer_receipt(&mut self, updates: &Updates) {
        if updates.resolutions.is_empty() {
            return;
        }
        self.offer_count += 1;
        let (_, resolution) = &updates.resolutions[rand::random_range(..updates.resolutions.len())];
        let Some(result) = resolution.result() else { return };
        if self.receipts.len() < RECEIPT_SAMPLE_SIZE {
            self.receipts.push(result.create_receipt());
        } else if let Some(receipt) = self.receipts.get_mut(rand::random_range(..self.offer_count))
        {
            *receipt = result.create_receipt();
        }
    }

    pub fn check_receipts(&self, chain: &Chain, report: &mut Report) {
        for receipt in &self.receipts {
            match receipt.verify(chain) {
                Ok(()) => report.sampled_receipt_count += 1,
                Err(error) => report.failures.push(format!(
                    "the receipt of trade {} does not verify: {error}",
                    receipt.trade.to_identity()
                )),
            }
        }
    }
}
