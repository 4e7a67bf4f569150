#!/usr/bin/env python3
"""Times the read routes and commands of a new devnet that has settled a given load.

Usage: measure_reads.py BINARY TRADES_PER_S DURATION_S
"""

import http.client
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse

MEMBER = "utility-000"
REQUEST_COUNT = 200
SCAN_COUNT = 3


def run_command(arguments):
    """Returns the standard output of one command."""
    return subprocess.run([BINARY, *arguments.split()], check=True, capture_output=True).stdout


def measure_command(name, arguments):
    durations = []
    for _ in range(SCAN_COUNT):
        start = time.perf_counter()
        subprocess.run([BINARY, *arguments.split()], check=True, stdout=subprocess.DEVNULL)
        durations.append(time.perf_counter() - start)
        if os.path.exists("new.bin"):
            os.replace("new.bin", "chain.bin")
    print(f"{name}: {' '.join(f'{duration:.2f}' for duration in durations)} s")


def send_request(connection, path, token, body=None):
    start = time.perf_counter()
    connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    content = response.read()
    assert response.status == 200, (path, content)
    return 1000 * (time.perf_counter() - start), content


def measure_route(connection, path, token, count=REQUEST_COUNT, body=None):
    durations = []
    for _ in range(count):
        duration, content = send_request(connection, path, token, body)
        durations.append(duration)
    print(
        f"{path}: first {durations[0]:.2f}, median {statistics.median(durations):.2f}, "
        f"max {max(durations):.2f} ms, {len(content)} bytes"
    )


def read_peak_memory(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(line.split(":")[1].strip() for line in status if line.startswith("VmHWM"))


def measure_reads():
    with open("net/devnet.json") as file:
        node = next(node for node in json.load(file)["nodes"] if node["name"] == "validator-0")
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(node["api_url"]).netloc)
    member, auditor = f"--dir net --as {MEMBER}", "--dir net --as auditor"
    token, auditor_token = (run_command(f"token {name}").decode().strip() for name in (member, auditor))
    events = run_command(f"feed {member}").splitlines()
    event = json.loads(events[len(events) // 2])
    trade, height = event["trade"], event["height"]
    day, account = trade["delivery_start"][:10], f"/v1/accounts/{MEMBER}"
    trade_path = f"/v1/trades/{trade['buyer']}/{trade['seller']}/{trade['trade_id']}"
    print(f"{len(events)} feed events; the node's peak memory is {read_peak_memory(node['pid'])}")

    public_paths = ["/v1/status", "/metrics", "/v1/overview", "/v1/evidence"]
    for path in [*public_paths, "/v1/directory", f"/v1/blocks/{height}", account, f"{account}/positions", trade_path]:
        measure_route(connection, path, token)
    receipt = json.loads(send_request(connection, trade_path, token)[1])["receipt"]
    location = json.dumps({"height": receipt["height"], "leaf_indexes": [receipt["leaf_index"]]})
    measure_route(connection, "/v1/results", token, body=location)
    measure_route(connection, f"/v1/feed/page?from_height={height}", token, SCAN_COUNT)
    for media_format in ("csv", "json", "proven"):
        path = f"{account}/statements/{day}?time_zone=UTC&format={media_format}"
        measure_route(connection, path, token, SCAN_COUNT)
    measure_route(connection, "/v1/chain", auditor_token, SCAN_COUNT)
    print(f"the node's peak memory is {read_peak_memory(node['pid'])}")

    measure_command("feed", f"feed {member}")
    measure_command("statement", f"statement {member} --day {day} --time-zone UTC")
    measure_command("audit export", f"audit export {auditor} --output new.bin")
    measure_command("audit replay", "audit replay --genesis net/genesis.json chain.bin")


BINARY, RATE, DURATION_S = os.path.abspath(sys.argv[1]), sys.argv[2], sys.argv[3]
with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    run_command("devnet up --dir net --validators 4 --producers 3 --leaders 2")
    try:
        run_command(f"bench --dir net --rate {RATE} --duration-s {DURATION_S}")
        measure_reads()
    finally:
        run_command("devnet down --dir net")
