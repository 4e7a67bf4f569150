"""Repeats a request across nodes until one gives a verified answer. Each `deadline` is a value of `time.monotonic`."""

import logging
import math
import random
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from queue import Empty, SimpleQueue
from threading import Thread
from typing import Generic, TypeVar

from hinterland.chain import Chain
from hinterland.connections import Exchange, thread_state
from hinterland.errors import AccessDeniedError, UnavailableError
from hinterland.transport import NODE_ERRORS, NodeError

T = TypeVar("T")

# A deadline that allows one request, however long it takes.
SINGLE_ATTEMPT = -math.inf
_HEDGE_DELAY_S = 0.25
_RETRY_DELAY_S = 0.1
# The number of failures that each start one further request. Later ones start two.
_SEQUENTIAL_FAILURE_COUNT = 2
_DENIAL_CODES = ("unauthenticated", "forbidden", "unknown_participant")

logger = logging.getLogger("hinterland")


@dataclass(frozen=True)
class Hedging:
    """When further nodes are asked while earlier requests continue."""

    first_delay_s: float = _HEDGE_DELAY_S
    initial_count: int = 1
    max_count: int = 256


DEFAULT_HEDGING = Hedging()
# Each request ends before the next starts, even after the deadline.
NO_HEDGING = Hedging(first_delay_s=math.inf, max_count=1)


@dataclass(frozen=True)
class Answer(Generic[T]):
    node: str
    result: T | Exception


def query_nodes(
    nodes: Iterable[str], request: Callable[[str], T], deadline: float, hedging: Hedging = DEFAULT_HEDGING
) -> Iterator[Answer[T]]:
    """Calls `request` at most once with each node, and yields the answers as they arrive.

    The number of requests doubles whenever all have been blocked for a hedge delay. They run in daemon threads, so a
    silent node delays neither the caller beyond `deadline` nor the exit.
    """
    if deadline == SINGLE_ATTEMPT:
        hedging = NO_HEDGING
    unasked = deque(nodes)
    answers = SimpleQueue[Answer[T]]()
    running: dict[str, Exchange] = {}

    def run_request(node: str, exchange: Exchange) -> None:
        thread_state.exchange = exchange
        try:
            answers.put(Answer(node, request(node)))
        except Exception as error:
            answers.put(Answer(node, error))

    def start_requests(count: int) -> None:
        for _ in range(min(count, len(unasked), hedging.max_count - len(running))):
            node = unasked.popleft()
            running[node] = Exchange()
            Thread(target=run_request, args=(node, running[node]), daemon=True).start()

    start_requests(hedging.initial_count)
    hedge_delay_s = hedging.first_delay_s
    answer_count = 0
    while running:
        now = time.monotonic()
        hedge_at = max(exchange.blocked_since or now for exchange in running.values()) + hedge_delay_s
        if hedge_at <= now:
            start_requests(len(running))
            hedge_delay_s = _HEDGE_DELAY_S
            hedge_at = now + _HEDGE_DELAY_S
        try:
            answer = answers.get(timeout=None if hedging is NO_HEDGING else max(min(hedge_at, deadline) - now, 0))
        except Empty:
            if time.monotonic() >= deadline:
                yield from (Answer(node, NodeError("no response before the timeout")) for node in running)
                return
            continue
        del running[answer.node]
        if isinstance(answer.result, Exception) and not isinstance(answer.result, NODE_ERRORS):
            raise answer.result
        yield answer
        answer_count += 1
        if time.monotonic() < deadline:
            start_requests(1 if answer_count <= _SEQUENTIAL_FAILURE_COUNT else 2)


class Failover:
    """Asks the node of the given roles that answered last, and then the others in a random order."""

    def __init__(self, chain: Chain, *roles: str, hedging: Hedging = DEFAULT_HEDGING) -> None:
        self._chain = chain
        self._roles = roles
        self._hedging = hedging
        self._epoch_count = 0
        self._nodes: list[str] = []

    def list_nodes(self) -> list[str]:
        """Returns the latest epoch's nodes, in order of preference."""
        if self._epoch_count != (epoch_count := len(self._chain.node_sets)):
            role_names = [self._chain.node_sets[epoch_count - 1].list_names(role) for role in self._roles]
            self._nodes = [name for names in role_names for name in random.sample(names, len(names))]
            self._epoch_count = epoch_count
        return list(self._nodes)

    def demote_node(self, node: str) -> None:
        self._nodes = sorted(self._nodes, key=lambda name: name == node)

    def call_every_node(self, request: Callable[[str], None], deadline: float) -> None:
        """Calls `request` once with each node. If every call fails, continues as `call_until_success` does."""
        nodes = self.list_nodes()
        answers = list(query_nodes(nodes, request, deadline, Hedging(initial_count=len(nodes))))
        if answers and all(isinstance(answer.result, Exception) for answer in answers):
            self.call_until_success(request, deadline)

    def call_until_success(self, request: Callable[[str], T], deadline: float, hedging: Hedging | None = None) -> T:
        """Returns the first result of `request`. At `deadline`, raises `UnavailableError`."""
        errors: dict[str, str] = {}
        denying_validators: set[str] = set()
        while True:
            for answer in query_nodes(self.list_nodes(), request, deadline, hedging or self._hedging):
                node = answer.node
                result = answer.result
                if not isinstance(result, Exception):
                    self._nodes = sorted(self._nodes, key=lambda name: name != node)
                    return result
                errors[node] = f"{result!r:.300}"
                logger.info("request failed: %s: %s", node, errors[node])
                self.demote_node(node)
                if isinstance(result, NodeError) and result.code in _DENIAL_CODES and node.startswith("validator"):
                    denying_validators.add(node)
                    if len(denying_validators) >= self._chain.node_sets[-1].get_quorum_size():
                        raise AccessDeniedError(str(result))
                if self._epoch_count != len(self._chain.node_sets):
                    break
            else:
                time.sleep(max(min(_RETRY_DELAY_S, deadline - time.monotonic()), 0))
            if time.monotonic() >= deadline:
                raise UnavailableError("no verified response before the timeout", errors)
