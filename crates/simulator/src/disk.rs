//! A node's log, with the distinction between written and synced records.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::mem;
use std::sync::Arc;

use hinterland_consensus::{HistoryStore, Publication};
use hinterland_history::{BlockMap, Link};
use hinterland_ledger::{ChunkId, Ledger};
use hinterland_types::{
    Block, BlockHeader, BlockRef, BlockState, Chain, EpochProof, FinalityProof, FinalizedBlock,
    Height, SafetyRecord,
};

use crate::snapshots::{Checkpoint, Journal};

#[derive(Clone)]
pub enum Record {
    Checkpoint(Arc<Checkpoint>),
    Block(Arc<Block>),
    Epoch(Arc<EpochProof>),
    Safety(Box<SafetyRecord>),
    Finalized(Arc<FinalizedBlock>),
    /// Replaces a `Finalized` record whose proof has become unreadable.
    Corrupt(Arc<Block>),
    Link(Link),
    Prune(Height),
    Unprune,
}

#[derive(Default)]
pub struct Disk {
    records: Vec<Record>,
    synced_count: usize,
    // The remaining fields index the synced records.
    pub safety_record: Option<SafetyRecord>,
    pub blocks: BTreeMap<BlockRef, Arc<Block>>,
    pub finalized: BTreeMap<Height, Arc<FinalizedBlock>>,
    pub checkpoints: Vec<Arc<Checkpoint>>,
    pub epoch_proofs: Vec<Arc<EpochProof>>,
    pub block_map: BlockMap,
}

impl Disk {
    /// Returns a disk on which `records` are durable.
    pub fn from_records(records: Vec<Record>) -> Self {
        let mut disk = Self { records, ..Self::default() };
        disk.sync_records(disk.records.len());
        disk
    }

    pub fn copy_synced_records(&self) -> Vec<Record> {
        self.records[..self.synced_count].to_vec()
    }

    /// Appends `record`, and makes every record durable.
    pub fn store_record(&mut self, record: Record) {
        self.append_record(record);
        self.sync_records(self.records.len());
    }

    /// Stores the epochs of `chain` in place of the others, and removes what they abandon.
    pub fn replace_epochs(&mut self, chain: &Chain) {
        let is_kept =
            |header: &BlockHeader| chain.check_block(header.epoch, header.to_ref()).is_ok();
        let kept = mem::take(&mut self.records).into_iter().filter(|record| match record {
            Record::Epoch(_) => false,
            Record::Checkpoint(checkpoint) => is_kept(checkpoint.proof.header()),
            Record::Finalized(finalized) => is_kept(finalized.block.header()),
            Record::Corrupt(block) => is_kept(block.header()),
            Record::Block(_)
            | Record::Safety(_)
            | Record::Link(_)
            | Record::Prune(_)
            | Record::Unprune => true,
        });
        let proofs = chain.list_epoch_proofs(chain.epoch()).into_iter().map(Record::Epoch);
        *self = Self::from_records(proofs.chain(kept).collect());
    }

    /// Lists the blocks above `height` at whose heights no block is final.
    pub fn list_unfinalized_blocks(&self, height: Height) -> Vec<Arc<Block>> {
        let blocks = self.blocks.values().filter(|block| {
            block.header().height > height && !self.finalized.contains_key(&block.header().height)
        });
        blocks.cloned().collect()
    }

    pub fn record_count(&self) -> usize {
        self.records.len()
    }

    pub fn synced_count(&self) -> usize {
        self.synced_count
    }

    pub fn append_record(&mut self, record: Record) {
        self.records.push(record);
    }

