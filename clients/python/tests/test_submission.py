"""Submissions that meet a failure or a change of the directory. They have a devnet of their own."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime
from decimal import Decimal
from unittest.mock import Mock, patch

import pytest

from devnet import create_trade, run_command, start_devnet
from hinterland import Chain, Client, KeyRefusedError
from test_client import list_outcomes
from test_vectors import GENESIS, SIGNER


@pytest.fixture(scope="module")
def devnet():
    with start_devnet("--participants", 10, "--block-interval-ms", 200) as running_devnet:
        yield running_devnet


@pytest.mark.parametrize("is_signed", [False, True])
def test_correction_does_not_execute_the_earlier_terms(create_client, proxy, is_signed):
    """A client signs nothing before it has the feed. A signed batch ends with its expiry, after 30 s."""
    withdrawn, replaced, *unrelated = (create_trade() for _ in range(4))
    create_client("utility-001").submit([withdrawn, unrelated[0]])
    party, agent = (create_client(name, endpoints=proxy.endpoints) for name in ("utility-000", "exchange"))
    proxy.refuse_requests("/v1/batches" if is_signed else "/v1/feed", 503, "stalled")
    earlier = [party.submit([withdrawn, unrelated[0]], 0), agent.submit([replaced, unrelated[1]], 0)]
    for submission in earlier:
        while submission.last_error is None:
            submission.wait_until_executed(0.5)
        assert "status 503" in str(submission.last_error)
    correction = replace(replaced, price_per_mwh=Decimal(5))
    later = [party.withdraw([withdrawn], 0.5), agent.submit([correction], 0.5, replace=True)]
    proxy.forward_requests()
    assert [submission.wait_until_resolved()[0].outcome for submission in later] == ["not_pending", "settled"]
    for submission in earlier:
        assert [item.outcome for item in submission.wait_until_resolved()] == ["superseded", "settled"]


def test_withdrawal_that_stops_a_correction_withdraws_the_earlier_terms(create_client, proxy):
    trade = create_trade()
    correction = replace(trade, price_per_mwh=Decimal(5))
    assert list_outcomes(create_client("utility-000").submit([trade])) == ["pending"]
    client = create_client("utility-000", endpoints=proxy.endpoints)
    proxy.refuse_requests("/v1/feed", 503, "stalled")
    stopped, withdrawal = client.submit([correction], 0, replace=True), client.withdraw([correction], 0)
    proxy.forward_requests()
    [resolution] = withdrawal.wait_until_resolved()
    assert (resolution.outcome, resolution.trade, resolution.result.trade) == ("withdrawn", trade, trade)
    assert list_outcomes(stopped) == ["superseded"]
    assert list_outcomes(create_client("utility-001").submit([trade])) == ["conflict"]


def test_only_a_correction_supersedes_an_unsent_trade(create_client, proxy):
    client = create_client("utility-000", endpoints=proxy.endpoints)
    unchanged, kept = create_trade(), create_trade()
    proxy.refuse_requests("/v1/feed", 503, "stalled")
    earlier = client.submit([unchanged, kept], timeout_s=0)
    later = [client.submit([unchanged], 0, replace=True), client.submit([replace(kept, duration_min=30)], 0)]
    proxy.forward_requests()
    assert [submission.wait_until_executed()[0].outcome for submission in later] == ["pending", "mismatch"]
    create_client("utility-001").submit([unchanged, kept])
    assert [item.outcome for item in earlier.wait_until_resolved()] == ["settled", "settled"]


def test_unavailable_original_result_leaves_only_its_own_trade_unknown(create_client, proxy):
    old, new = create_trade(), create_trade()
    create_client("exchange").submit([old])
    proxy.refuse_results(410, "pruned")
    submission = create_client("utility-000", endpoints=proxy.endpoints).submit([old, new], timeout_s=0)
    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(submission.wait_until_resolved)
        for expected in ("pending", "settled"):
            while list_outcomes(submission) != ["unknown", expected]:
                assert not waiting.done()
                time.sleep(0.01)
            create_client("utility-001").submit([new])
        proxy.forward_requests()
    assert list_outcomes(submission) == ["settled", "settled"]


def test_agent_that_is_revoked_during_a_resubmission_gets_every_resolution(devnet, create_client, proxy):
    repeated = create_trade(buyer="utility-002")
    client = create_client("exchange", endpoints=proxy.endpoints)
    client.submit([repeated])
    proxy.refuse_results(503, "overloaded")
    submission = client.submit([repeated, create_trade()], timeout_s=0)
    while list_outcomes(submission) != ["unknown", "settled"]:
        submission.wait_until_executed(0.1)
    devnet.apply_transaction("revoke-agent", "utility-002", "exchange")
    client.synchronize_height()
    proxy.forward_requests()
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
        buyer = create_client("utility-004").submit(trades, timeout_s=0)
        seller = create_client("utility-005").submit(seller_trades, timeout_s=0)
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


@pytest.mark.parametrize("method_name", ["submit", "withdraw", "wait_until_executed", "wait_until_resolved"])
@pytest.mark.parametrize(
    ("block_interval_ms", "options", "expected_s"), [(500, {}, 60), (60_000, {}, 240), (60_000, {"timeout_s": 5}, 5)]
)
def test_default_timeout_covers_four_long_blocks(method_name, block_interval_ms, options, expected_s):
    chain = Chain(GENESIS | {"parameters": GENESIS["parameters"] | {"block_interval_ms": block_interval_ms}})
    task = Mock(**{"take_completion.return_value": (False, "[null, []]", [])})
    start_task = Mock(return_value=task)
    native = Mock(start_submission=start_task, start_wait=start_task, **{"list_epoch_proofs.return_value": []})
    client = Client(chain, SIGNER)
    with patch("hinterland._native.Connection", return_value=native):
        if hasattr(client, method_name):
            getattr(client, method_name)([], **options)
        else:
            getattr(client.submit([], 0), method_name)(**options)
    assert start_task.call_args.args[-1] == 1000 * expected_s


def test_refusal_for_quota_is_reported_if_nothing_can_release_it(devnet, create_client):
    client = create_client("utility-008")
    trades = [create_trade(buyer="utility-008") for _ in range(3)]
    devnet.apply_transaction("set-pending-quota", 1)
    try:
        assert list_outcomes(client.submit(trades)) == ["pending", "quota_exceeded", "quota_exceeded"]
    finally:
        devnet.apply_transaction("set-pending-quota", 500_000)


def test_withdrawal_after_close_outlasts_the_batch_of_the_closed_connection(create_client, proxy):
    trade = create_trade()
    client = create_client("utility-000", endpoints=proxy.endpoints)
    proxy.refuse_requests("/v1/batches", 503, "stalled")
    earlier = client.submit([trade], 0)
    while earlier.last_error is None:
        earlier.wait_until_executed(0.5)
    client.close()
    proxy.forward_requests()
    withdrawal = client.withdraw([trade], 3)
    assert list_outcomes(withdrawal) == ["unknown"]
    assert withdrawal.wait_until_resolved()[0].outcome == "not_pending"
