"""Selects the producers for batches, sends to them concurrently, and backs off after status 429."""

import logging
import math
import random
import time
from collections import defaultdict
from collections.abc import Mapping, Set
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from threading import Event, Thread

from hinterland.chain import Chain
from hinterland.limits import MAX_SMALL_BODY_BYTES
from hinterland.transport import NODE_ERRORS, NodeError, NodeTimeoutError, Transport

# Round trips that differ by less than this count as equal.
_NEAR_ROUND_TRIP_S = 0.01
_PROBE_INTERVAL_S = 60
# The first sample includes the handshakes.
_PROBE_SAMPLE_COUNT = 2
_FIRST_PROBE_TIMEOUT_S = 0.5
# The delay after status 429 is random between half of the backoff and all of it.
_MIN_BACKOFF_S = 0.1
_MAX_BACKOFF_S = 1
_RETRY_DELAY_S = 0.2
# How long other producers are preferred after a failure or an omission.
_AVOIDANCE_S = 30
# How long a producer may be silent after the estimated end of the upload.
_SEND_TIMEOUT_S = 1
# The estimated rate of the uplink allows one concurrent batch for each multiple of this.
_BYTES_PER_S_PER_BATCH = 128 << 10
# A producer waits 10 s for a body.
_MIN_UPLINK_BYTES_PER_S = _BYTES_PER_S_PER_BATCH / 10
_MAX_UPLINK_BYTES_PER_S = 2 << 20

_logger = logging.getLogger("hinterland")


@dataclass
class _ProducerState:
    round_trip_s: float = math.inf
    next_probe_at: float = -math.inf
    backoff_s: float = 0
    retry_at: float = -math.inf
    avoided_until: float = -math.inf


class Router:
    """Every producer streams its batches to all nodes, so any can deliver one, and a near one is the fastest."""

    def __init__(self, chain: Chain, transport: Transport) -> None:
        self._chain = chain
        self._transport = transport
        self._states: dict[str, _ProducerState] = defaultdict(_ProducerState)
        self._has_probe = Event()
        self._uplink_bytes_per_s: float = _MAX_UPLINK_BYTES_PER_S

    def list_producers(self) -> list[str]:
        return self._chain.node_sets[-1].list_names("producer")

    def select_producers(self, excluded: Set[str] = frozenset()) -> list[str]:
        """Returns the nearest producers outside `excluded` that may get a request now, in random order."""
        states = {name: self._states[name] for name in self.list_producers() if name not in excluded}
        self._start_probes(states)
        now = time.monotonic()
        available = [name for name, state in states.items() if state.retry_at <= now]
        preferred = [name for name in available if states[name].avoided_until <= now]
        if not preferred:
            return sorted(available, key=lambda name: states[name].avoided_until)[:1]
        limit_s = min(states[name].round_trip_s for name in preferred) + _NEAR_ROUND_TRIP_S
        near = [name for name in preferred if states[name].round_trip_s <= limit_s]
        return random.sample(near, len(near))[: math.ceil(self._uplink_bytes_per_s / _BYTES_PER_S_PER_BATCH)]

    def send_batches(self, bodies: Mapping[str, bytes]) -> dict[str, str]:
        """Sends each producer its body, and returns the error of each that has not acknowledged it."""
        timeout_s = _SEND_TIMEOUT_S + sum(map(len, bodies.values())) / self._uplink_bytes_per_s
        start = time.monotonic()
        errors: dict[str, Exception] = {}
        rates: list[float] = []

        def send_batch(producer: str) -> None:
            if error := self._send_batch(producer, bodies[producer], timeout_s):
                errors[producer] = error
            else:
                rates.append(len(bodies[producer]) / max(time.monotonic() - start, _NEAR_ROUND_TRIP_S))

        with ThreadPoolExecutor(len(bodies)) as executor:
            list(executor.map(send_batch, bodies))
        if any(isinstance(error, NodeTimeoutError) for error in errors.values()):
            self._uplink_bytes_per_s = max(self._uplink_bytes_per_s / 4, _MIN_UPLINK_BYTES_PER_S)
        self._uplink_bytes_per_s = min(max(self._uplink_bytes_per_s, sum(rates)), _MAX_UPLINK_BYTES_PER_S)
        return {producer: f"{error!r:.300}" for producer, error in errors.items()}

    def avoid_producer(self, producer: str) -> None:
        self._states[producer].avoided_until = time.monotonic() + _AVOIDANCE_S

    def _send_batch(self, producer: str, body: bytes, timeout_s: float) -> Exception | None:
        state = self._states[producer]
        try:
            self._transport.send_batch(producer, body, timeout_s)
        except NODE_ERRORS as error:
            if isinstance(error, NodeError) and error.code == "overloaded":
                state.backoff_s = min(max(2 * state.backoff_s, _MIN_BACKOFF_S), _MAX_BACKOFF_S)
                state.retry_at = time.monotonic() + random.uniform(state.backoff_s / 2, state.backoff_s)
            else:
                state.retry_at = time.monotonic() + _RETRY_DELAY_S
                self.avoid_producer(producer)
            _logger.info("request failed: %s: %.300r", producer, error)
            return error
        state.backoff_s /= 2
        return None

    def _start_probes(self, states: Mapping[str, _ProducerState]) -> None:
        due = {name: state for name, state in states.items() if state.next_probe_at <= time.monotonic()}
        for name, state in due.items():
            state.next_probe_at = time.monotonic() + _PROBE_INTERVAL_S
            Thread(target=self._probe_producer, args=(name, state), daemon=True).start()
        if due:
            self._has_probe.wait(_FIRST_PROBE_TIMEOUT_S)

    def _probe_producer(self, producer: str, state: _ProducerState) -> None:
        def measure_round_trip() -> float:
            start = time.monotonic()
            self._transport.request_json(producer, "/v1/status", MAX_SMALL_BODY_BYTES)
            return time.monotonic() - start

        try:
            state.round_trip_s = min(measure_round_trip() for _ in range(_PROBE_SAMPLE_COUNT))
            self._has_probe.set()
        except NODE_ERRORS:
            state.round_trip_s = math.inf
