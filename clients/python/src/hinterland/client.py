"""The public client."""

import ssl
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from datetime import date, datetime
from decimal import Decimal
from typing import Self

from hinterland.accounts import Account, AccountList
from hinterland.books import Book, Cancellation
from hinterland.cancellations import CancellationChecker
from hinterland.chain import Chain
from hinterland.cursor import FeedCursor
from hinterland.encoding import Json, encode_name
from hinterland.errors import InvalidTradeError, InvalidValueError, KeyRefusedError, UnavailableError
from hinterland.failover import SINGLE_ATTEMPT, logger
from hinterland.open_items import OpenItem, OpenItemChange, poll_changes
from hinterland.reader import TradeStatus
from hinterland.results import FeedBlock, FinalResult
from hinterland.router import Router
from hinterland.settlements import SettledTrades, SettlementReader
from hinterland.signing import Intent, Signer
from hinterland.submission import TERMINAL_ERRORS, Submission, select_timeout_s
from hinterland.trade import Identity, Trade, validate_trade_id
from hinterland.transport import Transport

_FEED_RETRY_DELAY_S = 0.1


class Client:
    """Submits trades and reads the ledger as `signer`. Calls block. Use one client and one `Chain` per thread.

    `endpoints` replaces the `api_url` of the named nodes. A read raises `UnavailableError` after `read_timeout_s`, and
    never returns state older than `verified_height`.
    """

    def __init__(
        self,
        chain: Chain,
        signer: Signer,
        *,
        endpoints: Mapping[str, str] | None = None,
        ssl_context: ssl.SSLContext | None = None,
        read_timeout_s: float = 30,
        verified_height: int = 0,
    ) -> None:
        self._chain = chain
        self._signer = signer
        self._read_timeout_s = read_timeout_s
        self._transport = Transport(chain, signer, {} if endpoints is None else endpoints, ssl_context)
        self._reader = SettlementReader(chain, self._transport, verified_height)
        self._has_height = verified_height > 0
        self._router = Router(chain, self._transport)
        self._unexecuted_submissions: list[Submission] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()
        self._reader.trust.write_file()

    @property
    def verified_height(self) -> int:
        """The greatest height that this client has verified."""
        return self._reader.verified_height

    def synchronize_height(self) -> None:
        """Makes later reads include every block that is final now. The first read does this by itself."""
        self._reader.synchronize_height(self._create_deadline())
        self._has_height = True

    def submit(self, trades: Iterable[Trade], timeout_s: float | None = None, *, replace: bool = False) -> Submission:
        """Confirms `trades`, and waits until final blocks have executed them or `timeout_s` has passed.

        If any trade is invalid, raises `InvalidTradeError` and sends nothing. Submitting a trade again is always safe.
        A trade whose terms differ from the signer's pending confirmation gets `mismatch`, unless `replace` is set.
        """
        return self._start_submission(trades, Intent.REPLACE if replace else Intent.CONFIRM, timeout_s)

    def withdraw(self, trades: Iterable[Trade], timeout_s: float | None = None) -> Submission:
        """Withdraws the signer's pending confirmations of `trades`, permanently. It waits as `submit` does.

        Each outcome is `withdrawn`, the final result that came first, or a refusal such as `not_pending`.
        """
        return self._start_submission(trades, Intent.WITHDRAW, timeout_s)

    def list_open_items(self, participant: str | None = None) -> list[OpenItem]:
        """Returns the pending confirmations that `participant`, by default the signer, has signed or awaits."""
        participant = participant or self._signer.name
        encode_name(participant)
        return self._reader.list_open_items(participant, self._prepare_read(), waits_for_copies=True)

    def watch_open_items(self, participant: str | None = None) -> Iterator[OpenItemChange]:
        """Yields every open item and then each change, such as the other party's mismatch. It waits through outages."""

        def list_current_items() -> list[OpenItem]:
            self.synchronize_height()
            return self.list_open_items(participant)

        return poll_changes(list_current_items)

    def _start_submission(self, trades: Iterable[Trade], intent: Intent, timeout_s: float | None) -> Submission:
        timeout_s = select_timeout_s(self._chain, timeout_s)
        trade_list = list(trades)

        def check_trades(header: Json, directory: dict[str, Json]) -> tuple[Json, dict[Identity, Trade]]:
            self._check_signer(header, directory)
            return header, self._validate_trades(trade_list, directory, intent)

        # A submission needs no current state, and keeps retrying in a stall.
        deadline = self._create_deadline()
        # The ledger orders replacements by `expiry_slot`, which must therefore count from the latest block.
        self._reader.refresh_height(deadline, is_forced=intent is Intent.REPLACE)
        header, distinct_trades = self._reader.check_directory(self._signer.name, check_trades, deadline)
        self._wait_for_earlier_terms(distinct_trades, intent, header["slot"], timeout_s)
        submission = Submission(self._chain, self._signer, self._reader, self._router, header, trade_list, intent)
        self._unexecuted_submissions.append(submission)
        try:
            # Trades may have settled, so the caller needs the submission. Its `last_error` has the exception.
            with suppress(*TERMINAL_ERRORS):
                submission.wait_until_executed(timeout_s)
        finally:
            self._unexecuted_submissions = [
                item for item in self._unexecuted_submissions if item.list_unexecuted_trades()
            ]
        return submission

    def find_trade(self, buyer: str, seller: str, trade_id: str, *, day: date | None = None) -> TradeStatus:
        """Returns the latest trade with this identity. The status `unknown` has no proof.

        Fails if an archive that may know it does not answer, or if there is none and a search of the blocks times out.
        With the UTC `day` of `delivery_start`, a party or an auditor gets `settled` or `not_settled`, both proven.
        """
        encode_name(buyer)
        encode_name(seller)
        validate_trade_id(trade_id)
        party = seller if self._signer.name == seller else buyer
        identity, day = (buyer, seller, trade_id), day if day is None else _check_day(day)
        deadline = self._prepare_read()
        if day is None:
            status = self._reader.find_trade(identity, deadline)
        else:
            status = self._reader.find_settled_trade(party, identity, day, deadline)
        if status.result is None:
            return status
        outcome = CancellationChecker(self._reader, self._signer.name).read_outcome(status.result, deadline)
        return TradeStatus(outcome, result=status.result) if outcome == "cancelled" else status

    def list_cancellations(self, participant: str | None = None) -> list[Cancellation]:
        """Returns all cancelled trades of `participant`, by default the signer. It is proven that none is missing."""
        participant = participant or self._signer.name
        encode_name(participant)
        deadline = self._prepare_read()
        _, directory = self._reader.get_directory(deadline)
        is_agent = participant != self._signer.name and self._signer.name in directory
        return self._reader.list_cancellations(participant, deadline, needs_trades=not is_agent)[0]

    def list_settled_trades(
        self, day: date, participant: str | None = None, *, height: int | None = None
    ) -> SettledTrades:
        """Returns all settled trades of `participant`, by default the signer, whose delivery starts on the UTC `day`.

        It is proven that none is missing up to `height`, which is by default the latest.
        The list includes those that `list_cancellations` returns.
        """
        participant = participant or self._signer.name
        encode_name(participant)
        if height is not None and height < 1:
            raise InvalidValueError(f"height is {height}; the first block has height 1")
        return self._reader.list_settled_trades(participant, _check_day(day), height, self._prepare_read())

    def list_accounts(self) -> AccountList:
        """Returns all accounts of one block to an operator or an auditor. It is proven that none is missing."""
        return self._reader.list_accounts(self._prepare_read())

    def find_earlier_results(self, trades: Iterable[Trade]) -> dict[Trade, FinalResult]:
        """Returns those of `trades` whose identity's latest result has an earlier delivery, each with that result.

        Submit such a trade only to reuse its `trade_id` on purpose. A result is proven, and its absence is the word of
        two nodes that keep the permanent record, or of one if no other answers.
        """
        self._reader.refresh_height(self._create_deadline())
        ordered_trades = sorted(trades, key=lambda trade: trade.identity)
        return self._reader.find_earlier_results(ordered_trades, self._read_timeout_s)

    def get_account(self, participant: str | None = None, *, with_positions: bool = False) -> Account:
        """Returns the proven account of `participant`, by default the signer."""
        participant = participant or self._signer.name
        encode_name(participant)
        return self._reader.get_account(participant, self._prepare_read(), with_positions=with_positions)

    def get_book(self, participant: str | None = None, *, with_paid_obligations: bool = False) -> Book:
        """Returns the proven headroom and obligations of `participant`, by default the signer."""
        participant = participant or self._signer.name
        encode_name(participant)
        return self._reader.get_book(participant, self._prepare_read(), with_paid=with_paid_obligations)

    def read_feed(
        self, after_height: int = 0, *, after_cursor: str | None = None, follow: bool = False
    ) -> Iterator[FeedBlock]:
        """Yields every block after `after_cursor` or `after_height`, up to the latest or, with `follow`, indefinitely.

        With `follow` it waits through stalls and outages.
        Raises `CursorMismatchError` if the chain does not contain the block of `after_cursor` or the last one yielded,
        if it ends before `after_height`, or if a restore may have abandoned the block at `after_height`.
        """
        if after_cursor is not None and after_height:
            raise InvalidValueError("after_height and after_cursor exclude each other")
        cursor = FeedCursor(after_height) if after_cursor is None else FeedCursor.parse(after_cursor)
        end_height: int | None = None
        cursor.check_restores(self._chain)
        if cursor.height and self._has_height:
            # After a restore no node may have reached `verified_height`.
            self._reader.check_cursor_height(cursor, self._create_deadline())
        while follow or end_height is None or cursor.height < end_height:
            try:
                if end_height is None:
                    cursor, end_height = self._start_feed(cursor)
                    continue
                page = self._reader.get_feed_page(self._signer.name, cursor.height + 1, self._create_deadline())
            except UnavailableError as error:
                if not follow:
                    raise
                self._reader.check_cursor_height(cursor, self._create_deadline())
                logger.warning("the feed is still waiting for height %d: %.1000s", cursor.height + 1, error)
                time.sleep(_FEED_RETRY_DELAY_S)
                continue
            cursor.check_restores(self._chain)
            for proof, awaiting in page:
                cursor.check_block(proof.header["parent_id"])
                cursor = FeedCursor.for_block(self._chain, cursor.height + 1, proof.block.id)
                yield FeedBlock(
                    height=cursor.height,
                    results=proof.list_final_results(),
                    transactions=proof.summary["transactions"],
                    awaiting=awaiting,
                    cursor=str(cursor),
                    timestamp_ms=round(1000 * self._chain.get_slot_time_s(proof.header["slot"])),
                    entries=proof.summary.get("entries", []),
                )

    def _start_feed(self, cursor: FeedCursor) -> tuple[FeedCursor, int]:
        """Checks `cursor`, and returns the cursor after which the signer's feed continues and the current height."""
        header, directory = self._reader.check_directory(self._signer.name, self._check_signer, self._prepare_read())
        cursor.check_restores(self._chain)
        if cursor.height > header["height"]:
            self._reader.check_cursor_height(cursor, self._create_deadline())
        if cursor.block_id or cursor.height > header["height"]:
            cursor.check_block(self._reader.get_block(cursor.height, self._create_deadline()).id)
        admission_height = directory[self._signer.name]["admission_height"]
        if cursor.height < admission_height:
            cursor = FeedCursor.for_block(self._chain, admission_height)
        return cursor, header["height"]

    def _create_deadline(self) -> float:
        return time.monotonic() + self._read_timeout_s if self._read_timeout_s > 0 else SINGLE_ATTEMPT

    def _prepare_read(self) -> float:
        """Synchronizes the height, and returns the deadline of that and the read. A stall fails only a first read."""
        deadline = self._create_deadline()
        if self._has_height:
            self._reader.refresh_height(deadline)
        else:
            self._reader.synchronize_height(deadline)
            self._has_height = True
        return deadline

    def _check_signer(self, header: Json, directory: dict[str, Json]) -> tuple[Json, dict[str, Json]]:
        name = self._signer.name
        public_key = self._signer.public_key.hex()
        if name not in directory:
            raise InvalidValueError(f"signer {name} is not a participant at height {header['height']}")
        if directory[name]["public_key"] != public_key:
            raise KeyRefusedError(
                f"the public key of {name} is {directory[name]['public_key']}, not the signer's {public_key}"
            )
        return header, directory

    def _validate_trades(
        self, trades: list[Trade], directory: dict[str, Json], intent: Intent
    ) -> dict[Identity, Trade]:
        """Applies the checks for which a producer would refuse a whole batch."""
        signer = self._signer.name
        principals = {name for name, entry in directory.items() if signer in entry["agents"] + entry["revoked_agents"]}
        zones = set(self._reader.settings["zones"])
        quantity_limit = Decimal(self._reader.settings["peak_quantity_limit"])
        price_limit = Decimal(self._reader.settings["peak_price_limit"])
        distinct_trades: dict[Identity, Trade] = {}
        for index, trade in enumerate(trades):
            parties = {trade.buyer, trade.seller}
            if len(parties) == 1:
                reason = f"buyer and seller are both {trade.buyer}"
            elif "\ufeff" in trade.trade_id and intent is not Intent.WITHDRAW:
                reason = "trade_id contains a byte order mark, so it would settle apart from the same id without one"
            elif trade.buyer not in directory or trade.seller not in directory:
                reason = f"unknown participants {sorted(parties - directory.keys())}"
            elif signer not in parties and not parties <= principals:
                reason = f"signer {signer} is neither a party nor an agent of both {trade.buyer} and {trade.seller}"
            elif trade.zone not in zones:
                reason = f"unknown zone {trade.zone}"
            elif not 0 < trade.quantity_mwh <= quantity_limit:
                reason = f"quantity_mwh is {trade.quantity_mwh}, expected above 0 and at most {quantity_limit}"
            elif trade.price_per_mwh.copy_abs() > price_limit:
                reason = f"price_per_mwh is {trade.price_per_mwh}, expected a magnitude of at most {price_limit}"
            elif (first := distinct_trades.setdefault(trade.identity, trade)) is not trade and first != trade:
                reason = "an earlier trade has the same buyer, seller and trade_id with other terms"
            else:
                continue
            raise InvalidTradeError(f"trades[{index}] with trade_id {trade.trade_id!r}: {reason}", index)
        return distinct_trades

    def _wait_for_earlier_terms(
        self, trades: dict[Identity, Trade], intent: Intent, slot: int, timeout_s: float
    ) -> None:
        """Prevents a batch of an earlier call from executing after its correction or its withdrawal.

        `slot` is that of a final block.
        """
        deadline = time.monotonic() + timeout_s
        corrections = []
        for submission in self._unexecuted_submissions:
            earlier = (old for old in submission.list_unexecuted_trades() if old.identity in trades)
            # A replacement with the same terms commutes with their confirmation.
            has_same_effect = submission.intent is intent or (submission.intent, intent) == (
                Intent.CONFIRM,
                Intent.REPLACE,
            )
            identities = {old.identity for old in earlier if old != trades[old.identity] or not has_same_effect}
            # A plain confirmation undoes no earlier call, so that one is completed.
            if intent is not Intent.CONFIRM:
                submission.supersede_trades(identities)
            corrections.append((submission, identities))
        for submission, identities in corrections:
            if trade := submission.wait_for_batches(identities, slot, deadline):
                raise UnavailableError(
                    f"earlier terms of trade_id {trade.trade_id!r} may still execute; this call's trades were not sent"
                )


def _check_day(day: date) -> date:
    """A `datetime` is a `date` too, but equals none, so it would prove the absence of every trade."""
    if not isinstance(day, date) or isinstance(day, datetime):
        raise InvalidValueError(f"day is {day!r:.80}, expected a datetime.date in UTC")
    return day
