//! The command-line form of a cancellation, and the check of its receipt.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use hinterland_receipts::{ReceiptVerifier, VerifiedReceipt};
use hinterland_types::{
    AdminAction, Chain, Epoch, Name, Outcome, Price, Quantity, QuarterHour, ResultLocation, Trade,
    TradeId,
};

#[derive(clap::Args)]
pub struct CancellationArgs {
    /// The receipt of the settled trade, as `hinterland trade --receipt` saves it
    receipt: PathBuf,
    /// Books a replacement with this trade_id. It has the original's terms, except those that follow
    #[arg(long, value_name = "TRADE_ID")]
    replacement_id: Option<TradeId>,
    #[arg(long, value_name = "NAME", requires = "replacement_id")]
    buyer: Option<Name>,
    #[arg(long, value_name = "NAME", requires = "replacement_id")]
    seller: Option<Name>,
    #[arg(long, value_name = "NAME", requires = "replacement_id")]
    zone: Option<Name>,
    #[arg(long, value_name = "TIME", requires = "replacement_id")]
    delivery_start: Option<QuarterHour>,
    #[arg(long, value_name = "N", requires = "replacement_id")]
    duration_min: Option<u8>,
    #[arg(long, value_name = "MWH", requires = "replacement_id")]
    quantity_mwh: Option<Quantity>,
    #[arg(long, value_name = "PRICE", requires = "replacement_id", allow_negative_numbers = true)]
    price_per_mwh: Option<Price>,
}

impl CancellationArgs {
    pub fn into_action(self, chain: &Arc<Chain>) -> Result<AdminAction> {
        let (trade, location, restore_epoch) = read_settlement(chain, &self.receipt)?;
        let replacement = self.replacement_id.map(|trade_id| Trade {
            trade_id,
            buyer: self.buyer.unwrap_or(trade.buyer),
            seller: self.seller.unwrap_or(trade.seller),
            zone: self.zone.unwrap_or(trade.zone),
            delivery_start: self.delivery_start.unwrap_or(trade.delivery_start),
            duration_min: self.duration_min.unwrap_or(trade.duration_min),
            quantity_mwh: self.quantity_mwh.unwrap_or(trade.quantity_mwh),
            price_per_mwh: self.price_per_mwh.unwrap_or(trade.price_per_mwh),
        });
        Ok(AdminAction::CancelTrade {
            trade: trade.into(),
            location,
            restore_epoch,
            replacement: replacement.map(Box::new),
        })
    }
}

/// Also returns the epoch of the latest restore under which the receipt has verified.
fn read_settlement(chain: &Arc<Chain>, path: &Path) -> Result<(Trade, ResultLocation, Epoch)> {
    let verifier = ReceiptVerifier::new(chain.clone())?;
    let verified = verifier.verify_file(path);
    match verified.with_context(|| format!("cannot use {}", path.display()))? {
        VerifiedReceipt::Trade(receipt) if receipt.result == Outcome::Settled => {
            let location =
                ResultLocation { height: receipt.height, leaf_index: receipt.leaf_index };
            Ok((receipt.trade, location, verifier.get_chain().get_restore_epoch()))
        }
        _ => bail!("{} is not the receipt of a settled trade", path.display()),
    }
}

/// The ledger cannot check the terms of a cancelled trade, so each signer checks them against one of `receipts`.
pub fn check_receipts(
    chain: &Arc<Chain>,
    action: &AdminAction,
    receipts: &[PathBuf],
) -> Result<()> {
    let AdminAction::CancelTrade { trade, location, restore_epoch, .. } = action else {
        return Ok(());
    };
    let settlements =
        receipts.iter().map(|path| read_settlement(chain, path)).collect::<Result<Vec<_>>>()?;
    ensure!(
        settlements.contains(&(Trade::clone(trade), *location, *restore_epoch)),
        "it cancels trade {}, and no --receipt proves that these terms settled at this location, under \
         the restore with epoch {restore_epoch}. After a restore, run `trust import` and propose it again",
        trade.to_identity()
    );
    Ok(())
}
