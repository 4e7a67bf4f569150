"""The client's connections, against a local server that echoes each request."""

import json
import multiprocessing
import os
import resource
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import patch

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hinterland import Chain
from hinterland.chain import NodeSet
from hinterland.transport import NodeError, Transport
from test_vectors import GENESIS, SIGNER

CLIENT_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
CLIENT_CONTEXT.check_hostname = False
CLIENT_CONTEXT.verify_mode = ssl.CERT_NONE


class EchoHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle(self):
        with suppress(OSError):
            super().handle()

    def do_GET(self):
        self.server.delay_response()
        content = json.dumps({"port": self.client_address[1], **self.headers}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *arguments):
        pass


@contextmanager
def start_server(ssl_context=None, delay_response=lambda: None):
    with ThreadingHTTPServer(("127.0.0.1", 0), EchoHandler) as server:
        server.delay_response = delay_response
        if ssl_context:
            server.socket = ssl_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"{'https' if ssl_context else 'http'}://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def create_server_context(path):
    key = Ed25519PrivateKey.generate()
    name = x509.Name.from_rfc4514_string("CN=test")
    now = datetime.now(UTC)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now + timedelta(days=1)).sign(key, None)
    encoding = serialization.Encoding.PEM
    key_text = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path.write_bytes(key_text + certificate.public_bytes(encoding))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path)
    return context


def create_transport(url, chain=None):
    return Transport(chain or Chain(GENESIS), SIGNER, {"validator-0": url}, CLIENT_CONTEXT)


def send_request(transport, path="/v1/directory"):
    return transport.request_json("validator-0", path, 1 << 16)


def run_in_fork(function):
    process = multiprocessing.get_context("fork").Process(target=function)
    process.start()
    process.join()
    assert process.exitcode == 0


def test_closing_during_a_tls_request_leaves_files_that_are_opened_next_unchanged(tmp_path):
    has_request, has_files = threading.Event(), threading.Event()
    path = tmp_path / "receipts"
    content = b"SQLite format 3" * 100
    path.write_bytes(content)

    def delay_response():
        has_request.set()
        has_files.wait()

    with start_server(create_server_context(tmp_path / "key.pem"), delay_response) as url, ExitStack() as files:
        transport = create_transport(url)
        with ThreadPoolExecutor() as executor:
            executor.submit(send_request, transport)
            assert has_request.wait(60)
            time.sleep(0.1)
            transport.close()
            for _ in range(50):
                files.enter_context(path.open("r+b"))
            has_files.set()
    assert path.read_bytes() == content


def test_forked_process_neither_uses_nor_closes_the_connections_of_its_parent():
    def use_transport():
        assert send_request(transport)["port"] != port
        transport.close()

    with start_server() as url:
        transport = create_transport(url)
        port = send_request(transport)["port"]
        # The connection's keep-alive time does not pass.
        with patch("httpcore._sync.http11.time", **{"monotonic.return_value": 0}):
            run_in_fork(use_transport)
            assert send_request(transport)["port"] == port
        transport.close()


def test_idle_clients_release_their_descriptors_when_the_process_has_none():
    def use_many_transports():
        limit = max(map(int, os.listdir("/dev/fd"))) + 10
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        for transport in [create_transport(url, chain) for _ in range(limit)]:
            with suppress(NodeError):
                send_request(transport)
                continue
            send_request(transport)

    chain = Chain(GENESIS)
    with start_server() as url:
        run_in_fork(use_many_transports)


def test_host_header_keeps_the_brackets_of_an_ipv6_literal():
    create_connection = socket.create_connection
    with (
        start_server() as url,
        patch("socket.create_connection", lambda address, *_, **__: create_connection(("127.0.0.1", address[1]))),
    ):
        ipv6_url = url.replace("127.0.0.1", "[::1]")
        assert send_request(create_transport(ipv6_url))["Host"] == ipv6_url.removeprefix("http://")


def test_no_token_goes_to_a_public_route_or_a_removed_node():
    chain = Chain(GENESIS)
    with start_server() as url:
        transport = create_transport(url, chain)
        assert "Authorization" in send_request(transport)
        for path in ("/v1/status", "/v1/blocks/1", "/v1/epochs"):
            assert "Authorization" not in send_request(transport, path)
        chain.node_sets.append(NodeSet({}))
        with pytest.raises(NodeError, match="removed"):
            send_request(transport)


def patch_lookups(look_up_name):
    """Replaces the lookups of names under `.test`."""
    getaddrinfo = socket.getaddrinfo

    def look_up_host(host, port, *arguments, **options):
        hosts = look_up_name() if host.endswith(".test") else [host]
        return [entry for host in hosts for entry in getaddrinfo(host, port, *arguments, **options)]

    return patch("socket.getaddrinfo", look_up_host)


def test_the_last_addresses_of_a_name_are_used_while_its_lookup_fails_or_blocks():
    is_released = threading.Event()

    def fail_lookup():
        raise socket.gaierror("SERVFAIL")

    def block_lookup():
        is_released.wait()
        fail_lookup()

    with start_server() as url:
        url = url.replace("127.0.0.1", "cached.test")
        with patch_lookups(fail_lookup), pytest.raises(NodeError, match=r"DNS lookup of cached\.test failed: SERVFAIL"):
            send_request(create_transport(url))
        # The server does not listen on the first address.
        for look_up_name in (lambda: ["::1", "127.0.0.1"], fail_lookup, block_lookup):
            with patch_lookups(look_up_name):
                assert send_request(create_transport(url))["Host"] == url.removeprefix("http://")
        is_released.set()


def test_https_proxy_applies_except_to_loopback_and_no_proxy(tmp_path, monkeypatch):
    with (
        start_server() as proxy_url,
        start_server(create_server_context(tmp_path / "server.pem")) as url,
        patch_lookups(lambda: ["127.0.0.1"]),
    ):
        monkeypatch.setenv("https_proxy", proxy_url.replace("//", "//user:secret@"))
        monkeypatch.setenv("no_proxy", "direct.test")
        assert "Host" in send_request(create_transport(url))
        assert "Host" in send_request(create_transport(url.replace("127.0.0.1", "direct.test")))
        with pytest.raises(NodeError, match=r"501 .*through the proxy 127\.0\.0\.1:\d+ of HTTPS_PROXY"):
            send_request(create_transport(url.replace("127.0.0.1", "proxied.test")))
