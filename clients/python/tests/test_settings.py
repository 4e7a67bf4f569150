"""The client under changed zones and limits, and its exceptions."""

import copy
from decimal import Decimal

import pytest

import hinterland
from devnet import create_trade, start_devnet
from hinterland import Chain, HinterlandError, InvalidTradeError, InvalidValueError, Signer, Trade, VerificationError
from test_vectors import GENESIS


def test_client_follows_changes_of_zones_and_limits():
    first, second = (create_trade(zone="baltic", price_per_mwh=Decimal(20_000)) for _ in range(2))
    with start_devnet("--block-interval-ms", 200) as devnet, devnet.create_client("exchange") as client:
        with pytest.raises(InvalidTradeError, match="zone baltic does not exist") as error:
            client.submit([create_trade(), first])
        assert error.value.index == 1
        devnet.apply_transaction("add-zone", "baltic")
        devnet.apply_transaction("set-price-limit", 20_000)
        assert client.submit([first]).get_resolutions()[0].outcome == "settled"
        devnet.apply_transaction("set-price-limit", 100)
        resolutions = client.submit([first, second, create_trade()]).get_resolutions()
        assert [resolution.outcome for resolution in resolutions] == ["settled", "outside_limits", "settled"]
        with devnet.create_client("utility-000") as buyer:
            assert {position.zone for position in buyer.get_account(with_positions=True).positions} == {
                "baltic",
                "zone-0",
            }


def test_every_exception_has_the_common_base():
    names = [name for name in hinterland.__all__ if name.endswith("Error")]
    assert len(names) > 1
    assert all(issubclass(getattr(hinterland, name), HinterlandError) for name in names)


@pytest.mark.parametrize(
    "content", ["", "[]", "7", '{"public_key": "00"}', '{"signing_key": "00"}', '{"signing_key": 1}']
)
def test_malformed_file_raises_an_error_that_names_it(tmp_path, content):
    path = tmp_path / "wrong.json"
    path.write_text(content)
    with pytest.raises(InvalidValueError, match=r"wrong\.json"):
        Signer.load("exchange", path)
    with pytest.raises(VerificationError, match=r"wrong\.json"):
        Chain.load(path)


@pytest.mark.parametrize("field_name", ["voting_key", "proof_of_possession"])
def test_validator_without_a_key_raises_a_verification_error(field_name):
    genesis = copy.deepcopy(GENESIS)
    del genesis["validators"][0]["keys"][field_name]
    with pytest.raises(VerificationError, match=field_name):
        Chain(genesis)


def test_invalid_arguments_raise_the_documented_exceptions():
    with pytest.raises(InvalidValueError, match="32 bytes"):
        Signer("exchange", bytes(64))
    with pytest.raises(InvalidTradeError, match="2030-02-30"):
        Trade.from_json(create_trade().to_json() | {"delivery_start": "2030-02-30T00:00:00Z"})


def test_lookup_of_an_invalid_trade_id_fails_at_once(create_client):
    with pytest.raises(InvalidValueError, match="trade_id"):
        create_client("exchange", read_timeout_s=0).find_trade("utility-000", "utility-001", "")


def test_read_timeout_of_zero_suffices_for_answers_that_need_several_validators(create_client):
    client = create_client("utility-002", read_timeout_s=0)
    assert client.list_open_items() == []
    assert client.find_trade("utility-002", "utility-001", "absent").status == "unknown"
