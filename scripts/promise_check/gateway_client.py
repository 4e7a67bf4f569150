"""Runs one gateway per signer, records its answers and tables, and cuts its power at random times."""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import time
from urllib.parse import quote, urlencode

import wire
from disk import Disk
from recorder import (
    LIBRARY_PARTIES,
    SUSPENDED,
    HttpClient,
    compute_digest,
    create_operations,
    create_terms,
)
from wire import Json, Terms

GATEWAY_PARTIES = [LIBRARY_PARTIES[0], SUSPENDED]
OPEN_STATUSES = ("accepted", "pending")
# For 36 s after a restart, a gateway holds refusals back.
DRAIN_TIMEOUT_S = 45


class GatewayClient(HttpClient):
    """The calls on one identity are sequential, and each is repeated until the gateway has accepted it."""

    async def run_tasks(self) -> None:
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.tokens: dict[str, str] = {}
        self.accepted_calls: list[tuple[Json, int]] = []
        self.sent_terms: list[Terms] = []
        self.locks: dict[wire.Identity, asyncio.Lock] = {}
        self.call_ids = itertools.count(10**6 * bool(self.cluster.restore_epoch))
        try:
            for name in GATEWAY_PARTIES:
                await self.start_gateway(name)
                self.spawn_task(self.inject_faults(name))
                self.spawn_task(self.read_gateway(name))
            for index in itertools.count():
                if self.stop_event.is_set():
                    break
                self.spawn_task(self.send_calls(index))
                await asyncio.sleep(0.15)
            while self.tasks:
                await asyncio.wait(self.tasks)
            await asyncio.gather(*map(self.drain_gateway, GATEWAY_PARTIES))
        finally:
            for process in self.processes.values():
                process.kill()

    async def start_gateway(self, name: str) -> None:
        directory = self.cluster.directory / "gateways" / f"gateway-{name}"
        if not directory.exists():
            directory.mkdir(parents=True)
            shutil.copy(self.cluster.directory / "genesis.json", directory)
        # A power loss must not undo writes to a trust file that other processes share.
        environment = os.environ | {"XDG_STATE_HOME": str(directory)}
        if self.cluster.restore_epoch and name not in self.processes:
            words = [self.cluster.client_binary, "trust", "import", "--genesis", str(directory / "genesis.json")]
            subprocess.run(
                [*words, str(self.cluster.directory / "trust.json")], env=environment, check=True, capture_output=True
            )
        # The process id keeps the addresses of concurrent runs apart.
        address = f"127.{1 + GATEWAY_PARTIES.index(name)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}:8400"
        words = [
            self.cluster.client_binary,
            "gateway",
            "--data-dir",
            str(directory),
            "--genesis",
            str(directory / "genesis.json"),
        ]
        words += ["--key", str(self.cluster.get_key_file(name)), "--as", name, "--listen", address]
        with open(self.cluster.directory / "logs" / f"{directory.name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(words, stdout=log_file, stderr=log_file, env=environment)
        self.nodes[name] = {"api_url": f"http://{address}", "directory": directory}
        self.record_event("gateway_start", participant=name)
        while name not in self.tokens and self.processes[name].poll() is None:
            await asyncio.sleep(0.1)
            if (await self.send_request(name, "/openapi.json"))[0]["code"] == "ok":
                self.tokens[name] = (directory / "token").read_text().strip()

    async def inject_faults(self, name: str) -> None:
        directory = self.nodes[name]["directory"]
        disk = Disk(directory.name, directory)
        while not self.stop_event.is_set():
            await asyncio.sleep(1)
            process = self.processes[name]
            if process.poll() is not None:
                log_tail = (self.cluster.directory / "logs" / f"{directory.name}.log").read_text()[-600:]
                self.record_event(
                    "client_error",
                    source="gateway",
                    operation="start",
                    has_disk_fault="disk" in log_tail,
                    start=time.monotonic() - 10,
                    error=log_tail,
                )
                await self.start_gateway(name)
            elif self.cluster.has_gateway_faults and random.random() < 0.04:
                is_full, fails_syncs = random.random() < 0.2, random.random() < 0.2
                disk.set_faults(random.choice((0, 300, 5000)), is_full, fails_syncs)
                process.send_signal(random.choice((signal.SIGCONT, signal.SIGCONT, signal.SIGSTOP)))
                await asyncio.sleep(random.choice((0.5, 2, 6)))
                process.send_signal(signal.SIGCONT)
                if process.poll() is not None or random.random() < 0.7:
                    process.kill()
                    process.wait()
                    disk.set_faults()
                    if random.random() < 0.6:
                        disk.drop_unsynced_writes()
                    await asyncio.sleep(random.choice((0, 0, 3)))
                    await self.start_gateway(name)
                disk.set_faults()

    async def send_calls(self, index: int) -> None:
        terms = create_terms(f"G-{self.cluster.restore_epoch}-{index}", GATEWAY_PARTIES)
        if self.sent_terms and random.random() < 0.3:
            earlier = random.choice(self.sent_terms[-random.choice((20, 10**6)) :])
            terms = random.choice((earlier, earlier, earlier._replace(quarter_hour=terms.quarter_hour)))
        self.sent_terms.append(terms)
        async with self.locks.setdefault(terms[:3], asyncio.Lock()):
            for name, operation, signed_terms in create_operations(terms):
                call = {
                    "participant": name,
                    "operation": operation,
                    "terms": signed_terms,
                    "call_id": next(self.call_ids),
                    "start": time.monotonic(),
                }
                self.record_event("gateway_attempt", **call)
                deadline = time.monotonic() + 120
                while (fields := await self.send_call(call))["code"] == "unreachable" or fields.get(
                    "http_status", 0
                ) >= 429:
                    # The withdrawal of an unknown trade needs every archive. The identity gets no further call.
                    if operation == "withdraw" and "archive-0" in self.cluster.removed_nodes:
                        return
                    if time.monotonic() > deadline:
                        return self.record_event("node_not_recovered", **fields)
                    await asyncio.sleep(0.5)
                self.record_event("gateway_call", **(fields | call))
                if "submission_id" in fields:
                    self.accepted_calls.append((call, fields["submission_id"]))
                await asyncio.sleep(random.choice((0, 0, 0.3, 1.5)))

    async def send_call(self, call: Json) -> Json:
        name, terms = call["participant"], call["terms"]
        method = {"confirm": "POST", "replace": "PUT", "withdraw": "DELETE"}[call["operation"]]
        query = {"wait": "accepted"} | (
            dict(zip(("buyer", "seller", "trade_id"), terms[:3], strict=True)) if method == "DELETE" else {}
        )
        body: Json = {} if method == "DELETE" else {"json": wire.format_trade(terms)}
        path, headers = f"/v1/trades?{urlencode(query, quote_via=quote)}", {"Idempotency-Key": str(call["call_id"])}
        fields, response = await self.send_request(
            name, path, self.tokens[name], method=method, headers=headers, **body
        )
        if fields["code"] == "ok":
            self.record_submission(name, response, fields["start"])
            fields["submission_id"] = response["id"]
        return fields

    def record_submission(self, name: str, submission: Json, start: float, is_last: bool = False) -> None:
        fields = {field: submission[field] for field in ("id", "status", "height", "intent")}
        self.record_event(
            "gateway_submission",
            **fields,
            participant=name,
            terms=wire.parse_terms(submission["trade"]),
            start=start,
            is_last=is_last,
        )

    async def read_gateway(self, name: str) -> None:
        while not self.stop_event.is_set():
            await asyncio.sleep(0.5)
            fields, body = await self.send_request(name, "/v1/account", self.tokens[name])
            if fields["code"] == "ok":
                self.record_event(
                    "gateway_account", **fields, participant=name, account=(body["cash_balance"], body["credit_limit"])
                )
            for call, submission_id in random.sample(self.accepted_calls[-60:], min(3, len(self.accepted_calls))):
                if "submission_id" in (fields := await self.send_call(call)):
                    self.record_event(
                        "gateway_repetition", call=call, expected_id=submission_id, actual_id=fields["submission_id"]
                    )
            self.read_tables(name)

    def read_tables(self, name: str) -> None:
        url = f"file:{self.nodes[name]['directory']}/ledger.sqlite?mode=ro"
        with (
            contextlib.suppress(sqlite3.OperationalError),
            contextlib.closing(sqlite3.connect(url, timeout=0.05, uri=True)) as database,
        ):
            database.execute("BEGIN")
            for (height,) in database.execute("SELECT height FROM mirror").fetchall():
                results = database.execute(
                    "SELECT height, leaf_index, result, trade_id FROM results ORDER BY 1, 2"
                ).fetchall()
                balances = database.execute(
                    "SELECT cash_balance_text FROM balances WHERE participant = ?", [name]
                ).fetchall()
                (trade_count,) = database.execute("SELECT count(*) FROM trades").fetchone()
                balance = sum(wire.parse_units(row[0]) for row in balances)
                self.record_event(
                    "gateway_tables",
                    code="ok",
                    participant=name,
                    height=height,
                    results=compute_digest(results),
                    balance=balance,
                    trade_count=trade_count,
                )

    async def list_submissions(self, name: str, query: str = "") -> list[Json]:
        submissions: list[Json] = []
        while True:
            path = f"/v1/submissions?after_id={submissions[-1]['id'] if submissions else 0}{query}"
            fields, body = await self.send_request(name, path, self.tokens[name], timeout_s=20)
            if fields["code"] != "ok":
                raise RuntimeError(f"{path} failed: {fields}")
            if not body["submissions"]:
                return submissions
            submissions += body["submissions"]

    async def drain_gateway(self, name: str) -> None:
        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        while time.monotonic() < deadline:
            await asyncio.sleep(2)
            with contextlib.suppress(RuntimeError):
                if not await self.list_submissions(name, "&status=accepted"):
                    break
        await asyncio.sleep(2)
        start = time.monotonic()
        for submission in await self.list_submissions(name):
            self.record_submission(name, submission, start, is_last=True)
        self.read_tables(name)
