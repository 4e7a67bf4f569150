//! What a process and a directory use of the machine.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

/// The unit of the times in `/proc/PID/stat`, which Linux fixes for all programs.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// Returns the time of all threads, ended ones included, or `None` if the process is gone.
pub fn read_cpu_time(pid: u32) -> Option<Duration> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    Some(CLOCK_TICK * user_and_system.map(|ticks| ticks.parse::<u32>().ok()).sum::<Option<u32>>()?)
}

/// Returns the name, the CPU time and the number of timeslices of each running thread, by its id.
pub fn read_thread_statistics(pid: u32) -> BTreeMap<u32, (String, Duration, u64)> {
    let read_thread = |entry: fs::DirEntry| {
        let read_file = |name| fs::read_to_string(entry.path().join(name)).ok();
        let (name, statistics) = (read_file("comm")?, read_file("schedstat")?);
        let mut values = statistics.split_whitespace().flat_map(str::parse::<u64>);
        let statistics = (name.trim().into(), Duration::from_nanos(values.next()?), values.nth(1)?);
        Some((entry.file_name().to_str()?.parse().ok()?, statistics))
    };
    let entries = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
    entries.flatten().filter_map(read_thread).collect()
}

/// Returns the value of a `field` of `/proc/PID/status`, such as `VmRSS:`.
pub fn read_memory_mib(pid: u32, field: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.split_once(field)?.1.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? >> 10)
}

/// A file that is deleted meanwhile counts as empty.
pub fn sum_file_sizes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| sum_file_sizes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}
