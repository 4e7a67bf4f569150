"""Converts the arguments of a call. A database driver or NumPy has its own types of numbers."""

import math
from collections.abc import Iterable
from contextlib import suppress

from hinterland.errors import InvalidTradeError, InvalidValueError
from hinterland.trade import Trade


def convert_height(name: str, height: int) -> int:
    with suppress(TypeError, ValueError, ArithmeticError):
        if int(height) == height and 0 <= int(height) < 2**64:
            return int(height)
    raise InvalidValueError(f"{name} is {height!r:.80}, expected an integer from 0 to 2^64 - 1")


def convert_to_ms(name: str, timeout_s: float) -> int:
    """Accepts a negative or an infinite `timeout_s`."""
    with suppress(TypeError, ValueError, ArithmeticError):
        return math.ceil(1000 * float(min(max(timeout_s, 0), 10**8)))
    raise InvalidValueError(f"{name} is {timeout_s!r:.80}, expected a number of seconds")


def list_trades(trades: Iterable[Trade]) -> list[Trade]:
    try:
        iterator = iter(trades)
    except TypeError:
        raise InvalidValueError(f"trades has type {type(trades).__name__}, expected an iterable of Trade") from None
    trade_list = list(iterator)
    for index, trade in enumerate(trade_list):
        if not isinstance(trade, Trade):
            raise InvalidTradeError(f"trades[{index}] has type {type(trade).__name__}, expected Trade", index)
    return trade_list
