"""The client for asyncio."""

from collections.abc import AsyncIterator, Iterable
from typing import Self

from hinterland.base_client import BaseClient
from hinterland.calls import create_async_method
from hinterland.open_items import OpenItemChange
from hinterland.results import FeedBlock
from hinterland.submission import AsyncSubmission
from hinterland.trade import Trade


class AsyncClient(BaseClient):
    """Has the methods of `Client` as coroutines. Cancelling `submit` ends only its wait, not its trades."""

    find_earlier_results = create_async_method(BaseClient._find_earlier_results)
    find_trade = create_async_method(BaseClient._find_trade)
    get_account = create_async_method(BaseClient._get_account)
    get_book = create_async_method(BaseClient._get_book)
    list_accounts = create_async_method(BaseClient._list_accounts)
    list_cancellations = create_async_method(BaseClient._list_cancellations)
    list_open_items = create_async_method(BaseClient._list_open_items)
    list_settled_trades = create_async_method(BaseClient._list_settled_trades)
    synchronize_height = create_async_method(BaseClient._synchronize_height)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """See `Client.close`."""
        if call := self._start_close():
            await call.await_result()

    async def submit(
        self, trades: Iterable[Trade], timeout_s: float | None = None, *, replace: bool = False
    ) -> AsyncSubmission:
        """See `Client.submit`."""
        submission = AsyncSubmission(self._open_connection(), trades)
        return await submission._start_submission("replace" if replace else "confirm", timeout_s).await_result()

    async def withdraw(self, trades: Iterable[Trade], timeout_s: float | None = None) -> AsyncSubmission:
        """See `Client.withdraw`."""
        submission = AsyncSubmission(self._open_connection(), trades)
        return await submission._start_submission("withdraw", timeout_s).await_result()

    async def watch_open_items(self, participant: str | None = None) -> AsyncIterator[OpenItemChange]:
        """See `Client.watch_open_items`."""
        start_poll = self._create_poll(participant)
        while True:
            for change in await start_poll().await_result():
                yield change

    async def read_feed(
        self, after_height: int = 0, *, after_cursor: str | None = None, follow: bool = False
    ) -> AsyncIterator[FeedBlock]:
        """See `Client.read_feed`."""
        start = await self._start_feed(after_height, after_cursor, follow).await_result()
        cursor, height = start.cursor, start.height
        while follow or height < start.current_height:
            for block in await self._read_feed_page(cursor, follow).await_result():
                cursor, height = block.cursor, block.height
                yield block
