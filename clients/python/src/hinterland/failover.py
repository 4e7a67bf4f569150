"""Repeats a request across nodes until one gives a verified answer. Each `deadline` is a value of `time.monotonic`."""

import logging
import math
import random
import time
from collections import Counter, deque
from collections.abc import Callable, Generator, Iterable, Iterator
from dataclasses import dataclass
from queue import Empty, SimpleQueue
from threading import Thread
from typing import Generic, TypeVar

from hinterland.chain import Chain
from hinterland.connections import Exchange, thread_state
from hinterland.downloads import LONG_BODY_BYTES, DownloadMonitor
from hinterland.errors import AccessDeniedError, KeyRefusedError, UnavailableError
from hinterland.transport import NODE_ERRORS, NodeError

T = TypeVar("T")

# A deadline that allows one round of requests.
SINGLE_ATTEMPT = -math.inf
_SINGLE_ATTEMPT_TIMEOUT_S = 60
_VERIFICATION_TIMEOUT_S = 60
_HEDGE_DELAY_S = 0.25
_RETRY_DELAY_S = 0.1
# The number of failures that each start one further request. Later ones start two.
_SEQUENTIAL_FAILURE_COUNT = 2

logger = logging.getLogger("hinterland")


class UnconfirmedError(NodeError):
    """A node has given an answer without a proof, and too few others have given the same one."""


class TokenExpiryError(AccessDeniedError):
    """A quorum of validators refuses the expiry of the token, so the client's clock is wrong."""


@dataclass(frozen=True)
class Hedging:
    """When further nodes are asked while earlier requests continue."""

    first_delay_s: float = _HEDGE_DELAY_S
    initial_count: int = 1
    """How many answers the caller needs."""
    max_count: int = 256
    is_repeated: bool = True
    """Whether another round starts once every node has failed."""
    waits_for_copies: bool = False
    """Whether the deadline is extended while `initial_count` long answers share the link."""


DEFAULT_HEDGING = Hedging()


@dataclass(frozen=True)
class Answer(Generic[T]):
    node: str
    result: T | Exception


class _Requests(Generic[T]):
    """The requests of one round. They run in daemon threads, so a silent node does not delay the exit."""

    def __init__(self, request: Callable[[str], T], copy_count: int) -> None:
        self._copy_count = copy_count
        self.running: dict[str, Exchange] = {}
        self._request = request
        self._answers = SimpleQueue[tuple[Exchange, Answer[T]]]()

    def start_requests(self, nodes: deque[str], count: int) -> None:
        for _ in range(min(count, len(nodes))):
            node = nodes.popleft()
            self.running[node] = Exchange(self._copy_count)
            Thread(target=self._run_request, args=(node, self.running[node]), daemon=True).start()

    def cancel_request(self, node: str) -> None:
        self.running.pop(node).is_cancelled = True

    def wait_for_answer(self, timeout_s: float) -> Answer[T] | None:
        try:
            exchange, answer = self._answers.get(timeout=max(timeout_s, 0))
        except Empty:
            return None
        if self.running.get(answer.node) is not exchange:
            return None
        del self.running[answer.node]
        if isinstance(answer.result, Exception) and not isinstance(answer.result, NODE_ERRORS):
            raise answer.result
        return answer

    def finish_requests(self) -> Iterator[Answer[T]]:
        """Fails the requests that wait for the network, and waits for the verification of complete responses."""
        for exchange in self.running.values():
            exchange.is_cancelled = True
        deadline = time.monotonic() + _VERIFICATION_TIMEOUT_S
        while self.running:
            is_late = time.monotonic() >= deadline
            for node in [node for node, exchange in self.running.items() if is_late or exchange.blocked_since]:
                self.cancel_request(node)
                yield Answer(node, NodeError("no response before the timeout"))
            if self.running and (answer := self.wait_for_answer(_RETRY_DELAY_S)):
                yield answer

    def _run_request(self, node: str, exchange: Exchange) -> None:
        thread_state.exchange = exchange
        try:
            self._answers.put((exchange, Answer(node, self._request(node))))
        except Exception as error:
            self._answers.put((exchange, Answer(node, error)))


