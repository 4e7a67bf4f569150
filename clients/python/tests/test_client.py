"""The client against a devnet of honest nodes."""

import json
import threading
from contextlib import contextmanager
from dataclasses import replace
from datetime import timedelta
from decimal import Decimal

import pytest

from devnet import DELIVERY_START, create_trade, run_command, start_devnet
from hinterland import AccessDeniedError, Client, Confirmation, KeyRefusedError, Position, Signer, verify_receipt


def list_outcomes(submission):
    return [resolution.outcome for resolution in submission.get_resolutions()]


@contextmanager
def submit_without_results(client, proxy, trades):
    """Yields a submission whose batch a producer has accepted. The client's feed is held until the context ends."""
    is_sent, is_accepted, is_released = (threading.Event() for _ in range(3))

    def hold_frames(frames):
        for frame in frames:
            if is_sent.is_set():
                is_released.wait()
            yield frame

    def intercept(node, path, forward):
        if path == "/v1/batches":
            is_sent.set()
        status, value = forward()
        if path == "/v1/batches" and status == 202:
            is_accepted.set()
        return status, hold_frames(value) if path.startswith("/v1/feed?") and status == 200 else value

    proxy.intercept = intercept
    try:
        submission = client.submit(trades, timeout_s=0)
        assert is_accepted.wait(60)
        yield submission
        assert set(list_outcomes(submission)) == {"unknown"}
    finally:
        is_released.set()


def test_trade_settles_when_both_parties_confirm(create_client):
    buyer = create_client("utility-000")
    seller = create_client("utility-001")
    trade = create_trade()
    assert buyer.find_trade(*trade.identity).status == "unknown"
    submission = buyer.submit([trade])
    assert list_outcomes(submission) == ["pending"]
    assert buyer.find_trade(*trade.identity).pending == Confirmation("utility-000", trade)
    assert list_outcomes(seller.submit([trade])) == ["settled"]
    [resolution] = submission.wait_until_resolved()
    assert (resolution.outcome, resolution.result.trade) == ("settled", trade)
    assert buyer.find_trade(*trade.identity).result == resolution.result


def test_resubmission_returns_the_original_results(create_client):
    trades = [create_trade(trade_id=f"resubmitted-{index}") for index in range(2500)]
    original = create_client("exchange").submit(trades).get_resolutions()
    assert {resolution.outcome for resolution in original} == {"settled"}
    assert create_client("utility-000").submit(trades + trades[:1]).get_resolutions() == original + original[:1]


def test_refusals_and_conflicts_are_reported_per_trade(create_client):
    settled = create_trade()
    pending = create_trade()
    create_client("exchange").submit([settled])
    create_client("utility-001").submit([pending])
    submission = create_client("utility-000").submit(
        [
            replace(settled, duration_min=30),
            replace(pending, duration_min=30),
            create_trade(delivery_start=DELIVERY_START - timedelta(days=2)),
        ]
    )
    assert list_outcomes(submission) == ["conflict", "mismatch", "outside_window"]


def test_corrected_trade_settles_and_its_earlier_terms_conflict(create_client, proxy):
    buyer = create_client("utility-000", endpoints=proxy.endpoints)
    trade = create_trade()
    correction = replace(trade, price_per_mwh=Decimal("-3.25"))
    with submit_without_results(buyer, proxy, [trade]) as earlier_submission:
        replacement = buyer.submit([correction], 0, replace=True)
    assert replacement.wait_until_executed()[0].outcome == "pending"
    assert list_outcomes(earlier_submission) == ["pending"]
    assert list_outcomes(create_client("utility-001").submit([correction])) == ["settled"]
    assert earlier_submission.wait_until_resolved()[0].outcome == "conflict"


def find_open_item(client, trade):
    return next((item for item in client.list_open_items() if item.trade.identity == trade.identity), None)


def test_both_parties_learn_of_a_mismatch_and_old_terms_do_not_undo_the_correction(create_client):
    buyer = create_client("utility-000")
    seller = create_client("utility-001")
    trade = create_trade()
    correction = replace(trade, price_per_mwh=Decimal(84))
    buyer.submit([trade])
    assert list_outcomes(seller.submit([correction])) == ["mismatch"]
    assert list_outcomes(buyer.submit([trade])) == ["pending"]
    for client in (buyer, seller):
        item = find_open_item(client, trade)
        assert (item.submitter, item.trade, item.refused_trade) == ("utility-000", trade, correction)
        assert (item.differing_fields, item.action_required_by) == (["price_per_mwh"], ["utility-001", "utility-000"])
    assert list_outcomes(buyer.submit([correction], replace=True)) == ["pending"]
    assert list_outcomes(buyer.submit([trade])) == ["mismatch"]
    item = find_open_item(buyer, trade)
    assert (item.trade, item.differing_fields, item.action_required_by) == (correction, [], ["utility-001"])
    assert list_outcomes(seller.submit([correction])) == ["settled"]
    assert find_open_item(seller, trade) is None


