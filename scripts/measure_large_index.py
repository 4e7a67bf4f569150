#!/usr/bin/env python3
"""Times a restart of all nodes and the join of an empty validator, with a large trade index.

DIRECTORY is the output of the `fill_devnet` example of hinterland-scenarios. The nodes share its
immutable state files through hard links, so the devnet needs the space of one node, and the
joining validator that of a second.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

SOURCE, PAUSED, JOINER = "validator-0", "validator-1", "validator-3"
TIMEOUT_S = 900


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after {TIMEOUT_S} s")
        time.sleep(0.05)


class Devnet:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable, self.directory = executable, directory
        self.names = list(self.read_nodes())

    def read_nodes(self) -> dict[str, dict]:
        nodes = json.loads((self.directory / "devnet.json").read_text())["nodes"]
        return {node["name"]: node for node in nodes}

    def get_data_directory(self, name: str) -> Path:
        return Path(self.read_nodes()[name]["data_directory"])

    def run_command(self, command: str, *names: str) -> None:
        arguments = [self.executable, "devnet", command, "--dir", self.directory, *names]
        subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)

    def signal_node(self, name: str, signal_number: int) -> None:
        os.kill(self.read_nodes()[name]["pid"], signal_number)

    def fetch_status(self, name: str) -> dict:
        url = f"{self.read_nodes()[name]['api_url']}/v1/status"
        try:
            with urllib.request.urlopen(url, timeout=2) as response:
                return json.load(response)
        except OSError:
            return {"state": None, "finalized_height": 0}

    def wait_until_active(self, *names: str) -> None:
        for name in names:
            wait_until(lambda name=name: self.fetch_status(name)["state"] == "active")

    def wait_for_blocks(self, block_count: int) -> None:
        self.wait_until_active(SOURCE)
        height = self.fetch_status(SOURCE)["finalized_height"] + block_count
        wait_until(lambda: (self.fetch_status(SOURCE)["finalized_height"] or 0) >= height)

    def read_peak_memory_mib(self, name: str) -> int:
        status = Path(f"/proc/{self.read_nodes()[name]['pid']}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) // 1024


def distribute_state(devnet: Devnet) -> None:
    """Lets the source build its index from the journal, and links its state into every node."""
    state_directory = devnet.get_data_directory(SOURCE) / "state"
    devnet.run_command("start", "--observe-s=0", SOURCE)
    wait_until(lambda: list(state_directory.glob("*/index/filter")))
    devnet.run_command("down")
    for name in set(devnet.names) - {SOURCE}:
        target = devnet.get_data_directory(name) / "state"
        shutil.copytree(state_directory, target, copy_function=os.link)


def measure_restart(devnet: Devnet) -> None:
    for name in devnet.names:
        devnet.signal_node(name, signal.SIGKILL)
    time.sleep(1)
    start = time.monotonic()
    devnet.run_command("start", "--observe-s=0", *devnet.names)
    devnet.wait_until_active(SOURCE)
    devnet.wait_for_blocks(1)
    print(f"restart_s={time.monotonic() - start:.1f} load={os.getloadavg()[0]:.0f}", flush=True)
    devnet.wait_until_active(*devnet.names)


def measure_join(devnet: Devnet, joiner_directory: Path) -> None:
    devnet.signal_node(JOINER, signal.SIGKILL)
    time.sleep(1)
    data_directory = devnet.get_data_directory(JOINER)
    shutil.rmtree(data_directory.resolve(), ignore_errors=True)
    data_directory.unlink(missing_ok=True)
    joiner_directory.mkdir()
    data_directory.symlink_to(joiner_directory.resolve())
    start = time.monotonic()
    devnet.run_command("start", "--observe-s=0", JOINER)
    devnet.wait_until_active(JOINER)
    # A quorum of 4 validators now needs the votes of the joiner.
    devnet.signal_node(PAUSED, signal.SIGSTOP)
    devnet.wait_for_blocks(3)
    devnet.signal_node(PAUSED, signal.SIGCONT)
    print(f"join_s={time.monotonic() - start:.1f} load={os.getloadavg()[0]:.0f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--restart-count", type=int, default=3)
    parser.add_argument("--joiner-directory", type=Path, help="is created; omit it for no join")
    parser.add_argument("--duration-s", type=int, default=180, help="of the load of 3,000 trades/s")
    arguments = parser.parse_args()
    devnet = Devnet(arguments.executable, arguments.directory)
    try:
        if not (devnet.get_data_directory(PAUSED) / "state").exists():
            distribute_state(devnet)
        devnet.run_command("start", "--observe-s=0", *devnet.names)
        devnet.wait_until_active(*devnet.names)
        options = ["--dir", arguments.directory, "--rate=3000", f"--duration-s={arguments.duration_s}"]
        with subprocess.Popen([arguments.executable, "bench", *options]) as bench:
            for _ in range(arguments.restart_count):
                time.sleep(8)
                measure_restart(devnet)
            if arguments.joiner_directory:
                measure_join(devnet, arguments.joiner_directory)
        for name in devnet.names:
            print(f"{name} peak_memory_mib={devnet.read_peak_memory_mib(name)}")
        raise SystemExit(bench.returncode)
    finally:
        devnet.run_command("down")


if __name__ == "__main__":
    main()
