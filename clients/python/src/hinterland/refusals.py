"""Checks the refusals that the ledger also gives to a trade that is pending or final.

It refuses a suspension, a limit and a closed gate before it looks at the signer's pending confirmation, and it drops a
final result 1 h after the gate has closed. That trade then gets `outside_window`, or `conflict` if its id is reused.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from hinterland.chain import Chain
from hinterland.encoding import Json
from hinterland.errors import AccessDeniedError, KeyRefusedError, UnavailableError
from hinterland.read_queue import ReadQueue
from hinterland.reader import Reader, TradeStatus, is_retained
from hinterland.results import Confirmation, FinalResult, ResultLeaf
from hinterland.search import MAX_SEARCHED_TRADES, MIN_ARCHIVE_COUNT, ResultSearch
from hinterland.signing import Intent
from hinterland.trade import Trade

# More trades are checked together, in the open items.
_MAX_LOOKUP_COUNT = 20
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
    queue_trades: Callable[[list[Trade]], None]
    held_refusals: list[tuple[int, list[ResultLeaf]]] = field(default_factory=list)
    """Refusals whose trades were not pending at some height up to the given one, so the feed may have their results."""
    _has_lookup_failed: bool = False
    """Whether old results are searched for without a lookup, of which each would wait for the same archive."""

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
        if not self.chain.node_sets[-1].list_names("archive"):
            self._queue_searches(old_trades, header)
            return
        reused: dict[Trade, str] = {}
        for trade, refusal in old_trades.items():
            self.reads.add_read(partial(self._find_original, trade, refusal, reused, header), height=1)

    def _may_have_dropped_result(self, trade: Trade, header: Json) -> bool:
        # A gate can be extended until a day after the delivery.
        was_open = trade.delivery_start.timestamp() + _DAY_S >= self.chain.get_slot_time_s(0)
        return was_open and not is_retained(self.chain, trade, self.chain.get_slot_time_s(header["slot"]))

    def _find_original(
        self, trade: Trade, refusal: str, reused: dict[Trade, str], header: Json, deadline: float
    ) -> None:
        """`reused` collects the trades that a lookup does not decide, as when a later trade has the identity."""
        try:
            status = None if self._has_lookup_failed else self.reader.find_trade(trade.identity, deadline, trade)
        except UnavailableError:
            status = None
            self._has_lookup_failed = True
        if status and self._is_decided(trade, status):
            self._resolve_original(trade, status.result, refusal)
            return
        if not reused:
            self.reads.add_read(lambda _: self._queue_searches(reused, header))
        reused[trade] = refusal

    def _is_decided(self, trade: Trade, status: TradeStatus) -> bool:
        accepts_absence = len(self.chain.node_sets[-1].list_names("archive")) >= MIN_ARCHIVE_COUNT
        if not status.result:
            return accepts_absence and status.status == "unknown"
        found = status.result.trade
        return found == trade or (accepts_absence and found.delivery_start <= trade.delivery_start)

    def _resolve_original(self, trade: Trade, result: FinalResult | None, refusal: str) -> None:
        if not result or result.trade != trade:
            self.resolve_outcome(trade, refusal)
        elif result.outcome == "withdrawn" and result.submitter != self.signer_name:
            self.resolve_outcome(trade, "conflict")
        else:
            self.resolve_final(result)

    def _queue_searches(self, refusals: dict[Trade, str], header: Json) -> None:
        """Empties `refusals`. A search reads one party's results for all its trades, so they are of one day."""
        groups: dict[tuple[str, float], list[Trade]] = defaultdict(list)
        for trade in refusals:
            party = trade.seller if trade.seller == self.signer_name else trade.buyer
            groups[party, trade.delivery_start.timestamp() // _DAY_S].append(trade)
        for group in groups.values():
            for index in range(0, len(group), MAX_SEARCHED_TRADES):
                part = {trade: refusals.pop(trade) for trade in group[index : index + MAX_SEARCHED_TRADES]}
                windows = [self._compute_heights(trade, header) for trade in part]
                heights = range(min(item.start for item in windows), max(item.stop for item in windows))
                search = ResultSearch({trade.identity: trade.delivery_start for trade in part}, heights)
                self.reads.add_read(partial(self._search_blocks, search, part))

    def _compute_heights(self, trade: Trade, header: Json) -> range:
        """A slot has at most one block, which bounds the heights of the delivery window."""
        interval_s = self.chain.parameters["block_interval_ms"] / 1000
        delivery_s = trade.delivery_start.timestamp() - self.chain.get_slot_time_s(0)
        first_slot = math.floor((delivery_s - self.chain.parameters["delivery_horizon_days"] * _DAY_S) / interval_s)
        first_height = header["height"] - (header["slot"] - first_slot)
        end_height = math.ceil((delivery_s + _DAY_S) / interval_s) + _MAX_EXPIRY_DELAY_BLOCKS
        return range(max(first_height, 1), min(end_height, header["height"] + 1))

    def _search_blocks(self, search: ResultSearch, refusals: dict[Trade, str], deadline: float) -> None:
        try:
            self.reader.search_results(search, deadline)
        except UnavailableError:
            # An absence that cannot be confirmed yet must not delay the results that have been found.
            for trade in [trade for trade in refusals if trade.identity in search.results]:
                self._resolve_original(trade, search.results[trade.identity], refusals.pop(trade))
            raise
        except KeyRefusedError:
            raise
        except AccessDeniedError:
            # A party has since revoked this agent. The ledger now gives its trades `unauthorised`.
            self.queue_trades(list(refusals))
            return
        for trade, refusal in refusals.items():
            self._resolve_original(trade, search.results.get(trade.identity), refusal)
