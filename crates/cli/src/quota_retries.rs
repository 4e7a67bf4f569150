//! Selects the rows that `submit` sends again after `quota_exceeded`.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use hinterland_api_types::FeedCursor;
use hinterland_client::{ChainReader, Resolution};
use hinterland_types::{Height, Name, Outcome, Trade};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// This exceeds 1, so that the retries grow until they fill the quota.
const RETRIES_PER_RELEASE: usize = 2;
const READ_RETRY_DELAY: Duration = Duration::from_millis(250);

/// A tag is an index of `trades`.
pub struct QuotaRetries<'a> {
    reader: &'a ChainReader,
    name: Name,
    trades: &'a [&'a Trade],
    refused_tags: BTreeSet<u64>,
    /// The rows that the other party has not confirmed since the first refusal. A node can invent
    /// such a confirmation, so it counts only once per row.
    unmatched_tags: HashMap<&'a Trade, u64>,
    /// The rows whose match was read before their own answer.
    matched_tags: HashSet<u64>,
    /// Moves to `feed_task` at the first refusal.
    sender: Option<mpsc::Sender<Vec<Trade>>>,
    receiver: mpsc::Receiver<Vec<Trade>>,
    feed_task: JoinSet<()>,
}

impl<'a> QuotaRetries<'a> {
    pub fn new(reader: &'a ChainReader, name: Name, trades: &'a [&'a Trade]) -> Self {
        let (sender, receiver) = mpsc::channel(1);
        let (refused_tags, unmatched_tags, matched_tags, feed_task) = Default::default();
        let sender = Some(sender);
        Self {
            reader,
            name,
            trades,
            refused_tags,
            unmatched_tags,
            matched_tags,
            sender,
            receiver,
            feed_task,
        }
    }

    /// Records `resolutions`, and returns the rows that can use the quota that they release.
    pub fn select_retries(&mut self, resolutions: &[(u64, Resolution)]) -> Vec<u64> {
        let mut tags = Vec::new();
        let mut retry_count = 0;
        for (tag, resolution) in resolutions {
            if resolution.outcome() != Outcome::QuotaExceeded {
                retry_count += RETRIES_PER_RELEASE;
            } else if self.matched_tags.remove(tag) {
                tags.push(*tag);
            } else {
                self.refused_tags.insert(*tag);
                self.start_feed(resolution.result().height());
            }
        }
        tags.extend(std::iter::from_fn(|| self.refused_tags.pop_first()).take(retry_count));
        tags
    }

    /// Returns the refused rows that match the other party's next confirmations, and so need no quota.
    /// Cancellation loses none.
    pub async fn wait_for_matches(&mut self) -> Option<Vec<u64>> {
        let trades = self.receiver.recv().await?;
        let tags = trades.iter().filter_map(|trade| self.unmatched_tags.remove(trade)).collect();
        Some(self.record_matches(tags))
    }

    /// Records that the other party has confirmed the rows of `tags`, and returns the refused ones.
    pub fn record_matches(&mut self, tags: Vec<u64>) -> Vec<u64> {
        let (refused, others) = tags.into_iter().partition(|tag| self.refused_tags.remove(tag));
        self.matched_tags.extend::<Vec<_>>(others);
        refused
    }

    fn start_feed(&mut self, from_height: Height) {
        if let Some(sender) = self.sender.take() {
            self.unmatched_tags = self.trades.iter().copied().zip(0..).collect();
            let cursor = Height(from_height.0 - 1).into();
            self.feed_task.spawn(follow_awaiting(self.reader.clone(), self.name, cursor, sender));
        }
    }
}

/// Sends the terms of the confirmations after `cursor` that await those of `name`.
async fn follow_awaiting(
    reader: ChainReader,
    name: Name,
    mut cursor: FeedCursor,
    sender: mpsc::Sender<Vec<Trade>>,
) {
    loop {
        // The client's own feed reports a rotation or a restore.
        let Ok(blocks) = reader.read_feed_page(name, cursor).await else {
            tokio::time::sleep(READ_RETRY_DELAY).await;
            continue;
        };
        match blocks.last() {
            Some(last) => cursor = last.cursor(),
            None => reader.wait_for_height(cursor.height.next()).await,
        }
        let trades = Vec::from_iter(
            blocks
                .into_iter()
                .flat_map(|block| block.awaiting)
                .map(|confirmation| confirmation.trade),
        );
        if sender.send(trades).await.is_err() {
            return;
        }
    }
}
