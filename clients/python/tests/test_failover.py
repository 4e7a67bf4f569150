"""Clients find a working node, and no node holds a call."""

import itertools
import json
import signal
import socket
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest

from devnet import BINARY, DELIVERY_START, create_trade, run_command, start_devnet
from hinterland import Chain, Client, UnavailableError
from proxy import start_proxy


def generate_endless_response(prefix: bytes, repeated: bytes):
    for data in itertools.chain([prefix], itertools.repeat(repeated)):
        yield data
        time.sleep(0.01)


@contextmanager
def serve_endlessly(prefix: bytes, repeated: bytes):
    """Yields the URL of a server that answers with `prefix`, and then with `repeated` every 10 ms."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError):
                self.request.recv(65536)
                for data in generate_endless_response(prefix, repeated):
                    self.request.sendall(data)

    # On exit it waits for its handlers, so the client must close every connection.
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def run_statement(devnet, genesis_file, *arguments):
    key_file = devnet.directory / "keys/utility-000.secret.json"
    command = [BINARY, "statement", "--genesis", genesis_file, "--key", key_file, "--as", "utility-000", *arguments]
    command += ["--day", str(DELIVERY_START.date()), "--time-zone", "UTC"]
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=60)


@pytest.fixture(scope="module")
def archived_devnet():
    with start_devnet("--archives", 1, "--block-interval-ms", 200, validator_count=10) as devnet:
        with devnet.create_client("exchange") as client:
            client.submit([create_trade(trade_id="known")])
        yield devnet


@pytest.fixture(scope="module")
def replaced_devnet():
    """Its genesis validators have been removed and restarted."""
    with start_devnet("--block-interval-ms", 200) as devnet:
        devnet.change_nodes("--add", "validator-8")
        devnet.change_nodes("--remove", *(f"validator-{index}" for index in range(4)))
        run_command("devnet", "down", "--dir", devnet.directory)
        run_command(
            "devnet",
            "start",
            "--observe-s=0",
            "--dir",
            devnet.directory,
            *(node["name"] for node in devnet.read_json("devnet.json")["nodes"]),
        )
        yield devnet


def test_lookup_passes_paused_validators(archived_devnet):
    """Asked one at a time, the three take 15 s. A new client starts at a random validator."""
    with archived_devnet.pause_nodes("validator-0", "validator-1", "validator-2"):
        for trade_id, expected in [("known", "settled"), ("other", "unknown")] * 4:
            with archived_devnet.create_client("exchange", read_timeout_s=8) as client:
                assert client.find_trade("utility-000", "utility-001", trade_id).status == expected


@pytest.mark.parametrize(("trade_id", "expected"), [("known", "settled"), ("other", "unknown")])
def test_lookup_passes_silent_validators_that_are_asked_first(archived_devnet, trade_id, expected):
    validators, is_released = [], threading.Event()

    def hold_first_validators(node, path, forward):
        if path.startswith("/v1/trades") and node.startswith("validator"):
            validators.append(node)
            if node in list(dict.fromkeys(validators))[:3]:
                is_released.wait()
        return forward()

    with start_proxy(archived_devnet) as proxy, ExitStack() as stack:
        stack.callback(is_released.set)
        proxy.intercept = hold_first_validators
        with archived_devnet.create_client("exchange", endpoints=proxy.endpoints, read_timeout_s=8) as client:
            assert client.find_trade("utility-000", "utility-001", trade_id).status == expected


def test_statement_passes_a_paused_archive(archived_devnet):
    with archived_devnet.pause_nodes("archive-0"):
        output = run_statement(archived_devnet, archived_devnet.directory / "genesis.json", "--timeout-s", "600")
    assert '"known"' in output.stdout


def test_statement_passes_an_archive_whose_page_never_ends(archived_devnet, tmp_path):
    genesis = archived_devnet.read_json("genesis.json")
    genesis_file = tmp_path / "genesis.json"
    with serve_endlessly(b"HTTP/1.1 200 OK\r\n\r\n", b"\1\0\0\0\0" * 1000) as url:
        genesis["archives"][0]["api_url"] = url
        genesis_file.write_text(json.dumps(genesis))
        output = run_statement(archived_devnet, genesis_file)
    assert "archive-0: the response exceeds" in output.stderr
    assert '"known"' in output.stdout


@pytest.mark.parametrize(
    ("prefix", "repeated"),
    [(b"", b"HTTP/1.1 102 Processing\r\n\r\n"), (b"HTTP/1.1 200 OK\r\nPadding: ", b"x")],
    ids=["1xx", "endless header"],
)
def test_node_cannot_hold_a_call(devnet, proxy, prefix, repeated):
    with serve_endlessly(prefix, repeated) as url:
        # The first trade waits for the lookup of its id, and the second for its batch.
        for allow_id_reuse in (False, True):
            endpoints = {"producer-0": url, "producer-1": url}
            with devnet.create_client("exchange", endpoints=endpoints, allow_id_reuse=allow_id_reuse) as client:
                assert client.submit([create_trade()], timeout_s=1).get_resolutions()[0].outcome == "unknown"
        client = devnet.create_client(
            "exchange", read_timeout_s=3, endpoints=dict.fromkeys(devnet.list_node_urls(), url)
        )
        with client, pytest.raises(UnavailableError) as error:
            client.get_account()
    assert any(node.startswith("validator") for node in error.value.node_errors)
    with devnet.create_client("exchange", endpoints=proxy.endpoints, read_timeout_s=3) as running_client:
        running_client.synchronize_height()
        proxy.intercept = lambda *_: (None, generate_endless_response(prefix, repeated))
        with pytest.raises(UnavailableError) as error:
            running_client.get_account()
    assert any(node.startswith("validator") for node in error.value.node_errors)


def test_followed_feed_waits_through_a_stall(archived_devnet):
    with archived_devnet.create_client("utility-000", read_timeout_s=2) as client, ThreadPoolExecutor() as executor:
        feed = client.read_feed(follow=True)
        next(feed)
        with archived_devnet.pause_nodes("producer-0", "producer-1"):
            results = executor.submit(next, (block.results for block in feed if is_new(block)))
            time.sleep(5)
            assert not results.done()
        with archived_devnet.create_client("exchange") as exchange:
            exchange.submit([create_trade(trade_id="after the stall")])
        assert results.result(60)[0].outcome == "settled"


def is_new(block):
    return any(result.trade.trade_id == "after the stall" for result in block.results)


def test_clients_continue_after_every_genesis_validator_is_replaced():
    old_validators = [f"validator-{index}" for index in range(4)]
    with start_devnet("--block-interval-ms", 200) as devnet, devnet.create_client("exchange") as running_client:
        running_client.get_account()
        devnet.change_nodes("--add", *(f"validator-{index}" for index in range(4, 8)))
        devnet.change_nodes("--remove", *old_validators)
        with devnet.create_client("exchange") as client:
            client.submit([create_trade()])
        devnet.signal_nodes(signal.SIGKILL, *old_validators)
        with devnet.create_client("exchange") as new_client:
            for client in (new_client, running_client):
                assert client.submit([create_trade()]).get_resolutions()[0].outcome == "settled"


@pytest.mark.parametrize("entry", ["leader-0", "validator-3"])
def test_one_live_url_of_any_role_leads_to_the_current_nodes(replaced_devnet, entry):
    urls = {node["name"]: node["api_url"] for node in replaced_devnet.read_json("devnet.json")["nodes"]}
    genesis = replaced_devnet.read_json("genesis.json")
    role, index = entry.split("-")
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        for node in genesis["leaders"] + genesis["producers"] + genesis["validators"]:
            node["api_url"] = f"http://127.0.0.1:{closed_socket.getsockname()[1]}"
        genesis[f"{role}s"][int(index)]["api_url"] = urls["validator-0"]
        with Client(Chain(genesis), replaced_devnet.load_signer("exchange")) as client:
            assert client.get_account().participant == "exchange"


@pytest.mark.parametrize(
    "chunk",
    [b"1;padding=" + b"x" * 0x8000 + b"\r\n \r\n", b"4000\r\n" + b" " * 0x4000 + b"\r\n"],
    ids=["framing", "body"],
)
def test_endless_response_of_the_preferred_validator_does_not_hold_a_read(devnet, proxy, chunk):
    """The other nodes fail at first, so they must also be asked again."""
    nodes = []

    def intercept(node, path, forward):
        if not path.startswith("/v1/directory"):
            return forward()
        nodes.append(node)
        if node == nodes[0]:
            return None, generate_endless_response(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", chunk)
        return forward() if nodes.count(node) > 1 else (503, {"code": "height_not_reached", "message": ""})

    proxy.intercept = intercept
    with devnet.create_client("exchange", endpoints=proxy.endpoints, read_timeout_s=20) as client:
        assert client.submit([create_trade()]).get_resolutions()[0].outcome == "settled"


@pytest.mark.parametrize(
    ("length", "read", "expected"),
    [(900_000, lambda client: client.get_account().participant, "exchange"), (450_000, Client.list_open_items, [])],
    ids=["account", "open items"],
)
def test_response_that_takes_longer_than_the_read_timeout_arrives_over_a_slow_link(
    create_client, proxy, length, read, expected
):
    """All nodes share a link of 100 kB/s, on which the necessary responses take 9 s."""
    link = threading.Lock()
    link_free_at = 0

    def pad_account(node, path, forward):
        status, value = forward()
        return status, value | {"padding": " " * length * path.startswith("/v1/accounts")}

    def write_slowly(stream, content):
        nonlocal link_free_at
        for offset in range(0, len(content), 5000):
            chunk = content[offset : offset + 5000]
            with link:
                link_free_at = sent_at = max(link_free_at, time.monotonic()) + len(chunk) / 100_000
            time.sleep(max(sent_at - time.monotonic(), 0))
            stream.write(chunk)

    proxy.intercept = pad_account
    proxy.write_body = write_slowly
    assert read(create_client("exchange", endpoints=proxy.endpoints, read_timeout_s=8)) == expected


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="nodes that send at one rate look like a slow link")
def test_two_nodes_that_send_endless_responses_do_not_extend_the_deadline(create_client, proxy):
    """Each sends 20 kB/s, and would reach the limit on the length of the positions after minutes."""

    def generate_padding():
        while True:
            time.sleep(0.1)
            yield b" " * 2000

    def intercept(node, path, forward):
        if "/positions" not in path:
            return forward()
        return (200, generate_padding()) if node in ("validator-0", "validator-1") else (502, {})

    proxy.intercept = intercept
    with (
        ThreadPoolExecutor() as executor,
        create_client("exchange", endpoints=proxy.endpoints, read_timeout_s=2) as client,
    ):
        assert isinstance(executor.submit(client.get_account, with_positions=True).exception(8), UnavailableError)


def test_rerun_of_withdraw_reads_results_before_it_has_looked_up_all_terms(devnet, create_client, proxy, tmp_path):
    trades = [create_trade() for _ in range(60)]
    create_client("exchange").submit(trades).get_resolutions()
    genesis = devnet.read_json("genesis.json")
    for index, node in enumerate(genesis["validators"]):
        node["api_url"] = proxy.endpoints[f"validator-{index}"]
    (tmp_path / "genesis.json").write_text(json.dumps(genesis))
    requests = []

    def record_lookup(node, path, forward):
        if path.startswith("/v1/trades"):
            requests.append(path.split("?")[0])
        return forward()

    proxy.intercept = record_lookup
    command = [BINARY, "withdraw", "--genesis", tmp_path / "genesis.json", "--as", "utility-000"]
    command += ["--key", devnet.directory / "keys/utility-000.secret.json"]
    command += ["--buyer", "utility-000", "--seller", "utility-001", *(trade.trade_id for trade in trades)]
    assert subprocess.run(command, capture_output=True, text=True, timeout=60).stdout.count("\tsettled\t") == 60
    first_result_index = min({path: index for index, path in enumerate(requests)}.values())
    assert len(set(requests[:first_result_index])) < 50
