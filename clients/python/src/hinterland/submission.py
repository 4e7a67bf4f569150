"""Sending batches, and resolving their trades from the verified feed."""

import itertools
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial

from hinterland.cancellations import CancellationChecker
from hinterland.chain import Chain, compute_block_id
from hinterland.cursor import FeedCursor
from hinterland.encoding import Json
from hinterland.errors import AccessDeniedError, CursorMismatchError, HinterlandError, KeyRefusedError, UnavailableError
from hinterland.formats import FINAL_OUTCOMES
from hinterland.open_items import OpenItem
from hinterland.read_queue import ReadQueue
from hinterland.reader import Reader
from hinterland.refusals import RefusalChecker
from hinterland.results import Confirmation, FinalResult, ProvenResults, ResultLeaf
from hinterland.router import Router
from hinterland.signing import Intent, PackedTrades, SignedBatch, Signer, generate_nonces, pack_trades
from hinterland.trade import Identity, Trade

_BATCH_LIFETIME_MS = 30_000
_DEFAULT_TIMEOUT_S = 60
# A replacement waits for one block before it is signed, and a batch can miss a slot.
_DEFAULT_TIMEOUT_BLOCKS = 4
_MAX_LEAF_INDEXES = 10_000
_RESEND_AFTER_BLOCKS = 3
# How long sending may delay the next read of the feed.
_SEND_INTERVAL_S = 2
_OPEN_ITEMS_TIMEOUT_S = 5
# After this long without a block, a submission checks for a restore and continues its other reads.
_MIN_FEED_TIMEOUT_S = 5.0
_MAX_FEED_TIMEOUT_S = 60.0
_RESTORE_CHECK_TIMEOUT_S = 0.5
# How long trades that got `quota_exceeded` wait for the counterparties to release quota.
_QUOTA_TIMEOUT_S = 10
# How often a submission tries to read the open items before it reports `quota_exceeded`.
_MAX_OPEN_ITEMS_ATTEMPTS = 3
# This exceeds 1, so that the retries grow until they fill the quota.
_RETRIES_PER_RELEASE = 2
# The refusals that a pending or final trade can get too.
_INCONCLUSIVE_REFUSALS = ("suspended", "outside_limits", "outside_window", "conflict")

# The errors after which a submission cannot read its feed.
TERMINAL_ERRORS = (AccessDeniedError, CursorMismatchError)


def select_timeout_s(chain: Chain, timeout_s: float | None) -> float:
    """The default is 60 s, and at least four block intervals."""
    default_s: float = max(_DEFAULT_TIMEOUT_S, _DEFAULT_TIMEOUT_BLOCKS * chain.parameters["block_interval_ms"] / 1000)
    return default_s if timeout_s is None else timeout_s


