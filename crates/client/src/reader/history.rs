//! Reads of many blocks: pages of a member's feed.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::BorshDeserialize;
use hinterland_api_types::{FeedCursor, FeedPage, FeedPageBlock, MAX_PAGE_BLOCKS};
use hinterland_client_core::limits::{BASE_PAGE_BYTES, get_max_page_bytes};
use hinterland_types::{
    BlockHeader, BlockId, ClearingEntry, Confirmation, Height, Name, NodeId, ProofError,
    ProvenResult, Role, Timestamp, Transaction,
};
use hyper::body::Incoming;
use tokio::time::{sleep, timeout};

use super::{ChainReader, convert_answer};
use crate::failover::HEDGE_DELAY;
use crate::transport::{NodeError, Payload, append_body};
use crate::{Credentials, FeedError, ReadError, ResultHandle};

/// What one final block holds for a member.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockActivity {
    pub height: Height,
    pub block_id: BlockId,
    pub parent_id: BlockId,
    /// The start of the block's slot.
    pub timestamp: Timestamp,
    /// All the results that the member receives. They are proven.
    pub results: Vec<ProvenResult>,
    /// Proven and complete: the transactions applied to the participant, such as its payments.
    pub transactions: Vec<Transaction>,
    /// Proven and complete: what the clearing actions did to the participant.
    pub entries: Vec<ClearingEntry>,
    /// Other parties' confirmations that await the member's. They have no proof.
    pub awaiting: Vec<Confirmation>,
    cursor: FeedCursor,
}

impl BlockActivity {
    /// Returns the cursor at the end of this block.
    pub fn cursor(&self) -> FeedCursor {
        self.cursor
    }
}

#[derive(Debug, Clone)]
pub struct ActivityWithReceipts {
    pub activity: BlockActivity,
    /// One for each of `activity.results`.
    pub handles: Vec<ResultHandle>,
}

impl ChainReader {
    /// Returns a cursor for `height` on the latest branch that this reader knows. A height alone is
    /// refused above the start of a restore.
    pub fn create_cursor(&self, height: Height) -> FeedCursor {
        FeedCursor::for_block(&self.chain(), height, None)
    }

    /// Checks that the chain contains the block of `cursor`, and returns it with its `block_id`.
    pub async fn verify_cursor(&self, cursor: FeedCursor) -> Result<FeedCursor, FeedError> {
        let height = cursor.height;
        if height == Height(0) {
            return Ok(cursor);
        }
        let header = self.read_unless_restored(cursor, self.wait_for_block(height)).await?;
        cursor.check_block(header.compute_id())?;
        Ok(FeedCursor::for_header(&self.chain(), &header))
    }

    /// Returns the blocks at consecutive heights after `cursor`, or none if the node that answers
    /// has no such block yet. The next call then asks a random node.
    pub async fn read_feed_page(
        &self,
        participant: Name,
        cursor: FeedCursor,
    ) -> Result<Vec<BlockActivity>, FeedError> {
        let blocks = self.fetch_feed_page(participant, cursor, false).await?;
        Ok(blocks.into_iter().map(|block| block.activity).collect())
    }

    /// Like [`Self::read_feed_page`], with each result's receipt. That costs one certificate check per
    /// block with results, instead of one per page.
    pub async fn read_feed_page_with_receipts(
        &self,
        participant: Name,
        cursor: FeedCursor,
    ) -> Result<Vec<ActivityWithReceipts>, FeedError> {
        self.fetch_feed_page(participant, cursor, true).await
    }

    async fn fetch_feed_page(
        &self,
        participant: Name,
        cursor: FeedCursor,
        needs_receipts: bool,
    ) -> Result<Vec<ActivityWithReceipts>, FeedError> {
        let from_height = cursor.height.next();
        let min_height = self.read_unless_restored(cursor, self.select_min_height()).await?;
        let mut path = format!("/v1/feed/page?min_height={min_height}");
        if matches!(self.credentials(), &Credentials::Key { name, .. } if name != participant) {
            path += &format!("&participant={participant}");
        }
        let query = async |node| {
            let path =
                format!("{path}&{}", self.create_cursor(cursor.height).format_start_parameter());
            let token = self.create_token();
            let request =
                self.transport().send_request(node, &path, token.as_ref(), Payload::AcceptBinary);
            let page = self.read_page(node, request.await?, from_height).await?;
            if page.blocks.is_empty() && from_height <= min_height {
                return Err(NodeError::from_malformed("the page omits a verified height"));
            }
            self.verify_page(page.blocks, participant, from_height, needs_receipts)
        };
        let lag = min_height.0.saturating_sub(cursor.height.0);
        let read = async { convert_answer(&path, self.query_block_sources(lag, query).await) };
        let blocks = self.read_unless_restored(cursor, read).await?;
        let is_current = blocks.last().is_some_and(|last| last.activity.height >= min_height);
        let parent_id = blocks.first().map(|first| first.activity.parent_id);
        self.check_page_start(cursor, parent_id, is_current).await?;
        Ok(blocks)
    }

