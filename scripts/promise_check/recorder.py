"""Clients that record every request and response. Each `run_*` function is the entry point of one process."""

import asyncio
import hashlib
import itertools
import json
import os
import random
import struct
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Coroutine, Sequence
from datetime import UTC, datetime
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any
from urllib.parse import quote

import aiohttp
import yarl
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import hinterland
import wire
from cluster import OBSERVER_GROUP_ID, Cluster, History, has_network_namespace
from wire import Json, Terms

NETWORK_ERRORS = (aiohttp.ClientError, TimeoutError, asyncio.IncompleteReadError)
PARTICIPANTS = [f"utility-{index:03}" for index in range(10)]
BENCH_PARTIES, PARTIES = PARTICIPANTS[:4], PARTICIPANTS[4:]
# Both libraries and the commands share the keys of LIBRARY_PARTIES with the HTTP client.
LIBRARY_PARTIES, (CREDIT_LIMITED, SUSPENDED, REVOKING, ROTATED) = PARTIES[:2], PARTIES[2:]
ADDED_ZONE, HOUSE_ACCOUNT = "zone-added", "house"


def create_terms(trade_id: str, parties: Sequence[str], zones: Sequence[str] = ("zone-0", "zone-1")) -> Terms:
    current = int(time.time()) // 900
    offset = random.choice((-1, 0, 0, 1, random.randint(2, 100), random.randint(2, 100), random.randint(670, 673)))
    numbers = (random.choice((15, 30, 60)), random.randint(1, 5000), random.randint(-2000, 10000))
    buyer, seller = random.sample(parties, 2)
    terms = Terms(buyer, seller, trade_id, random.choice(zones), current + offset, *numbers)
    return terms._replace(price=950_000, quantity=1) if random.random() < 0.05 else terms


def copy_identity(source: Terms, terms: Terms) -> Terms:
    return terms._replace(buyer=source.buyer, seller=source.seller, trade_id=source.trade_id)


def create_operations(terms: Terms) -> list[tuple[str, str, Terms]]:
    """Returns a random sequence of (signer, intent, terms) for one identity."""
    variants = [terms] * 3 + [
        terms._replace(price=terms.price + 1),
        terms._replace(quarter_hour=terms.quarter_hour + 9),
    ]
    intents = ("confirm", "confirm", "confirm", "replace", "withdraw")
    later = [
        (random.choice(terms[:2]), random.choice(intents), random.choice(variants)) for _ in range(random.randrange(5))
    ]
    return [(random.choice(terms[:2]), "confirm", terms), *later]


def list_earlier_terms(cluster: Cluster, prefixes: str) -> list[Terms]:
    """Returns the terms that had a result before a restore, whether or not it has kept them."""
    return [
        terms for terms in cluster.earlier_terms if terms.trade_id[0] in prefixes and set(terms[:2]) <= set(PARTIES)
    ]


def choose_day() -> tuple[str, str]:
    day = datetime.fromtimestamp(time.time() + 86400 * random.choice((-9, -2, -1, -1, 0, 0, 0, 1, 7)), UTC).date()
    return str(day), random.choice(("UTC", "Europe/Berlin", "Asia/Kathmandu"))


def summarize_feed_block(block: Json) -> Json:
    proven = block["proven_results"]
    summary = proven["summary"]["summary"]
    return {
        "height": block["height"],
        "block_id": wire.compute_block_id(proven["finality_proof"]["headers"][-1]),
        "batch_ids": summary["batch_ids"],
        "nonces": [transaction["nonce"] for transaction in summary["transactions"]],
        "results": [
            (row["leaf_index"], row["submitter"], row["outcome"], wire.parse_terms(row["trade"]))
            for row in proven["results"]
        ],
        "entries": [
            (wire.parse_units(entry["cash_change"]), entry["event"]["type"]) for entry in summary.get("entries", ())
        ],
        "awaiting": [wire.parse_terms(row["trade"]) for row in block["awaiting"]],
    }


def summarize_item(item: Json) -> tuple[str, Terms, Terms | None]:
    return (
        item["submitter"],
        wire.parse_terms(item["trade"]),
        item["refused_trade"] and wire.parse_terms(item["refused_trade"]),
    )


def summarize_positions(rows: Any) -> list[Any]:
    positions = (
        (row["zone"], wire.parse_quarter_hour(row["delivery_start"]), wire.parse_units(row["net_quantity_mwh"]))
        for row in rows
    )
    return compute_digest(sorted(position for position in positions if position[2]))


def compute_digest(rows: Any) -> list[Any]:
    return [len(rows), hashlib.sha256(json.dumps(rows).encode()).hexdigest()[:16]]


def summarize_statement(statement: Json) -> Json:
    rows = [(row["trade_id"], row["height"], wire.parse_units(row["cash"])) for row in statement["trades"]]
    return dict(statement["summary"]) | {
        "trades": compute_digest(rows),
        "positions": summarize_positions(statement["positions"]),
    }


def summarize_book(body: Json) -> Json:
    book = body["book"]
    obligations = sorted(
        (row["cycle"], row["direction"], wire.parse_units(row["amount"]), wire.parse_units(row["paid_amount"]))
        for row in book["unpaid_obligations"] + body["paid_obligations"]
    )
    amounts = [wire.parse_units(value) for value in (body["headroom"], book["collateral"], book["short_exposure"])]
    return {
        "amounts": amounts,
        "obligations": compute_digest(obligations),
        "cancellation_heights": [row["height"] for row in body["cancellations"]],
    }


