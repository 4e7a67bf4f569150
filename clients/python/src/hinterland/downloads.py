"""Tells a slow link from a slow node, by comparing concurrent downloads of one response.

While a body arrives, a further node is asked from time to time. If that one is much faster, the first node is the
bottleneck, and both continue. Otherwise the link is, so the later download is cancelled and the deadline is extended.
"""

import math
from collections.abc import Mapping

from hinterland.connections import PROGRESS_BYTES, Exchange

_MIN_PROBE_INTERVAL_S = 1.0
_MAX_PROBE_INTERVAL_S = 8.0
_MIN_SAMPLE_S = 0.5
LONG_BODY_BYTES = 16 << 10
# Longer copies do not extend the deadline, because a list in pages may never end.
_MAX_COPY_BYTES = 8 << 20
# By which factor a download must be faster than one that is ahead of it, to continue.
_MIN_SPEEDUP = 2
_MAX_EXTENSION_S = 30
# The average rate of the leading download below which the deadline is not extended.
_MIN_LINK_BYTES_PER_S = 16 << 10


class DownloadMonitor:
    def __init__(self, now: float) -> None:
        self.min_deadline = -math.inf
        """No single node can raise this, because it rises only when two nodes deliver at similar rates."""
        self._started_at = now
        self._answer_count = 0
        self._probed_at = now
        self._probe_interval_s = _MIN_PROBE_INTERVAL_S
        # For each download: when it was first seen, and the `byte_count` of every exchange at that time.
        self._baselines: dict[Exchange, tuple[float, dict[Exchange, int]]] = {}

    def take_probe(self, now: float) -> bool:
        """Returns whether a further node is to be asked now."""
        is_due = now >= self._probed_at + self._probe_interval_s
        if is_due:
            self._probed_at = now
        return is_due

    def take_redundant_nodes(self, running: Mapping[str, Exchange], now: float) -> list[str]:
        """Returns the nodes whose downloads only compete for the link."""
        counts = {exchange: exchange.byte_count for exchange in running.values() if exchange.is_downloading}
        self._baselines = {exchange: self._baselines.get(exchange, (now, counts)) for exchange in counts}
        nodes = [node for node, item in running.items() if item in counts and self._is_redundant(item, counts, now)]
        if nodes:
            self._probed_at = now
            self._probe_interval_s = min(2 * self._probe_interval_s, _MAX_PROBE_INTERVAL_S)
            allowance_s = max(counts.values()) / _MIN_LINK_BYTES_PER_S
            self.min_deadline = min(now + _MAX_EXTENSION_S, self._started_at + allowance_s)
        return nodes

    def record_copies(self, running: Mapping[str, Exchange], copy_count: int, answer_count: int, now: float) -> None:
        """For a read that needs `copy_count` answers, of which one is honest, and that has `answer_count`.

        The link is the limit if that many arrive at once. Each further answer then extends the deadline too.
        """
        # The link's shares are uneven, so before the first answer a copy counts however little of it has arrived.
        min_bytes = LONG_BODY_BYTES if answer_count else 0
        copies = [item for item in running.values() if min_bytes <= item.byte_count < _MAX_COPY_BYTES]
        allowance_s = sum(item.byte_count for item in copies) / _MIN_LINK_BYTES_PER_S
        is_saturated = len(copies) >= copy_count and _MIN_PROBE_INTERVAL_S < now - self._started_at < allowance_s
        if is_saturated or (answer_count > self._answer_count and now < self.min_deadline):
            self._probed_at = now
            self._probe_interval_s = _MAX_PROBE_INTERVAL_S
            self.min_deadline = now + _MAX_EXTENSION_S
        self._answer_count = answer_count

    def _is_redundant(self, exchange: Exchange, counts: dict[Exchange, int], now: float) -> bool:
        seen_at, baseline = self._baselines[exchange]
        gains = {other: count - baseline.get(other, 0) for other, count in counts.items()}
        if now - seen_at < _MIN_SAMPLE_S or gains[exchange] < PROGRESS_BYTES:
            return False
        leading_gains = (gain for other, gain in gains.items() if counts[other] > counts[exchange])
        return gains[exchange] <= _MIN_SPEEDUP * max(leading_gains, default=0)
