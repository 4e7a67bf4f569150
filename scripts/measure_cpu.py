#!/usr/bin/env python3
"""Measures the CPU time of each role and thread under `bench`, on a new devnet per rate.

Usage: measure_cpu.py BINARY VALIDATOR_COUNT DURATION_S TRADES_PER_S...

Each thread has its mean milliseconds of CPU time per second, and how often per second it was scheduled.
"""

import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

WARM_UP_S = 3
ROLES = ("validator", "producer", "leader")


def read_thread_statistics(pids):
    """Returns the CPU time in ms and the number of timeslices, each by thread name."""
    cpu_ms, timeslice_counts = Counter(), Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().strip()
            cpu_ns, _, timeslice_count = map(int, (task / "schedstat").read_text().split())
            cpu_ms[name] += cpu_ns / 1e6
            timeslice_counts[name] += timeslice_count
    return cpu_ms, timeslice_counts


def measure_rate(binary, directory, duration_s, rate):
    nodes = json.loads((directory / "devnet.json").read_text())["nodes"]
    pids = {role: [node["pid"] for node in nodes if node["name"].startswith(role)] for role in ROLES}
    report_path = directory / "report.json"
    options = f"--rate {rate} --duration-s {WARM_UP_S + duration_s} --warm-up-s {WARM_UP_S}".split()
    command = [binary, "bench", "--dir", directory, "--report", report_path, *options]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    bench.stdout.readline()
    time.sleep(WARM_UP_S)
    before = {role: read_thread_statistics(pids[role]) for role in ROLES}
    time.sleep(duration_s)
    after = {role: read_thread_statistics(pids[role]) for role in ROLES}
    bench.communicate()
    if bench.returncode:
        raise subprocess.CalledProcessError(bench.returncode, command)
    core_count = 0
    for role in ROLES:
        cpu_ms, timeslice_counts = (end - start for start, end in zip(before[role], after[role], strict=True))
        core_count += cpu_ms.total() / duration_s / 1000
        divisor = duration_s * len(pids[role])
        threads = (
            f"{name} {value / divisor:.1f}/{timeslice_counts[name] / divisor:.0f}"
            for name, value in cpu_ms.most_common(7)
        )
        print(f"{role} {cpu_ms.total() / divisor:.1f}: {', '.join(threads)}")
    latency_ms = json.loads(report_path.read_text())["latency_ms"]
    print(f"{rate} trades/s: {core_count:.2f} cores, p50 {latency_ms['p50']:.0f} ms, p99 {latency_ms['p99']:.0f} ms")


def main(binary, validator_count, duration_s, *rates):
    for rate in rates:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as parent:
            directory = Path(parent) / "net"
            options = {"check": True, "capture_output": True}
            try:
                subprocess.run([binary, "devnet", "up", "--dir", directory, "--validators", validator_count], **options)
                measure_rate(binary, directory, int(duration_s), rate)
            finally:
                subprocess.run([binary, "devnet", "down", "--dir", directory], **options)


if __name__ == "__main__":
    main(*sys.argv[1:])
