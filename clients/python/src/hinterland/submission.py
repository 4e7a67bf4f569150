"""The outcomes of one call's trades, which the Rust client resolves in the background."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NoReturn, TypeVar

from hinterland import _native
from hinterland.arguments import convert_to_ms, list_trades
from hinterland.calls import Call, create_exception, run_conversion
from hinterland.connection import Connection
from hinterland.encoding import Json
from hinterland.errors import HinterlandError, UnavailableError
from hinterland.open_items import OpenItem
from hinterland.replies import create_instances, parse_results
from hinterland.results import FinalResult
from hinterland.trade import Identity, Trade

S = TypeVar("S", bound="BaseSubmission")

_DEFAULT_TIMEOUT_S = 60
# A replacement waits for one block before it is signed, and a batch can miss a slot.
_DEFAULT_TIMEOUT_BLOCKS = 4


class _UnpicklableError(HinterlandError, TypeError):
    """`pickle` and `copy` raise `TypeError` for other objects that cannot be copied."""


def select_timeout_ms(block_interval_ms: int, timeout_s: float | None) -> int:
    """The default is 60 s, and at least four block intervals."""
    default_ms = max(1000 * _DEFAULT_TIMEOUT_S, _DEFAULT_TIMEOUT_BLOCKS * block_interval_ms)
    return default_ms if timeout_s is None else convert_to_ms("timeout_s", timeout_s)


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


class BaseSubmission:
    def __init__(self, connection: Connection, trades: Iterable[Trade]) -> None:
        self.last_error: HinterlandError | None = None
        """The failure during the latest wait that can explain an `unknown` outcome."""
        self._connection = connection
        self._trades = list_trades(trades)
        self._native = _native.Submission()
        self._is_withdrawal = False

    def __reduce__(self) -> NoReturn:
        raise _UnpicklableError("a submission cannot leave its process; pickle the result of get_resolutions()")

    def get_resolutions(self) -> list[Resolution]:
        """Returns the current resolution of each trade, in the order of submission."""
        return self._list_resolutions({})

    def _start_submission(self: S, intent: str, timeout_s: float | None) -> Call[S]:
        def record_failure(value: Json, _: list[_native.ProvenResult]) -> S:
            # Trades may have settled, so the caller needs the submission.
            self.last_error = value[0] and create_exception(value[0])
            return self

        self._is_withdrawal = intent == "withdraw"
        arguments = self._native, self._trades, intent, self._select_timeout_ms(timeout_s)
        return self._connection.start_call(lambda native: native.start_submission(*arguments), record_failure)

    def _start_wait(self, timeout_s: float | None, until_resolved: bool) -> Call[list[Resolution]]:
        def parse_reply(value: Json, _: list[_native.ProvenResult]) -> list[Resolution]:
            failure, items = value
            if failure:
                self.last_error = create_exception(failure)
                if not isinstance(self.last_error, UnavailableError):
                    raise self.last_error
            return self._list_resolutions({item.trade.identity: item for item in map(OpenItem.from_json, items)})

        arguments = self._native, until_resolved, self._select_timeout_ms(timeout_s)
        return self._connection.start_call(lambda native: native.start_wait(*arguments), parse_reply, len(self._trades))

    def _has_ended(self, until_resolved: bool) -> bool:
        """Returns whether a wait can return although the connection is closed or inherited."""
        return not self._connection.is_open and self._get_native().has_outcomes(until_resolved)

    def _get_native(self) -> _native.Submission:
        if self._connection.is_inherited and self._native.is_locked():
            raise UnavailableError("the submission was changing when this process was forked; submit its trades again")
        return self._native

    def _list_resolutions(self, open_items: dict[Identity, OpenItem]) -> list[Resolution]:
        trades = self._trades.copy()
        outcomes, indexes, proven = self._get_native().list_outcomes()
        results: list[FinalResult | None] = [None] * len(trades)
        # A withdrawal that has stopped a correction gets the result of the terms that were pending.
        known_terms = None if self._is_withdrawal else map(trades.__getitem__, indexes)
        for index, result in zip(indexes, parse_results(proven, known_terms), strict=True):
            results[index], trades[index] = result, result.trade
        items = (
            open_items.get(trade.identity) if outcome in ("pending", "mismatch") else None
            for trade, outcome in zip(trades, outcomes, strict=True)
        )
        return create_instances(
            Resolution, len(trades), trade=trades, outcome=outcomes, result=results, open_item=items
        )

    def _select_timeout_ms(self, timeout_s: float | None) -> int:
        return select_timeout_ms(self._connection.chain.parameters["block_interval_ms"], timeout_s)


class Submission(BaseSubmission):
    """The trades of one call of `Client.submit` or `Client.withdraw`."""

    def wait_until_executed(self, timeout_s: float | None = None) -> list[Resolution]:
        """Waits until no outcome is `unknown`, or until the timeout."""
        return self._wait_for_outcomes(timeout_s, until_resolved=False)

    def wait_until_resolved(self, timeout_s: float | None = None) -> list[Resolution]:
        """Waits until no outcome is `unknown` or `pending`, or until the timeout. It then reads each `open_item`."""
        return self._wait_for_outcomes(timeout_s, until_resolved=True)

    def _wait_for_outcomes(self, timeout_s: float | None, *, until_resolved: bool) -> list[Resolution]:
        if self._has_ended(until_resolved):
            return self.get_resolutions()
        return self._start_wait(timeout_s, until_resolved).wait_for_result()


class AsyncSubmission(BaseSubmission):
    """The trades of one call of `AsyncClient.submit` or `AsyncClient.withdraw`."""

    async def wait_until_executed(self, timeout_s: float | None = None) -> list[Resolution]:
        """See `Submission.wait_until_executed`."""
        return await self._wait_for_outcomes(timeout_s, until_resolved=False)

    async def wait_until_resolved(self, timeout_s: float | None = None) -> list[Resolution]:
        """See `Submission.wait_until_resolved`."""
        return await self._wait_for_outcomes(timeout_s, until_resolved=True)

    async def _wait_for_outcomes(self, timeout_s: float | None, *, until_resolved: bool) -> list[Resolution]:
        if self._has_ended(until_resolved):
            return await run_conversion(self.get_resolutions, len(self._trades))
        return await self._start_wait(timeout_s, until_resolved).await_result()
