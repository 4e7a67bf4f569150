"""Changes of the open items, and nodes that disagree on them."""

from dataclasses import replace
from decimal import Decimal
from unittest.mock import patch

import pytest

from devnet import create_trade
from hinterland import Chain, Client, OpenItem
from hinterland.chain import NodeSet
from hinterland.reader import Reader
from test_vectors import GENESIS, SIGNER

TRADE = create_trade()
MISMATCH = OpenItem(TRADE.buyer, TRADE, replace(TRADE, price_per_mwh=Decimal(1)))


def create_page(items, next_cursor=None):
    def encode_item(item):
        refused_trade = item.refused_trade and item.refused_trade.to_json()
        return {"submitter": item.submitter, "trade": item.trade.to_json(), "refused_trade": refused_trade}

    return {"open_items": list(map(encode_item, items)), "next_cursor": next_cursor}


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
def test_one_faulty_validator_cannot_hide_invent_alter_or_prolong_the_open_items(expected, faulty_page):
    def request_json(node, *arguments, **options):
        return faulty_page if node == "validator-0" else create_page(expected)

    chain = Chain(GENESIS)
    chain.node_sets = [NodeSet(dict.fromkeys(f"validator-{index}" for index in range(4)))]
    with (
        patch.object(Reader, "_request_json", side_effect=request_json),
        patch.object(Reader, "synchronize_height"),
        patch("random.sample", side_effect=lambda names, count: names),
        Client(chain, SIGNER) as client,
    ):
        assert client.list_open_items() == expected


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
