"""A task of the Rust client, for which a thread or a coroutine waits."""

import asyncio
import atexit
import itertools
import json
import logging
import os
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from functools import wraps
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from hinterland import _native, errors
from hinterland.encoding import Json

T = TypeVar("T")
S = TypeVar("S")
F = TypeVar("F", bound=Callable[..., object])
P = ParamSpec("P")

ReplyParser = Callable[[Json, list[_native.ProvenResult]], T]
_Completion = tuple[str, str, list[_native.ProvenResult]]

logger = logging.getLogger("hinterland")


class _Dispatcher:
    """Completes the futures of one process from a daemon thread, which the first call starts."""

    def __init__(self) -> None:
        self._futures: dict[int, Future[_Completion]] = {}
        self._task_ids = itertools.count(1)
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None

    def start_task(self, start: Callable[[int], _native.Task]) -> tuple[_native.Task, Future[_Completion]]:
        future = Future[_Completion]()
        future.set_running_or_notify_cancel()
        with self._lock:
            task_id = next(self._task_ids)
            if self._thread is None:
                thread = threading.Thread(target=self._dispatch_events, name="hinterland", daemon=True)
                thread.start()
                self._thread = thread
        self._futures[task_id] = future
        try:
            return start(task_id), future
        except BaseException:
            self._futures.pop(task_id, None)
            raise

    def _dispatch_events(self) -> None:
        while True:
            self._dispatch_event(*_native.receive_event())

    def _dispatch_event(self, kind: str, task_id: int, text: str, results: list[_native.ProvenResult]) -> None:
        if kind == "warning":
            logger.warning("%.1000s", text)
        elif future := self._futures.pop(task_id, None):
            future.set_result((kind, text, results))


def _replace_dispatcher() -> None:
    global _dispatcher
    _dispatcher = _Dispatcher()


_dispatcher = _Dispatcher()
os.register_at_fork(after_in_child=_replace_dispatcher)
atexit.register(_native.flush_trust_files)


def create_exception(failure: Json) -> errors.HinterlandError:
    exception_class: type[errors.HinterlandError] = getattr(errors, f"{failure['exception']}Error")
    if exception_class is errors.UnavailableError:
        return errors.UnavailableError(failure["message"], failure["node_errors"])
    if exception_class is errors.InvalidTradeError:
        return errors.InvalidTradeError(failure["message"], failure["index"])
    if issubclass(exception_class, errors.CursorMismatchError):
        return exception_class(failure["message"], failure["return_height"])
    return exception_class(failure["message"])


def convert_to_ms(timeout_s: float) -> int:
    """Accepts a negative or an infinite `timeout_s`."""
    return round(1000 * min(max(timeout_s, 0), 10**8))


class Call(Generic[T]):
    """A running task. An exception during the wait, such as `KeyboardInterrupt` or a cancellation, aborts it."""

    def __init__(self, start: Callable[[int], _native.Task], parse_reply: ReplyParser[T]) -> None:
        self._task, self._future = _dispatcher.start_task(start)
        self._parse_reply = parse_reply

    def wait_for_result(self) -> T:
        try:
            completion = self._future.result()
        finally:
            self._task.abort()
        return self._parse_completion(*completion)

    async def await_result(self) -> T:
        try:
            completion = await asyncio.wrap_future(self._future)
        finally:
            self._task.abort()
        # A long reply takes seconds to convert.
        return await asyncio.to_thread(self._parse_completion, *completion)

    def _parse_completion(self, kind: str, text: str, results: list[_native.ProvenResult]) -> T:
        if kind == "failure":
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
