//! Measures the trade index: `index_benchmark DIRECTORY ENTRY_COUNT`. `DIRECTORY` must be new.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use hinterland_storage::open_trade_index;
use hinterland_types::*;
use xxhash_rust::xxh3::xxh3_128;

const BLOCK_ENTRY_COUNT: u64 = 25_000;
const PACED_BLOCK_COUNT: u64 = 400;

fn create_entry(number: u64) -> IndexEntry {
    IndexEntry {
        identity: IdentityDigest(xxh3_128(&number.to_le_bytes())),
        terms_digest: number.into(),
        delivery_start: QuarterHour(1),
        location: ResultLocation { height: Height(number / BLOCK_ENTRY_COUNT + 1), leaf_index: 0 },
    }
}

/// Returns the user and system time of all threads, which Linux counts in units of 10 ms.
fn get_cpu_time() -> Duration {
    let stat = fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap());
    Duration::from_millis(10 * ticks.sum::<u64>())
}

fn measure(name: &str, operation_count: u64, run: impl FnOnce()) {
    let start = Instant::now();
    let start_cpu_time = get_cpu_time();
    run();
    let [wall_ns, cpu_ns] = [start.elapsed(), get_cpu_time() - start_cpu_time]
        .map(|duration| duration.as_nanos() / u128::from(operation_count));
    println!("{name}: {wall_ns} ns wall, {cpu_ns} ns CPU");
}

fn main() {
    let directory = PathBuf::from(env::args().nth(1).expect("DIRECTORY is required"));
    let entry_count: u64 = env::args().nth(2).expect("ENTRY_COUNT is required").parse().unwrap();
    let block_count = entry_count / BLOCK_ENTRY_COUNT;
    let entry_count = block_count * BLOCK_ENTRY_COUNT;
    fs::create_dir(&directory).unwrap();
    let index = open_trade_index(&directory, Height(0)).unwrap();

    measure("insert", entry_count, || {
        for block in 0..block_count {
            let numbers = block * BLOCK_ENTRY_COUNT..(block + 1) * BLOCK_ENTRY_COUNT;
            let entries: Vec<_> = numbers.map(create_entry).collect();
            index.insert_entries(Height(block + 1), &entries, QuarterHour(0));
        }
    });
    measure("miss", 3_000_000, || {
        for entry in (entry_count..).take(3_000_000).map(create_entry) {
            assert_eq!(index.find_entry(entry.identity), None);
        }
    });
    measure("miss in a batch of 1,000", 3_000_000, || {
        for start in (entry_count..).step_by(1_000).take(3_000) {
            let identities: Vec<_> =
                (start..).take(1_000).map(|n| create_entry(n).identity).collect();
            assert!(index.find_entries(&identities).is_empty());
        }
    });
    // The blocks arrive at ten times their usual rate, so that the merges keep up as in a node.
    let mut times = [Duration::ZERO; 3];
    for block in block_count..block_count + PACED_BLOCK_COUNT {
        let numbers = block * BLOCK_ENTRY_COUNT..(block + 1) * BLOCK_ENTRY_COUNT;
        let entries: Vec<_> = numbers.map(create_entry).collect();
        let identities: Vec<_> = entries.iter().map(|entry| entry.identity).collect();
        let is_prefetched = block % 2 == 1;
        let start = Instant::now();
        // Both parties confirm each trade.
        for batch in identities.chunks(20).filter(|_| is_prefetched).flat_map(|batch| [batch; 2]) {
            index.prefetch_entries(batch);
        }
        times[2] += start.elapsed();
        let start = Instant::now();
        assert!(identities.chunks(250).all(|group| index.find_entries(group).is_empty()));
        times[usize::from(is_prefetched)] += start.elapsed();
        index.insert_entries(Height(block + 1), &entries, QuarterHour(0));
        thread::sleep(Duration::from_millis(50));
    }
    let [plain_ns, prefetched_ns, prefetch_ns] =
        times.map(|time| time.as_nanos() as u64 / (PACED_BLOCK_COUNT / 2 * BLOCK_ENTRY_COUNT));
    println!(
        "miss in a block: {plain_ns} ns, or {prefetched_ns} ns after {prefetch_ns} ns of prefetch"
    );
    measure("hit", 100_000, || {
        for entry in (0..100_000).map(|number| create_entry(number * 104_729 % entry_count)) {
            assert_eq!(index.find_entry(entry.identity), Some(entry));
        }
    });
    let status = fs::read_to_string("/proc/self/status").unwrap();
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap());
    drop(index);
    let start = Instant::now();
    drop(open_trade_index(&directory, Height(block_count + PACED_BLOCK_COUNT)).unwrap());
    println!("reopen: {:.2?}", start.elapsed());
    fs::remove_dir_all(directory).unwrap();
}
