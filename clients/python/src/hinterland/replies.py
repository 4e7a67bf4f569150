"""Converts the replies of the Rust client, which has verified them."""

import json
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from itertools import repeat
from typing import TypeVar

from hinterland._native import ProvenResult, list_result_columns
from hinterland.accounts import Account, AccountList, Position
from hinterland.books import Book, Cancellation, Obligation
from hinterland.day_heads import SettledTrades, Settlement
from hinterland.encoding import Json, parse_time
from hinterland.errors import InvalidTradeError
from hinterland.open_items import OpenItem, OpenItemChange
from hinterland.results import Confirmation, FeedBlock, FinalResult, TradeStatus
from hinterland.trade import Trade

T = TypeVar("T")


@dataclass(frozen=True)
class FeedStart:
    cursor: str
    height: int
    """That of `cursor`."""
    current_height: int


def create_instances(cls: type[T], count: int, **columns: Iterable[object]) -> list[T]:
    """Builds frozen dataclasses with slots from one column per field, several times faster than their constructor."""
    instances = list(map(object.__new__, repeat(cls, count)))
    for field_name, column in columns.items():
        deque(map(getattr(cls, field_name).__set__, instances, column), maxlen=0)
    return instances


def parse_results(results: list[ProvenResult], trades: Iterable[Trade] | None = None) -> list[FinalResult]:
    """`trades` has the terms of `results`, if the caller knows them."""
    if trades is None:
        trades = (Trade.from_json(json.loads(result.format_trade())) for result in results)
    outcomes, submitters, heights, leaf_indexes = list_result_columns(results)
    return create_instances(
        FinalResult,
        len(results),
        trade=trades,
        outcome=outcomes,
        submitter=submitters,
        height=heights,
        leaf_index=leaf_indexes,
        _source=results,
    )


def parse_account(value: Json, _: list[ProvenResult]) -> Account:
    positions = value["positions"] and [
        Position(item["zone"], parse_time(item["delivery_start"]), Decimal(item["net_quantity_mwh"]))
        for item in value["positions"]
    ]
    return _create_account(value["height"], value["account"], positions)


def parse_account_list(value: Json, _: list[ProvenResult]) -> AccountList:
    height, accounts, clearing_balance = value
    return AccountList(height, [_create_account(height, item, None) for item in accounts], Decimal(clearing_balance))


def parse_book(value: Json, _: list[ProvenResult]) -> Book:
    height, headroom, terms, obligations = value
    return Book(
        headroom["participant"],
        height,
        Decimal(headroom["headroom"]),
        Decimal(headroom["collateral"]),
        Decimal(headroom["short_exposure"]),
        terms["currency"],
        {item["zone"]: Decimal(item["risk_price"]) for item in terms["risk_prices"]},
        [
            Obligation(
                item["cycle"],
                date.fromisoformat(item["value_date"]),
                item["direction"],
                Decimal(item["amount"]),
                Decimal(item["paid_amount"]),
                item["reference"],
            )
            for item in obligations
        ],
    )


def parse_cancellations(value: Json, _: list[ProvenResult]) -> list[Cancellation]:
    return [
        Cancellation(
            item["location"]["height"],
            item["location"]["leaf_index"],
            item["height"],
            parse_time(item["block_time"]),
            item["details"] and Trade.from_json(item["details"]["trade"]),
        )
        for item in value
    ]


def parse_open_items(value: Json, _: list[ProvenResult]) -> list[OpenItem]:
    return list(map(OpenItem.from_json, value))


def parse_open_item_changes(value: Json, _: list[ProvenResult]) -> list[OpenItemChange]:
    return [OpenItemChange(item["status"], OpenItem.from_json(item)) for item in value]


def parse_settled_trades(value: Json, _: list[ProvenResult]) -> SettledTrades:
    height, settlements = value
    return SettledTrades(height, [Settlement(Trade.from_json(trade), *block) for trade, *block in settlements])


def parse_trade_status(value: Json, results: list[ProvenResult]) -> TradeStatus:
    pending = _parse_confirmation(value["pending"]) if "pending" in value else None
    return TradeStatus(value["status"], next(iter(parse_results(results)), None), pending, value.get("height"))


def parse_feed_start(value: Json, _: list[ProvenResult]) -> FeedStart:
    return FeedStart(*value)


def parse_feed_page(value: Json, results: list[ProvenResult]) -> list[FeedBlock]:
    final_results = iter(parse_results(results))
    blocks = []
    for block in value:
        awaiting = []
        for item in block.pop("awaiting"):
            # A node can invent a confirmation whose delivery no `datetime` represents.
            with suppress(InvalidTradeError):
                awaiting.append(_parse_confirmation(item))
        block_results = [next(final_results) for _ in range(block.pop("result_count"))]
        blocks.append(FeedBlock(results=block_results, awaiting=awaiting, **block))
    return blocks


def _create_account(height: int, value: Json, positions: list[Position] | None) -> Account:
    cash_balance, credit_limit = Decimal(value["cash_balance"]), Decimal(value["credit_limit"])
    return Account(value["participant"], height, cash_balance, credit_limit, positions)


def _parse_confirmation(value: Json) -> Confirmation:
    return Confirmation(value["submitter"], Trade.from_json(value["trade"]))
