#!/usr/bin/env python3
"""Measures how one party's burst affects 3,000 trades/s between 40 others, on a new devnet per case.

Usage: measure_bursts.py BINARY CASE:TRADE_COUNT...

CASE is `agent` or `two-sided`, which `bench` sends at once with that signing, `one-sided`, which `submit` sends and no
counterparty confirms, or `resubmission`, in which eight processes of `submit` send a settled file again.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

OTHER_PARTIES = [f"utility-{index:03}" for index in range(40)]
BUYER = "utility-040"
SELLER = "utility-041"
BURST_OFFSET_S = 3
DURATION_S = 9
RESUBMITTER_COUNT = 8


def start_command(directory, arguments):
    command = [BINARY, *arguments.split()]
    output = subprocess.PIPE if arguments.startswith("bench") else subprocess.DEVNULL
    return subprocess.Popen(command, cwd=directory, stdout=output, stderr=subprocess.DEVNULL)


def wait_for_exit(process, expected_status=0):
    if process.wait() != expected_status:
        raise subprocess.CalledProcessError(process.returncode, process.args)


def start_bench(directory, name, members, arguments):
    (directory / name).mkdir()
    for member in members:
        shutil.copy(directory / f"net/keys/{member}.secret.json", directory / name)
    return start_command(directory, f"bench --genesis net/genesis.json --keys {name} --report {name}.json {arguments}")


def write_trades(path, trade_count, header, values):
    rows = (f"{values},burst-{index:030},{BUYER},{SELLER},zone-{index % 8},15,1,50\n" for index in range(trade_count))
    path.write_text(f"{header},trade_id,buyer,seller,zone,duration_min,quantity_mwh,price_per_mwh\n{''.join(rows)}")


def prepare_burst(directory, case, trade_count):
    """Returns the function that starts the processes of the burst."""
    if case in ("agent", "two-sided"):
        write_trades(directory / "burst.csv", trade_count, "offset_ms,delivery_offset_min", "0,600")
        arguments = f"--workload burst.csv --signing {case}"
        return lambda: [start_bench(directory, "burst", [BUYER, SELLER, "exchange"], arguments)]
    delivery_start = f"{datetime.now(UTC) + timedelta(days=1):%Y-%m-%dT%H:00:00Z}"
    write_trades(directory / "burst.csv", trade_count, "delivery_start", delivery_start)
    submit = "submit --dir net --receipts receipts burst.csv --as"
    if case == "one-sided":
        return lambda: [start_command(directory, f"{submit} {BUYER} --timeout-s 3")]
    wait_for_exit(start_command(directory, f"{submit} exchange"))
    return lambda: [start_command(directory, f"{submit} exchange") for _ in range(RESUBMITTER_COUNT)]


def measure_case(directory, case, trade_count):
    start_burst = prepare_burst(directory, case, trade_count)
    arguments = f"--rate 3000 --duration-s {DURATION_S} --warm-up-s {BURST_OFFSET_S}"
    others = start_bench(directory, "others", OTHER_PARTIES, arguments)
    others.stdout.readline()
    time.sleep(BURST_OFFSET_S)
    start = time.monotonic()
    for process in start_burst():
        wait_for_exit(process, 1 if case == "one-sided" else 0)
    burst_ms = 1000 * (time.monotonic() - start)
    wait_for_exit(others)
    if (directory / "burst.json").exists():
        burst_ms = json.loads((directory / "burst.json").read_text())["latency_ms"]["max"]
    report = json.loads((directory / "others.json").read_text())
    return {
        "burst_ms": round(burst_ms),
        "others_p99_ms": round(report["latency_ms"]["p99"]),
        "others_p99_ms_by_second": [round(second["latency_ms"]["p99"]) for second in report["seconds"]],
        "missed_slot_count": report["missed_slot_count"],
    }


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    BINARY = Path(sys.argv[1]).resolve()
    for argument in sys.argv[2:]:
        case, trade_count = argument.split(":")
        with tempfile.TemporaryDirectory() as name:
            try:
                wait_for_exit(start_command(name, "devnet up --dir net --validators 8 --participants 42"))
                print(argument, json.dumps(measure_case(Path(name), case, int(trade_count))), flush=True)
            finally:
                start_command(name, "devnet down --dir net").wait()
