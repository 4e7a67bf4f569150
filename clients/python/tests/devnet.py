"""A small devnet, for the tests, the vector generator and the benchmark."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import httpx

from hinterland import Chain, Client, Signer, Trade

REPOSITORY = Path(__file__).resolve().parents[3]
VECTORS_DIRECTORY = REPOSITORY / "docs/vectors"
BINARY = os.environ.get("HINTERLAND_BINARY", REPOSITORY / "target/release/hinterland")
DELIVERY_START = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(days=1)


def run_command(*arguments: object) -> str:
    return subprocess.run([BINARY, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def create_trade(**fields: object) -> Trade:
    defaults = {
        "trade_id": uuid.uuid4().hex,
        "buyer": "utility-000",
        "seller": "utility-001",
        "zone": "zone-0",
        "delivery_start": DELIVERY_START,
        "duration_min": 15,
        "quantity_mwh": Decimal("1.5"),
        "price_per_mwh": Decimal("50"),
    }
    return Trade(**defaults | fields)


@dataclass
class Devnet:
    directory: Path

    def read_json(self, relative_path: str):
        return json.loads((self.directory / relative_path).read_text())

    def list_node_urls(self) -> dict[str, str]:
        return {node["name"]: node["api_url"] for node in self.read_json("devnet.json")["nodes"]}

    def fetch_json(self, name: str, path: str, **parameters: object):
        """Reads `path` from a validator as the member `name`, without the client."""
        token = run_command("token", "--dir", self.directory, "--as", name).strip()
        url, headers = self.list_node_urls()["validator-0"] + path, {"Authorization": f"Bearer {token}"}
        return httpx.get(url, params=parameters, headers=headers, trust_env=False).raise_for_status().json()

    def load_chain(self) -> Chain:
        return Chain.load(self.directory / "genesis.json")

    def load_signer(self, name: str) -> Signer:
        return Signer.load(name, self.directory / f"keys/{name}.secret.json")

    def create_client(self, name: str, **options) -> Client:
        return Client(self.load_chain(), self.load_signer(name), **options)

    def apply_transaction(self, *action: object) -> None:
        run_command("transaction", "apply", "--dir", self.directory, *action)

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for node in self.read_json("devnet.json")["nodes"]:
            if node["name"] in names:
                os.kill(node["pid"], signal_number)

    @contextmanager
    def pause_nodes(self, *names: str) -> Iterator[None]:
        self.signal_nodes(signal.SIGSTOP, *names)
        try:
            yield
        finally:
            self.signal_nodes(signal.SIGCONT, *names)

    def change_nodes(self, *arguments: str) -> None:
        run_command("devnet", "change", "--dir", self.directory, *arguments)

    def back_up(self, *, should_restart: bool = True) -> None:
        self._stop_and_copy("data", "backup")
        if should_restart:
            self._start_nodes()

    def restore_backup(self) -> Path:
        """Restores the network from the backup, and returns the certificate."""
        self._stop_and_copy("backup", "data")
        epoch = json.loads(run_command("restore", "run", "--dir", self.directory))["next_epoch"]
        self._start_nodes()
        return self.directory / f"restore-{epoch}.json"

    def start_from_images(self) -> None:
        """Starts from the backup with no sign of a rollback, and without the devnet's trust file."""
        self._stop_and_copy("backup", "data")
        for pattern in ("data/*/watermark-marker", "keys/*.epochs", "trust.json"):
            for path in self.directory.glob(pattern):
                path.unlink()
        self._start_nodes()

    def _stop_and_copy(self, source: str, destination: str) -> None:
        run_command("devnet", "down", "--dir", self.directory)
        shutil.rmtree(self.directory / destination, ignore_errors=True)
        shutil.copytree(self.directory / source, self.directory / destination)

    def _start_nodes(self) -> None:
        names = [node["name"] for node in self.read_json("devnet.json")["nodes"]]
        run_command("devnet", "start", "--observe-s=0", "--dir", self.directory, *names)
        run_command("status", "--genesis", self.directory / "genesis.json", "--wait-s", 60)


@contextmanager
def start_devnet(*arguments: object, validator_count: int = 4) -> Iterator[Devnet]:
    with tempfile.TemporaryDirectory(prefix="hinterland-python-") as parent_directory:
        directory = Path(parent_directory) / "net"
        node_counts = ["--validators", validator_count, "--producers", 2, "--leaders", 1]
        run_command("devnet", "up", "--dir", directory, *node_counts, *arguments)
        try:
            yield Devnet(directory)
        finally:
            run_command("devnet", "down", "--dir", directory)
