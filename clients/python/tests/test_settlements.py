"""Complete lists of settled trades and of accounts, from a devnet whose nodes lie through a proxy."""

from datetime import timedelta
from decimal import Decimal

import pytest

from binary_pages import encode_settlement_page
from devnet import DELIVERY_START, create_trade, start_devnet
from hinterland import AccessDeniedError, InvalidValueError, UnavailableError, verify_receipt

DAY = DELIVERY_START.date()
ARCHIVES = ("archive-0", "archive-1")
WRONG_HASH = "do not hash to the proven heads"


@pytest.fixture(scope="module")
def devnet():
    with start_devnet("--participants", 3, "--archives", 2, "--block-interval-ms", 200) as running_devnet:
        yield running_devnet


@pytest.fixture(scope="module")
def results(devnet):
    """The settlements of utility-000 on `DAY`, in two blocks that also hold other trades."""
    next_day = DELIVERY_START + timedelta(days=1)
    own_results = []
    with devnet.create_client("exchange") as client:
        for _ in range(2):
            own = [create_trade(), create_trade(buyer="utility-002", seller="utility-000")]
            client.submit([*own, create_trade(buyer="utility-002"), create_trade(delivery_start=next_day)])
            own_results += [client.find_trade(*trade.identity).result for trade in own]
    return own_results


def list_rows(items):
    return [(item.height, item.trade) for item in items]


@pytest.mark.parametrize("name", ["utility-000", "auditor"])
def test_list_has_exactly_the_trades_of_the_day_up_to_its_height(create_client, results, name):
    client = create_client(name)
    assert list_rows(client.list_settled_trades(DAY, "utility-000").settlements) == list_rows(results)
    earlier = client.list_settled_trades(DAY, "utility-000", height=results[0].height)
    assert (earlier.height, list_rows(earlier.settlements)) == (results[0].height, list_rows(results[:2]))
    assert client.list_settled_trades(DAY - timedelta(days=1), "utility-000").settlements == []


@pytest.mark.parametrize("name", ["utility-000", "utility-001", "auditor"])
def test_lookup_with_a_day_proves_presence_and_absence(devnet, create_client, results, name):
    client = create_client(name)
    trade = results[0].trade
    status = client.find_trade(*trade.identity, day=DAY)
    assert verify_receipt(devnet.load_chain(), status.result.create_receipt()).trade == trade
    for trade_id, day in [("absent", DAY), (trade.trade_id, DAY + timedelta(days=1))]:
        status = client.find_trade(trade.buyer, trade.seller, trade_id, day=day)
        assert (status.status, status.is_proven) == ("not_settled", True)
        assert status.height >= results[-1].height


def test_agent_and_time_of_day_are_refused(create_client, results):
    with pytest.raises(AccessDeniedError):
        create_client("exchange").find_trade(*results[0].trade.identity, day=DAY)
    with pytest.raises(InvalidValueError, match="expected a datetime"):
        create_client("utility-000").find_trade(*results[0].trade.identity, day=DELIVERY_START)


def test_lookup_finds_a_result_that_all_archives_deny(create_client, proxy, results):
    def deny_trades(node, path, forward):
        if path.startswith("/v1/trades/"):
            return 404, {"code": "unknown_trade", "message": "the trade is unknown"}
        # No trade of utility-000 is delivered on the day before.
        return forward(path.replace(str(DAY), str(DAY - timedelta(days=1))) if node in ARCHIVES else path)

    proxy.intercept = deny_trades
    client = create_client("utility-000", endpoints=proxy.endpoints)
    trade = results[0].trade
    assert not client.find_trade(*trade.identity).is_proven
    assert client.find_trade(*trade.identity, day=DAY).result.trade == trade


@pytest.mark.parametrize(
    ("route", "alter", "expected"),
    [
        ("/settlements", lambda page: page["blocks"].clear(), "omits 4 settled trades"),
        ("/settlements", lambda page: page["blocks"][0]["trades"].pop(), "omits 1 settled trades"),
        ("/settlements", lambda page: page["blocks"][0]["trades"].reverse(), WRONG_HASH),
        ("/settlements", lambda page: page["blocks"][0]["trades"][0].update(zone="zone-1"), WRONG_HASH),
        ("/settlements", lambda page: page["blocks"][0]["trades"][0].update(seller="utility-002"), WRONG_HASH),
        ("/settlements", lambda page: page["blocks"][0].update(timestamp_ms=1), WRONG_HASH),
        ("/settlements", lambda page: page["blocks"][1].update(height=page["blocks"][0]["height"]), WRONG_HASH),
        ("/settlements", lambda page: page["blocks"][0].update(height=1), "heights of its blocks decrease"),
        (
            "/settlements",
            lambda page: page.update(next_height=page["blocks"][0]["height"]),
            "heights of its blocks decrease",
        ),
        ("/settlements", lambda page: page.update(next_height=1, blocks=[]), "no progress"),
        ("/heads", lambda response: response["proof"]["heads"].pop(0), "state_root"),
        ("/heads", lambda response: response["proof"]["coverage"].update(first_height=2), "state_root"),
    ],
)
def test_list_fails_if_every_node_lies(create_client, proxy, results, route, alter, expected):
    def falsify(node, path, forward):
        if route not in path:
            return forward()
        status, value = forward(accept="application/json")
        if status != 200:
            return status, value
        alter(value)
        return status, encode_settlement_page(value) if route == "/settlements" else value

    proxy.intercept = falsify
    client = create_client("utility-000", endpoints=proxy.endpoints, read_timeout_s=0)
    with pytest.raises(UnavailableError, match=expected):
        client.list_settled_trades(DAY)


def test_accounts_are_complete_and_sum_to_zero(devnet, create_client, proxy, results):
    devnet.apply_transaction("payment-from", "utility-000", "100", "--reference", "BANK-1")
    client = create_client("auditor", endpoints=proxy.endpoints, read_timeout_s=0)
    listed = client.list_accounts()
    balances = {account.participant: account.cash_balance for account in listed.accounts}
    assert balances == {"utility-000": -50, "utility-001": 450, "utility-002": -300, "exchange": 0}
    assert listed.clearing_balance == Decimal(-100)
    for change, expected in [
        (lambda value: {"accounts": [row for row in value["accounts"] if row["participant"] != "exchange"]}, "root"),
        (lambda value: {"clearing_balance": "0"}, "clearing_balance is 0.00000; expected -100"),
    ]:

        def falsify(node, path, forward, change=change):
            status, value = forward()
            return status, value | change(value) if "accounts" in value else value

        proxy.intercept = falsify
        with pytest.raises(UnavailableError, match=expected):
            client.list_accounts()
    with pytest.raises(AccessDeniedError):
        create_client("utility-000").list_accounts()


def test_list_fails_if_every_node_omits_the_trades(create_client, proxy, results):
    proxy.intercept = lambda node, path, forward: forward(path.replace(str(DAY), str(DAY - timedelta(days=1))))
    with pytest.raises(UnavailableError, match="omits 4 settled trades"):
        create_client("utility-000", endpoints=proxy.endpoints, read_timeout_s=0).list_settled_trades(DAY)
