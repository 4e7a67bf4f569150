//! Tells whether terms that the member has corrected can be sent without confirming anything new.

use std::ops::Range;

use hinterland_types::{BlockHeader, Name, Outcome, Trade};

use super::{ChainReader, ResultSearch, TradeLookup};
use crate::originals::{compute_result_heights, create_query};
use crate::{ReadError, ResultHandle};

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
        let may_hide_result = match self.find_own_trade(&identity).await? {
            TradeLookup::Final(latest) | TradeLookup::Cancelled(latest, _) => {
                if latest.trade == *trade {
                    return Ok(true);
                }
                self.may_hide_result(latest.finality_proof.header(), trade)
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
        Ok(self.search_terms(trade, heights).await?.is_some())
    }

    /// Returns whether `trade` may have a result below another of its identity in the block of `header`. Any
    /// delivery can follow a result that is no longer retained, because no gate limits a booking.
    pub(crate) fn may_hide_result(&self, header: &BlockHeader, trade: &Trade) -> bool {
        !self.is_retained_at(trade, self.chain().get_slot_start(header.slot))
    }

    /// Returns the members' own settlement of the terms of `cancelled`, if that is a booking which has repeated
    /// them, and if theirs stands.
    pub(crate) async fn find_standing_original(
        &self,
        cancelled: &ResultHandle,
    ) -> Result<Option<ResultHandle>, ReadError> {
        let (header, trade) = (cancelled.header(), cancelled.trade());
        let heights = compute_result_heights(&self.chain(), trade, header.slot, header.height);
        let heights = heights.start..heights.end.min(header.height.0);
        match self.search_terms(trade, heights).await? {
            Some(original) if original.outcome() == Outcome::Settled => {
                let cancellation = self.find_cancellation(&original.create_receipt()).await?;
                Ok(cancellation.is_none().then_some(original))
            }
            _ => Ok(None),
        }
    }

    /// Returns the latest result at `heights` that has the terms of `trade`.
    pub(crate) async fn search_terms(
        &self,
        trade: &Trade,
        mut heights: Range<u64>,
    ) -> Result<Option<ResultHandle>, ReadError> {
        let queries = [create_query(trade)];
        loop {
            let search = ResultSearch::new(self, &queries, heights.clone());
            search.run_to_completion().await?;
            match search.list_results().pop().flatten() {
                Some(result) if result.trade() != trade => heights.end = result.height().0,
                result => return Ok(result),
            }
        }
    }
}
