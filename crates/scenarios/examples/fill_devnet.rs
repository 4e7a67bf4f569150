//! Creates a stopped devnet whose chain has settled many trades. It measures nothing itself.
//!
//! The blocks are executed once, here. `validator-0` gets the checkpoints and the journal, each archive
//! gets every block, and each other node the last. The cases `large-index` and `archive` of
//! `hinterland-scenarios measure-devnet` continue from there.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{iter, thread};

use anyhow::{Context, Result};
use clap::Parser;
use hinterland_devnet::{AGENT_NAME, Devnet, DevnetNode, DevnetOptions};
use hinterland_ledger::{BlockTemplate, Finalization, Ledger};
use hinterland_node::{HistoryConfig, NodeConfig};
use hinterland_provisioning::files::read_json;
use hinterland_storage::{StateDirectory, Store};
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;
use rayon::prelude::*;

/// The number of blocks whose batches or proofs are signed in parallel.
const GROUP_LENGTH: usize = 64;
const TRADES_PER_BATCH: usize = 750;
const DELIVERY_COUNT: u32 = 500;
/// The time from the last block to the first delivery.
const MARGIN_QUARTER_HOURS: u32 = 16;

#[derive(Parser)]
struct Args {
    directory: PathBuf,
    trade_count: u64,
    /// The default is 3,000 trades a second.
    #[arg(long, value_name = "N", default_value_t = 1_500)]
    trades_per_block: u64,
    #[arg(long, value_name = "N", default_value_t = 0)]
    archives: u16,
    #[arg(long, value_name = "N", default_value_t = DevnetOptions::default().participant_count)]
    participants: u16,
    /// Delivers each trade within an hour of its block. By default every identity is still retained.
    #[arg(long)]
    expire: bool,
}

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

fn create_batches(fixture: &Fixture, args: &Args, slot: Slot, now: Timestamp) -> Vec<Arc<Batch>> {
    let deliveries = match args.expire {
        true => (QuarterHour::containing(fixture.chain.get_slot_start(slot)).0 + 2, 2),
        false => (QuarterHour::containing(now).0 + MARGIN_QUARTER_HOURS, DELIVERY_COUNT),
    };
    let templates = [fixture.create_trade("a", 0, 1), fixture.create_trade("b", 1, 0)];
    let create_trade = |index: u64| Trade {
        trade_id: format!("{slot}-{index}").parse().expect("the trade_id is valid"),
        delivery_start: QuarterHour(deliveries.0 + rand::random_range(0..deliveries.1)),
        ..templates[index as usize % 2].clone()
    };
    let trades: Vec<_> = (0..args.trades_per_block).map(create_trade).collect();
    let sign_batch =
        |trades: &[Trade]| fixture.sign_batch(parse_name(AGENT_NAME), slot, trades.to_vec());
    trades.chunks(TRADES_PER_BATCH).map(sign_batch).collect()
}

/// Executes blocks until `sender` is closed.
fn execute_blocks(fixture: &Fixture, args: &Args, sender: mpsc::SyncSender<Finalization>) {
    let now = Timestamp::now();
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(EmptyIndex));
    thread::scope(|scope| {
        let (batch_sender, batch_receiver) = mpsc::sync_channel(2 * GROUP_LENGTH);
        let create_group = move |first_slot: u64| {
            let slots = (first_slot..first_slot + GROUP_LENGTH as u64).into_par_iter().map(Slot);
            slots.map(|slot| (slot, create_batches(fixture, args, slot, now))).collect::<Vec<_>>()
        };
        let blocks = (1..).step_by(GROUP_LENGTH).flat_map(create_group);
        scope.spawn(move || blocks.into_iter().try_for_each(|block| batch_sender.send(block)));
        for (slot, batches) in batch_receiver {
            let parent = ledger.get_view().block();
            let producer = fixture.chain.get_producer(slot, 0);
            let template =
                BlockTemplate { parent, slot, producer, attempt: 0, size_limit: u32::MAX };
            let key = fixture.node_keys[&producer.into()].producer_key.as_ref();
            let block = ledger.build_block(&template, &batches, key.expect("a producer has a key"));
            let finalization = ledger.finalize_block(block.expect("the block is valid").id());
            assert_eq!(finalization.entries.len() as u64, args.trades_per_block);
            if sender.send(finalization).is_err() {
                return;
            }
        }
    });
}

