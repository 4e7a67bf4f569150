#!/usr/bin/env python3
"""Measures an archive with a long history, or a restore of the whole network from its objects.

DIRECTORY is the output of the `fill_devnet` example of hinterland-scenarios: with `--archives 2 --expire`
for `history`, and with `--archives 1` for `restore`. The archives first move their logs to their stores,
as those of an earlier release do. With --weed, the stores are buckets of a SeaweedFS server on loopback.
"""

import argparse
import json
import os
import random
import re
import shutil
import statistics
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from measure_large_index import SOURCE, Devnet, wait_until

ARCHIVE = "archive-0"
RETENTION_BLOCKS = 100
LOOKUP_COUNT = 500
S3_PORT, FILER_PORT = 8333, 8888
WEED_OPTIONS = """server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.peers=none -master.telemetry=false
    -master.volumeSizeLimitMB=4096 -volume.max=200 -volume.minFreeSpace=0 -filer.maxMB=32 -s3 -s3.config=s3.json
    -s3.port.iceberg=0"""


def send_request(url: str, token: str = "", body: object = None) -> tuple[int, bytes]:
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"} if token else {}
    try:
        with urllib.request.urlopen(urllib.request.Request(url, data, headers), timeout=30) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except OSError:
        return 0, b""


class ArchivedDevnet(Devnet):
    def __init__(self, executable: Path, directory: Path) -> None:
        super().__init__(executable, directory)
        self.token = json.loads((directory / "devnet.json").read_text())["auditor_token"]
        self.archives = [name for name in self.names if name.startswith("archive")]
        self.urls = {name: node["api_url"] for name, node in self.read_nodes().items()}

    def read_path(self, path: str, body: object = None, name: str = ARCHIVE) -> tuple[int, bytes]:
        return send_request(self.urls[name] + path, self.token, body)

    def read_trade_status(self, trade_id: str, name: str = ARCHIVE) -> int:
        return self.read_path(f"/v1/trades/utility-000/utility-001/{trade_id}", name=name)[0]

    def read_archived_height(self, name: str) -> int:
        match = re.search(rb"^hinterland_archived_height (\d+)", self.read_path("/metrics", name=name)[1], re.M)
        return int(match[1]) if match else 0

    def read_memory_mib(self, field: str) -> int:
        status = Path(f"/proc/{self.read_nodes()[ARCHIVE]['pid']}/status").read_text()
        return int(status.split(f"{field}:")[1].split()[0]) // 1024

    def start_nodes(self, *names: str) -> None:
        self.run_command("start", "--observe-s=0", *names)

    def stop_nodes(self, *names: str) -> None:
        arguments = [self.executable, "host", "stop", "--dir", self.directory, *names]
        subprocess.run(arguments, check=True, capture_output=True)

    def configure_history(self, name: str, object_store: str) -> None:
        path = Path(self.read_nodes()[name]["config_file"])
        text = path.read_text()
        for field in ("retention_blocks", "snapshot_threshold_blocks"):
            text = re.sub(rf"{field} = \d+", f"{field} = {RETENTION_BLOCKS}", text)
        text = re.sub(r"checkpoint_interval_blocks = \d+", "checkpoint_interval_blocks = 16", text)
        path.write_text(text + (f"[history.object_store]\n{object_store}" if object_store else ""))


def measure_seconds(label: str, condition: Callable[[], object], start: float) -> None:
    wait_until(condition)
    print(f"{label}_s={time.monotonic() - start:.2f}", end=" ", flush=True)


@contextmanager
def start_stores(directory: Path, weed: Path | None, names: list[str]) -> Iterator[dict[str, str]]:
    """Yields the table `history.object_store` of each archive."""
    directory.mkdir()
    if weed is None:
        for name in names:
            (directory / name).mkdir()
        yield {name: f'directory = "{directory / name}"\n' for name in names}
        return
    identity = {
        "name": "a",
        "actions": ["Read", "Write", "List"],
        "credentials": [{"accessKey": "a", "secretKey": "b"}],
    }
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    (directory / "credentials.toml").write_text('access_key_id = "a"\nsecret_access_key = "b"\n')
    with (directory / "log").open("w") as log:
        server = subprocess.Popen([weed, *WEED_OPTIONS.split()], cwd=directory, stdout=log, stderr=log)
    try:
        wait_until(lambda: send_request(f"http://127.0.0.1:{S3_PORT}/")[0])
        for name in names:
            request = urllib.request.Request(f"http://127.0.0.1:{FILER_PORT}/buckets/{name}/", method="POST")
            urllib.request.urlopen(request).close()
            # The server delays its first write for some seconds.
            probe = urllib.request.Request(f"{request.full_url}probe", bytes(100_000), method="PUT")
            urllib.request.urlopen(probe, timeout=60).close()
        table = f'endpoint = "http://127.0.0.1:{S3_PORT}"\ncredentials_file = "{directory}/credentials.toml"\n'
        yield {name: f'{table}bucket = "{name}"\n' for name in names}
    finally:
        server.kill()
        server.wait()


def migrate_archives(devnet: ArchivedDevnet, names: list[str]) -> int:
    """Starts `names` from the state of the source, and returns the height that the archives have uploaded."""
    state_directory = devnet.get_data_directory(SOURCE) / "state"
    for name in set(names) - {SOURCE}:
        shutil.copytree(state_directory, devnet.get_data_directory(name) / "state", copy_function=os.link)
    height = max(int(path.stem) for path in state_directory.glob("*/*.checkpoint"))
    start = time.monotonic()
    devnet.start_nodes(*names)
    measure_seconds("upload", lambda: min(map(devnet.read_archived_height, devnet.archives)) >= height, start)
    return height


