//! Measures the latency of a vote with 100 logs on one disk: `log_benchmark DIRECTORY`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Barrier;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use hinterland_storage::Store;
use hinterland_types::{ChainId, FinalizedBlock, encode};

const WRITER_COUNT: usize = 100;
const QUORUM_THRESHOLD: usize = 67;
const BLOCK_COUNT: u64 = 20;

/// Returns the latencies of the vote on each block and of the confirmation vote after it.
fn run_writer(mut store: Store, chain: &[FinalizedBlock], barrier: &Barrier) -> Vec<[Duration; 2]> {
    let vote_twice = |finalized: &FinalizedBlock| {
        let latencies = [450, 30].map(|delay_ms| {
            thread::sleep(Duration::from_millis(delay_ms));
            barrier.wait();
            let start = Instant::now();
            store.append_block(&finalized.block).unwrap();
            store.append_safety_record(&common::create_safety_record(finalized)).unwrap();
            store.sync().unwrap();
            start.elapsed()
        });
        store.append_finalized(finalized).unwrap();
        latencies
    };
    chain.iter().map(vote_twice).collect()
}

fn main() {
    let directory = tempfile::tempdir_in(env::args().nth(1).expect("DIRECTORY is required"));
    let directory = directory.unwrap();
    let chain: Vec<_> = (1..=BLOCK_COUNT).map(|h| common::create_finalized(h, 4_500)).collect();
    println!("block: {} bytes", encode(&chain[0].block).len());
    let barrier = Barrier::new(WRITER_COUNT);
    let latencies: Vec<_> = thread::scope(|scope| {
        let spawn_writer = |index: usize| {
            let path = directory.path().join(index.to_string());
            let (store, _) = Store::open(&path, ChainId::ZERO, common::NODE).unwrap();
            scope.spawn(|| run_writer(store, &chain, &barrier))
        };
        let writers: Vec<_> = (0..WRITER_COUNT).map(spawn_writer).collect();
        writers.into_iter().map(|writer| writer.join().unwrap()).collect()
    });
    let files = fs::read_dir(directory.path().join("0")).unwrap();
    let log_length: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    println!("log: {} bytes per block, with its other records", log_length / BLOCK_COUNT);
    for (round, name) in ["block vote", "confirmation vote"].into_iter().enumerate() {
        let get_quorum_latency = |block: usize| {
            let mut values: Vec<_> = latencies.iter().map(|writer| writer[block][round]).collect();
            *values.select_nth_unstable(QUORUM_THRESHOLD - 1).1
        };
        let mut values: Vec<_> = (0..chain.len()).map(get_quorum_latency).collect();
        values.sort();
        let median = values[values.len() / 2];
        let maximum = values[values.len() - 1];
        println!("{name}: median {median:.1?}, maximum {maximum:.1?}");
    }
}
