#!/usr/bin/env python3
"""Runs `bench` against a small devnet whose nodes are in four imitated regions.

Loopback relays delay the bytes between regions, and add two round trips to a new connection, as
TCP and TLS do. They imitate no congestion window. The client is in the second region, and the first
leader in the first. Each of `client_binaries` runs in turn, `repeat_count` times. The environment
variable BENCH_ARGUMENTS replaces the load.
"""

import argparse
import asyncio
import copy
import json
import multiprocessing
import os
import pathlib
import re
import socket
import subprocess
import tempfile

REGION_COUNT = 4
CLIENT_REGION = 1
BENCH_ARGUMENTS = os.environ.get("BENCH_ARGUMENTS", "--rate 3000 --duration-s 17 --warm-up-s 2").split()


async def copy_delayed(reader, writer, delay_s):
    """Writes what `reader` returns, and its end, `delay_s` later."""
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(1 << 20):
            loop.call_later(delay_s, lambda data=data: writer.is_closing() or writer.write(data))
    except OSError:
        pass
    loop.call_later(delay_s, writer.close)


async def serve_relays(relays, round_trip_s):
    """Relays the connections of each listener in `relays` to its loopback port."""
    tasks = set()

    async def relay_connection(source_reader, source_writer, port):
        source_writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.sleep(2 * round_trip_s)
        try:
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return source_writer.close()
        # The event loop holds only weak references to tasks.
        tasks.add(asyncio.current_task())
        await asyncio.gather(
            copy_delayed(source_reader, target_writer, round_trip_s / 2),
            copy_delayed(target_reader, source_writer, round_trip_s / 2),
        )
        tasks.remove(asyncio.current_task())

    for listener, port in relays:
        await asyncio.start_server(lambda *streams, port=port: relay_connection(*streams, port), sock=listener)
    await asyncio.Event().wait()


def start_relays(entry, round_trip_s):
    """Starts a process with the relays of one node, and returns the node's entry for other regions."""
    remote_entry, relays = dict(entry), []
    for field in ["address", "api_url"]:
        prefix, port = entry[field].rsplit(":", 1)
        listener = socket.create_server(("127.0.0.1", 0))
        remote_entry[field] = f"{prefix}:{listener.getsockname()[1]}"
        relays.append((listener, int(port)))
    context = multiprocessing.get_context("fork")
    context.Process(target=lambda: asyncio.run(serve_relays(relays, round_trip_s)), daemon=True).start()
    return remote_entry


def assign_regions(directory, round_trip_s):
    """Writes a genesis file per region, and configures each node with its own. Returns the node names."""
    genesis = json.loads((directory / "genesis.json").read_text())
    views, names = [copy.deepcopy(genesis) for _ in range(REGION_COUNT)], []
    nodes = {node["name"]: node for node in json.loads((directory / "devnet.json").read_text())["nodes"]}
    for role in ["leader", "producer", "validator"]:
        for index, entry in enumerate(genesis[f"{role}s"]):
            remote_entry = start_relays(entry, round_trip_s)
            for region, view in enumerate(views):
                if region != index % REGION_COUNT:
                    view[f"{role}s"][index] = remote_entry
            names.append(f"{role}-{index}")
            config_file = pathlib.Path(nodes[names[-1]]["config_file"])
            line = f'genesis_file = "{directory}/genesis-{index % REGION_COUNT}.json"'
            config_file.write_text(re.sub(r"(?m)^genesis_file = .*$", line, config_file.read_text()))
    for region, view in enumerate(views):
        (directory / f"genesis-{region}.json").write_text(json.dumps(view))
    return names


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node_binary")
    parser.add_argument("round_trip_ms", type=int)
    parser.add_argument("repeat_count", type=int)
    parser.add_argument("client_binaries", nargs="+")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as parent:
        directory = pathlib.Path(parent) / "devnet"

        def run_devnet(command, *arguments):
            subprocess.run(
                [options.node_binary, "devnet", command, "--dir", directory, *arguments],
                check=True,
                stdout=subprocess.DEVNULL,
            )

        try:
            run_devnet("up", "--validators", "4")
            run_devnet("down")
            run_devnet("start", *assign_regions(directory, options.round_trip_ms / 1000))
            network_arguments = ["--genesis", directory / f"genesis-{CLIENT_REGION}.json", "--keys", directory / "keys"]
            for binary in options.client_binaries * options.repeat_count:
                print(binary, flush=True)
                subprocess.run([binary, "bench", *network_arguments, *BENCH_ARGUMENTS], check=True)
        finally:
            run_devnet("down")


if __name__ == "__main__":
    main()
