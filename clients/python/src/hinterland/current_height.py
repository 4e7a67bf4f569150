"""Finds a height that is at least that of every block that is already final, with no stored state.

A quorum has voted on the certificate of a final block, so every quorum includes an honest validator whose
`certified_height` is at least that block's. Fewer validators prove nothing: they may be cut off from a chain that
advances.
"""

import math
import statistics
import time
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from queue import Empty, SimpleQueue
from threading import Thread

from hinterland.chain import Chain, NodeSet
from hinterland.encoding import encode_u64, require_type
from hinterland.epochs import EpochFinder
from hinterland.errors import UnavailableError, require_equal
from hinterland.failover import SINGLE_ATTEMPT, Hedging, query_nodes
from hinterland.limits import MAX_SMALL_BODY_BYTES
from hinterland.transport import NODE_ERRORS, Transport

_MAX_THREAD_COUNT = 64
_STATUS_TIMEOUT_S = 2.5
# How long further answers are awaited after a quorum's, because they outvote a height that is too great.
_EXTRA_ANSWER_TIMEOUT_S = 0.1
_RETRY_DELAY_S = 0.1
_EPOCH_SEARCH_TIMEOUT_S = 0.5
_HEDGING = Hedging(max_count=8)


@dataclass(frozen=True)
class _Status:
    state: str
    certified_height: int = 0
    clock_offset_s: float = 0
    error: str | None = None


class _StatusRequests:
    """Asks `nodes` in daemon threads, so that a silent node delays neither a read nor the exit.

    An answer counts in later rounds too, because on a slow link no single round reaches a quorum.
    """

    def __init__(self, chain: Chain, transport: Transport, nodes: list[str]) -> None:
        self.serving: dict[str, _Status] = {}
        self.errors = dict.fromkeys(nodes, "no response before the timeout")
        self._serving_urls: set[str] = set()
        self._chain = chain
        self._transport = transport
        self._outstanding_nodes: set[str] = set()
        self._unasked_nodes: list[str] = []
        self._answers: SimpleQueue[tuple[str, _Status]] = SimpleQueue()

    def start_round(self) -> None:
        """Asks the nodes that neither serve reads nor have a request outstanding."""
        nodes = [node for node in self.errors if node not in self.serving and node not in self._outstanding_nodes]
        thread_count = min(len(nodes), _MAX_THREAD_COUNT - len(self._outstanding_nodes))
        self._outstanding_nodes.update(nodes)
        self._unasked_nodes[:0] = nodes
        for _ in range(max(thread_count, 1)):
            Thread(target=self._send_requests, daemon=True).start()

    def close(self) -> None:
        self._unasked_nodes.clear()

    def collect_answers(self, timeout_s: float, serving_count: float = math.inf) -> None:
        """Waits until all nodes have answered, `serving_count` of them serve reads, or `timeout_s` has passed."""
        deadline = time.monotonic() + timeout_s
        with suppress(Empty):
            while self._outstanding_nodes and len(self.serving) < serving_count:
                node, answer = self._answers.get(timeout=max(deadline - time.monotonic(), 0))
                self._outstanding_nodes.remove(node)
                self.errors[node] = answer.error or f"state is {answer.state}"
                url = self._transport.get_url(node)
                if url in self._serving_urls:
                    self.errors[node] = f"another validator has the same URL {url}"
                elif answer.state in ("active", "stalled"):
                    self._serving_urls.add(url)
                    self.serving[node] = answer

    def _send_requests(self) -> None:
        with suppress(IndexError):
            while node := self._unasked_nodes.pop():
                try:
                    self._answers.put((node, self._fetch_status(node)))
                except NODE_ERRORS as error:
                    self._answers.put((node, _Status("unreachable", error=f"{error!r:.300}")))

    def _fetch_status(self, node: str) -> _Status:
        response = self._transport.request_json(node, "/v1/status", MAX_SMALL_BODY_BYTES)
        require_equal("chain_id", response["chain_id"], self._chain.id.hex())
        require_equal("name", response["name"], node)
        if response["finalized_height"] is None:
            return _Status(response["state"])
        finalized_height = require_type(response["finalized_height"], int)
        certified_height = require_type(response.get("certified_height", finalized_height), int)
        encode_u64(response["time_ms"])
        return _Status(response["state"], certified_height, response["time_ms"] / 1000 - time.time())


