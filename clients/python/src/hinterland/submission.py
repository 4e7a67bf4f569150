"""Sending batches, and resolving their trades from the verified feed."""

import math
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from hinterland.chain import Chain
from hinterland.encoding import Json
from hinterland.errors import UnavailableError
from hinterland.formats import FINAL_OUTCOMES
from hinterland.open_items import OpenItem
from hinterland.reader import Reader
from hinterland.results import FinalResult, ProvenResults, ResultLeaf
from hinterland.router import Router
from hinterland.signing import Intent, PackedTrades, SignedBatch, Signer, generate_nonces, pack_trades
from hinterland.trade import Identity, Trade

_BATCH_LIFETIME_MS = 30_000
_MAX_LEAF_INDEXES = 10_000
_RESEND_AFTER_BLOCKS = 3
# How long sending may delay the next read of the feed.
_SEND_INTERVAL_S = 2
_OPEN_ITEMS_TIMEOUT_S = 5
# The limits under which the ledger postpones expiry.
_MAX_EXPIRIES_PER_BLOCK = 10_000
_MIN_OUTAGE_MS = 5_000
_EXPIRY_HOLD_MS = 10_000
_MIN_HOLD_BLOCK_COUNT = 2


@dataclass(frozen=True, slots=True)
class Resolution:
    trade: Trade
    outcome: str
    """A final outcome, `conflict`, a refusal, `pending` or `unknown`. Only the last two can change."""
    result: FinalResult | None = None
    """Present if the outcome is `settled`, `credit_rejected`, `expired` or `withdrawn`."""
    open_item: OpenItem | None = field(default=None, compare=False)
    """Set by `wait_until_resolved` for `pending` and `mismatch`: the fields that differ, and who has to act."""


@dataclass
class _OutstandingBatch:
    packed: PackedTrades
    signed: SignedBatch | None = None
    producer: str | None = None
    """The producer that acknowledged `signed`, or `None` if the batch must be sent."""
    resend_height: int = 0
    send_count: int = 0


