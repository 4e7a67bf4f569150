"""Prints when half, 90% and all of the validators ended each phase of a block, and what they did meanwhile.

Usage: summarize_phases.py GENESIS_FILE (LOG.gz SAMPLES.gz)...

Each pair is one validator's log, written with RUST_LOG=info,phase=debug, and the output of
sample_machine.py. Times count from the start of the block's slot, so the clocks must agree, and
half of the validators must assemble a block within its slot.
"""

import gzip
import json
import sys
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import correlation, mean, median
from typing import Any

PHASES = ["assembled", "replayed", "voted", "commit_voted", "finalized", "published"]
# The columns of /proc/stat, whose unit is 10 ms.
CPU_COLUMNS = {"busy": [0, 1, 2, 5, 6], "disk wait": [4], "stolen": [7], "idle": [3]}


def read_lines(path: str) -> list[dict[str, Any]]:
    with gzip.open(path, "rt") as file:
        return [json.loads(line) for line in file if line.startswith("{")]


class Validator:
    def __init__(self, log_path: str, samples_path: str) -> None:
        self.log_path = log_path
        self.samples = read_lines(samples_path)
        self.sample_times = [sample["unix_s"] for sample in self.samples]
        self.end_times: dict[int, dict[str, float]] = defaultdict(dict)
        for line in read_lines(log_path):
            if line["target"] == "phase":
                unix_s = datetime.fromisoformat(line["timestamp"]).timestamp()
                self.end_times[line["height"]].setdefault(line["phase"], unix_s)

    def read_counters(self, index: int) -> dict[str, float]:
        """Returns the cumulative core seconds of a sample, by use."""
        sample = self.samples[index]
        ticks = sample["cpu_ticks"]
        counters = {name: sum(ticks[c] for c in cs) / 100 for name, cs in CPU_COLUMNS.items()}
        for name, (running_us, runnable_us) in sample["threads"].items():
            counters |= {name: running_us / 1e6, f"{name} runnable": runnable_us / 1e6}
        return counters

    def interpolate_counters(self, unix_s: float) -> dict[str, float]:
        index = min(max(bisect(self.sample_times, unix_s), 1), len(self.samples) - 1)
        earlier_s, later_s = self.sample_times[index - 1 : index + 1]
        weight = (unix_s - earlier_s) / (later_s - earlier_s)
        earlier, later = self.read_counters(index - 1), self.read_counters(index)
        return {k: v + weight * (later.get(k, v) - v) for k, v in earlier.items()}

    def measure_cores(self, intervals: Iterable[tuple[float, float]]) -> dict[str, float]:
        """Returns the mean number of cores in each use during `intervals`."""
        totals: dict[str, float] = defaultdict(float)
        duration_s = 0.0
        for start_s, end_s in intervals:
            start, end = self.interpolate_counters(start_s), self.interpolate_counters(end_s)
            duration_s += end_s - start_s
            for name, value in start.items():
                totals[name] += end.get(name, value) - value
        return {name: total / duration_s for name, total in totals.items()}


def format_cores(measurements: list[dict[str, float]]) -> str:
    cores = {name: mean(m.get(name, 0) for m in measurements) for name in measurements[0]}
    return ", ".join(f"{name} {value:.2f}" for name, value in cores.items() if value >= 0.015)


def main() -> None:
    genesis = json.loads(Path(sys.argv[1]).read_text())
    genesis_s = genesis["genesis_time_ms"] / 1e3
    interval_s = genesis["parameters"]["block_interval_ms"] / 1e3
    validators = [Validator(*paths) for paths in zip(sys.argv[2::2], sys.argv[3::2], strict=True)]
    first_s = max(validator.sample_times[0] for validator in validators)
    last_s = min(validator.sample_times[-1] for validator in validators) - 2 * interval_s

    # For each height: the start of its slot, and the validators' sorted end times of each phase.
    blocks: dict[int, tuple[float, list[list[float]]]] = {}
    for height in list(validators[0].end_times):
        rows = [validator.end_times[height] for validator in validators]
        times = [sorted(row[phase] for row in rows if phase in row) for phase in PHASES]
        if all(times) and first_s + interval_s < (assembled_s := median(times[0])) < last_s:
            blocks[height] = (assembled_s - (assembled_s - genesis_s) % interval_s, times)

    print(f"{len(blocks)} blocks; medians over the blocks in ms; mean cores up to the 90%")
    p90s = [[start_s, *(t[len(t) * 9 // 10] for t in times)] for start_s, times in blocks.values()]
    for index, phase in enumerate(PHASES):
        offsets = [[1e3 * (t - start_s) for t in ts[index]] for start_s, ts in blocks.values()]
        ranks = [median(o[round(q * (len(o) - 1))] for o in offsets) for q in (0.5, 0.67, 0.9, 1)]
        intervals = [list(pairwise(times))[index] for times in p90s]
        print(phase, "50%/67%/90%/last:", "/".join(f"{rank:.0f}" for rank in ranks), end=" ")
        print(f"of {mean(map(len, offsets)):.0f} validators")
        print("   ", format_cores([v.measure_cores(intervals) for v in validators]))

    replaying = [v for v in validators if any("replayed" in v.end_times[h] for h in blocks)]
    print(f"{len(validators) - len(replaying)} validators replayed none of these blocks")
    validators = replaying
    replays = [
        [
            (times["assembled"], times["replayed"])
            for times in (validator.end_times[height] for height in blocks)
            if {"assembled", "replayed"} <= times.keys()
        ]
        for validator in validators
    ]
    durations = [mean(end_s - start_s for start_s, end_s in intervals) for intervals in replays]
    cores = [v.measure_cores(intervals) for v, intervals in zip(validators, replays, strict=True)]
    order = sorted(range(len(validators)), key=durations.__getitem__)
    tenth = max(len(order) // 10, 1)
    for name, indexes in {"fastest tenth": order[:tenth], "all": order, "slowest tenth": order[-tenth:]}.items():
        print(f"replay, {name}: {1e3 * mean(durations[i] for i in indexes):.0f} ms")
        print("   ", format_cores([cores[i] for i in indexes]))
    print(f"replay time and stolen time: r = {correlation(durations, [c['stolen'] for c in cores]):.2f}")
    last_counts = Counter(max(validators, key=lambda v: v.end_times[h].get("replayed", 0)).log_path for h in blocks)
    print("blocks in which each validator replayed last:", last_counts.most_common())


if __name__ == "__main__":
    main()
