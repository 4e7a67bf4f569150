"""Checks recorded runs against the promises.

Exits 1 if any check fails.
"""

import argparse
import bisect
import json
import math
import os
import sys
from collections import Counter, defaultdict
from datetime import datetime, timedelta
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

import wire
from gateway_client import OPEN_STATUSES
from model import HORIZON_QUARTER_HOURS, HOUR_MS, QUARTER_HOUR_MS, RULES_VERSION, Ledger
from recorder import BENCH_PARTIES, compute_digest
from wire import Identity, Json, Result, Terms

MAX_GAP_S = 5
READ_KINDS = (
    "account",
    "book",
    "heads",
    "record_lookup",
    "lookup",
    "open_items",
    "directory",
    "clearing",
    "page",
    "block",
    "status",
)
HTTP_STATUSES = {
    400: "invalid_parameter invalid_body invalid_batch invalid_transaction duplicate_reference invalid_signature "
    "batch_expired expiry_too_late not_producer",
    401: "unauthenticated",
    403: "forbidden",
    404: "unknown_participant unknown_block unknown_trade unknown_transaction",
    409: "cursor_mismatch",
    410: "pruned",
    429: "overloaded",
    503: "syncing height_not_reached stalled wait_timeout storage_unavailable",
}


def convert_to_tuples(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: convert_to_tuples(item) for key, item in value.items()}
    return tuple(map(convert_to_tuples, value)) if isinstance(value, list) else value


def load_run(run_directory: Path) -> tuple[list[Json], list[Json], list[Json]]:
    """Returns the events, the exported blocks and the rows of `hinterland bench --history`."""
    paths = (run_directory / "history.jsonl", run_directory / "bench.jsonl")
    events, rows = (
        [json.loads(line) for line in path.read_bytes().splitlines()] if path.exists() else [] for path in paths
    )
    return events, wire.decode_export((run_directory / "chain.export").read_bytes()), rows


