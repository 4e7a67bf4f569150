//! Reads a participant's open items, page by page, and follows their changes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hinterland_types::{
    Chain, MAX_OPEN_ITEMS_PER_PAGE, Name, OpenItem, OpenItemCursor, OpenItemsResponse,
    TradeIdentity,
};
use tokio::time::sleep_until;

use crate::limits::JsonResponse;
use crate::reader::check_min_height;
use crate::transport::NodeError;
use crate::{ChainReader, ReadError};

/// Exceeds an item whose two trades have the longest `trade_id` and names.
const MAX_ITEM_JSON_BYTES: usize = 4 * 1024;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after a poll is this many times its duration, which bounds the load of a long list.
const POLL_PAUSE_FACTOR: u32 = 10;

/// A difference between two reads of the open items. It has no proof.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum OpenItemChange {
    /// The item is new or has changed, and the other party has to submit its terms.
    Pending(OpenItem),
    /// The item is new or has changed, and the parties disagree.
    Mismatch(OpenItem),
    /// The confirmation has a final result, such as a withdrawal, or a rotation has cancelled it.
    Closed(OpenItem),
}

/// Polls the open items of one participant.
pub struct OpenItemWatcher {
    reader: ChainReader,
    participant: Name,
    items: BTreeMap<TradeIdentity, OpenItem>,
    next_poll_at: Instant,
}

impl OpenItemWatcher {
    /// Waits for at least one change. The first changes are all open items. Neither an error nor
    /// dropping the future loses a change.
    pub async fn wait_for_changes(&mut self) -> Result<Vec<OpenItemChange>, ReadError> {
        let mut changes = Vec::new();
        while changes.is_empty() {
            sleep_until(self.next_poll_at.into()).await;
            let start = Instant::now();
            self.next_poll_at = start + MIN_POLL_INTERVAL;
            let items = self.reader.list_open_items(self.participant).await?;
            self.next_poll_at = self.next_poll_at.max(start + start.elapsed() * POLL_PAUSE_FACTOR);
            let mut previous = std::mem::take(&mut self.items);
            for item in items {
                let identity = item.trade.to_identity();
                if previous.remove(&identity).as_ref() != Some(&item) {
                    changes.push(match item.differing_fields.is_empty() {
                        true => OpenItemChange::Pending(item.clone()),
                        false => OpenItemChange::Mismatch(item.clone()),
                    });
                }
                self.items.insert(identity, item);
            }
            changes.extend(previous.into_values().map(|item| {
                OpenItemChange::Closed(OpenItem { action_required_by: Vec::new(), ..item })
            }));
        }
        Ok(changes)
    }
}

impl JsonResponse for OpenItemsResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        MAX_OPEN_ITEMS_PER_PAGE * MAX_ITEM_JSON_BYTES
    }
}

impl ChainReader {
    /// Returns a watcher that reports the other parties' mismatches and withdrawals.
    pub fn watch_open_items(&self, participant: Name) -> OpenItemWatcher {
        let reader = self.clone();
        let items = BTreeMap::new();
        OpenItemWatcher { reader, participant, items, next_poll_at: Instant::now() }
    }

    /// Returns the pending confirmations that `participant` has signed or awaits, ordered by
    /// identity. They have no proof. All pages must arrive within `read_timeout`.
    pub async fn list_open_items(&self, participant: Name) -> Result<Vec<OpenItem>, ReadError> {
        let deadline = Instant::now() + self.read_timeout();
        let mut items = BTreeMap::new();
        let mut next_cursor = Some(OpenItemCursor::default());
        while let Some(cursor) = next_cursor {
            let check_page = |page: OpenItemsResponse, min_height| {
                check_min_height(page.height, min_height)?;
                if page.next_cursor.is_some_and(|next| next <= cursor || Instant::now() > deadline)
                {
                    return Err(NodeError::from_malformed("the pages of open items do not end"));
                }
                Ok(page)
            };
            let path = format!("/v1/accounts/{participant}/open-items?cursor={cursor}");
            let page = self.read_json(&path, check_page).await?;
            // A confirmation that is replaced between two pages is in both.
            for OpenItem { submitter, trade, refused_trade, .. } in page.open_items {
                items.insert(trade.to_identity(), OpenItem::new(submitter, trade, refused_trade));
            }
            next_cursor = page.next_cursor;
        }
        Ok(items.into_values().collect())
    }
}