def query_nodes(
    nodes: Iterable[str], request: Callable[[str], T], deadline: float, hedging: Hedging = DEFAULT_HEDGING
) -> Generator[Answer[T]]:
    """Calls `request` with the nodes in order, and yields the answers as they arrive. Closing it cancels the rest.

    The number of requests doubles whenever all have been blocked for a hedge delay. A `DownloadMonitor` adds and
    cancels requests while one makes progress, and only then is a node that has failed asked again.
    """
    if deadline == SINGLE_ATTEMPT:
        deadline = time.monotonic() + _SINGLE_ATTEMPT_TIMEOUT_S
    unasked = deque(nodes)
    failed = deque[str]()
    requests = _Requests(request, hedging.initial_count if hedging.waits_for_copies else 1)
    running = requests.running
    monitor = DownloadMonitor(time.monotonic())
    hedge_delay_s = hedging.first_delay_s
    answer_count = 0
    unconfirmed_nodes: set[str] = set()

    def start_requests(count: int) -> None:
        requests.start_requests(unasked, min(count, hedging.max_count - len(running)))

    try:
        start_requests(hedging.initial_count)
        while running and (now := time.monotonic()) < deadline:
            hedge_at = max(exchange.blocked_since or now for exchange in running.values()) + hedge_delay_s
            if hedge_at <= now:
                # On a saturated link a download often pauses, and each further one would slow it down.
                is_saturated = any(it.is_downloading and it.byte_count > LONG_BODY_BYTES for it in running.values())
                # One of the first copies is an honest node's, so only the link delays them all.
                awaits_first_copy = hedging.waits_for_copies and not failed
                if not is_saturated and not awaits_first_copy:
                    start_requests(len(running))
                hedge_delay_s = _HEDGE_DELAY_S
                hedge_at = now + _HEDGE_DELAY_S
            if hedging.initial_count == 1:
                for node in monitor.take_redundant_nodes(running, now):
                    requests.cancel_request(node)
                    unasked.append(node)
                if any(exchange.is_downloading for exchange in running.values()) and monitor.take_probe(now):
                    requests.start_requests(unasked or failed, 1)
            else:
                if hedging.waits_for_copies:
                    monitor.record_copies(running, hedging.initial_count, len(unconfirmed_nodes), now)
                if unconfirmed_nodes and monitor.take_probe(now):
                    requests.start_requests(unasked or failed, len(running))
            deadline = max(deadline, monitor.min_deadline)
            if not (answer := requests.wait_for_answer(min(hedge_at, deadline, now + _HEDGE_DELAY_S) - now)):
                continue
            yield answer
            if isinstance(answer.result, Exception):
                failed.append(answer.node)
            if isinstance(answer.result, UnconfirmedError) and answer.node not in unconfirmed_nodes:
                unconfirmed_nodes.add(answer.node)
                if len(unconfirmed_nodes) < hedging.initial_count:
                    continue
            answer_count += 1
            if time.monotonic() < deadline:
                start_requests(1 if answer_count <= _SEQUENTIAL_FAILURE_COUNT else 2)
        yield from requests.finish_requests()
    finally:
        for node in list(running):
            requests.cancel_request(node)


def _classify_denial(error: Exception) -> type[AccessDeniedError] | None:
    if not isinstance(error, NodeError):
        return None
    if error.code == "unauthenticated":
        return TokenExpiryError if error.height is None else KeyRefusedError
    return AccessDeniedError if error.code in ("forbidden", "unknown_participant") else None


class Failover:
    """Asks the node of the given roles that answered last, and then the others in a random order."""

    def __init__(self, chain: Chain, start_epoch_search: Callable[[], None], *roles: str) -> None:
        self._chain = chain
        self._start_epoch_search = start_epoch_search
        self._roles = roles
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

    def call_until_success(self, request: Callable[[str], T], deadline: float, hedging: Hedging = DEFAULT_HEDGING) -> T:
        """Returns the first result of `request`. At `deadline`, raises `UnavailableError`."""
        errors: dict[str, str] = {}
        denials: dict[str, type[AccessDeniedError]] = {}
        failure_count = 0
        while True:
            for answer in query_nodes(self.list_nodes(), request, deadline, hedging):
                node = answer.node
                result = answer.result
                if not isinstance(result, Exception):
                    self._nodes = sorted(self._nodes, key=lambda name: name != node)
                    return result
                errors[node] = f"{result!r:.300}"
                logger.info("request failed: %s: %s", node, errors[node])
                self.demote_node(node)
                if self._epoch_count != len(self._chain.node_sets):
                    denials.clear()
                    break
                node_set = self._chain.node_sets[-1]
                if node.startswith("validator") and (denial := _classify_denial(result)):
                    denials[node] = denial
                    if Counter(denials.values())[denial] >= node_set.get_quorum_size():
                        raise denial(str(result))
                failure_count += not isinstance(result, UnconfirmedError)
                if failure_count > node_set.get_fault_tolerance():
                    self._start_epoch_search()
            else:
                time.sleep(max(min(_RETRY_DELAY_S, deadline - time.monotonic()), 0))
            if time.monotonic() >= deadline or not hedging.is_repeated:
                raise UnavailableError("no verified response before the timeout", errors)
