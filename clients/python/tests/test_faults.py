"""The client against a devnet behind a proxy that drops batches and alters responses."""

import itertools
import time
from unittest.mock import patch

import pytest

from devnet import create_trade, start_devnet
from hinterland import UnavailableError, limits, submission
from hinterland.transport import NodeError, Transport


@pytest.mark.parametrize(
    "response", [(202, {}), (429, {"code": "overloaded", "message": ""}), (400, ["malformed"])], ids=str
)
def test_batch_goes_to_another_producer_if_the_first_drops_or_refuses_it(create_client, proxy, response):
    producers = []

    def intercept(node, path, forward):
        if path == "/v1/batches":
            producers.append(node)
            if node == producers[0]:
                return response
        return forward()

    proxy.intercept = intercept
    [resolution] = create_client("exchange", endpoints=proxy.endpoints).submit([create_trade()]).get_resolutions()
    assert resolution.outcome == "settled"
    assert len(set(producers)) == 2


def test_expired_batch_is_signed_again(create_client, proxy, monkeypatch):
    monkeypatch.setattr(submission, "_BATCH_LIFETIME_MS", 0)
    proxy.intercept = lambda node, path, forward: (202, {}) if path == "/v1/batches" else forward()
    timed_out = create_client("exchange", endpoints=proxy.endpoints).submit([create_trade()], timeout_s=1)
    assert timed_out.get_resolutions()[0].outcome == "unknown"
    monkeypatch.undo()
    proxy.intercept = lambda node, path, forward: forward()
    assert timed_out.wait_until_resolved()[0].outcome == "settled"


@pytest.mark.parametrize(("status", "code"), [(404, "unknown_trade"), (403, "forbidden")])
def test_one_validator_cannot_hide_a_final_trade(create_client, proxy, status, code):
    client = create_client("exchange", endpoints=proxy.endpoints)
    trade = create_trade()
    nodes = []
    client.submit([trade])

    def intercept(node, path, forward):
        nodes.append(node)
        return (status, {"code": code, "message": ""}) if node == nodes[0] else forward()

    proxy.intercept = intercept
    assert client.find_trade(*trade.identity).status == "settled"


def test_receipt_of_another_trade_is_refused(create_client, proxy):
    client = create_client("exchange", endpoints=proxy.endpoints, read_timeout_s=0)
    trade = create_trade()
    [resolution] = create_client("exchange").submit([trade]).get_resolutions()
    client.synchronize_height()
    proxy.intercept = lambda *_: (200, {"status": "settled", "receipt": resolution.result.create_receipt()})
    with pytest.raises(UnavailableError, match="identity"):
        client.find_trade(trade.buyer, trade.seller, "other")


def test_account_below_the_verified_height_is_refused(create_client, proxy):
    responses = []

    def record_response(node, path, forward):
        responses.append(forward())
        return responses[-1]

    proxy.intercept = record_response
    old_height = create_client("exchange", endpoints=proxy.endpoints).get_account().height
    old_account = next(response for response in responses if "cash_balance" in response[1])
    proxy.intercept = lambda node, path, forward: old_account if path.startswith("/v1/accounts") else forward()
    client = create_client("exchange", endpoints=proxy.endpoints, verified_height=old_height + 1, read_timeout_s=0)
    with pytest.raises(UnavailableError, match=f"height is {old_height}, expected at least"):
        client.get_account()


def alter_first_response(proxy, path_prefix, alter):
    """Alters the first successful response under `path_prefix`. Returns the list of the nodes that sent one."""
    nodes = []

    def intercept(node, path, forward):
        status, value = forward()
        if status == 200 and path.startswith(path_prefix):
            nodes.append(node)
            if len(nodes) == 1:
                alter(value)
        return status, value

    proxy.intercept = intercept
    return nodes


@pytest.mark.parametrize(
    "alter",
    [
        lambda value: value.update(cash_balance="1.00000"),
        lambda value: value["positions"].pop(),
        lambda value: value["positions"].append(value["positions"][0]),
        lambda value: value.update(proof=None),
    ],
    ids=["balance", "missing position", "repeated position", "no proof"],
)
def test_altered_account_is_read_again_from_another_node(create_client, proxy, alter):
    exchange = create_client("exchange")
    exchange.submit([create_trade()])
    nodes = alter_first_response(proxy, "/v1/accounts", alter)
    client = create_client("utility-000", endpoints=proxy.endpoints, verified_height=exchange.verified_height)
    account = client.get_account(with_positions=True)
    assert len(nodes) >= 2
    assert account.cash_balance < 0


