"""Checks the refusals that the ledger also gives to a trade that is pending or final.

It refuses a suspension, a limit and a closed gate before it looks at the signer's pending confirmation, and it drops a
final result 1 h after the gate has closed. That trade then gets `outside_window`, or `conflict` if its id is reused.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from hinterland.chain import Chain
from hinterland.encoding import Json
from hinterland.errors import UnavailableError
from hinterland.read_queue import ReadQueue
from hinterland.reader import Reader, is_retained
from hinterland.results import Confirmation, FinalResult, ProvenResults, ResultLeaf
from hinterland.signing import Intent
from hinterland.trade import Trade

# More trades are checked together, in the open items or the feed.
_MAX_LOOKUP_COUNT = 20
_SCAN_BLOCK_COUNT = 1_000
_DAY_S = 86_400
# Exceeds the blocks for which a backlog or a hold delays an expiry.
_MAX_EXPIRY_DELAY_BLOCKS = 1_000


@dataclass
class RefusalChecker:
    chain: Chain
    signer_name: str
    intent: Intent
    reader: Reader
    reads: ReadQueue
    resolve_outcome: Callable[[Trade, str], None]
    resolve_final: Callable[[FinalResult], None]
    queue_duplicates: Callable[[list[ResultLeaf]], None]
    held_refusals: list[tuple[int, list[ResultLeaf]]] = field(default_factory=list)
    """Refusals whose trades were not pending at some height up to the given one, so the feed may have their results."""

    def add_refusals(self, leaves: list[ResultLeaf], header: Json) -> None:
        """`leaves` are from the block of `header`."""
        own_leaves: list[ResultLeaf] = []
        other_leaves: list[ResultLeaf] = []
        for leaf in leaves:
            is_party = self.signer_name in (leaf.trade.buyer, leaf.trade.seller)
            may_be_pending = is_party and self.intent is not Intent.WITHDRAW and leaf.outcome != "conflict"
            (own_leaves if may_be_pending else other_leaves).append(leaf)
        self._accept_refusals(other_leaves, header)
        for group in [own_leaves] if len(own_leaves) > _MAX_LOOKUP_COUNT else [[leaf] for leaf in own_leaves]:
            self.reads.add_read(partial(self._check_pending, group, header), header["height"])

    def release_refusals(self, header: Json) -> None:
        """`header` is the latest that the submission has applied."""
        while self.held_refusals and self.held_refusals[0][0] <= header["height"]:
            self._accept_refusals(self.held_refusals.pop(0)[1], header)

    def _check_pending(self, leaves: list[ResultLeaf], header: Json, deadline: float) -> None:
        if len(leaves) == 1:
            pending = {self.reader.find_pending(leaves[0].trade.identity, deadline)}
        else:
            try:
                items = self.reader.list_open_items(self.signer_name, deadline)
            except UnavailableError:
                # Any counterparty can make the list too long to read.
                for leaf in leaves:
                    self.reads.add_read(partial(self._check_pending, [leaf], header))
                return
            pending = {Confirmation(item.submitter, item.trade) for item in items}
        refusals = []
        own_trades = {
            item.trade.identity: item.trade for item in pending if item and item.submitter == self.signer_name
        }
        for leaf in leaves:
            own_trade = own_trades.get(leaf.trade.identity)
            if own_trade == leaf.trade:
                self.resolve_outcome(leaf.trade, "pending")
            elif own_trade and self._is_overtaken(leaf, own_trade, header):
                self.resolve_outcome(leaf.trade, "superseded")
            else:
                refusals.append(leaf)
        if refusals:
            self.held_refusals.append((self.reader.synchronize_height(deadline), refusals))

    def _is_overtaken(self, leaf: ResultLeaf, pending_trade: Trade, header: Json) -> bool:
        """Returns whether the signer's `pending_trade` is from a replacement that is later than this one.

        This one may have executed first, in which case `leaf` is for another batch.
        """
        gate_closure_s = pending_trade.delivery_start.timestamp() - 60 * self.chain.parameters["gate_closure_min"]
        is_open: bool = self.chain.get_slot_time_s(header["slot"]) < gate_closure_s
        return self.intent is Intent.REPLACE and leaf.outcome == "mismatch" and is_open

    def _accept_refusals(self, leaves: list[ResultLeaf], header: Json) -> None:
        old_trades: dict[Trade, str] = {}
        for leaf in leaves:
            if leaf.outcome in ("outside_window", "conflict") and self._may_have_dropped_result(leaf.trade, header):
                old_trades[leaf.trade] = leaf.outcome
            else:
                self.resolve_outcome(leaf.trade, leaf.outcome)
        if not old_trades:
            return
        scan = _FeedScan(self, header, old_trades)
        if self._has_archives() or len(old_trades) <= _MAX_LOOKUP_COUNT:
            for trade in old_trades:
                self.reads.add_read(partial(self._find_original, trade, scan), height=1)
        else:
            scan.add_trades(list(old_trades))

    def _may_have_dropped_result(self, trade: Trade, header: Json) -> bool:
        # A gate can be extended until a day after the delivery.
        was_open = trade.delivery_start.timestamp() + _DAY_S >= self.chain.get_slot_time_s(0)
        return was_open and not is_retained(self.chain, trade, self.chain.get_slot_time_s(header["slot"]))

    def _has_archives(self) -> bool:
        return bool(self.chain.node_sets[-1].list_names("archive"))

    def _find_original(self, trade: Trade, scan: "_FeedScan", deadline: float) -> None:
        has_archives = self._has_archives()
        status = self.reader.find_trade(trade.identity, deadline, trade)
        if status.result and status.result.trade == trade:
            if status.result.outcome == "withdrawn" and status.result.submitter != self.signer_name:
                self.resolve_outcome(trade, "conflict")
            else:
                self.resolve_final(status.result)
        elif status.status == "unknown" and has_archives:
            self.resolve_outcome(trade, scan.refusals[trade])
        else:
            scan.add_trades([trade])


class _FeedScan:
    """Searches the signer's feed for the final results of trades, backward from `header`."""

    def __init__(self, checker: RefusalChecker, header: Json, refusals: dict[Trade, str]) -> None:
        self.refusals = refusals
        """The outcome of each trade if it has no final result."""
        self._checker = checker
        self._header = header
        # The heights at which each remaining trade can have a result.
        self._trades: dict[Trade, range] = {}
        # No trade remains to be searched at or above this height.
        self._end_height = 0
        self._next_height: int | None = None

    def add_trades(self, trades: list[Trade]) -> None:
        if not self._trades:
            self._checker.reads.add_read(self._scan_blocks)
        self._trades.update((trade, self._compute_heights(trade)) for trade in trades)
        self._end_height = max(self._end_height, *(self._trades[trade].stop for trade in trades))
        self._next_height = None

    def _compute_heights(self, trade: Trade) -> range:
        """A slot has at most one block, which bounds the heights of the delivery window."""
        checker = self._checker
        interval_s = checker.chain.parameters["block_interval_ms"] / 1000
        delivery_s = trade.delivery_start.timestamp() - checker.chain.get_slot_time_s(0)
        first_slot = math.floor((delivery_s - checker.chain.parameters["delivery_horizon_days"] * _DAY_S) / interval_s)
        first_height = self._header["height"] - (self._header["slot"] - first_slot)
        end_height = math.ceil((delivery_s + _DAY_S) / interval_s) + _MAX_EXPIRY_DELAY_BLOCKS
        admission_height = checker.reader.admission_heights[checker.signer_name]
        return range(max(first_height, admission_height + 1), min(end_height, self._header["height"]))

    def _scan_blocks(self, deadline: float) -> None:
        checker = self._checker
        first_height = min((heights.start for heights in self._trades.values()), default=self._end_height)
        start_height = max(first_height, self._end_height - _SCAN_BLOCK_COUNT)
        height = self._next_height or start_height
        while height < self._end_height:
            page = checker.reader.get_feed_page(
                checker.signer_name, height, deadline, max_block_count=self._end_height - height
            )
            height += len(page)
            for block, _ in page:
                self._apply_block(block)
            # A repetition after a failure skips this page.
            self._next_height = height
        self._next_height = None
        for trade in [trade for trade, heights in self._trades.items() if heights.start >= start_height]:
            del self._trades[trade]
            checker.resolve_outcome(trade, self.refusals[trade])
        if self._trades:
            self._end_height = min(start_height, max(heights.stop for heights in self._trades.values()))
            checker.reads.add_read(self._scan_blocks)

    def _apply_block(self, block: ProvenResults) -> None:
        checker = self._checker
        for result in block.list_final_results():
            if self._trades.pop(result.trade, None) is not None:
                checker.resolve_final(result)
        # An agent's feed has only its own duplicate of a trade that the parties have settled.
        duplicates = (leaf for leaf in block.leaves if isinstance(leaf.outcome, dict))
        checker.queue_duplicates([leaf for leaf in duplicates if self._trades.pop(leaf.trade, None) is not None])
