"""The API behind nginx with its default settings. `.ci/run` installs nginx and runs `pytest -m nginx`."""

import json
import socket
import subprocess
import time
from contextlib import ExitStack

import httpx
import pytest

from devnet import create_trade, run_command
from hinterland import Chain, Client

pytestmark = pytest.mark.nginx
# nginx holds a response back until it has this much, unless the node disables buffering.
BUFFER_BYTES = 4096 - 512


@pytest.fixture
def proxied_genesis(devnet, tmp_path):
    """The genesis file, with each `api_url` leading through nginx."""
    genesis = devnet.read_json("genesis.json")
    locations = ""
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        port = listener.getsockname()[1]
        for index, node in enumerate(genesis["leaders"] + genesis["producers"] + genesis["validators"]):
            locations += f"location /{index}/ {{ proxy_pass {node['api_url']}/; }}"
            node["api_url"] = f"http://127.0.0.1:{port}/{index}"
        paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (tmp_path / "nginx.conf").write_text(
            "daemon off; master_process off; pid nginx.pid; events {}"
            f"http {{ access_log off; {paths} server {{ listen 127.0.0.1:{port}; {locations} }} }}"
        )
        listener.close()
        process = stack.enter_context(subprocess.Popen(["nginx", "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]))
        stack.callback(process.terminate)
        while not (tmp_path / "nginx.pid").exists():
            assert process.poll() is None
            time.sleep(0.01)
        yield genesis


def test_feed_is_not_buffered_and_submit_settles(devnet, proxied_genesis, tmp_path):
    token = run_command("token", "--dir", devnet.directory, "--as", "utility-007").strip()
    url = proxied_genesis["producers"][0]["api_url"]
    headers = {"Authorization": f"Bearer {token}"}
    height = httpx.get(f"{url}/v1/status", trust_env=False).json()["finalized_height"]
    query = {"from_height": height + 2}
    with httpx.stream("GET", f"{url}/v1/feed", params=query, headers=headers, trust_env=False, timeout=60) as response:
        assert response.status_code == 200
        assert len(next(response.iter_raw())) < BUFFER_BYTES

    genesis_file = tmp_path / "genesis.json"
    trade_file = tmp_path / "trades.csv"
    row = create_trade().to_json()
    genesis_file.write_text(json.dumps(proxied_genesis))
    trade_file.write_text(",".join(row) + "\n" + ",".join(map(str, row.values())) + "\n")
    identity = ["--genesis", genesis_file, "--key", devnet.directory / "keys/exchange.secret.json", "--as", "exchange"]
    assert "settled" in run_command("submit", *identity, "--receipts", tmp_path / "receipts", trade_file)


def test_lookup_finds_a_trade_id_that_nginx_would_normalize(devnet, proxied_genesis):
    trades = [create_trade(trade_id=trade_id) for trade_id in ("EPEX//4711", "/4712", "a/../b+ &c", "..")]
    with Client(Chain(proxied_genesis), devnet.load_signer("exchange")) as client:
        client.submit(trades)
        assert [client.find_trade(*trade.identity).status for trade in trades] == ["settled"] * len(trades)
