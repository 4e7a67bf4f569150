//! The feed of the whole clearing house: whole blocks, whose results the reader hashes itself.

use std::sync::Arc;

use hinterland_api_types::FeedCursor;
use hinterland_client_core::limits::MAX_HOUSE_PAGE_BYTES;
use hinterland_types::{
    ClearingEntry, Directory, FinalizedBlock, Height, Name, NodeId, ProofError, ResultRef,
    ResultTree, Timestamp, Transaction, TransactionDetails, TransactionOutcome,
};

use super::{ChainReader, convert_answer};
use crate::FeedError;
use crate::transport::{NodeError, Payload, read_body};

/// Everything that one final block did. It is proven and complete.
#[derive(Debug, Clone)]
pub struct HouseActivity {
    /// The start of the block's slot.
    pub timestamp: Timestamp,
    /// The cursor at the end of the block.
    pub cursor: FeedCursor,
    finalized: FinalizedBlock,
    directory: Arc<Directory>,
}

impl HouseActivity {
    /// Iterates over all results, the refusals included, in the order of their leaves.
    pub fn iter_results(&self) -> impl Iterator<Item = ResultRef<'_>> {
        self.finalized.results.iter_results(self.finalized.block.batches())
    }

    /// Returns the `leaf_index` of the first item of [`HouseActivity::iter_results`].
    pub fn get_first_result_index(&self) -> u32 {
        self.finalized.results.get_first_result_index()
    }

    /// Iterates over all transactions, the refused ones included.
    pub fn iter_transactions(
        &self,
    ) -> impl Iterator<Item = (&Transaction, TransactionOutcome, Option<TransactionDetails>)> {
        self.finalized.results.iter_transaction_leaves(self.finalized.block.batches())
    }

    /// Iterates over the entries of the clearing actions, by participant.
    pub fn iter_entries(&self) -> impl Iterator<Item = (Name, &ClearingEntry)> {
        self.finalized.results.clearing.entries.iter().flat_map(|(&index, entries)| {
            let participant = self.directory.participants()[index as usize].name;
            entries.iter().map(move |entry| (participant, entry))
        })
    }
}

impl ChainReader {
    /// Like [`ChainReader::read_feed_page`] for all participants. It needs an operator or an auditor.
    pub async fn read_house_feed_page(
        &self,
        cursor: FeedCursor,
    ) -> Result<Vec<HouseActivity>, FeedError> {
        let from_height = cursor.height.next();
        let min_height = self.read_unless_restored(cursor, self.select_min_height()).await?;
        let path = format!("/v1/clearing/feed?min_height={min_height}&from_height={from_height}");
        let query = async |node| {
            let token = self.create_token();
            let body = self
                .transport()
                .send_request(node, &path, token.as_ref(), Payload::AcceptBinary)
                .await?;
            let blocks: Vec<FinalizedBlock> =
                borsh::from_slice(&read_body(body, MAX_HOUSE_PAGE_BYTES).await?)
                    .map_err(NodeError::from_malformed)?;
            if blocks.is_empty() && from_height <= min_height {
                return Err(NodeError::from_malformed("the page omits a verified height"));
            }
            self.verify_house_page(node, blocks, from_height).await
        };
        let lag = min_height.0.saturating_sub(cursor.height.0);
        let read = async { convert_answer(&path, self.query_block_sources(lag, query).await) };
        let blocks = self.read_unless_restored(cursor, read).await?;
        let parent_id = blocks.first().map(|first| first.finalized.block.header().parent_id);
        let is_current = blocks.last().is_some_and(|last| last.cursor.height >= min_height);
        self.check_page_start(cursor, parent_id, is_current).await?;
        Ok(blocks)
    }

    /// Verifies the last block's certificate. The hashes of the headers prove the earlier blocks.
    async fn verify_house_page(
        &self,
        node: NodeId,
        blocks: Vec<FinalizedBlock>,
        from_height: Height,
    ) -> Result<Vec<HouseActivity>, NodeError> {
        let Some(last) = blocks.last() else { return Ok(Vec::new()) };
        let last_header = self.verify_finality(&last.proof)?;
        let mut expected_id = last_header.compute_id();
        for FinalizedBlock { block, .. } in blocks.iter().rev() {
            ProofError::check_field("block_id", block.id(), expected_id)?;
            expected_id = block.header().parent_id;
        }
        ProofError::check_field("height", blocks[0].block.header().height, from_height)?;
        let mut directory = self.get_directory();
        if directory.participants().len() < last.results.participant_count as usize {
            directory = self.fetch_node_directory(node, last_header.height).await?;
        }
        let chain = self.chain();
        let verify_block = |finalized: FinalizedBlock| {
            ResultTree::rebuild(&directory, &finalized)?;
            let header = finalized.block.header();
            let (timestamp, cursor) =
                (chain.get_slot_start(header.slot), FeedCursor::for_header(&chain, header));
            Ok(HouseActivity { timestamp, cursor, finalized, directory: directory.clone() })
        };
        blocks.into_iter().map(verify_block).collect()
    }
}
