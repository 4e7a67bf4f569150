"""`find_trade` against nodes that disagree."""

import dataclasses
import time
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock, patch

import pytest

from devnet import create_trade, start_devnet
from hinterland import Chain, Client, Confirmation, TradeStatus, UnavailableError
from hinterland.chain import NodeSet
from hinterland.reader import Reader
from hinterland.search import ResultSearch
from hinterland.transport import NodeError, Transport
from test_vectors import GENESIS, SIGNER

TRADE = create_trade()


def create_settled(day_offset):
    delivery_start = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(days=day_offset)
    result = Mock(trade=dataclasses.replace(TRADE, delivery_start=delivery_start), outcome="settled")
    result.height = 10 + day_offset
    return TradeStatus("settled", result=result)


# Three uses of one identity, of which the ledger retains only the last.
REPLIES = {
    "older": create_settled(-3),
    "old": create_settled(-1),
    "retained": create_settled(1),
    "pending": TradeStatus("pending", pending=Confirmation(TRADE.buyer, TRADE)),
    "other terms": TradeStatus("pending", pending=Confirmation(TRADE.buyer, create_trade(zone="zone-1"))),
    "unknown": TradeStatus("unknown"),
}


def find_trade(validators, archives, read_timeout_s=30, stored=("unknown",) * 4):
    """Each node replies with a key of `REPLIES` or an error code. The validators are asked in order.

    `stored` has the same for each validator's search of its blocks.
    """
    replies = {f"validator-{index}": reply for index, reply in enumerate(validators)}
    replies |= {f"archive-{index}": reply for index, reply in enumerate(archives)}
    chain = Chain(GENESIS)
    chain.node_sets = [NodeSet({name: {"api_url": name} for name in replies})]

    def read_trade(node, identity):
        if replies[node] not in REPLIES:
            raise NodeError("refused", replies[node])
        return REPLIES[replies[node]]

    def search_blocks(node, path, max_bytes, body):
        reply = stored[int(node.removeprefix("validator-"))]
        if reply not in REPLIES:
            raise NodeError("refused", reply)
        results = [result for result in [REPLIES[reply].result] if result and result.height == body["end_height"] - 1]
        return {"end_height": body["end_height"] - 1, "blocks": [Mock(list_final_results=lambda: results)]}

    with (
        patch.object(Reader, "_request_json", side_effect=search_blocks),
        patch.object(Reader, "_verify_results", side_effect=lambda node, block, parse_trade: block),
        patch.object(Reader, "_read_trade", side_effect=read_trade),
        patch.object(Reader, "list_cancellations", return_value=([], 0)),
        patch.object(Reader, "synchronize_height", return_value=True),
        patch.object(Reader, "_fetch_epochs", return_value=0),
        patch("random.sample", side_effect=lambda names, count: names),
        Client(chain, SIGNER, read_timeout_s=read_timeout_s, verified_height=12) as client,
    ):
        return client.find_trade(*TRADE.identity)


@pytest.mark.parametrize(
    ("honest", "archive"),
    [("unknown", "old"), ("pruned", "old"), ("old", "old"), ("retained", "retained"), ("pending", "pending")],
)
def test_one_faulty_validator_does_not_change_a_lookup(honest, archive):
    for faulty in ("older", "other terms", "unknown", "forbidden", "pruned"):
        for faulty_index in range(2):
            validators = [faulty if index == faulty_index else honest for index in range(4)]
            assert find_trade(validators, [archive]) == REPLIES[archive], validators


@pytest.mark.parametrize(
    ("archives", "expected"),
    [
        (["older", "old"], "old"),
        (["old", "older"], "old"),
        (["unknown", "old"], "old"),
        (["unknown", "unknown"], "unknown"),
        (["syncing", "retained"], "retained"),
        ([], "unknown"),
    ],
)
def test_lookup_returns_the_latest_result_of_all_archives(archives, expected):
    assert find_trade(["unknown"] * 4, archives) == REPLIES[expected]


@pytest.mark.parametrize("archives", [["syncing"], ["syncing", "unknown"], ["syncing", "older"]])
def test_trade_is_not_unknown_while_an_archive_does_not_answer(archives):
    with pytest.raises(UnavailableError, match="archive-0"):
        find_trade(["unknown"] * 4, archives, read_timeout_s=1)


@pytest.mark.parametrize("faulty", ["unknown", "older", "forbidden"])
def test_lookup_without_archives_finds_the_latest_result_in_the_blocks(faulty):
    with patch("hinterland.reader._RESULT_RETENTION_S", 0):
        assert find_trade([faulty] + ["unknown"] * 3, [], stored=[faulty] + ["old"] * 3) == REPLIES["old"]