def measure_lookups(devnet: ArchivedDevnet, height: int) -> None:
    def look_up_batch() -> int:
        trade_ids = [f"absent-{random.random()}" for _ in range(1_000)]
        group = {"buyer": "utility-000", "seller": "utility-001", "trade_ids": trade_ids}
        return devnet.read_path("/v1/results/lookup", {"groups": [group]})[0]

    cases = {
        "hit": (lambda: devnet.read_trade_status(f"{random.randint(1, height // 3)}-0"), 200, LOOKUP_COUNT),
        "miss": (lambda: devnet.read_trade_status(f"absent-{random.random()}"), 404, LOOKUP_COUNT),
        "bulk_miss": (look_up_batch, 200, LOOKUP_COUNT // 10),
    }
    for label, (look_up, expected_status, count) in cases.items():
        durations_ms = []
        for _ in range(count):
            start = time.monotonic()
            status = look_up()
            durations_ms.append((time.monotonic() - start) * 1e3)
            if status != expected_status:
                raise RuntimeError(f"a lookup of the case {label} has status {status}")
        print(f"{label}_ms={statistics.median(durations_ms):.2f}", end=" ")


def measure_start(devnet: ArchivedDevnet, label: str, height: int) -> None:
    print(f"\n{label}:", end=" ")
    start = time.monotonic()
    devnet.start_nodes(ARCHIVE)
    measure_seconds("active", lambda: devnet.fetch_status(ARCHIVE)["state"] == "active", start)
    measure_seconds("old_trade", lambda: devnet.read_trade_status("1-0") == 200, start)
    measure_seconds("ready", lambda: devnet.read_path("/health/ready")[0] == 200, start)
    measure_lookups(devnet, height)
    print(f"memory_mib={devnet.read_memory_mib('VmRSS')} peak_mib={devnet.read_memory_mib('VmHWM')}", end="")


def measure_history(devnet: ArchivedDevnet) -> None:
    start = time.monotonic()
    height = migrate_archives(devnet, devnet.names)
    measure_seconds("identities", lambda: devnet.read_trade_status("absent") == 404, start)
    data_directory = devnet.get_data_directory(ARCHIVE)
    measure_seconds("eviction", lambda: len(list(data_directory.glob("*.log"))) <= 2, start)
    pid = devnet.read_nodes()[ARCHIVE]["pid"]

    def is_idle() -> bool:
        def read_ticks() -> int:
            return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15]))

        ticks = read_ticks()
        time.sleep(2)
        return read_ticks() - ticks < 0.3 * os.sysconf("SC_CLK_TCK")

    measure_seconds("member_index", is_idle, start)
    for _ in range(3):
        devnet.stop_nodes(ARCHIVE)
        measure_start(devnet, "restart", height)
    devnet.stop_nodes(ARCHIVE)
    shutil.rmtree(data_directory)
    measure_start(devnet, "empty disk", height)


def measure_restore(devnet: ArchivedDevnet, validator_directory: Path | None) -> None:
    migrate_archives(devnet, [ARCHIVE])
    log_file = Path(devnet.read_nodes()[ARCHIVE]["log_file"])
    wait_until(lambda: "uploaded the first checkpoint" in log_file.read_text())
    devnet.run_command("down")
    for name in devnet.names:
        data_directory = devnet.get_data_directory(name)
        shutil.rmtree(data_directory)
        if validator_directory and name.startswith("validator"):
            (validator_directory / name).mkdir(parents=True)
            data_directory.symlink_to(validator_directory / name)
        else:
            data_directory.mkdir()

    print("\nrestore:", end=" ")
    start = time.monotonic()
    command = [devnet.executable, "restore", "run", "--dir", devnet.directory]
    height = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)["start_block"]["height"]
    measure_seconds("certificate", lambda: True, start)
    # A quorum, one producer and one leader, because each node needs the space of the whole state.
    names = [name for name in devnet.names if name not in ("validator-3", "producer-1", "leader-1")]
    devnet.start_nodes(*names)
    measure_seconds("final_block", lambda: (devnet.fetch_status(SOURCE)["finalized_height"] or 0) > height, start)
    measure_seconds("old_trade", lambda: devnet.read_trade_status("1-0") == 200, start)
    print(f"start_height={height}", end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["history", "restore"])
    parser.add_argument("executable", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--weed", type=Path, help="the output of scripts/install-seaweedfs")
    parser.add_argument("--store-directory", type=Path, help="is created; the default is DIRECTORY/stores")
    parser.add_argument("--validator-directory", type=Path, help="gets the data of the restored validators")
    arguments = parser.parse_args()
    devnet = ArchivedDevnet(arguments.executable, arguments.directory)
    store_directory = (arguments.store_directory or arguments.directory / "stores").resolve()
    with start_stores(store_directory, arguments.weed, devnet.archives) as tables:
        for name in devnet.names:
            devnet.configure_history(name, tables.get(name, ""))
        try:
            if arguments.measurement == "history":
                measure_history(devnet)
            else:
                measure_restore(devnet, arguments.validator_directory)
        finally:
            print()
            devnet.run_command("down")


if __name__ == "__main__":
    main()
