"""Plants one violation at a time in a recorded run, and expects the named check to report it.

Usage: plant_violations.py RUN_DIRECTORY. Use a short `steady` run, because the checker runs once per violation.
"""

import pickle
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, cast

from checker import Checker, load_run
from wire import Json

ENCODED_RUN = pickle.dumps(load_run(Path(sys.argv[1])))


class Run:
    def __init__(self) -> None:
        run: tuple[list[Json], list[Json], list[Json]] = pickle.loads(ENCODED_RUN)
        self.events, self.blocks, self.bench_rows = run
        self.start = self.find_event("setup")["time"]

    def find_event(self, kind: str, required_field: str = "kind", **fields: Any) -> Json:
        return [
            event
            for event in self.events
            if event["kind"] == kind and event.get(required_field) and fields.items() <= event.items()
        ][-1]

    def find_batch(self) -> Json:
        return next(cast(Json, batch) for batch in self.blocks[20]["batches"] if batch["trades"])

    def find_feed_block(self, required_field: str) -> Json:
        return next(
            cast(Json, block)
            for event in self.events
            if event["kind"] == "page"
            for block in event["blocks"]
            if block[required_field]
        )

    def remove_events(self, predicate: Callable[[Json], bool]) -> None:
        self.events = [event for event in self.events if not predicate(event)]

    def update_events(self, kind: str, **fields: Any) -> None:
        for event in self.events:
            event.update(fields if event["kind"] == kind else {})

    def add_interval(self, label: str) -> "Run":
        self.events.append({"kind": "interval", "label": label, "start": self.start + 1, "time": self.start + 14})
        return self

    def count_violations(self) -> dict[str, int]:
        return {
            name: len(details)
            for name, details in Checker(self.events, self.blocks, self.bench_rows).run_checks().violations.items()
        }