@dataclass(frozen=True)
class HeightSynchronizer:
    chain: Chain
    transport: Transport
    verify_height: Callable[[int, str], None]
    """Raises the verified height to at least the given one, with a header from the given node."""
    epoch_finder: EpochFinder
    deadline: float

    def run(self, *, is_repeated: bool) -> int:
        """Returns the height, or raises `UnavailableError` at `deadline` or, unless `is_repeated`, after one round."""
        while True:
            node_set = self.chain.node_sets[-1]
            with closing(_StatusRequests(self.chain, self.transport, node_set.list_names("validator"))) as validators:
                if (height := self._run_rounds(node_set, validators, is_repeated=is_repeated)) is not None:
                    # Most of a quorum is honest.
                    offsets_s = [status.clock_offset_s for status in validators.serving.values()]
                    self.transport.clock_offset_s = statistics.median_low(offsets_s)
                    return height

    def _run_rounds(self, node_set: NodeSet, validators: _StatusRequests, *, is_repeated: bool) -> int | None:
        """Returns `None` once an epoch after that of `node_set` is known."""
        quorum_size = node_set.get_quorum_size()
        while True:
            previous_count = len(validators.serving)
            validators.start_round()
            height = self._verify_quorum_height(validators, quorum_size)
            serving_count = len(validators.serving)
            # A search would compete with the statuses that are still arriving.
            has_progress = is_repeated and serving_count > previous_count and self.deadline != SINGLE_ATTEMPT
            if height is None and not has_progress and self.chain.node_sets[-1] is node_set:
                self.epoch_finder.start_search()
                self.epoch_finder.wait_for_search(min(self._get_timeout_s(), _EPOCH_SEARCH_TIMEOUT_S))
            if self.chain.node_sets[-1] is not node_set:
                return None
            if height is not None:
                return height
            if not is_repeated or time.monotonic() + _RETRY_DELAY_S >= self.deadline:
                reason = f"{serving_count} of {len(validators.errors)} validators serve reads, expected {quorum_size}"
                if serving_count >= quorum_size:
                    reason = "the latest certified block is not final"
                raise UnavailableError(f"the current height is unknown: {reason}", validators.errors)
            time.sleep(_RETRY_DELAY_S)

    def _get_timeout_s(self) -> float:
        """Returns the timeout of one step, which leaves time for the later steps and for the read."""
        if self.deadline == SINGLE_ATTEMPT:
            return _STATUS_TIMEOUT_S
        return min(_STATUS_TIMEOUT_S, max(self.deadline - time.monotonic(), 0) / 3)

    def _call_until_success(self, nodes: list[str], request: Callable[[str], object]) -> bool:
        answers = query_nodes(nodes, request, time.monotonic() + self._get_timeout_s(), _HEDGING)
        return any(not isinstance(answer.result, Exception) for answer in answers)

    def _verify_quorum_height(self, validators: _StatusRequests, quorum_size: int) -> int | None:
        """Verifies a final block whose height no `certified_height` of some quorum exceeds."""
        validators.collect_answers(self._get_timeout_s(), quorum_size)
        deadline = time.monotonic() + 2 * self._get_timeout_s()
        node_set = self.chain.node_sets[-1]
        while len(validators.serving) >= quorum_size and time.monotonic() < deadline:
            validators.collect_answers(_EXTRA_ANSWER_TIMEOUT_S)
            height = sorted(status.certified_height for status in validators.serving.values())[quorum_size - 1]
            # The previous epoch's quorum finalized the start block, so this epoch's quorum may lack it.
            height = max(height, self.chain.get_start_height())
            if self._call_until_success(list(validators.serving), partial(self.verify_height, height)):
                return height
            if self.chain.node_sets[-1] is not node_set:
                break
            time.sleep(_RETRY_DELAY_S)
        return None
