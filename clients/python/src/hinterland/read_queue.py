"""The reads that a submission needs besides its feed. One that keeps failing blocks neither the others nor the feed."""

import heapq
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from hinterland.errors import UnavailableError

_MIN_TIMEOUT_S = 4.0
_MAX_TIMEOUT_S = 32.0
# After how long the feed is read again.
_RUN_DURATION_S = 2


@dataclass(order=True)
class _Read:
    timeout_s: float
    priority: int
    function: Callable[[float], None] = field(compare=False)


class ReadQueue:
    def __init__(self) -> None:
        self._reads: list[_Read] = []
        self._paused_until = -math.inf

    def __len__(self) -> int:
        return len(self._reads)

    def add_read(self, function: Callable[[float], None], height: int = 0) -> None:
        """`function` takes a deadline. Greater heights are read first, because older blocks may be pruned."""
        heapq.heappush(self._reads, _Read(_MIN_TIMEOUT_S, -height, function))

    def run_reads(self, deadline: float) -> None:
        """Raises the first failure. That read is repeated after the others, with twice the timeout."""
        end = min(deadline, time.monotonic() + _RUN_DURATION_S)
        while self._reads and self._paused_until <= (start := time.monotonic()) < end:
            read = heapq.heappop(self._reads)
            try:
                read.function(min(deadline, start + read.timeout_s))
            except BaseException as error:
                if isinstance(error, UnavailableError):
                    read.timeout_s = min(2 * read.timeout_s, _MAX_TIMEOUT_S)
                    # The feed gets as much time as the failure took.
                    self._paused_until = 2 * time.monotonic() - start
                heapq.heappush(self._reads, read)
                raise
