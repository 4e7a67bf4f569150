from datetime import UTC, datetime
from decimal import Decimal, localcontext
from zoneinfo import ZoneInfo

import pytest

from devnet import create_trade
from hinterland import Trade


@pytest.mark.parametrize(
    ("field_name", "value"),
    [
        ("trade_id", ""),
        ("trade_id", "line\nbreak"),
        ("buyer", "two words"),
        ("delivery_start", datetime.fromisoformat("2030-01-01T00:00")),
        ("delivery_start", datetime.fromisoformat("2030-01-01T00:05Z")),
        ("delivery_start", datetime(2030, 3, 31, 2, 30, tzinfo=ZoneInfo("Europe/Berlin"))),
        ("delivery_start", datetime(2030, 3, 31, 2, 30, fold=1, tzinfo=ZoneInfo("Europe/Berlin"))),
        ("duration_min", 45),
        ("quantity_mwh", 1.5),
        ("quantity_mwh", Decimal("1.0005")),
        ("quantity_mwh", Decimal("1e999999999")),
        ("price_per_mwh", Decimal("NaN")),
        ("price_per_mwh", Decimal("1e30")),
    ],
)
def test_unrepresentable_value_is_refused_with_its_field_name(field_name, value):
    with pytest.raises(ValueError, match=field_name):
        create_trade(**{field_name: value})


def test_repeated_local_hour_equals_its_json_form():
    trade = create_trade(delivery_start=datetime(2030, 10, 27, 2, 30, fold=1, tzinfo=ZoneInfo("Europe/Berlin")))
    assert trade.delivery_start == datetime(2030, 10, 27, 1, 30, tzinfo=UTC)
    assert Trade.from_json(trade.to_json()) == trade


def test_decimal_context_does_not_round_the_terms():
    fields = {"trade_id": "T", "quantity_mwh": Decimal("123456.789")}
    with localcontext(prec=2):
        digest = create_trade(**fields).compute_digest()
        quantity = create_trade(**fields).to_json()["quantity_mwh"]
    assert (digest, quantity) == (create_trade(**fields).compute_digest(), "123456.789")
