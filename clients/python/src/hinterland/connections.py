"""Connections whose reads end at a deadline.

A timeout of each read does not suffice, because a node can send 1xx responses or single bytes indefinitely.
"""

import ssl
import threading
import time
from typing import Any

import httpcore

# A response of which this much arrives per hedge delay is not requested from a further node.
_PROGRESS_BYTES = 256 << 10


class Exchange:
    """The network activity of one thread."""

    def __init__(self) -> None:
        self.deadline = 0.0
        self.blocked_since: float | None = None
        """When the current request started or last made progress, or `None` between requests."""
        self._byte_count = 0

    def record_bytes(self, byte_count: int) -> None:
        self._byte_count += byte_count
        if self._byte_count >= _PROGRESS_BYTES:
            self._byte_count = 0
            self.blocked_since = time.monotonic()


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.exchange = Exchange()


thread_state = _ThreadState()


class _DeadlineStream(httpcore.NetworkStream):
    def __init__(self, stream: httpcore.NetworkStream) -> None:
        self._stream = stream

    def read(self, max_bytes: int, timeout: float | None = None) -> bytes:
        remaining_s = thread_state.exchange.deadline - time.monotonic()
        if remaining_s <= 0:
            raise httpcore.ReadTimeout("timed out")
        data = self._stream.read(max_bytes, min(timeout or remaining_s, remaining_s))
        thread_state.exchange.record_bytes(len(data))
        return data

    def write(self, buffer: bytes, timeout: float | None = None) -> None:
        self._stream.write(buffer, timeout)

    def close(self) -> None:
        self._stream.close()

    def start_tls(
        self, ssl_context: ssl.SSLContext, server_hostname: str | None = None, timeout: float | None = None
    ) -> httpcore.NetworkStream:
        return _DeadlineStream(self._stream.start_tls(ssl_context, server_hostname, timeout))

    def get_extra_info(self, info: str) -> Any:
        return self._stream.get_extra_info(info)


class _DeadlineBackend(httpcore.SyncBackend):
    def connect_tcp(self, *arguments: Any, **options: Any) -> httpcore.NetworkStream:
        return _DeadlineStream(super().connect_tcp(*arguments, **options))


def create_pool(ssl_context: ssl.SSLContext | None) -> httpcore.ConnectionPool:
    return httpcore.ConnectionPool(
        ssl_context=ssl_context or httpcore.default_ssl_context(),
        max_connections=None,
        max_keepalive_connections=20,
        keepalive_expiry=5,
        network_backend=_DeadlineBackend(),
    )
