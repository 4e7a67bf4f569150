//! A participant's settled trades, with a proof that none is missing.
//!
//! Any node proves the participant's day heads, and any node that holds the blocks supplies plain
//! trades, which must hash to those heads. Blocks that precede the heads are read from the feed.

mod buffer;
mod pages;
mod query;
#[cfg(test)]
mod tests;

use std::io::{Cursor, Read, Seek, Write};
use std::ops::Range;

use bytes::Bytes;
use hinterland_api_types::{HeadsResponse, SearchRequest, SearchResponse, TradeQuery};
use hinterland_types::{
    BlockHeader, DeliveryDay, HeadsProof, Height, Name, Outcome, ProvenResult, QuarterHour,
    Receipt, Timestamp, Trade, TradeIdentity,
};

pub use self::buffer::SettledTrades;
use self::buffer::TradeBuffer;
pub use self::query::SettlementQuery;
use super::{ChainReader, HistorySources, Verified, check_min_height, convert_answer};
use crate::transport::{NodeError, Payload};
use crate::{ReadError, ReadErrorKind, SettlementError};

impl ChainReader {
    /// Returns exactly the trades that `query` selects, in order of settlement and with the cancelled ones,
    /// whatever any node claims. They wait in `storage` until all are verified: pass a `Cursor<Vec<u8>>`, or a file for
    /// millions of trades. `report_failure` gets the cause whenever a node is skipped for the next.
    pub async fn read_settled_trades<S: Read + Write + Seek>(
        &self,
        query: &SettlementQuery,
        storage: S,
        mut report_failure: impl FnMut(&ReadError),
    ) -> Result<SettledTrades<S>, SettlementError> {
        let requested_header = match query.height {
            Some(height) => Some(self.get_block(height).await?),
            None => None,
        };
        // The heads are at or above every verified height, and each link names its height.
        let (heads_header, proof) = self.get_heads(query.participant).await?;
        let heads_height = heads_header.height;
        let header = requested_header.unwrap_or(heads_header);
        let mut buffer = TradeBuffer::new(query, header, storage)?;
        if DeliveryDay::containing(query.deliveries.start) < proof.coverage.first_complete_day {
            let end_height = proof.coverage.first_height.min(buffer.get_height().next());
            self.add_feed_trades(query, end_height, &mut buffer).await?;
        }
        let heads = Vec::from_iter(proof.heads.into_iter().filter(|h| query.touches_day(h.day)));
        if heads.iter().all(|head| head.first_height > buffer.get_height()) {
            return Ok(buffer.finish()?);
        }
        let verified_position = buffer.get_position()?;
        let mut sources = HistorySources::new(self, self.read_timeout());
        let mut first_failure = None;
        let mut timeout_count = 0;
        while let Some(node) = sources.select_node().await {
            let participant = query.participant;
            let download = pages::PageDownload { participant, heads: &heads, heads_height };
            let error = match download.run(self, node, timeout_count, &mut buffer).await {
                Ok(()) => return Ok(buffer.finish()?),
                Err(SettlementError::Read(error)) => error,
                Err(error) => return Err(error),
            };
            buffer.discard_after(verified_position)?;
            match error.kind {
                ReadErrorKind::Unavailable => timeout_count += 1,
                _ => sources.exclude_node(node),
            }
            report_failure(&error);
            first_failure.get_or_insert(error);
        }
        Err(first_failure.map_or(SettlementError::NoResponsiveNode, SettlementError::Read))
    }

    /// Returns the receipt of the latest trade with `identity` that settled with a `delivery_start`
    /// in `deliveries`. `None` proves that there is no such trade up to the returned height.
    /// Of two with the same terms, it prefers one that is not cancelled.
    /// `party` is the buyer or the seller, and needs its own or an auditor's credentials.
    pub async fn find_settled_trade(
        &self,
        party: Name,
        identity: &TradeIdentity,
        deliveries: Range<QuarterHour>,
    ) -> Result<Verified<Option<Receipt>>, SettlementError> {
        if party != identity.buyer && party != identity.seller {
            return Err(SettlementError::NotParty { party });
        }
        let identity = Some(identity.clone());
        let query = SettlementQuery { participant: party, deliveries, height: None, identity };
        let trades = self.read_settled_trades(&query, Cursor::new(Vec::new()), |_| {}).await?;
        let height = trades.header().height;
        let mut trades = trades.collect::<Result<Vec<_>, _>>()?;
        let mut latest = None;
        while let Some((settled_height, trade)) = trades.pop() {
            let receipt = self.fetch_settlement_receipt(settled_height, &trade).await?;
            // The operators may have booked the same terms again, and then cancelled their booking.
            trades.retain(|(_, other)| *other == trade);
            let is_only = latest.is_none() && trades.is_empty();
            if is_only || self.find_cancellation(&receipt).await?.is_none() {
                return Ok(Verified { height, value: Some(receipt) });
            }
            latest.get_or_insert(receipt);
        }
        Ok(Verified { height, value: latest })
    }