class HttpClient:
    def __init__(self, cluster: Cluster, stop_event: Event) -> None:
        self.cluster, self.stop_event, self.record_event = cluster, stop_event, cluster.history.record_event
        self.nodes, self.tasks = cluster.load_nodes(), set[asyncio.Task[Any]]()
        names = [*PARTIES, "exchange", "operator-0", "operator-1", "operator-2"]
        self.keys = {name: wire.load_key(cluster.get_key_file(name)) for name in names}

    async def run_tasks(self) -> None:
        raise NotImplementedError

    def run_client(self) -> None:
        async def run_session() -> None:
            async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as self.session:
                await self.run_tasks()
                while self.tasks:
                    await asyncio.wait(self.tasks)

        asyncio.run(run_session())

    def spawn_task(self, coroutine: Coroutine[Any, Any, Any]) -> None:
        def finish_task(task: asyncio.Task[Any]) -> None:
            self.tasks.discard(task)
            if task.exception():
                self.record_event("recorder_error", error="".join(traceback.format_exception(task.exception()))[-500:])

        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(finish_task)

    def create_token(self, subject: str, key: Ed25519PrivateKey | None = None) -> str:
        return wire.create_token(
            self.cluster.chain_id, subject, key or self.keys[subject], int(time.time() + 80000) * 1000
        )

    def choose_node(self, role: str = "") -> str:
        return random.choice([name for name in self.nodes if name.startswith(role)])

    async def send_request(
        self,
        node: str,
        path: str,
        token: str | None = None,
        timeout_s: float = 4,
        method: str = "GET",
        headers: Json | None = None,
        **body: Any,
    ) -> tuple[Json, Json]:
        """Returns an event's common fields and the decoded body. `code` is `ok`, `unreachable` or an error code."""
        headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        fields: Json = {"node": node, "start": time.monotonic()}
        url = yarl.URL(self.nodes[node]["api_url"] + path, encoded=True)
        try:
            timeout = aiohttp.ClientTimeout(total=timeout_s)
            async with self.session.request(
                "POST" if body and method == "GET" else method, url, headers=headers, timeout=timeout, **body
            ) as response:
                value = json.loads(await response.read())
                fields |= {"code": "ok" if response.ok else value["code"], "height": value.get("height")}
                if not response.ok:
                    fields |= {"http_status": response.status, "has_retry_after": "Retry-After" in response.headers}
                    fields["message"] = value["message"][:120]
                return fields, value
        except NETWORK_ERRORS:
            return fields | {"code": "unreachable", "height": None}, {}


class Poller(HttpClient):
    """Reads each node's status, and then the block at the reported height."""

    async def run_tasks(self) -> None:
        os.environ.pop("USES_PROXY", None)
        if has_network_namespace():
            os.setgid(OBSERVER_GROUP_ID)
        polled_nodes = set[str]()
        while not self.stop_event.is_set():
            self.nodes = self.cluster.load_nodes()
            for node in self.nodes.keys() - polled_nodes:
                polled_nodes.add(node)
                self.spawn_task(self.poll_node(node))
            trust_file = self.cluster.directory / "trust.json"
            if block := trust_file.exists() and json.loads(trust_file.read_bytes())["latest_block"]:
                self.record_event("trust_file", start=time.monotonic(), height=block["height"], block_id=block["id"])
            await asyncio.sleep(0.25)

    async def poll_node(self, node: str) -> None:
        while not self.stop_event.is_set():
            fields, status = await self.send_request(node, "/v1/status")
            if fields["code"] != "unreachable":
                self.record_event(
                    "status", **fields, state=status.get("state"), certified_height=status.get("certified_height")
                )
                if random.random() < 0.3:
                    block_height = random.choice((fields["height"] or 1, random.randint(1, fields["height"] or 1)))
                    is_latest = block_height == fields["height"]
                    fields, block = await self.send_request(node, f"/v1/blocks/{block_height}")
                    fields["height"] = block.get("finalized_height")
                    self.record_event(
                        "block",
                        **fields,
                        block_height=block_height,
                        block_id=block.get("block_id"),
                        is_latest=is_latest,
                    )
            await asyncio.sleep(random.uniform(0.1, 0.3) if status.get("height") else 0.04)