MUTATIONS: dict[str, Callable[[Run], Any]] = {
    "gateway_keeps_submission": lambda run: run.remove_events(lambda event: event.get("is_last", False)),
    "gateway_repetition": lambda run: run.find_event("gateway_repetition").update(actual_id=0),
    "gateway_one_result": lambda run: run.events.append(
        run.find_event("gateway_submission", status="settled") | {"status": "mismatch"}
    ),
    "gateway_result": lambda run: run.find_event("gateway_submission", status="settled").update(height=1),
    "gateway_submission_resolves": lambda run: run.find_event("gateway_submission").update(status="accepted"),
    "gateway_order_of_calls": lambda run: run.update_events("gateway_call", operation="withdraw"),
    "gateway_tables": lambda run: run.find_event("gateway_tables", "balance").update(balance=1),
    "receipt_kept": lambda run: run.find_event("resolution", outcome="settled")["receipts"][0].update(block_id="00"),
    "quorum_certificate": lambda run: run.find_event("proof")["proof"]["certificate"]["votes"].update(signers="0f"),
    "one_block_per_height": lambda run: run.find_event("chain")["block_ids"].reverse(),
    "parent_link": lambda run: run.blocks[9].update(parent_id="00"),
    "header_counts": lambda run: run.blocks[20].update(trade_count=0),
    "monotonic_height": lambda run: run.find_event("status", "height").update(height=3),
    "followed_open_items": lambda run: run.events.append(
        run.find_event("item_change", status="closed") | {"status": "pending"}
    ),
    "reported_block_is_served": lambda run: run.find_event("block", "is_latest").update(code="unknown_block"),
    "finality_gap": lambda run: run.remove_events(
        lambda event: event["kind"] in ("status", "page") and 5 < event["time"] - run.start < 11
    ),
    "no_progress_without_quorum": lambda run: run.add_interval("stall"),
    "slots_filled": lambda run: [
        run.add_interval("filled_slots"),
        *(block.update(slot=block["slot"] + 1) for block in run.blocks[20:]),
    ],
    "primary_keeps_slot": lambda run: [run.add_interval("primary_slots"), run.blocks[20].update(producer=9)],
    "bench_result_kept": lambda run: run.bench_rows[0].update(trade_id="lost"),
    "submission_resolves": lambda run: run.remove_events(
        lambda event: "id" in event and event.get("outcome") == "settled"
    ),
    "stall_refuses_writes": lambda run: run.add_interval("stall").remove_events(
        lambda event: event["kind"] in ("status", "page") and 1 < event["time"] - run.start < 14
    ),
    "balance": lambda run: run.find_event("account", "account").update(account=["0.00001", "0.00000"]),
    "positions": lambda run: run.find_event("account", "positions").update(positions=[0, ""]),
    "pending_count": lambda run: run.find_event("account", "pending_count").update(pending_count=0),
    "batch_once_before_expiry": lambda run: run.blocks[21]["batches"].append(dict(run.find_batch())),
    "transaction_valid_once": lambda run: run.update_events("proposal", public_keys={}),
    "directory": lambda run: run.find_event("directory", "entries")["entries"][0].update(is_suspended=True),
    "cash_sums_to_zero": lambda run: run.find_event("clearing", "cash_balance").update(cash_balance="0.00001"),
    "batch_has_current_key": lambda run: run.find_batch().update(signature=bytes(64)),
    "min_height": lambda run: run.find_event("account", "height").update(min_height=10**6),
    "status": lambda run: run.find_event("status", "height").update(state="syncing"),
    "batch_outcomes": lambda run: run.find_event("write", outcomes=["mismatch"]).update(outcomes=["pending"]),
    "transaction_result": lambda run: run.find_event("transaction", "result").update(result=None),
    "lookup": lambda run: run.find_event("lookup", "status").pop("status"),
    "feed_results": lambda run: run.find_feed_block("results")["results"].pop(),
    "feed_nonces": lambda run: run.find_feed_block("nonces")["nonces"].pop(),
    "stream_order": lambda run: run.find_event("frame").update(block_height=1),
    "cursor_continues": lambda run: run.find_event("page", "blocks", participant="exchange").update(cursor="1"),
    "open_items": lambda run: run.find_event("open_items", "items").update(items=[0, ""]),
    "statement": lambda run: run.find_event("statement", "net_cash").update(net_cash="0.00001"),
    "error_format": lambda run: run.find_event("write", "http_status").update(http_status=500),
    "overlapping_resolution": lambda run: run.find_event("resolution", source="overlapping", outcome="settled").update(
        outcome="unauthorised"
    ),
    "order_of_corrections": lambda run: [
        event.update(time=-event["time"]) for event in run.events if event["kind"] == "submission"
    ],
    "client_lookup": lambda run: run.update_events("client_lookup", status="unknown"),
    "client_open_items": lambda run: run.find_event("client_items", "items").update(items=[]),
    "python_resolution": lambda run: run.find_event("resolution", source="python", outcome="pending").update(
        outcome="mismatch"
    ),
    "command_resolution": lambda run: run.find_event("resolution", source="command", outcome="pending").update(
        outcome="mismatch"
    ),
    "fresh_first_read": lambda run: run.find_event("account", source="command").update(height=5),
    "feed_lines": lambda run: run.events.append(run.find_event("feed_line")),
    "settled_trades": lambda run: run.find_event("settled_trades", "rows").update(rows=[1, ""]),
    "day_heads": lambda run: run.find_event("heads", "heads")["heads"].pop(),
    "permanent_record": lambda run: run.find_event("record_lookup", "rows")["rows"].pop(),
    "find_earlier_results": lambda run: [
        row.__setitem__(1, [1, 1]) for row in run.find_event("earlier_results", "rows")["rows"]
    ],
    "feed_entries": lambda run: run.find_feed_block("entries")["entries"].pop(),
    "headroom": lambda run: run.find_event("book", "amounts").update(amounts=[0, 0, 1]),
    "obligations": lambda run: run.find_event("book", "amounts").update(obligations=[1, ""]),
    "cancellations": lambda run: run.find_event("book", "cancellation_heights")["cancellation_heights"].pop(),
    "resolution_is_cancelled": lambda run: run.find_event("resolution", outcome="cancelled").update(outcome="settled"),
    "resubmission_gets_original": lambda run: run.find_event("resolution", outcome="cancelled").update(
        outcome="conflict"
    ),
    "token": lambda run: run.update_events("token_read", code="ok", height=20),
}


def count_planted_violations(check_name: str) -> int:
    run = Run()
    MUTATIONS[check_name](run)
    return run.count_violations().get(check_name, 0)


if __name__ == "__main__":
    baseline = Run().count_violations()
    with ProcessPoolExecutor(2) as executor:
        counts = dict(zip(MUTATIONS, executor.map(count_planted_violations, MUTATIONS), strict=False))
    missed = [name for name, count in counts.items() if count <= baseline.get(name, 0)]
    print(
        f"unaltered run: {baseline}; "
        f"{len(counts) - len(missed)} of {len(counts)} planted violations detected; missed: {missed}"
    )
    sys.exit(bool(missed))
