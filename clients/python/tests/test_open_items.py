"""Changes of the open items, and nodes that disagree on them."""

from dataclasses import replace
from decimal import Decimal
from unittest.mock import patch

import pytest

from devnet import create_trade
from hinterland import Chain, Client, OpenItem, UnavailableError
from hinterland.chain import NodeSet
from hinterland.connections import thread_state
from hinterland.open_items import poll_changes
from hinterland.reader import Reader
from hinterland.transport import NodeError
from test_vectors import GENESIS, SIGNER

TRADE = create_trade()
MISMATCH = OpenItem(TRADE.buyer, TRADE, replace(TRADE, price_per_mwh=Decimal(1)))


def create_page(items, next_cursor=None):
    def encode_item(item):
        refused_trade = item.refused_trade and item.refused_trade.to_json()
        return {"submitter": item.submitter, "trade": item.trade.to_json(), "refused_trade": refused_trade}

    return {"open_items": list(map(encode_item, items)), "next_cursor": next_cursor}


def list_open_items(pages, **options):
    """Each node always answers with its entry of `pages`. The nodes are asked in order."""

    def request_json(reader, node, *arguments, **query):
        if thread_state.exchange.is_cancelled:
            raise NodeError("cancelled")
        return pages[node]

    chain = Chain(GENESIS)
    chain.node_sets = [NodeSet({name: {"api_url": name} for name in pages})]
    with (
        patch.object(Reader, "_request_json", request_json),
        patch.object(Reader, "synchronize_height"),
        patch("random.sample", side_effect=lambda names, count: names),
        Client(chain, SIGNER, **options) as client,
    ):
        return client.list_open_items(TRADE.buyer)


@pytest.mark.parametrize(
    ("expected", "faulty_page"),
    [
        ([MISMATCH], create_page([])),
        ([MISMATCH], create_page([replace(MISMATCH, refused_trade=None)])),
        ([MISMATCH], create_page([replace(MISMATCH, refused_trade=TRADE)])),
        ([MISMATCH], create_page([], "1-1")),
        ([], create_page([MISMATCH])),
    ],
)
@pytest.mark.parametrize("faulty_count", [1, 2])
def test_faulty_validators_cannot_hide_invent_alter_or_prolong_the_open_items(expected, faulty_page, faulty_count):
    pages = [faulty_page] * faulty_count + [create_page(expected)] * (2 * faulty_count + 1)
    assert list_open_items({f"validator-{index}": page for index, page in enumerate(pages)}) == expected


def test_producers_do_not_confirm_open_items():
    pages = {f"validator-{index}": None for index in range(4)} | {
        f"producer-{index}": create_page([]) for index in range(2)
    }
    with pytest.raises(UnavailableError):
        list_open_items(pages, read_timeout_s=1)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="the pages of a list are not from one height")
def test_list_ends_while_a_counterparty_keeps_moving_confirmations_to_its_end():
    pages = {f"validator-{index}": create_page([MISMATCH], "1-1") for index in range(4)}
    assert list_open_items(pages, read_timeout_s=1) == [MISMATCH]


def test_outage_does_not_prolong_the_pause_after_a_poll():
    with patch("hinterland.open_items.time", **{"monotonic.return_value": 0}) as clock:
        lists = iter([[], [MISMATCH]])

        def list_slowly():
            clock.monotonic.return_value += 15
            return next(lists)

        next(poll_changes(list_slowly))
    clock.sleep.assert_called_once_with(2)


def test_watcher_does_not_return_to_the_state_of_validators_that_are_cut_off(create_client, proxy):
    trade = create_trade(buyer="utility-006", seller="utility-007")
    later_trade = replace(trade, trade_id="later")
    buyer = create_client("utility-006")
    buyer.submit([trade])
    watcher = create_client("utility-007", endpoints=proxy.endpoints).watch_open_items()
    assert next(watcher).item.trade == trade
    height = buyer.withdraw([trade]).get_resolutions()[0].result.height
    assert next(watcher).status == "closed"

    def serve_old_items(node, path, forward):
        is_old = "open-items" in path and int(path.rpartition("min_height=")[2]) < height
        return (200, create_page([OpenItem(trade.buyer, trade)])) if is_old else forward()

    proxy.intercept = serve_old_items
    buyer.submit([later_trade])
    assert next(watcher).item.trade == later_trade


def test_both_parties_watch_the_mismatch_the_correction_and_the_withdrawal(create_client):
    buyer = create_client("utility-000")
    seller = create_client("utility-001")
    trade = create_trade(price_per_mwh=Decimal(85))
    correction = replace(trade, price_per_mwh=Decimal(84))
    watchers = [
        (change for change in client.watch_open_items() if change.item.trade.identity == trade.identity)
        for client in (buyer, seller)
    ]

    def assert_change(*expected):
        for change in map(next, watchers):
            assert (change.status, change.item.differing_fields, change.item.action_required_by) == expected

    buyer.submit([trade])
    assert_change("pending", [], ["utility-001"])
    seller.submit([correction])
    assert_change("mismatch", ["price_per_mwh"], ["utility-001", "utility-000"])
    buyer.submit([correction], replace=True)
    assert_change("pending", [], ["utility-001"])
    buyer.withdraw([correction])
    assert [next(watcher).status for watcher in watchers] == ["closed", "closed"]
