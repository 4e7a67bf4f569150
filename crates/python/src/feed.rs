//! The steps of the two iterators, which can wait through stalls and outages.

use std::time::{Duration, Instant};

use hinterland_client::api::FeedCursor;
use hinterland_client::{ActivityWithReceipts, ConfigError, OpenItemWatcher};
use hinterland_types::Name;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::failure::Failure;
use crate::reply::Reply;
use crate::session::Session;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Checks `cursor`. Replies with the cursor after which the signer's feed continues, its height
/// and the current height.
pub async fn start_feed(
    session: &Session,
    cursor: FeedCursor,
    follow: bool,
) -> Result<Reply, Failure> {
    let start = || async {
        let (reader, name) = (session.prepare_read().await?, session.get_name());
        // After a restore no node may have reached the verified height, which other reads wait for.
        if cursor.block_id.is_some() || cursor.height >= reader.get_verified_height() {
            reader.verify_cursor(cursor).await?;
        }
        let directory = reader.refresh_directory().await?;
        let entry = directory.find_participant(name).ok_or(ConfigError::NotParticipant { name })?;
        cursor.check_restores(&reader.chain()).map_err(hinterland_client::FeedError::from)?;
        let cursor = match cursor.height < entry.admission_height {
            true => reader.create_cursor(entry.admission_height),
            false => cursor,
        };
        Ok(Reply::new((cursor, cursor.height, reader.get_verified_height())))
    };
    repeat_read(follow, start).await
}

/// Replies with one or more blocks after `cursor`, and with their final results in order.
pub async fn read_feed_page(
    session: &Session,
    cursor: FeedCursor,
    follow: bool,
) -> Result<Reply, Failure> {
    let read_page = || async {
        let reader = session.connect_reader().await?;
        let mut warned_at = Instant::now();
        loop {
            let blocks = reader.read_feed_page_with_receipts(session.get_name(), cursor).await?;
            if !blocks.is_empty() {
                return Ok(create_page_reply(blocks));
            }
            let height = cursor.height.next();
            if warned_at.elapsed() >= session.get_read_timeout() {
                tracing::warn!("the feed is still waiting for height {height}");
                warned_at = Instant::now();
            }
            reader.wait_for_height(height).await;
        }
    };
    repeat_read(follow, read_page).await
}

fn create_page_reply(blocks: Vec<ActivityWithReceipts>) -> Reply {
    let mut results = Vec::new();
    let values = Vec::from_iter(blocks.into_iter().map(|block| {
        let ActivityWithReceipts { activity, mut handles } = block;
        handles.retain(|handle| handle.outcome().is_final());
        let result_count = handles.len();
        results.append(&mut handles);
        json!({
            "height": activity.height,
            "result_count": result_count,
            "transactions": activity.transactions,
            "awaiting": activity.awaiting,
            "cursor": activity.cursor(),
            "timestamp_ms": activity.timestamp,
            "entries": activity.entries,
        })
    }));
    Reply::new(values).with_results(results)
}

pub async fn wait_for_changes(
    session: &Session,
    watcher: &Mutex<Option<OpenItemWatcher>>,
    participant: Name,
) -> Result<Reply, Failure> {
    let poll = || async {
        let reader = session.prepare_read().await?;
        let mut watcher = watcher.lock().await;
        let watcher = watcher.get_or_insert_with(|| reader.watch_open_items(participant));
        Ok(Reply::new(watcher.wait_for_changes().await?))
    };
    repeat_read(true, poll).await
}

/// With `is_repeated`, an unavailable network is only a warning.
async fn repeat_read<F: Future<Output = Result<Reply, Failure>>>(
    is_repeated: bool,
    read: impl Fn() -> F,
) -> Result<Reply, Failure> {
    loop {
        match read().await {
            Err(failure) if is_repeated && failure.is_unavailable() => {
                tracing::warn!(node_errors = ?failure.node_errors, "{}", failure.message);
            }
            result => return result,
        }
        sleep(RETRY_DELAY).await;
    }
}
