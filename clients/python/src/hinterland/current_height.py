"""Finds a height that is at least that of every block that is already final, with no stored state.

A quorum has voted on the certificate of a final block, so every quorum includes an honest validator whose
`certified_height` is at least that block's. If no quorum answers, or the chain is stalled, the result is the greatest
height that any reachable node can prove.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from queue import Empty, SimpleQueue
from threading import Thread

from hinterland.chain import Chain
from hinterland.encoding import require_type
from hinterland.errors import UnavailableError, require_equal
from hinterland.failover import SINGLE_ATTEMPT, Hedging, query_nodes
from hinterland.limits import MAX_SMALL_BODY_BYTES
from hinterland.transport import NODE_ERRORS, Transport

_MAX_THREAD_COUNT = 64
_STATUS_TIMEOUT_S = 2.5
# How long further answers are awaited after a quorum's, because they outvote a height that is too great.
_EXTRA_ANSWER_TIMEOUT_S = 0.1
_RETRY_DELAY_S = 0.1
_HEDGING = Hedging(max_count=8)


@dataclass(frozen=True)
class _Status:
    state: str
    finalized_height: int = 0
    certified_height: int = 0
    error: str | None = None


class _StatusRequests:
    """Asks each of `nodes` once, in daemon threads, so that a silent node delays neither a read nor the exit."""

    def __init__(self, chain: Chain, transport: Transport, nodes: list[str]) -> None:
        self.serving: dict[str, _Status] = {}
        self.syncing_nodes: list[str] = []
        self.errors = dict.fromkeys(nodes, "no response before the timeout")
        self._chain = chain
        self._transport = transport
        self._outstanding_count = len(nodes)
        self._unasked_nodes = list(nodes)
        self._answers: SimpleQueue[tuple[str, _Status]] = SimpleQueue()
        for _ in nodes[:_MAX_THREAD_COUNT]:
            Thread(target=self._send_requests, daemon=True).start()

    def collect_answers(self, timeout_s: float, serving_count: int | None = None) -> None:
        """Waits until all nodes have answered, `serving_count` of them serve reads, or `timeout_s` has passed."""
        deadline = time.monotonic() + timeout_s
        with suppress(Empty):
            while self._outstanding_count and len(self.serving) != serving_count:
                node, answer = self._answers.get(timeout=max(deadline - time.monotonic(), 0))
                self._outstanding_count -= 1
                self.errors[node] = answer.error or f"state is {answer.state}"
                if answer.state in ("active", "stalled"):
                    self.serving[node] = answer
                elif answer.state == "syncing":
                    self.syncing_nodes.append(node)

    def _send_requests(self) -> None:
        with suppress(IndexError):
            while node := self._unasked_nodes.pop():
                try:
                    self._answers.put((node, self._fetch_status(node)))
                except NODE_ERRORS as error:
                    # A refusal such as `syncing` has the node's state as its code.
                    self._answers.put((node, _Status(str(getattr(error, "code", None)), error=f"{error!r:.300}")))

    def _fetch_status(self, node: str) -> _Status:
        response = self._transport.request_json(node, "/v1/status", MAX_SMALL_BODY_BYTES)
        require_equal("chain_id", response["chain_id"], self._chain.id.hex())
        if response["finalized_height"] is None:
            return _Status(response["state"])
        finalized_height = require_type(response["finalized_height"], int)
        certified_height = require_type(response.get("certified_height", finalized_height), int)
        return _Status(response["state"], finalized_height, certified_height)


@dataclass(frozen=True)
class HeightSynchronizer:
    chain: Chain
    transport: Transport
    verify_height: Callable[[int, str], None]
    """Raises the verified height to at least the given one, with a header from the given node."""
    fetch_epochs: Callable[[str], object]
    deadline: float

    def run(self) -> None:
        """Raises `UnavailableError` if no node serves reads before `deadline`."""
        while True:
            node_set = self.chain.node_sets[-1]
            validators = _StatusRequests(self.chain, self.transport, node_set.list_names("validator"))
            is_verified = self._verify_quorum_height(validators, node_set.get_quorum_size())
            errors = validators.errors
            if not is_verified:
                nodes = [name for name in node_set.nodes if not name.startswith("validator")]
                others = _StatusRequests(self.chain, self.transport, nodes)
                others.collect_answers(self._get_timeout_s())
                is_verified = self._verify_reported_heights(validators, others)
                errors = errors | others.errors
            if self.chain.node_sets[-1] is not node_set:
                continue
            if is_verified:
                return
            if time.monotonic() + _RETRY_DELAY_S >= self.deadline:
                raise UnavailableError("no node serves reads before the timeout", errors)
            time.sleep(_RETRY_DELAY_S)

    def _get_timeout_s(self) -> float:
        """Returns the timeout of one step, which leaves time for the later steps and for the read."""
        if self.deadline == SINGLE_ATTEMPT:
            return _STATUS_TIMEOUT_S
        return min(_STATUS_TIMEOUT_S, max(self.deadline - time.monotonic(), 0) / 3)

    def _call_until_success(self, nodes: list[str], request: Callable[[str], object]) -> bool:
        answers = query_nodes(nodes, request, time.monotonic() + self._get_timeout_s(), _HEDGING)
        return any(not isinstance(answer.result, Exception) for answer in answers)

    def _verify_quorum_height(self, validators: _StatusRequests, quorum_size: int) -> bool:
        """Verifies a final block whose height no `certified_height` of some quorum exceeds."""
        validators.collect_answers(self._get_timeout_s(), quorum_size)
        deadline = time.monotonic() + 2 * self._get_timeout_s()
        while len(validators.serving) >= quorum_size and time.monotonic() < deadline:
            validators.collect_answers(_EXTRA_ANSWER_TIMEOUT_S)
            height = sorted(status.certified_height for status in validators.serving.values())[quorum_size - 1]
            if self._call_until_success(list(validators.serving), partial(self.verify_height, height)):
                return True
            time.sleep(_RETRY_DELAY_S)
        return False

    def _verify_reported_heights(self, validators: _StatusRequests, others: _StatusRequests) -> bool:
        """Verifies the greatest `finalized_height` that has a proof. Returns whether any node serves reads."""
        statuses = validators.serving | others.serving

        def follow_node(node: str) -> None:
            if node in statuses:
                self.verify_height(statuses[node].finalized_height, node)
            else:
                self.fetch_epochs(node)

        # A node that has left reports the state `syncing`.
        nodes = [*statuses, *validators.syncing_nodes, *others.syncing_nodes]
        deadline = time.monotonic() + self._get_timeout_s()
        list(query_nodes(nodes, follow_node, deadline, Hedging(initial_count=len(nodes))))
        return bool(statuses)
