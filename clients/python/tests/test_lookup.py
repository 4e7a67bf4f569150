"""`find_trade` against nodes that disagree."""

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
