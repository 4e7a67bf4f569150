"""`find_trade` against nodes that disagree."""

import itertools

import pytest

from devnet import create_trade, start_devnet
from hinterland import Confirmation, UnavailableError
from proxy import start_proxy

UNKNOWN_TRADE = 404, {"code": "unknown_trade", "message": ""}


@pytest.mark.parametrize("faulty_node", [f"validator-{index}" for index in range(4)])
def test_one_validator_cannot_alter_or_hide_a_pending_confirmation(create_client, proxy, faulty_node):
    trade = create_trade()
    create_client("utility-001").submit([trade])
    for alter in (
        lambda value: (200, value | {"trade": value["trade"] | {"zone": "zone-1"}}),
        lambda value: (200, value | {"submitter": trade.buyer}),
        lambda value: UNKNOWN_TRADE,
    ):

        def intercept(node, path, forward, alter=alter):
            return alter(forward()[1]) if node == faulty_node and path.startswith("/v1/trades") else forward()

        proxy.intercept = intercept
        for _ in range(5):
            with create_client("utility-000", endpoints=proxy.endpoints) as client:
                status = client.find_trade(*trade.identity)
            assert (status.pending, status.is_proven) == (Confirmation(trade.seller, trade), False)


@pytest.mark.parametrize(("status", "code"), [(404, "unknown_trade"), (403, "forbidden"), (410, "pruned")])
def test_refusal_of_one_of_the_first_two_validators_changes_no_lookup(create_client, proxy, status, code):
    trades = {expected: create_trade() for expected in ("settled", "pending", "unknown")}
    create_client("exchange").submit([trades["settled"]])
    create_client("utility-001").submit([trades["pending"]])
    client = create_client("utility-000", endpoints=proxy.endpoints)
    for (expected, trade), faulty_index in itertools.product(trades.items(), range(2)):
        nodes = []

        def intercept(node, path, forward, nodes=nodes, faulty_index=faulty_index):
            if not path.startswith("/v1/trades"):
                return forward()
            nodes.append(node)
            is_faulty = list(dict.fromkeys(nodes)).index(node) == faulty_index
            return (status, {"code": code, "message": ""}) if is_faulty else forward()

        proxy.intercept = intercept
        assert client.find_trade(*trade.identity).status == expected


def test_lookup_needs_an_archive_that_was_added_after_genesis():
    trade = create_trade()
    with start_devnet("--block-interval-ms", 200) as devnet:
        with devnet.create_client("exchange") as client:
            [resolution] = client.submit([trade]).get_resolutions()
        devnet.change_nodes("--add", "archive-0")
        (devnet.directory / "trust.json").unlink()
        with start_proxy(devnet) as proxy:

            def hide_trades(node, path, forward):
                return UNKNOWN_TRADE if path.startswith("/v1/trades") and node != "archive-0" else forward()

            proxy.intercept = hide_trades
            with devnet.create_client("exchange", endpoints=proxy.endpoints) as client:
                assert client.find_trade(*trade.identity).result == resolution.result
                status = client.find_trade(*create_trade().identity)
                assert (status.status, status.is_proven) == ("unknown", False)
            proxy.intercept = lambda node, *request: (502, {}) if node == "archive-0" else hide_trades(node, *request)
            client = devnet.create_client("exchange", endpoints=proxy.endpoints, read_timeout_s=0)
            with client, pytest.raises(UnavailableError):
                client.find_trade(*trade.identity)
