"""Starts a devnet, records one schedule of schedules.py under load, and deletes the devnet."""

import argparse
import multiprocessing
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import time
from contextlib import suppress
from multiprocessing.synchronize import Event
from pathlib import Path

import recorder
import wire
from cluster import Cluster, History, enter_network_namespace
from gateway_client import GatewayClient
from proxy import Proxy
from schedules import SCHEDULES, choose_minority, wait_until_active


def start_bench(cluster: Cluster, arguments: argparse.Namespace, run_directory: Path) -> subprocess.Popen[bytes]:
    key_directory = cluster.directory / "bench-keys"
    key_directory.mkdir()
    for name in [*recorder.BENCH_PARTIES, "exchange"]:
        shutil.copy(cluster.get_key_file(name), key_directory)
    words = [
        cluster.binary,
        "bench",
        "--genesis",
        cluster.directory / "genesis.json",
        "--keys",
        key_directory,
        "--signing",
        "agent",
    ]
    words += [
        "--rate",
        arguments.rate,
        "--duration-s",
        arguments.duration_s,
        "--history",
        run_directory / "bench.jsonl",
    ]
    with open(run_directory / "bench.log", "w") as log_file:
        return subprocess.Popen(list(map(str, words)), stdout=log_file, stderr=log_file)


def start_clients(cluster: Cluster, stop_event: Event) -> list[multiprocessing.Process]:
    functions = [recorder.run_python_clients, recorder.run_commands, recorder.run_overlapping_calls]
    processes = [multiprocessing.Process(target=function, args=(cluster, stop_event)) for function in functions]
    processes += [
        multiprocessing.Process(target=kind(cluster, stop_event).run_client)
        for kind in (recorder.Poller, recorder.Trader)
    ]
    processes.append(multiprocessing.Process(target=GatewayClient(cluster, stop_event).run_client))
    for process in processes:
        process.start()
    return processes


def kill_with_children(process: multiprocessing.Process) -> None:
    if not process.is_alive():
        return
    assert process.pid
    os.kill(process.pid, signal.SIGSTOP)
    children = [
        int(pid) for path in Path(f"/proc/{process.pid}/task").glob("*/children") for pid in path.read_text().split()
    ]
    for pid in (*children, process.pid):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def restore_under_load(cluster: Cluster, processes: list[multiprocessing.Process], run_directory: Path) -> None:
    """Takes backups, advances the chain by hours, and restores it. Some nodes keep the abandoned blocks."""
    names = cluster.list_members()
    time.sleep(15)
    cluster.kill_nodes(names)
    for name in names:
        cluster.back_up_disk(name)
    for duration_s in (random.choice((0, 900)), random.choice((120, 5400))):
        cluster.advance_clocks(duration_s)
        cluster.start_nodes(names)
        wait_until_active(cluster, names)
        time.sleep(12)
        cluster.run_command(
            "audit export", "--as", "auditor", "--output", export := run_directory / f"abandoned-{duration_s}.export"
        )
        cluster.kill_nodes(names)
    for process in processes:
        kill_with_children(process)
    cluster.earlier_terms = list(
        {
            terms
            for block in wire.decode_export(export.read_bytes())
            for batch in block["batches"]
            for terms in batch["trades"]
        }
    )
    lost_nodes = [name for name in names if not name.startswith("validator") and random.random() < 0.5] + [
        "validator-3"
    ] * random.randrange(2)
    restore = cluster.restore_network(lost_nodes)
    shutil.rmtree(cluster.directory / "backups")
    cluster.history.record_event("network_restore", restore=restore, lost_nodes=lost_nodes)
    # Power losses interrupt the first starts, in which the nodes move their abandoned blocks.
    cluster.interrupt_starts(names, random.choice((1, 3, 5)))
    cluster.start_nodes(names)
    wait_until_active(cluster, names)


