//! A statement proves each of its trades, but not that it has all of them. Other nodes confirm
//! that, or else the member's feed proves it.

use std::io;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use hinterland_api_types::FeedCursor;
use hinterland_client::MIN_ARCHIVE_COUNT;
use hinterland_reports::{StatementScope, StatementWriter};
use hinterland_types::{Height, Role, Slot};
use tokio::time::{Instant, timeout_at};

use super::statement_frames::TIME_PER_FRAME;
use crate::session::Session;

const MAX_COUNT_LENGTH: usize = 20;

/// Returns whether f + 1 validators confirm that the statement at `path` has no more than
/// `trade_count` trades. If they cannot tell, as after pruning, all archives must.
pub(super) async fn confirm_trade_count(
    session: &Session,
    path: &str,
    height: Height,
    trade_count: u64,
) -> bool {
    let chain = session.reader.chain();
    let validator_threshold = chain.fault_threshold() + 1;
    let archive_threshold = chain.count_nodes(Role::Archive).max(MIN_ARCHIVE_COUNT);
    for (role, threshold) in
        [(Role::Validator, validator_threshold), (Role::Archive, archive_threshold)]
    {
        let fetch_count = async |node| -> Result<u64> {
            let path = format!("{path}&format=count");
            let mut download = session.reader.start_download(node, &path, session.timeout).await?;
            download.set_time_per_byte(TIME_PER_FRAME);
            let start = Instant::now();
            let (mut digits, mut space_count) = (Vec::new(), 0);
            loop {
                // A node sends at most one space per block.
                let allowance = TIME_PER_FRAME.mul_f64(height.0.min(space_count) as f64);
                let chunk = timeout_at(start + session.timeout + allowance, download.read_chunk());
                let Some(chunk) = chunk.await?? else { break };
                digits.extend(chunk.iter().filter(|&&byte| byte != b' '));
                space_count += chunk.iter().filter(|&&byte| byte == b' ').count() as u64;
                let is_short = digits.len() <= MAX_COUNT_LENGTH && space_count <= height.0;
                ensure!(is_short, "the count is too long");
            }
            Ok(str::from_utf8(&digits)?.parse()?)
        };
        let nodes = session.reader.list_history_nodes().into_iter().filter(|n| n.role == role);
        let mut counts = stream::iter(nodes).map(fetch_count).buffer_unordered(threshold);
        let (mut confirmation_count, mut denial_count) = (0, 0);
        while let Some(count) = counts.next().await {
            match count {
                Ok(count) if count <= trade_count => confirmation_count += 1,
                Ok(_) => denial_count += 1,
                Err(_) => {}
            }
            if confirmation_count.max(denial_count) == threshold {
                return confirmation_count == threshold;
            }
        }
    }
    false
}

/// Adds the member's results in every block that can hold a trade of `scope`.
pub(super) fn add_feed_results(
    session: &Session,
    scope: &StatementScope,
    writer: &mut StatementWriter<impl io::Write>,
) -> Result<()> {
    let directory = session.runtime.block_on(session.reader.refresh_directory())?;
    let entry = directory.find_participant(scope.participant);
    let admission_height = entry.context("the participant does not exist")?.admission_height;
    let find_first_height = |predicate: &dyn Fn(Slot) -> bool| -> Result<Height> {
        let (mut low, mut high) = (admission_height.0 + 1, scope.header.height.0 + 1);
        while low < high {
            let middle = low.midpoint(high);
            let header = session.runtime.block_on(session.reader.get_block(Height(middle)))?;
            (low, high) = if predicate(header.slot) { (low, middle) } else { (middle + 1, high) };
        }
        Ok(Height(low))
    };
    let start = find_first_height(&|slot| scope.has_trading_started(&session.chain, slot))?;
    let end = find_first_height(&|slot| scope.has_trading_ended(&session.chain, slot))?;
    let mut cursor = FeedCursor::from(Height(start.0 - 1));
    while cursor.height.next() < end {
        let request = session.reader.read_feed_page(scope.participant, cursor);
        for block in session.runtime.block_on(request)?.iter().filter(|block| block.height < end) {
            for result in &block.results {
                writer.add_result(block.height, result.as_result())?;
            }
            cursor = block.cursor();
        }
    }
    Ok(())
}