/// Returns the block of the first checkpoint from `min_height` on, and sends every block to `archives`.
fn write_state(
    fixture: &Fixture,
    args: &Args,
    directory: &Path,
    min_height: Height,
    archives: Vec<mpsc::SyncSender<FinalizedBlock>>,
) -> Result<FinalizedBlock> {
    let store = Store::open(directory, fixture.chain.id(), NodeId::new(Role::Validator, 0))?.0;
    let checkpoint_interval = HistoryConfig::default().checkpoint_interval_blocks;
    let state = StateDirectory { path: directory.join("state"), checkpoint_interval };
    let mut writer = state.restore_ledger(&fixture.chain, &store.create_reader())?.writer;
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(2 * GROUP_LENGTH);
        scope.spawn(|| execute_blocks(fixture, args, sender));
        let groups = iter::repeat_with(move || {
            let group = Vec::from_iter(receiver.iter().take(GROUP_LENGTH)).into_par_iter();
            group.map(|item| (fixture.prove_finality(&item.block), item)).collect::<Vec<_>>()
        });
        for (proof, Finalization { block, tree, view, entries, .. }) in
            groups.take_while(|group| !group.is_empty()).flatten()
        {
            let covered_height = writer.get_covered_height();
            writer.append_block(&view, &proof, &entries)?;
            let finalized = FinalizedBlock { block, results: tree.results().clone(), proof };
            for archive in &archives {
                archive.send(finalized.clone())?;
            }
            if view.block().height >= min_height && writer.get_covered_height() > covered_height {
                return Ok(finalized);
            }
        }
        anyhow::bail!("the execution has failed")
    })
}

fn write_log(
    chain_id: ChainId,
    node: &DevnetNode,
    blocks: impl IntoIterator<Item = FinalizedBlock>,
) -> Result<()> {
    let mut store = Store::open(&node.data_directory, chain_id, node.name)?.0;
    for finalized in blocks {
        store.append_finalized(&finalized)?;
    }
    Ok(store.sync()?)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let block_count = args.trade_count.div_ceil(args.trades_per_block);
    let slot_count =
        block_count + 2 * u64::from(HistoryConfig::default().checkpoint_interval_blocks.get());
    let defaults = Parameters::default();
    let base_block_size = defaults.base_block_size.max(2 * args.trades_per_block as u32);
    let parameters = Parameters { base_block_size, ..defaults };
    let age_ms = slot_count * parameters.block_interval_ms;
    let options = DevnetOptions {
        validator_count: 4,
        producer_count: 2,
        leader_count: 2,
        archive_count: args.archives,
        participant_count: args.participants,
        parameters,
        genesis_age: Duration::from_millis(age_ms),
        ..DevnetOptions::default()
    };
    let devnet = Devnet::create(&args.directory, &options)?;
    let fixture = read_fixture(&devnet)?;
    let first = devnet.find_node(NodeId::new(Role::Validator, 0)).context("no validator-0")?;
    let (archives, others): (Vec<_>, Vec<_>) =
        devnet.nodes().iter().partition(|node| node.role == Role::Archive);
    let chain_id = fixture.chain.id();
    let finalized = thread::scope(|scope| {
        let start_archive = |node| {
            let (sender, receiver) = mpsc::sync_channel(2 * GROUP_LENGTH);
            scope.spawn(move || write_log(chain_id, node, receiver).expect("the log is writable"));
            sender
        };
        let senders = archives.into_iter().map(start_archive).collect();
        write_state(&fixture, &args, &first.data_directory, Height(block_count), senders)
    })?;
    others.into_iter().try_for_each(|node| write_log(chain_id, node, [finalized.clone()]))?;
    println!("identity_count={}", finalized.block.header().height.0 * args.trades_per_block);
    Ok(())
}
