"""Finds a height that is at least that of every block that is already final, with no stored state.

A quorum has voted on the certificate of a final block, so every quorum includes an honest validator whose
`certified_height` is at least that block's. If no quorum answers, or the chain is stalled, the result is the greatest
height that any reachable node can prove.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from queue import Empty, SimpleQueue
from threading import Thread

from hinterland.chain import Chain
from hinterland.encoding import require_type
from hinterland.errors import require_equal
from hinterland.limits import MAX_SMALL_BODY_BYTES
from hinterland.transport import NODE_ERRORS, Transport

_MAX_THREAD_COUNT = 64
_STATUS_TIMEOUT_S = 2.5
# How long further answers are awaited after a quorum's, because they outvote a height that is too great.
_EXTRA_ANSWER_TIMEOUT_S = 0.1
_RETRY_DELAY_S = 0.1


@dataclass(frozen=True)
class _Status:
    state: str
    finalized_height: int = 0
    certified_height: int = 0


class _StatusRequests:
    """Asks each of `nodes` once, in daemon threads, so that a silent node delays neither a read nor the exit."""

    def __init__(self, chain: Chain, transport: Transport, nodes: list[str]) -> None:
        self.serving: dict[str, _Status] = {}
        self.syncing_nodes: list[str] = []
        self._chain, self._transport = chain, transport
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
                if answer.state in ("active", "stalled"):
                    self.serving[node] = answer
                elif answer.state == "syncing":
                    self.syncing_nodes.append(node)

    def _send_requests(self) -> None:
        with suppress(IndexError):
            while node := self._unasked_nodes.pop():
                try:
                    self._answers.put((node, self._fetch_status(node)))
                # httpx raises RuntimeError once the client is closed.
                except (*NODE_ERRORS, RuntimeError) as error:
                    # A refusal such as `syncing` has the node's state as its code.
                    self._answers.put((node, _Status(str(getattr(error, "code", None)))))

    def _fetch_status(self, node: str) -> _Status:
        response = self._transport.request_json(node, "/v1/status", MAX_SMALL_BODY_BYTES)
        require_equal("chain_id", response["chain_id"], self._chain.id.hex())
        finalized_height = require_type(response["finalized_height"], int)
        certified_height = require_type(response.get("certified_height", finalized_height), int)
        return _Status(response["state"], finalized_height, certified_height)


@dataclass(frozen=True)
class HeightSynchronizer:
    chain: Chain
    transport: Transport
    verify_height: Callable[[str, int], None]
    """Raises the verified height to at least the given one, with a header from the given node."""
    fetch_epochs: Callable[[str], object]

    def synchronize_height(self, deadline: float) -> bool:
        """Returns false if no node serves reads before `deadline`."""
        while True:
            node_set = self.chain.node_sets[-1]
            validators = _StatusRequests(self.chain, self.transport, node_set.list_names("validator"))
            is_verified = self._verify_quorum_height(validators, node_set.get_quorum_size())
            if not is_verified:
                nodes = node_set.list_names("producer") + node_set.list_names("archive")
                others = _StatusRequests(self.chain, self.transport, nodes)
                others.collect_answers(_STATUS_TIMEOUT_S)
                is_verified = self._verify_reported_heights(validators, others)
            if self.chain.node_sets[-1] is not node_set:
                continue
            if is_verified or time.monotonic() >= deadline:
                return is_verified
            time.sleep(_RETRY_DELAY_S)

    def _verify_quorum_height(self, validators: _StatusRequests, quorum_size: int) -> bool:
        """Verifies a final block whose height no `certified_height` of some quorum exceeds."""
        validators.collect_answers(_STATUS_TIMEOUT_S, quorum_size)
        deadline = time.monotonic() + 2 * _STATUS_TIMEOUT_S
        while len(validators.serving) >= quorum_size:
            for node in list(validators.serving):
                if time.monotonic() >= deadline:
                    return False
                validators.collect_answers(_EXTRA_ANSWER_TIMEOUT_S)
                heights = sorted(status.certified_height for status in validators.serving.values())
                with suppress(*NODE_ERRORS):
                    self.verify_height(node, heights[quorum_size - 1])
                    return True
            time.sleep(_RETRY_DELAY_S)
        return False

    def _verify_reported_heights(self, validators: _StatusRequests, others: _StatusRequests) -> bool:
        """Verifies the greatest `finalized_height` that has a proof. Returns whether any node serves reads."""
        # A node that has left reports the state `syncing`.
        for node in validators.syncing_nodes + others.syncing_nodes:
            with suppress(*NODE_ERRORS):
                self.fetch_epochs(node)
        statuses = validators.serving | others.serving
        for node in sorted(statuses, key=lambda node: -statuses[node].finalized_height):
            with suppress(*NODE_ERRORS):
                self.verify_height(node, statuses[node].finalized_height)
                break
        return bool(statuses)
