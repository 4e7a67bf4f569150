//! Reads the other parties' confirmations that await the client's, for its quota retries.

use std::time::Duration;

use hinterland_api_types::FeedCursor;
use hinterland_types::{Height, Name, Trade};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::ChainReader;
use crate::open_items::OwnOpenItems;

const RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_LIST_ATTEMPTS: usize = 3;

/// Follows the feed's `awaiting` while a submission waits for quota.
pub(crate) struct AwaitingFeed {
    reader: ChainReader,
    participant: Name,
    task: JoinSet<()>,
    sender: mpsc::Sender<Vec<Trade>>,
    receiver: mpsc::Receiver<Vec<Trade>>,
}

impl AwaitingFeed {
    pub fn new(reader: ChainReader, participant: Name) -> Self {
        let (sender, receiver) = mpsc::channel(1);
        Self { reader, participant, task: JoinSet::new(), sender, receiver }
    }

    /// Starts at `from_height` unless it is running, or stops with `None`.
    pub fn set_from_height(&mut self, from_height: Option<Height>) {
        match (from_height, self.task.is_empty()) {
            (Some(height), true) => {
                let (reader, sender) = (self.reader.clone(), self.sender.clone());
                let cursor = reader.create_cursor(Height(height.0 - 1));
                self.task.spawn(follow_awaiting(reader, self.participant, cursor, sender));
            }
            (None, false) => self.task = JoinSet::new(),
            _ => {}
        }
    }

    pub async fn wait_for_trades(&mut self) -> Vec<Trade> {
        self.receiver.recv().await.expect("the feed holds a sender")
    }
}

async fn follow_awaiting(
    reader: ChainReader,
    participant: Name,
    mut cursor: FeedCursor,
    sender: mpsc::Sender<Vec<Trade>>,
) {
    loop {
        // The client's own feed reports a rotation or a restore.
        let Ok(blocks) = reader.read_feed_page(participant, cursor).await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        match blocks.last() {
            Some(last) => cursor = last.cursor(),
            None => reader.wait_for_height(cursor.height.next()).await,
        }
        let confirmations = blocks.into_iter().flat_map(|block| block.awaiting);
        if sender
            .send(confirmations.map(|confirmation| confirmation.trade).collect())
            .await
            .is_err()
        {
            return;
        }
    }
}

/// Returns the terms of the open items. A counterparty can make the list fail, which must not hide a
/// refusal, so the result is empty after `MAX_LIST_ATTEMPTS` failures.
pub(crate) async fn list_open_trades(open_items: OwnOpenItems) -> Vec<Trade> {
    for _ in 0..MAX_LIST_ATTEMPTS {
        if let Ok(items) = open_items.list_items().await {
            return items.into_iter().map(|item| item.trade).collect();
        }
    }
    Vec::new()
}