def test_trade_is_not_unknown_on_the_search_of_one_validator():
    with patch("hinterland.reader._RESULT_RETENTION_S", 0), pytest.raises(UnavailableError, match="determined"):
        find_trade(["unknown"] * 4, [], read_timeout_s=1, stored=["unknown"] + ["storage_unavailable"] * 3)


def search_empty_blocks(answering_nodes, timeout_s):
    """Searches 9 blocks on a chain with two archives, on which only `answering_nodes` return pages."""
    chain = Chain(GENESIS)
    names = [*(f"validator-{index}" for index in range(4)), "archive-0", "archive-1"]
    chain.node_sets = [NodeSet({name: {"api_url": name} for name in names})]

    def search_blocks(node, path, max_bytes, body):
        if node not in answering_nodes:
            raise NodeError("refused", "storage_unavailable")
        return {"end_height": body["end_height"] - 3, "blocks": []}

    with (
        patch.object(Reader, "_request_json", side_effect=search_blocks),
        patch("hinterland.epochs.EpochFinder.start_search"),
        Client(chain, SIGNER) as client,
    ):
        search = ResultSearch({TRADE.identity: None}, range(1, 10))
        client._reader.search_results(search, time.monotonic() + timeout_s)


def test_absence_needs_every_archive_or_two_validators():
    search_empty_blocks(["archive-0", "archive-1"], timeout_s=30)
    search_empty_blocks(["validator-0", "validator-3"], timeout_s=30)
    with pytest.raises(UnavailableError):
        search_empty_blocks(["archive-0", "validator-0"], timeout_s=1)


def test_lookup_asks_an_archive_that_was_added_after_genesis(monkeypatch):
    request_json = Transport.request_json

    def hide_trades(transport, node, path, *arguments, **options):
        if node != "archive-0" and path.startswith("/v1/trades"):
            raise NodeError("the result is no longer retained", "unknown_trade")
        return request_json(transport, node, path, *arguments, **options)

    with start_devnet("--block-interval-ms", 200) as devnet:
        with devnet.create_client("exchange") as client:
            [resolution] = client.submit([TRADE]).get_resolutions()
        devnet.change_nodes("--add", "archive-0")
        with devnet.create_client("exchange") as client:
            height = client.submit([create_trade()]).get_resolutions()[0].result.height
        monkeypatch.setattr(Transport, "request_json", hide_trades)
        with devnet.create_client("exchange", verified_height=height) as client:
            assert client.find_trade(*TRADE.identity).result == resolution.result


def test_search_finds_the_proven_results_in_the_blocks_of_real_nodes(devnet):
    trades = [create_trade() for _ in range(3)]
    with devnet.create_client("exchange") as client:
        results = [client.submit([trade]).get_resolutions()[0].result for trade in trades]
        deliveries = {trade.identity: trade.delivery_start for trade in [*trades, create_trade()]}
        deliveries[trades[1].identity] = None
        deliveries[trades[2].identity] += timedelta(hours=1)
        search = ResultSearch(deliveries, range(1, client.verified_height + 1))
        client._reader.search_results(search, time.monotonic() + 30)
    assert search.results == {result.trade.identity: result for result in results[:2]}


def test_search_of_the_only_archive_confirms_no_absence():
    chain = Chain(GENESIS)
    names = ["archive-0", *(f"validator-{index}" for index in range(4))]
    chain.node_sets = [NodeSet({name: {"api_url": name} for name in names})]

    def search_blocks(node, path, max_bytes, body):
        if node != "archive-0":
            raise NodeError("refused", "storage_unavailable")
        return {"end_height": 1, "blocks": []}

    with (
        patch.object(Reader, "_request_json", side_effect=search_blocks),
        patch("hinterland.epochs.EpochFinder.start_search"),
        Client(chain, SIGNER) as client,
        pytest.raises(UnavailableError, match="determined"),
    ):
        client._reader.search_results(ResultSearch({TRADE.identity: None}, range(1, 10)), time.monotonic() + 1)


def test_absence_without_a_day_is_labelled_unproven():
    with patch("hinterland.reader._RESULT_RETENTION_S", 0):
        status = find_trade(["unknown"] * 4, ["unknown"], stored=["old"] * 4)
    assert (status.status, status.is_proven) == ("unknown", False)
    assert REPLIES["old"].is_proven
    assert not REPLIES["pending"].is_proven


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every attempt uploads to several nodes at once")
def test_search_whose_uploads_time_out_asks_one_node_at_a_time():
    search = ResultSearch({TRADE.identity: None}, range(1, 10))
    with (
        patch.object(Reader, "_call_nodes", side_effect=UnavailableError("all uploads time out")) as call_nodes,
        Client(Chain(GENESIS), SIGNER) as client,
    ):
        for _ in range(3):
            with pytest.raises(UnavailableError):
                client._reader.search_results(search, time.monotonic() + 1)
    assert any(call.args[2].max_count == 1 for call in call_nodes.call_args_list)
