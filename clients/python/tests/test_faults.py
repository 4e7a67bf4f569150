"""The client against a devnet behind a proxy that drops batches and alters responses."""

import itertools

import pytest

from binary_pages import encode_feed_page, hide_leaves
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
    ("hides_result", "hides_summary"), [(False, False), (True, False), (True, True)], ids=["none", "result", "both"]
)
def test_feed_that_hides_a_result_behind_a_valid_proof_is_refused(
    devnet, create_client, proxy, hides_result, hides_summary
):
    exchange = create_client("exchange")
    first, second = (item.result for item in exchange.submit([create_trade(), create_trade()]).get_resolutions())
    chain = devnet.load_chain()

    def hide_result(path, forward):
        status, page = forward(accept="application/json")
        if status != 200:
            return status, page
        proof = page["blocks"][0]["proven_results"]
        hidden_indexes = [second.leaf_index] * hides_result + [proof["summary"]["leaf_index"]] * hides_summary
        hide_leaves(chain, proof, hidden_indexes)
        return status, encode_feed_page(page)

    def read_results(**options):
        client = create_client("exchange", endpoints=proxy.endpoints, verified_height=first.height, **options)
        return next(client.read_feed(first.height - 1)).results

    proxy.intercept = lambda node, path, forward: hide_result(path, forward) if "/feed/page" in path else forward()
    if not hides_result:
        assert read_results() == [first, second]
        return
    with pytest.raises(UnavailableError, match="summary" if hides_summary else "number of results"):
        read_results(read_timeout_s=0)
    nodes = replace_first_response(proxy, "/v1/feed/page", hide_result)
    assert read_results() == [first, second]
    assert len(nodes) >= 2


@pytest.mark.parametrize(
    ("path_prefix", "length", "read"),
    [
        ("/v1/accounts", 1 << 20, lambda client: client.get_account()),
        ("/v1/accounts", 8 << 20, lambda client: client.get_account(with_positions=True)),
        ("/v1/trades", 1 << 20, lambda client: client.find_trade("utility-000", "utility-001", "a")),
        ("/v1/feed/page", 20_000_000, lambda client: next(client.read_feed())),
    ],
    ids=["account", "positions", "trade", "page"],
)
def test_response_beyond_the_limit_of_its_route_is_refused(create_client, proxy, path_prefix, length, read):
    def intercept(node, path, forward):
        if path.startswith(path_prefix) and "/feed" in path:
            return 200, encode_feed_page({"height": 1, "next_height": 2, "blocks": []}) + bytes(length)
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


def shorten_pages(proxy):
    """Makes every page of the feed end after one block. Returns the nodes that have sent one.

    After each short page the client chooses at random from at least two nodes, so a test allows 30 pages.
    """
    nodes = []

    def intercept(node, path, forward):
        if not path.startswith("/v1/feed/page"):
            return forward()
        status, page = forward(accept="application/json")
        if status != 200:
            return status, page
        nodes.append(node)
        return status, encode_feed_page(page | {"blocks": page["blocks"][:1]})

    proxy.intercept = intercept
    return nodes


def test_node_that_sends_one_block_per_page_does_not_stay_preferred(create_client, proxy):
    next(block for block in create_client("utility-006").read_feed(follow=True) if block.height == 35)
    nodes = shorten_pages(proxy)
    feed = create_client("utility-006", endpoints=proxy.endpoints).read_feed()
    assert any(len(set(nodes)) > 1 for _ in itertools.islice(feed, 30))


def test_node_that_serves_only_old_blocks_does_not_hold_a_followed_feed(create_client, proxy):
    client = create_client("utility-006", endpoints=proxy.endpoints)
    feed = client.read_feed(client.get_account().height, follow=True)
    height = next(block for block in feed if block.height == client.verified_height).height
    # The reader is 7 s behind, and has verified no later height.
    next(block for block in create_client("utility-006").read_feed(height, follow=True) if block.height > height + 35)
    nodes = shorten_pages(proxy)
    assert any(len(set(nodes)) > 1 for _ in itertools.islice(feed, 30))


def test_feed_has_the_longest_trades(create_client):
    client = create_client("exchange")
    trades = [create_trade(trade_id=f"{index:03}" + "\U00010000" * 97) for index in range(200)]
    results = [resolution.result for resolution in client.submit(trades).get_resolutions()]
    blocks = client.read_feed(min(result.height for result in results) - 1)
    assert [result for block in blocks for result in block.results] == results
