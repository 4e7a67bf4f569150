"""A proxy of every node of a devnet, which a test uses to refuse requests and to alter responses."""

import json
import threading
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx


def forward_request(node, path, forward):
    return forward()


class ProxyHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        _, node, path = self.path.split("/", 2)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        names = ("Accept", "Authorization", "Content-Type")
        headers = {name: self.headers[name] for name in names if name in self.headers}

        def forward(target=f"/{path}", accept=None):
            url = self.server.node_urls[node] + target
            headers.update({"Accept": accept} if accept else {})
            response = stack.enter_context(self.server.http.stream(self.command, url, content=body, headers=headers))
            if target.startswith("/v1/feed?") and response.is_success:
                return response.status_code, response.iter_raw()
            content = response.read()
            return response.status_code, json.loads(content) if "json" in response.headers["Content-Type"] else content

        with suppress(OSError, httpx.HTTPError), ExitStack() as stack:
            status, value = self.server.intercept(node, f"/{path}", forward)
            content = json.dumps(value).encode() if isinstance(value, dict | list) else value
            if status is not None:
                self.send_response(status)
                if isinstance(content, bytes):
                    self.send_header("Content-Length", str(len(content)))
                    content = [content]
                self.end_headers()
            for chunk in content:
                self.server.write_body(self.wfile, chunk)

    def do_POST(self):
        self.do_GET()

    def log_message(self, *arguments):
        pass


class Proxy(ThreadingHTTPServer):
    """A test replaces `intercept(node, path, forward)`, which returns a status and a body.

    The body is a JSON value, or bytes, or for the streamed feed an iterator of bytes. `forward` accepts another path,
    and another `Accept` header. With the status `None`, the body is an iterator of the whole response's bytes.
    """

    request_queue_size = 128

    def __init__(self, devnet, http):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.http = http
        self.node_urls = devnet.list_node_urls()
        self.endpoints = {name: f"http://127.0.0.1:{self.server_port}/{name}" for name in self.node_urls}
        self.intercept = forward_request
        self.write_body = lambda stream, content: stream.write(content)

    def refuse_requests(self, path_prefix, status, code):
        refusal = status, {"code": code, "message": ""}
        self.intercept = lambda node, path, forward: refusal if path.startswith(path_prefix) else forward()

    def refuse_results(self, status, code):
        """Refuses the reads of stored results, and forwards the lookup of ids that precedes a batch."""
        refusal = status, {"code": code, "message": ""}
        self.intercept = lambda node, path, forward: (
            refusal if path.startswith("/v1/results") and not path.startswith("/v1/results/lookup") else forward()
        )

    def forward_requests(self):
        self.intercept = forward_request


@contextmanager
def start_proxy(devnet):
    limits = httpx.Limits(max_connections=None)
    with httpx.Client(trust_env=False, limits=limits) as http, Proxy(devnet, http) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