@dataclass(frozen=True, slots=True)
class Resolution:
    trade: Trade
    outcome: str
    """A final outcome, `conflict`, a refusal, `superseded`, `pending` or `unknown`. Only the last two can change.

    A resubmitted trade that has settled, and that the operators have reversed, is `cancelled`.
    """
    result: FinalResult | None = None
    """Present if the outcome is `settled`, `cancelled`, `credit_rejected`, `expired` or `withdrawn`."""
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
    refusing_producers: set[str] = field(default_factory=set)
    """They get the batch again only after every other producer has refused it too."""
    is_superseded: bool = False
    """Whether a later call has replaced or withdrawn one of the trades. The batch is then never sent again."""

    def may_execute_after(self, slot: int) -> bool:
        return not (self.is_superseded and self.signed and self.signed.expiry_slot <= slot)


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
        self.last_error: HinterlandError | None = None
        """The latest failure to send a batch or to read the feed, which can explain an `unknown` outcome."""
        self.intent = intent
        self._chain = chain
        self._signer = signer
        self._nonces = generate_nonces()
        self._reader = reader
        self._router = router
        self._header = header
        self._cursor = FeedCursor.for_block(chain, header["height"], compute_block_id(header))
        # The ledger orders replacements by `expiry_slot`, so one must count from a later block than any earlier one.
        self._min_signing_height: int = header["height"] + (intent is Intent.REPLACE)
        if chain.trusted_block:
            # A rolled-back chain shows only in a new block.
            self._min_signing_height = max(self._min_signing_height, chain.trusted_block.ref.height)
        self._trades = trades
        self._unresolved = {trade.identity: trade for trade in trades}
        self._resolutions: dict[Identity, Resolution] = {}
        self._superseded: set[Identity] = set()
        self._batches: list[_OutstandingBatch] = []
        self._reads = ReadQueue()
        # Separate, so that a search that keeps failing does not delay the results that it has found.
        self._cancellation_reads = ReadQueue()
        self._cancellations = CancellationChecker(reader, signer.name)
        self._refusals = RefusalChecker(
            chain,
            signer.name,
            intent,
            reader,
            self._reads,
            self._resolve_outcome,
            self._queue_original,
            self._queue_trades,
        )
        # The trades that were confirmed again after a `mismatch` that may have been for another submission.
        self._repeated_mismatches: set[Identity] = set()
        # The `expiry_slot` of each replacement that got `quota_exceeded` or `mismatch`. Its repetitions name it,
        # because they would otherwise replace a later correction.
        self._first_expiry_slots: dict[Identity, int] = {}
        # The trades that got `quota_exceeded`, and the height until which they wait for a release.
        self._over_quota: dict[Identity, Trade] = {}
        self._quota_end_height = 0
        self._unresolved_count = len(self._unresolved)
        # A node can invent the other party's confirmation, so that repeats a trade only once.
        self._repeated_matches: set[Identity] = set()
        # The attempts of the queued read of the open items, if there is one.
        self._open_items_attempt_count: int | None = None
        self._feed_timeout_s = _MIN_FEED_TIMEOUT_S
        self._queue_trades(list(self._unresolved.values()))

    def get_resolutions(self) -> list[Resolution]:
        """Returns the current resolution of each trade, in the order of submission."""
        return [self._resolutions.get(trade.identity) or Resolution(trade, "unknown") for trade in self._trades]

    def wait_until_executed(self, timeout_s: float | None = None) -> list[Resolution]:
        """Waits until no outcome is `unknown`, or until the timeout."""
        self._run_until(self._is_executed, time.monotonic() + select_timeout_s(self._chain, timeout_s))
        return self.get_resolutions()

    def wait_until_resolved(self, timeout_s: float | None = None) -> list[Resolution]:
        """Waits until no outcome is `unknown` or `pending`, or until the timeout. It then reads each `open_item`."""
        timeout_s = select_timeout_s(self._chain, timeout_s)
        self._run_until(lambda: not self._unresolved, time.monotonic() + timeout_s)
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
        """Returns the trades that may still execute."""
        return [trade for batch in self._batches for trade in batch.packed.trades] + list(self._over_quota.values())

    def supersede_trades(self, identities: set[Identity]) -> None:
        """Never signs or sends these trades again. A batch that is already signed may execute until it expires."""
        self._superseded |= identities
        batches, self._batches = self._batches, []
        for batch in batches:
            batch.is_superseded |= any(trade.identity in identities for trade in batch.packed.trades)
            if batch.is_superseded and not batch.signed:
                self._queue_trades(batch.packed.trades)
            else:
                self._batches.append(batch)
        self._drop_superseded([self._over_quota.pop(identity) for identity in identities & self._over_quota.keys()])

    def wait_for_batches(self, identities: set[Identity], slot: int, deadline: float) -> Trade | None:
        """Waits until no trade of `identities` can execute after `slot`. At `deadline`, returns one that can."""

        def find_trade() -> Trade | None:
            batches = (batch for batch in self._batches if batch.may_execute_after(slot))
            trades = itertools.chain(*(batch.packed.trades for batch in batches), self._over_quota.values())
            return next((trade for trade in trades if trade.identity in identities), None)

        self._run_until(lambda: not find_trade(), deadline, may_send=not identities <= self._superseded)
        return find_trade()

    def _is_executed(self) -> bool:
        has_reads = self._unresolved and (self._reads or self._cancellation_reads or self._refusals.held_refusals)
        return not (self._batches or self._over_quota or has_reads)

    def _run_until(self, is_done: Callable[[], bool], deadline: float, *, may_send: bool = True) -> None:
        while not is_done() and time.monotonic() < deadline:
            if may_send and self._cursor.height >= self._min_signing_height:
                self._send_batches(min(deadline, time.monotonic() + _SEND_INTERVAL_S))
            for read in (self._read_feed, self._reads.run_reads, self._cancellation_reads.run_reads):
                try:
                    read(deadline)
                except UnavailableError as error:
                    self.last_error = error
                except TERMINAL_ERRORS as error:
                    # A rotation cancels pending confirmations, and a restore may have removed them.
                    self._resolutions = {
                        key: item for key, item in self._resolutions.items() if item.outcome != "pending"
                    }
                    self.last_error = error
                    raise
                self._refusals.release_refusals(self._header)

    def _read_feed(self, deadline: float) -> None:
        page_deadline = min(deadline, time.monotonic() + self._feed_timeout_s)
        try:
            page = self._reader.get_feed_page(
                self._signer.name, self._cursor.height + 1, page_deadline, self._parse_trade
            )
        except UnavailableError:
            self._feed_timeout_s = min(2 * self._feed_timeout_s, _MAX_FEED_TIMEOUT_S)
            self._reader.check_cursor_height(self._cursor, max(deadline, time.monotonic() + _RESTORE_CHECK_TIMEOUT_S))
            raise
        self._feed_timeout_s = _MIN_FEED_TIMEOUT_S
        for block, awaiting in page:
            self._apply_block(block)
            self._retry_over_quota(awaiting)

    def _queue_trades(self, trades: list[Trade]) -> None:
        groups: dict[int | None, list[Trade]] = defaultdict(list)
        for trade in self._drop_superseded(trades):
            groups[self._first_expiry_slots.get(trade.identity)].append(trade)
        for first_expiry_slot, group in groups.items():
            self._batches += map(_OutstandingBatch, pack_trades(group, self.intent, first_expiry_slot))

    def _drop_superseded(self, trades: list[Trade]) -> list[Trade]:
        """Resolves the superseded ones of `trades`, which no batch can execute, and returns the others."""
        for trade in trades:
            if trade.identity in self._superseded:
                self._resolve_outcome(trade, "superseded")
        return [trade for trade in trades if trade.identity not in self._superseded]

    def _parse_trade(self, value: Json) -> Trade:
        """Reuses the submitted object if `value` has its terms, which saves validation, hashing and memory."""
        trade = self._unresolved.get((value["buyer"], value["seller"], value["trade_id"]))
        return trade if trade and trade.to_json() == value else Trade.from_json(value)

    def _send_batches(self, deadline: float) -> None:
        """Sends the oldest batches, one per producer at a time, until none is left or no producer is available."""
        while unsent := [batch for batch in self._batches if batch.producer is None and not batch.is_superseded]:
            refusing_producers = unsent[0].refusing_producers
            if refusing_producers.issuperset(self._router.list_producers()):
                refusing_producers.clear()
            assigned = dict(zip(self._router.select_producers(refusing_producers), unsent, strict=False))
            if not assigned:
                return
            errors = self._router.send_batches({name: self._sign_batch(batch).body for name, batch in assigned.items()})
            for producer, batch in assigned.items():
                if producer in errors:
                    self.last_error = UnavailableError(f"{producer} did not accept a batch: {errors[producer]}")
                    batch.refusing_producers.add(producer)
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
        self._cursor.check_block(block.header["parent_id"])
        self._cursor = FeedCursor.for_block(self._chain, block.header["height"], block.block.id)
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
        if self.intent is Intent.REPLACE:
            self._record_first_expiry_slots(leaves, executed_ids)
        ambiguous = self._find_ambiguous(leaves, executed_trades, is_foreign != sorted(is_foreign))
        retried_trades = [executed_trades.pop(identity) for identity in ambiguous]
        self._apply_leaves(leaves, executed_trades, has_foreign_batch=any(is_foreign))
        has_progress = len(outstanding_batches) < len(self._batches)
        self._batches = outstanding_batches
        self._queue_trades(retried_trades)
        self._schedule_retries(has_progress)

    def _record_first_expiry_slots(self, leaves: list[ResultLeaf], executed_ids: set[str]) -> None:
        refused_trades = {leaf.trade for leaf in leaves if leaf.outcome in ("quota_exceeded", "mismatch")}
        for batch in self._batches:
            if batch.signed and batch.signed.id in executed_ids:
                for trade in refused_trades.intersection(batch.packed.trades):
                    self._first_expiry_slots.setdefault(trade.identity, batch.signed.expiry_slot)

    def _apply_leaves(
        self, leaves: list[ResultLeaf], executed_trades: dict[Identity, Trade], *, has_foreign_batch: bool
    ) -> None:
        """Resolves those of `executed_trades` that have no final result in the latest block, or queues their reads."""
        duplicates = []
        inconclusive = []
        for leaf in leaves:
            if leaf.outcome in FINAL_OUTCOMES or executed_trades.get(leaf.trade.identity) != leaf.trade:
                continue
            del executed_trades[leaf.trade.identity]
            if leaf.trade.identity not in self._unresolved:
                continue
            if isinstance(leaf.outcome, dict):
                duplicates.append(leaf)
            elif leaf.outcome in _INCONCLUSIVE_REFUSALS or (leaf.outcome == "mismatch" and has_foreign_batch):
                inconclusive.append(leaf)
            elif leaf.outcome == "quota_exceeded":
                self._over_quota[leaf.trade.identity] = leaf.trade
            else:
                self._resolve_outcome(leaf.trade, leaf.outcome)
        self._queue_duplicates(duplicates)
        self._refusals.add_refusals(inconclusive, self._header)
        # The block's results are complete, so an executed confirmation without a result is pending.
        for trade in executed_trades.values():
            self._resolve_outcome(trade, "pending")

    def _queue_duplicates(self, leaves: list[ResultLeaf]) -> None:
        """Queues the reads of the original results."""
        duplicates: dict[int, list[tuple[int, Trade]]] = defaultdict(list)
        for leaf in leaves:
            location = leaf.outcome["duplicate"]
            duplicates[location["height"]].append((location["leaf_index"], leaf.trade))
        for height, items in duplicates.items():
            for index in range(0, len(items), _MAX_LEAF_INDEXES):
                trades = dict(items[index : index + _MAX_LEAF_INDEXES])
                self._reads.add_read(partial(self._resolve_duplicates, height, trades), height)

    def _is_for_other_intent(self, leaf: ResultLeaf) -> bool:
        if self.intent is Intent.WITHDRAW:
            return leaf.outcome in ("quota_exceeded", "suspended", "outside_limits")
        return bool(leaf.outcome == "not_pending")

    def _find_ambiguous(
        self, leaves: list[ResultLeaf], executed_trades: dict[Identity, Trade], follows_foreign_batch: bool
    ) -> set[Identity]:
        """Returns the executed trades whose outcome `leaves` leave open, which must be confirmed again.

        A result names its signer and terms but not its batch, so the first one may be for another submission. This
        one's outcome is then a later one, or `pending` if a final result has released quota in between, or if it
        replaces the terms that caused a `mismatch`. One repetition decides that case.
        """
        releases = (leaf for leaf in leaves if leaf.outcome in FINAL_OUTCOMES)
        last_release_index = max((leaf.leaf_index for leaf in releases), default=0)
        first_outcomes: dict[Identity, Json] = {}
        ambiguous = set()
        for leaf in leaves:
            identity = leaf.trade.identity
            outcome = leaf.outcome
            if identity not in self._unresolved or executed_trades.get(identity) != leaf.trade:
                continue
            may_have_quota = outcome == "quota_exceeded" and leaf.leaf_index < last_release_index
            if follows_foreign_batch and (may_have_quota or first_outcomes.setdefault(identity, outcome) != outcome):
                ambiguous.add(identity)
            may_have_replaced = follows_foreign_batch and outcome == "mismatch" and self.intent is not Intent.WITHDRAW
            if may_have_replaced and identity not in self._repeated_mismatches:
                self._repeated_mismatches.add(identity)
                ambiguous.add(identity)
        return ambiguous

    def _schedule_retries(self, has_progress: bool) -> None:
        """While blocks execute some batches, the others are assumed to be queued and are not sent again."""
        for batch in list(self._batches):
            if not batch.may_execute_after(self._header["slot"]):
                self._batches.remove(batch)
                self._queue_trades(batch.packed.trades)
            elif batch.signed and self._header["slot"] >= batch.signed.expiry_slot:
                batch.signed = batch.producer = None
            elif batch.producer and not has_progress and self._header["height"] >= batch.resend_height:
                self._router.avoid_producer(batch.producer)
                batch.refusing_producers.add(batch.producer)
                batch.producer = None

    def _retry_over_quota(self, awaiting: list[Confirmation]) -> None:
        """Confirms again the trades without quota that match `awaiting`, and a few per trade that has been resolved."""
        matches = (item.trade.identity for item in awaiting if self._over_quota.get(item.trade.identity) == item.trade)
        identities = dict.fromkeys(identity for identity in matches if identity not in self._repeated_matches)
        self._repeated_matches.update(identities)
        trades = [self._over_quota.pop(identity) for identity in identities]
        retry_count = _RETRIES_PER_RELEASE * (self._unresolved_count - len(self._unresolved))
        self._unresolved_count = len(self._unresolved)
        trades += map(self._over_quota.pop, list(itertools.islice(self._over_quota, retry_count)))
        self._queue_trades(trades)
        if self._batches or not self._quota_end_height:
            block_count = _QUOTA_TIMEOUT_S * 1000 // self._chain.parameters["block_interval_ms"]
            self._quota_end_height = self._header["height"] + max(block_count, _RESEND_AFTER_BLOCKS)
        if self._batches or not self._over_quota:
            return
        if len(self._unresolved) == len(self._over_quota):
            self._refuse_over_quota()
        elif self._header["height"] >= self._quota_end_height and self._open_items_attempt_count is None:
            self._open_items_attempt_count = 0
            self._reads.add_read(self._retry_open_items)

    def _retry_open_items(self, deadline: float) -> None:
        """Confirms again the trades without quota that await the signer, which one node can hide from its feed."""
        self._open_items_attempt_count = (self._open_items_attempt_count or 0) + 1
        try:
            items = self._reader.list_open_items(self._signer.name, deadline)
        except UnavailableError:
            if self._open_items_attempt_count < _MAX_OPEN_ITEMS_ATTEMPTS:
                raise
            items = []
        self._open_items_attempt_count = None
        matches = [item.trade for item in items if self._over_quota.get(item.trade.identity) == item.trade]
        self._queue_trades([self._over_quota.pop(trade.identity) for trade in matches])
        if not self._batches and self._header["height"] >= self._quota_end_height:
            self._refuse_over_quota()

    def _refuse_over_quota(self) -> None:
        while self._over_quota:
            self._resolve_outcome(self._over_quota.popitem()[1], "quota_exceeded")

    def _resolve_duplicates(self, height: int, trades: dict[int, Trade], deadline: float) -> None:
        """`trades` maps the `leaf_index` of each original result to its trade."""
        try:
            results = self._reader.get_results(height, sorted(trades), deadline, self._parse_trade)
        except KeyRefusedError:
            raise
        except AccessDeniedError:
            # A party has since revoked this agent. The ledger now gives its trades `unauthorised`.
            self._queue_trades(list(trades.values()))
            return
        for result in results:
            self._queue_original(result)

    def _queue_original(self, result: FinalResult) -> None:
        """Resolves a resubmission with its original `result`, once it is known whether that is cancelled."""
        if result.outcome == "settled":
            self._cancellation_reads.add_read(partial(self._check_cancellation, result), result.height)
        else:
            self._resolve_final(result)

    def _check_cancellation(self, result: FinalResult, deadline: float) -> None:
        try:
            self._resolve_final(result, self._cancellations.read_outcome(result, deadline))
        except KeyRefusedError:
            raise
        except AccessDeniedError:
            # A party has since revoked this agent. The ledger now gives its trade `unauthorised`.
            if trade := self._unresolved.get(result.trade.identity):
                self._queue_trades([trade])

    def _resolve_outcome(self, trade: Trade, outcome: str) -> None:
        if trade.identity in self._unresolved:
            self._resolutions[trade.identity] = Resolution(trade, outcome)
            if outcome != "pending":
                del self._unresolved[trade.identity]

    def _resolve_final(self, result: FinalResult, outcome: str | None = None) -> None:
        identity = result.trade.identity
        self._over_quota.pop(identity, None)
        if trade := self._unresolved.pop(identity, None):
            is_same = trade == result.trade
            self._resolutions[identity] = (
                Resolution(trade, outcome or result.outcome, result) if is_same else Resolution(trade, "conflict")
            )
