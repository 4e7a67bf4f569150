"""Submissions that meet a failure or a change of the directory. They have a devnet of their own."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pytest

from devnet import DELIVERY_START, create_trade, run_command, start_devnet
from hinterland import KeyRefusedError, VerificationError
from hinterland.results import ResultLeaf
from hinterland.submission import Submission
from test_client import list_outcomes, submit_without_feed


@pytest.fixture(scope="module")
def devnet():
    with start_devnet("--participants", 10, "--block-interval-ms", 200) as running_devnet:
        yield running_devnet


def refuse_requests(proxy, path_prefix, status, code):
    refusal = status, {"code": code, "message": ""}
    proxy.intercept = lambda node, path, forward: refusal if path.startswith(path_prefix) else forward()


def forward_requests(proxy):
    proxy.intercept = lambda node, path, forward: forward()


@pytest.mark.parametrize("is_signed", [False, True])
@pytest.mark.parametrize("signer", ["utility-000", "exchange"])
def test_correction_does_not_execute_the_earlier_terms(create_client, proxy, monkeypatch, signer, is_signed):
    unwanted, unrelated = create_trade(), create_trade()
    create_client("utility-001").submit([unwanted, unrelated])
    client = create_client(signer, endpoints=proxy.endpoints)
    refuse_requests(proxy, "/v1/batches", 503, "stalled")
    monkeypatch.setattr("hinterland.submission._BATCH_LIFETIME_MS", 1000)
    trades = [unwanted, unrelated]
    earlier = submit_without_feed(client, trades) if is_signed else client.submit(trades, timeout_s=0)
    monkeypatch.undo()
    forward_requests(proxy)
    if signer == "exchange":
        assert list_outcomes(client.submit([replace(unwanted, price_per_mwh=Decimal(5))], replace=True)) == ["settled"]
    else:
        assert list_outcomes(client.withdraw([unwanted])) == ["not_pending"]
    first, second = earlier.wait_until_resolved()
    assert (first.outcome, second.outcome) == ("superseded", "settled")


def test_only_a_correction_supersedes_an_unsent_trade(create_client):
    client = create_client("utility-000")
    unchanged, kept = create_trade(), create_trade()
    earlier = client.submit([unchanged, kept], timeout_s=0)
    assert list_outcomes(client.submit([unchanged], replace=True)) == ["pending"]
    assert list_outcomes(client.submit([replace(kept, duration_min=30)])) == ["mismatch"]
    create_client("utility-001").submit([unchanged, kept])
    assert [item.outcome for item in earlier.wait_until_resolved()] == ["settled", "settled"]


def test_unavailable_original_result_leaves_only_its_own_trade_unknown(create_client, proxy):
    old, new = create_trade(), create_trade()
    create_client("exchange").submit([old])
    refuse_requests(proxy, "/v1/results", 410, "pruned")
    submission = create_client("utility-000", endpoints=proxy.endpoints).submit([old, new], timeout_s=0)
    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(submission.wait_until_resolved)
        for expected in ("pending", "settled"):
            while list_outcomes(submission) != ["unknown", expected]:
                assert not waiting.done()
                time.sleep(0.01)
            create_client("utility-001").submit([new])
        forward_requests(proxy)
    assert list_outcomes(submission) == ["settled", "settled"]


def test_agent_that_is_revoked_during_a_resubmission_gets_every_resolution(devnet, create_client):
    repeated = create_trade(buyer="utility-002")
    client = create_client("exchange")
    client.submit([repeated])
    new = create_trade()
    submission = submit_without_feed(client, [repeated, new])
    next(block for block in client.read_feed(follow=True) if new in [result.trade for result in block.results])
    devnet.apply_transaction("revoke-agent", "utility-002", "exchange")
    client.synchronize_height()
    assert [item.outcome for item in submission.wait_until_resolved()] == ["unauthorised", "settled"]


@pytest.mark.parametrize("trade_count", [1, 30])
def test_resubmission_during_a_suspension_reports_pending_confirmations(devnet, create_client, trade_count):
    client = create_client("utility-000")
    *pending, new = (create_trade(zone="zone-1") for _ in range(trade_count + 1))
    client.submit(pending)
    devnet.apply_transaction("suspend-zone", "zone-1")
    outcomes = list_outcomes(client.submit([*pending, new]))
    devnet.apply_transaction("reinstate-zone", "zone-1")
    assert outcomes == [*["pending"] * trade_count, "suspended"]


@pytest.mark.parametrize("trade_count", [1, 30])
def test_resubmission_after_the_retention_finds_the_results_in_the_blocks(
    create_client, proxy, monkeypatch, trade_count
):
    """The ledger's answers of an hour after the gate are simulated: `outside_window`, and no lookup result."""
    client = create_client("exchange", endpoints=proxy.endpoints)
    trades = [create_trade() for _ in range(trade_count)]
    originals = client.submit(trades).get_resolutions()
    apply_block = Submission._apply_block

    def apply_late_block(submission, block):
        block.leaves = [replace(leaf, outcome="outside_window") for leaf in block.leaves]
        apply_block(submission, block)

    refuse_requests(proxy, "/v1/trades", 404, "unknown_trade")
    monkeypatch.setattr(Submission, "_apply_block", apply_late_block)
    monkeypatch.setattr("hinterland.refusals.is_retained", lambda *_: False)
    monkeypatch.setattr("hinterland.refusals.MAX_SEARCHED_TRADES", 7)
    late_trade = create_trade(delivery_start=DELIVERY_START - timedelta(days=1, hours=2))
    *resolutions, late = client.submit([*trades, late_trade]).get_resolutions()
    assert (resolutions, late.outcome) == (originals, "outside_window")


