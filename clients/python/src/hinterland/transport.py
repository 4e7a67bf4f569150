"""HTTP requests to one node."""

import json
import ssl
import time
from collections.abc import Callable, Mapping
from urllib.parse import urlencode

import httpcore

from hinterland.chain import Chain
from hinterland.connections import create_pool, thread_state
from hinterland.encoding import Json
from hinterland.limits import MAX_SMALL_BODY_BYTES
from hinterland.signing import Signer

# Returns the final limit on a response that exceeds `max_bytes`, given the bytes that have arrived.
LimitExtension = Callable[[bytearray], int]

TOKEN_LIFETIME_S = 300
_CONNECT_TIMEOUT_S = 1
# The limit on the wait for the header, and for each part of the body. A node waits up to 2 s for `min_height`.
_READ_TIMEOUT_S = 4
_SEND_TIMEOUT_S = 1
# The limit on a body that may exceed `MAX_SMALL_BODY_BYTES`.
_LONG_BODY_TIMEOUT_S = 60
_HTTP_ERRORS = (httpcore.TimeoutException, httpcore.NetworkError, httpcore.ProtocolError, httpcore.UnsupportedProtocol)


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
        self._http = create_pool(ssl_context)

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
        headers = {"Authorization": f"Bearer {token}"}
        content = None if body is None else json.dumps(body).encode()
        if content:
            headers["Content-Type"] = "application/json"
        target = f"{path}?{urlencode(query)}" if query else path
        return self._send_request(node, target, headers, content, _READ_TIMEOUT_S, max_bytes, extend_limit)

    def send_batch(self, node: str, body: bytes) -> None:
        headers = {"Content-Type": "application/octet-stream"}
        self._send_request(node, "/v1/batches", headers, body, _SEND_TIMEOUT_S, MAX_SMALL_BODY_BYTES)

    def _get_url(self, node: str) -> str:
        urls = (node_set.nodes[node]["api_url"] for node_set in self._chain.node_sets[::-1] if node in node_set.nodes)
        return (self._endpoints.get(node) or next(urls)).rstrip("/")

    def _send_request(
        self,
        node: str,
        target: str,
        headers: dict[str, str],
        body: bytes | None,
        timeout_s: float,
        max_bytes: int,
        extend_limit: LimitExtension | None = None,
    ) -> Json:
        method = "GET" if body is None else "POST"
        url = self._get_url(node) + target
        extensions = {"timeout": {"connect": _CONNECT_TIMEOUT_S, "read": timeout_s, "write": timeout_s}}
        exchange = thread_state.exchange
        content = bytearray()
        # `extend_limit` sends requests while this one is open.
        outer_state = exchange.deadline, exchange.blocked_since
        exchange.blocked_since = time.monotonic()
        exchange.deadline = exchange.blocked_since + timeout_s
        try:
            with self._http.stream(
                method, url, headers=list(headers.items()), content=body, extensions=extensions
            ) as response:
                is_success = 200 <= response.status < 300
                if not is_success:
                    max_bytes = MAX_SMALL_BODY_BYTES
                    extend_limit = None
                is_long = max_bytes > MAX_SMALL_BODY_BYTES or extend_limit
                exchange.deadline = time.monotonic() + (_LONG_BODY_TIMEOUT_S if is_long else timeout_s)
                for chunk in response.iter_stream():
                    content += chunk
                    if len(content) > max_bytes and extend_limit:
                        max_bytes = extend_limit(content)
                        extend_limit = None
                    if len(content) > max_bytes:
                        raise NodeError(f"the response exceeds {max_bytes} bytes")
        except _HTTP_ERRORS as error:
            raise NodeError(f"{type(error).__name__}: {error}") from error
        finally:
            exchange.deadline, exchange.blocked_since = outer_state
        value = json.loads(content)
        if not is_success:
            raise NodeError(f"status {response.status}, {value['code']}: {value['message']}", value["code"])
        return value