    /// Checks that a page continues `cursor`. `parent_id` is that of its first block, if it has one.
    pub(super) async fn check_page_start(
        &self,
        cursor: FeedCursor,
        parent_id: Option<BlockId>,
        is_current: bool,
    ) -> Result<(), FeedError> {
        match parent_id {
            Some(parent_id) => cursor.check_block(parent_id)?,
            None if cursor.block_id.is_some() && cursor.height > self.get_verified_height() => {
                self.verify_cursor(cursor).await?;
            }
            None => {}
        }
        // A node that stayed preferred could limit the rate with short pages.
        if !is_current {
            self.0.preferred_index.store(rand::random::<u16>().into(), Ordering::Relaxed);
        }
        Ok(())
    }

    /// Waits until the validator that the next read asks has `height`, for at most two block intervals.
    pub async fn wait_for_height(&self, height: Height) {
        let nodes = self.transport().list_nodes(&[Role::Validator], self.get_preferred_index());
        let path = format!("/v1/blocks/{height}?min_height={height}");
        let block_interval = self.chain().parameters().block_interval();
        let wait = async {
            let response = self.transport().get_json(*nodes.first()?, &path, None).await.ok()?;
            self.verify_block(&response, height).ok()
        };
        if let Ok(None) = timeout(2 * block_interval, wait).await {
            sleep(HEDGE_DELAY).await;
        }
    }

    pub(super) async fn read_unless_restored<T>(
        &self,
        cursor: FeedCursor,
        read: impl Future<Output = Result<T, ReadError>>,
    ) -> Result<T, FeedError> {
        cursor.check_restores(&self.chain())?;
        let result = tokio::select! {
            result = read => result.map_err(FeedError::from),
            mismatch = self.wait_for_restore(|| cursor) => Err(mismatch.into()),
        };
        self.find_contradiction().map_or(Ok(()), Err)?;
        cursor.check_restores(&self.chain())?;
        result
    }

    /// Reads beyond [`BASE_PAGE_BYTES`] only as far as the verified header of the last block allows.
    pub(crate) async fn read_page(
        &self,
        node: NodeId,
        mut body: Incoming,
        from_height: Height,
    ) -> Result<FeedPage, NodeError> {
        let mut bytes = Vec::new();
        match append_body(&mut body, &mut bytes, BASE_PAGE_BYTES).await {
            Err(NodeError::TooLong { .. }) => {
                let (_height, next_height) = <(Height, Height)>::deserialize(&mut &bytes[..])
                    .map_err(NodeError::from_malformed)?;
                let block_count = next_height.0.saturating_sub(from_height.0);
                if !(1..=MAX_PAGE_BLOCKS as u64).contains(&block_count) {
                    return Err(NodeError::Malformed(format!(
                        "next_height is {next_height} for from_height {from_height}"
                    )));
                }
                let header = self.fetch_header(node, Height(next_height.0 - 1)).await?;
                append_body(&mut body, &mut bytes, get_max_page_bytes(&header)).await?;
            }
            result => result?,
        }
        borsh::from_slice(&bytes).map_err(NodeError::from_malformed)
    }

    /// Verifies the last block's certificate. The hashes of the headers prove the earlier blocks.
    fn verify_page(
        &self,
        blocks: Vec<FeedPageBlock>,
        participant: Name,
        from_height: Height,
        needs_receipts: bool,
    ) -> Result<Vec<ActivityWithReceipts>, NodeError> {
        let mut verified = Vec::new();
        let mut child = None;
        for FeedPageBlock { proven_results, awaiting, .. } in blocks.into_iter().rev() {
            let summary = proven_results.summary.as_ref().map(|proven| &proven.summary);
            let summary = summary.ok_or_else(|| NodeError::from_malformed("summary is absent"))?;
            ProofError::check_field("participant", summary.participant, participant)?;
            let transactions = summary.transactions.clone();
            let entries = summary.entries.clone();
            let mut handles = Vec::new();
            let (header, results) = match &child {
                Some(child) if !needs_receipts || proven_results.results.is_empty() => {
                    proven_results.verify_as_parent(&self.chain(), child)?
                }
                _ => {
                    let block = Arc::new(proven_results.verify(&self.chain())?);
                    match &child {
                        Some(BlockHeader { parent_id, .. }) => {
                            ProofError::check_field("block_id", block.block_id(), *parent_id)?
                        }
                        None => self.observe_header(block.header()),
                    }
                    let indexes = (0..block.results().len()).filter(|_| needs_receipts);
                    handles.extend(indexes.map(|index| ResultHandle::new(block.clone(), index)));
                    (block.header().clone(), block.results().to_vec())
                }
            };
            let block_id = header.compute_id();
            let activity = BlockActivity {
                cursor: FeedCursor::for_block(&self.chain(), header.height, Some(block_id)),
                height: header.height,
                block_id,
                parent_id: header.parent_id,
                timestamp: self.chain().get_slot_start(header.slot),
                results,
                transactions,
                entries,
                awaiting,
            };
            verified.push(ActivityWithReceipts { activity, handles });
            child = Some(header);
        }
        if let Some(first) = child {
            ProofError::check_field("height", first.height, from_height)?;
        }
        verified.reverse();
        Ok(verified)
    }
}
