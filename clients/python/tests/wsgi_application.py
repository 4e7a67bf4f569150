"""The application of `test_servers.py`. `POST /NAME/TRADE_ID` confirms a trade and returns its final outcome."""

import os
from pathlib import Path

from devnet import Devnet, create_trade

DEVNET = Devnet(Path(os.environ["DEVNET_DIRECTORY"]))
CLIENTS = {name: DEVNET.create_client(name) for name in ("exchange", "utility-000", "utility-001")}
# A server that loads the application before it forks passes a connected client to its workers.
CLIENTS["exchange"].get_account()


def application(environment, start_response):
    _, name, trade_id = environment["PATH_INFO"].split("/")
    [resolution] = CLIENTS[name].submit([create_trade(trade_id=trade_id)]).wait_until_resolved()
    start_response("200 OK", [("Content-Length", str(len(resolution.outcome)))])
    return [resolution.outcome.encode()]
