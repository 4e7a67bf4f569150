"""Arguments of other libraries' types, and results in the standard library's functions."""

import copy
import dataclasses
import pickle
from datetime import UTC, datetime
from decimal import Decimal
from fractions import Fraction

import pendulum
import pytest

from devnet import DELIVERY_START, create_trade
from hinterland import HinterlandError, InvalidTradeError, InvalidValueError


@pytest.mark.parametrize("number_type", [Decimal, Fraction, float])
def test_heights_and_timeouts_may_have_any_numeric_type(create_client, number_type):
    client = create_client("utility-007", verified_height=number_type(1), read_timeout_s=number_type(30))
    assert client.submit([], number_type(1)).get_resolutions() == []
    assert next(client.read_feed(number_type(1), follow=True)).height == 2
    assert client.list_settled_trades(DELIVERY_START.date(), height=number_type(2)).height == 2


@pytest.mark.parametrize("height", [-1, 2**64, 1.5, "1", [], Decimal("NaN"), float("inf")], ids=repr)
def test_invalid_height_is_refused(create_client, height):
    with pytest.raises(InvalidValueError, match="verified_height is"):
        create_client("exchange", verified_height=height)
    with pytest.raises(InvalidValueError, match="after_height is"):
        next(create_client("exchange").read_feed(height))
    with pytest.raises(InvalidValueError, match="height is"):
        create_client("exchange").list_settled_trades(DELIVERY_START.date(), height=height)


@pytest.mark.parametrize("timeout_s", [float("nan"), Decimal("NaN"), "5"], ids=repr)
def test_invalid_timeout_is_refused(create_client, timeout_s):
    with pytest.raises(InvalidValueError, match="read_timeout_s is"):
        create_client("exchange", read_timeout_s=timeout_s)
    with pytest.raises(InvalidValueError, match="timeout_s is"):
        create_client("exchange").submit([create_trade()], timeout_s)


@pytest.mark.parametrize("method_name", ["submit", "withdraw", "find_earlier_results"])
def test_value_that_is_no_trade_is_refused(create_client, method_name):
    method, trade = getattr(create_client("exchange"), method_name), create_trade()
    with pytest.raises(InvalidValueError, match="expected an iterable"):
        method(trade)
    with pytest.raises(InvalidTradeError, match="has type dict") as error:
        method([trade, trade.to_json()])
    assert error.value.index == 1


def test_endpoint_that_is_no_string_is_refused(create_client):
    with pytest.raises(InvalidValueError, match="endpoints"):
        create_client("exchange", endpoints={"validator-0": b"http://127.0.0.1"}).get_account()


@pytest.mark.parametrize(("fold", "utc_hour"), [(0, 0), (1, 1)])
def test_delivery_start_may_be_a_subclass_of_datetime(fold, utc_hour):
    """The hour from 02:00 is repeated on that day."""
    start = pendulum.datetime(2030, 10, 27, 2, 30, tz="Europe/Berlin", fold=fold)
    expected = create_trade(delivery_start=datetime(2030, 10, 27, utc_hour, 30, tzinfo=UTC))
    trade = dataclasses.replace(expected, delivery_start=start)
    assert (trade.to_json(), trade.compute_digest()) == (expected.to_json(), expected.compute_digest())


def test_resolution_can_be_copied_field_by_field(create_client):
    submission = create_client("exchange").submit([trade := create_trade()])
    [resolution] = submission.get_resolutions()
    fields = pickle.loads(pickle.dumps(dataclasses.asdict(resolution)))
    assert (fields["outcome"], fields["result"]["trade"]["trade_id"]) == ("settled", trade.trade_id)
    assert copy.deepcopy(resolution).result.create_receipt() == resolution.result.create_receipt()
    with pytest.raises(HinterlandError, match="get_resolutions"):
        pickle.dumps(submission)