def test_resolutions_name_the_differing_fields_and_who_has_to_act(create_client):
    def describe_resolution(submission):
        [resolution] = submission.wait_until_resolved(timeout_s=2)
        return resolution.outcome, resolution.open_item.differing_fields, resolution.open_item.action_required_by

    buyer = create_client("utility-000")
    seller = create_client("utility-001")
    trade = create_trade(price_per_mwh=Decimal(85))
    correction = replace(trade, price_per_mwh=Decimal(84))
    both_parties = ["utility-001", "utility-000"]
    first = buyer.submit([trade])
    assert describe_resolution(seller.submit([correction])) == ("mismatch", ["price_per_mwh"], both_parties)
    assert describe_resolution(first) == ("pending", ["price_per_mwh"], both_parties)
    assert describe_resolution(buyer.submit([correction], replace=True)) == ("pending", [], ["utility-001"])
    assert list_outcomes(seller.submit([correction])) == ["settled"]


def test_withdrawal_follows_its_confirmation_and_returns_the_result_that_came_first(create_client, proxy):
    buyer = create_client("utility-000", endpoints=proxy.endpoints)
    seller = create_client("utility-001")
    withdrawn = create_trade()
    settled = create_trade()
    unknown = create_trade()
    seller.submit([settled])
    with submit_without_results(buyer, proxy, [withdrawn, settled]) as confirmation:
        withdrawal = buyer.withdraw([withdrawn, settled, unknown], 0)
    withdrawal.wait_until_executed()
    assert list_outcomes(withdrawal) == ["withdrawn", "settled", "not_pending"]
    result = withdrawal.get_resolutions()[0].result
    assert confirmation.wait_until_resolved()[0].result == result
    assert buyer.submit([withdrawn]).get_resolutions()[0].result == result
    assert list_outcomes(seller.submit([withdrawn])) == ["conflict"]
    assert seller.find_trade(*withdrawn.identity).result == result


def test_open_items_span_several_pages(create_client):
    buyer = create_client("utility-000")
    trades = [create_trade() for _ in range(1500)]
    buyer.submit(trades)
    assert set(trades) <= {item.trade for item in buyer.list_open_items()}
    assert set(list_outcomes(buyer.withdraw(trades))) == {"withdrawn"}


def test_batches_are_split_at_the_byte_limit(create_client):
    trades = [create_trade(trade_id=f"{index:04}" + "\U0001f50c" * 96) for index in range(700)]
    assert set(list_outcomes(create_client("exchange").submit(trades))) == {"settled"}


@pytest.mark.parametrize("trade_id", ["a/b?c#d %2F+ä", "..", "."])
def test_lookup_accepts_url_syntax_in_a_trade_id(create_client, trade_id):
    client = create_client("exchange")
    trade = create_trade(trade_id=trade_id)
    client.submit([trade])
    assert client.find_trade(*trade.identity).result.trade == trade


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"seller": "utility-000"}, "buyer and seller are both"),
        ({"seller": "absent"}, "seller absent is not a participant"),
        ({"buyer": "utility-002"}, "neither a party nor an agent"),
        ({"trade_id": "\ufeffT-1"}, "byte order mark"),
        ({"zone": "absent"}, "zone absent does not exist"),
        ({"quantity_mwh": Decimal(0)}, "quantity_mwh 0.000 must be positive"),
        ({"price_per_mwh": Decimal(-10000)}, "price_per_mwh -10000.00 must be within"),
        ({"trade_id": "first", "duration_min": 60}, "other terms"),
    ],
)
def test_invalid_trade_is_refused_with_its_index(create_client, fields, message):
    with pytest.raises(ValueError, match=rf"trades\[1\].*{message}"):
        create_client("utility-000").submit([create_trade(trade_id="first"), create_trade(**fields)])


def test_key_of_another_member_is_refused(devnet):
    signer = Signer.load("utility-000", devnet.directory / "keys/utility-001.secret.json")
    with Client(devnet.load_chain(), signer) as client, pytest.raises(KeyRefusedError, match="key of utility-000"):
        client.submit([create_trade()])


def test_account_of_another_member_is_denied(create_client):
    with pytest.raises(AccessDeniedError, match="status 403"):
        create_client("utility-000").get_account("utility-001")


def test_positions_verify_before_and_after_recent_changes_are_merged(create_client):
    exchange = create_client("exchange")
    expected_positions = set()
    trade_count = 0
    for hours in (range(2), range(2, 42), range(42, 43)):
        starts = [(f"zone-{zone}", DELIVERY_START + timedelta(hours=hour)) for hour in hours for zone in range(8)]
        exchange.submit(
            create_trade(buyer="utility-002", seller="utility-003", zone=zone, delivery_start=start, duration_min=60)
            for zone, start in starts
        )
        trade_count += len(starts)
        expected_positions |= {
            Position(zone, start + timedelta(minutes=minutes), Decimal("-0.375"))
            for zone, start in starts
            for minutes in (0, 15, 30, 45)
        }
        seller = create_client("utility-003", verified_height=exchange.verified_height)
        account = seller.get_account(with_positions=True)
        assert set(account.positions) == expected_positions
        assert account.cash_balance == 75 * trade_count
    assert (
        create_client("auditor", verified_height=account.height).get_account("utility-002").cash_balance
        == -75 * trade_count
    )


