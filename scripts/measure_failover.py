#!/usr/bin/env python3
"""Measures how long clients take to find a working node, on a devnet of 100 validators and two archives.

Usage: measure_failover.py BINARY

It needs the Python client, and prints the times of each case in milliseconds.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

from hinterland import Chain, Client, Signer, Trade

PAUSED_VALIDATORS = [f"validator-{index}" for index in range(33)]
REPETITION_COUNT = 10
PAUSE_OFFSET_S = 5
PAUSE_DURATION_S = 0.6


def start_command(arguments):
    return subprocess.Popen([BINARY, *arguments.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def run_command(arguments):
    subprocess.run([BINARY, *arguments.split()], check=True, capture_output=True)


def signal_nodes(signal_number, names):
    for node in json.loads(Path("net/devnet.json").read_text())["nodes"]:
        if node["name"] in names:
            os.kill(node["pid"], signal_number)


@contextmanager
def pause_nodes(names):
    signal_nodes(signal.SIGSTOP, names)
    try:
        yield
    finally:
        signal_nodes(signal.SIGCONT, names)


def print_durations(name, function):
    durations_ms = []
    for _ in range(REPETITION_COUNT):
        start = time.monotonic()
        function()
        durations_ms.append(round(1000 * (time.monotonic() - start)))
    print(name, sorted(durations_ms), flush=True)


def create_client():
    return Client(Chain.load("net/genesis.json"), Signer.load("exchange", "net/keys/exchange.secret.json"))


def find_trade(trade):
    with create_client() as client:
        if client.find_trade(*trade.identity).status != "settled":
            raise AssertionError(f"{trade.identity} is not settled")


def measure_feed():
    """Pauses the only producer during a load, which moves every client's feed."""
    signal_nodes(signal.SIGKILL, [f"producer-{index}" for index in range(6)])
    bench = start_command("bench --dir net --rate 300 --duration-s 12 --drain-timeout-s 60 --report report.json")
    bench.stdout.readline()
    time.sleep(PAUSE_OFFSET_S)
    with pause_nodes(["producer-6"]):
        time.sleep(PAUSE_DURATION_S)
    bench.communicate()
    report = json.loads(Path("report.json").read_text())
    slowest_ms = [round(second["latency_ms"]["max"]) for second in report["seconds"]]
    print("slowest receipt by second", slowest_ms, "missing_count", report["missing_count"])


def measure_cases():
    delivery_start = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(days=1)
    parties = {"trade_id": "known", "buyer": "utility-000", "seller": "utility-001"}
    terms = {"zone": "zone-0", "duration_min": 15, "quantity_mwh": Decimal(1), "price_per_mwh": Decimal(50)}
    trade = Trade(**parties, **terms, delivery_start=delivery_start)
    with create_client() as client:
        client.submit([trade])
    statement = f"statement --dir net --as utility-000 --day {delivery_start:%Y-%m-%d} --time-zone UTC"
    with pause_nodes(["archive-0"]):
        print_durations("statement", lambda: run_command(statement))
    with pause_nodes(PAUSED_VALIDATORS):
        print_durations("find_trade of a new client", lambda: find_trade(trade))
        measure_feed()


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    BINARY = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        try:
            run_command("devnet up --dir net --archives 2")
            measure_cases()
        finally:
            run_command("devnet down --dir net")
