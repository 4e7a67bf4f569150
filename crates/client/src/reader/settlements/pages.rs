//! Downloads the trades of some days from one node, and checks them against the proven heads.

use std::io::{Read, Seek, Write};
use std::time::Duration;

use hinterland_api_types::{SettlementBlock, SettlementPage};
use hinterland_client_core::limits::MAX_SETTLEMENT_PAGE_BYTES;
use hinterland_types::{DayHead, HeadBuilder, Height, Name, NodeId};

use super::buffer::TradeBuffer;
use crate::reader::{ChainReader, Download, convert_answer};
use crate::transport::NodeError;
use crate::{ReadError, SettlementError};

/// The time that each block and each byte add to the timeout: 50 blocks/s and 100 kB/s.
const TIME_PER_BLOCK: Duration = Duration::from_millis(20);
const TIME_PER_BYTE: Duration = Duration::from_micros(10);
/// A slow link looks like a slow node, so the time per byte grows with the first timeouts.
const SLOWDOWN_PER_TIMEOUT: u32 = 4;
const MAX_SLOWDOWN_COUNT: u32 = 2;

pub(super) struct PageDownload<'a> {
    pub participant: Name,
    /// One or more, in ascending order.
    pub heads: &'a [DayHead],
    /// The height at which `heads` are proven.
    pub heads_height: Height,
}

impl PageDownload<'_> {
    /// Adds the trades of `heads` to `buffer`. After an error, what it has added may be false.
    pub async fn run(
        &self,
        reader: &ChainReader,
        node: NodeId,
        timeout_count: u32,
        buffer: &mut TradeBuffer<'_, impl Read + Write + Seek>,
    ) -> Result<(), SettlementError> {
        let Self { participant, heads, heads_height } = *self;
        let route = format!("/v1/accounts/{participant}/settlements");
        let check = |is_valid: bool, reason: &str| -> Result<(), ReadError> {
            let result = is_valid.then_some(()).ok_or_else(|| NodeError::from_malformed(reason));
            convert_answer(&route, (node, result))
        };
        let (first_day, last_day) = (heads[0].day, heads[heads.len() - 1].day);
        let from_height = heads.iter().map(|head| head.first_height).min().unwrap_or_default();
        let to_height = heads.iter().map(|head| head.last_height).max().unwrap_or_default();
        let mut remaining_count: u64 = heads.iter().map(|head| head.event_count).sum();
        let slowdown = SLOWDOWN_PER_TIMEOUT.pow(timeout_count.min(MAX_SLOWDOWN_COUNT));
        let mut download = Download::new(reader, node, reader.read_timeout());
        download.set_time_per_byte(TIME_PER_BYTE * slowdown);
        let mut builder = HeadBuilder::default();
        let mut latest_height = from_height;
        let mut cursor = (from_height, 0);
        while cursor.0 <= to_height {
            let path = format!(
                "{route}?first_day={first_day}&last_day={last_day}&from_height={}&from_index={}\
                 &to_height={to_height}&min_height={heads_height}",
                cursor.0, cursor.1
            );
            let page: SettlementPage = download.read_page(path, MAX_SETTLEMENT_PAGE_BYTES).await?;
            let SettlementPage { next_height, next_index, blocks, .. } = page;
            // Each page passes a block or has a trade, and both are finite.
            let has_trades = blocks.iter().all(|block| !block.trades.is_empty());
            let has_progress = next_height > cursor.0 || !blocks.is_empty();
            check(
                has_trades && has_progress && next_height >= cursor.0,
                "a page makes no progress",
            )?;
            for SettlementBlock { height, timestamp_ms, trades } in blocks {
                check(height >= latest_height, "the heights of its blocks decrease")?;
                latest_height = height;
                check(trades.len() as u64 <= remaining_count, "it has more trades than the heads")?;
                remaining_count -= trades.len() as u64;
                for trade in &trades {
                    builder.add_settlement(height, timestamp_ms, trade);
                    buffer.add_trade(height, timestamp_ms, trade)?;
                }
            }
            let block_count = next_height.min(to_height.next()).0 - cursor.0.0;
            download.restore_time(TIME_PER_BLOCK.mul_f64(block_count as f64));
            cursor = (next_height, next_index);
        }
        let omission = format!(
            "it omits {remaining_count} settled trades, so the node is faulty or their blocks are lost"
        );
        check(remaining_count == 0, &omission)?;
        Ok(check(builder.finish() == heads, "its trades do not hash to the proven heads")?)
    }
}
