//! One ledger, on which the benchmark signs, executes and times blocks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_ledger::{BlockTemplate, Finalization, Ledger};
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name, parse_name};
use hinterland_types::*;

/// At the default block interval.
pub const SLOTS_PER_QUARTER_HOUR: u64 = 1_800;
/// Up to 100 agents, and 50 revoked ones per participant, which take the same space.
const AGENT_COUNT: u16 = 150;

/// Every trade id is new, so every lookup in a node's index would miss too.
struct EmptyIndex;

impl TradeIndex for EmptyIndex {
    fn find_entry(&self, _: IdentityDigest) -> Option<IndexEntry> {
        None
    }
    fn insert_entries(&self, _: Height, _: &[IndexEntry], _: QuarterHour) {}
    fn visit_entries(&self, _: &mut dyn FnMut(IndexEntry)) {}
}

pub fn get_zone_name(index: u16) -> Name {
    parse_name(&format!("zone-{index}"))
}

pub struct Driver {
    pub fixture: Fixture,
    pub member_count: u16,
    ledger: Ledger,
    /// That of the next block.
    pub slot: Slot,
    trade_count: u64,
    slowest_block: Duration,
}

impl Driver {
    /// Starts under rules version 4.
    pub fn new(member_count: u16, zone_count: u16) -> Self {
        let parameters = Parameters { base_block_size: 500_000, ..Parameters::default() };
        let config = FixtureConfig {
            participant_count: member_count,
            parameters,
            credit_limit: MAX_CREDIT_LIMIT,
            ..Default::default()
        };
        let mut fixture = Fixture::new(&config);
        let mut genesis = fixture.chain.genesis().clone();
        for (participant, index) in genesis.participants.iter_mut().zip(0..member_count) {
            let agents = (1..AGENT_COUNT.min(member_count))
                .map(|n| get_utility_name((index + n) % member_count));
            participant.agents.extend(agents);
        }
        genesis.zones = (0..zone_count).map(get_zone_name).collect();
        fixture.chain = Arc::new(Chain::new(genesis).unwrap());
        let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(EmptyIndex));
        ledger.set_build_version(RulesVersion::V4);
        let slowest_block = Duration::ZERO;
        Self { fixture, member_count, ledger, slot: Slot(1), trade_count: 0, slowest_block }
    }

    /// Returns the number of the zones that have positions.
    pub fn count_zones(&self) -> usize {
        self.fixture.chain.genesis().zones.len()
    }

    /// Returns a trade with a new id, for the `hour` after genesis.
    pub fn create_trade(&mut self, [buyer, seller]: [u16; 2], zone: usize, hour: u32) -> Trade {
        self.trade_count += 1;
        let genesis = self.fixture.chain.genesis();
        let first_delivery = QuarterHour::containing(genesis.genesis_time_ms);
        Trade {
            zone: genesis.zones[zone],
            delivery_start: QuarterHour(first_delivery.0 + 4 * hour),
            duration_min: 60,
            ..self.fixture.create_trade(&format!("{:036}", self.trade_count), buyer, seller)
        }
    }

    pub fn sign_trades(&self, signer: Name, intent: Intent, trades: &[Trade]) -> Vec<Arc<Batch>> {
        let sign_batch = |trades: &[Trade]| {
            let expiry_slot = Slot(self.slot.0 + 100);
            let content =
                BatchContent { signer, nonce: Nonce::ZERO, expiry_slot, trades: trades.to_vec() };
            let key = &self.fixture.member_keys[&signer];
            Arc::new(Batch::sign_with_intent(&self.fixture.chain, key, content, intent))
        };
        trades.chunks(MAX_BATCH_CONFIRMATIONS).map(sign_batch).collect()
    }

    pub fn settle_trades(&mut self, trades: &[Trade]) -> Finalization {
        let batches = self.sign_trades(parse_name("exchange"), Intent::Confirm, trades);
        let finalization = self.append_block(&batches);
        assert_eq!(finalization.block.header().trade_count as usize, trades.len());
        finalization
    }

    pub fn apply_actions(&mut self, actions: impl IntoIterator<Item = AdminAction>) {
        let wrap_action = |action| {
            let signed = self.fixture.sign_transaction(action, self.slot);
            Arc::new(Batch::from_transaction(signed, self.slot).unwrap())
        };
        let batches = Vec::from_iter(actions.into_iter().map(wrap_action));
        let tree = self.append_block(&batches).tree;
        let results = tree.results();
        for outcome in results.transaction_outcomes.iter().chain(&results.clearing.row_outcomes) {
            assert_eq!(*outcome, TransactionOutcome::Applied);
        }
    }

    /// Times the execution and the finalization, which frees the parent's state. A node verifies the
    /// signatures on their arrival.
    pub fn append_block(&mut self, batches: &[Arc<Batch>]) -> Finalization {
        let (parent, chain) = (self.ledger.get_view().block(), &self.fixture.chain);
        let directory = self.ledger.get_view().directory().clone();
        Batch::verify_all(chain, &directory, batches.iter().map(Arc::as_ref)).unwrap();
        drop(directory);
        let producer = ProducerIndex(0);
        let key = self.fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let template =
            BlockTemplate { parent, slot: self.slot, producer, attempt: 0, size_limit: u32::MAX };
        let start = Instant::now();
        let block = self.ledger.build_block(&template, batches, key).unwrap();
        let finalization = self.ledger.finalize_block(block.id());
        self.slowest_block = self.slowest_block.max(start.elapsed());
        assert_eq!(block.batches().len(), batches.len());
        self.slot = self.slot.next();
        finalization
    }

    /// Appends the first block of `rules_version`, and times its replay, which has to find that version.
    pub fn activate_version(&mut self, rules_version: RulesVersion) {
        let mut validator = self.ledger.clone();
        self.ledger.set_build_version(rules_version);
        let block = self.append_block(&[]).block;
        let start = Instant::now();
        validator.replay_block(&block).unwrap();
        drop(validator);
        self.slowest_block = self.slowest_block.max(start.elapsed());
    }

    /// Moves the next block to the `count`th following start of a quarter-hour.
    pub fn skip_quarter_hours(&mut self, count: u64) {
        self.slot = Slot((self.slot.0 / SLOTS_PER_QUARTER_HOUR + count) * SLOTS_PER_QUARTER_HOUR);
    }

    pub fn append_empty_blocks(&mut self, count: usize) {
        (0..count).for_each(|_| drop(self.append_block(&[])));
    }

    /// Prints the time of the slowest block of `run_case`.
    pub fn measure_case(&mut self, name: &str, run_case: impl FnOnce(&mut Self)) {
        self.slowest_block = Duration::ZERO;
        run_case(self);
        println!("{:6} ms  {name}", self.slowest_block.as_millis());
    }
}
