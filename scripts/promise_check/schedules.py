"""Fault schedules. Each fault leaves every member of the latest epoch running and connected."""

import json
import random
import signal
import time
import urllib.request

from cluster import Cluster
from wire import Json


def get_fault_threshold(cluster: Cluster) -> int:
    return (len(cluster.list_members("validator")) - 1) // 3


def choose_minority(cluster: Cluster) -> list[str]:
    """Returns nodes whose loss, together with the Byzantine ones, leaves a quorum and an honest producer."""
    honest = {
        role: [name for name in cluster.list_members(role) if name not in cluster.faults]
        for role in ("validator", "producer", "leader", "archive")
    }
    validator_count = get_fault_threshold(cluster) - sum(name.startswith("validator") for name in cluster.faults)
    counts = {
        "validator": validator_count,
        "producer": random.randrange(len(honest["producer"])),
        "leader": random.randint(0, len(honest["leader"])),
    }
    counts["archive"] = random.randint(0, min(1, len(honest["archive"])))
    return [name for role, count in counts.items() for name in random.sample(honest[role], count)]


def wait_until_active(cluster: Cluster, names: list[str], timeout_s: float = 40) -> None:
    deadline, nodes = time.monotonic() + timeout_s, cluster.load_nodes()
    for name in names:
        status = None
        while not status or status["state"] != "active":
            if time.monotonic() > deadline:
                return cluster.history.record_event("node_not_recovered", name=name, status=status)
            try:
                status = json.load(urllib.request.urlopen(nodes[name]["api_url"] + "/v1/status", timeout=2))
            except OSError:
                status = None
            time.sleep(0.05)
    time.sleep(1.5)


def wait_random_duration() -> None:
    time.sleep(random.choice((0.3, 1, 3, 7, 10)))


def wait_without_fault(cluster: Cluster) -> None:
    time.sleep(10)


def inject_nothing(cluster: Cluster) -> None:
    with cluster.declare_interval("filled_slots"), cluster.declare_interval("primary_slots"):
        time.sleep(5)


def expect_primaries(cluster: Cluster) -> None:
    with cluster.declare_interval("primary_slots"):
        time.sleep(5)


def kill_producer(cluster: Cluster) -> None:
    names = [random.choice(cluster.list_members("producer"))]
    with cluster.declare_interval("filled_slots"):
        cluster.kill_nodes(names)
        time.sleep(5)
    cluster.start_nodes(names)
    wait_until_active(cluster, names)


def kill_minority(cluster: Cluster) -> None:
    names = choose_minority(cluster)
    cluster.kill_nodes(names, random.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGTERM)))
    for name in names:
        has_backup = (cluster.directory / "backups" / name).exists()
        random.choice([cluster.back_up_disk, cluster.erase_disk] + [cluster.restore_disk] * 2 * has_backup)(name)
    wait_random_duration()
    cluster.start_nodes(names)
    if random.random() < 0.4:
        cluster.kill_nodes(names)
        cluster.start_nodes(names)
    wait_until_active(cluster, names)


def skew_minority(cluster: Cluster) -> None:
    names = choose_minority(cluster)
    cluster.kill_nodes(names)
    cluster.start_nodes(names, random.choice((-1, 1)) * random.choice((1, 2, 5, 40, 4000, 200_000)))
    time.sleep(random.choice((6, 12)))
    cluster.kill_nodes(names)
    cluster.start_nodes(names)
    wait_until_active(cluster, names)


def pause_minority(cluster: Cluster) -> None:
    names = choose_minority(cluster)
    cluster.pause_nodes(names)
    wait_random_duration()
    cluster.resume_nodes(names)
    wait_until_active(cluster, names)


def isolate_minority(cluster: Cluster) -> None:
    names = choose_minority(cluster)
    cluster.block_links(cluster.list_links(names, random.choice(("both", "inbound", "outbound"))))
    time.sleep(random.choice((2, 7, 12)))
    cluster.block_links([])
    time.sleep(1)
    wait_until_active(cluster, names)


