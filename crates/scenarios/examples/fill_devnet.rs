//! `fill_devnet DIRECTORY TRADE_COUNT` creates a stopped devnet whose chain has settled that many
//! trades at 3,000 a second, and still retains every identity. It measures nothing itself.
//!
//! The blocks are executed once, here. `validator-0` gets the checkpoints and the journal, and
//! every node gets the last block. `scripts/measure_large_index.py` continues from there.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use hinterland_devnet::{AGENT_NAME, Devnet, DevnetOptions};
use hinterland_ledger::{BlockTemplate, Finalization, Ledger};
use hinterland_node::{HistoryConfig, NodeConfig};
use hinterland_provisioning::files::read_json;
use hinterland_storage::{StateDirectory, Store};
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;

const TRADES_PER_BLOCK: u64 = 1_500;
const TRADES_PER_BATCH: usize = 750;
const DELIVERY_COUNT: u32 = 500;
/// The time from the last block to the first delivery.
const MARGIN_QUARTER_HOURS: u32 = 16;

/// Every identity is new. A node builds the real index from the journal when it starts.
struct EmptyIndex;

impl TradeIndex for EmptyIndex {
    fn find_entry(&self, _: IdentityDigest) -> Option<IndexEntry> {
        None
    }

    fn insert_entries(&self, _: Height, _: &[IndexEntry], _: QuarterHour) {}

    fn visit_entries(&self, _: &mut dyn FnMut(IndexEntry)) {}
}

fn read_fixture(devnet: &Devnet) -> Result<Fixture> {
    let mut node_keys = BTreeMap::new();
    for node in devnet.nodes() {
        node_keys.insert(node.name, read_json(&NodeConfig::load(&node.config_file)?.key_file)?);
    }
    let agent = parse_name(AGENT_NAME);
    let member_keys = [(agent, devnet.read_member_key(agent)?)].into();
    Ok(Fixture { chain: devnet.chain().clone(), node_keys, member_keys })
}

fn create_batches(fixture: &Fixture, slot: Slot, first_delivery: u32) -> Vec<Arc<Batch>> {
    let templates = [fixture.create_trade("a", 0, 1), fixture.create_trade("b", 1, 0)];
    let create_trade = |index: u64| Trade {
        trade_id: format!("{slot}-{index}").parse().expect("the trade_id is valid"),
        delivery_start: QuarterHour(first_delivery + rand::random_range(0..DELIVERY_COUNT)),
        ..templates[index as usize % 2].clone()
    };
    let trades: Vec<_> = (0..TRADES_PER_BLOCK).map(create_trade).collect();
    let sign_batch =
        |trades: &[Trade]| fixture.sign_batch(parse_name(AGENT_NAME), slot, trades.to_vec());
    trades.chunks(TRADES_PER_BATCH).map(sign_batch).collect()
}

/// Executes blocks until `sender` is closed.
fn execute_blocks(fixture: &Fixture, sender: mpsc::SyncSender<Finalization>) {
    let first_delivery = QuarterHour::containing(Timestamp::now()).0 + MARGIN_QUARTER_HOURS;
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(EmptyIndex));
    thread::scope(|scope| {
        let (batch_sender, batch_receiver) = mpsc::sync_channel(16);
        let blocks = (1..).map(Slot).map(move |s| (s, create_batches(fixture, s, first_delivery)));
        scope.spawn(move || blocks.into_iter().try_for_each(|block| batch_sender.send(block)));
        for (slot, batches) in batch_receiver {
            let parent = ledger.get_view().block();
            let producer = fixture.chain.get_producer(slot, 0);
            let template =
                BlockTemplate { parent, slot, producer, attempt: 0, size_limit: u32::MAX };
            let key = fixture.node_keys[&producer.into()].producer_key.as_ref();
            let block = ledger.build_block(&template, &batches, key.expect("a producer has a key"));
            let finalization = ledger.finalize_block(block.expect("the block is valid").id());
            assert_eq!(finalization.entries.len() as u64, TRADES_PER_BLOCK);
            if sender.send(finalization).is_err() {
                return;
            }
        }
    });
}

/// Returns the block of the first checkpoint from `min_height` on.
fn write_state(fixture: &Fixture, directory: &Path, min_height: Height) -> Result<FinalizedBlock> {
    let store = Store::open(directory, fixture.chain.id(), NodeId::new(Role::Validator, 0))?.0;
    let checkpoint_interval = HistoryConfig::default().checkpoint_interval_blocks;
    let state =
        StateDirectory { path: directory.join("state"), checkpoint_interval, keeps_expired: false };
    let mut writer = state.restore_ledger(&fixture.chain, &store.create_reader())?.writer;
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(64);
        scope.spawn(|| execute_blocks(fixture, sender));
        for Finalization { block, tree, view, entries, .. } in receiver {
            let proof = fixture.prove_finality(&block);
            let covered_height = writer.get_covered_height();
            writer.append_block(&view, &proof, &entries)?;
            if block.header().height >= min_height && writer.get_covered_height() > covered_height {
                return Ok(FinalizedBlock { block, results: tree.results().clone(), proof });
            }
        }
        unreachable!("execute_blocks ends only after the receiver")
    })
}

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().collect();
    let [_, directory, trade_count] = &arguments[..] else {
        anyhow::bail!("usage: fill_devnet DIRECTORY TRADE_COUNT");
    };
    let block_count = trade_count.parse::<u64>()?.div_ceil(TRADES_PER_BLOCK);
    let slot_count =
        block_count + 2 * u64::from(HistoryConfig::default().checkpoint_interval_blocks.get());
    let age_ms = slot_count * Parameters::default().block_interval_ms;
    let options = DevnetOptions {
        validator_count: 4,
        producer_count: 2,
        leader_count: 2,
        genesis_age: Duration::from_millis(age_ms),
        ..DevnetOptions::default()
    };
    let devnet = Devnet::create(Path::new(directory), &options)?;
    let fixture = read_fixture(&devnet)?;
    let first = devnet.find_node(NodeId::new(Role::Validator, 0)).context("no validator-0")?;
    let finalized = write_state(&fixture, &first.data_directory, Height(block_count))?;
    for node in devnet.nodes() {
        let mut store = Store::open(&node.data_directory, fixture.chain.id(), node.name)?.0;
        store.append_finalized(&finalized).and_then(|()| store.sync())?;
    }
    println!("identity_count={}", finalized.block.header().height.0 * TRADES_PER_BLOCK);
    Ok(())
}
