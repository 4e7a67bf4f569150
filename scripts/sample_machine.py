"""Prints this machine's cumulative counters as one JSON line per 25 ms, for summarize_phases.py.

Usage: sample_machine.py PID DURATION_S
"""

import json
import sys
import time
from collections import defaultdict
from pathlib import Path

INTERVAL_S = 0.025


def read_thread_times(process_directory: Path) -> dict[str, list[int]]:
    """Returns the microseconds that the threads of each name have run, and have waited for a core."""
    times: dict[str, list[int]] = defaultdict(lambda: [0, 0])
    for thread in (process_directory / "task").iterdir():
        try:
            name = (thread / "comm").read_text().strip()
            running_ns, runnable_ns, _ = map(int, (thread / "schedstat").read_text().split())
        except OSError:
            continue  # The thread has ended.
        times[name][0] += running_ns // 1_000
        times[name][1] += runnable_ns // 1_000
    return times


def main() -> None:
    process_directory = Path("/proc", sys.argv[1])
    end_time = time.time() + float(sys.argv[2])
    while (now := time.time()) < end_time:
        ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
        sample = {
            "unix_s": round(now, 4),
            "cpu_ticks": list(map(int, ticks)),
            "threads": read_thread_times(process_directory),
        }
        print(json.dumps(sample, separators=(",", ":")))
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)


if __name__ == "__main__":
    main()
