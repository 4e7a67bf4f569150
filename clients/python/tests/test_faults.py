"""The client against a devnet behind a proxy that drops batches and alters responses."""

import itertools

import pytest

from devnet import create_trade, start_devnet
from hinterland import Chain, Client, UnavailableError
from proxy import start_proxy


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


def test_submission_continues_after_its_timeout(create_client, proxy):
    proxy.intercept = lambda node, path, forward: (202, {}) if path == "/v1/batches" else forward()
    timed_out = create_client("exchange", endpoints=proxy.endpoints).submit([create_trade()], timeout_s=1)
    assert timed_out.get_resolutions()[0].outcome == "unknown"
    proxy.forward_requests()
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
    other_path = "/v1/trades/" + "/".join(resolution.trade.identity)
    proxy.intercept = lambda node, path, forward: forward(other_path if path.startswith("/v1/trades") else path)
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
    with pytest.raises(UnavailableError, match=f"height {old_height} is below min_height"):
        client.get_account()


def replace_first_response(proxy, path_prefix, create_response):
    """Answers the first request under `path_prefix` with `create_response(path, forward)`. Returns the asked nodes."""
    nodes = []

    def intercept(node, path, forward):
        if not path.startswith(path_prefix):
            return forward()
        nodes.append(node)
        return create_response(path, forward) if len(nodes) == 1 else forward()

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

    def alter_account(path, forward):
        status, value = forward()
        alter(value)
        return status, value

    nodes = replace_first_response(proxy, "/v1/accounts", alter_account)
    client = create_client("utility-000", endpoints=proxy.endpoints, verified_height=exchange.verified_height)
    account = client.get_account(with_positions=True)
    assert len(nodes) >= 2
    assert account.cash_balance < 0


@pytest.mark.parametrize("alteration", ["skip the block", "alter a result", "alter the summary"])
def test_altered_feed_is_read_again_from_another_node(create_client, proxy, alteration):
    exchange = create_client("exchange")
    first, second = exchange.submit([create_trade(), create_trade()]).get_resolutions()
    exchange.submit([create_trade()])
    height = first.result.height

    def alter_page(path, forward):
        if alteration == "skip the block":
            return forward(path.replace(f"from_height={height}", f"from_height={height + 1}"))
        status, page = forward()
        if alteration == "alter a result":
            return status, page.replace(second.trade.trade_id.encode(), first.trade.trade_id.encode())
        return status, page.replace(b"exchange", b"exchangf", 1)

    nodes = replace_first_response(proxy, "/v1/feed/page", alter_page)
    client = create_client("exchange", endpoints=proxy.endpoints, verified_height=exchange.verified_height)
    assert next(client.read_feed(height - 1)).results == [first.result, second.result]
    assert len(nodes) >= 2


@pytest.mark.parametrize(
    ("path_prefix", "length", "read"),
    [
        ("/v1/accounts", 1 << 20, lambda client: client.get_account()),
        ("/v1/accounts", 8 << 20, lambda client: client.get_account(with_positions=True)),
        ("/v1/trades", 1 << 20, lambda client: client.find_trade("utility-000", "utility-001", "a")),
    ],
    ids=["account", "positions", "trade"],
)
def test_response_beyond_the_limit_of_its_route_is_refused(create_client, proxy, path_prefix, length, read):
    def intercept(node, path, forward):
        if path.startswith(path_prefix):
            return 200, {"padding": " " * length}
        return forward()

    height = create_client("exchange").get_account().height
    proxy.intercept = intercept
    with pytest.raises(UnavailableError, match="the response exceeds"):
        read(create_client("exchange", endpoints=proxy.endpoints, verified_height=height, read_timeout_s=0))


def test_new_validator_is_found_if_all_those_of_genesis_refuse_reads():
    def refuse_reads(node, path, forward):
        is_served = node == "validator-8" or path.startswith("/v1/epochs")
        return forward() if is_served else (503, {"code": "syncing", "message": "the node has left"})

    with start_devnet("--block-interval-ms", 200) as devnet:
        devnet.change_nodes("--add", "validator-8")
        devnet.change_nodes("--remove", *(f"validator-{index}" for index in range(4)))
        chain = Chain(devnet.read_json("genesis.json"))
        with (
            start_proxy(devnet) as proxy,
            Client(chain, devnet.load_signer("exchange"), endpoints=proxy.endpoints) as client,
        ):
            proxy.intercept = refuse_reads
            assert client.get_account().participant == "exchange"
        assert chain.epoch == 2


def test_empty_blocks_of_a_page_are_proven_by_the_next_header(devnet, create_client, proxy):
    expected = list(itertools.islice(create_client("utility-006").read_feed(follow=True), 5))
    # It is the `parent_id` of the first header.
    genesis_id = devnet.load_chain().id

    def alter_page(path, forward):
        status, page = forward()
        return status, page.replace(genesis_id, bytes(32), 1)

    nodes = replace_first_response(proxy, "/v1/feed/page", alter_page)
    assert list(itertools.islice(create_client("utility-006", endpoints=proxy.endpoints).read_feed(), 5)) == expected
    assert len(nodes) >= 2
