"""The primitive types of docs/reference/api.md, "Encoding".

An `Encoder` converts a JSON value to its binary form and raises `ValueError` for any other shape, so encoding a value
also validates it.
"""

import re
from collections.abc import Callable
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from functools import lru_cache
from typing import Any, TypeVar

from hinterland.errors import InvalidValueError

Json = Any
Encoder = Callable[[Json], bytes]
T = TypeVar("T")

UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
QUARTER_HOUR = timedelta(minutes=15)
QUANTITY_SCALE = 3
PRICE_SCALE = 2
AMOUNT_SCALE = 5

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,27}")
_DECIMAL = re.compile(r"-?[0-9]{1,39}(\.[0-9]{1,39})?")
# The JSON forms of times after 9999-12-30T22:00:00Z.
FAR_QUARTER_HOUR = re.compile(r"quarter-hour ([0-9]{1,10})")
_FAR_TIME = re.compile(r"([0-9]{1,20}) ms")


def require_type(value: object, expected_type: type[T]) -> T:
    """Checks the exact type, because `bool` is a subclass of `int`."""
    if type(value) is not expected_type:
        raise InvalidValueError(f"{value!r:.80} has type {type(value).__name__}, expected {expected_type.__name__}")
    return value


def parse_decimal(value: Json) -> Decimal:
    if not _DECIMAL.fullmatch(require_type(value, str)):
        raise InvalidValueError(f"{value!r:.80} is not a decimal string")
    return Decimal(value)


def convert_to_units(value: Decimal, scale: int) -> int:
    """Returns `value * 10**scale` exactly, independent of the decimal context."""
    if not require_type(value, Decimal).is_finite() or abs(value.adjusted()) > 39:
        raise InvalidValueError(f"{value} is out of range")
    numerator, denominator = value.as_integer_ratio()
    units, remainder = divmod(numerator * 10**scale, denominator)
    if remainder:
        raise InvalidValueError(f"{value} has more than {scale} decimal places")
    return int(units)


def parse_time(value: Json) -> datetime:
    try:
        return datetime.fromisoformat(require_type(value, str))
    except ValueError as error:
        raise InvalidValueError(f"{value!r:.80} is not an RFC 3339 time: {error}") from None


def convert_to_datetime(time: datetime) -> datetime:
    """Copies a subclass, which may redefine the arithmetic as pendulum does, into a plain `datetime`."""
    if type(time) is datetime or not isinstance(time, datetime):
        return time
    # pandas has nanoseconds, and its missing value `NaT` has no valid field.
    if getattr(time, "nanosecond", 0) != 0:
        raise InvalidValueError(f"{time!r} is not a whole number of microseconds")
    return datetime.combine(datetime.date(time), datetime.timetz(time))


def count_intervals(time: datetime, interval: timedelta) -> int:
    """Returns the exact number of intervals from the Unix epoch to `time`."""
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise InvalidValueError(f"{time!r} is not a datetime with a time zone")
    # In a gap, `fold=1` selects the offset after the change, which is the greater one.
    if not isinstance(time.tzinfo, timezone) and time.replace(fold=1) - UNIX_EPOCH < time.replace(fold=0) - UNIX_EPOCH:
        raise InvalidValueError(f"{time.replace(tzinfo=None)} does not exist in {time.tzinfo}, whose clocks skip it")
    count, remainder = divmod(time - UNIX_EPOCH, interval)
    if remainder:
        raise InvalidValueError(f"{time.isoformat()} is not a multiple of {interval}")
    return count


def create_integer_encoder(size: int, *, signed: bool = False) -> Encoder:
    def encode(value: Json) -> bytes:
        try:
            return require_type(value, int).to_bytes(size, "little", signed=signed)
        except OverflowError:
            raise InvalidValueError(f"{value} is out of range for {'i' if signed else 'u'}{8 * size}") from None

    return encode


encode_u8, encode_u16, encode_u32, encode_u64 = (create_integer_encoder(size) for size in (1, 2, 4, 8))
encode_i64 = create_integer_encoder(8, signed=True)


