//! Measures the CPU time of one block with many participants, with the cold caches of a real node:
//! `cargo run --release -p hinterland-ledger --example members [PARTICIPANT_COUNT] [TRADE_COUNT]`.
//!
//! Run it on one core, so that no block executes on other threads.

#[path = "replay/traffic.rs"]
#[allow(dead_code, reason = "it has the traffic of further scenarios")]
mod traffic;

use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::*;
use rustix::time::{ClockId, clock_gettime};

use crate::traffic::{Signing, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_COUNT: u64 = 60;
/// It exceeds the last-level cache.
const EVICTION_BYTES: usize = 48 << 20;
const CACHE_LINE_BYTES: usize = 64;
const STAGE_NAMES: [&str; 4] = ["decode", "verify", "replay", "finalize"];

type EncodedBlock = (SignedHeader, Vec<u8>, Vec<SignatureHint>);

struct Stopwatch {
    eviction_buffer: Vec<u8>,
    samples: [Vec<Duration>; STAGE_NAMES.len()],
}

impl Stopwatch {
    fn measure_stage<T>(&mut self, stage_index: usize, run_stage: impl FnOnce() -> T) -> T {
        self.evict_caches();
        let start = get_cpu_time();
        let output = run_stage();
        self.samples[stage_index].push(get_cpu_time() - start);
        output
    }

    #[inline(never)]
    fn evict_caches(&mut self) {
        let lines = black_box(&mut self.eviction_buffer).iter_mut().step_by(CACHE_LINE_BYTES);
        lines.for_each(|byte| *byte ^= 1);
    }
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn build_blocks(fixture: &Fixture, trade_count: usize) -> Vec<EncodedBlock> {
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    let producer = ProducerIndex(0);
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let mut traffic = Traffic::new(fixture, Signing::TwoSided);
    let build_block = |slot| {
        let parent = ledger.get_view().block();
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: u32::MAX };
        let batches = traffic.create_batches(trade_count, slot);
        let block = ledger.build_block(&template, &batches, key).unwrap();
        assert_eq!(block.header().trade_count as usize, trade_count);
        ledger.finalize_block(block.id());
        let hints = batches.iter().flat_map(|batch| SignatureHint::compute(&batch.signature()));
        (block.signed_header().clone(), encode(&batches), hints.collect())
    };
    (1..=BLOCK_COUNT).map(Slot).map(build_block).collect()
}

fn replay_blocks(chain: &Arc<Chain>, blocks: Vec<EncodedBlock>) {
    let index_directory = tempfile::tempdir().unwrap();
    let index = hinterland_storage::open_trade_index(index_directory.path(), Height(0)).unwrap();
    let mut ledger = Ledger::new(chain.clone(), index);
    let mut stopwatch =
        Stopwatch { eviction_buffer: vec![0; EVICTION_BYTES], samples: Default::default() };
    for (header, bytes, hints) in blocks {
        let batches: Vec<Arc<Batch>> =
            stopwatch.measure_stage(0, || borsh::from_slice(&bytes).unwrap());
        batches.iter().zip(hints).for_each(|(batch, hint)| batch.set_hint(hint));
        stopwatch.measure_stage(1, || {
            let batches = batches.iter().map(Arc::as_ref);
            Batch::verify_all(chain, chain.genesis_directory(), batches).unwrap();
        });
        let block = stopwatch.measure_stage(2, || {
            let block = Arc::new(Block::new(header, batches).unwrap());
            ledger.replay_block(&block).unwrap();
            block
        });
        stopwatch.measure_stage(3, || _ = ledger.finalize_block({ block }.id()));
    }
    for (name, mut samples) in STAGE_NAMES.into_iter().zip(stopwatch.samples) {
        samples.sort();
        let [low, median] = [10, 2].map(|divisor| samples[samples.len() / divisor].as_micros());
        print!("{name} {low}/{median}  ");
    }
    println!("(µs per block, p10/p50)");
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse::<usize>().unwrap());
    let participant_count = arguments.next().unwrap_or(2_000) as u16;
    let trade_count = arguments.next().unwrap_or(1_500);
    let parameters = Parameters { base_block_size: 500_000, ..Parameters::default() };
    let fixture =
        Fixture::new(&FixtureConfig { participant_count, parameters, ..Default::default() });
    let blocks = build_blocks(&fixture, trade_count);
    let builder = std::thread::Builder::new().name("validator".into());
    builder.spawn(move || replay_blocks(&fixture.chain, blocks)).unwrap().join().unwrap();
}
