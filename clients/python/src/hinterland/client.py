"""The blocking client."""

from collections.abc import Iterable, Iterator
from typing import Self

from hinterland.base_client import BaseClient
from hinterland.calls import create_blocking_method
from hinterland.open_items import OpenItemChange
from hinterland.results import FeedBlock
from hinterland.submission import Submission
from hinterland.trade import Trade


class Client(BaseClient):
    """Submits trades and reads the ledger as `signer`. Calls block without the GIL, and threads may share a client."""

    find_earlier_results = create_blocking_method(BaseClient._find_earlier_results)
    find_trade = create_blocking_method(BaseClient._find_trade)
    get_account = create_blocking_method(BaseClient._get_account)
    get_book = create_blocking_method(BaseClient._get_book)
    list_accounts = create_blocking_method(BaseClient._list_accounts)
    list_cancellations = create_blocking_method(BaseClient._list_cancellations)
    list_open_items = create_blocking_method(BaseClient._list_open_items)
    list_settled_trades = create_blocking_method(BaseClient._list_settled_trades)
    synchronize_height = create_blocking_method(BaseClient._synchronize_height)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Stops sending, ends the running calls and writes the trust file. A later call connects again."""
        if call := self._start_close():
            call.wait_for_result()

    def submit(self, trades: Iterable[Trade], timeout_s: float | None = None, *, replace: bool = False) -> Submission:
        """Confirms `trades`, and waits until final blocks have executed them or `timeout_s` has passed.

        If any trade is invalid, raises `InvalidTradeError` and sends nothing. Submitting a trade again is always safe.
        A trade whose terms differ from the signer's pending confirmation gets `mismatch`, unless `replace` is set.
        """
        submission = Submission(self._open_connection(), trades)
        return submission._start_submission("replace" if replace else "confirm", timeout_s).wait_for_result()

    def withdraw(self, trades: Iterable[Trade], timeout_s: float | None = None) -> Submission:
        """Withdraws the signer's pending confirmations of `trades`, permanently. It waits as `submit` does.

        Each outcome is `withdrawn`, the final result that came first, or a refusal such as `not_pending`.
        If it stops a correction of this client, it withdraws the earlier terms, which its resolution then has.
        """
        return Submission(self._open_connection(), trades)._start_submission("withdraw", timeout_s).wait_for_result()

    def watch_open_items(self, participant: str | None = None) -> Iterator[OpenItemChange]:
        """Yields every open item and then each change, such as the other party's mismatch. It waits through outages."""
        start_poll = self._create_poll(participant)
        while True:
            yield from start_poll().wait_for_result()

    def read_feed(
        self, after_height: int = 0, *, after_cursor: str | None = None, follow: bool = False
    ) -> Iterator[FeedBlock]:
        """Yields every block after `after_cursor` or `after_height`, up to the latest or, with `follow`, indefinitely.

        With `follow` it waits through stalls and outages.
        Raises `CursorMismatchError` if the chain does not contain the block of `after_cursor` or the last one yielded,
        if it ends before `after_height`, or if a restore may have abandoned the block at `after_height`.
        """
        start = self._start_feed(after_height, after_cursor, follow).wait_for_result()
        cursor, height = start.cursor, start.height
        while follow or height < start.current_height:
            for block in self._read_feed_page(cursor, follow).wait_for_result():
                cursor, height = block.cursor, block.height
                yield block
