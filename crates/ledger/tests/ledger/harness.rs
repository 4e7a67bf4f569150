//! A chain on which every block is built, replayed and applied by three separate ledgers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hinterland_ledger::{BlockTemplate, Finalization, Ledger, LedgerView, MemoryIndex};
use hinterland_types::testing::{
    Fixture, FixtureConfig, UnprunedIndex, get_utility_name, parse_name,
};
use hinterland_types::*;

/// The number of slots in a quarter-hour at the default block interval.
pub const QUARTER_HOUR: u64 = 1_800;
/// The slot at which the gate closes for the trades of `Fixture::create_trade`.
pub const GATE_SLOT: u64 = 96 * QUARTER_HOUR;
/// The number of blocks after an outage in which nothing expires.
pub const HOLD_BLOCK_COUNT: u64 = 20;
/// The signer index that stands for the exchange.
pub const AGENT: u16 = u16::MAX;

pub struct Harness {
    pub fixture: Fixture,
    pub producer: Ledger,
    pub validator: Ledger,
    pub follower: Ledger,
    pub producer_index: Arc<MemoryIndex>,
    pub last_header: Option<BlockHeader>,
    next_nonce: AtomicU64,
}

/// An index on which every lookup fails the test.
struct UnreadableIndex;

impl TradeIndex for UnreadableIndex {
    fn find_entry(&self, identity: IdentityDigest) -> Option<IndexEntry> {
        panic!("apply_block looked up {identity:?}")
    }
    fn insert_entries(&self, _: Height, _: &[IndexEntry], _: QuarterHour) {}
    fn visit_entries(&self, _: &mut dyn FnMut(IndexEntry)) {}
}

pub fn get_signer_name(signer: u16) -> Name {
    if signer == AGENT { parse_name("exchange") } else { get_utility_name(signer) }
}

impl Default for Harness {
    fn default() -> Self {
        Self::new(Parameters::default(), FixtureConfig::default().credit_limit)
    }
}

impl Harness {
    pub fn new(parameters: Parameters, credit_limit: Amount) -> Self {
        Self::from_config(&FixtureConfig { parameters, credit_limit, ..Default::default() })
    }

    /// Appends empty blocks up to the slot before `slot`, enough to end any expiry hold.
    pub fn run_until(&mut self, slot: u64) -> Vec<Arc<Block>> {
        (slot - HOLD_BLOCK_COUNT - 1..slot).map(|slot| self.append_block(slot, &[]).block).collect()
    }

    pub fn from_config(config: &FixtureConfig) -> Self {
        Self::from_fixture(Fixture::new(config))
    }

    pub fn from_fixture(fixture: Fixture) -> Self {
        let producer_index = Arc::new(MemoryIndex::default());
        Self {
            producer: Ledger::new(fixture.chain.clone(), producer_index.clone()),
            validator: Ledger::new(
                fixture.chain.clone(),
                Arc::new(UnprunedIndex::<MemoryIndex>::default()),
            ),
            follower: Ledger::new(fixture.chain.clone(), Arc::new(UnreadableIndex)),
            fixture,
            producer_index,
            last_header: None,
            next_nonce: AtomicU64::new(0),
        }
    }

    pub fn get_view(&self) -> LedgerView {
        self.producer.get_view()
    }

    /// Returns `count` trades from utility 1 to utility 0 whose ids start with `prefix`.
    pub fn create_trades(&self, prefix: &str, count: usize) -> Vec<Trade> {
        (0..count)
            .map(|index| self.fixture.create_trade(&format!("{prefix}{index}"), 0, 1))
            .collect()
    }

    /// Returns a trade from utility 1 to utility 0 whose id has `id_length` bytes, at least 4.
    pub fn create_sized_trade(&self, index: usize, id_length: usize) -> Trade {
        let to_character = |value| char::from_u32(0x2_0000 + value as u32).unwrap();
        let mut trade_id = to_character(index).to_string().repeat(id_length / 4);
        trade_id.push_str(&"x".repeat(id_length % 4));
        self.fixture.create_trade(&trade_id, 0, 1)
    }

    pub fn get_pending_count(&self, utility: u16) -> u64 {
        self.get_view().prove_account(get_utility_name(utility)).unwrap().1.pending_count
    }

    /// Signs `trades` in full batches with new nonces.
    pub fn sign_batches(&self, signer: u16, expiry_slot: u64, trades: &[Trade]) -> Vec<Arc<Batch>> {
        let sign_batch = |trades: &[Trade]| {
            let nonce = u128::from(self.next_nonce.fetch_add(1, Ordering::Relaxed));
            let signer = get_signer_name(signer);
            let nonce = Nonce(nonce.to_le_bytes());
            let content = BatchContent {
                signer,
                nonce,
                expiry_slot: Slot(expiry_slot),
                trades: trades.to_vec(),
            };
            Arc::new(Batch::sign(&self.fixture.chain, &self.fixture.member_keys[&signer], content))
        };
        trades.chunks(MAX_BATCH_CONFIRMATIONS).map(sign_batch).collect()
    }

    pub fn build_limited(
        &mut self,
        parent: BlockRef,
        slot: u64,
        size_limit: u32,
        batches: &[Arc<Batch>],
    ) -> Arc<Block> {
        let slot = Slot(slot);
        let producer = ProducerIndex(0);
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit };
        let key = self.fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        self.producer.build_block(&template, batches, key).unwrap()
    }

    pub fn build_block(
        &mut self,
        parent: BlockRef,
        slot: u64,
        batches: &[Arc<Batch>],
    ) -> Arc<Block> {
        self.build_limited(parent, slot, u32::MAX, batches)
    }

    /// Finalizes a built block on all three ledgers, each of which checks both roots.
    pub fn finalize_block(&mut self, block: &Arc<Block>) -> Finalization {
        let finalization = self.producer.finalize_block(block.id());
        self.validator.replay_block(block).unwrap();
        let replayed = self.validator.finalize_block(block.id());
        assert_eq!(replayed.tree.results(), finalization.tree.results());
        self.follower.apply_block(block, finalization.tree.results().clone()).unwrap();
        self.follower.finalize_block(block.id());
        self.last_header = Some(block.header().clone());
        finalization
    }

    pub fn append_block(&mut self, slot: u64, batches: &[Arc<Batch>]) -> Finalization {
        let block = self.build_block(self.get_view().block(), slot, batches);
        self.finalize_block(&block)
    }

    /// Finalizes a block of `(signer, trade)` confirmations and returns their outcomes.
    pub fn submit_confirmations(
        &mut self,
        slot: u64,
        confirmations: &[(u16, &Trade)],
    ) -> Vec<Outcome> {
        let sign_one = |&(signer, trade): &(u16, &Trade)| {
            self.sign_batches(signer, slot, std::slice::from_ref(trade))
        };
        let batches: Vec<_> = confirmations.iter().flat_map(sign_one).collect();
        self.append_block(slot, &batches).tree.results().outcomes.clone()
    }

    pub fn get_balance(&self, utility: u16) -> i128 {
        self.get_view().prove_account(get_utility_name(utility)).unwrap().0.cash_balance.0
    }

    pub fn list_positions(&self, utility: u16) -> Vec<Position> {
        self.get_view().list_positions(get_utility_name(utility)).unwrap()
    }
}