@pytest.mark.parametrize("alteration", ["skip the block", "hide a result", "omit the summary"])
def test_feed_with_a_hidden_result_is_read_again_from_another_node(create_client, proxy, alteration):
    exchange = create_client("exchange")
    first, second = exchange.submit([create_trade(), create_trade()]).get_resolutions()
    exchange.submit([create_trade()])
    # A proof of the summary and the first result alone, which is valid under `results_root`.
    tree = first.result._proof.tree
    hidden_index = second.result.leaf_index

    def alter(page):
        proof = page["blocks"][0]["proven_results"]
        if alteration == "skip the block":
            del page["blocks"][0]
            return
        proof["results"] = [result for result in proof["results"] if result["leaf_index"] != hidden_index]
        indexes = {first.result.leaf_index, proof["summary"]["leaf_index"]}
        if alteration == "omit the summary":
            indexes.remove(proof.pop("summary")["leaf_index"])
        proof["siblings"] = []
        for level in tree._levels:
            sibling_indexes = sorted({index ^ 1 for index in indexes} - indexes)
            proof["siblings"] += [level[index].hex() for index in sibling_indexes if index in level]
            indexes = {index >> 1 for index in indexes}

    nodes = alter_first_response(proxy, "/v1/feed", alter)
    client = create_client("exchange", endpoints=proxy.endpoints, verified_height=exchange.verified_height)
    assert next(client.read_feed(first.result.height - 1)).results == [first.result, second.result]
    assert len(nodes) >= 2


@pytest.mark.parametrize(
    ("path_prefix", "length", "read"),
    [
        ("/v1/accounts", 1 << 20, lambda client: client.get_account()),
        ("/v1/accounts", 8 << 20, lambda client: client.get_account(with_positions=True)),
        ("/v1/trades", 1 << 20, lambda client: client.find_trade("utility-000", "utility-001", "a")),
        ("/v1/feed", 36_000_000, lambda client: next(client.read_feed())),
    ],
    ids=["account", "positions", "trade", "page"],
)
def test_response_beyond_the_limit_of_its_route_is_refused(create_client, proxy, path_prefix, length, read):
    def intercept(node, path, forward):
        if path.startswith(path_prefix):
            return 200, {"height": 1, "next_height": 2, "padding": " " * length}
        return forward()

    height = create_client("exchange").get_account().height
    proxy.intercept = intercept
    with pytest.raises(UnavailableError, match="the response exceeds"):
        read(create_client("exchange", endpoints=proxy.endpoints, verified_height=height, read_timeout_s=0))


def test_long_page_is_read_if_its_last_block_is_large(create_client, monkeypatch):
    """The longest trades of one block fit the allowance for that block's entries."""
    client = create_client("exchange")
    trades = [create_trade(trade_id=f"{index:03}" + "\U00010000" * 97) for index in range(200)]
    results = [resolution.result for resolution in client.submit(trades).get_resolutions()]
    monkeypatch.setattr(limits, "BASE_PAGE_BYTES", 20_000)
    block = next(client.read_feed(results[0].height - 1))
    assert block.results == results


def test_new_validator_is_found_if_all_those_of_genesis_refuse_reads(monkeypatch):
    request_json = Transport.request_json
    new_validators = ["validator-8"]

    def refuse_reads(transport, node, path, *arguments, **options):
        if node not in new_validators and path != "/v1/epochs":
            raise NodeError("the node has left", "syncing")
        return request_json(transport, node, path, *arguments, **options)

    with start_devnet("--block-interval-ms", 200) as devnet:
        devnet.change_nodes("--add", *new_validators)
        devnet.change_nodes("--remove", *(f"validator-{index}" for index in range(4)))
        monkeypatch.setattr(Transport, "request_json", refuse_reads)
        with devnet.create_client("exchange") as client:
            assert client.get_account().participant == "exchange"


def test_empty_blocks_of_a_page_are_proven_by_the_next_header(create_client, proxy):
    def alter(page):
        page["blocks"][0]["proven_results"]["finality_proof"]["headers"][-1]["attempt"] = 99

    expected = list(itertools.islice(create_client("utility-006").read_feed(follow=True), 5))
    nodes = alter_first_response(proxy, "/v1/feed", alter)
    assert list(itertools.islice(create_client("utility-006", endpoints=proxy.endpoints).read_feed(), 5)) == expected
    assert len(nodes) >= 2


def test_node_that_sends_one_block_per_page_does_not_stay_preferred(create_client, proxy):
    nodes = []

    def shorten_pages(node, path, forward):
        status, value = forward()
        if status == 200 and path.startswith("/v1/feed"):
            nodes.append(node)
            del value["blocks"][1:]
        return status, value

    next(block for block in create_client("utility-006").read_feed(follow=True) if block.height == 5)
    proxy.intercept = shorten_pages
    next(block for block in create_client("utility-006", endpoints=proxy.endpoints).read_feed() if block.height == 3)
    assert len(set(nodes)) > 1


def test_node_that_serves_only_old_blocks_does_not_hold_a_followed_feed(create_client, proxy):
    client = create_client("utility-006", endpoints=proxy.endpoints)
    feed = client.read_feed(client.get_account().height, follow=True)
    next(block for block in feed if block.height == client.verified_height)
    nodes = []

    def delay_pages(node, path, forward):
        status, value = forward()
        if status == 200 and path.startswith("/v1/feed"):
            nodes.append(node)
            del value["blocks"][1:]
        return status, value

    time.sleep(3)
    proxy.intercept = delay_pages
    with patch("hinterland.reader.Hedging.first_delay_s", 60):
        next(feed)
        next(feed)
    assert len(set(nodes)) > 1
