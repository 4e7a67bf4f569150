"""A task of the Rust client, for which a thread or a coroutine waits."""

import asyncio
import atexit
import json
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextvars import copy_context
from functools import wraps
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from hinterland import _native, errors
from hinterland.diagnostics import log_queued_warnings
from hinterland.encoding import Json
from hinterland.waiting import await_completion, wait_for_completion

T = TypeVar("T")
S = TypeVar("S")
F = TypeVar("F", bound=Callable[..., object])
P = ParamSpec("P")

ReplyParser = Callable[[Json, list[_native.ProvenResult]], T]

# So many trades take about 10 ms to convert.
_MAX_INLINE_ITEM_COUNT = 500
_JSON_BYTES_PER_ITEM = 256


@atexit.register
def _flush_at_exit() -> None:
    _native.flush_trust_files()
    log_queued_warnings()


def create_exception(failure: Json) -> errors.HinterlandError:
    exception_class: type[errors.HinterlandError] = getattr(errors, f"{failure['exception']}Error")
    if exception_class is errors.UnavailableError:
        return errors.UnavailableError(failure["message"], failure["node_errors"])
    if exception_class is errors.InvalidTradeError:
        return errors.InvalidTradeError(failure["message"], failure["index"])
    if issubclass(exception_class, errors.CursorMismatchError):
        return exception_class(failure["message"], failure["return_height"])
    return exception_class(failure["message"])


async def run_conversion(convert: Callable[[], T], item_count: int) -> T:
    """Keeps a long conversion off the event loop if a thread can start.

    The loop's default executor may be full, and refuses work once the main thread has returned.
    """
    if item_count <= _MAX_INLINE_ITEM_COUNT:
        return convert()
    future = Future[T]()
    future.set_running_or_notify_cancel()

    def complete_future() -> None:
        try:
            future.set_result(convert())
        except BaseException as error:
            future.set_exception(error)

    try:
        threading.Thread(target=copy_context().run, args=[complete_future], name="hinterland", daemon=True).start()
    except RuntimeError:
        complete_future()
    return await asyncio.wrap_future(future)


class Call(Generic[T]):
    """A running task. An exception during the wait, such as `KeyboardInterrupt` or a cancellation, aborts it."""

    def __init__(self, task: _native.Task, parse_reply: ReplyParser[T], item_count: int = 0) -> None:
        """`item_count` is the number of values that `parse_reply` converts besides the reply."""
        self._task = task
        self._parse_reply = parse_reply
        self._item_count = item_count

    def wait_for_result(self) -> T:
        try:
            completion = wait_for_completion(self._task)
        finally:
            self._task.abort()
        return self._parse_completion(*completion)

    async def await_result(self) -> T:
        try:
            has_failed, text, results = await await_completion(self._task)
        finally:
            self._task.abort()
        item_count = self._item_count + len(text) // _JSON_BYTES_PER_ITEM + len(results)
        return await run_conversion(lambda: self._parse_completion(has_failed, text, results), item_count)

    def _parse_completion(self, has_failed: bool, text: str, results: list[_native.ProvenResult]) -> T:
        if has_failed:
            raise create_exception(json.loads(text))
        return self._parse_reply(json.loads(text), results)


def _publish_name(method: F) -> F:
    """A bound method is pickled by its `__name__`, which `wraps` has copied from the private method."""
    method.__qualname__ = method.__name__ = method.__name__.removeprefix("_")
    return method


def create_blocking_method(start: Callable[Concatenate[S, P], Call[T]]) -> Callable[Concatenate[S, P], T]:
    @wraps(start)
    def run_call(self: S, /, *arguments: P.args, **options: P.kwargs) -> T:
        return start(self, *arguments, **options).wait_for_result()

    return _publish_name(run_call)


def create_async_method(
    start: Callable[Concatenate[S, P], Call[T]],
) -> Callable[Concatenate[S, P], Coroutine[Any, Any, T]]:
    @wraps(start)
    async def run_call(self: S, /, *arguments: P.args, **options: P.kwargs) -> T:
        return await start(self, *arguments, **options).await_result()

    return _publish_name(run_call)
