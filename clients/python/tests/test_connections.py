"""TLS, proxies, IPv6 and descriptors, through the public interface."""

import ipaddress
import os
import resource
import ssl
import subprocess
import threading
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hinterland import InvalidValueError, UnavailableError
from hinterland.tls_roots import load_default_tls_roots
from proxy import Proxy


@contextmanager
def run_server(server):
    with server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            server.shutdown()


def write_certificates(directory):
    """Writes `root.pem`, and `server.pem` with its key."""
    now = datetime.now(UTC)
    root_key, server_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    root_name, server_name = (x509.Name.from_rfc4514_string(f"CN={name}") for name in ("root", "server"))
    pem = serialization.Encoding.PEM

    def sign_certificate(name, key, extension):
        builder = x509.CertificateBuilder(root_name, name, key.public_key(), 1, now, now + timedelta(days=1))
        return builder.add_extension(extension, critical=False).sign(root_key, hashes.SHA256()).public_bytes(pem)

    (directory / "root.pem").write_bytes(sign_certificate(root_name, root_key, x509.BasicConstraints(True, None)))
    addresses = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    key_text = server_key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    (directory / "server.pem").write_bytes(key_text + sign_certificate(server_name, server_key, addresses))


@pytest.fixture
def tls_endpoints(devnet, tmp_path):
    write_certificates(tmp_path)
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(tmp_path / "server.pem")
    with httpx.Client(trust_env=False) as http:
        proxy = Proxy(devnet, http)
        proxy.socket = server_context.wrap_socket(proxy.socket, server_side=True)
        with run_server(proxy):
            yield {name: url.replace("http:", "https:") for name, url in proxy.endpoints.items()}


def test_client_connects_over_tls_only_to_the_configured_roots(tls_endpoints, create_client, tmp_path):
    for roots in (
        {"ssl_context": ssl.create_default_context(cafile=tmp_path / "root.pem")},
        {"tls_roots_file": tmp_path / "root.pem"},
    ):
        assert create_client("exchange", endpoints=tls_endpoints, **roots).get_account().participant == "exchange"
    with pytest.raises(UnavailableError, match="UnknownIssuer"):
        create_client("exchange", endpoints=tls_endpoints, read_timeout_s=0).get_account()


def test_default_roots_include_the_hashed_files_of_the_ca_directories(
    tls_endpoints, create_client, tmp_path, monkeypatch, request
):
    request.addfinalizer(load_default_tls_roots.cache_clear)
    monkeypatch.setenv("SSL_CERT_DIR", f"{tmp_path / 'absent'}:{tmp_path}")
    (tmp_path / "00000000.0").symlink_to("absent")
    (tmp_path / "00000000.1").write_text("not a certificate")
    load_default_tls_roots.cache_clear()
    with pytest.raises(UnavailableError, match="UnknownIssuer"):
        create_client("exchange", endpoints=tls_endpoints, read_timeout_s=0).get_account()
    subject_hash = subprocess.check_output(["openssl", "x509", "-hash", "-noout", "-in", tmp_path / "root.pem"])
    (tmp_path / f"{subject_hash.decode().strip()}.0").symlink_to("root.pem")
    load_default_tls_roots.cache_clear()
    assert create_client("exchange", endpoints=tls_endpoints).get_account().participant == "exchange"


def test_context_without_roots_is_refused(create_client):
    with pytest.raises(InvalidValueError, match="tls_roots_file"):
        create_client("exchange", ssl_context=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))


@pytest.mark.parametrize("endpoints", [{"validator-0": "ftp://127.0.0.1"}, {"node-0": "http://127.0.0.1"}])
def test_invalid_endpoint_is_refused(create_client, endpoints):
    with pytest.raises(InvalidValueError, match="endpoint"):
        create_client("exchange", endpoints=endpoints).get_account()


def test_no_token_goes_to_a_public_route(create_client, proxy):
    has_token = {}

    class RecordingHandler(proxy.RequestHandlerClass):
        def end_headers(self):
            route = self.path.split("?")[0].split("/")[3]
            has_token.setdefault(route, set()).add("Authorization" in self.headers)
            super().end_headers()

    proxy.RequestHandlerClass = RecordingHandler
    create_client("exchange", endpoints=proxy.endpoints).find_trade("utility-000", "utility-001", "absent")
    assert has_token == {route: {False} for route in ("status", "blocks", "epochs")} | {
        route: {True} for route in ("directory", "trades")
    }


class RefusingHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.hosts.add(self.headers["Host"])
        self.send_error(502)

    def do_CONNECT(self):
        self.do_GET()

    def log_message(self, *arguments):
        pass


def test_https_proxy_applies(devnet, create_client, monkeypatch):
    with run_server(ThreadingHTTPServer(("127.0.0.1", 0), RefusingHandler)) as server:
        server.hosts = set()
        monkeypatch.setenv("https_proxy", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("no_proxy", "")
        endpoints = dict.fromkeys(devnet.list_node_urls(), "https://proxied.test")
        with pytest.raises(UnavailableError, match="of HTTPS_PROXY"):
            create_client("exchange", endpoints=endpoints, read_timeout_s=0).get_account()
    assert server.hosts == {"proxied.test:443"}


def test_host_header_keeps_the_brackets_of_an_ipv6_literal(devnet, create_client):
    with run_server(ThreadingHTTPServer(("127.0.0.1", 0), RefusingHandler)) as server:
        server.hosts = set()
        host = f"[::ffff:127.0.0.1]:{server.server_port}"
        endpoints = dict.fromkeys(devnet.list_node_urls(), f"http://{host}")
        with pytest.raises(UnavailableError):
            create_client("exchange", endpoints=endpoints, read_timeout_s=0).get_account()
    assert server.hosts == {host}


@pytest.mark.xfail(strict=True, raises=(OSError, UnavailableError), reason="each client's runtime holds 3 descriptors")
def test_idle_clients_leave_descriptors_for_further_clients(create_client):
    clients = [create_client("exchange", read_timeout_s=0) for _ in range(32)]
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (len(os.listdir("/proc/self/fd")) + len(clients), hard_limit))
    try:
        for client in clients:
            assert client.get_account().participant == "exchange"
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