def encode_varint(value: int) -> bytes:
    output = bytearray()
    while value > 0x7F:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    output.append(value)
    return bytes(output)


def encode_zigzag(value: int) -> bytes:
    return encode_varint(2 * value if value >= 0 else -2 * value - 1)


def encode_bool(value: Json) -> bytes:
    return bytes([require_type(value, bool)])


def prefix_length(data: bytes) -> bytes:
    return len(data).to_bytes(4, "little") + data


def encode_string(value: Json) -> bytes:
    return prefix_length(require_type(value, str).encode())


def encode_name(value: Json) -> bytes:
    return _encode_name(require_type(value, str))


@lru_cache(maxsize=16384)
def _encode_name(name: str) -> bytes:
    if not _NAME.fullmatch(name):
        raise InvalidValueError(f"name {name!r:.80} does not match {_NAME.pattern}")
    return bytes([len(name)]) + name.encode()


def decode_hex(value: Json) -> bytes:
    data = bytes.fromhex(require_type(value, str))
    if data.hex() != value:
        raise InvalidValueError(f"{value!r:.80} is not lowercase hex")
    return data


def encode_bytes(value: Json) -> bytes:
    return prefix_length(decode_hex(value))


def encode_quarter_hour(value: Json) -> bytes:
    if match := FAR_QUARTER_HOUR.fullmatch(require_type(value, str)):
        return encode_u32(int(match[1]))
    return encode_u32(count_intervals(parse_time(value), QUARTER_HOUR))


def encode_day(value: Json) -> bytes:
    return encode_u32((date.fromisoformat(require_type(value, str)) - UNIX_EPOCH.date()).days)


def encode_time(value: Json) -> bytes:
    if match := _FAR_TIME.fullmatch(require_type(value, str)):
        return encode_u64(int(match[1]))
    return encode_u64(count_intervals(parse_time(value), timedelta(milliseconds=1)))


def create_decimal_encoder(size: int, scale: int) -> Encoder:
    encode_units = create_integer_encoder(size, signed=True)
    return lambda value: encode_units(convert_to_units(parse_decimal(value), scale))


def create_array_encoder(size: int) -> Encoder:
    def encode(value: Json) -> bytes:
        data = decode_hex(value)
        if len(data) != size:
            raise InvalidValueError(f"{value!r:.80} has {len(data)} bytes, expected {size}")
        return data

    return encode


def create_enum_encoder(*variants: str) -> Encoder:
    def encode(value: Json) -> bytes:
        if value not in variants:
            raise InvalidValueError(f"{value!r:.80} is not one of {variants}")
        return bytes([variants.index(value)])

    return encode


def create_union_encoder(**variants: Encoder) -> Encoder:
    """The field `type` selects the variant, whose index is its tag."""
    encode_tag = create_enum_encoder(*variants)

    def encode(value: Json) -> bytes:
        fields = dict(require_type(value, dict))
        variant = fields.pop("type", None)
        return encode_tag(variant) + variants[variant](fields)

    return encode


def create_list_encoder(encode_item: Encoder) -> Encoder:
    return lambda value: encode_u32(len(require_type(value, list))) + b"".join(map(encode_item, value))


def create_option_encoder(encode_value: Encoder) -> Encoder:
    return lambda value: b"\0" if value is None else b"\1" + encode_value(value)


def create_struct_encoder(**fields: Encoder) -> Encoder:
    """An absent field is `None`, which only an option accepts. An unknown field is an error."""

    def encode(value: Json) -> bytes:
        if unknown_fields := require_type(value, dict).keys() - fields.keys():
            raise InvalidValueError(f"unknown fields {sorted(unknown_fields)!r:.200}")
        parts = []
        for field_name, encode_field in fields.items():
            try:
                parts.append(encode_field(value.get(field_name)))
            except ValueError as error:
                raise InvalidValueError(f"{field_name}: {error}") from None
        return b"".join(parts)

    return encode