    /// Makes the first `record_count` records durable.
    pub fn sync_records(&mut self, record_count: usize) {
        for record in self.records.iter().take(record_count).skip(self.synced_count) {
            match record {
                Record::Block(block) => {
                    self.blocks.insert(block.to_ref(), block.clone());
                }
                Record::Checkpoint(checkpoint) => {
                    record_final_height(&mut self.block_map, checkpoint.get_height(), false);
                    self.checkpoints.push(checkpoint.clone());
                }
                Record::Epoch(proof) => self.epoch_proofs.push(proof.clone()),
                Record::Safety(record) => self.safety_record = Some((**record).clone()),
                Record::Finalized(finalized) => {
                    let height = finalized.block.header().height;
                    record_final_height(&mut self.block_map, height, true);
                    self.finalized.insert(height, finalized.clone());
                }
                Record::Corrupt(block) => {
                    record_final_height(&mut self.block_map, block.header().height, false);
                    self.blocks.insert(block.to_ref(), block.clone());
                }
                Record::Link(link) => self.block_map.apply_link(link),
                &Record::Prune(height) => {
                    self.finalized = self.finalized.split_off(&height.next());
                    self.block_map.remove_blocks(Height(0)..=height);
                    self.block_map.pruned_height = self.block_map.pruned_height.max(height);
                }
                Record::Unprune => self.block_map.pruned_height = Height(0),
            }
        }
        self.synced_count = self.synced_count.max(record_count);
    }

    /// Leaves exactly the first `record_count` records, all durable.
    pub fn truncate_records(&mut self, record_count: usize) {
        let mut records = mem::take(&mut self.records);
        records.truncate(record_count);
        *self = Self::from_records(records);
    }

    /// Makes the synced final block at `height` unreadable.
    pub fn corrupt_block(&mut self, height: Height) {
        let Some(finalized) = self.finalized.remove(&height) else { return };
        self.block_map.remove_blocks(height..=height);
        for record in &mut self.records[..self.synced_count] {
            if matches!(record, Record::Finalized(stored) if stored.block == finalized.block) {
                // Keeping the record count keeps pending syncs valid.
                *record = Record::Corrupt(finalized.block.clone());
            }
        }
    }
}

/// As in a real log, a height above a new gap makes the earlier ones unlinked.
fn record_final_height(block_map: &mut BlockMap, height: Height, is_stored: bool) {
    if height > block_map.get_greatest_height().next() {
        block_map.skip_blocks(Height(height.0 - 1));
    }
    let was_stored = block_map.is_stored(height);
    block_map.insert_block(height);
    if !is_stored && !was_stored {
        block_map.remove_blocks(height..=height);
    }
}

impl HistoryStore for Disk {
    type Error = Infallible;
    type CheckpointWriter = Journal;

    fn read_finalized(&self, height: Height) -> Result<Option<FinalizedBlock>, Infallible> {
        Ok(self.finalized.get(&height).map(|stored| (**stored).clone()))
    }

    fn get_contiguous_height(&self, base: Height) -> Height {
        self.block_map.get_contiguous_height(base)
    }

    fn is_linked(&self, height: Height) -> bool {
        self.block_map.get_state(height) == BlockState::Linked
    }

    fn read_manifest(&self, min_height: Height) -> Result<Option<(Height, Vec<u8>)>, Infallible> {
        let latest = self.checkpoints.last().filter(|stored| stored.get_height() >= min_height);
        Ok(latest.map(|stored| (stored.get_height(), stored.manifest.clone())))
    }

    fn read_chunk(&self, height: Height, chunk_id: ChunkId) -> Result<Option<Vec<u8>>, Infallible> {
        let source = self.checkpoints.iter().find(|stored| match chunk_id {
            ChunkId::State { .. } => stored.get_height() == height,
            ChunkId::Index { .. } => stored.get_height() >= height,
        });
        Ok(source.and_then(|stored| stored.read_chunk(chunk_id)))
    }

    fn load_checkpoint(
        &self,
        chain: &Arc<Chain>,
    ) -> Result<(Ledger, Option<FinalityProof>, Journal), Infallible> {
        let checkpoint = self.checkpoints.last().map(Arc::as_ref);
        let (journal, ledger) = Journal::restore(chain.clone(), checkpoint);
        Ok((ledger, checkpoint.map(|stored| stored.proof.clone()), journal))
    }

    fn append_block(journal: &mut Journal, block: &Publication) -> Result<(), Infallible> {
        journal.append_block(block);
        Ok(())
    }
}
