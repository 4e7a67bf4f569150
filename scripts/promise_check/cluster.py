"""Controls one devnet and appends every fault to the history."""

import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from disk import Disk
from wire import Json, Terms

OBSERVER_GROUP_ID = 60999
ROLE_GROUP_IDS = {"leader": 61000, "producer": 61100, "validator": 61200, "archive": 61400}


def enter_network_namespace() -> None:
    """Executes the current script again in a new network namespace, unless it is already in its own."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.get("PARENT_NETWORK_NAMESPACE", namespace) == namespace:
        environment = os.environ | {"PARENT_NETWORK_NAMESPACE": namespace}
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], environment)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def has_network_namespace() -> bool:
    return os.environ.get("PARENT_NETWORK_NAMESPACE") not in (None, os.readlink("/proc/self/ns/net"))


def get_group_id(name: str) -> int:
    """Each node runs under its own group id, by which nftables recognises the connections that it dials."""
    role, index = name.split("-")
    return ROLE_GROUP_IDS[role] + int(index)


class History:
    """An append-only JSON lines file that several processes share. `time` and `start` are monotonic."""

    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def record_event(self, kind: str, **fields: Any) -> None:
        os.write(self.descriptor, json.dumps({"kind": kind, "time": time.monotonic(), **fields}).encode() + b"\n")


class Cluster:
    def __init__(self, binary: str, directory: Path, history: History) -> None:
        self.binary, self.directory = os.path.abspath(binary), Path(directory).resolve()
        self.history = history
        # The binary that starts the nodes. It differs from `binary` in a run with an upgrade.
        self.installed_binary, self.is_upgraded = self.binary, False
        self.client_binary = self.binary
        self.faults: dict[str, str] = {}
        self.history_settings: dict[str, int] = {}
        self.burst_size = 0
        self.earlier_terms: list[Terms] = []
        self.removed_nodes, self.restore_epoch, self.has_gateway_faults = set[str](), 0, True

    def run_command(
        self,
        command: str,
        *arguments: Any,
        check: bool = True,
        group_id: int | None = None,
        environment: dict[str, str] | None = None,
    ) -> subprocess.CompletedProcess[str]:
        group_id = group_id if has_network_namespace() else None
        is_member_command = "--as" in arguments and not command.startswith("audit")
        binary = (
            self.installed_binary
            if command.startswith("devnet")
            else self.client_binary
            if is_member_command
            else self.binary
        )
        words = [binary, *command.split(), "--dir", str(self.directory), *map(str, arguments)]
        result = subprocess.run(words, capture_output=True, text=True, check=False, group=group_id, env=environment)
        if check and result.returncode:
            raise RuntimeError(f"{words} exited with status {result.returncode}: {result.stderr[-600:]}")
        return result

    def create_devnet(self, *options: Any, faults: Json | None = None, history_settings: Json | None = None) -> None:
        self.run_command("devnet up", *options)
        self.run_command("devnet down")
        self.genesis = json.loads((self.directory / "genesis.json").read_text())
        descriptor = json.loads((self.directory / "devnet.json").read_text())
        self.chain_id, self.auditor_token = bytes.fromhex(descriptor["chain_id"]), descriptor["auditor_token"]
        self.faults, self.history_settings = faults or {}, history_settings or {}
        if has_network_namespace():
            self.block_links([])

    def get_ports(self, name: str) -> tuple[int, int]:
        """Returns the peer port and the API port."""
        config = tomllib.loads(Path(self.load_nodes()[name]["config_file"]).read_text())
        return int(config["peer_listen_address"].split(":")[1]), int(config["api_listen_address"].split(":")[1])

    def get_disk(self, name: str) -> Disk:
        return Disk(name, self.directory / "data" / name)

    def set_delays(self, ports: list[int], max_delay_s: float = 0, probability: float = 1) -> None:
        """Replaces the delays of proxy.py."""
        (self.directory / "delays.json").write_text(json.dumps(dict.fromkeys(ports, (max_delay_s, probability))))
        self.history.record_event(
            "fault", action="delay", ports=ports, max_delay_s=max_delay_s, probability=probability
        )

    def cut_power(self, names: list[str], may_have_exited: bool = False) -> None:
        self.kill_nodes(names, may_have_exited=may_have_exited)
        for name in names:
            self.get_disk(name).drop_unsynced_writes()
        self.history.record_event("fault", action="power_loss", nodes=names)

    def interrupt_starts(self, names: list[str], repetition_count: int) -> None:
        """Starts the stopped nodes repeatedly, and cuts the power of each at a random one of its first syncs."""
        for _ in range(repetition_count):
            for name in names:
                self.get_disk(name).set_faults(fatal_sync=random.randint(1, random.choice((10, 40))))
            self.start_nodes(names, may_exit=True)
            time.sleep(random.choice((0.3, 1, 2)))
            self.cut_power(names, may_have_exited=True)
        for name in names:
            self.get_disk(name).set_faults()

    def schedule_release(self) -> None:
        """Stages `binary` for every node, and submits the transaction that activates its release."""
        config_files = [node["config_file"] for node in self.load_nodes().values()]
        words = [self.installed_binary, "upgrade", "stage", "--binary", self.binary, "--config", *config_files]
        output = subprocess.run(words, capture_output=True, text=True, check=True).stdout
        self.run_command("upgrade schedule", re.findall(r"rules-\d+-protocol-\d+", output)[0])
        self.is_upgraded = True
        self.history.record_event("fault", action="upgrade", nodes=[])

    def load_nodes(self) -> dict[str, Json]:
        return {node["name"]: node for node in json.loads((self.directory / "devnet.json").read_bytes())["nodes"]}

    def list_members(self, role: str = "") -> list[str]:
        return [name for name in self.load_nodes() if name.startswith(role) and name not in self.removed_nodes]

    def get_key_file(self, name: str) -> Path:
        return self.directory / "keys" / f"{name}.secret.json"

    def get_current_slot(self) -> int:
        return int(
            int(time.time() * 1000 - self.genesis["genesis_time_ms"]) // self.genesis["parameters"]["block_interval_ms"]
        )

    def is_running(self, node: Json) -> bool:
        """Returns whether the pid of `node` is a live process of this devnet."""
        try:
            return node["config_file"].encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes()
        except OSError:
            return False

    def send_signal(self, signal_number: int, names: list[str], may_have_exited: bool = False) -> None:
        nodes = self.load_nodes()
        for name in names:
            if self.is_running(nodes[name]):
                with suppress(ProcessLookupError):
                    os.kill(nodes[name]["pid"], signal_number)
            elif not may_have_exited:
                log_tail = Path(nodes[name]["log_file"]).read_text()[-600:]
                self.history.record_event("unexpected_exit", name=name, log_tail=log_tail)
        self.history.record_event("fault", action=signal.Signals(signal_number).name, nodes=names)

    def kill_nodes(self, names: list[str], signal_number: int = signal.SIGKILL, may_have_exited: bool = False) -> None:
        self.send_signal(signal_number, names, may_have_exited)
        nodes = self.load_nodes()
        while any(self.is_running(nodes[name]) for name in names):
            time.sleep(0.02)
        time.sleep(0.05)

    def pause_nodes(self, names: list[str]) -> None:
        self.send_signal(signal.SIGSTOP, names)

    def resume_nodes(self, names: list[str]) -> None:
        self.send_signal(signal.SIGCONT, names)

    def create_skewed_environment(self, name: str, skew_s: int) -> dict[str, str]:
        (offset_s,) = struct.unpack("<q", Path(os.environ["CLOCK_OFFSET_FILE"]).read_bytes())
        (offset_file := self.directory / f"{name}.clock_offset").write_bytes(struct.pack("<q", offset_s + skew_s))
        return os.environ | {"CLOCK_OFFSET_FILE": str(offset_file)}

    def start_nodes(self, names: list[str], skew_s: int = 0, may_exit: bool = False) -> None:
        for name in names:
            environment = self.create_skewed_environment(name, skew_s) if skew_s else None
            config_file = Path(self.load_nodes()[name]["config_file"])
            text = config_file.read_text()
            text += "" if "[history]" in text or not self.history_settings else "\n[history]\n"
            for field, value in self.history_settings.items():
                text = re.sub(rf"(?m)^{field} = .*\n", "", text).replace(
                    "[history]\n", f"[history]\n{field} = {value}\n"
                )
            config_file.with_suffix(".new").write_text(text)
            config_file.with_suffix(".new").replace(config_file)
            fault = [f"--fault={name}={self.faults[name]}"] if name in self.faults else []
            result = self.run_command(
                "devnet start",
                "--observe-s",
                0,
                *fault,
                name,
                group_id=get_group_id(name),
                check=False,
                environment=environment,
            )
            if result.returncode and not may_exit:
                self.history.record_event("unexpected_exit", name=name, log_tail=result.stderr[-600:])
        self.history.record_event("fault", action="start", nodes=names)

    def back_up_disk(self, name: str) -> None:
        """The node must be stopped."""
        shutil.rmtree(self.directory / "backups" / name, ignore_errors=True)
        shutil.copytree(self.directory / "data" / name, self.directory / "backups" / name)

    def erase_disk(self, name: str) -> None:
        self.get_disk(name).forget_writes()
        shutil.rmtree(self.directory / "data" / name)
        self.history.record_event("fault", action="erase", nodes=[name])

    def restore_disk(self, name: str) -> None:
        self.get_disk(name).forget_writes()
        shutil.rmtree(self.directory / "data" / name)
        shutil.copytree(self.directory / "backups" / name, self.directory / "data" / name)
        self.history.record_event("fault", action="restore", nodes=[name])

    def block_links(self, links: list[tuple[str, str]], hidden_nodes: Sequence[str] = ()) -> None:
        """Drops the peer packets of each (source, destination) in `links`, and no others.

        Only OBSERVER_GROUP_ID reaches the API of `hidden_nodes`.
        """
        if not has_network_namespace():
            raise RuntimeError("block_links requires enter_network_namespace")
        ports = {name: self.get_ports(name)[0] for name in self.load_nodes()}
        rules = "".join(
            f"ct mark {get_group_id(source)} tcp dport {ports[destination]} drop\n"
            f"ct mark {get_group_id(destination)} tcp sport {ports[source]} drop\n"
            for source, destination in links
        )
        for name in hidden_nodes:
            rules += f"ct mark != {OBSERVER_GROUP_ID} tcp dport {self.get_ports(name)[1]} drop\n"
        group_ids = [OBSERVER_GROUP_ID] + [
            first_id + index for first_id in ROLE_GROUP_IDS.values() for index in range(16)
        ]
        marks = "".join(
            f"meta skgid {group_id} ct direction original ct mark set {group_id}\n" for group_id in group_ids
        )
        script = f"""table inet faults
        delete table inet faults
        table inet faults {{
            chain marking {{ type filter hook output priority 0; ct state established accept; {marks} }}
            chain dropping {{ type filter hook input priority 0; {rules} }}
        }}
        """
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        self.history.record_event("fault", action="block" if rules else "heal", nodes=hidden_nodes, links=links)

    def list_links(self, names: list[str], direction: str = "both") -> list[tuple[str, str]]:
        """Returns the links between `names` and all other nodes. `direction` is `both`, `inbound` or `outbound`."""
        outbound = [(name, other) for name in names for other in self.load_nodes() if other not in names]
        return outbound * (direction != "inbound") + [link[::-1] for link in outbound] * (direction != "outbound")

    def change_nodes(self, add: str | None = None, remove: str | None = None, rekey: str | None = None) -> None:
        options = {"--add": add, "--remove": remove, "--rekey": rekey}
        arguments = [word for option, name in options.items() if name for word in (option, name)]
        result = self.run_command("devnet change", *arguments, check=False, group_id=get_group_id(add) if add else None)
        if remove and not result.returncode:
            self.removed_nodes.add(remove)
        self.history.record_event(
            "fault", action="change", nodes=arguments, error=result.returncode and result.stderr[-400:]
        )

    def restore_network(self, lost_nodes: list[str]) -> Json:
        """Restores the stopped network from its backups. `lost_nodes` keep their later blocks, and do not report."""
        for name in self.list_members():
            if name not in lost_nodes:
                self.restore_disk(name)
        for name in lost_nodes:
            self.get_disk(name).forget_writes()
        self.run_command("restore run", *(word for name in lost_nodes for word in ("--lost", name)))
        certificate = max(self.directory.glob("restore-*.json"), key=lambda path: path.stat().st_mtime)
        content = json.loads(certificate.read_text())
        restore: Json = content.get("restore") or content["epoch_proofs"][-1]["restore"]
        self.restore_epoch = restore["next_epoch"]
        shutil.rmtree(self.directory / "receipts", ignore_errors=True)
        return restore

    def advance_clocks(self, duration_s: int) -> None:
        """Requires preload.c in LD_PRELOAD."""
        with open(os.environ["CLOCK_OFFSET_FILE"], "r+b", buffering=0) as offset_file:
            (offset_s,) = struct.unpack("<q", offset_file.read(8))
            os.pwrite(offset_file.fileno(), struct.pack("<q", offset_s + duration_s), 0)
        self.history.record_event("fault", action="advance_clocks", nodes=[], duration_s=duration_s)

    @contextmanager
    def declare_interval(self, label: str) -> Iterator[None]:
        """`label` is `stall` (no quorum), `outage` (a quorum may be absent), `filled_slots` or `primary_slots`."""
        start = time.monotonic()
        yield
        self.history.record_event("interval", label=label, start=start)