def record_run(arguments: argparse.Namespace, run_directory: Path) -> None:
    random.seed(arguments.seed)
    schedule, history = SCHEDULES[arguments.schedule], History(run_directory / "history.jsonl")
    cluster = Cluster(arguments.binary, run_directory / "net", history)
    cluster.installed_binary = os.path.abspath(arguments.old_binary or arguments.binary)
    cluster.client_binary = os.path.abspath(arguments.client_binary or arguments.binary)
    cluster.burst_size, cluster.has_gateway_faults = arguments.burst_size, arguments.schedule != "short"
    stop_event, bench, proxy = (
        multiprocessing.Event(),
        None,
        multiprocessing.Process(target=Proxy(cluster).run_proxy, daemon=True),
    )
    processes: list[multiprocessing.Process] = []
    try:
        sizes = [
            "--validators",
            arguments.validators,
            "--producers",
            4,
            "--leaders",
            2,
            "--participants",
            arguments.participants,
        ]
        options = {"faults": schedule.get("choose_modes", dict)(), "history_settings": schedule.get("history_settings")}
        cluster.create_devnet(*sizes, "--archives", schedule.get("archive_count", 0), **options)
        if schedule.get("uses_proxy"):
            os.environ["USES_PROXY"] = "1"
            proxy.start()
        cluster.start_nodes(cluster.list_members())
        wait_until_active(cluster, cluster.list_members())
        history.record_event(
            "setup",
            arguments=vars(arguments),
            genesis=cluster.genesis,
            chain_id=cluster.chain_id.hex(),
            faults=cluster.faults,
            history_settings=cluster.history_settings,
        )
        if schedule.get("has_restore"):
            # An event whose waiters were killed cannot be set, so these clients have their own.
            processes = start_clients(cluster, multiprocessing.Event())
            restore_under_load(cluster, processes, run_directory)
        # These nodes stay stopped until the clients have ended, so no result may depend on their return.
        absent_nodes = (
            sorted({*choose_minority(cluster)} - {"archive-1"} | {*cluster.list_members("archive")[:1]})
            if "stop_signal" in schedule
            else []
        )
        cluster.send_signal(schedule.get("stop_signal", signal.SIGKILL), absent_nodes)
        cluster.removed_nodes.update(absent_nodes)
        history.record_event("absence", nodes=absent_nodes)
        processes = start_clients(cluster, stop_event)
        bench, deadline = start_bench(cluster, arguments, run_directory), time.monotonic() + arguments.duration_s
        time.sleep(4)
        while time.monotonic() < deadline:
            random.choice(schedule["faults"])(cluster)
        time.sleep(2)
        stop_event.set()
        deadline = time.monotonic() + 90
        for process in processes:
            process.join(max(0, deadline - time.monotonic()))
            if process.exitcode != 0:
                history.record_event("recorder_error", error=f"{process.name} has exit code {process.exitcode}")
        bench.wait(60)
        cluster.kill_nodes(absent_nodes, may_have_exited=True)
        cluster.removed_nodes.difference_update(absent_nodes)
        cluster.start_nodes(absent_nodes)
        recorder.Auditor(cluster, stop_event).run_client()
        cluster.run_command("audit export", "--as", "auditor", "--output", run_directory / "chain.export")
        for command, *paths in (
            ("audit replay", run_directory / "chain.export"),
            ("verify", *{path.parent for path in cluster.directory.glob("receipts/*/*.json")}),
        ):
            result = subprocess.run(
                [
                    cluster.binary,
                    *str(command).split(),
                    "--genesis",
                    cluster.directory / "genesis.json",
                    *map(str, paths),
                ],
                capture_output=True,
                text=True,
            )
            history.record_event(
                "offline_check", command=command, exit_status=result.returncode, output=result.stderr[-300:]
            )
    finally:
        if not stop_event.is_set():
            stop_event.set()
            time.sleep(9)
        for process in (*processes, proxy):
            kill_with_children(process)
        if bench:
            bench.kill()
        cluster.run_command("devnet down", check=False)
        shutil.move(cluster.directory / "logs", run_directory / "logs")
        shutil.rmtree(cluster.directory)
        shutil.rmtree(os.environ["DISK_STATE_ROOT"])


def preload_library(run_directory: Path) -> None:
    if "CLOCK_OFFSET_FILE" not in os.environ:
        library = run_directory / "preload.so"
        subprocess.run(
            ["gcc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("preload.c")], check=True
        )
        # The run starts 30 s before a UTC midnight, so that a gate closes and a day ends under load.
        (run_directory / "clock_offset").write_bytes(struct.pack("<q", 86400 - int(time.time() + 30) % 86400))
        (run_directory / "disks").mkdir()
        os.environ.update(
            DISK_STATE_ROOT=str(run_directory / "disks"),
            CLOCK_OFFSET_FILE=str(run_directory / "clock_offset"),
            LD_PRELOAD=str(library),
        )
        os.environ["XDG_STATE_HOME"] = str(run_directory / "state")
        os.execv(sys.executable, [sys.executable, *sys.argv])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("run_directory")
    parser.add_argument("schedule", choices=SCHEDULES)
    parser.add_argument("--validators", type=int, default=7)
    parser.add_argument(
        "--participants", type=int, default=len(recorder.PARTICIPANTS), help="thousands lower the limit on tombstones"
    )
    parser.add_argument("--old-binary", help="the release from which the schedule `upgrade` starts")
    parser.add_argument("--client-binary", help="another release for the members' commands and gateways")
    parser.add_argument("--burst-size", type=int, default=0, help="adds bursts of this many pending confirmations")
    parser.add_argument("--rate", type=int, default=300)
    parser.add_argument("--duration-s", type=int, default=90)
    parser.add_argument("--seed", type=int, default=1)
    parsed_arguments = parser.parse_args()
    output_directory = Path(parsed_arguments.run_directory).resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    preload_library(output_directory)
    if not SCHEDULES[parsed_arguments.schedule].get("is_unprivileged"):
        enter_network_namespace()
    record_run(parsed_arguments, output_directory)
