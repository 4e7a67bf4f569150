"""HTTP requests to one node, and failover between nodes."""

import json
import logging
import random
import ssl
import time
from collections.abc import Callable, Mapping
from typing import TypeVar

import httpx

from hinterland.chain import Chain
from hinterland.encoding import Json
from hinterland.errors import AccessDeniedError, UnavailableError
from hinterland.limits import MAX_SMALL_BODY_BYTES
from hinterland.signing import Signer

T = TypeVar("T")
# Returns the final limit on a response that exceeds `max_bytes`, given the bytes that have arrived.
LimitExtension = Callable[[bytearray], int]

TOKEN_LIFETIME_S = 300
_MAX_RESPONSE_TIME_S = 60
# A node waits up to 2 s for `min_height`.
_READ_TIMEOUT = httpx.Timeout(4, connect=1)
_SEND_TIMEOUT = httpx.Timeout(1)
_RETRY_DELAY_S = 0.1
_DENIAL_CODES = ("unauthenticated", "forbidden", "unknown_participant")

_logger = logging.getLogger("hinterland")


class NodeError(Exception):
    """One node failed or returned an error. `code` is the API's error code, if there is one."""

    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message)
        self.code = code


# A response is untrusted JSON, so accessing it can raise any of these.
NODE_ERRORS = (NodeError, ValueError, LookupError, TypeError, AttributeError, RecursionError)


class Transport:
    def __init__(
        self, chain: Chain, signer: Signer, endpoints: Mapping[str, str], ssl_context: ssl.SSLContext | None
    ) -> None:
        self._chain = chain
        self._signer = signer
        self._endpoints = endpoints
        self._http = httpx.Client(verify=ssl_context or True, trust_env=False, headers={"Accept-Encoding": "identity"})

    def close(self) -> None:
        self._http.close()

    def request_json(
        self,
        node: str,
        path: str,
        max_bytes: int,
        *,
        extend_limit: LimitExtension | None = None,
        body: Json = None,
        **query: int | str,
    ) -> Json:
        """Sends an authenticated GET, or a POST if `body` is given."""
        token = self._signer.create_token(self._chain, int((time.time() + TOKEN_LIFETIME_S) * 1000))
        method, headers = "GET" if body is None else "POST", {"Authorization": f"Bearer {token}"}
        return self._send_request(
            node, method, path, max_bytes, extend_limit, params=query, json=body, headers=headers, timeout=_READ_TIMEOUT
        )

    def send_batch(self, node: str, body: bytes) -> None:
        headers = {"Content-Type": "application/octet-stream"}
        self._send_request(
            node, "POST", "/v1/batches", MAX_SMALL_BODY_BYTES, content=body, headers=headers, timeout=_SEND_TIMEOUT
        )

    def _get_url(self, node: str) -> str:
        urls = (node_set.nodes[node]["api_url"] for node_set in self._chain.node_sets[::-1] if node in node_set.nodes)
        return (self._endpoints.get(node) or next(urls)).rstrip("/")

    def _send_request(
        self,
        node: str,
        method: str,
        path: str,
        max_bytes: int,
        extend_limit: LimitExtension | None = None,
        **options: Json,
    ) -> Json:
        deadline = time.monotonic() + _MAX_RESPONSE_TIME_S
        content = bytearray()
        try:
            with self._http.stream(method, self._get_url(node) + path, **options) as response:
                if not response.is_success:
                    max_bytes, extend_limit = MAX_SMALL_BODY_BYTES, None
                for chunk in response.iter_raw():
                    content += chunk
                    if len(content) > max_bytes and extend_limit:
                        max_bytes, extend_limit = extend_limit(content), None
                    if len(content) > max_bytes or time.monotonic() > deadline:
                        raise NodeError(f"the response exceeds {max_bytes} bytes or {_MAX_RESPONSE_TIME_S} s")
        except (httpx.HTTPError, httpx.InvalidURL) as error:
            raise NodeError(f"{type(error).__name__}: {error}") from error
        value = json.loads(content)
        if not response.is_success:
            raise NodeError(f"status {response.status_code}, {value['code']}: {value['message']}", value["code"])
        return value


class Failover:
    """Keeps using one node of the given roles until it fails, and then the next in a random order."""

    def __init__(self, chain: Chain, *roles: str) -> None:
        self._chain = chain
        self._roles = roles
        self._epoch_count = 0
        self._nodes: list[str] = []

    def list_nodes(self) -> list[str]:
        """Returns the latest epoch's nodes, in order of preference."""
        if self._epoch_count != len(self._chain.node_sets):
            self._epoch_count, self._nodes = len(self._chain.node_sets), []
            for role in self._roles:
                names = self._chain.node_sets[-1].list_names(role)
                self._nodes += random.sample(names, len(names))
        return list(self._nodes)

    def demote_node(self, node: str) -> None:
        self._nodes.sort(key=lambda name: name == node)

    def call_every_node(self, request: Callable[[str], None], deadline: float) -> None:
        """Calls `request` once with each node. If every call fails, continues as `call_until_success` does."""
        nodes, failure_count = self.list_nodes(), 0
        for node in nodes:
            try:
                request(node)
            except NODE_ERRORS as error:
                failure_count += 1
                _logger.info("request failed: %s: %.300r", node, error)
        if nodes and failure_count == len(nodes):
            self.call_until_success(request, deadline)

    def call_until_success(self, request: Callable[[str], T], deadline: float) -> T:
        """Calls `request` with one node after another. At `deadline`, raises `UnavailableError`."""
        errors: dict[str, str] = {}
        denying_validators: set[str] = set()
        while True:
            for node in self.list_nodes():
                try:
                    return request(node)
                except NODE_ERRORS as error:
                    errors[node] = f"{node}: {error!r:.300}"
                    _logger.info("request failed: %s", errors[node])
                    self.demote_node(node)
                    if isinstance(error, NodeError) and error.code in _DENIAL_CODES and node.startswith("validator"):
                        denying_validators.add(node)
                        if len(denying_validators) >= self._chain.node_sets[-1].get_quorum_size():
                            raise AccessDeniedError(str(error)) from None
                if time.monotonic() >= deadline:
                    raise UnavailableError("no verified response before the timeout; " + "; ".join(errors.values()))
            time.sleep(_RETRY_DELAY_S)
