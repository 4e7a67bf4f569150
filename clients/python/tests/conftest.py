import json
import threading
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from devnet import start_devnet


@pytest.fixture(autouse=True)
def isolate_trust_files(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))


@pytest.fixture(scope="session")
def devnet():
    with start_devnet("--participants", 8, "--block-interval-ms", 200) as running_devnet:
        yield running_devnet


@pytest.fixture
def create_client(devnet):
    with ExitStack() as stack:
        yield lambda name, **options: stack.enter_context(devnet.create_client(name, **options))


class ProxyHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        _, node, path = self.path.split("/", 2)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {name: self.headers[name] for name in ("Authorization", "Content-Type") if name in self.headers}

        def forward():
            url = f"{self.server.node_urls[node]}/{path}"
            response = self.server.http.request(self.command, url, content=body, headers=headers)
            return response.status_code, response.json()

        status, value = self.server.intercept(node, f"/{path}", forward)
        content = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        with suppress(OSError):
            self.server.write_body(self.wfile, content)

    def do_POST(self):
        self.do_GET()

    def log_message(self, *arguments):
        pass


@pytest.fixture
def proxy(devnet):
    """A proxy of every node. A test replaces `intercept(node, path, forward)`, which returns a status and a body."""
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server, httpx.Client(trust_env=False) as http:
        server.http = http
        server.node_urls = {node["name"]: node["api_url"] for node in devnet.read_json("devnet.json")["nodes"]}
        server.endpoints = {name: f"http://127.0.0.1:{server.server_port}/{name}" for name in server.node_urls}
        server.intercept = lambda node, path, forward: forward()
        server.write_body = lambda stream, content: stream.write(content)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()
