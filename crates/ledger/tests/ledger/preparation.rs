//! Execution gives the same blocks with and without what a node prepares before the seal.
//!
//! The harness builds each block from new copies of its batches, on one thread and an index in memory.
//! The prepared node has verified the batches on their arrival or on another fork, has prefetched their
//! entries from an index on disk, executes drafts, and uses threads. A stale preparation gives it
//! another root.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hinterland_ledger::{InvalidBlock, Ledger, MemoryIndex};
use hinterland_storage::DiskTradeIndex;
use hinterland_types::testing::{FixtureConfig, get_utility_name};
use hinterland_types::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::administration::{create_admission, create_key, wrap_transaction};
use crate::harness::{Harness, QUARTER_HOUR};
use crate::snapshots::{export_snapshot, import_snapshot_into};

const FIRST_NEW_UTILITY: u16 = 3;
/// The utilities from `FIRST_NEW_UTILITY` are admitted in any order, so forks give them different indexes.
const UTILITY_COUNT: u16 = 9;
const TRADE_ID_COUNT: u32 = 2;
const BATCH_LIFETIME_SLOTS: u64 = 12;

struct Run {
    random: ChaCha8Rng,
    harness: Harness,
    prepared: Ledger,
    index_directory: TempDir,
    slot: u64,
    /// The batches as the prepared node holds them.
    arrived: Vec<Arc<Batch>>,
    /// The executed blocks above the final one, parents first.
    live_blocks: Vec<Arc<Block>>,
    final_blocks: Vec<(Arc<Block>, Arc<BlockResults>)>,
    reached_cases: BTreeSet<&'static str>,
    /// How often each identity has settled in the final blocks.
    settlement_counts: BTreeMap<IdentityDigest, u32>,
}

fn open_index(directory: &TempDir, finalized_height: Height) -> Arc<DiskTradeIndex> {
    let mut index = DiskTradeIndex::open(directory.path(), finalized_height).unwrap();
    index.set_memtable_capacity(4);
    index.set_min_prefetched_entry_count(0);
    Arc::new(index)
}

/// Returns a value that shares no verdict with `batch`.
fn copy_batch(batch: &Arc<Batch>) -> Arc<Batch> {
    borsh::from_slice(&encode(batch)).unwrap()
}

