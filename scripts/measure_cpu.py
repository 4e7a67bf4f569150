#!/usr/bin/env python3
"""Measures the CPU time of each role and thread under `bench`, on a new devnet per rate.

Each thread has its mean milliseconds of CPU time per second, and how often per second it was scheduled.
The last validator also has its peak memory, and the bytes per trade that it stores and receives.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

WARM_UP_S = 3
ROLES = ("validator", "producer", "leader", "archive")
DEVNET_OPTIONS = ("producers", "leaders", "archives", "participants")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("validator_count")
    parser.add_argument("duration_s", type=int)
    parser.add_argument("rates", nargs="+", help="trades per second")
    for name in DEVNET_OPTIONS:
        parser.add_argument(f"--{name}", metavar="N", help="as for `devnet up`")
    parser.add_argument("--bench-binary", help="runs `bench`, so that two builds get the same load (default: binary)")
    parser.add_argument("--parent-directory", default="/dev/shm", help="holds the devnet")
    parser.add_argument("--pin", action="store_true", help="gives each validator a core that nothing else uses")
    parser.add_argument("--perf-output", help="a file for the `perf record` of the last validator")
    return parser.parse_args()


def list_tasks(nodes):
    return [task for node in nodes for task in Path(f"/proc/{node['pid']}/task").iterdir()]


def read_thread_statistics(nodes):
    """Returns the CPU time in ms and the number of timeslices, each by thread name."""
    cpu_ms, timeslice_counts = Counter(), Counter()
    for task in list_tasks(nodes):
        with suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().strip()
            cpu_ns, _, timeslice_count = map(int, (task / "schedstat").read_text().split())
            cpu_ms[name] += cpu_ns / 1e6
            timeslice_counts[name] += timeslice_count
    return cpu_ms, timeslice_counts


def pin_validators(nodes_by_role):
    """Returns the cores that the validators leave to the other processes."""
    cores = sorted(os.sched_getaffinity(0))
    shared_cores = cores[len(nodes_by_role["validator"]) :]
    for role, nodes in nodes_by_role.items():
        for index, node in enumerate(nodes):
            for task in list_tasks([node]):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(task.name), [cores[index]] if role == "validator" else shared_cores)
    return shared_cores


def sum_metric(node, pattern):
    with urllib.request.urlopen(f"{node['api_url']}/metrics") as response:
        return sum(map(float, re.findall(rf"^\w*{pattern}\S* (\S+)$", response.read().decode(), re.MULTILINE)))


def print_resources(node, trade_count):
    """Prints the peak memory of `node`, and its files by extension."""
    file_bytes = Counter()
    for path in Path(node["data_directory"]).rglob("*.*"):
        with suppress(FileNotFoundError):
            file_bytes[path.suffix] += path.stat().st_size
    files = ", ".join(f"{suffix} {length / trade_count:.1f}" for suffix, length in file_bytes.most_common(5))
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1])
    print(f"{node['name']}: {peak_kib // 1024} MiB, {file_bytes.total() / trade_count:.1f} bytes per trade: {files}")
    received_bytes = sum_metric(node, 'received_bytes_total{lane="stream"')
    chunk_count = sum_metric(node, 'chunks_total{event="received"')
    print(f"It received {received_bytes / trade_count:.1f} bytes per trade in {chunk_count:.0f} chunks")


def measure_rate(arguments, directory, rate):
    duration_s = arguments.duration_s
    all_nodes = json.loads((directory / "devnet.json").read_text())["nodes"]
    nodes = {role: found for role in ROLES if (found := [n for n in all_nodes if n["name"].startswith(role)])}
    bench_cores = pin_validators(nodes) if arguments.pin else os.sched_getaffinity(0)
    report_path = directory / "report.json"
    options = f"--rate {rate} --duration-s {WARM_UP_S + duration_s} --warm-up-s {WARM_UP_S}".split()
    command = ["taskset", "-c", ",".join(map(str, bench_cores)), arguments.bench_binary or arguments.binary]
    command += ["bench", "--dir", directory, "--report", report_path, *options]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    bench.stdout.readline()
    time.sleep(WARM_UP_S)
    before = {role: read_thread_statistics(nodes[role]) for role in nodes}
    wait_command = ["sleep", str(duration_s)]
    if arguments.perf_output:
        pid = str(nodes["validator"][-1]["pid"])
        wait_command = ["perf", "record", "-q", "-o", arguments.perf_output, "-p", pid, "--", *wait_command]
    subprocess.run(wait_command, check=True)
    after = {role: read_thread_statistics(nodes[role]) for role in nodes}
    bench.communicate()
    if bench.returncode:
        raise subprocess.CalledProcessError(bench.returncode, command)
    core_count = 0
    for role in nodes:
        cpu_ms, timeslice_counts = (end - start for start, end in zip(before[role], after[role], strict=True))
        core_count += cpu_ms.total() / duration_s / 1000
        divisor = duration_s * len(nodes[role])
        threads = (
            f"{name} {value / divisor:.1f}/{timeslice_counts[name] / divisor:.0f}"
            for name, value in cpu_ms.most_common(7)
        )
        print(f"{role} {cpu_ms.total() / divisor:.1f}: {', '.join(threads)}")
    report = json.loads(report_path.read_text())
    print_resources(nodes["validator"][-1], report["trade_count"])
    latency_ms = report["latency_ms"]
    print(f"{rate} trades/s: {core_count:.2f} cores, p50 {latency_ms['p50']:.0f} ms, p99 {latency_ms['p99']:.0f} ms")


def main():
    arguments = parse_arguments()
    devnet_options = [f"--{name}={value}" for name in DEVNET_OPTIONS if (value := getattr(arguments, name))]
    devnet_options.append(f"--validators={arguments.validator_count}")
    for rate in arguments.rates:
        with tempfile.TemporaryDirectory(dir=arguments.parent_directory) as parent:
            directory = Path(parent) / "net"
            options = {"check": True, "capture_output": True}
            try:
                subprocess.run([arguments.binary, "devnet", "up", "--dir", directory, *devnet_options], **options)
                measure_rate(arguments, directory, rate)
            finally:
                subprocess.run([arguments.binary, "devnet", "down", "--dir", directory], **options)


if __name__ == "__main__":
    main()
