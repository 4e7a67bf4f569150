//! Runs random schedules on all cores, or replays one.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{iter, thread};

use clap::Parser;
use hinterland_simulator::{Coverage, ScheduleOptions, run_schedule};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates clusters under random faults, and exits 1 if a schedule breaks a promise.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of validators. By default each seed selects 4 to 10.
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..=1_000))]
    validators: Option<u16>,
    /// Restores the network in every seed without a market or a single target.
    #[arg(long)]
    restores: bool,
    /// Neither prunes nor restores the network in any seed.
    #[arg(long, conflicts_with = "restores")]
    keep_all_blocks: bool,
    /// Applies the rules of a large network only from 300 validators, in every seed.
    #[arg(long)]
    keep_default_topology: bool,
    /// Makes the blocks with some batches, and the first of every 20 s, slower than the timeouts assume.
    #[arg(long)]
    slow_blocks: bool,
    /// The number of threads. By default, one per core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Prints the events, actions and log records of one seed.
    #[arg(long, conflicts_with = "count")]
    trace: bool,
}

#[derive(Default)]
struct Totals {
    failure_count: u64,
    block_count: u64,
    virtual_time: Duration,
    /// The XOR of the schedules' trace hashes. An optimization must leave it unchanged.
    trace_hash: u64,
    /// How often each mechanism has acted, and in how many schedules.
    event_counts: Coverage,
    schedule_counts: Coverage,
}

fn run_seeds(seeds: impl Iterator<Item = u64>, options: ScheduleOptions) -> Totals {
    let mut totals = Totals::default();
    for seed in seeds {
        let report = run_schedule(seed, options);
        if let Err(violation) = report.result {
            println!("seed {seed} at {:.3} s: {violation}", report.virtual_time.as_secs_f64());
            totals.failure_count += 1;
        }
        totals.block_count += report.final_height.0;
        totals.virtual_time += report.virtual_time;
        totals.trace_hash ^= report.trace_hash;
        for (mechanism, &count) in &report.coverage.0 {
            totals.event_counts.add_count(mechanism, count);
            totals.schedule_counts.add_count(mechanism, count.min(1));
        }
    }
    totals
}

fn print_coverage(totals: &[Totals]) {
    let mut rows = BTreeMap::<&str, (u64, u64)>::new();
    for Totals { event_counts, schedule_counts, .. } in totals {
        for (mechanism, event_count) in &event_counts.0 {
            let row = rows.entry(mechanism).or_default();
            *row = (row.0 + schedule_counts.0[mechanism], row.1 + event_count);
        }
    }
    println!("{:>10} {:>12}  mechanism", "schedules", "events");
    for (mechanism, (schedule_count, event_count)) in rows {
        println!("{schedule_count:>10} {event_count:>12}  {mechanism}");
    }
}

fn main() -> ExitCode {
    let Arguments {
        seed,
        count,
        validators,
        restores,
        keep_all_blocks,
        keep_default_topology,
        slow_blocks,
        threads,
        trace,
    } = Arguments::parse();
    if trace {
        tracing_subscriber::fmt().with_env_filter("debug").without_time().with_ansi(false).init();
    }
    let options = ScheduleOptions {
        validator_count: validators,
        prefers_restores: restores,
        keeps_all_blocks: keep_all_blocks,
        keeps_default_topology: keep_default_topology,
        has_slow_blocks: slow_blocks,
        prints_trace: trace,
    };
    let thread_count = threads.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    let started_at = Instant::now();
    let next_index = AtomicU64::new(0);
    let take_seed = || {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        (index < count).then(|| seed.wrapping_add(index))
    };
    let totals: Vec<Totals> = thread::scope(|scope| {
        let spawn_worker = |_| scope.spawn(|| run_seeds(iter::from_fn(take_seed), options));
        let workers: Vec<_> = (0..thread_count).map(spawn_worker).collect();
        workers.into_iter().map(|worker| worker.join().expect("a worker panicked")).collect()
    });
    print_coverage(&totals);
    let failure_count: u64 = totals.iter().map(|totals| totals.failure_count).sum();
    println!(
        "{count} schedules, {failure_count} failed, {} final blocks, {:.0?} simulated in {:.1?}, \
         trace hash {:016x}",
        totals.iter().map(|totals| totals.block_count).sum::<u64>(),
        totals.iter().map(|totals| totals.virtual_time).sum::<Duration>(),
        started_at.elapsed(),
        totals.iter().fold(0, |hash, totals| hash ^ totals.trace_hash)
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