impl Run {
    fn new(seed: u64) -> Self {
        let config = FixtureConfig { participant_count: FIRST_NEW_UTILITY, ..Default::default() };
        let mut harness = Harness::from_config(&config);
        for utility in FIRST_NEW_UTILITY..UTILITY_COUNT {
            harness
                .fixture
                .member_keys
                .insert(get_utility_name(utility), create_key(utility as u8));
        }
        let index_directory = tempfile::tempdir().unwrap();
        let index = open_index(&index_directory, Height(0));
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            prepared: Ledger::new(harness.fixture.chain.clone(), index),
            harness,
            index_directory,
            slot: 0,
            arrived: Vec::new(),
            live_blocks: Vec::new(),
            final_blocks: Vec::new(),
            reached_cases: BTreeSet::new(),
            settlement_counts: BTreeMap::new(),
        }
    }

    fn create_batches(&mut self) -> Vec<Arc<Batch>> {
        let Self { random, harness, .. } = self;
        let expiry_slot = self.slot + BATCH_LIFETIME_SLOTS;
        if random.random_bool(0.05) {
            let sign_admission = |_| {
                let utility = random.random_range(FIRST_NEW_UTILITY..UTILITY_COUNT);
                let admission = create_admission(utility, utility as u8);
                let signed = harness.fixture.sign_transaction(admission, Slot(self.slot));
                wrap_transaction(signed, expiry_slot)
            };
            return (0..2).map(sign_admission).collect();
        }
        let [buyer, seller] = [random.random_range(0..2), random.random_range(2..UTILITY_COUNT)];
        let trade_id = random.random_range(0..TRADE_ID_COUNT).to_string();
        let mut trade = harness.fixture.create_trade(&trade_id, buyer, seller);
        let current =
            QuarterHour::containing(harness.fixture.chain.get_slot_start(Slot(self.slot)));
        trade.delivery_start = QuarterHour(current.0 + 2);
        trade.price_per_mwh.0 += i64::from(random.random_bool(0.1));
        let sign = |signer| harness.sign_batches(signer, expiry_slot, std::slice::from_ref(&trade));
        [buyer, seller].into_iter().flat_map(sign).collect()
    }

    fn receive_batches(&mut self) {
        self.arrived.retain(|batch| batch.expiry_slot() >= Slot(self.slot));
        let view = self.prepared.get_view();
        for batch in self.create_batches() {
            let _ = batch.verify(view.chain(), view.directory());
            view.prefetch_entries(&batch);
            self.arrived.push(batch);
        }
    }

    /// Builds a block of some arrived batches, usually on the latest block.
    fn extend_fork(&mut self) {
        let final_block = self.harness.get_view().block();
        let parents = Vec::from_iter(self.live_blocks.iter().map(|block| block.to_ref()));
        let parents = [&[final_block], &parents[..]].concat();
        let is_fork = self.random.random_bool(0.4);
        let parent = if is_fork { parents.choose(&mut self.random) } else { parents.last() };
        let candidates = self.arrived.iter().filter(|_| self.random.random_bool(0.6));
        let candidates = Vec::from_iter(candidates.map(copy_batch));
        let built = self.harness.build_block(*parent.unwrap(), self.slot, &candidates);
        let find_arrived = |batch| self.arrived.iter().find(|held| *held == batch).unwrap().clone();
        let batches = built.batches().iter().map(find_arrived).collect();
        let block = Arc::new(Block::new(built.signed_header().clone(), batches).unwrap());
        self.replay_block(&block);
        self.live_blocks.push(block);
    }

    fn replay_block(&mut self, block: &Arc<Block>) {
        self.prepared.set_min_parallel_size(0);
        if self.random.random_bool(0.5) {
            let draft = Draft::new(block.header(), block.batches().to_vec()).unwrap();
            let mut fork = self.prepared.clone();
            assert_eq!(&fork.execute_draft(&draft).unwrap(), block.header());
            self.prepared.merge_draft(fork);
        }
        self.prepared.replay_block(block).unwrap();
    }

    fn finalize_child(&mut self) {
        let final_id = self.harness.get_view().block().id;
        let children = self.live_blocks.iter().filter(|b| b.header().parent_id == final_id);
        let Some(&block) = Vec::from_iter(children).choose(&mut self.random) else { return };
        let expected = self.harness.producer.finalize_block(block.id());
        let actual = self.prepared.finalize_block(block.id());
        assert_eq!(actual.tree.results(), expected.tree.results());
        assert_eq!(actual.entries, expected.entries);
        for result in actual.tree.results().iter_results(block.batches()) {
            let identity = result.trade.to_trade().to_identity().compute_digest();
            let count = self.settlement_counts.entry(identity).or_default();
            *count += u32::from(result.outcome == Outcome::Settled);
            self.reached_cases.extend(match result.outcome {
                Outcome::Settled if *count > 1 => Some("identity reused after its retention"),
                Outcome::Duplicate(_) => Some("duplicate"),
                Outcome::Conflict => Some("conflict"),
                _ => None,
            });
        }
        self.final_blocks.push((block.clone(), actual.tree.results().clone()));
        self.live_blocks.retain(|block| self.prepared.find_result_tree(block.id()).is_some());
    }

    fn load_snapshot(&mut self) {
        let Some((block, _)) = self.final_blocks.last() else { return };
        let (view, header) = (self.harness.get_view(), block.header());
        let snapshot = export_snapshot(&self.harness, (&view, header), Height(0));
        let index_directory = tempfile::tempdir().unwrap();
        let index = open_index(&index_directory, Height(0));
        self.prepared = import_snapshot_into(&self.harness, header, &snapshot, index).unwrap();
        self.index_directory = index_directory;
        self.live_blocks.clone().iter().for_each(|block| self.replay_block(block));
        self.reached_cases.insert("snapshot");
    }

    /// Abandons the latest final blocks. The prepared node keeps its batches and the files of its index.
    fn restore_earlier_block(&mut self) {
        let height = self.final_blocks.len().saturating_sub(self.random.random_range(1..6));
        self.final_blocks.truncate(height);
        self.live_blocks.clear();
        self.settlement_counts.clear();
        let chain = self.harness.fixture.chain.clone();
        self.harness.producer_index = Arc::default();
        self.harness.producer = Ledger::new(chain.clone(), self.harness.producer_index.clone());
        // The old index has to release its directory first.
        self.prepared = Ledger::new(chain.clone(), Arc::new(MemoryIndex::default()));
        self.prepared =
            Ledger::new(chain, open_index(&self.index_directory, Height(height as u64)));
        for (block, results) in &self.final_blocks {
            let batches = block.batches().iter().map(copy_batch).collect();
            let copy = Arc::new(Block::new(block.signed_header().clone(), batches).unwrap());
            for (ledger, block) in
                [(&mut self.harness.producer, &copy), (&mut self.prepared, block)]
            {
                ledger.apply_block(block, results.clone()).unwrap();
                ledger.finalize_block(block.id());
            }
        }
        self.reached_cases.insert("restore");
    }

    fn run_step(&mut self) {
        // Results are retained for an hour after their gate.
        self.slot += if self.random.random_bool(0.012) { 7 * QUARTER_HOUR } else { 1 };
        (0..3).for_each(|_| self.receive_batches());
        self.extend_fork();
        while self.live_blocks.len() > self.random.random_range(0..5) {
            self.finalize_child();
        }
        match self.random.random_range(0..100) {
            0 => self.load_snapshot(),
            1 => self.restore_earlier_block(),
            _ => {}
        }
    }
}

#[test]
fn replay_on_threads_finds_a_forged_batch_at_any_index() {
    let mut harness = Harness::default();
    harness.validator.set_min_parallel_size(0);
    let trades = harness.create_trades("t", 9);
    let batches =
        Vec::from_iter(trades.chunks(1).flat_map(|trade| harness.sign_batches(0, 1, trade)));
    let header = harness.build_block(harness.get_view().block(), 1, &batches).header().clone();
    for index in 0..batches.len() {
        let mut batches = Vec::from_iter(batches.iter().map(copy_batch));
        batches[index] = Arc::new(Batch::new(batches[index].to_content(), Signature::ZERO));
        let header = BlockHeader { payload_root: compute_payload_root(&batches), ..header.clone() };
        let expected =
            InvalidBlock::from(BatchError::InvalidSignature { signer: get_utility_name(0) });
        let block = harness.fixture.sign_block(header, batches);
        assert_eq!(harness.validator.replay_block(&block), Err(expected.into()));
    }
}

#[test]
fn prepared_and_unprepared_execution_give_the_same_blocks() {
    let mut reached_cases = BTreeSet::new();
    for seed in 0..12 {
        let mut run = Run::new(seed);
        (0..250).for_each(|_| run.run_step());
        reached_cases.append(&mut run.reached_cases);
    }
    let expected =
        ["conflict", "duplicate", "identity reused after its retention", "restore", "snapshot"];
    assert_eq!(reached_cases, expected.into());
}
