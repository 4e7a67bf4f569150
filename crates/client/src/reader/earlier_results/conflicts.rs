//! Checks that a trade whose identity has an earlier result is neither pending nor final itself.
//!
//! The proof of that result shows neither, and the node that has supplied it may hide both.

use futures_util::{StreamExt, stream};
use hinterland_api_types::TradeResponse;
use hinterland_types::Trade;
use tokio::time::timeout;

use super::{Finding, PATH, PartFindings};
use crate::originals::compute_result_heights;
use crate::reader::convert_answer;
use crate::transport::NodeError;
use crate::{ChainReader, ReadError, ResultHandle};

const MAX_CONCURRENT_CHECKS: usize = 8;

impl ChainReader {
    /// Keeps only those results in `part` that are a conflict with their trade.
    pub(super) async fn confirm_conflicts(&self, trades: &[&Trade], part: &mut PartFindings) {
        let mut checks = Vec::new();
        for (index, finding) in part.findings.iter().enumerate() {
            if let Finding::Found { result, is_latest } = finding {
                let check = self.is_conflict(trades[index], result.clone(), *is_latest);
                checks.push(async move { (index, check.await) });
            }
        }
        let mut checks = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_CHECKS);
        while let Some((index, is_conflict)) = checks.next().await {
            match is_conflict {
                Ok(true) => {}
                Ok(false) => part.findings[index] = Finding::Absent,
                Err(error) => {
                    (part.findings[index], part.failure) = (Finding::Undecided, Some(error))
                }
            }
        }
    }

    async fn is_conflict(
        &self,
        trade: &Trade,
        earlier: ResultHandle,
        is_latest: bool,
    ) -> Result<bool, ReadError> {
        let (chain, now) = (self.chain(), self.get_token_expiry());
        // An honest archive omits the result of an identity that the member has confirmed again.
        let is_latest = is_latest || self.is_retained_at(earlier.trade(), now);
        if !is_latest && self.has_current_use(trade).await? {
            return Ok(false);
        }
        // The operators can book any delivery under the id of a result that is no longer retained.
        let time = if is_latest { chain.get_slot_start(earlier.header().slot) } else { now };
        if self.is_retained_at(trade, time) {
            return Ok(true);
        }
        let heights = compute_result_heights(
            &chain,
            trade,
            chain.get_slot_at(now),
            self.get_verified_height(),
        );
        match timeout(self.read_timeout(), self.search_terms(trade, heights)).await {
            Ok(result) => Ok(result?.is_none()),
            Err(_) => {
                convert_answer(PATH, (earlier.header().producer.into(), Err(NodeError::Timeout)))
            }
        }
    }

    /// Returns whether f + 1 validators report this member's pending confirmation of the identity of
    /// `trade`, or one node proves a result whose delivery is not earlier.
    async fn has_current_use(&self, trade: &Trade) -> Result<bool, ReadError> {
        let (identity, min_height) = (trade.to_identity(), self.select_min_height().await?);
        let query = async |node| match self.fetch_trade(node, &identity, min_height).await {
            Ok(Some(TradeResponse { receipt: Some(receipt), .. }))
                if receipt.trade.delivery_start >= trade.delivery_start =>
            {
                Ok(())
            }
            Ok(Some(TradeResponse { receipt: None, submitter, .. }))
                if self.credentials().get_name() == Some(submitter) =>
            {
                Err(NodeError::Pending(None))
            }
            Err(error) if !error.is_pruned() => Err(error),
            _ => Err(NodeError::NoCurrentTrade),
        };
        match self.query_read_nodes(query).await {
            (_, Ok(()) | Err(NodeError::Pending(_))) => Ok(true),
            (_, Err(NodeError::NoCurrentTrade)) => Ok(false),
            answer => convert_answer(PATH, answer).map(|()| true),
        }
    }
}