def restart_isolated_minority(cluster: Cluster) -> None:
    """Restarts nodes on old or empty disks where they can reach only one another."""
    names = choose_minority(cluster)
    cluster.block_links(cluster.list_links(names))
    victims = random.sample(names, (len(names) + 1) // 2)
    cluster.kill_nodes(victims)
    for name in victims:
        (cluster.restore_disk if (cluster.directory / "backups" / name).exists() else cluster.erase_disk)(name)
    cluster.start_nodes(victims)
    wait_random_duration()
    cluster.block_links([])
    wait_until_active(cluster, names)


def block_some_minority_links(cluster: Cluster) -> None:
    """Blocks a random subset of the directed links that touch a minority, so the chain must stay live."""
    names, probability = choose_minority(cluster), random.choice((0.15, 0.3, 0.6))
    cluster.block_links(
        [link for name in names for link in cluster.list_links([name]) if random.random() < probability]
    )
    time.sleep(random.choice((7, 12)))
    cluster.block_links([])
    wait_until_active(cluster, names)


def hide_minority_from_clients(cluster: Cluster) -> None:
    cluster.block_links([], choose_minority(cluster))
    wait_random_duration()
    cluster.block_links([])
    time.sleep(3)


def isolate_clients_with_minority(cluster: Cluster) -> None:
    names = choose_minority(cluster)
    with cluster.declare_interval("outage"):
        cluster.block_links(cluster.list_links(names), [name for name in cluster.list_members() if name not in names])
        time.sleep(random.choice((8, 14, 35)))
        cluster.block_links([])
        wait_until_active(cluster, names)


def block_random_links(cluster: Cluster) -> None:
    names = cluster.list_members()
    with cluster.declare_interval("outage"):
        for _ in range(4):
            cluster.block_links([(source, target) for source in names for target in names if random.random() < 0.25])
            time.sleep(random.uniform(0.5, 3))
        cluster.block_links([])
    wait_until_active(cluster, names)


def remove_quorum(cluster: Cluster) -> None:
    names = random.sample(cluster.list_members("validator"), get_fault_threshold(cluster) + 1)
    stop_nodes, restart_nodes = random.choice(
        (
            (cluster.pause_nodes, cluster.resume_nodes),
            (cluster.kill_nodes, cluster.start_nodes),
            (
                lambda names: cluster.block_links(cluster.list_links(names, "outbound")),
                lambda _: cluster.block_links([]),
            ),
        )
    )
    with cluster.declare_interval("outage"):
        stop_nodes(names)
        with cluster.declare_interval("stall"):
            time.sleep(random.choice((3, 8, 11)))
        restart_nodes(names)
    wait_until_active(cluster, cluster.list_members())


def kill_all(cluster: Cluster, clock_advance_s: int = 0) -> None:
    names = cluster.list_members()
    with cluster.declare_interval("outage"):
        cluster.kill_nodes(names)
        for name in names:
            if not (cluster.directory / "backups" / name).exists():
                cluster.back_up_disk(name)
        for name in choose_minority(cluster):
            random.choice((cluster.restore_disk, cluster.erase_disk, cluster.back_up_disk))(name)
        if clock_advance_s:
            cluster.advance_clocks(clock_advance_s)
        cluster.start_nodes(random.sample(names, len(names)))
        wait_until_active(cluster, names)


def kill_all_for_hours(cluster: Cluster) -> None:
    """Resumes up to 20 s before a gate closes."""
    kill_all(
        cluster, random.choice((900, 2700, 3600, 4500, 20700, 70200)) + -int(time.time() + random.randint(2, 20)) % 900
    )
    time.sleep(random.choice((0, 12)))


def advance_running_clocks(cluster: Cluster) -> None:
    """Sets every clock forward while the nodes and clients run, to at most 8 s before a gate closes."""
    with cluster.declare_interval("outage"):
        cluster.advance_clocks(
            random.choice((0, 900, 2700, 3600, 3600, 20700, 70200)) + -int(time.time() + random.randint(1, 8)) % 900
        )
        cluster.send_signal(signal.SIGUSR1, cluster.list_members())
        time.sleep(3)
    time.sleep(random.choice((0, 6, 12)))


def hide_quorum_from_clients(cluster: Cluster) -> None:
    """The chain continues, and the clients reach only f + 1 validators."""
    names = random.sample(
        cluster.list_members("validator"), len(cluster.list_members("validator")) - get_fault_threshold(cluster) - 1
    )
    with cluster.declare_interval("outage"):
        cluster.block_links([], names)
        time.sleep(random.choice((3, 8, 14)))
        cluster.block_links([])
        time.sleep(3)


def kill_all_for_days(cluster: Cluster) -> None:
    kill_all(cluster, random.choice((86_000, 200_000, 580_000)))
    time.sleep(random.choice((3, 12)))


def change_nodes(cluster: Cluster) -> None:
    role = random.choice(("validator", "validator", "producer", "leader"))
    members = [name for name in cluster.list_members(role) if name not in cluster.faults]
    added = f"{role}-{sum(name.startswith(role) for name in cluster.load_nodes())}"
    with cluster.declare_interval("outage"):
        cluster.change_nodes(
            **random.choice(({"add": added, "remove": random.choice(members)}, {"rekey": random.choice(members)}))
        )
        if random.random() < 0.5:
            names = random.sample(cluster.list_members(), random.choice((3, len(cluster.list_members()))))
            cluster.kill_nodes(names)
            cluster.start_nodes(names)
        wait_until_active(cluster, cluster.list_members())


def change_nodes_without_minority(cluster: Cluster) -> None:
    """Applies up to three changes that a minority misses, and may then return it on old or empty disks."""
    names = choose_minority(cluster)
    with cluster.declare_interval("outage"):
        cluster.block_links(cluster.list_links(names, random.choice(("both", "inbound", "outbound"))))
        for _ in range(random.randint(1, 3)):
            member = random.choice(
                [
                    name
                    for name in cluster.list_members()
                    if not name.startswith("archive") and name not in cluster.faults
                ]
            )
            role = member.split("-")[0]
            added = f"{role}-{sum(name.startswith(role) for name in cluster.load_nodes())}"
            cluster.change_nodes(**random.choice(({"rekey": member}, {"add": added}, {"add": added, "remove": member})))
            time.sleep(random.choice((0, 2)))
        victims = [name for name in names if name in cluster.list_members() and random.random() < 0.6]
        cluster.kill_nodes(victims)
        for name in victims:
            (cluster.restore_disk if (cluster.directory / "backups" / name).exists() else cluster.erase_disk)(name)
        cluster.start_nodes(victims)
        time.sleep(1)
        cluster.block_links([])
    wait_until_active(cluster, cluster.list_members())


def cut_power(cluster: Cluster) -> None:
    """Slows the syncs first, so that the power loss finds unsynced writes. Some nodes crash before it."""
    members = cluster.list_members()
    names = random.choice((members, members, random.sample(members, len(members) // 2)))
    with cluster.declare_interval("outage"):
        for repetition in range(random.choice((1, 1, 2, 3))):
            for name in names:
                cluster.get_disk(name).set_faults(sync_delay_ms=random.choice((0, 50, 300, 300, 5000)))
            time.sleep(random.uniform(0, 2))
            (cluster.kill_nodes if repetition == 0 and random.random() < 0.3 else cluster.cut_power)(names)
            for name in names:
                cluster.get_disk(name).set_faults()
            cluster.start_nodes(random.sample(names, len(names)))
            time.sleep(random.choice((0, 0.5, 2)))
        wait_until_active(cluster, members)


def cut_power_at_syncs(cluster: Cluster) -> None:
    """Cuts the power of each node at a random sync, and again during its starts."""
    members = cluster.list_members()
    with cluster.declare_interval("outage"):
        for name in members:
            cluster.get_disk(name).set_faults(fatal_sync=random.randint(1, 30))
        time.sleep(2)
        cluster.cut_power(members, may_have_exited=True)
        cluster.interrupt_starts(members, random.randrange(3))
        cluster.start_nodes(members)
        wait_until_active(cluster, members)


def interrupt_minority_recovery(cluster: Cluster) -> None:
    """Cuts the power of nodes that catch up from old or empty disks."""
    names = choose_minority(cluster)
    cluster.kill_nodes(names)
    for name in names:
        has_backup = (cluster.directory / "backups" / name).exists()
        random.choice([cluster.erase_disk, cluster.restore_disk if has_backup else cluster.back_up_disk])(name)
    cluster.interrupt_starts(names, 4)
    cluster.start_nodes(names)
    wait_until_active(cluster, names)


def block_minority_disks(cluster: Cluster) -> None:
    names = choose_minority(cluster)
    for name in names:
        cluster.get_disk(name).set_faults(sync_delay_ms=random.choice((200, 1000, 60_000)))
    cluster.history.record_event("fault", action="slow_disk", nodes=names)
    time.sleep(random.choice((3, 7, 12)))
    for name in names:
        cluster.get_disk(name).set_faults()
    wait_until_active(cluster, names)


def fail_disks(cluster: Cluster) -> None:
    """Fills disks or fails their syncs. A node exits at the first error, and is started once during the fault."""
    members = cluster.list_members()
    names = random.choice((members, random.sample(members, len(members) // 2), choose_minority(cluster)))
    with cluster.declare_interval("outage"):
        is_full = random.random() < 0.5
        for name in names:
            cluster.get_disk(name).set_faults(is_full=is_full, fails_syncs=not is_full)
        cluster.history.record_event("fault", action="full_disk" if is_full else "failed_sync", nodes=names)
        time.sleep(2)
        for name in names:
            if not cluster.is_running(cluster.load_nodes()[name]):
                cluster.run_command("devnet start", "--observe-s", 0, name, check=False)
        time.sleep(2)
        cluster.kill_nodes(names, may_have_exited=True)
        for name in names:
            if random.random() < 0.5:
                cluster.get_disk(name).drop_unsynced_writes()
            cluster.get_disk(name).set_faults()
        cluster.start_nodes(names)
        wait_until_active(cluster, members)


def damage_minority_disks(cluster: Cluster) -> None:
    """An archive is spared, because its objects can be the only copy of a block."""
    names = [name for name in choose_minority(cluster) if not name.startswith("archive")]
    cluster.kill_nodes(names)
    for name in names:
        cluster.history.record_event(
            "fault", action="damage", nodes=[name], files=cluster.get_disk(name).damage_files()
        )
    cluster.start_nodes(names)
    wait_until_active(cluster, names)


def change_nodes_with_disk_fault(cluster: Cluster) -> None:
    """Cuts the power during the first seconds of the new epoch, in which some nodes' syncs are slow."""
    names = random.sample(cluster.list_members(), 4)
    with cluster.declare_interval("outage"):
        for name in names:
            cluster.get_disk(name).set_faults(sync_delay_ms=random.choice((100, 300)))
        cluster.change_nodes(
            rekey=random.choice([name for name in cluster.list_members() if not name.startswith("archive")])
        )
        cluster.cut_power(members := cluster.list_members())
        for name in names:
            cluster.get_disk(name).set_faults()
        cluster.interrupt_starts(members, random.randrange(2))
        cluster.start_nodes(members)
        wait_until_active(cluster, members)


def delay_peers(cluster: Cluster) -> None:
    """Delays the traffic of a random set of peer ports beyond `network_delay_ms`."""
    members = cluster.list_members()
    with cluster.declare_interval("outage"):
        for _ in range(2):
            ports = [cluster.get_ports(name)[0] for name in random.sample(members, random.randint(2, len(members)))]
            cluster.set_delays(ports, *random.choice(((0.1, 1), (0.4, 1), (1.5, 0.05), (4, 0.02))))
            time.sleep(random.choice((2, 6)))
        cluster.set_delays([])
        time.sleep(3)
        wait_until_active(cluster, members)


def delay_clients(cluster: Cluster) -> None:
    """Makes batches overtake each other, and makes responses arrive after later ones."""
    with cluster.declare_interval("outage"):
        ports = [
            cluster.get_ports(name)[1] for name in cluster.list_members(random.choice(("", "producer", "validator")))
        ]
        cluster.set_delays(ports, *random.choice(((0.5, 1), (3, 0.3), (8, 0.1))))
        time.sleep(random.choice((5, 12)))
        cluster.set_delays([])
        time.sleep(4)


def switch_release(cluster: Cluster) -> None:
    """Schedules the release once, and injects another fault during its activation."""
    if not cluster.is_upgraded:
        with cluster.declare_interval("outage"):
            cluster.schedule_release()
            time.sleep(random.uniform(0, 3))
            random.choice(
                (cut_power, cut_power_at_syncs, cut_power_at_syncs, kill_minority, pause_minority, remove_quorum)
            )(cluster)
            time.sleep(5)
            wait_until_active(cluster, cluster.list_members())


def restart_nodes_briefly(cluster: Cluster) -> None:
    """Kills a minority, pauses another, and then cuts the power of all nodes."""
    names = choose_minority(cluster)
    cluster.kill_nodes(names)
    time.sleep(3)
    cluster.start_nodes(names)
    wait_until_active(cluster, names)
    cluster.pause_nodes(names := choose_minority(cluster))
    time.sleep(3)
    cluster.resume_nodes(names)
    with cluster.declare_interval("outage"):
        cluster.cut_power(names := cluster.list_members())
        cluster.start_nodes(names)
        wait_until_active(cluster, names)
    time.sleep(4)


DEGRADED_FAULTS = [wait_without_fault, wait_without_fault, cut_power]
DISK_FAULTS = [cut_power, cut_power_at_syncs, interrupt_minority_recovery, block_minority_disks, fail_disks]
MINORITY_FAULTS = [
    kill_minority,
    kill_minority,
    pause_minority,
    isolate_minority,
    restart_isolated_minority,
    hide_minority_from_clients,
]
ALL_FAULTS = [*MINORITY_FAULTS, block_random_links, remove_quorum, kill_all]
SNAPSHOTS = {"checkpoint_interval_blocks": 16, "snapshot_threshold_blocks": 20}
PRUNING = SNAPSHOTS | {"retention_blocks": 40, "segment_bytes": 262144}


def choose_byzantine_modes() -> dict[str, str]:
    producer_modes = random.sample(("equivocate", "invalid", "withhold", "censor", "mute", "slow:450"), 2)
    return dict(zip(("producer-0", "producer-2"), producer_modes, strict=False)) | {
        "leader-0": random.choice(("equivocate", "invalid", "withhold", "mute", "slow:450")),
        "validator-1": random.choice(("equivocate", "invalid", "invalid", "mute", "slow-replay:600")),
    }


SCHEDULES: dict[str, Json] = {
    "short": {"faults": [restart_nodes_briefly], "history_settings": SNAPSHOTS, "is_unprivileged": True},
    "disks": {"faults": DISK_FAULTS, "history_settings": SNAPSHOTS, "is_unprivileged": True},
    "degraded": {"faults": DEGRADED_FAULTS, "stop_signal": signal.SIGKILL, "archive_count": 2},
    "degraded-silent": {"faults": DEGRADED_FAULTS, "stop_signal": signal.SIGSTOP, "archive_count": 2},
    "degraded-without-archives": {"faults": [*DEGRADED_FAULTS, advance_running_clocks], "stop_signal": signal.SIGSTOP},
    "crash-points": {
        "faults": [cut_power_at_syncs, interrupt_minority_recovery, change_nodes_with_disk_fault],
        "history_settings": PRUNING,
        "archive_count": 2,
    },
    "disks-epochs": {
        "faults": [change_nodes_with_disk_fault, change_nodes_without_minority, cut_power],
        "history_settings": SNAPSHOTS,
    },
    "damage": {
        "faults": [damage_minority_disks] * 4 + [kill_minority],
        "history_settings": SNAPSHOTS | {"segment_bytes": 262144},
    },
    "disks-pruning": {
        "faults": [*DISK_FAULTS, kill_minority, change_nodes],
        "history_settings": PRUNING,
        "archive_count": 2,
    },
    "delays": {
        "faults": [delay_peers, delay_clients, delay_clients, cut_power],
        "uses_proxy": True,
        "is_unprivileged": True,
    },
    "delays-hours": {
        "faults": [delay_peers, delay_clients, advance_running_clocks, kill_all_for_hours],
        "history_settings": PRUNING,
        "archive_count": 2,
        "uses_proxy": True,
    },
    "upgrade": {
        "faults": [switch_release, switch_release, kill_minority, *DISK_FAULTS],
        "history_settings": PRUNING,
        "archive_count": 2,
    },
    "steady": {"faults": [inject_nothing, kill_producer]},
    "slow-producer": {"faults": [inject_nothing], "choose_modes": lambda: {"producer-1": "slow:450"}},
    "slow-leader": {"faults": [expect_primaries], "choose_modes": lambda: {"leader-0": "slow:200"}},
    "partial-links": {"faults": [block_some_minority_links]},
    "byzantine-partial-links": {"faults": [block_some_minority_links], "choose_modes": choose_byzantine_modes},
    "minority": {"faults": MINORITY_FAULTS},
    "mixed": {"faults": ALL_FAULTS},
    "partitions": {"faults": [isolate_minority, block_random_links, restart_isolated_minority, remove_quorum]},
    "client-partitions": {"faults": [isolate_minority, hide_minority_from_clients, isolate_clients_with_minority]},
    "client-partitions-epochs": {
        "faults": [change_nodes, isolate_clients_with_minority],
        "history_settings": PRUNING,
        "archive_count": 2,
    },
    "days": {
        "faults": [kill_minority, kill_all_for_days, kill_all_for_days],
        "history_settings": SNAPSHOTS,
        "archive_count": 2,
    },
    "snapshots": {"faults": ALL_FAULTS, "history_settings": SNAPSHOTS},
    "pruning": {"faults": ALL_FAULTS, "history_settings": PRUNING, "archive_count": 2},
    "epochs": {"faults": ALL_FAULTS + [change_nodes] * 6},
    "missed-epochs": {
        "faults": [change_nodes_without_minority, kill_minority, kill_all],
        "history_settings": SNAPSHOTS,
    },
    "epochs-pruning": {"faults": ALL_FAULTS + [change_nodes] * 6, "history_settings": PRUNING, "archive_count": 2},
    "byzantine": {"faults": ALL_FAULTS, "choose_modes": choose_byzantine_modes},
    "byzantine-epochs": {
        "faults": MINORITY_FAULTS + [change_nodes] * 4,
        "choose_modes": choose_byzantine_modes,
        "history_settings": SNAPSHOTS,
    },
    "hours": {
        "faults": [kill_minority, isolate_minority, kill_all_for_hours, kill_all_for_hours],
        "history_settings": SNAPSHOTS,
    },
    "clock-steps": {"faults": [advance_running_clocks] * 3 + [kill_minority], "history_settings": SNAPSHOTS},
    "clock-steps-pruning": {
        "faults": [advance_running_clocks] * 3 + [kill_minority, hide_quorum_from_clients],
        "history_settings": PRUNING,
        "archive_count": 2,
    },
    "hidden-quorum": {"faults": [hide_quorum_from_clients, isolate_clients_with_minority, isolate_minority]},
    "skew": {"faults": [skew_minority]},
    "restore": {
        "faults": [inject_nothing, kill_minority, kill_all_for_hours],
        "history_settings": SNAPSHOTS,
        "has_restore": True,
    },
    "restore-archives": {
        "faults": [inject_nothing, kill_minority, kill_all_for_hours],
        "history_settings": PRUNING,
        "archive_count": 2,
        "has_restore": True,
    },
    "hours-pruning": {
        "faults": [kill_minority, change_nodes, kill_all_for_hours, kill_all_for_hours],
        "history_settings": PRUNING,
        "archive_count": 2,
    },
}
