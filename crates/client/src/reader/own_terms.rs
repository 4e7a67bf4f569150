//! Tells whether terms that the member has corrected can be sent without confirming anything new.

use hinterland_types::{Name, Trade};

use super::{ChainReader, ResultSearch, TradeLookup};
use crate::ReadError;
use crate::originals::{compute_result_heights, create_query};

impl ChainReader {
    /// Waits until the feed of this reader's client shows a batch that another process has signed with
    /// its key, and which may have replaced its terms. It misses none since the previous call, for one caller.
    pub async fn wait_for_foreign_batch(&self) {
        self.feed_progress().foreign_batch.notified().await;
    }

    /// Returns whether `trade` is the pending confirmation of `signer`, or has a final result.
    pub async fn has_terms(&self, signer: Name, trade: &Trade) -> Result<bool, ReadError> {
        let identity = trade.to_identity();
        // The pending terms are read first, so that a trade which becomes final in between is found.
        let pending_terms = match trade.has_party(signer) {
            true => self.find_pending_terms(signer, &identity).await?,
            false => None,
        };
        if pending_terms.as_ref() == Some(trade) {
            return Ok(true);
        }
        let (chain, now) = (self.chain(), self.get_token_expiry());
        if self.is_retained_at(trade, now) {
            return self.has_retained_result(trade).await;
        }
        let may_hide_result = match self.find_trade(&identity).await? {
            TradeLookup::Final(latest) | TradeLookup::Cancelled(latest, _) => {
                if latest.trade == *trade {
                    return Ok(true);
                }
                latest.trade.delivery_start > trade.delivery_start
            }
            TradeLookup::Pending => true,
            TradeLookup::Unknown => false,
        };
        if !may_hide_result {
            return Ok(false);
        }
        let heights = compute_result_heights(
            &chain,
            trade,
            chain.get_slot_at(now),
            self.get_verified_height(),
        );
        let queries = [create_query(trade)];
        let search = ResultSearch::new(self, &queries, heights);
        search.run_to_completion().await?;
        Ok(search.list_results().pop().flatten().is_some_and(|result| result.trade() == trade))
    }
}