class Trader(HttpClient):
    """Sends batches and transactions to random producers, and reads from random nodes."""

    async def run_tasks(self) -> None:
        self.parties, self.zones, self.old_keys = list(PARTIES), ["zone-0", "zone-1"], [self.keys[ROTATED]]
        self.sent_terms, self.height, self.cycles = list_earlier_terms(self.cluster, "HK"), 0, ["cycle-none"]
        self.sent_batches: list[tuple[str, str, bytes]] = []
        self.sent_transactions: list[tuple[str, Json]] = []
        self.first_tokens: dict[str, tuple[str, int]] = {}
        self.settlements: list[tuple[int, int, Terms]] = []
        self.payment_rows: list[Json] = []
        self.spawn_task(self.run_clearing())
        self.spawn_task(self.run_clearing())
        for participant in (PARTIES[0], CREDIT_LIMITED, ROTATED, "exchange"):
            self.spawn_task(self.follow_pages(participant))
        self.spawn_task(self.follow_stream(REVOKING))
        for _ in range(3):
            self.spawn_task(self.run_administration())
        self.spawn_task(self.rotate_keys())
        self.spawn_task(self.extend_gates())
        if self.cluster.burst_size:
            self.spawn_task(self.submit_bursts(self.cluster.burst_size))
        for index in itertools.count():
            if self.stop_event.is_set():
                return
            self.submit_trades(index)
            self.spawn_task(self.read_node(self.choose_node()))
            previous_nodes, self.nodes = self.nodes, self.cluster.load_nodes()
            for name, node in self.nodes.items():
                if node != previous_nodes.get(name):
                    self.spawn_task(self.probe_started_node(name))
            if self.sent_batches:
                self.spawn_task(self.post_batch(*random.choice(self.sent_batches[-1500:])))
            await asyncio.sleep(0.2)

    def submit_trades(self, index: int) -> None:
        groups: dict[tuple[str, str, int], list[Terms]] = {}
        for row in range(4):
            terms = create_terms(
                f"H-{index}-{row}" + random.choice(("", "", "/ü %", "x" * 45)), self.parties, self.zones
            )
            if self.sent_terms and random.random() < 0.25:
                earlier = random.choice(self.sent_terms)
                terms = random.choice((earlier, copy_identity(earlier, terms)))
            self.sent_terms.append(terms)
            for step, (signer, intent, signed_terms) in enumerate(create_operations(terms)):
                if random.random() < 0.15 and set(terms[:2]) <= set(PARTIES):
                    signer = "exchange"
                groups.setdefault((signer, intent, step // 2), []).append(signed_terms)
        for (signer, intent, _), trades in groups.items():
            self.spawn_task(self.confirm_trades(signer, intent, trades))

    async def submit_bursts(self, burst_size: int) -> None:
        """Leaves `burst_size` confirmations pending at a gate that soon closes. The other party confirms a tenth."""
        for index in range(4):
            await asyncio.sleep(random.uniform(3, 20))
            template = create_terms("", [SUSPENDED, REVOKING])._replace(quarter_hour=int(time.time()) // 900, price=100)
            for start in range(0, burst_size * (not self.stop_event.is_set()), 1000):
                trades = [template._replace(trade_id=f"B-{index}-{row}") for row in range(start, start + 1000)]
                self.sent_terms += trades[::100]
                self.spawn_task(self.confirm_trades(REVOKING, "confirm", trades))
                self.spawn_task(self.confirm_trades(SUSPENDED, "confirm", trades[::10]))
                self.spawn_task(self.confirm_trades(REVOKING, random.choice(("withdraw", "replace")), trades[::15]))

    async def confirm_trades(self, signer: str, intent: str, trades: list[Terms]) -> None:
        await asyncio.sleep(random.choice((0, 0.2, random.random() * 2)))
        key = random.choice(self.old_keys[-2:] + [self.keys[signer]] * 4) if signer == ROTATED else self.keys[signer]
        expiry_slot = self.cluster.get_current_slot() + random.choice((2, 10, 60, 119))
        repeated_slot = (
            intent != "withdraw" and random.random() < 0.3 and max(1, expiry_slot + random.choice((-100, -20, -1, 5)))
        )
        batch_id, body = wire.sign_batch(self.cluster.chain_id, signer, key, expiry_slot, trades, intent, repeated_slot)
        self.sent_batches += [(batch_id, signer, body)] * (len(trades) < 50)
        await self.post_batch(batch_id, signer, body)

    async def post_batch(self, batch_id: str, signer: str, body: bytes) -> None:
        is_waiting = random.random() < 0.25 and len(body) < 5000
        path, token = ("/v1/batches?wait=true", self.create_token(signer)) if is_waiting else ("/v1/batches", None)
        fields, response = await self.send_request(
            self.choose_node("producer"), path, token, 18 if is_waiting else 3, data=body
        )
        results = response.get("results")
        receipts = [row["receipt"] and wire.summarize_receipt(row["receipt"]) for row in results or ()]
        fields["cancellation_heights"] = [row.get("cancellation_height") for row in results or ()]
        self.record_event(
            "write",
            **fields,
            batch_id=batch_id,
            outcomes=results and [row["outcome"] for row in results],
            receipts=receipts,
        )

    async def submit_action(self, action_type: str, signers: list[str] | None = None, **action: Any) -> str | None:
        """Retries until there is a result or a definite refusal. Returns the outcome or None."""
        signers = signers or (
            [action["participant"]]
            if "agent" in action
            else ["operator-0", "operator-1", "operator-2"]
            + [action.get("confirmed_by", "")] * bool(action.get("confirmed_by"))
        )
        expiry_ms = int(time.time() + random.choice((3, 1800, 1800, 1800))) * 1000
        keys = {name: self.keys[name] for name in signers}
        transaction_id, body = wire.sign_transaction(
            self.cluster.chain_id, keys, expiry_ms, {"type": action_type} | action
        )
        public_keys = {name: wire.get_public_key(key) for name, key in keys.items()}
        self.record_event("proposal", transaction_id=transaction_id, **body["transaction"], public_keys=public_keys)
        self.sent_transactions.append((transaction_id, body))
        while True:
            code, outcome = await self.request_transaction(self.choose_node("producer"), transaction_id, body)
            if code in ("ok", "invalid_transaction", "invalid_signature", "invalid_body") or self.stop_event.is_set():
                return outcome
            await asyncio.sleep(random.uniform(0.2, 0.6))

    async def request_transaction(
        self, node: str, transaction_id: str, body: Json | None = None
    ) -> tuple[str, str | None]:
        path = "/v1/transactions" if body else f"/v1/transactions/{transaction_id}"
        options: Json = {"json": body} if body else {}
        fields, response = await self.send_request(node, path, **options)
        if result := response.get("result"):
            result = (
                result["finality_proof"]["headers"][-1]["height"],
                result["leaf_index"],
                result["outcome"],
                (result.get("details") or {}).get("row_outcomes", ()),
            )
        self.record_event("transaction", **fields, transaction_id=transaction_id, result=result, is_post=bool(body))
        return fields["code"], result and result[2]

    async def extend_gates(self) -> None:
        while not self.stop_event.is_set():
            first_delivery = wire.format_time((int(time.time()) // 900 - random.choice((0, 1, 1, 6))) * 900_000)
            await self.submit_action(
                "extend_gate", first_delivery=first_delivery, closes_at=wire.format_time(int(time.time() + 9) * 1000)
            )
            await asyncio.sleep(random.uniform(6, 13))

    async def rotate_keys(self) -> None:
        while not self.stop_event.is_set():
            await asyncio.sleep(random.uniform(3, 8))
            key = self.old_keys[-2] if len(self.old_keys) % 5 == 0 else Ed25519PrivateKey.generate()
            self.old_keys.append(key)
            while not self.stop_event.is_set():
                if outcome := await self.submit_action(
                    "rotate_key", participant=ROTATED, public_key=wire.get_public_key(key)
                ):
                    self.keys[ROTATED] = key if outcome == "applied" else self.keys[ROTATED]
                    break
            await self.submit_action("authorise_agent", participant=ROTATED, agent="exchange")

    async def run_administration(self) -> None:
        submit_action = self.submit_action
        while not self.stop_event.is_set():
            await asyncio.sleep(random.random() * 0.5)
            amount, key = wire.format_units(random.randint(1, 400) * 10**5, 5), Ed25519PrivateKey.generate()
            match random.randrange(13):
                case 0:
                    await submit_action("suspend_participant", participant=SUSPENDED)
                    await submit_action("reinstate_participant", participant=SUSPENDED)
                case 1:
                    await submit_action(
                        "revoke_agent", participant=REVOKING, agent=random.choice(("exchange", "exchange", ROTATED))
                    )
                    await submit_action("authorise_agent", participant=REVOKING, agent="exchange")
                case 2:
                    if await submit_action("add_zone", zone=ADDED_ZONE) == "applied":
                        self.zones.append(ADDED_ZONE)
                    await submit_action("suspend_zone", zone=ADDED_ZONE)
                    await submit_action("reinstate_zone", zone=ADDED_ZONE)
                case 3:
                    await submit_action("set_price_limit", price_limit=random.choice(("9000.00", "9999.00")))
                case 4:
                    await submit_action("set_pending_quota", pending_quota=random.randint(1, 200))
                    await submit_action("set_pending_quota", pending_quota=500_000)
                case 5:
                    name = f"admitted-{random.randrange(12)}"
                    self.spawn_task(
                        submit_action(
                            "record_payment",
                            participant=name,
                            direction="from_participant",
                            amount=amount,
                            reference=name,
                        )
                    )
                    if (
                        await submit_action(
                            "admit_participant",
                            participant=name,
                            public_key=wire.get_public_key(key),
                            credit_limit=amount,
                        )
                        == "applied"
                    ):
                        self.keys[name], self.parties = key, [*PARTIES, name]
                case 6:
                    await submit_action(
                        "set_credit_limit",
                        participant=random.choice((CREDIT_LIMITED, "admitted-0")),
                        credit_limit=amount,
                    )
                case 7:
                    name = f"added-operator-{random.randrange(10**6)}"
                    self.keys[name] = key
                    await submit_action("add_operator", operator=name, public_key=wire.get_public_key(key))
                    self.spawn_task(submit_action("remove_operator", operator=name))
                    await asyncio.sleep(random.random() * 0.6)
                    await submit_action(
                        "set_credit_limit", [name, "operator-0"], participant=CREDIT_LIMITED, credit_limit=amount
                    )
                case 8:
                    await submit_action("set_operator_threshold", operator_threshold=random.choice((2, 2, 3, 99)))
                case _:
                    reference = random.choice(("Bank-O", "BANK-0", "bank -o")) + str(random.randrange(200))
                    direction = random.choice(("from_participant", "to_participant"))
                    await submit_action(
                        "record_payment",
                        participant=CREDIT_LIMITED,
                        direction=direction,
                        amount=amount,
                        reference=reference,
                    )

    def create_booked_terms(self, parties: Sequence[str]) -> Json:
        """Returns terms with a delivery of up to nine days ago, and possibly the identity of an earlier trade."""
        terms = create_terms(f"K-{random.randrange(10**6)}", parties)._replace(price=random.randint(-500, 9000))
        terms = terms._replace(quarter_hour=terms.quarter_hour - random.choice((0, 0, 3, 10, 100, 850)))
        earlier = [other for other in self.sent_terms if set(other[:2]) == set(parties)]
        if earlier and random.random() < 0.3:
            terms = copy_identity(random.choice(earlier), terms)
        if set(terms[:2]) <= set(PARTIES):
            self.sent_terms.append(terms)
        return wire.format_trade(terms)

    def create_bank_row(self) -> Json:
        """Returns a payment whose few amounts and references make repetitions and look-alikes frequent."""
        references = [
            f"{random.choice(('BANK', 'bank '))}{random.choice('O0')}-{number}"
            for number in random.sample(range(40), 4)
        ]
        row: Json = {
            "participant": CREDIT_LIMITED,
            "direction": "from_participant",
            "amount": random.choice(("1.00000", "2.00000")),
            "reference": references[0],
            "cycle": None,
        }
        extensions = {
            "other_references": references[1 : random.choice((1, 2, 4))],
            "booking_date": random.choice((None, "2030-01-02", "2030-01-03")),
            "allow_similar_reference": random.random() < 0.5,
        }
        return row | {field: value for field, value in extensions.items() if value}

    async def run_clearing(self) -> None:
        submit_action, key = self.submit_action, Ed25519PrivateKey.generate()
        await submit_action(
            "open_house_account",
            participant=HOUSE_ACCOUNT,
            public_key=wire.get_public_key(key),
            credit_limit="900.00000",
        )
        while not self.stop_event.is_set():
            await asyncio.sleep(random.random() * 0.4)
            amount, name = (
                wire.format_units(random.randint(1, 40000) * 1000, 5),
                random.choice((CREDIT_LIMITED, CREDIT_LIMITED, *PARTIES)),
            )
            match random.randrange(11):
                case 0:
                    await submit_action("set_collateral", participant=name, collateral=amount)
                case 1:
                    await submit_action(
                        "set_risk_price",
                        zone=random.choice(("zone-0", "zone-1", ADDED_ZONE)),
                        risk_price=random.choice(("0.00", "33.33", "150.01")),
                    )
                case 2:
                    self.cycles.append(cycle := f"cycle-{random.randrange(60)}")
                    await submit_action("close_cycle", cycle=cycle, value_date="2030-01-02")
                case 3:
                    rows = [
                        {
                            "participant": random.choice(PARTIES),
                            "direction": random.choice(("from_participant", "to_participant")),
                            "amount": wire.format_units(random.randint(1, 9000) * 1000, 5),
                            "reference": f"Row {random.randrange(999)}",
                            "cycle": random.choice((None, *self.cycles[-3:])),
                        }
                        for _ in range(6)
                    ]
                    rows += [self.create_bank_row() for _ in range(random.choice((0, 2, 4)))]
                    self.payment_rows += rows
                    await submit_action(
                        "record_payments",
                        payments=list(
                            {row["reference"]: row for row in rows + random.choices(self.payment_rows, k=2)}.values()
                        ),
                    )
                case 4 if self.payment_rows:
                    await submit_action("reverse_payment", **dict(list(random.choice(self.payment_rows).items())[:4]))
                case 5:
                    transfers = [
                        (name, amount, random.choice((None, self.cycles[-1]))),
                        (random.choice((HOUSE_ACCOUNT, HOUSE_ACCOUNT, "utility-000")), "-" + amount, None),
                    ]
                    amounts = [row[1] for row in transfers][:: random.choice((1, -1))]
                    entries = [
                        {"participant": row[0], "amount": value, "cycle": row[2]}
                        for row, value in zip(transfers, amounts, strict=False)
                    ]
                    await submit_action("post_entries", reference=f"Fee {random.randrange(99)}", entries=entries)
                case 6 | 7:
                    confirmed_by = random.choice(
                        (None, self.parties[-1] if self.parties[-1] != ROTATED else None, REVOKING, PARTIES[0])
                    )
                    trades = [
                        self.create_booked_terms(
                            [
                                SUSPENDED,
                                random.choice(
                                    (confirmed_by or PARTIES[1], confirmed_by or HOUSE_ACCOUNT, HOUSE_ACCOUNT)
                                ),
                            ]
                        )
                        for _ in range(4)
                    ]
                    self.spawn_task(submit_action("suspend_participant", participant=SUSPENDED))
                    await submit_action("close_out", participant=SUSPENDED, confirmed_by=confirmed_by, trades=trades)
                    await submit_action("reinstate_participant", participant=SUSPENDED)
                case _ if self.settlements:
                    height, leaf_index, terms = random.choice(self.settlements[-random.choice((10, 10**6)) :])
                    replacement = self.create_booked_terms(terms[:2]) if random.random() < 0.5 else None
                    if not replacement or wire.parse_terms(replacement)[:3] != terms[:3]:
                        await submit_action(
                            "cancel_trade",
                            trade=wire.format_trade(terms),
                            location={"height": height, "leaf_index": leaf_index},
                            restore_epoch=self.cluster.restore_epoch,
                            replacement=replacement,
                        )

    async def probe_started_node(self, node: str) -> None:
        for _ in range(10):
            await self.read_node(node)
            await asyncio.sleep(0.2)

    async def read_node(self, node: str) -> None:
        participant, token = random.choice(self.parties), self.cluster.auditor_token
        min_height = random.choice((0, self.height))
        query, account_path = f"?min_height={min_height}", f"/v1/accounts/{participant}"

        async def read_path(kind: str, path: str, summarize_body: Callable[[Json], Json], **context: Any) -> None:
            fields, body = await self.send_request(node, path, token)
            details = summarize_body(body) if fields["code"] == "ok" else {}
            self.record_event(
                kind, **(fields | {"participant": participant, "min_height": min_height} | context | details)
            )

        def summarize_account(body: Json) -> Json:
            positions = {"positions": summarize_positions(body["positions"])} if "positions" in body else {}
            return positions | {
                "account": (body["cash_balance"], body["credit_limit"]),
                "pending_count": body["proof"]["pending_count"],
            }

        def summarize_lookup(body: Json) -> Json:
            receipts = [body["receipt"] and wire.summarize_receipt(body["receipt"])]
            return {
                "status": (body["status"], body["submitter"], wire.parse_terms(body["trade"])),
                "receipts": receipts,
            }

        def summarize_items(body: Json) -> Json:
            return {
                "items": compute_digest([summarize_item(item) for item in body["open_items"]]),
                "has_next_page": bool(body["next_cursor"]),
            }

        await read_path("account", account_path + random.choice(("", "", "/positions")) + query, summarize_account)
        for terms in (random.choice(self.sent_terms), random.choice(self.sent_terms[-30:])):
            path = f"/v1/trades/{terms.buyer}/{terms.seller}/{quote(terms.trade_id, safe='')}{query}"
            await read_path("lookup", path, summarize_lookup, identity=terms[:3])
        match random.randrange(11):
            case 7:
                await read_path(
                    "book",
                    f"{account_path}/book{query}&with_paid_obligations=true&with_cancellations=true",
                    summarize_book,
                )
            case 8:
                identities = list(
                    {terms[:3] for terms in random.choices(self.sent_terms, k=40) + self.sent_terms[-10:]}
                )
                groups = [
                    {"buyer": buyer, "seller": seller, "trade_ids": [trade_id]}
                    for buyer, seller, trade_id in identities
                ]
                fields, body = await self.send_request(
                    self.choose_node(random.choice(("producer", node.split("-")[0]))),
                    f"/v1/results/lookup{query}",
                    token,
                    json={"groups": groups},
                )
                rows = [
                    (row["index"], wire.parse_quarter_hour(row["delivery_start"]), row["height"], row["leaf_index"])
                    for row in body.get("results", ())
                ]
                self.record_event("record_lookup", **fields, min_height=min_height, identities=identities, rows=rows)
            case 9:
                await read_path(
                    "heads",
                    f"{account_path}/heads{query}",
                    lambda body: {
                        "heads": [
                            (head["day"], head["event_count"], head["first_height"], head["last_height"])
                            for head in body["proof"]["heads"]
                        ]
                    },
                )
            case 0 | 10:
                day, time_zone = choose_day()
                height = random.choice(("", f"&height={random.randint(1, self.height + 1)}"))
                await read_path(
                    "statement",
                    f"{account_path}/statements/{day}{query}&time_zone={time_zone}{height}",
                    summarize_statement,
                    min_height=0,
                )
            case 1 | 2:
                await read_path("open_items", f"{account_path}/open-items{query}", summarize_items)
            case 3 if random.random() < 100 / len(self.cluster.genesis["participants"]):
                await read_path(
                    "directory", f"/v1/directory{query}", lambda body: {"entries": body["directory"]["participants"]}
                )
                await read_path("clearing", f"/v1/clearing{query}", lambda body: {"cash_balance": body["cash_balance"]})
            case 4 if self.sent_transactions:
                transaction_id, body = random.choice(self.sent_transactions)
                await self.request_transaction(node, transaction_id, body if random.random() < 0.5 else None)
            case 5:
                await self.read_page(
                    node, participant, self.format_cursor(max(0, self.height - random.choice((5, 5, 20, 100))))
                )
            case 6:
                key, subject = random.choice(self.old_keys[-3:]), random.choice((ROTATED, PARTIES[0]))
                path = f"/v1/accounts/{subject}" + random.choice(("", "/open-items"))
                token, signed_height = self.first_tokens.setdefault(
                    wire.get_public_key(key), (self.create_token(ROTATED, key), self.height)
                )
                fields, _ = await self.send_request(node, path, token)
                fields["signed_height"] = signed_height
                self.record_event(
                    "token_read", **fields, participant=subject, subject=ROTATED, public_key=wire.get_public_key(key)
                )

    def format_cursor(self, height: int) -> str:
        return f"{height}@{self.cluster.restore_epoch}" if self.cluster.restore_epoch else str(height)

    async def read_page(self, node: str, participant: str, cursor: str) -> str:
        fields, page = await self.send_request(
            node, f"/v1/feed/page?after_cursor={cursor}", self.create_token(participant)
        )
        details: Json = {
            "blocks": [summarize_feed_block(block) for block in page.get("blocks", ())],
            "next_cursor": page.get("cursor"),
        }
        self.record_event("page", **fields, participant=participant, cursor=cursor, **details)
        self.height = max(self.height, fields["height"] or 0)
        if fields["node"] not in self.cluster.faults:
            self.settlements += [
                (block["height"], row[0], row[3])
                for block in details["blocks"]
                for row in block["results"]
                if row[2] == "settled" and row[3][0] not in BENCH_PARTIES
            ]
        return str(page.get("cursor", cursor))

    async def follow_pages(self, participant: str) -> None:
        cursor = "0"
        while not self.stop_event.is_set():
            cursor = await self.read_page(self.choose_node(), participant, cursor)
            await asyncio.sleep(0.3)

    async def follow_stream(self, participant: str) -> None:
        height = 1
        while not self.stop_event.is_set():
            node, deadline = self.choose_node(), time.monotonic() + 4
            url = f"{self.nodes[node]['api_url']}/v1/feed?after_cursor={self.format_cursor(height - 1)}"
            headers = {"Authorization": f"Bearer {self.create_token(participant)}"}
            try:
                async with self.session.get(
                    url, headers=headers, timeout=aiohttp.ClientTimeout(connect=1, sock_read=1)
                ) as response:
                    while response.ok and time.monotonic() < deadline:
                        frame = await response.content.readexactly(
                            *struct.unpack("<I", await response.content.readexactly(4))
                        )
                        if frame[0] == 1:
                            # The frame ends with the final header: 167 bytes, or 199 with `node_change`.
                            block_ids = [
                                wire.compute_hash("hinterland/block-id", frame[-size:]).hex() for size in (167, 199)
                            ]
                            self.record_event("frame", node=node, block_height=height, candidate_ids=block_ids)
                            height += 1
            except NETWORK_ERRORS:
                pass
            await asyncio.sleep(0.05)


class Auditor(HttpClient):
    """Reads every block from every member node after the run, and keeps one finality proof per height."""

    async def run_tasks(self) -> None:
        self.proven_heights = set[int]()
        members = [name for name in self.cluster.list_members() if name not in self.cluster.faults]
        responses = await asyncio.gather(*(self.send_request(node, "/v1/epochs") for node in members))
        latest = max((body for _, body in responses), key=lambda body: body.get("height") or 0)
        self.record_event(
            "epochs", changes=[proof.get("change") or proof["restore"] for proof in latest["epoch_proofs"]]
        )
        await asyncio.gather(*(self.fetch_chain(node, latest["height"]) for node in members))

    async def fetch_chain(self, node: str, last_height: int) -> None:
        block_ids, deadline = list[str | None](), time.monotonic() + 30
        while (height := len(block_ids) + 1) <= last_height:
            fields, block = await self.send_request(node, f"/v1/blocks/{height}?min_height={height}")
            if fields["code"] in ("ok", "pruned"):
                block_ids.append(block.get("block_id"))
            elif time.monotonic() > deadline:
                return self.record_event("node_not_recovered", **fields, block_height=height)
            else:
                await asyncio.sleep(0.2)
            if fields["code"] == "ok" and height not in self.proven_heights:
                self.proven_heights.add(height)
                self.record_event("proof", block_height=height, proof=block["finality_proof"])
        self.record_event("chain", node=node, block_ids=block_ids)


def run_threads(history: History, *functions: Any) -> None:
    def run_function(function: Callable[[], None]) -> None:
        try:
            function()
        except Exception:
            history.record_event("recorder_error", error=traceback.format_exc()[-500:])

    threads = [threading.Thread(target=run_function, args=(function,)) for function in functions]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def run_overlapping_calls(cluster: Cluster, stop_event: Event) -> None:
    """Sends unawaited sequences of confirmations, replacements and withdrawals through one Python client per party."""
    record_event, requests, open_requests = (
        cluster.history.record_event,
        list[Json](),
        list[tuple[Json, hinterland.Submission]](),
    )
    clients = {name: create_client(cluster, name) for name in LIBRARY_PARTIES}

    def record_resolutions() -> None:
        for request, submission in list(open_requests):
            [resolution] = submission.get_resolutions()
            if resolution.outcome not in ("pending", "unknown"):
                open_requests.remove((request, submission))
                receipts = [resolution.result and wire.summarize_receipt(resolution.result.create_receipt())]
                record_event("resolution", **request, outcome=resolution.outcome, receipts=receipts)

    async def send_requests() -> None:
        for index in itertools.count():
            if stop_event.is_set():
                return
            await asyncio.sleep(0.15)
            terms = create_terms(f"R-{index}", LIBRARY_PARTIES)
            if requests and random.random() < 0.3:
                earlier = random.choice(requests[-random.choice((20, 10**6)) :])["terms"]
                terms = random.choice((earlier, earlier, copy_identity(earlier, terms)))
            for name, operation, signed_terms in create_operations(terms):
                request = {
                    "source": "overlapping",
                    "id": len(requests),
                    "participant": name,
                    "operation": operation,
                    "terms": signed_terms,
                    "start": time.monotonic(),
                }
                trades = [hinterland.Trade.from_json(wire.format_trade(signed_terms))]
                try:
                    submission = (
                        clients[name].withdraw(trades, 0)
                        if operation == "withdraw"
                        else clients[name].submit(trades, 0, replace=operation == "replace")
                    )
                except hinterland.HinterlandError as error:
                    record_event("client_error", **request, error=repr(error)[:400])
                    continue
                requests.append(request)
                open_requests.append((request, submission))
                record_event("submission", **request)
            if index % 3 == 0:
                record_resolutions()

    asyncio.run(send_requests())
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline and any(
        submission.get_resolutions()[0].outcome == "unknown" for _, submission in open_requests
    ):
        time.sleep(0.5)
    time.sleep(1)
    exit_time = time.monotonic()
    time.sleep(1.5)
    record_resolutions()
    record_event(
        "driver_exit",
        start=exit_time,
        outcomes=[(request["id"], submission.get_resolutions()[0].outcome) for request, submission in open_requests],
    )


def create_client(cluster: Cluster, name: str) -> hinterland.Client:
    return hinterland.Client(
        hinterland.Chain(cluster.genesis), hinterland.Signer.load(name, cluster.get_key_file(name))
    )


def run_python_clients(cluster: Cluster, stop_event: Event) -> None:
    record_event, sent_terms, feed_terms = cluster.history.record_event, list_earlier_terms(cluster, "P"), list[Terms]()

    def run_member(name: str) -> None:
        client, cursor = create_client(cluster, name), None
        for index in itertools.count():
            if stop_event.wait(0.1):
                return
            fields = {"source": "python", "participant": name, "start": time.monotonic()}
            operation = random.choice(("confirm", "confirm", "replace", "withdraw"))
            sent_terms.extend(create_terms(f"P-{name[-1]}-{index}-{row}", LIBRARY_PARTIES) for row in range(2))
            selected = {*random.choices(sent_terms[-8:], k=4), random.choice(sent_terms)}
            trades = [terms._replace(price=terms.price + (random.random() < 0.25)) for terms in selected]
            trades = list(
                {
                    terms[:3]: terms for terms in trades + random.choices(feed_terms or trades, k=6 * (index % 4 == 0))
                }.values()
            )
            objects = [hinterland.Trade.from_json(wire.format_trade(terms)) for terms in trades]
            try:
                submission = (
                    client.withdraw(objects)
                    if operation == "withdraw"
                    else client.submit(objects, replace=operation == "replace")
                )
                for terms, resolution in zip(trades, submission.get_resolutions(), strict=False):
                    receipts = [resolution.result and wire.summarize_receipt(resolution.result.create_receipt())]
                    record_event(
                        "resolution",
                        **fields,
                        operation=operation,
                        terms=terms,
                        outcome=resolution.outcome,
                        receipts=receipts,
                    )
                fields["verified_height"] = client.verified_height
                if index % 3:
                    continue
                record_event(
                    "client_lookup", **fields, terms=trades[0], status=client.find_trade(*trades[0][:3]).status
                )
                items = [
                    {
                        "submitter": item.submitter,
                        "trade": item.trade.to_json(),
                        "refused_trade": item.refused_trade and item.refused_trade.to_json(),
                    }
                    for item in client.list_open_items()
                ]
                record_event("client_items", **fields, items=[summarize_item(item) for item in items])
                account = client.get_account(with_positions=index % 12 == 0)
                balances = (f"{account.cash_balance:.5f}", f"{account.credit_limit:.5f}")
                record_event(
                    "account",
                    **fields,
                    code="ok",
                    height=account.height,
                    min_height=fields["verified_height"],
                    account=balances,
                )
                day = choose_day()[0]
                settled = client.list_settled_trades(datetime.fromisoformat(day).date())
                rows = compute_digest([(item.trade.trade_id, item.height) for item in settled.settlements])
                record_event("settled_trades", **fields, code="ok", height=settled.height, day=day, rows=rows)
                later_terms = [
                    terms._replace(quarter_hour=terms.quarter_hour + random.choice((-1, 0, 1, 700)))
                    for terms in random.choices(sent_terms + feed_terms, k=10)
                ]
                later_terms = [terms for terms in later_terms if name in terms[:2]]
                earlier = client.find_earlier_results(
                    objects := [hinterland.Trade.from_json(wire.format_trade(terms)) for terms in later_terms]
                )
                rows = [
                    (terms, trade in earlier and (earlier[trade].height, earlier[trade].leaf_index))
                    for terms, trade in zip(later_terms, objects, strict=False)
                ]
                record_event("earlier_results", **fields, rows=rows)
                for block in client.read_feed(after_cursor=cursor):
                    cursor = block.cursor
                    # Resubmissions of cancelled and booked trades. The other sources own the ids with their prefixes.
                    results = [
                        wire.parse_terms(result.trade.to_json())
                        for result in block.results
                        if result.trade.trade_id[0] in "PK"
                    ]
                    feed_terms.extend(terms for terms in results if set(terms[:2]) == set(LIBRARY_PARTIES))
                    for result in block.results:
                        record_event("feed_line", **fields, line=(block.height, result.outcome, result.trade.trade_id))
                    for transaction in block.transactions:
                        record_event(
                            "feed_line", **fields, line=(block.height, "applied", transaction["action"]["type"])
                        )
                    for entry in block.entries:
                        record_event("feed_line", **fields, line=(block.height, "applied", entry["event"]["type"]))
            except Exception as error:
                record_event(
                    "client_error",
                    **fields,
                    operation=operation,
                    error=repr(error)[:400],
                    is_documented=isinstance(error, hinterland.HinterlandError),
                )

    run_threads(cluster.history, *(lambda name=name: run_member(name) for name in LIBRARY_PARTIES))


def run_commands(cluster: Cluster, stop_event: Event) -> None:
    record_event, sent_terms = (
        cluster.history.record_event,
        [create_terms("C-first", LIBRARY_PARTIES), *list_earlier_terms(cluster, "C")],
    )

    def run_member_command(command: str, name: str, *arguments: Any) -> tuple[Json, str | None]:
        fields = {"source": "command", "participant": name, "operation": command, "start": time.monotonic()}
        result = cluster.run_command(command, "--as", name, *arguments, check=False)
        if result.returncode and not result.stdout and "has no confirmation or result" not in result.stderr:
            record_event("client_error", **fields, error=result.stderr[-500:])
            return fields, None
        return fields, result.stdout

    def submit_files(name: str) -> None:
        for index in itertools.count():
            if stop_event.wait(0.3):
                return
            sent_terms.extend(create_terms(f"C-{name[-1]}-{index}-{row}", LIBRARY_PARTIES) for row in range(3))
            selected = {*random.choices(sent_terms[-9:], k=6), random.choice(sent_terms)}
            trades = {
                terms.trade_id: terms._replace(price=terms.price + (random.random() < 0.25)) for terms in selected
            }
            if index % 2:
                earlier = random.choice(sent_terms)
                sent_terms.append(
                    trades.setdefault(earlier.trade_id, copy_identity(earlier, create_terms("", LIBRARY_PARTIES)))
                )
            operation, options = (
                random.choice(("confirm", "confirm", "replace", "withdraw")),
                ["--receipts", cluster.directory / "receipts" / name],
            )
            if operation == "withdraw":
                buyer, seller = random.choice(list(selected))[:2]
                trade_ids = [terms.trade_id for terms in selected if terms.buyer == buyer]
                fields, output = run_member_command(
                    "withdraw", name, *options, "--buyer", buyer, "--seller", seller, *trade_ids
                )
            else:
                rows, trade_file = (
                    [wire.format_trade(terms) for terms in trades.values()],
                    cluster.directory / f"{name}.csv",
                )
                trade_file.write_text(
                    "\n".join(",".join(map(str, row)) for row in [rows[0], *(row.values() for row in rows)]) + "\n"
                )
                fields, output = run_member_command(
                    "submit", name, *options, "--timeout-s", 3, *["--replace"] * (operation == "replace"), trade_file
                )
            for row in (line.split("\t") for line in (output or "").splitlines()):
                receipts = [wire.summarize_receipt(json.loads(Path(path).read_bytes())) for path in row[5:]]
                record_event(
                    "resolution",
                    **(fields | {"operation": operation}),
                    terms=trades[row[0]]._replace(buyer=row[2], seller=row[3]),
                    outcome=row[1],
                    receipts=receipts,
                )

    def record_feed_line(source: str, name: str, line: Json) -> None:
        if line["status"] != "pending":
            label = (
                line["action"]["type"]
                if "action" in line
                else line["entry"]["event"]["type"]
                if "entry" in line
                else line["trade"]["trade_id"]
            )
            record_event("feed_line", source=source, participant=name, line=(line["height"], line["status"], label))

    def read_data() -> None:
        cursor = "0"
        while not stop_event.wait(0.1):
            name, terms, (day, time_zone) = (
                random.choice(LIBRARY_PARTIES),
                random.choice(sent_terms[-12:]),
                choose_day(),
            )
            command = random.choice(("account", "positions", "trade", "open-items", "statement", "feed"))
            arguments = {
                "trade": ["--buyer", terms.buyer, "--seller", terms.seller, terms.trade_id],
                "statement": ["--day", day, "--time-zone", time_zone, "--format", "json"],
                "feed": ["--after", cursor],
            }
            fields, output = run_member_command(
                command, SUSPENDED if command == "feed" else name, *arguments.get(command, ())
            )
            if output is None:
                continue
            if command == "feed":
                lines = [json.loads(line) for line in output.splitlines()]
                for line in lines[: max(0, len(lines) - random.randrange(4))]:
                    cursor = line["cursor"]
                    record_feed_line("command", SUSPENDED, line)
            elif command == "open-items":
                record_event(
                    "client_items", **fields, items=[summarize_item(json.loads(line)) for line in output.splitlines()]
                )
            elif command == "trade":
                record_event(
                    "client_lookup", **fields, terms=terms, status=json.loads(output)["status"] if output else "unknown"
                )
            elif command == "statement":
                record_event("statement", **(fields | summarize_statement(json.loads(output))), code="ok")
            else:
                body = json.loads(output)
                details = (
                    {"positions": summarize_positions(body["positions"])}
                    if command == "positions"
                    else {"account": (body["cash_balance"], body["credit_limit"])}
                )
                record_event("account", **fields, code="ok", height=body["height"], **details)

    def follow_command(command: str, name: str) -> None:
        words = [cluster.client_binary, command, "--dir", str(cluster.directory), "--as", name, "--follow"]
        with open(cluster.directory / "logs" / f"{command}.log", "w") as log_file:
            follower = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log_file, text=True)

        def stop_follower() -> None:
            stop_event.wait()
            follower.kill()

        threading.Thread(target=stop_follower).start()
        for line in follower.stdout or ():
            if not line.endswith("\n"):
                break
            line = json.loads(line)
            if command == "feed":
                record_feed_line("follow", name, line)
            else:
                record_event("item_change", participant=name, status=line["status"], item=summarize_item(line))
        if not stop_event.is_set():
            record_event("unexpected_exit", name=f"{command} --follow", log_tail=Path(log_file.name).read_text()[-400:])

    writers = (lambda name=name: submit_files(name) for name in LIBRARY_PARTIES)
    followers = (lambda command=command: follow_command(command, CREDIT_LIMITED) for command in ("feed", "open-items"))
    run_threads(cluster.history, read_data, *writers, *followers)