def test_confirmation_is_not_pending_after_the_rotation_of_its_key(devnet, create_client):
    submission = create_client("utility-003").submit([create_trade(buyer="utility-003")])
    run_command("keygen", "--role", "participant", "--output", devnet.directory / "new")
    devnet.apply_transaction("rotate-key", "utility-003", "--public-key", devnet.directory / "new.public.json")
    with pytest.raises(KeyRefusedError):
        submission.wait_until_resolved()
    assert list_outcomes(submission) == ["unknown"]


@pytest.mark.parametrize(("trade_count", "quota", "is_reversed"), [(12, 3, True), (90, 1, True), (48, 1, False)])
def test_trades_over_the_quota_are_confirmed_again_while_the_others_settle(
    devnet, create_client, trade_count, quota, is_reversed
):
    """The trades that match the other party's pending confirmations are at the end or in the middle of each list."""
    trades = [create_trade(buyer="utility-004", seller="utility-005") for _ in range(trade_count)]
    seller_trades = trades[::-1] if is_reversed else trades[trade_count // 2 :] + trades[: trade_count // 2]
    devnet.apply_transaction("set-pending-quota", quota)
    try:
        buyer = submit_without_feed(create_client("utility-004"), trades)
        seller = submit_without_feed(create_client("utility-005"), seller_trades)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda submission: submission.wait_until_resolved(300), [buyer, seller]))
    finally:
        devnet.apply_transaction("set-pending-quota", 500_000)
    assert set(list_outcomes(buyer) + list_outcomes(seller)) == {"settled"}


def test_feed_passes_refused_trades_of_any_delivery(create_client):
    client = create_client("utility-006")
    last_day = create_trade(buyer="utility-006", delivery_start=datetime(9999, 12, 31, tzinfo=UTC))
    beyond_datetime = create_trade(buyer="utility-006")
    # Another client can sign any u32.
    object.__setattr__(beyond_datetime, "_terms", b"\xff" * 4 + beyond_datetime._terms[4:])
    assert list_outcomes(client.submit([last_day, beyond_datetime]))[0] == "outside_window"
    height = client.verified_height
    assert list(client.read_feed())[-1].height >= height


def test_withdrawal_of_the_other_party_cannot_replace_a_result_in_the_feed(create_client):
    trade = create_trade(buyer="utility-007")
    create_client("exchange").submit([trade])
    [result] = (result for block in create_client("utility-007").read_feed() for result in block.results)
    result._proof.leaves = [ResultLeaf(0, b"", trade.seller, "withdrawn", create_trade(buyer="utility-007"))]
    with pytest.raises(VerificationError, match="is not for utility-007"):
        result._proof.verify_completeness("utility-007", result.height)
