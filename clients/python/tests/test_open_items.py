"""Changes of the open items, and nodes that disagree on them."""

import re
from dataclasses import replace
from decimal import Decimal

import pytest

from devnet import create_trade, start_devnet
from hinterland import OpenItem, UnavailableError

TRADE = create_trade()
MISMATCH = OpenItem(TRADE.buyer, TRADE, replace(TRADE, price_per_mwh=Decimal(1)))


@pytest.fixture(scope="module")
def devnet():
    """It tolerates two faulty validators."""
    with start_devnet("--participants", 8, "--block-interval-ms", 200, validator_count=7) as running_devnet:
        yield running_devnet


def create_page(page, items, next_cursor=None):
    """Returns a node's `page` with other content."""

    def encode_item(item):
        refused_trade = item.refused_trade and item.refused_trade.to_json()
        derived = {"differing_fields": item.differing_fields, "action_required_by": item.action_required_by}
        return {"submitter": item.submitter, "trade": item.trade.to_json(), "refused_trade": refused_trade} | derived

    return page | {"open_items": list(map(encode_item, items)), "next_cursor": next_cursor}


@pytest.fixture
def list_open_items(create_client, proxy):
    def list_items(select_content, **options):
        """`select_content(node)` returns the items and the `next_cursor` of each page, or `None` for a failure."""

        def intercept(node, path, forward):
            if "open-items" not in path:
                return forward()
            content = select_content(node)
            return (502, {}) if content is None else (200, create_page(forward()[1], *content))

        proxy.intercept = intercept
        with create_client(TRADE.buyer, endpoints=proxy.endpoints, **options) as client:
            return client.list_open_items()

    return list_items


@pytest.mark.parametrize(
    ("expected", "faulty_content"),
    [
        ([MISMATCH], ([], None)),
        ([MISMATCH], ([replace(MISMATCH, refused_trade=None)], None)),
        ([MISMATCH], ([replace(MISMATCH, refused_trade=TRADE)], None)),
        ([MISMATCH], ([], "1-1")),
        ([], ([MISMATCH], None)),
    ],
)
@pytest.mark.parametrize("faulty_count", [1, 2])
def test_faulty_validators_cannot_hide_invent_alter_or_prolong_the_open_items(
    list_open_items, expected, faulty_content, faulty_count
):
    """The validators that are asked first are the faulty ones, and they agree."""
    nodes = []

    def select_content(node):
        nodes.append(node)
        return faulty_content if node in list(dict.fromkeys(nodes))[:faulty_count] else (expected, None)

    assert list_open_items(select_content) == expected


def test_producers_do_not_confirm_open_items(list_open_items):
    with pytest.raises(UnavailableError):
        list_open_items(lambda node: ([], None) if node.startswith("producer") else None, read_timeout_s=0)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="the pages of a list are not from one height")
def test_list_ends_while_a_counterparty_keeps_moving_confirmations_to_its_end(list_open_items):
    assert list_open_items(lambda node: ([MISMATCH], "1-1"), read_timeout_s=1) == [MISMATCH]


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
        is_old = "open-items" in path and int(re.search(r"min_height=(\d+)", path)[1]) < height
        return (200, create_page(forward()[1], [OpenItem(trade.buyer, trade)])) if is_old else forward()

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
