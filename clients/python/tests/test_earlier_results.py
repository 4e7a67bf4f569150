"""`find_earlier_results` against honest and faulty producers."""

import dataclasses
from datetime import timedelta

import pytest

from devnet import create_trade
from hinterland import UnavailableError


@pytest.fixture(autouse=True)
def remove_markers(devnet):
    """Other tests of the shared devnet have silenced its producers."""
    for path in devnet.directory.glob("*.silent"):
        path.unlink()


@pytest.fixture
def settled_trade(create_client):
    trade = create_trade()
    assert create_client("exchange").submit([trade]).get_resolutions()[0].outcome == "settled"
    return trade


def delay_delivery(trade):
    return dataclasses.replace(trade, delivery_start=trade.delivery_start + timedelta(days=1))


def test_only_a_later_delivery_under_a_used_identity_has_an_earlier_result(create_client, settled_trade):
    reused_trade = delay_delivery(settled_trade)
    new_trades = [create_trade(seller=f"utility-00{1 + index % 3}") for index in range(20_000)]
    results = create_client("utility-000").find_earlier_results([*new_trades, settled_trade, reused_trade])
    assert {trade: (result.trade, result.outcome) for trade, result in results.items()} == {
        reused_trade: (settled_trade, "settled")
    }


@pytest.mark.parametrize("faulty_node", ["producer-0", "producer-1"])
@pytest.mark.parametrize("fault", ["hides", "moves", "fails"])
def test_one_faulty_node_neither_hides_nor_invents_a_result(create_client, proxy, settled_trade, faulty_node, fault):
    def intercept(node, path, forward):
        status, body = forward()
        if node != faulty_node or not path.startswith("/v1/results/lookup"):
            return status, body
        if fault == "fails":
            return 502, {}
        moved_results = [result | {"index": 1 - result["index"]} for result in body["results"]]
        return status, body | {"results": moved_results if fault == "moves" else []}

    proxy.intercept = intercept
    trades = [delay_delivery(settled_trade), delay_delivery(create_trade())]
    for _ in range(5):
        assert list(create_client("utility-000", endpoints=proxy.endpoints).find_earlier_results(trades)) == trades[:1]


def test_failed_request_for_a_proof_does_not_let_the_other_node_hide_the_result(create_client, proxy, settled_trade):
    failures = [(502, {})] * 3

    def intercept(node, path, forward):
        status, body = forward()
        if path.startswith("/v1/results/lookup"):
            return status, body if node == "producer-0" else body | {"results": []}
        return failures.pop() if path.startswith("/v1/results") and failures else (status, body)

    proxy.intercept = intercept
    trades = [delay_delivery(settled_trade)]
    assert list(create_client("utility-000", endpoints=proxy.endpoints).find_earlier_results(trades)) == trades
    assert not failures


def test_lookup_fails_without_a_node_that_keeps_the_record(create_client, proxy):
    proxy.intercept = lambda node, path, forward: (502, {}) if node.startswith("producer") else forward()
    with pytest.raises(UnavailableError):
        create_client("utility-000", endpoints=proxy.endpoints, read_timeout_s=2).find_earlier_results([create_trade()])


@pytest.mark.parametrize(("allow_id_reuse", "expected_outcome"), [(False, "unknown"), (True, "settled")])
def test_trade_is_sent_only_after_the_lookup_of_its_id(create_client, proxy, allow_id_reuse, expected_outcome):
    def intercept(node, path, forward):
        paths.append(path)
        return (502, {}) if path.startswith("/v1/results/lookup") else forward()

    paths, proxy.intercept = [], intercept
    client = create_client("exchange", endpoints=proxy.endpoints, allow_id_reuse=allow_id_reuse)
    submission = client.submit([create_trade()], timeout_s=30 if allow_id_reuse else 2)
    assert submission.get_resolutions()[0].outcome == expected_outcome
    assert any(path.startswith("/v1/batches") for path in paths) == allow_id_reuse


def test_reused_id_gets_conflict_without_being_sent(create_client, proxy, settled_trade):
    paths = []
    proxy.intercept = lambda node, path, forward: paths.append(path) or forward()
    submission = create_client("exchange", endpoints=proxy.endpoints).submit([delay_delivery(settled_trade)])
    assert submission.get_resolutions()[0].outcome == "conflict"
    assert not any(path.startswith("/v1/batches") for path in paths)