class Checker:
    def __init__(self, events: list[Json], blocks: list[Json], bench_rows: list[Json]) -> None:
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.counts = Counter[str]()
        self.figures: Json = {}
        self.setup = next(event for event in events if event["kind"] == "setup")
        lying_nodes = {name for name, mode in self.setup["faults"].items() if mode == "invalid"}
        self.events, self.bench_rows, self.blocks = (
            defaultdict(list),
            bench_rows,
            {block["height"]: block for block in blocks},
        )
        # Only the answers after a restore of the network are checked, unless CHECK_ABANDONED is set.
        restore = next((event for event in events if event["kind"] == "network_restore"), None)
        self.start_height = restore["restore"]["start_block"]["height"] if restore else 0
        events = [
            event
            for event in events
            if not restore
            or "CHECK_ABANDONED" in os.environ
            or event["time"] >= restore["time"]
            or event["kind"] in ("proposal", "gateway_call", "gateway_attempt")
        ]
        for event in sorted(map(convert_to_tuples, events), key=lambda event: event["time"]):
            event |= {
                field: round(event[field] - self.setup["time"], 4) for field in ("start", "time") if field in event
            }
            if event.get("node") not in lying_nodes:
                self.events[event["kind"]].append(event)
        self.proposals = {event["nonce"]: event for event in self.events["proposal"]}
        self.proposals_by_id = {event["transaction_id"]: event for event in self.events["proposal"]}
        # The times at which the greatest reported height rose, with that height.
        self.progress = [(0, 0)]
        for event in sorted(self.events["status"] + self.events["page"], key=lambda event: event["time"]):
            if (event["height"] or 0) > self.progress[-1][1]:
                self.progress.append((event["time"], event["height"]))

    def run_checks(self) -> "Checker":
        self.replay_chain()
        for name in (
            "chain",
            "receipts",
            "writes",
            "heights",
            "feeds",
            "resolutions",
            "client_reads",
            "gateways",
            "liveness",
            "errors",
        ):
            getattr(self, f"check_{name}")()
        return self

    def expect_true(self, condition: Any, check_name: str, *details: Any) -> None:
        self.counts[check_name] += 1
        if not condition:
            self.violations[check_name].append(" ".join(map(str, details))[:900])

    def expect_equal(self, actual: Any, expected: Any, check_name: str, *details: Any) -> None:
        self.expect_true(actual == expected, check_name, "expected", expected, "actual", actual, *details)

    def get_final_height(self, time: float) -> int:
        """Returns the greatest height that any node had reported before `time`."""
        return self.progress[max(0, bisect.bisect(self.progress, (time, 0)) - 1)][1]

    def is_in_outage(self, event: Json, margin_s: float = 0) -> bool:
        return any(
            outage["start"] < event["time"] and event["start"] < outage["time"] + margin_s
            for outage in self.list_intervals("outage")
        )

    def list_intervals(self, label: str) -> list[Json]:
        return [event for event in self.events["interval"] if event["label"] == label]

    def replay_chain(self) -> None:
        """Executes the export on the model, and compares each read with the state at the height that it names."""
        ledger = self.ledger = Ledger(self.setup["genesis"])
        reads: dict[int, list[Json]] = defaultdict(list)
        for kind in (
            "account",
            "book",
            "heads",
            "record_lookup",
            "settled_trades",
            "lookup",
            "open_items",
            "directory",
            "clearing",
            "statement",
            "transaction",
            "token_read",
            "gateway_account",
            "gateway_tables",
        ):
            for event in self.events[kind]:
                reads[event["height"]] += [event] * (
                    event["code"] == "ok" or kind in ("lookup", "transaction", "token_read")
                )
        self.batches: dict[str, tuple[int, Json]] = {}
        # Each is the height, the signer, the intent, the terms and the outcome.
        self.confirmations: dict[Identity, list[tuple[int, str, str, Terms, Any]]] = defaultdict(list)
        self.final_results: dict[Identity, list[Result]] = defaultdict(list)
        self.item_versions: dict[Identity, list[tuple[int, Any]]] = defaultdict(lambda: [(0, None)])
        self.feed_lines: dict[str, list[tuple[int, str, str]]] = defaultdict(list)
        self.feeds: dict[tuple[str, int], Json] = defaultdict(
            lambda: {"batch_ids": (), "nonces": (), "results": [], "entries": []}
        )
        self.replaced_keys = []
        self.booking_signers = {
            (height, batch["signer"])
            for height, block in self.blocks.items()
            for batch in block["batches"]
            if batch["transaction"]
        }
        release_epochs = (
            change["epoch"] + 1 for change in self.events["epochs"][0]["changes"] if change.get("release")
        )
        first_upgraded_epoch = next(release_epochs, math.inf) if self.setup["arguments"]["old_binary"] else 0
        self.table_rows: dict[str, list[tuple[int, int, str, str]]] = defaultdict(list)
        outcomes = self.figures["outcomes"] = Counter()
        for height, block in self.blocks.items():
            self.check_block_validity(block)
            ledger.rules_version = RULES_VERSION - (block["epoch"] < first_upgraded_epoch)
            parent_keys = {name: entry["public_key"] for name, entry in ledger.entries.items()}
            for result in ledger.execute_block(block, self.proposals):
                _, _, submitter, outcome, terms = result
                is_final = outcome in wire.FINAL_OUTCOMES
                outcomes["duplicate" if isinstance(outcome, dict) else outcome] += 1
                self.final_results[terms[:3]] += [result] * is_final
                for name in {submitter, *(terms[:2] if is_final and outcome != "withdrawn" else ())}:
                    self.feeds[name, height]["results"].append(result[1:])
                    self.feed_lines[name] += [(height, outcome, terms.trade_id)] * is_final
                    self.table_rows[name] += [(height, result[1], outcome, terms.trade_id)] * is_final
            self.replaced_keys += [(height, parent_keys[name]) for name in ledger.rotated_names]
            for nonce, action in ledger.applied_transactions:
                if action["type"] == "record_payment":
                    # Each feed starts after the admission, so no feed has such a payment.
                    self.expect_true(action["participant"] in parent_keys, "payment_precedes_feed", height, action)
                self.feeds[action.get("participant", ""), height]["nonces"] += (nonce,)
                self.feed_lines[action.get("participant", "")].append((height, "applied", action["type"]))
            for name, cash_change, event_type in ledger.clearing_entries:
                self.feeds[name, height]["entries"].append((cash_change, event_type))
                self.feed_lines[name].append((height, "applied", event_type))
            for batch in block["batches"]:
                self.feeds[batch["signer"], height]["batch_ids"] += (batch["id"],) * bool(batch["trades"])
                for terms, outcome in zip(batch["trades"], batch["outcomes"], strict=False):
                    if terms.buyer not in BENCH_PARTIES:
                        self.confirmations[terms[:3]].append((height, batch["signer"], batch["intent"], terms, outcome))
            for identity in ledger.changed_identities:
                self.item_versions[identity].append((height, ledger.get_open_item(identity)))
            expected = (
                ledger.first_leaf_index + len(ledger.results),
                sum(result[3] in wire.FINAL_OUTCOMES for result in ledger.results),
            )
            self.expect_equal((block["leaf_count"], block["trade_count"]), expected, "header_counts", height)
            for event in reads[height]:
                is_known = (
                    event["code"] != "ok"
                    or event["kind"] not in ("account", "book")
                    or event["participant"] in ledger.entries
                )
                self.expect_true(is_known, "participant_exists", event)
                if is_known:
                    getattr(self, f"compare_{event['kind']}")(event)
        self.figures["transactions"] = Counter(result[2] for result in ledger.transaction_results.values())
        self.figures |= {
            "blocks": len(self.blocks),
            "tombstone_overflows": ledger.overflow_count,
            "reused_identities": sum(len(results) > 1 for results in self.final_results.values()),
        }

    def check_block_validity(self, block: Json) -> None:
        ledger, height, chain_id = self.ledger, block["height"], bytes.fromhex(self.setup["chain_id"])
        member_signers = [
            batch["signer"]
            for batch in block["batches"]
            if batch["transaction"] and "agent" in batch["transaction"]["type"]
        ]
        self.expect_true(len(member_signers) == len(set(member_signers)), "transactions_per_participant", height)
        for batch in block["batches"]:
            self.expect_true(
                batch["id"] not in self.batches and 0 <= batch["expiry_slot"] - block["slot"] <= 120,
                "batch_once_before_expiry",
                height,
                batch["id"],
            )
            self.batches[batch["id"]] = (height, batch)
            if batch["trades"]:
                try:
                    key = Ed25519PublicKey.from_public_bytes(
                        bytes.fromhex(ledger.entries[batch["signer"]]["public_key"])
                    )
                    is_signed = not key.verify(
                        batch["signature"], wire.compute_hash("hinterland/batch", chain_id + bytes.fromhex(batch["id"]))
                    )
                except InvalidSignature:
                    is_signed = False
                self.expect_true(is_signed, "batch_has_current_key", height, batch["id"])
            elif proposal := self.proposals.get(batch["transaction"]["nonce"]):
                name = "agent" in proposal["action"] and proposal["action"]["participant"]
                keys, threshold = (
                    ({name: ledger.entries[name]["public_key"]}, 1) if name else (ledger.operators, ledger.threshold)
                )
                is_timely = ledger.get_timestamp(block["slot"]) < wire.parse_time_ms(proposal["expires_at"])
                is_authorised = len(keys.items() & proposal["public_keys"].items()) >= threshold
                self.expect_true(
                    is_timely and is_authorised and proposal["nonce"] not in ledger.transaction_results,
                    "transaction_valid_once",
                    height,
                    proposal,
                )

    def compare_account(self, event: Json) -> None:
        ledger, name = self.ledger, event["participant"]
        if "account" in event:
            self.expect_equal(
                tuple(map(wire.parse_units, event["account"])),
                (ledger.balances[name], ledger.credit_limits[name]),
                "balance",
                event,
            )
        if "pending_count" in event:
            self.expect_equal(event["pending_count"], ledger.pending_counts[name], "pending_count", event)
        if "positions" in event:
            oldest = ledger.timestamp // QUARTER_HOUR_MS - HORIZON_QUARTER_HOURS + 1
            expected = sorted(
                (*key, value) for key, value in ledger.positions[name].items() if value and key[1] >= oldest
            )
            self.expect_equal(list(event["positions"]), compute_digest(expected), "positions", event)

    def compare_gateway_account(self, event: Json) -> None:
        self.compare_account(event)

    def compare_gateway_tables(self, event: Json) -> None:
        ledger, name = self.ledger, event["participant"]
        expected = (
            compute_digest(self.table_rows[name]),
            ledger.balances[name],
            len(ledger.settled_trades[name]) - len(ledger.cancelled_trades[name]),
        )
        self.expect_equal(
            (list(event["results"]), event["balance"], event["trade_count"]), expected, "gateway_tables", event
        )

    def compare_lookup(self, event: Json) -> None:
        pending, final = self.ledger.pending.get(event["identity"]), self.ledger.finals.get(event["identity"])
        status = final and ("cancelled" if final[:2] in self.ledger.cancellation_heights else final[3])
        allowed = [("pending", *pending) if pending else final and (status, final[2], final[4])]
        if (
            final
            and not pending
            and not self.ledger.is_retained(self.ledger.retained_deliveries[event["identity"]])
            and not event["node"].startswith("archive")
        ):
            allowed.append(None)
        self.expect_true(event.get("status") in allowed, "lookup", allowed, event)

    def compare_book(self, event: Json) -> None:
        ledger, name = self.ledger, event["participant"]
        obligations = sorted(
            (cycle, item["direction"], item["amount"], item["paid"]) for cycle, item in ledger.obligations[name].items()
        )
        self.expect_equal(
            event["amounts"],
            (ledger.compute_headroom(name), ledger.collaterals[name], ledger.compute_short_exposure(name)),
            "headroom",
            event,
        )
        self.expect_equal(list(event["obligations"]), compute_digest(obligations), "obligations", event)
        self.expect_equal(
            list(event["cancellation_heights"]),
            [row[0] for row in ledger.cancelled_trades[name]],
            "cancellations",
            event,
        )

    def list_day_trades(self, name: str) -> dict[str, list[tuple[str, int]]]:
        days = defaultdict(list)
        for height, _, terms in self.ledger.settled_trades[name]:
            days[wire.format_time(terms.quarter_hour * QUARTER_HOUR_MS)[:10]].append((terms.trade_id, height))
        return days

    def compare_heads(self, event: Json) -> None:
        expected = tuple(
            (day, len(rows), rows[0][1], rows[-1][1])
            for day, rows in sorted(self.list_day_trades(event["participant"]).items())
        )
        self.expect_equal(event["heads"], expected, "day_heads", event["node"], event["height"])

    def compare_settled_trades(self, event: Json) -> None:
        self.expect_equal(
            list(event["rows"]),
            compute_digest(self.list_day_trades(event["participant"])[event["day"]]),
            "settled_trades",
            event,
        )

    def compare_record_lookup(self, event: Json) -> None:
        finals = ((index, self.ledger.finals.get(identity)) for index, identity in enumerate(event["identities"]))
        expected = {(index, final[4].quarter_hour, *final[:2]) for index, final in finals if final}
        retained = {
            (row[0], self.ledger.retained_deliveries[event["identities"][row[0]]], *row[2:]): row for row in expected
        }
        actual = {retained.get(row, row) for row in event["rows"]}
        self.expect_true(actual == set(event["rows"]), "booked_delivery", event["node"], event["height"])
        differences = [(event["identities"][row[0]], row, row in expected) for row in sorted(expected ^ actual)]
        self.expect_true(
            not differences, "permanent_record", event["node"], event["height"], event["time"], differences
        )

    def compare_open_items(self, event: Json) -> None:
        expected = [
            self.ledger.get_open_item(identity)
            for identity in self.ledger.pending
            if event["participant"] in identity[:2]
        ]
        expected = expected[: event["items"][0]] if event["has_next_page"] else expected
        self.expect_equal(list(event["items"]), compute_digest(expected), "open_items", event)

    def compare_directory(self, event: Json) -> None:
        self.expect_equal(
            event["entries"],
            convert_to_tuples(list(self.ledger.entries.values())),
            "directory",
            event["node"],
            event["height"],
        )

    def compare_clearing(self, event: Json) -> None:
        self.expect_equal(
            wire.parse_units(event["cash_balance"]), -sum(self.ledger.balances.values()), "cash_sums_to_zero", event
        )

    def compare_token_read(self, event: Json) -> None:
        is_current = self.ledger.entries[event["subject"]]["public_key"] == event["public_key"]
        is_allowed = is_current and event["participant"] == event["subject"]
        self.expect_true(is_allowed if event["code"] == "ok" else not is_current, "token", event)
        if event["code"] == "ok" and "signed_height" in event:
            keys = [key for height, key in self.replaced_keys if event["signed_height"] + 4 < height]
            self.expect_true(event["public_key"] not in keys, "token_void_after_rotation_back", event)

    def compare_statement(self, event: Json) -> None:
        midnight = datetime.fromisoformat(event["delivery_day"]).replace(tzinfo=ZoneInfo(event["time_zone"]))
        first, end = (int(moment.timestamp()) // 900 for moment in (midnight, midnight + timedelta(days=1)))
        rows, positions = [], Counter[tuple[str, int]]()
        for height, sign, terms in (
            self.ledger.settled_trades[event["participant"]] + self.ledger.cancelled_trades[event["participant"]]
        ):
            periods = range(max(first, terms.quarter_hour), min(end, terms.quarter_hour + terms.duration_min // 15))
            rows += [
                (terms.trade_id, height, -sign * terms.quantity * terms.price * (terms.quarter_hour >= first))
            ] * bool(periods)
            for period in periods:
                positions[terms.zone, period] += sign * terms.quantity * 1500 // terms.duration_min
        expected = (
            compute_digest(rows),
            compute_digest(sorted((*key, value) for key, value in positions.items() if value)),
            sum(row[2] for row in rows),
        )
        self.expect_equal(
            (list(event["trades"]), list(event["positions"]), wire.parse_units(event["net_cash"])),
            expected,
            "statement",
            event,
        )

    def compare_transaction(self, event: Json) -> None:
        proposal = self.proposals_by_id[event["transaction_id"]]
        is_dropped = (
            "agent" in proposal["action"]
            and self.ledger.timestamp > wire.parse_time_ms(proposal["expires_at"]) + HOUR_MS
        )
        if event["result"] or not is_dropped:
            self.expect_equal(
                event["result"],
                self.ledger.transaction_results.get(proposal["nonce"]),
                "transaction_result",
                event,
                proposal["action"],
            )

    def check_block_id(self, height: int, block_id: Any, *details: Any) -> None:
        if block_id and height in self.blocks:
            self.expect_equal(block_id, self.blocks[height]["id"], "one_block_per_height", height, *details)

    def check_chain(self) -> None:
        epoch_keys = self.epoch_keys = {
            0: {
                f"validator-{index}": node["keys"]["voting_key"]
                for index, node in enumerate(self.setup["genesis"]["validators"])
            }
        }
        for change in self.events["epochs"][0]["changes"]:
            keys = {
                name: key for name, key in epoch_keys[change["epoch"]].items() if name not in change.get("removals", ())
            }
            updates = {
                item["node"]: item["keys"]["voting_key"]
                for item in change.get("updates", ())
                if item["node"].startswith("validator")
            }
            epoch_keys[change.get("next_epoch", change["epoch"] + 1)] = keys | updates
        for event in self.events["proof"]:
            header = event["proof"]["headers"][-1]
            error = wire.find_proof_error(
                bytes.fromhex(self.setup["chain_id"]), epoch_keys[header["epoch"]], event["proof"]
            )
            self.expect_true(not error, "quorum_certificate", event["block_height"], error)
            self.check_block_id(event["block_height"], wire.compute_block_id(header))
        for parent, block in pairwise(self.blocks.values()):
            self.expect_true(
                block["parent_id"] == parent["id"] and block["slot"] > parent["slot"], "parent_link", block["height"]
            )
        for event in self.events["chain"]:
            for height, block_id in enumerate(event["block_ids"], 1):
                self.check_block_id(height, block_id, event["node"])
            self.expect_true(
                all(event["block_ids"])
                or (len(self.setup["genesis"]["archives"]) > 1 and "archive" not in event["node"]),
                "unpruned_history",
                event["node"],
            )
        for event in self.events["block"]:
            self.check_block_id(event["block_height"], event["block_id"], event)
        for earlier, event in pairwise(self.events["trust_file"]):
            self.check_block_id(event["height"], event["block_id"], event)
            self.expect_true(event["height"] >= earlier["height"], "trust_file_height_rises", earlier, event)
            is_current = event["height"] >= self.get_final_height(event["time"] - 10)
            self.expect_true(is_current or self.is_in_outage(event, 15), "trust_file_is_current", event)
        for event in self.events["offline_check"]:
            self.expect_true(event["exit_status"] == 0, "offline_verification", event)
        self.figures |= {
            "epochs": len(epoch_keys),
            "faults": Counter(event["action"] for event in self.events["fault"]),
        }

    def check_receipts(self) -> None:
        for event in (event for events in list(self.events.values()) for event in events):
            for receipt in filter(None, event.get("receipts", ())):
                block = self.blocks.get(receipt["result"][0], {})
                is_complete = (
                    receipt["is_proven"]
                    and receipt["block_id"] == block.get("id")
                    and receipt["epoch_proof_count"] >= list(self.epoch_keys).index(block["epoch"])
                )
                self.expect_true(
                    is_complete and receipt["result"] in self.final_results[receipt["result"][4][:3]],
                    "receipt_kept",
                    receipt,
                    event,
                )
        results_by_id = {
            result[4].trade_id: (result[0], result[3], self.blocks[result[0]]["id"])
            for results in self.final_results.values()
            for result in results
        }
        # `bench` stops waiting during a long outage at the end of a run.
        has_timed_out = any(
            outage["time"] > self.setup["arguments"]["duration_s"] + 20 for outage in self.list_intervals("outage")
        )
        for row in self.bench_rows:
            if row["result"] in wire.FINAL_OUTCOMES or (row["result"] is None and not has_timed_out):
                self.expect_equal(
                    (row["height"], row["result"], row["block_id"]),
                    results_by_id.get(row["trade_id"]),
                    "bench_result_kept",
                    row,
                )
        for results in self.final_results.values():
            results = [
                result
                for result in results
                if result[2] in self.ledger.entries and (result[0], result[2]) not in self.booking_signers
            ]
            self.expect_true(len({result[4] for result in results}) == len(results), "one_final_result", results)

    def check_writes(self) -> None:
        for event in self.events["write"]:
            height, batch = self.batches.get(event["batch_id"], (None, {}))
            if event["outcomes"]:
                self.expect_equal(
                    (event["height"], list(event["outcomes"])), (height, batch.get("outcomes")), "batch_outcomes", event
                )
                has_receipts = [
                    isinstance(outcome, dict) or outcome in wire.FINAL_OUTCOMES for outcome in event["outcomes"]
                ]
                is_pruning = len(self.setup["genesis"]["archives"]) > 1
                self.expect_true(
                    list(map(bool, event["receipts"])) == has_receipts or is_pruning or self.setup["history_settings"],
                    "receipt_present",
                    event,
                )
                for outcome, actual in zip(event["outcomes"], event["cancellation_heights"], strict=False):
                    expected = isinstance(outcome, dict) and self.ledger.cancellation_heights.get(
                        tuple(outcome["duplicate"].values())
                    )
                    self.expect_true(
                        actual == (expected or None) or (not actual and expected >= event["height"]),
                        "duplicate_is_cancelled",
                        expected,
                        event,
                    )
        self.figures["write_codes"] = Counter(event["code"] for event in self.events["write"])

    def check_heights(self) -> None:
        """No answer is below a height that the same node or client returned before the request started."""
        reports: dict[Any, list[tuple[float, int]]] = defaultdict(lambda: [(-math.inf, 0)])
        for event in sorted(
            (event for kind in READ_KINDS for event in self.events[kind]), key=lambda event: event["time"]
        ):
            if event["kind"] == "status":
                is_serving = event["state"] in ("active", "stalled")
                self.expect_true(event["code"] == "ok" and is_serving == (event["height"] is not None), "status", event)
            if event["kind"] == "block" and event["is_latest"]:
                self.expect_true(event["code"] in ("ok", "unreachable", "syncing"), "reported_block_is_served", event)
            if event["height"] is not None:
                earlier = reports[event.get("node") or (event["source"], event["participant"])]
                floor = earlier[bisect.bisect(earlier, (event["start"], 0)) - 1][1]
                if event.get("source") != "command":
                    self.expect_true(event["height"] >= floor, "monotonic_height", floor, event)
                self.expect_true(event["height"] >= event.get("min_height", 0), "min_height", event)
                earlier.append((event["time"], max(earlier[-1][1], event["height"])))

    def check_feeds(self) -> None:
        for page in self.events["page"]:
            self.expect_true(page["code"] != "cursor_mismatch", "cursor_accepted", page)
            first_height = (
                max(
                    int(page["cursor"].split(":")[0].split("@")[0]),
                    self.ledger.entries.get(page["participant"], {}).get("admission_height", 0),
                )
                + 1
            )
            heights = [block["height"] for block in page["blocks"]]
            has_cursor = (
                not heights or page["next_cursor"].split("@")[0] == f"{heights[-1]}:{page['blocks'][-1]['block_id']}"
            )
            self.expect_true(
                has_cursor and heights == list(range(first_height, first_height + min(len(heights), 1000))),
                "cursor_continues",
                page,
            )
            for block in (block for block in page["blocks"] if block["height"] in self.blocks):
                height = block["height"]
                expected = self.feeds[page["participant"], height]
                self.check_block_id(height, block["block_id"], page["node"])
                for field in expected:
                    self.expect_equal(
                        block[field], tuple(expected[field]), f"feed_{field}", page["node"], page["participant"], height
                    )
                for terms in block["awaiting"]:
                    item = self.list_item_versions(terms[:3], height, height)[0]
                    is_rotated = any(
                        (height, "applied", "rotate_key") in self.feed_lines[party] for party in terms[:2] * (not item)
                    )
                    check_name = "awaiting_cancelled_by_rotation" if is_rotated else "awaiting_is_pending"
                    self.expect_true(
                        item and item[1] == terms and item[0] != page["participant"],
                        check_name,
                        page["node"],
                        height,
                        terms[2],
                    )
        for frame in (frame for frame in self.events["frame"] if frame["block_height"] in self.blocks):
            self.expect_true(self.blocks[frame["block_height"]]["id"] in frame["candidate_ids"], "stream_order", frame)
        line_counts = Counter[tuple[str, str]]()
        for event in self.events["feed_line"]:
            index = line_counts[event["source"], event["participant"]]
            self.expect_equal(
                [event["line"]], self.feed_lines[event["participant"]][index : index + 1], "feed_lines", event
            )
            line_counts[event["source"], event["participant"]] += 1

    def list_item_versions(self, identity: Identity, first_height: int, last_height: float) -> list[Any]:
        versions = self.item_versions.get(identity, [(0, None)])
        return [
            item
            for (height, item), (end, _) in pairwise([*versions, (math.inf, None)])
            if height <= last_height and end > first_height
        ]

    def check_resolutions(self) -> None:
        calls = defaultdict(list)
        for event in self.events["submission"]:
            calls[event["participant"], event["terms"][:3]].append(event)
        for event in self.events["resolution"]:
            terms, outcome, floor = event["terms"], event["outcome"], self.get_final_height(event["start"])
            check_name = event["source"] + "_resolution"
            confirmations, finals = self.confirmations[terms[:3]], self.final_results[terms[:3]]
            own_outcomes = [
                row[4]
                for row in confirmations
                if row[0] > floor and row[1:4] == (event["participant"], event["operation"], terms)
            ]
            is_withdraw_command = (event["source"], event["operation"]) == ("command", "withdraw")
            has_later_call = any(
                other["start"] > event["start"] and other["operation"] != "confirm"
                for other in calls[event["participant"], terms[:3]]
            )
            if outcome in (*wire.FINAL_OUTCOMES, "cancelled"):
                result = event["receipts"][0]["result"]
                cancellation_height = self.ledger.cancellation_heights.get(result[:2], math.inf)
                is_correct = result[3] == outcome.replace("cancelled", "settled") and (
                    result[4] == terms or (event["operation"] == "withdraw" and event["source"] != "python")
                )
                self.expect_true(
                    cancellation_height < math.inf if outcome == "cancelled" else cancellation_height > floor,
                    "resolution_is_cancelled",
                    floor,
                    cancellation_height,
                    event,
                )
            elif outcome == "superseded":
                is_correct = has_later_call or (event["operation"] == "replace" and "mismatch" in own_outcomes)
            elif outcome == "unknown":
                # `withdraw` also prints it if a confirmation executes between its two reads.
                is_concurrent = is_withdraw_command and any(row[0] > floor for row in confirmations)
                is_correct = is_concurrent or event["time"] - event["start"] > (
                    3 if event["source"] == "command" else 59
                )
            elif is_withdraw_command:
                items = self.list_item_versions(terms[:3], floor, self.get_final_height(event["time"] + 1))
                is_correct = outcome != "not_pending" or any(
                    not item or item[0] != event["participant"] for item in items
                )
            else:
                is_correct = outcome in own_outcomes or (
                    outcome == "conflict" and any(result[4] != terms and result[0] > floor for result in finals)
                )
                is_correct |= outcome == "conflict" and any(result[4].quarter_hour < terms[4] for result in finals)
                is_correct |= event["operation"] == "withdraw" and any(
                    row[0] > floor and (row[1], row[2], row[4]) == (event["participant"], "withdraw", outcome)
                    for row in confirmations
                )
                if outcome == "pending" and not is_correct:
                    is_correct = any(
                        item and item[:2] == (event["participant"], terms)
                        for item in self.list_item_versions(terms[:3], floor, math.inf)
                    )
            if (
                outcome in ("suspended", "outside_limits", "outside_window", "mismatch", "quota_exceeded")
                and event["operation"] != "withdraw"
            ):
                items = self.list_item_versions(terms[:3], floor, self.get_final_height(event["time"] + 1) + 2)
                self.expect_true(
                    not all(item and item[:2] == (event["participant"], terms) for item in items),
                    "refused_terms_are_not_pending",
                    event,
                    confirmations,
                )
            if event["source"] in ("command", "python") and event["operation"] != "withdraw":
                is_reuse = any(result[0] <= floor and result[4].quarter_hour < terms[4] for result in finals[-1:])
                self.expect_true(
                    not is_reuse or outcome not in ("pending", "settled"), "ids:reuse_is_refused", event, finals
                )
            self.expect_true(is_correct, check_name, event, confirmations)
            if (
                any(result[4] == terms and result[0] <= floor and result[3] != "withdrawn" for result in finals)
                and not is_withdraw_command
            ):
                self.expect_true(
                    outcome in (*wire.FINAL_OUTCOMES, "cancelled", "unknown")
                    or (outcome == "superseded" and has_later_call),
                    "resubmission_gets_original" + "_after_booking" * (terms[:3] in self.ledger.booked_identities),
                    event["source"],
                    outcome,
                    terms,
                    finals,
                )
        for identity, confirmations in self.confirmations.items():
            refusal_count = sum(row[4] in ("suspended", "outside_limits") for row in confirmations)
            self.expect_true(refusal_count < 40, "bounded_repetition", identity, refusal_count, confirmations[-1:])
        resolved_ids = {
            event["id"] for event in self.events["resolution"] + self.events["client_error"] if "id" in event
        }
        for event in self.events["submission"]:
            name, identity, last_height = (
                event["participant"],
                event["terms"][:3],
                self.get_final_height(self.events["driver_exit"][0]["start"]),
            )
            is_pending = any(
                item and item[0] == name for item in self.list_item_versions(identity, last_height, math.inf)
            )
            is_pending &= (event["id"], "pending") in self.events["driver_exit"][0]["outcomes"]
            self.expect_true(
                event["id"] in resolved_ids or is_pending,
                "submission_resolves",
                event,
                self.confirmations[identity],
                self.final_results[identity],
            )
        sequences = defaultdict(list)
        for event in self.events["submission"]:
            sequences[event["participant"], event["terms"][:3]].append((event["operation"], event["terms"]))
        for (name, identity), sequence in sequences.items():
            # The confirmations that changed the state must be a subsequence of the calls.
            remaining = iter(sequence)
            effective = [
                row[2:4]
                for row in self.confirmations[identity]
                if row[0] > self.start_height and row[1] == name and row[4] in ("pending", *wire.FINAL_OUTCOMES)
            ]
            effective = [operation for operation, _ in groupby(effective)]
            self.expect_true(
                all(
                    any(call == operation or call[0] == operation[0] == "withdraw" for call in remaining)
                    for operation in effective
                ),
                "order_of_corrections",
                name,
                sequence,
                self.confirmations[identity],
            )

    def list_statuses(self, result: Any, floor: int) -> list[str]:
        height = self.ledger.cancellation_heights.get(result[:2], math.inf)
        return [result[3]] * (height > floor) + ["cancelled"] * (height < math.inf)

    def check_client_reads(self) -> None:
        for event in self.events["account"] + self.events["statement"]:
            if event.get("source") == "command":
                check_name = "fresh_first_read" + "_without_quorum" * self.is_in_outage(event, 3)
                self.expect_true(
                    event["height"] >= self.get_final_height(event["start"]),
                    check_name,
                    self.get_final_height(event["start"]),
                    event,
                )
        verified_heights: dict[tuple[str, str], list[tuple[float, int]]] = defaultdict(lambda: [(-math.inf, 0)])
        for event in (event for event in self.events["resolution"] if event["receipts"] and event["receipts"][0]):
            earlier = verified_heights[event["source"], event["participant"]]
            earlier.append((event["time"], max(earlier[-1][1], event["receipts"][0]["result"][0])))
        for event in self.events["earlier_results"]:
            for terms, location in event["rows"]:
                finals, floor = self.final_results[terms[:3]], event["verified_height"]
                current: list[Any] = [result for result in finals if result[0] <= floor][-1:] or [None]
                current += [result for result in finals if result[0] > floor]
                allowed = [bool(result) and result[4].quarter_hour < terms[4] and result[:2] for result in current]
                allowed += [False] * any(
                    item and item[0] == event["participant"]
                    for item in self.list_item_versions(terms[:3], floor, math.inf)
                )
                is_booked = terms[:3] in self.ledger.booked_identities
                self.expect_true(
                    location in allowed,
                    "booked_delivery" if is_booked else "find_earlier_results",
                    terms,
                    location,
                    finals,
                )
        for event in self.events["client_lookup"] + self.events["client_items"]:
            earlier, last_height = (
                verified_heights[event["source"], event["participant"]],
                self.get_final_height(event["time"] + 1) + 2,
            )
            last_height = len(self.blocks) if event["time"] > self.progress[-1][0] else last_height
            floor = max(event.get("verified_height", 0), earlier[bisect.bisect(earlier, (event["start"], 0)) - 1][1])
            floor = self.get_final_height(event["start"]) if event["source"] == "command" else floor
            if event["kind"] == "client_lookup":
                identity = event["terms"][:3]
                items, finals = self.list_item_versions(identity, floor, last_height), self.final_results[identity]
                retained_from = (
                    self.ledger.get_timestamp(self.blocks[min(last_height, len(self.blocks))]["slot"]) - HOUR_MS
                )
                is_known = any(
                    result[0] <= floor
                    and (self.setup["genesis"]["archives"] or result[4].quarter_hour * QUARTER_HOUR_MS > retained_from)
                    for result in finals
                )
                current = [result for result in finals if result[0] <= floor][-1:] + [
                    result for result in finals if result[0] > floor
                ]
                statuses = ["pending"] * any(items) + (
                    [status for result in current for status in self.list_statuses(result, floor)]
                    + ["unknown"] * (not is_known)
                ) * (None in items)
                self.expect_true(event["status"] in statuses, "client_lookup", statuses, floor, event, finals)
                continue
            listed = {item[1][:3]: item for item in event["items"]}
            identities = listed.keys() | {
                identity for identity in self.item_versions if event["participant"] in identity[:2]
            }
            wrong = [
                identity
                for identity in identities
                if listed.get(identity) not in self.list_item_versions(identity, floor, last_height)
            ]
            self.expect_true(not wrong, "client_open_items", event["source"], event["start"], floor, wrong)
        # The lines of `open-items --follow` for one identity must follow the order of the ledger's versions.
        printed_heights = Counter[Identity]()
        for event in self.events["item_change"]:
            identity, item = event["item"][1][:3], None if event["status"] == "closed" else event["item"]
            heights = range(printed_heights[identity], self.get_final_height(event["time"] + 1) + 3)
            height = next(
                (height for height, version in self.item_versions[identity] if height in heights and version == item),
                None,
            )
            self.expect_true(height is not None, "followed_open_items", event, self.item_versions[identity])
            printed_heights[identity] = height or printed_heights[identity]

    def check_gateways(self) -> None:
        for event in self.events["gateway_repetition"]:
            self.expect_equal(event["actual_id"], event["expected_id"], "gateway_repetition", event)
        versions: dict[tuple[str, int], list[Json]] = defaultdict(list)
        for event in self.events["gateway_submission"]:
            versions[event["participant"], event["id"]].append(event)
        calls: dict[tuple[str, Identity], list[Json]] = defaultdict(list)
        for call in (call for call in self.events["gateway_call"] if call["code"] == "ok"):
            submissions = versions[call["participant"], call["submission_id"]]
            last = submissions[-1]
            self.expect_true(
                last["is_last"] and last["terms"][:3] == call["terms"][:3], "gateway_keeps_submission", call, last
            )
            statuses = [item["status"].replace("cancelled", "settled") for item in submissions]
            results = [item for item, status in zip(submissions, statuses, strict=False) if status not in OPEN_STATUSES]
            later_statuses = {
                status
                for item, status in zip(submissions, statuses, strict=False)
                if results and item["start"] >= results[0]["time"]
            }
            self.expect_true(
                len(later_statuses | set(statuses) - set(OPEN_STATUSES)) <= 1, "gateway_one_result", submissions
            )
            calls[call["participant"], call["terms"][:3]].append(call | {"status": last["status"], "last": last})
        # The gateway may have accepted a call whose client was killed before the answer.
        answered_ids = {call["call_id"] for call in self.events["gateway_call"]}
        for attempt in self.events["gateway_attempt"]:
            if attempt["call_id"] not in answered_ids:
                calls.pop((attempt["participant"], attempt["terms"][:3]), None)
        for (name, identity), sequence in calls.items():
            confirmations = [row for row in self.confirmations[identity] if row[1] == name]
            details = (
                name,
                [(call["start"], call["operation"], call["terms"][3:], call["status"]) for call in sequence],
                [(row[0], row[1], row[2], row[3][3:], row[4]) for row in self.confirmations[identity]],
                identity,
            )
            effective = [row[2:4] for row in confirmations if row[4] in ("pending", *wire.FINAL_OUTCOMES)]
            remaining = iter(sequence)
            is_ordered = all(
                any(call["terms"] == terms and call["operation"] != "withdraw" for call in remaining)
                for terms, _ in groupby(terms for intent, terms in effective if intent != "withdraw")
            )
            self.expect_true(is_ordered, "gateway_order_of_calls", *details)
            for index, call in enumerate(sequence):
                later_operations = {later["operation"] for later in sequence[index + 1 :]}
                is_explained = any(
                    row[4] == call["status"] and row[0] > self.get_final_height(call["start"]) for row in confirmations
                )
                if call["status"] in ("superseded", "retracted"):
                    is_explained = bool(later_operations - {"confirm"})
                elif call["status"] == "conflict":
                    is_explained |= any(
                        result[4] != call["terms"] or result[3] == "withdrawn"
                        for result in self.final_results[identity]
                    )
                elif call["status"] == "not_pending":
                    is_explained = call["operation"] == "withdraw"
                is_current = all(restore["time"] < call["start"] for restore in self.events["network_restore"])
                if is_current and call["status"] not in (*OPEN_STATUSES, *wire.FINAL_OUTCOMES, "cancelled"):
                    self.expect_true(is_explained, "gateway_refusal_has_cause", index, *details)
                # A refusal does not end another submission of the same terms.
                has_twin = any(
                    other["last"]["terms"] == call["terms"] and other["status"] in ("pending", "settled", "cancelled")
                    for other in sequence[:index]
                )
                is_decisive = call is sequence[-1] and (call["operation"] == "withdraw" or not has_twin)
                self.check_gateway_result(call, is_decisive, *details)

    def check_gateway_result(self, call: Json, is_last_call: bool, *details: Any) -> None:
        name, status, submission = call["participant"], call["status"], call["last"]
        terms, finals = Terms(*submission["terms"]), self.final_results[submission["terms"][:3]]
        height = self.get_final_height(submission["start"])
        own_terms = [
            item and item[0] == name and item[1] for item in self.list_item_versions(terms[:3], height - 6, math.inf)
        ]
        self.expect_true(
            status != "accepted" and (status != "pending" or terms in own_terms),
            "gateway_submission_resolves",
            call["call_id"],
            *details,
        )
        if status in (*wire.FINAL_OUTCOMES, "cancelled"):
            expected = (submission["height"], status.replace("cancelled", "settled"), terms)
            self.expect_true(
                any((result[0], *result[3:]) == expected for result in finals), "gateway_result", submission, finals
            )
        elif status not in OPEN_STATUSES and is_last_call:
            floor = self.get_final_height(call["time"]) + 2
            has_settled = any(result[3:] == ("settled", terms) and result[0] > floor for result in finals)
            is_effective = all(item == terms for item in own_terms) or has_settled
            self.expect_true(
                call["operation"] == "withdraw" or not is_effective,
                "gateway_refusal_has_no_effect",
                call["call_id"],
                *details,
            )
        if is_last_call and call["operation"] == "replace" and status in ("mismatch", "pending"):
            is_open = self.ledger.first_open <= terms.quarter_hour
            is_overtaken = is_open and all(
                item and item != terms and item.quarter_hour >= self.ledger.first_open for item in own_terms
            )
            is_refused = all(
                item and item[0] == name
                for item in self.list_item_versions(terms[:3], self.get_final_height(call["start"]), math.inf)
            )
            self.expect_true(
                not (is_overtaken and is_refused), "gateway_replacement_takes_effect", call["call_id"], *details
            )
        if is_last_call and call["operation"] == "withdraw":
            self.expect_true(
                not all(own_terms) or status == "outside_window",
                "gateway_withdrawal_takes_effect",
                call["call_id"],
                *details,
            )

    def check_liveness(self) -> None:
        gaps = []
        for (start, height), (end, _) in pairwise([*self.progress[1:], (self.events["status"][-1]["time"], None)]):
            for outage in self.list_intervals("outage"):
                if outage["start"] < end and outage["time"] > start:
                    gaps.append((outage["start"] - start, start, height))
                    start = outage["time"]
            gaps.append((end - start, start, height))
        for gap, start, height in gaps:
            self.expect_true(gap <= MAX_GAP_S, "finality_gap", f"{gap:.2f} s from t={start} after height {height}")
        for stall in self.list_intervals("stall"):
            heights = [height for time, height in self.progress if stall["start"] + 2 < time < stall["time"]]
            self.expect_true(len(heights) < 2, "no_progress_without_quorum", stall, heights)
            for event in self.events["write"]:
                if (
                    stall["start"] + 6.5 < event["start"]
                    and event["time"] < stall["time"]
                    and not heights
                    and event["node"] not in self.setup["faults"]
                ):
                    self.expect_true(event["code"] != "ok", "stall_refuses_writes", stall, event)
            codes = [
                event["code"]
                for event in self.events["account"]
                if stall["start"] + 2 < event["start"] and event["time"] < stall["time"]
            ]
            self.expect_true(len(codes) < 10 or "ok" in codes, "stall_answers_reads", stall, codes)
        for interval in self.list_intervals("filled_slots"):
            first, last = (self.blocks[self.get_final_height(interval[field])] for field in ("start", "time"))
            self.expect_equal(last["height"] - first["height"], last["slot"] - first["slot"], "slots_filled", interval)
        for interval in self.list_intervals("primary_slots"):
            for height in range(self.get_final_height(interval["start"]), self.get_final_height(interval["time"])):
                primary = self.blocks[height]["slot"] % len(self.setup["genesis"]["producers"])
                self.expect_equal(self.blocks[height]["producer"], primary, "primary_keeps_slot", height)
        self.figures["longest_bench_latency_ms"] = max(
            (row["receipt_unix_ms"] - row["scheduled_unix_ms"] for row in self.bench_rows if row["receipt_unix_ms"]),
            default=None,
        )
        self.figures["longest_gap_s"] = round(max(gaps)[0], 2)

    def check_errors(self) -> None:
        for event in (
            event
            for kind, events in list(self.events.items())
            for event in events
            if "http_status" in event and kind != "gateway_call"
        ):
            is_listed = event["code"] in HTTP_STATUSES.get(event["http_status"], "").split()
            self.expect_true(
                is_listed and (event["has_retry_after"] or event["http_status"] not in (429, 503)),
                "error_format",
                event,
            )
        # The lookup of an unknown trade needs every archive.
        lacks_archive = any("archive-0" in event["nodes"] for event in self.events["absence"])
        for event in self.events["client_error"]:
            is_expected = (
                self.is_in_outage(event)
                or event.get("has_disk_fault")
                or (lacks_archive and ("/v1/trades/" in event["error"]))
            )
            self.expect_true(is_expected and event.get("is_documented", True), "client_error", event)
        for kind, check_name in (
            ("unexpected_exit", "unexpected_exit"),
            ("node_not_recovered", "node_recovers"),
            ("recorder_error", "recorder_error"),
        ):
            for event in self.events[kind]:
                self.expect_true(False, check_name, event)
        self.figures["client_errors"] = Counter(
            f"{event['source']} {event['operation']}: {event['error'][-110:]}" for event in self.events["client_error"]
        ).most_common(6)
        self.figures["read_codes"] = Counter(
            event["code"] for kind in (*READ_KINDS, "statement", "transaction") for event in self.events[kind]
        )


def check_run(run_directory: Path, allowed_checks: list[str]) -> bool:
    checker = Checker(*load_run(run_directory)).run_checks()
    result = {"violations": checker.violations, "counts": checker.counts, "figures": checker.figures}
    (run_directory / "result.json").write_text(json.dumps(result, indent=1))
    print(
        f"{run_directory.name}: {sum(checker.counts.values())} checks",
        f"on {len(checker.blocks)} blocks",
        checker.setup["faults"],
    )
    for check_name, details in checker.violations.items():
        print(
            f"  {'ALLOWED' if check_name in allowed_checks else 'VIOLATION'} {check_name}: "
            f"{len(details)} of {checker.counts[check_name]}",
            *details[:2],
            sep="\n    ",
        )
    return checker.violations.keys() <= set(allowed_checks)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directories", nargs="+", type=Path)
    parser.add_argument("--allow", action="append", default=[], metavar="CHECK", help="a check that may fail")
    arguments = parser.parse_args()
    verdicts = [check_run(path, arguments.allow) for path in arguments.run_directories]
    sys.exit(not all(verdicts))
