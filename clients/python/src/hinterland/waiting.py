"""Waits for a task of the Rust client, with no thread, lock or fork handler.

A server such as uWSGI may run neither threads nor fork handlers, gevent turns threads into greenlets, and a signal
handler may call the client between any two bytecodes.
"""

import asyncio
import itertools
import os
import select
import time
from contextlib import closing
from weakref import WeakValueDictionary

from hinterland import _native
from hinterland.diagnostics import log_queued_warnings

Completion = tuple[bool, str, list[_native.ProvenResult]]

# A wait logs the queued warnings and detects a fork at this interval.
_WAKE_INTERVAL_S = 0.5
# The least interval for a notifier without a descriptor. A blocking call, of which there may be thousands, sleeps for a
# fraction of the time that it has waited.
_POLL_INTERVAL_S = 0.01
_POLL_FRACTION = 0.1


def wait_for_completion(task: _native.Task) -> Completion:
    started_at = time.monotonic()
    with closing(_native.Notifier()) as notifier:
        task.add_notifier(notifier, 0)
        while True:
            completion = task.take_completion()
            log_queued_warnings()
            if completion:
                return completion
            _wait_until_readable(notifier.get_descriptor(), time.monotonic() - started_at)


def _wait_until_readable(descriptor: int | None, elapsed_s: float) -> None:
    """Looks the functions up at each call, because gevent and eventlet may patch them after the import."""
    if descriptor is None:
        time.sleep(min(max(_POLL_FRACTION * elapsed_s, _POLL_INTERVAL_S), _WAKE_INTERVAL_S))
    elif hasattr(select, "poll"):
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        poller.poll(1000 * _WAKE_INTERVAL_S)
    else:
        # eventlet removes `poll`. Its `select`, unlike the original, accepts descriptors above 1023.
        select.select([descriptor], [], [], _WAKE_INTERVAL_S)


class _LoopWaiter:
    """Shares one descriptor between the calls of one event loop, until the last of them has ended."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._process_id = os.getpid()
        self._keys = itertools.count()
        self._events: dict[int, asyncio.Event] = {}
        self._notifier = _native.Notifier()
        self._descriptor = self._notifier.get_descriptor()
        if self._descriptor is not None:
            loop.add_reader(self._descriptor, self._wake_calls)
        self._timer = self._start_timer()

    @property
    def has_calls(self) -> bool:
        return bool(self._events)

    async def wait_for_task(self, task: _native.Task) -> None:
        key = next(self._keys)
        event = self._events[key] = asyncio.Event()
        try:
            task.add_notifier(self._notifier, key)
            await event.wait()
        finally:
            del self._events[key]
            if not self._events:
                self._close_notifier()

    def _start_timer(self) -> asyncio.TimerHandle:
        delay_s = _POLL_INTERVAL_S if self._descriptor is None else _WAKE_INTERVAL_S
        return self._loop.call_later(delay_s, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer = self._start_timer()
        self._wake_calls()

    def _wake_calls(self) -> None:
        for key in self._notifier.take_keys():
            if event := self._events.get(key):
                event.set()
        log_queued_warnings()

    def _close_notifier(self) -> None:
        self._timer.cancel()
        # A forked child shares the loop's epoll instance with its parent.
        if self._descriptor is not None and self._process_id == os.getpid():
            self._loop.remove_reader(self._descriptor)
        self._notifier.close()


# By process id and `id` of the loop, so that an abandoned loop can be collected.
_loop_waiters: WeakValueDictionary[tuple[int, int], _LoopWaiter] = WeakValueDictionary()


async def await_completion(task: _native.Task) -> Completion:
    loop = asyncio.get_running_loop()
    while True:
        key = os.getpid(), id(loop)
        waiter = _loop_waiters.get(key)
        if waiter is None or not waiter.has_calls:
            waiter = _loop_waiters[key] = _LoopWaiter(loop)
        await waiter.wait_for_task(task)
        if completion := task.take_completion():
            return completion
