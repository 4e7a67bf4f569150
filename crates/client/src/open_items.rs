//! Reads a participant's open items, page by page, and follows their changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use hinterland_types::{
    Chain, Height, MAX_OPEN_ITEMS_PER_PAGE, Name, NodeId, OpenItem, OpenItemCursor,
    OpenItemsResponse, Role, TradeIdentity,
};
use tokio::time::{sleep_until, timeout};

use crate::failover::REQUEST_TIMEOUT;
use crate::limits::JsonResponse;
use crate::reader::{check_min_height, convert_answer};
use crate::transport::NodeError;
use crate::{ChainReader, ReadError};

/// Exceeds an item whose two trades have the longest `trade_id` and names.
const MAX_ITEM_JSON_BYTES: usize = 4 * 1024;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after a poll is this many times its duration, which bounds the load of a long list.
const POLL_PAUSE_FACTOR: u32 = 10;

type ItemsByIdentity = BTreeMap<TradeIdentity, OpenItem>;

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
    items: ItemsByIdentity,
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
    /// identity. They have no proof, so two random nodes must agree on each item, or on its absence.
    pub async fn list_open_items(&self, participant: Name) -> Result<Vec<OpenItem>, ReadError> {
        let read = OpenItemRead {
            reader: self,
            path: format!("/v1/accounts/{participant}/open-items"),
            min_height: self.select_min_height().await?,
            deadline: Instant::now() + self.read_timeout(),
            used_nodes: Mutex::default(),
        };
        // Two lists are always in progress, so a slow or endless one delays nothing.
        let mut responses = stream::repeat_with(|| read.fetch_list()).buffer_unordered(2);
        let mut lists = Vec::new();
        loop {
            lists.extend(responses.next().await.expect("the stream is endless")?);
            if let Some(items) = select_agreed_items(&lists) {
                return Ok(items);
            }
        }
    }
}

/// One call of `list_open_items`.
struct OpenItemRead<'a> {
    reader: &'a ChainReader,
    path: String,
    min_height: Height,
    deadline: Instant,
    /// The nodes whose list is complete or in progress.
    used_nodes: Mutex<BTreeSet<NodeId>>,
}

impl OpenItemRead<'_> {
    /// Returns all pages of an unused node, or `None` if that node fails after its first page.
    async fn fetch_list(&self) -> Result<Option<ItemsByIdentity>, ReadError> {
        let lock_nodes = || self.used_nodes.lock().expect("no holder of used_nodes panics");
        let used_error = || NodeError::from_transport("no other node confirms its open items");
        let claim_node = async |node| {
            if lock_nodes().contains(&node) {
                return Err(used_error());
            }
            let page = self.fetch_page(node, OpenItemCursor::default()).await?;
            lock_nodes().insert(node).then_some((node, page)).ok_or_else(used_error)
        };
        let roles = [Role::Validator, Role::Archive, Role::Producer];
        let first_index = rand::random::<u16>().into();
        let total_timeout = self.deadline.saturating_duration_since(Instant::now());
        let answer = self.reader.query_roles(&roles, first_index, total_timeout, claim_node).await;
        let (node, mut page) = convert_answer(&self.path, answer)?;
        let mut items = ItemsByIdentity::new();
        loop {
            // A confirmation that is replaced between two pages is in both.
            for OpenItem { submitter, trade, refused_trade, .. } in page.open_items {
                items.insert(trade.to_identity(), OpenItem::new(submitter, trade, refused_trade));
            }
            let Some(cursor) = page.next_cursor else { return Ok(Some(items)) };
            match timeout(REQUEST_TIMEOUT, self.fetch_page(node, cursor)).await {
                Ok(Ok(next_page)) if Instant::now() < self.deadline => page = next_page,
                _ => {
                    lock_nodes().remove(&node);
                    return Ok(None);
                }
            }
        }
    }

    async fn fetch_page(
        &self,
        node: NodeId,
        cursor: OpenItemCursor,
    ) -> Result<OpenItemsResponse, NodeError> {
        let path = format!("{}?cursor={cursor}&min_height={}", self.path, self.min_height);
        let token = self.reader.create_token();
        let page: OpenItemsResponse =
            self.reader.transport().get_json(node, &path, token.as_ref()).await?;
        check_min_height(page.height, self.min_height).map(|()| page)
    }
}

/// Takes for each identity the first version, or absence, that two of `lists` share. Returns `None`
/// if an identity has none.
fn select_agreed_items(lists: &[ItemsByIdentity]) -> Option<Vec<OpenItem>> {
    let identities = BTreeSet::from_iter(lists.get(..2)?.iter().flat_map(BTreeMap::keys));
    let mut items = Vec::new();
    for identity in identities {
        let versions = Vec::from_iter(lists.iter().map(|list| list.get(identity)));
        let index = (1..versions.len()).find(|&i| versions[..i].contains(&versions[i]))?;
        items.extend(versions[index].cloned());
    }
    Some(items)
}

#[cfg(test)]
mod tests;
