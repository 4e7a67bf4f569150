"""Runs at most one DNS lookup per name, outside the requests' timeouts, and keeps the last addresses of each."""

import os
import socket
import threading
import time
from concurrent.futures import Future, wait

import httpcore

# Exceeds the 10 s that glibc takes if two of three nameservers are down.
_LOOKUP_TIMEOUT_S = 12
# How long after the start of a lookup the previous addresses are used.
_REFRESH_TIMEOUT_S = 0.1

_addresses: dict[str, list[str]] = {}
_pending_lookups: dict[str, tuple[float, Future[None]]] = {}
os.register_at_fork(after_in_child=_pending_lookups.clear)


def resolve_host(host: str) -> list[str]:
    """Returns the IP addresses of `host`, in the order in which to try them."""
    new_lookup = (time.monotonic(), Future[None]())
    started_at, result = lookup = _pending_lookups.setdefault(host, new_lookup)
    if lookup is new_lookup:
        threading.Thread(target=_look_up_host, args=(host, result), daemon=True).start()
    wait([result], started_at + _REFRESH_TIMEOUT_S - time.monotonic() if host in _addresses else _LOOKUP_TIMEOUT_S)
    if host not in _addresses:
        cause = result.exception() if result.done() else f"no answer after {_LOOKUP_TIMEOUT_S} s"
        raise httpcore.ConnectError(f"the DNS lookup of {host} failed: {cause}") from (
            cause if isinstance(cause, OSError) else None
        )
    return _addresses[host]


def demote_address(host: str, address: str) -> None:
    """Makes later connections to `host` try its other addresses first."""
    _addresses[host] = sorted(_addresses[host], key=lambda other: other == address)


def _look_up_host(host: str, result: Future[None]) -> None:
    try:
        addresses = [str(entry[4][0]) for entry in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
        if set(addresses) != set(_addresses.get(host, [])):
            _addresses[host] = addresses
        result.set_result(None)
    except (OSError, UnicodeError) as error:
        result.set_exception(error)
    finally:
        del _pending_lookups[host]
