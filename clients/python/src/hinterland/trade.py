"""A trade, with its JSON form, its packed form and its digest."""

import re
import struct
from dataclasses import dataclass, field
from datetime import UTC, datetime
from decimal import Decimal
from functools import lru_cache
from typing import Self

from hinterland.encoding import (
    PRICE_SCALE,
    QUANTITY_SCALE,
    QUARTER_HOUR,
    UNIX_EPOCH,
    Json,
    convert_to_datetime,
    convert_to_units,
    count_intervals,
    encode_name,
    encode_quarter_hour,
    encode_string,
    encode_varint,
    encode_zigzag,
    parse_decimal,
    parse_time,
    require_type,
)
from hinterland.errors import InvalidTradeError, InvalidValueError, require_equal
from hinterland.merkle import hash_keyed

Identity = tuple[str, str, str]

_TRADE_ID = re.compile(r"[^\x00-\x1f\x7f-\x9f\ud800-\udfff]{1,100}")
_JSON_FIELDS = {
    "trade_id",
    "buyer",
    "seller",
    "zone",
    "delivery_start",
    "duration_min",
    "quantity_mwh",
    "price_per_mwh",
}
_DELIVERY = struct.Struct("<IB")
_TERMS = struct.Struct("<IBqq")
_MAX_QUARTER_HOUR = (datetime.max.replace(tzinfo=UTC) - UNIX_EPOCH) // QUARTER_HOUR


def validate_trade_id(trade_id: str) -> None:
    if not _TRADE_ID.fullmatch(require_type(trade_id, str)):
        raise InvalidValueError("expected 1 to 100 characters and no control character in trade_id")


@lru_cache(maxsize=4096)
def _format_utc_time(time: datetime) -> str:
    return time.isoformat().replace("+00:00", "Z")


@dataclass(frozen=True, slots=True, kw_only=True)
class Trade:
    """The terms of a trade. A value that the ledger cannot represent exactly raises `ValueError`."""

    trade_id: str
    buyer: str
    seller: str
    zone: str
    delivery_start: datetime
    """The start of a quarter-hour, with a time zone. It is stored in UTC."""
    duration_min: int
    quantity_mwh: Decimal
    price_per_mwh: Decimal
    _terms: bytes = field(init=False, repr=False, compare=False)
    _digest: bytes = field(init=False, repr=False, compare=False, default=b"")

    def __post_init__(self) -> None:
        field_name = "trade_id"
        try:
            validate_trade_id(self.trade_id)
            for field_name in ("buyer", "seller", "zone"):
                encode_name(getattr(self, field_name))
            field_name = "delivery_start"
            delivery_start = convert_to_datetime(self.delivery_start)
            quarter_hour = count_intervals(delivery_start, QUARTER_HOUR)
            field_name = "duration_min"
            if require_type(self.duration_min, int) not in (15, 30, 60):
                raise ValueError(f"{self.duration_min} is not 15, 30 or 60")
            field_name = "quantity_mwh"
            quantity = convert_to_units(self.quantity_mwh, QUANTITY_SCALE)
            field_name = "price_per_mwh"
            price = convert_to_units(self.price_per_mwh, PRICE_SCALE)
            field_name = "delivery_start, quantity_mwh or price_per_mwh"
            object.__setattr__(self, "_terms", _TERMS.pack(quarter_hour, self.duration_min, quantity, price))
            # A local time in the repeated hour of a daylight saving change is unequal to any time in another zone.
            object.__setattr__(self, "delivery_start", delivery_start.astimezone(UTC))
        except (ValueError, OverflowError, struct.error) as error:
            raise InvalidTradeError(f"trade {self.trade_id!r:.120}: {field_name}: {error}") from None

    @property
    def identity(self) -> Identity:
        return self.buyer, self.seller, self.trade_id

    @classmethod
    def from_json(cls, value: Json) -> Self:
        try:
            require_equal("the set of trade fields", require_type(value, dict).keys(), _JSON_FIELDS)
            delivery_start = parse_time(value["delivery_start"])
            quantity_mwh = parse_decimal(value["quantity_mwh"])
            price_per_mwh = parse_decimal(value["price_per_mwh"])
        except ValueError as error:
            raise InvalidTradeError(f"invalid trade: {error}") from None
        return cls(
            trade_id=value["trade_id"],
            buyer=value["buyer"],
            seller=value["seller"],
            zone=value["zone"],
            delivery_start=delivery_start,
            duration_min=value["duration_min"],
            quantity_mwh=quantity_mwh,
            price_per_mwh=price_per_mwh,
        )

    def to_json(self) -> dict[str, Json]:
        return {
            "trade_id": self.trade_id,
            "buyer": self.buyer,
            "seller": self.seller,
            "zone": self.zone,
            "delivery_start": _format_utc_time(self.delivery_start),
            "duration_min": self.duration_min,
            "quantity_mwh": f"{self.quantity_mwh:.{QUANTITY_SCALE}f}",
            "price_per_mwh": f"{self.price_per_mwh:.{PRICE_SCALE}f}",
        }

    def compute_digest(self) -> bytes:
        if not self._digest:
            identity = hash_keyed(7, encode_name(self.buyer) + encode_name(self.seller) + encode_string(self.trade_id))
            object.__setattr__(self, "_digest", hash_keyed(8, identity + encode_name(self.zone) + self._terms))
        return self._digest

    def encode_packed(self, name_refs: dict[str, bytes]) -> bytes:
        """Returns the `PackedTrade`. `name_refs` maps the batch's names to their encoded indexes, and is updated."""
        trade_id = self.trade_id.encode()
        parts = [encode_varint(len(trade_id)), trade_id]
        for name in (self.buyer, self.seller, self.zone):
            if name in name_refs:
                parts.append(name_refs[name])
            else:
                name_refs[name] = encode_varint(len(name_refs))
                parts += name_refs[name], encode_name(name)
        quarter_hour, duration_min, quantity, price = _TERMS.unpack(self._terms)
        parts += _DELIVERY.pack(quarter_hour, duration_min), encode_zigzag(quantity), encode_zigzag(price)
        return b"".join(parts)


def parse_far_trade(value: Json) -> Trade:
    """Parses a refused trade whose delivery may be beyond `datetime`. That field is capped, and the digest is exact."""
    encoded_start = encode_quarter_hour(value["delivery_start"])
    capped_start = UNIX_EPOCH + min(int.from_bytes(encoded_start, "little"), _MAX_QUARTER_HOUR) * QUARTER_HOUR
    trade = Trade.from_json(value | {"delivery_start": capped_start.isoformat()})
    object.__setattr__(trade, "_terms", encoded_start + trade._terms[len(encoded_start) :])
    return trade
