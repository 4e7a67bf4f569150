"""HTTP requests to one node."""

import json
import ssl
import time
from collections.abc import Callable, Mapping
from urllib.parse import urlencode, urlsplit

import httpcore

from hinterland.chain import Chain
from hinterland.connections import ProcessPools, find_proxy_url, thread_state
from hinterland.encoding import Json
from hinterland.limits import MAX_SMALL_BODY_BYTES
from hinterland.signing import Signer

# Returns the final limit on a response that exceeds `max_bytes`, given the bytes that have arrived.
LimitExtension = Callable[[bytearray], int]

TOKEN_LIFETIME_S = 300
# The limit on the handshake, the header and each progress of the body. A node waits up to 2 s for `min_height`.
_READ_TIMEOUT_S = 4
# A client learns from these routes whether a node has been removed.
_PUBLIC_PATHS = ("/v1/status", "/v1/blocks/", "/v1/epochs")
_HTTP_ERRORS = (
    httpcore.TimeoutException,
    httpcore.NetworkError,
    httpcore.ProtocolError,
    httpcore.UnsupportedProtocol,
    httpcore.ProxyError,
)


class NodeError(Exception):
    """One node failed or returned an error. `code` is the API's error code, if there is one."""

    def __init__(self, message: str, code: str | None = None, height: int | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.height = height


class NodeTimeoutError(NodeError):
    """A request made no progress in time."""


# A response is untrusted JSON, so accessing it can raise any of these.
NODE_ERRORS = (NodeError, ValueError, LookupError, TypeError, AttributeError, RecursionError)


class Transport:
    def __init__(
        self, chain: Chain, signer: Signer, endpoints: Mapping[str, str], ssl_context: ssl.SSLContext | None
    ) -> None:
        self._chain = chain
        self._signer = signer
        self._endpoints = endpoints
        self._pools = ProcessPools(ssl_context)
        self.clock_offset_s = 0.0
        """The validators' time minus the local time."""

    def close(self) -> None:
        self._pools.close()

    def get_time_s(self) -> float:
        """Returns the validators' Unix time."""
        return time.time() + self.clock_offset_s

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
        """Sends a GET, or a POST if `body` is given.

        A token works on every node, so none goes to a removed node or a public route.
        """
        headers = {}
        if node not in self._chain.node_sets[-1].nodes:
            raise NodeError("the node has been removed")
        if not path.startswith(_PUBLIC_PATHS):
            token = self._signer.create_token(self._chain, int((self.get_time_s() + TOKEN_LIFETIME_S) * 1000))
            headers["Authorization"] = f"Bearer {token}"
        content = None if body is None else json.dumps(body).encode()
        if content:
            headers["Content-Type"] = "application/json"
        target = f"{path}?{urlencode(query)}" if query else path
        return self._send_request(
            self.get_url(node) + target, headers, content, _READ_TIMEOUT_S, max_bytes, extend_limit
        )

    def fetch_public_json(self, url: str, max_bytes: int) -> Json:
        return self._send_request(url, {}, None, _READ_TIMEOUT_S, max_bytes)

    def send_batch(self, node: str, body: bytes, timeout_s: float) -> None:
        headers = {"Content-Type": "application/octet-stream"}
        self._send_request(f"{self.get_url(node)}/v1/batches", headers, body, timeout_s, MAX_SMALL_BODY_BYTES)

    def get_url(self, node: str) -> str:
        urls = (node_set.nodes[node]["api_url"] for node_set in self._chain.node_sets[::-1] if node in node_set.nodes)
        return (self._endpoints.get(node) or next(urls)).rstrip("/")

    def list_urls(self) -> list[str]:
        """Returns the distinct URLs of the nodes of all known epochs, starting with the latest."""
        entries = (entry for node_set in self._chain.node_sets[::-1] for entry in node_set.nodes.items())
        return list(dict.fromkeys((self._endpoints.get(name) or node["api_url"]).rstrip("/") for name, node in entries))

    def _send_request(
        self,
        url: str,
        headers: dict[str, str],
        body: bytes | None,
        timeout_s: float,
        max_bytes: int,
        extend_limit: LimitExtension | None = None,
    ) -> Json:
        method = "GET" if body is None else "POST"
        # The default of httpcore lacks the brackets of an IPv6 literal.
        header_list = [("Host", urlsplit(url).netloc.rpartition("@")[2]), *headers.items()]
        extensions = {"timeout": {"connect": timeout_s, "write": timeout_s}}
        exchange = thread_state.exchange
        if exchange.is_cancelled:
            raise NodeTimeoutError("no response before the timeout")
        content = bytearray()
        proxy_url = find_proxy_url(url)
        exchange.start_timer(timeout_s)
        try:
            pool = self._pools.get_pool(proxy_url)
            with pool.stream(method, url, headers=header_list, content=body, extensions=extensions) as response:
                is_success = 200 <= response.status < 300
                if not is_success:
                    max_bytes = MAX_SMALL_BODY_BYTES
                    extend_limit = None
                exchange.start_timer(timeout_s)
                for chunk in response.iter_stream():
                    content += chunk
                    exchange.record_body_bytes(len(chunk))
                    if len(content) > max_bytes and extend_limit:
                        max_bytes = extend_limit(content)
                        extend_limit = None
                        # The requests of `extend_limit` have used the same exchange.
                        exchange.start_timer(timeout_s)
                    if len(content) > max_bytes:
                        raise NodeError(f"the response exceeds {max_bytes} bytes")
        except _HTTP_ERRORS as error:
            error_type = NodeTimeoutError if isinstance(error, httpcore.TimeoutException) else NodeError
            proxy = proxy_url and urlsplit(proxy_url).netloc.rpartition("@")[2]
            route = f" (through the proxy {proxy} of HTTPS_PROXY)" if proxy else ""
            raise error_type(f"{type(error).__name__}: {error}{route}") from error
        finally:
            exchange.blocked_since = None
        if not is_success:
            raise _parse_error(response.status, content)
        return json.loads(content)


def _parse_error(status: int, content: bytearray) -> NodeError:
    try:
        value = json.loads(content)
        return NodeError(f"status {status}, {value['code']}: {value['message']}", value["code"], value.get("height"))
    except NODE_ERRORS:
        return NodeError(f"status {status}: {bytes(content[:200])!r}")
