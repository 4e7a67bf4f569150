"""The calls that `Client` and `AsyncClient` share. Each checks its arguments and starts a task of the Rust client."""

import json
import os
import ssl
from collections.abc import Callable, Iterable, Mapping
from datetime import date, datetime
from pathlib import Path
from typing import Any, TypeVar

from hinterland import _native, replies
from hinterland.accounts import Account, AccountList
from hinterland.arguments import convert_height, convert_to_ms, list_trades
from hinterland.books import Book, Cancellation
from hinterland.calls import Call, ReplyParser
from hinterland.chain import Chain
from hinterland.connection import Connection, ConnectionSettings
from hinterland.day_heads import SettledTrades
from hinterland.encoding import Json, encode_name
from hinterland.errors import InvalidValueError
from hinterland.open_items import OpenItem, OpenItemChange
from hinterland.results import FeedBlock, FinalResult, TradeStatus
from hinterland.signing import Signer
from hinterland.tls_roots import export_tls_roots, load_default_tls_roots
from hinterland.trade import Trade, validate_trade_id

T = TypeVar("T")

# What a `read_timeout_s` of 0 means. Every node can be asked in this time.
_SHORT_READ_TIMEOUT_MS = 3000


class BaseClient:
    def __init__(
        self,
        chain: Chain,
        signer: Signer,
        *,
        endpoints: Mapping[str, str] | None = None,
        ssl_context: ssl.SSLContext | None = None,
        tls_roots_file: str | os.PathLike[str] | None = None,
        read_timeout_s: float = 30,
        verified_height: int = 0,
        allow_id_reuse: bool = False,
    ) -> None:
        """`endpoints` replaces the `api_url` of the named nodes. The TLS roots are the certificates of the PEM file
        `tls_roots_file`, or the CA certificates of `ssl_context`. A read raises `UnavailableError` after
        `read_timeout_s`, and never returns state older than `verified_height`. `allow_id_reuse` skips the lookup that
        gives `conflict` to a trade whose identity has a result with an earlier delivery.
        """
        if tls_roots_file and ssl_context:
            raise InvalidValueError("ssl_context and tls_roots_file exclude each other")
        if tls_roots_file:
            tls_roots_pem = Path(tls_roots_file).read_text(errors="replace")
        else:
            tls_roots_pem = export_tls_roots(ssl_context) if ssl_context else load_default_tls_roots()
        read_timeout_ms = convert_to_ms("read_timeout_s", read_timeout_s) or _SHORT_READ_TIMEOUT_MS
        self._settings = ConnectionSettings(
            chain, signer, dict(endpoints or {}), tls_roots_pem, read_timeout_ms, bool(allow_id_reuse)
        )
        self._min_height = convert_height("verified_height", verified_height)
        # By process id. The methods of a dictionary are atomic, whereas a forked child could inherit a held lock.
        self._connections: dict[int, Connection] = {}

    def __getstate__(self) -> dict[str, Any]:
        """A copy opens its own connection."""
        return vars(self) | {"_min_height": self.verified_height, "_connections": {}}

    @property
    def verified_height(self) -> int:
        """The greatest height that this client has verified."""
        heights = [connection.get_verified_height() for connection in self._connections.copy().values()]
        return max([self._min_height, *heights])

    def _start_close(self) -> Call[None] | None:
        self._min_height = self.verified_height
        if (connection := self._connections.pop(os.getpid(), None)) is None:
            return None
        call = connection.start_close()
        self._min_height = max(self._min_height, connection.get_verified_height())
        return call

    def _open_connection(self) -> Connection:
        connection = self._connections.get(os.getpid())
        return connection or self._connections.setdefault(os.getpid(), Connection(self._settings, self.verified_height))

    def _start_read(self, method: str, parse_reply: ReplyParser[T], **arguments: Json) -> Call[T]:
        request = json.dumps({"method": method, **arguments})
        return self._open_connection().start_call(lambda native: native.start_read(request), parse_reply)

    def _select_participant(self, participant: str | None) -> str:
        participant = participant or self._settings.signer.name
        encode_name(participant)
        return participant

    def _synchronize_height(self) -> Call[None]:
        """Makes later reads include every block that is final now. The first read does this by itself."""
        return self._start_read("synchronize_height", lambda *_: None)

    def _get_account(self, participant: str | None = None, *, with_positions: bool = False) -> Call[Account]:
        """Returns the proven account of `participant`, by default the signer."""
        arguments = {"participant": self._select_participant(participant), "with_positions": bool(with_positions)}
        return self._start_read("get_account", replies.parse_account, **arguments)

    def _get_book(self, participant: str | None = None, *, with_paid_obligations: bool = False) -> Call[Book]:
        """Returns the proven headroom and obligations of `participant`, by default the signer."""
        participant, with_paid = self._select_participant(participant), bool(with_paid_obligations)
        return self._start_read(
            "get_book", replies.parse_book, participant=participant, with_paid_obligations=with_paid
        )

    def _list_accounts(self) -> Call[AccountList]:
        """Returns all accounts of one block to an operator or an auditor. It is proven that none is missing."""
        return self._start_read("list_accounts", replies.parse_account_list)

    def _list_cancellations(self, participant: str | None = None) -> Call[list[Cancellation]]:
        """Returns all cancelled trades of `participant`, by default the signer. It is proven that none is missing."""
        participant = self._select_participant(participant)
        return self._start_read("list_cancellations", replies.parse_cancellations, participant=participant)

    def _list_open_items(self, participant: str | None = None) -> Call[list[OpenItem]]:
        """Returns the pending confirmations that `participant`, by default the signer, has signed or awaits."""
        participant = self._select_participant(participant)
        return self._start_read("list_open_items", replies.parse_open_items, participant=participant)

    def _list_settled_trades(
        self, day: date, participant: str | None = None, *, height: int | None = None
    ) -> Call[SettledTrades]:
        """Returns all settled trades of `participant`, by default the signer, whose delivery starts on the UTC `day`.

        It is proven that none is missing up to `height`, which is by default the latest.
        The list includes those that `list_cancellations` returns.
        """
        if height is not None and (height := convert_height("height", height)) < 1:
            raise InvalidValueError(f"height is {height}; the first block has height 1")
        arguments = {"participant": self._select_participant(participant), "day": _format_day(day), "height": height}
        return self._start_read("list_settled_trades", replies.parse_settled_trades, **arguments)

    def _find_trade(self, buyer: str, seller: str, trade_id: str, *, day: date | None = None) -> Call[TradeStatus]:
        """Returns the latest trade with this identity. The status `unknown` has no proof.

        Fails if an archive that may know it does not answer, or if there is none and a search of the blocks times out.
        With the UTC `day` of `delivery_start`, a party or an auditor gets `settled` or `not_settled`, both proven.
        """
        encode_name(buyer)
        encode_name(seller)
        validate_trade_id(trade_id)
        identity = {"buyer": buyer, "seller": seller, "trade_id": trade_id}
        day_text = None if day is None else _format_day(day)
        return self._start_read("find_trade", replies.parse_trade_status, **identity, day=day_text)

    def _find_earlier_results(self, trades: Iterable[Trade]) -> Call[dict[Trade, FinalResult]]:
        """Returns those of `trades` whose identity's latest result has an earlier delivery, each with that result.

        `submit` makes the same lookup. A result is proven, and its absence is the word of two nodes that keep the
        permanent record. With fewer than three archives, one suffices if no other answers.
        """
        trade_list = list_trades(trades)

        def parse_reply(indexes: list[int], results: list[_native.ProvenResult]) -> dict[Trade, FinalResult]:
            pairs = zip(indexes, replies.parse_results(results), strict=True)
            return {trade_list[index]: result for index, result in pairs}

        return self._open_connection().start_call(lambda native: native.start_lookup(trade_list), parse_reply)

    def _start_feed(self, after_height: int, after_cursor: str | None, follow: bool) -> Call[replies.FeedStart]:
        if after_cursor is not None and after_height:
            raise InvalidValueError("after_height and after_cursor exclude each other")
        cursor = str(convert_height("after_height", after_height) if after_cursor is None else after_cursor)
        return self._start_read("start_feed", replies.parse_feed_start, cursor=cursor, follow=bool(follow))

    def _read_feed_page(self, cursor: str, follow: bool) -> Call[list[FeedBlock]]:
        return self._start_read("read_feed_page", replies.parse_feed_page, cursor=cursor, follow=bool(follow))

    def _create_poll(self, participant: str | None) -> Callable[[], Call[list[OpenItemChange]]]:
        """Returns the function that waits for the next changes of the open items."""
        arguments = _native.Watcher(), self._select_participant(participant)
        connection = self._open_connection()
        return lambda: connection.start_call(
            lambda native: native.start_poll(*arguments), replies.parse_open_item_changes
        )


def _format_day(day: date) -> str:
    """A `datetime` is a `date` too, but its day depends on the time zone."""
    if not isinstance(day, date) or isinstance(day, datetime):
        raise InvalidValueError(f"day is {day!r:.80}, expected a datetime.date in UTC")
    return day.isoformat()