def test_feed_resumes_from_a_cursor_without_gap_or_duplicate(devnet, create_client):
    settled, awaiting = (create_trade(buyer="utility-004", seller="utility-005") for _ in range(2))
    exchange = create_client("exchange")
    exchange.submit([settled])
    first_blocks = list(create_client("utility-005", verified_height=exchange.verified_height).read_feed())
    create_client("utility-004").submit([awaiting])
    devnet.apply_transaction("payment-from", "utility-005", "12.5", "--reference", "P-1")
    blocks = list(first_blocks)
    for block in create_client("utility-005").read_feed(first_blocks[-1].height, follow=True):
        blocks.append(block)
        if block.transactions:
            break
    assert [block.height for block in blocks] == list(range(1, len(blocks) + 1))
    assert [result.trade for block in blocks for result in block.results] == [settled]
    assert [item for block in blocks for item in block.awaiting] == [Confirmation("utility-004", awaiting)]
    assert blocks[-1].transactions[0]["action"]["amount"] == "12.50000"


def test_admitted_member_follows_its_feed_through_every_kind_of_transaction(devnet, create_client):
    keys_directory = devnet.directory / "keys"
    for name in ("initial", "admitted", "dora", "erik"):
        run_command("keygen", "--role", "participant", "--output", keys_directory / name)
    actions = [
        ("admit", "admitted", "--public-key", keys_directory / "initial.public.json", "--credit-limit", "5"),
        ("rotate-key", "admitted", "--public-key", keys_directory / "admitted.public.json"),
        ("suspend", "admitted"),
        ("reinstate", "admitted"),
        ("set-credit-limit", "admitted", "7"),
        ("authorise-agent", "admitted", "exchange"),
        ("revoke-agent", "admitted", "exchange"),
        ("add-operator", "dora", "--public-key", keys_directory / "dora.public.json"),
        ("add-auditor", "erik", "--public-key", keys_directory / "erik.public.json"),
        ("set-operator-threshold", "3"),
        ("extend-gate", "--first-delivery", DELIVERY_START.isoformat(), "--closes-at", DELIVERY_START.isoformat()),
    ]
    for action in actions:
        devnet.apply_transaction(*action)
    exchange = create_client("exchange")
    trade = create_trade(buyer="admitted")
    assert list_outcomes(exchange.submit([trade])) == ["unauthorised"]
    client = create_client("admitted", verified_height=exchange.verified_height)
    assert [item["action"]["type"] for block in client.read_feed() for item in block.transactions] == [
        "rotate_key",
        "suspend_participant",
        "reinstate_participant",
        "set_credit_limit",
        "authorise_agent",
        "revoke_agent",
    ]
    client.submit([trade])
    assert list_outcomes(create_client("utility-001").submit([trade])) == ["credit_rejected"]


def test_receipts_of_every_epoch_verify_offline_in_both_clients(tmp_path):
    with start_devnet("--block-interval-ms", 200) as devnet, devnet.create_client("exchange") as client:
        resolutions = client.submit([create_trade() for _ in range(5)]).get_resolutions()
        for change in (("--add", "validator-8", "--remove", "validator-1"), ("--rekey", "validator-0")):
            devnet.change_nodes(*change)
            resolutions += client.submit([create_trade() for _ in range(5)]).get_resolutions()
        release = run_command("run", "--check", "--config", devnet.directory / "config" / "leader-0.toml").strip()
        run_command("upgrade", "schedule", release, "--dir", devnet.directory, "--absent", "validator-0")
        run_command("upgrade", "status", "--dir", devnet.directory, "--wait-s", 60)
        resolutions += client.submit([create_trade() for _ in range(5)]).get_resolutions()
        receipts = [resolution.result.create_receipt() for resolution in resolutions]
        assert [len(receipt.get("epoch_proofs", [])) for receipt in receipts[::5]] == [0, 1, 2, 3]
        for index, (receipt, resolution) in enumerate(zip(receipts, resolutions, strict=True)):
            assert verify_receipt(devnet.load_chain(), receipt) == resolution.result
            (tmp_path / f"{index}.json").write_text(json.dumps(receipt))
        run_command("verify", "--genesis", devnet.directory / "genesis.json", tmp_path)
        with devnet.create_client("utility-000", verified_height=client.verified_height) as buyer:
            assert buyer.find_trade(*resolutions[-1].trade.identity).result == resolutions[-1].result
            assert [result.create_receipt()["block_id"] for block in buyer.read_feed() for result in block.results] == [
                receipt["block_id"] for receipt in receipts
            ]
            for block in buyer.read_feed():
                assert [
                    verify_receipt(devnet.load_chain(), it.create_receipt()) for it in block.results
                ] == block.results
