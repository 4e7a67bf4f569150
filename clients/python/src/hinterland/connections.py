"""Connections whose reads end at a deadline, and that any thread may close.

A timeout of each read does not suffice, because a node can send 1xx responses or single bytes indefinitely.
"""

import errno
import os
import socket
import ssl
import threading
import time
from contextlib import suppress
from ipaddress import ip_address
from typing import Any
from urllib.parse import unquote_to_bytes, urlsplit
from urllib.request import getproxies, proxy_bypass
from weakref import WeakKeyDictionary

import httpcore

from hinterland.resolver import demote_address, resolve_host

# A request makes progress whenever this much of its response's body has arrived.
PROGRESS_BYTES = 4 << 10
# By how much the headers and the chunk framing of a response may exceed its body.
_MAX_OVERHEAD_BYTES = 256 << 10
# The connect timeout for an address of a host that has further ones.
_ATTEMPT_TIMEOUT_S = 1.5

# The id of the process that created each pool.
_pool_owners = WeakKeyDictionary[httpcore.ConnectionPool, int]()


class Exchange:
    """The network activity of one thread."""

    def __init__(self, copy_count: int = 1) -> None:
        """`copy_count` bodies share the link, so each may take that many times longer to make progress."""
        self._copy_count = copy_count
        self.blocked_since: float | None = None
        """When the current request started or last made progress, or `None` between requests."""
        self.byte_count = 0
        """The length of the bodies that have arrived, over all requests."""
        self.is_cancelled = False
        self._timeout_s = 0.0
        self._deadline = 0.0
        self._overhead_bytes = 0

    @property
    def is_downloading(self) -> bool:
        return self.byte_count > 0 and self.blocked_since is not None

    def start_timer(self, timeout_s: float) -> None:
        """Lets reads fail after `timeout_s` without progress."""
        self._timeout_s = timeout_s * self._copy_count
        self._overhead_bytes = 0
        self.record_progress()

    def record_body_bytes(self, byte_count: int) -> None:
        if self.byte_count % PROGRESS_BYTES + byte_count >= PROGRESS_BYTES:
            self.record_progress()
        self.byte_count += byte_count
        self._overhead_bytes -= 2 * byte_count

    def read_stream(self, stream: httpcore.NetworkStream, max_bytes: int) -> bytes:
        remaining_s = self._deadline - time.monotonic()
        if remaining_s <= 0 or self.is_cancelled:
            raise httpcore.ReadTimeout("timed out")
        if self._overhead_bytes > _MAX_OVERHEAD_BYTES:
            raise httpcore.ReadError(f"the framing exceeds the body by over {_MAX_OVERHEAD_BYTES} bytes")
        data = stream.read(max_bytes, remaining_s)
        self._overhead_bytes += len(data)
        return data

    def record_progress(self) -> None:
        self.blocked_since = time.monotonic()
        self._deadline = self.blocked_since + self._timeout_s


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.exchange = Exchange()


thread_state = _ThreadState()


class _DeadlineStream(httpcore.NetworkStream):
    def __init__(self, stream: httpcore.NetworkStream) -> None:
        self._stream = stream
        self._io_lock = threading.Lock()
        self._close_lock = threading.RLock()

    def read(self, max_bytes: int, timeout: float | None = None) -> bytes:
        with self._io_lock:
            return thread_state.exchange.read_stream(self._stream, max_bytes)

    def write(self, buffer: bytes, timeout: float | None = None) -> None:
        with self._io_lock:
            self._stream.write(buffer, timeout)

    def close(self) -> None:
        """Interrupts another thread's read or write, and frees the descriptor only after that call has returned.

        OpenSSL keeps the descriptor's number during a call, and would use whichever file gets that number next.
        """
        with self._close_lock:
            with suppress(OSError):
                # `SSLSocket.shutdown` would switch to plaintext.
                socket.socket.shutdown(self._stream.get_extra_info("socket"), socket.SHUT_RDWR)
            with self._io_lock:
                self._stream.close()

    def start_tls(
        self, ssl_context: ssl.SSLContext, server_hostname: str | None = None, timeout: float | None = None
    ) -> httpcore.NetworkStream:
        return _DeadlineStream(self._stream.start_tls(ssl_context, server_hostname, timeout))

    def get_extra_info(self, info: str) -> Any:
        return self._stream.get_extra_info(info)


class _DeadlineBackend(httpcore.SyncBackend):
    def connect_tcp(
        self, host: str, port: int, timeout: float | None = None, *arguments: Any, **options: Any
    ) -> httpcore.NetworkStream:
        try:
            *first_addresses, last_address = resolve_host(host)
            for address in first_addresses:
                try:
                    stream = super().connect_tcp(address, port, _ATTEMPT_TIMEOUT_S, *arguments, **options)
                    break
                except (httpcore.ConnectError, httpcore.ConnectTimeout):
                    demote_address(host, address)
            else:
                stream = super().connect_tcp(last_address, port, timeout, *arguments, **options)
        except httpcore.ConnectError as error:
            if getattr(error.__cause__, "errno", None) in (errno.EMFILE, errno.ENFILE):
                _close_idle_connections()
            raise
        thread_state.exchange.record_progress()
        return _DeadlineStream(stream)


def _close_idle_connections() -> None:
    """Frees the descriptors of all clients of this process. A pool expires connections only while it is in use."""
    for reference in _pool_owners.keyrefs():
        if (pool := reference()) and _pool_owners[pool] == os.getpid():
            for connection in pool.connections:
                if connection.is_idle():
                    connection.close()


def find_proxy_url(url: str) -> str | None:
    """Returns `HTTPS_PROXY` if it applies. A proxy could read the tokens in plain HTTP, and has another loopback."""
    parts = urlsplit(url)
    host = parts.hostname or ""
    with suppress(ValueError):
        if host == "localhost" or ip_address(host).is_loopback:
            return None
    proxy_url = getproxies().get("https") if parts.scheme == "https" else None
    if not proxy_url or proxy_bypass(host):
        return None
    return proxy_url if "://" in proxy_url else f"http://{proxy_url}"


def _create_proxy(proxy_url: str) -> httpcore.Proxy:
    parts = urlsplit(proxy_url)
    if parts.scheme != "http":
        raise httpcore.ProxyError("the URL of the proxy must start with http://")
    credentials = (unquote_to_bytes(parts.username), unquote_to_bytes(parts.password or "")) if parts.username else None
    return httpcore.Proxy(proxy_url, credentials)


class ProcessPools:
    """Pools per process, because processes that share a connection after `fork` read each other's responses."""

    def __init__(self, ssl_context: ssl.SSLContext | None) -> None:
        self._ssl_context = ssl_context or httpcore.default_ssl_context()
        self._pools: dict[tuple[int, str | None], httpcore.ConnectionPool] = {}

    def get_pool(self, proxy_url: str | None) -> httpcore.ConnectionPool:
        key = (os.getpid(), proxy_url)
        if key not in self._pools:
            pool = httpcore.ConnectionPool(
                ssl_context=self._ssl_context,
                proxy=_create_proxy(proxy_url) if proxy_url else None,
                max_connections=None,
                max_keepalive_connections=20,
                keepalive_expiry=5,
                network_backend=_DeadlineBackend(),
            )
            _pool_owners[pool] = os.getpid()
            self._pools.setdefault(key, pool)
        return self._pools[key]

    def close(self) -> None:
        for (process_id, _), pool in list(self._pools.items()):
            if process_id == os.getpid():
                pool.close()