    async fn get_heads(&self, participant: Name) -> Result<(BlockHeader, HeadsProof), ReadError> {
        let verify = |response: HeadsResponse, min_height| {
            let header = self.verify_finality(&response.finality_proof)?;
            check_min_height(header.height, min_height)?;
            response.proof.verify(header, participant)?;
            Ok((header.clone(), response.proof))
        };
        self.read_json(&format!("/v1/accounts/{participant}/heads"), verify).await
    }

    /// Adds the trades of the blocks below `end_height`. The feed proves each block's results complete.
    async fn add_feed_trades(
        &self,
        query: &SettlementQuery,
        end_height: Height,
        buffer: &mut TradeBuffer<'_, impl Read + Write + Seek>,
    ) -> Result<(), SettlementError> {
        let directory = self.refresh_directory().await?;
        let entry = directory.find_participant(query.participant);
        let admission_height = entry.expect("the heads prove the participant").admission_height;
        let window = self.chain().get_trading_window(&query.deliveries);
        let start = self.find_height(admission_height.next()..end_height, window.start).await?;
        let end = self.find_height(start..end_height, window.end).await?;
        let mut cursor = self.create_cursor(Height(start.0 - 1));
        while cursor.height.next() < end {
            let blocks = self.read_feed_page(query.participant, cursor).await?;
            for block in blocks.iter().filter(|block| block.height < end) {
                for result in block.results.iter().filter(|r| r.outcome == Outcome::Settled) {
                    buffer.add_trade(block.height, block.timestamp, &result.trade)?;
                }
                cursor = block.cursor();
            }
        }
        Ok(())
    }

    /// Returns the first of `heights` whose block is not before `time`, or else their end.
    pub async fn find_height(
        &self,
        heights: Range<Height>,
        time: Timestamp,
    ) -> Result<Height, ReadError> {
        let Range { start: Height(mut low), end: Height(mut high) } = heights;
        while low < high {
            let middle = low.midpoint(high);
            if self.chain().get_slot_start(self.get_block(Height(middle)).await?.slot) >= time {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Ok(Height(low))
    }

    /// `trade` is proven to have settled at `height`, so a node that denies it is skipped.
    async fn fetch_settlement_receipt(
        &self,
        height: Height,
        trade: &Trade,
    ) -> Result<Receipt, ReadError> {
        let path = format!("/v1/results/search?min_height={}", self.get_verified_height());
        let Trade { buyer, seller, trade_id, delivery_start, .. } = trade.clone();
        let query = TradeQuery { buyer, seller, trade_id, delivery_start: Some(delivery_start) };
        let request =
            SearchRequest { trades: vec![query], from_height: height, end_height: height.next() };
        let json = Bytes::from(serde_json::to_vec(&request).expect("the request is JSON"));
        let is_settlement = |r: &ProvenResult| r.outcome == Outcome::Settled && r.trade == *trade;
        let fetch_receipt = async |node| {
            let (token, payload) = (self.create_token(), Payload::Json(json.clone()));
            let body = self.transport().send_request(node, &path, token.as_ref(), payload).await?;
            let mut response: SearchResponse = self.transport().decode_json(body).await?;
            let results = response.blocks.pop().map(|b| b.verify(&self.chain())).transpose()?;
            let receipt = results.and_then(|results| {
                Some(results.create_receipt(results.results().iter().position(is_settlement)?))
            });
            receipt.ok_or_else(|| NodeError::from_malformed("it omits a proven settlement"))
        };
        convert_answer(&path, self.query_read_nodes(fetch_receipt).await)
    }
}
