"""Converts the replies of the Rust client, which has verified them."""

import json
from contextlib import suppress
from dataclasses import dataclass
from datetime import date
from decimal import Decimal

from hinterland._native import ProvenResult
from hinterland.accounts import Account, AccountList, Position
from hinterland.books import Book, Cancellation, Obligation
from hinterland.day_heads import SettledTrades, Settlement
from hinterland.encoding import Json, parse_time
from hinterland.errors import InvalidTradeError
from hinterland.open_items import OpenItem, OpenItemChange
from hinterland.results import Confirmation, FeedBlock, FinalResult, TradeStatus
from hinterland.trade import Trade


@dataclass(frozen=True)
class FeedStart:
    cursor: str
    height: int
    """That of `cursor`."""
    current_height: int


def parse_result(result: ProvenResult, trade: Trade | None = None) -> FinalResult:
    """`trade` has the terms of `result`, if the caller knows them."""
    return FinalResult(trade or Trade.from_json(json.loads(result.format_trade())), *result.get_fields(), result)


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
    return TradeStatus(value["status"], next(map(parse_result, results), None), pending, value.get("height"))


def parse_feed_start(value: Json, _: list[ProvenResult]) -> FeedStart:
    return FeedStart(*value)


def parse_feed_page(value: Json, results: list[ProvenResult]) -> list[FeedBlock]:
    final_results = map(parse_result, results)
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
