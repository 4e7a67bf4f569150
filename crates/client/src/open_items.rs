//! Reads a participant's open items, page by page, and follows their changes.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_client_core::open_item_tally::{ItemList, OpenItemTally};
use hinterland_types::{
    Height, MAX_OPEN_ITEMS_PER_PAGE, Name, NodeId, OpenItem, OpenItemCursor, OpenItemsResponse,
    Role, TradeIdentity,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::failover::{Answer, HEDGE_DELAY, run_until_silent};
use crate::reader::{check_min_height, convert_answer};
use crate::transport::NodeError;
use crate::{ChainReader, ReadError};

/// With `pending_quota`, exceeds the pending confirmations of all participants.
const MAX_SHARED_ITEM_COUNT: usize = 1_100_000;
/// Two consecutive pages hold or pass over more than a full page of pending confirmations.
const MIN_ITEMS_PER_PAGE: usize = MAX_OPEN_ITEMS_PER_PAGE / 2;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after a poll grows with the list, which bounds the load of a long one.
const POLL_PAUSE_PER_ITEM: Duration = Duration::from_micros(100);
const MAX_POLL_PAUSE: Duration = Duration::from_secs(20);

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
    has_listed: bool,
}

impl OpenItemWatcher {
    /// Waits for at least one change. The first changes are all open items. Neither an error nor
    /// dropping the future loses a change.
    pub async fn wait_for_changes(&mut self) -> Result<Vec<OpenItemChange>, ReadError> {
        let mut changes = Vec::new();
        while changes.is_empty() {
            sleep_until(self.next_poll_at).await;
            self.next_poll_at = Instant::now() + MIN_POLL_INTERVAL;
            let items = if self.has_listed {
                // The previous list is of a height that is final now.
                self.reader.synchronize_height().await?;
                self.reader.query_open_items(self.participant).await?
            } else {
                self.reader.list_open_items(self.participant).await?
            };
            self.has_listed = true;
            let pause = MAX_POLL_PAUSE.min(POLL_PAUSE_PER_ITEM * items.len() as u32);
            self.next_poll_at = self.next_poll_at.max(Instant::now() + pause);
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

impl ChainReader {
    /// Returns a watcher that reports the other parties' mismatches and withdrawals.
    pub fn watch_open_items(&self, participant: Name) -> OpenItemWatcher {
        let reader = self.clone();
        let items = BTreeMap::new();
        OpenItemWatcher {
            reader,
            participant,
            items,
            next_poll_at: Instant::now(),
            has_listed: false,
        }
    }

    /// Returns the pending confirmations that `participant` has signed or awaits, ordered by
    /// identity. They have no proof, so f + 1 validators must agree on each item, or on its absence.
    pub async fn list_open_items(&self, participant: Name) -> Result<Vec<OpenItem>, ReadError> {
        if self.has_min_height() {
            // No list raises the verified height, and this one must not precede an earlier one.
            let _ = self.find_current_height(self.get_status_timeout()).await;
        } else {
            self.select_min_height().await?;
        }
        self.query_open_items(participant).await
    }

    async fn query_open_items(&self, participant: Name) -> Result<Vec<OpenItem>, ReadError> {
        let deadline = Instant::now() + self.read_timeout();
        loop {
            let read = OpenItemRead {
                reader: self,
                path: format!("/v1/accounts/{participant}/open-items"),
                min_height: self.get_verified_height(),
                tally: OpenItemTally::new(&self.chain()).into(),
            };
            let answer = read.collect_lists().await;
            if answer.1.is_ok() || Instant::now() >= deadline {
                return convert_answer(&read.path, answer);
            }
            // This follows the epochs, and fails if f + 1 validators refuse the request.
            let query = |node| read.fetch_page(node, OpenItemCursor::default());
            let time_left = deadline.saturating_duration_since(Instant::now());
            convert_answer(
                &read.path,
                self.query_roles(&[Role::Validator], 0, time_left, query).await,
            )?;
            sleep(HEDGE_DELAY).await;
        }
    }
}

/// Lists the open items of a client's participant for one caller at a time, because a read needs
/// about 1 kB of memory per item.
#[derive(Clone)]
pub(crate) struct OwnOpenItems {
    reader: ChainReader,
    participant: Name,
    read_lock: Arc<tokio::sync::Mutex<()>>,
}

impl OwnOpenItems {
    pub fn new(reader: ChainReader, participant: Name) -> Self {
        Self { reader, participant, read_lock: Arc::default() }
    }

    pub async fn list_items(&self) -> Result<Vec<OpenItem>, ReadError> {
        let _guard = self.read_lock.lock().await;
        self.reader.list_open_items(self.participant).await
    }
}

/// One round of `list_open_items`, which asks each validator at most once.
struct OpenItemRead<'a> {
    reader: &'a ChainReader,
    path: String,
    min_height: Height,
    tally: Mutex<OpenItemTally>,
}

impl OpenItemRead<'_> {
    /// Reads the lists of f + 1 random validators, and further ones after a failure, a disagreement
    /// or a delay.
    async fn collect_lists(&self) -> Answer<Vec<OpenItem>> {
        let started_at = Instant::now();
        let required_count = self.lock_tally().quorum().size();
        let validators = self.reader.list_nodes(&[Role::Validator], rand::random::<u16>().into());
        let mut unasked = VecDeque::from(validators);
        let mut requests = FuturesUnordered::new();
        let mut failure = (NodeId::new(Role::Validator, 0), NodeError::Timeout);
        let mut missing_count = required_count;
        let mut spare_count = 0;
        let mut byte_counts = Vec::<Arc<AtomicUsize>>::new();
        loop {
            while requests.len() < missing_count + spare_count
                && let Some(node) = unasked.pop_front()
            {
                let byte_count = Arc::<AtomicUsize>::default();
                byte_counts.push(byte_count.clone());
                requests.push(async move { (node, self.fetch_list(node, byte_count).await) });
            }
            // The delay grows, so that few spare lists compete with long ones.
            let delay = HEDGE_DELAY.max(started_at.elapsed());
            let count_bytes =
                || -> usize { byte_counts.iter().map(|count| count.load(Ordering::Relaxed)).sum() };
            let earlier_byte_count = count_bytes();
            match timeout(delay, requests.next()).await {
                Ok(Some((node, Ok(list)))) => {
                    let mut tally = self.lock_tally();
                    tally.add_list(node, list);
                    match tally.select_items() {
                        Ok(items) => return (node, Ok(items)),
                        Err(count) => missing_count = count,
                    }
                    let message =
                        format!("fewer than {required_count} validators agree on the open items");
                    failure = (node, NodeError::Transport(message));
                }
                Ok(Some((node, Err(error)))) => failure = (node, error),
                Ok(None) => break,
                // One of these validators is honest, so the link is the limit unless all are silent.
                Err(_)
                    if requests.len() >= required_count && count_bytes() > earlier_byte_count => {}
                // Only faulty validators may remain, so the next round asks the others again.
                Err(_) if unasked.is_empty() && delay >= self.reader.get_status_timeout() => {
                    break;
                }
                Err(_) => spare_count += required_count.div_ceil(4),
            }
            if requests.len() + unasked.len() < missing_count {
                break;
            }
        }
        (failure.0, Err(NodeError::Unconfirmed(failure.1.into())))
    }

    /// Returns all pages of `node`. A replaced confirmation moves to the end, so only the last page
    /// shows that an item is absent.
    async fn fetch_list(
        &self,
        node: NodeId,
        byte_count: Arc<AtomicUsize>,
    ) -> Result<ItemList, NodeError> {
        let pending_quota = self.reader.get_directory().settings().pending_quota;
        let max_item_count = MAX_SHARED_ITEM_COUNT.saturating_add(pending_quota as usize);
        let max_page_count = max_item_count / MIN_ITEMS_PER_PAGE;
        let mut list = ItemList::default();
        let mut cursor = OpenItemCursor::default();
        for _ in 0..max_page_count {
            let page = run_until_silent(byte_count.clone(), self.fetch_page(node, cursor)).await?;
            self.lock_tally().extend_list(&mut list, page.open_items);
            match page.next_cursor {
                None => return Ok(list),
                Some(next) if next > cursor && list.len() <= max_item_count => cursor = next,
                Some(_) => break,
            }
        }
        Err(NodeError::Malformed(format!("the list does not end within {max_page_count} pages")))
    }

    fn lock_tally(&self) -> std::sync::MutexGuard<'_, OpenItemTally> {
        self.tally.lock().expect("no holder of the tally panics")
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
        // The versions of one identity are compared one by one.
        let identities =
            HashSet::<_>::from_iter(page.open_items.iter().map(|i| i.trade.to_identity()));
        if identities.len() < page.open_items.len() {
            return Err(NodeError::from_malformed("open_items repeats an identity"));
        }
        check_min_height(page.height, self.min_height).map(|()| page)
    }
}

#[cfg(test)]
mod tests;
