"""Cases that a devnet does not produce on demand."""

import contextlib
import dataclasses
from datetime import timedelta
from unittest.mock import Mock, patch

import pytest

from hinterland import Chain, Client, Trade
from hinterland.reader import Reader
from hinterland.results import ResultLeaf
from hinterland.submission import Submission
from test_vectors import GENESIS, SIGNER, SIGNING


def create_router():
    producers = Mock(return_value=["producer-0"])
    return Mock(list_producers=producers, select_producers=producers, send_batches=Mock(return_value={}))


@pytest.mark.parametrize(("block_interval_ms", "expected_expiry_slot"), [(500, 70), (60_000, 11)])
def test_batch_expires_after_the_latest_block(block_interval_ms, expected_expiry_slot):
    chain = Chain(GENESIS | {"parameters": GENESIS["parameters"] | {"block_interval_ms": block_interval_ms}})
    trades = [Trade.from_json(SIGNING["batch"]["content"]["trades"][0])]
    signer = Mock(wraps=SIGNER)
    reader = Mock(verified_height=10, **{"get_feed_page.side_effect": InterruptedError})
    submission = Submission(chain, signer, reader, create_router(), {"height": 10, "slot": 10}, trades)
    with pytest.raises(InterruptedError):
        submission.wait_until_executed()
    assert signer.sign_batch.call_args.args[-1] == expected_expiry_slot


def test_new_signer_is_accepted_although_the_first_nodes_lack_its_admission():
    entry = {"public_key": SIGNER.public_key.hex(), "admission_height": 2}
    directories = [({"height": 1}, {}), ({"height": 2}, {SIGNER.name: entry})]
    with (
        patch.object(Reader, "get_directory", side_effect=directories),
        patch.object(Reader, "synchronize_height", return_value=True) as synchronize_height,
        Client(Chain(GENESIS), SIGNER) as client,
    ):
        assert list(client.read_feed()) == []
    assert synchronize_height.call_count == 2


@pytest.mark.parametrize(
    ("blocks", "expected_outcomes"),
    [
        ([["quota_exceeded"]], ["quota_exceeded"]),
        ([["quota_exceeded", "settled"], []], ["unknown", "pending"]),
        ([["quota_exceeded", "mismatch"], ["mismatch"]], ["unknown", "mismatch"]),
        ([["mismatch"], []], ["unknown", "pending"]),
        ([["not_pending"]], ["pending"]),
        ([["quota_exceeded", "settled"], ["suspended"], []], ["unknown", "unknown", "pending"]),
        ([["mismatch"], *[["outside_window"]] * 19], [*["unknown"] * 19, "outside_window"]),
        (
            [["mismatch"], *[["suspended"]] * 19, [*["settled"] * 10_000, "outside_window"], ["outside_window"]],
            [*["unknown"] * 21, "outside_window"],
        ),
    ],
)
def test_refusal_that_may_be_for_another_process_does_not_resolve_a_trade(blocks, expected_outcomes):
    """Each block executes a batch of another process first. `settled` is the counterparty's, for another trade."""
    trade, other_trade = map(Trade.from_json, SIGNING["batch"]["content"]["trades"][:2])
    router = create_router()
    reader = Mock(verified_height=10)
    signer = Mock(wraps=SIGNER, **{"sign_batch.return_value": Mock(id="own")})
    signer.name = SIGNER.name
    submission = Submission(Chain(GENESIS), signer, reader, router, {"height": 10, "slot": 10}, [trade])
    for height, (outcomes, expected) in enumerate(zip(blocks, expected_outcomes, strict=True), 11):
        leaves = [
            ResultLeaf(index, b"", "counterparty", outcome, other_trade)
            if outcome == "settled"
            else ResultLeaf(index, b"", SIGNER.name, outcome, trade)
            for index, outcome in enumerate(outcomes)
        ]
        header = {"height": height, "slot": height, "trade_count": outcomes.count("settled")}
        summary = {"batch_ids": ["foreign", "own"]}
        block = Mock(header=header, summary=summary, leaves=leaves, list_final_results=list)
        reader.get_feed_page.side_effect = [[(block, [])], InterruptedError]
        with contextlib.suppress(InterruptedError):
            submission.wait_until_executed()
        assert submission.get_resolutions()[0].outcome == expected
    assert router.send_batches.call_count == len(blocks)


@pytest.mark.parametrize(
    ("blocks", "expected_outcomes"),
    [
        ([(False, "old", "settled"), (True, "new", "settled")], ["unknown", "settled"]),
        ([(True, "old", "expired"), (False, "new", "settled")], ["pending", "settled"]),
        ([(True, None, None), (False, "old", "settled")], ["pending", "conflict"]),
        ([(True, "old", "settled")], ["conflict"]),
    ],
)
def test_result_with_other_terms_is_a_conflict_only_for_an_executed_confirmation(blocks, expected_outcomes):
    """Each block is: whether it executes the submission's batch, and the terms and outcome of its final result."""
    trade = Trade.from_json(SIGNING["batch"]["content"]["trades"][0])
    terms = {"new": trade, "old": dataclasses.replace(trade, delivery_start=trade.delivery_start - timedelta(days=1))}
    reader = Mock(verified_height=10)
    signer = Mock(wraps=SIGNER, **{"sign_batch.return_value": Mock(id="own", expiry_slot=70)})
    submission = Submission(Chain(GENESIS), signer, reader, create_router(), {"height": 10, "slot": 10}, [trade])
    for height, ((is_executed, key, outcome), expected) in enumerate(zip(blocks, expected_outcomes, strict=True), 11):
        results = [Mock(trade=terms[key], outcome=outcome)] if key else []
        header = {"height": height, "slot": height}
        summary = {"batch_ids": ["own"] * is_executed}
        block = Mock(header=header, summary=summary, leaves=[], list_final_results=results.copy)
        reader.get_feed_page.side_effect = [[(block, [])], InterruptedError]
        with contextlib.suppress(InterruptedError):
            submission.wait_until_resolved()
        assert submission.get_resolutions()[0].outcome == expected