class Submission:
    """The trades of one call of `Client.submit` or `Client.withdraw`.

    It makes progress only during that call and the `wait` methods.
    """

    def __init__(
        self,
        chain: Chain,
        signer: Signer,
        reader: Reader,
        router: Router,
        header: Json,
        trades: list[Trade],
        intent: Intent = Intent.CONFIRM,
    ) -> None:
        """`header` is final before any batch is signed, so the feed after it has every result of the batches."""
        self.last_error: UnavailableError | None = None
        """The latest failure to send a batch or to read the feed, which can explain an `unknown` outcome."""
        self.intent = intent
        self._chain = chain
        self._signer = signer
        self._nonces = generate_nonces()
        self._reader = reader
        self._router = router
        self._header = header
        self._trades = trades
        self._unresolved = {trade.identity: trade for trade in trades}
        self._resolutions: dict[Identity, Resolution] = {}
        self._batches = [_OutstandingBatch(packed) for packed in pack_trades(self._unresolved.values(), intent)]
        self._duplicates: dict[int, set[int]] = defaultdict(set)
        # The trades of which an earlier confirmation had an ambiguous result, and may be pending.
        self._possibly_stored: set[Identity] = set()
        # The trades that were confirmed again after a `mismatch` that may have been for another submission.
        self._repeated_mismatches: set[Identity] = set()
        # The height of the latest block that may have followed an outage.
        self._outage_height: int = header["height"]

    def get_resolutions(self) -> list[Resolution]:
        """Returns the current resolution of each trade, in the order of submission."""
        return [self._resolutions.get(trade.identity) or Resolution(trade, "unknown") for trade in self._trades]

    def wait_until_executed(self, timeout_s: float = 60) -> list[Resolution]:
        """Waits until no outcome is `unknown`, or until the timeout."""
        self._run_until(lambda: not self._batches and not self._duplicates, timeout_s)
        return self.get_resolutions()

    def wait_until_resolved(self, timeout_s: float = 60) -> list[Resolution]:
        """Waits until no outcome is `unknown` or `pending`, or until the timeout. It then reads each `open_item`."""
        self._run_until(lambda: not self._unresolved, timeout_s)
        resolutions = self.get_resolutions()
        identities = {item.trade.identity for item in resolutions if item.outcome in ("pending", "mismatch")}
        if not identities or timeout_s <= 0:
            return resolutions
        try:
            deadline = time.monotonic() + min(timeout_s, _OPEN_ITEMS_TIMEOUT_S)
            items = self._reader.list_open_items(self._signer.name, deadline)
        except UnavailableError as error:
            self.last_error = error
            return resolutions
        open_items = {item.trade.identity: item for item in items if item.trade.identity in identities}
        return [replace(item, open_item=open_items.get(item.trade.identity)) for item in resolutions]

    def list_unexecuted_trades(self) -> list[Trade]:
        """Returns the trades of the batches that may still execute."""
        return [trade for batch in self._batches for trade in batch.packed.trades]

    def _run_until(self, is_done: Callable[[], bool], timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while not is_done() and time.monotonic() < deadline:
            self._send_batches(min(deadline, time.monotonic() + _SEND_INTERVAL_S))
            try:
                next_height = self._header["height"] + 1
                for block, _ in self._reader.get_feed_page(self._signer.name, next_height, deadline, self._parse_trade):
                    self._apply_block(block)
                self._resolve_duplicates(deadline)
            except UnavailableError as error:
                self.last_error = error

    def _parse_trade(self, value: Json) -> Trade:
        """Reuses the submitted object if `value` has its terms, which saves validation, hashing and memory."""
        trade = self._unresolved.get((value["buyer"], value["seller"], value["trade_id"]))
        return trade if trade and trade.to_json() == value else Trade.from_json(value)

    def _send_batches(self, deadline: float) -> None:
        """Sends the oldest batches, one per producer at a time, until none is left or no producer is available."""
        while unsent := [batch for batch in self._batches if batch.producer is None]:
            assigned = dict(zip(self._router.select_producers(), unsent, strict=False))
            if not assigned:
                return
            errors = self._router.send_batches({name: self._sign_batch(batch).body for name, batch in assigned.items()})
            for producer, batch in assigned.items():
                if producer in errors:
                    self.last_error = UnavailableError(f"{producer} did not accept a batch: {errors[producer]}")
                    continue
                batch.producer = producer
                batch.send_count = batch.send_count + 1
                doubling_count = max(batch.send_count + 1 - len(self._router.list_producers()), 0)
                batch.resend_height = self._reader.verified_height + (_RESEND_AFTER_BLOCKS << doubling_count)
            if time.monotonic() >= deadline:
                return

    def _sign_batch(self, batch: _OutstandingBatch) -> SignedBatch:
        """A batch is signed only when it can leave, so that a backlog does not expire."""
        if batch.signed is None:
            slot_count = max(1, _BATCH_LIFETIME_MS // self._chain.parameters["block_interval_ms"])
            expiry_slot = self._header["slot"] + slot_count
            batch.signed = self._signer.sign_batch(self._chain, batch.packed, next(self._nonces), expiry_slot)
            batch.send_count = 0
        return batch.signed

    def _apply_block(self, block: ProvenResults) -> None:
        empty_slot_count = block.header["slot"] - self._header["slot"] - 1
        if empty_slot_count * self._chain.parameters["block_interval_ms"] >= _MIN_OUTAGE_MS:
            self._outage_height = block.header["height"]
        self._header = block.header
        executed_ids = set(block.summary["batch_ids"])
        own_ids = {batch.signed.id for batch in self._batches if batch.signed}
        is_foreign = [batch_id not in own_ids for batch_id in block.summary["batch_ids"]]
        executed_trades: dict[Identity, Trade] = {}
        outstanding_batches = []
        for batch in self._batches:
            if batch.signed and batch.signed.id in executed_ids:
                executed_trades.update((trade.identity, trade) for trade in batch.packed.trades)
            else:
                outstanding_batches.append(batch)

        for result in block.list_final_results():
            # A result with other terms may belong to an earlier use of the identity. It decides only a confirmation
            # that may have been pending, and expiry precedes the block's batches. The ledger answers any other.
            identity = result.trade.identity
            was_pending = identity in self._resolutions
            has_executed = identity in executed_trades and result.outcome != "expired"
            if was_pending or has_executed or self._unresolved.get(identity) == result.trade:
                self._resolve_final(result)
        leaves = [leaf for leaf in block.leaves if not self._is_for_other_intent(leaf)]
        ambiguous = self._find_ambiguous(leaves, executed_trades, is_foreign != sorted(is_foreign))
        retried_trades = [executed_trades.pop(identity) for identity in ambiguous]
        for leaf in leaves:
            if leaf.outcome in FINAL_OUTCOMES or executed_trades.get(leaf.trade.identity) != leaf.trade:
                continue
            del executed_trades[leaf.trade.identity]
            if isinstance(leaf.outcome, dict):
                location = leaf.outcome["duplicate"]
                self._duplicates[location["height"]].add(location["leaf_index"])
            elif self._unresolved.pop(leaf.trade.identity, None):
                self._resolutions[leaf.trade.identity] = Resolution(leaf.trade, leaf.outcome)
        # The block's results are complete, so an executed confirmation without a result is pending.
        for identity in executed_trades.keys() & self._unresolved.keys():
            self._resolutions[identity] = Resolution(self._unresolved[identity], "pending")

        has_progress = len(outstanding_batches) < len(self._batches)
        retried_batches = [_OutstandingBatch(packed) for packed in pack_trades(retried_trades, self.intent)]
        self._batches = outstanding_batches + retried_batches
        self._schedule_retries(has_progress)

    def _is_for_other_intent(self, leaf: ResultLeaf) -> bool:
        if self.intent is Intent.WITHDRAW:
            return leaf.outcome in ("quota_exceeded", "suspended", "outside_limits")
        return bool(leaf.outcome == "not_pending")

    def _find_ambiguous(
        self, leaves: list[ResultLeaf], executed_trades: dict[Identity, Trade], follows_foreign_batch: bool
    ) -> set[Identity]:
        """Returns the executed trades whose outcome `leaves` leave open, which must be confirmed again.

        A result names its signer and terms but not its batch, so the first one may be for another submission. This
        one's outcome is then a later one, or `pending` if a counterparty has released quota in between, or if it
        replaces the terms that caused a `mismatch`. One repetition decides that case.
        """
        releases = (leaf for leaf in leaves if leaf.outcome in FINAL_OUTCOMES and leaf.submitter != self._signer.name)
        last_release_index = max((leaf.leaf_index for leaf in releases), default=0)
        first_outcomes: dict[Identity, Json] = {}
        ambiguous = set()
        for leaf in leaves:
            identity = leaf.trade.identity
            outcome = leaf.outcome
            if identity not in self._unresolved or executed_trades.get(identity) != leaf.trade:
                continue
            if follows_foreign_batch and outcome == "quota_exceeded" and leaf.leaf_index < last_release_index:
                self._possibly_stored.add(identity)
                ambiguous.add(identity)
            elif follows_foreign_batch and first_outcomes.setdefault(identity, outcome) != outcome:
                ambiguous.add(identity)
            may_have_replaced = follows_foreign_batch and outcome == "mismatch" and self.intent is not Intent.WITHDRAW
            if may_have_replaced and identity not in self._repeated_mismatches:
                self._repeated_mismatches.add(identity)
                self._possibly_stored.add(identity)
                ambiguous.add(identity)
            if identity in self._possibly_stored and self._may_leave_pending(leaf):
                ambiguous.add(identity)
        return ambiguous

    def _may_leave_pending(self, leaf: ResultLeaf) -> bool:
        """Returns whether an earlier confirmation can remain pending despite `leaf` of the latest block."""
        if leaf.outcome != "outside_window":
            return leaf.outcome in ("suspended", "outside_limits")
        hold_block_count = math.ceil(_EXPIRY_HOLD_MS / self._chain.parameters["block_interval_ms"])
        hold_end_height = self._outage_height + max(hold_block_count, _MIN_HOLD_BLOCK_COUNT)
        # Each expiry is a final result, and its leaf precedes those of the batches.
        max_expiry_count = min(self._header["trade_count"], leaf.leaf_index)
        return bool(self._header["height"] < hold_end_height or max_expiry_count >= _MAX_EXPIRIES_PER_BLOCK)

    def _schedule_retries(self, has_progress: bool) -> None:
        """While blocks execute some batches, the others are assumed to be queued and are not sent again."""
        for batch in self._batches:
            if batch.signed and self._header["slot"] >= batch.signed.expiry_slot:
                batch.signed = batch.producer = None
            elif batch.producer and not has_progress and self._header["height"] >= batch.resend_height:
                self._router.avoid_producer(batch.producer)
                batch.producer = None

    def _resolve_duplicates(self, deadline: float) -> None:
        for height, leaf_indexes in list(self._duplicates.items()):
            while leaf_indexes:
                chunk = sorted(leaf_indexes)[:_MAX_LEAF_INDEXES]
                for result in self._reader.get_results(height, chunk, deadline, self._parse_trade):
                    self._resolve_final(result)
                leaf_indexes.difference_update(chunk)
            del self._duplicates[height]

    def _resolve_final(self, result: FinalResult) -> None:
        identity = result.trade.identity
        if trade := self._unresolved.pop(identity, None):
            is_same = trade == result.trade
            self._resolutions[identity] = (
                Resolution(trade, result.outcome, result) if is_same else Resolution(trade, "conflict")
            )
