//! Measures the time that a validator spends from encoded batches to a finalized block:
//! `cargo run --release -p hinterland-ledger --example replay [FILTER] [VALIDATOR_COUNT]`.
//!
//! Only the scenarios whose name contains `FILTER` run. The validators run at the same time, each
//! with its own ledger and its own index in a temporary directory. `replay` is wall time, because a
//! large block runs on several threads. `total` is the CPU time of all threads.
//! `RiskPrices` is `TwoSided` with a risk price in every zone.

mod traffic;

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::{Arc, Barrier};
use std::thread;

use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::*;
use rustix::time::{ClockId, clock_gettime};

use crate::traffic::{Signing, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The number of final blocks that a validator keeps in memory for its clients.
const CACHED_BLOCK_COUNT: usize = 3;

/// The number of participants, of trades per block, and of blocks.
const SCENARIO_SIZES: [(u16, usize, u64); 6] = [
    (100, 1_500, 200),
    (100, 100_000, 10),
    (100, 250_000, 6),
    (2_000, 1_500, 60),
    (2_000, 20_000, 40),
    (9_000, 1_500, 60),
];

struct EncodedBlock {
    header: SignedHeader,
    batches: Vec<u8>,
}

fn main() {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let validator_count = std::env::args().nth(2).map_or(1, |text| text.parse().unwrap());
    println!("µs per trade             decode  verify  replay  finalize   total  wire bytes");
    for (participant_count, trade_count, block_count) in SCENARIO_SIZES {
        for (signing, has_risk_prices) in [
            (Signing::Agent, false),
            (Signing::TwoSided, false),
            (Signing::TwoSided, true),
            (Signing::Delayed, false),
        ] {
            let kind = if has_risk_prices { "RiskPrices".into() } else { format!("{signing:?}") };
            let name = format!("{kind}/{participant_count}/{trade_count}");
            // Delayed blocks vary in size, and some would exceed `max_block_size`.
            let is_too_large = signing == Signing::Delayed && trade_count == 250_000;
            if is_too_large || !name.contains(&filter) {
                continue;
            }
            let parameters = Parameters { base_block_size: 500_000, ..Parameters::default() };
            let config = FixtureConfig { participant_count, parameters, ..Default::default() };
            let fixture = Fixture::new(&config);
            let blocks = build_blocks(&fixture, signing, has_risk_prices, trade_count, block_count);
            let total_count: u32 = blocks.iter().map(|b| b.header.header.trade_count).sum();
            let [decode, verify, replay, finalize, total] =
                run_validators(&fixture.chain, &blocks, validator_count)
                    .map(|time_us| time_us / f64::from(total_count) / validator_count as f64);
            let byte_count: usize = blocks.iter().map(|block| block.batches.len()).sum();
            println!(
                "{name:<23}{decode:>8.3}{verify:>8.3}{replay:>8.3}{finalize:>10.3}{total:>8.3}{:>12}",
                byte_count / total_count as usize
            );
        }
    }
}

fn build_blocks(
    fixture: &Fixture,
    signing: Signing,
    has_risk_prices: bool,
    trade_count: usize,
    block_count: u64,
) -> Vec<EncodedBlock> {
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    let producer = ProducerIndex(0);
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let mut traffic = Traffic::new(fixture, signing);
    let build_block = |slot| {
        let parent = ledger.get_view().block();
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: u32::MAX };
        let mut batches = traffic.create_batches(trade_count, slot);
        for &zone in
            fixture.chain.genesis().zones.iter().filter(|_| has_risk_prices && slot == Slot(1))
        {
            let action = AdminAction::SetRiskPrice(RiskPrice { zone, risk_price: Price(10_000) });
            batches.push(
                Batch::from_transaction(fixture.sign_transaction(action, slot), slot)
                    .unwrap()
                    .into(),
            );
        }
        let block = ledger.build_block(&template, &batches, key).unwrap();
        assert_eq!(block.batches().len(), batches.len());
        let results = ledger.finalize_block(block.id()).tree.results().clone();
        assert!(results.outcomes.iter().all(|o| matches!(o, Outcome::Pending | Outcome::Settled)));
        EncodedBlock { header: block.signed_header().clone(), batches: encode(&batches) }
    };
    (1..=block_count).map(Slot).map(build_block).collect()
}

/// Returns the time in µs of each stage, and the CPU time of the whole process.
fn run_validators(chain: &Arc<Chain>, blocks: &[EncodedBlock], count: usize) -> [f64; 5] {
    let barrier = Barrier::new(count);
    let start_us = read_clock_us(ClockId::ProcessCPUTime);
    let mut sums = [0.0; 5];
    thread::scope(|scope| {
        let spawn_validator = |_| {
            let builder = thread::Builder::new().name("validator".into());
            builder.spawn_scoped(scope, || run_validator(chain, blocks, &barrier)).unwrap()
        };
        for validator in (0..count).map(spawn_validator).collect::<Vec<_>>() {
            sums.iter_mut().zip(validator.join().unwrap()).for_each(|(sum, time)| *sum += time);
        }
    });
    sums[4] = read_clock_us(ClockId::ProcessCPUTime) - start_us;
    sums
}

fn run_validator(chain: &Arc<Chain>, blocks: &[EncodedBlock], barrier: &Barrier) -> [f64; 4] {
    let index_directory = tempfile::tempdir().unwrap();
    let index = hinterland_storage::open_trade_index(index_directory.path(), Height(0)).unwrap();
    let mut ledger = Ledger::new(chain.clone(), index);
    let mut times_us = [0.0; 4];
    let mut cache = VecDeque::new();
    for encoded in blocks {
        barrier.wait();
        let batches: Vec<Arc<Batch>> =
            measure_stage(ClockId::ThreadCPUTime, &mut times_us[0], || {
                borsh::from_slice(&encoded.batches).unwrap()
            });
        measure_stage(ClockId::ThreadCPUTime, &mut times_us[1], || {
            let batches = batches.iter().map(Arc::as_ref);
            Batch::verify_all(chain, chain.genesis_directory(), batches).unwrap();
        });
        barrier.wait();
        let block = measure_stage(ClockId::Monotonic, &mut times_us[2], || {
            let block = Arc::new(Block::new(encoded.header.clone(), batches).unwrap());
            ledger.replay_block(&block).unwrap();
            block
        });
        measure_stage(ClockId::ThreadCPUTime, &mut times_us[3], || {
            let tree = ledger.finalize_block(block.id()).tree;
            black_box(encode(&(block, tree.results())));
            cache.push_front(tree);
            cache.truncate(CACHED_BLOCK_COUNT);
        });
    }
    times_us
}

fn measure_stage<T>(clock: ClockId, time_us: &mut f64, run_stage: impl FnOnce() -> T) -> T {
    *time_us -= read_clock_us(clock);
    let output = run_stage();
    *time_us += read_clock_us(clock);
    output
}

fn read_clock_us(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
