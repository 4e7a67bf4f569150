"""Cases that a devnet does not produce on demand."""

import copy
import dataclasses
import time
from datetime import timedelta
from unittest.mock import Mock, patch

import pytest

from hinterland import Chain, Client, Confirmation, Trade, TradeStatus, UnavailableError, VerificationError
from hinterland.chain import compute_block_id
from hinterland.open_items import OpenItem
from hinterland.reader import Reader
from hinterland.results import ResultLeaf
from hinterland.signing import Intent
from hinterland.submission import Submission
from mock_feed import apply_block, create_header
from test_vectors import GENESIS, RECEIPTS, SIGNER, SIGNING


def create_router():
    producers = Mock(return_value=["producer-0"])
    return Mock(list_producers=producers, select_producers=producers, send_batches=Mock(return_value={}))


@pytest.mark.parametrize(("block_interval_ms", "expected_expiry_slot"), [(500, 70), (60_000, 11)])
def test_batch_expires_after_the_latest_block(block_interval_ms, expected_expiry_slot):
    chain = Chain(GENESIS | {"parameters": GENESIS["parameters"] | {"block_interval_ms": block_interval_ms}})
    trades = [Trade.from_json(SIGNING["batch"]["content"]["trades"][0])]
    signer = Mock(wraps=SIGNER)
    reader = Mock(verified_height=10, **{"get_feed_page.side_effect": InterruptedError})
    submission = Submission(chain, signer, reader, create_router(), create_header(10), trades)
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


TRADE = Trade.from_json(SIGNING["batch"]["content"]["trades"][0])
OTHER_TRADE = dataclasses.replace(TRADE, trade_id="other")


def start_submission(trades, height=10, chain=None, intent=Intent.CONFIRM):
    """Returns a submission of the buyer, whose batches have the id `own`, with its reader and its router."""
    router = create_router()
    reader = Mock(**{"list_open_items.return_value": [], "find_pending.return_value": None})
    reader.synchronize_height.return_value = 0
    reader.list_cancellations.return_value = ([], 0)
    signer = Mock(**{"sign_batch.return_value": Mock(id="own", expiry_slot=height + 60)})
    signer.name = TRADE.buyer
    submission = Submission(chain or Chain(GENESIS), signer, reader, router, create_header(height), trades, intent)
    return submission, reader, router


def create_leaves(outcomes):
    """A final outcome is that of another trade."""
    submitters = {"settled": TRADE.seller, "withdrawn": TRADE.buyer}
    return [
        ResultLeaf(
            index, b"", submitters.get(outcome, TRADE.buyer), outcome, OTHER_TRADE if outcome in submitters else TRADE
        )
        for index, outcome in enumerate(outcomes)
    ]


@pytest.mark.parametrize(
    ("blocks", "is_pending", "expected_outcomes"),
    [
        ([["quota_exceeded"]], False, ["quota_exceeded"]),
        ([["quota_exceeded", "settled"], []], True, ["unknown", "pending"]),
        ([["quota_exceeded", "withdrawn"], []], True, ["unknown", "pending"]),
        ([["quota_exceeded", "mismatch"], ["mismatch"]], False, ["unknown", "mismatch"]),
        ([["mismatch"], []], True, ["unknown", "pending"]),
        ([["mismatch"], ["mismatch"]], True, ["unknown", "pending"]),
        ([["not_pending"]], True, ["pending"]),
        ([["quota_exceeded", "settled"], ["suspended"]], True, ["unknown", "pending"]),
        ([["mismatch"], ["suspended"]], False, ["unknown", "suspended"]),
        ([["mismatch"], ["outside_limits"]], False, ["unknown", "outside_limits"]),
        ([["mismatch"], ["outside_window"]], True, ["unknown", "pending"]),
        ([["mismatch"], ["outside_window"]], False, ["unknown", "outside_window"]),
    ],
)
def test_refusal_that_may_be_for_another_process_does_not_resolve_a_trade(blocks, is_pending, expected_outcomes):
    """Each block executes a batch of another process first."""
    submission, reader, router = start_submission([TRADE])
    reader.find_pending.return_value = Confirmation(TRADE.buyer, TRADE) if is_pending else None
    for outcomes, expected in zip(blocks, expected_outcomes, strict=True):
        assert apply_block(submission, reader, create_leaves(outcomes), ["foreign", "own"]) == [expected]
    assert router.send_batches.call_count == len(blocks)


def test_mismatch_of_a_later_batch_does_not_resolve_a_pending_trade():
    submission, reader, _ = start_submission([TRADE])
    reader.find_pending.return_value = Confirmation(TRADE.buyer, TRADE)
    assert apply_block(submission, reader, create_leaves(["mismatch"]), ["own", "foreign"]) == ["pending"]


@pytest.mark.parametrize(("submitter", "expected"), [(TRADE.buyer, "superseded"), (TRADE.seller, "mismatch")])
def test_replacement_that_a_later_one_overtakes_is_superseded(submitter, expected):
    submission, reader, _ = start_submission([TRADE], intent=Intent.REPLACE)
    reader.find_pending.return_value = Confirmation(submitter, dataclasses.replace(TRADE, zone="other"))
    apply_block(submission, reader)
    assert apply_block(submission, reader, create_leaves(["mismatch"]), ["own", "foreign", "foreign"]) == [expected]


@pytest.mark.parametrize("outcomes", [["mismatch"], ["quota_exceeded", "settled"]])
def test_repetition_of_a_replacement_does_not_replace_a_later_correction(outcomes):
    submission, reader, _ = start_submission([TRADE], intent=Intent.REPLACE)
    apply_block(submission, reader)
    apply_block(submission, reader, create_leaves(outcomes), ["foreign", "own"])
    apply_block(submission, reader)
    first, second = (call.args[1].encoding for call in submission._signer.sign_batch.call_args_list)
    assert (first[-1:], second[len(first) - 1 :]) == (b"\x01", b"\x03" + (70).to_bytes(8, "little"))


def test_validators_that_lack_the_start_of_their_epoch_do_not_give_the_current_height():
    chain = Chain(GENESIS)
    chain.add_epoch_proof(RECEIPTS["valid"]["epoch_2"]["epoch_proofs"][0])
    status = {"chain_id": chain.id.hex(), "state": "stalled", "finalized_height": 0, "time_ms": 0}
    transport = Mock(get_url=str, list_urls=list, request_json=lambda node, *_, **__: status | {"name": node})
    with pytest.raises(UnavailableError, match="the current height is unknown"):
        Reader(chain, transport, 0).synchronize_height(time.monotonic() + 1)


def test_refusals_are_reported_although_the_open_items_are_too_long_to_read():
    trades = [dataclasses.replace(TRADE, trade_id=str(index)) for index in range(30)]
    submission, reader, _ = start_submission(trades)
    reader.list_open_items.side_effect = UnavailableError("timed out")
    leaves = [ResultLeaf(index, b"", TRADE.buyer, "suspended", trade) for index, trade in enumerate(trades)]
    with patch("hinterland.read_queue._RUN_DURATION_S", 60):
        assert apply_block(submission, reader, leaves, ["own"]) == ["suspended"] * len(trades)


def exceed_quota():
    """Returns 1,000 trades, their submission, in which the first 100 are pending, and its reader."""
    trades = [dataclasses.replace(TRADE, trade_id=str(index)) for index in range(1000)]
    chain = Chain(GENESIS | {"parameters": GENESIS["parameters"] | {"block_interval_ms": 500}})
    submission, reader, _ = start_submission(trades, chain=chain)
    apply_block(submission, reader, create_quota_refusals(trades[100:]), ["own"])
    submission._signer.sign_batch.reset_mock()
    return trades, submission, reader


def create_quota_refusals(trades):
    return [ResultLeaf(index, b"", TRADE.buyer, "quota_exceeded", trade) for index, trade in enumerate(trades)]


def list_signed_trades(submission):
    return [trade for call in submission._signer.sign_batch.call_args_list for trade in call.args[1].trades]


def test_slow_releases_of_quota_do_not_resend_the_backlog():
    """Another process takes each unit that is released."""
    trades, submission, reader = exceed_quota()
    for index, results in enumerate([[Mock(trade=trade, outcome="settled")] for trade in trades[:21]] + [[]] * 20):
        leaves = create_quota_refusals(trade for batch in submission._batches for trade in batch.packed.trades)
        outcomes = apply_block(submission, reader, leaves, ["own"], results)
        assert len(list_signed_trades(submission)) == 2 * min(index + 1, 21)
        assert outcomes[100:] == ["quota_exceeded" if index == 40 else "unknown"] * 900
    assert outcomes[:100] == ["settled"] * 21 + ["pending"] * 79
    assert list_signed_trades(submission) == trades[100:142]


def test_backlog_without_a_release_is_refused_after_10_s_and_never_resent():
    _, submission, reader = exceed_quota()
    for index in range(20):
        outcomes = apply_block(submission, reader)
        assert outcomes == ["pending"] * 100 + ["quota_exceeded" if index == 19 else "unknown"] * 900
    assert list_signed_trades(submission) == []


def test_trade_over_the_quota_is_sent_again_although_the_feed_hides_its_match():
    trades, submission, reader = exceed_quota()
    reader.list_open_items.return_value = [OpenItem(TRADE.seller, trades[500])]
    for _ in range(21):
        outcomes = apply_block(submission, reader)
    assert list_signed_trades(submission) == [trades[500]]
    assert "quota_exceeded" not in outcomes


@pytest.mark.parametrize("method_name", ["submit", "withdraw", "wait_until_executed", "wait_until_resolved"])
@pytest.mark.parametrize(
    ("block_interval_ms", "options", "expected_s"), [(500, {}, 60), (60_000, {}, 240), (60_000, {"timeout_s": 5}, 5)]
)
def test_default_timeout_covers_four_long_blocks(method_name, block_interval_ms, options, expected_s):
    chain = Chain(GENESIS | {"parameters": GENESIS["parameters"] | {"block_interval_ms": block_interval_ms}})
    submission, _, _ = start_submission([TRADE], chain=chain)
    with (
        patch.object(Submission, "_run_until") as run_until,
        patch.object(Reader, "refresh_height"),
        patch.object(Reader, "check_directory", return_value=(create_header(10), {})),
        Client(chain, SIGNER) as client,
    ):
        start = time.monotonic()
        if hasattr(client, method_name):
            getattr(client, method_name)([], **options)
        else:
            getattr(submission, method_name)(**options)
    assert start + expected_s <= run_until.call_args.args[1] <= time.monotonic() + expected_s


def test_trade_over_the_quota_is_sent_once_more_when_the_other_party_confirms_it():
    trades, submission, reader = exceed_quota()
    awaiting = [Confirmation(TRADE.seller, trades[500])]
    for _ in range(2):
        apply_block(submission, reader, awaiting=awaiting)
        apply_block(submission, reader, create_quota_refusals([trades[500]]), ["own"])
    assert list_signed_trades(submission) == [trades[500]]


def test_replacement_is_not_signed_during_a_stall():
    """Two that are signed after the same block have the same `expiry_slot`, so the ledger cannot order them."""
    router = create_router()
    reader = Mock(**{"get_feed_page.side_effect": InterruptedError})
    submission = Submission(Chain(GENESIS), SIGNER, reader, router, create_header(10), [TRADE], Intent.REPLACE)
    with pytest.raises(InterruptedError):
        submission.wait_until_executed()
    assert router.send_batches.call_count == 0
    apply_block(submission, reader)
    assert router.send_batches.call_count == 1


def test_refused_trade_that_settles_before_its_lookup_is_settled():
    submission, reader, _ = start_submission([TRADE])
    reader.synchronize_height.return_value = 12
    assert apply_block(submission, reader, create_leaves(["suspended"]), ["own"]) == ["unknown"]
    assert apply_block(submission, reader, results=[Mock(trade=TRADE, outcome="settled")]) == ["settled"]


@pytest.mark.parametrize(
    ("lookup", "expected"),
    [
        (TradeStatus("settled", Mock(trade=TRADE, outcome="settled", height=5)), "settled"),
        (TradeStatus("withdrawn", Mock(trade=TRADE, outcome="withdrawn", submitter=TRADE.buyer)), "withdrawn"),
        (TradeStatus("withdrawn", Mock(trade=TRADE, outcome="withdrawn", submitter=TRADE.seller)), "conflict"),
        (TradeStatus("unknown"), "outside_window"),
        (UnavailableError("an archive is down"), "unknown"),
    ],
)
def test_resubmission_after_the_retention_gets_the_result_of_the_archives(lookup, expected):
    chain = Chain(GENESIS)
    chain.node_sets[0].nodes.update({"archive-0": None, "archive-1": None})
    submission, reader, _ = start_submission([TRADE], height=10_000_000, chain=chain)
    reader.find_trade.side_effect = [lookup]
    reader.search_results.side_effect = UnavailableError("the validators have pruned the blocks")
    apply_block(submission, reader, create_leaves(["outside_window"]), ["own"])
    assert apply_block(submission, reader) == [expected]


def resubmit_late(refusal, original=None, archive_lookup=None):
    """Returns the outcome of `TRADE`, and the number of heights in which the nodes search and find `original`."""
    chain = Chain(GENESIS | {"parameters": GENESIS["parameters"] | {"block_interval_ms": 60_000}})
    chain.node_sets[0].nodes.update({"archive-0": None} if archive_lookup else {})
    submission, reader, _ = start_submission([TRADE], height=100_000, chain=chain)
    reader.find_trade.return_value = archive_lookup
    reader.search_results.side_effect = lambda search, _: original and search.record_result(original)
    apply_block(submission, reader, create_leaves([refusal]), ["own"])
    [outcome] = apply_block(submission, reader)
    assert all(call.args[1] > 100_000 for call in reader.get_feed_page.call_args_list), "old blocks were downloaded"
    return outcome, len(reader.search_results.call_args.args[0].heights)


SETTLED_RESULT = Mock(trade=TRADE, outcome="settled", height=5)


@pytest.mark.parametrize(("original", "expected"), [(SETTLED_RESULT, "settled"), (None, "conflict")])
@pytest.mark.parametrize("has_archive", [False, True])
def test_resubmission_under_a_reused_id_gets_the_original_result(original, expected, has_archive):
    later_trade = dataclasses.replace(TRADE, delivery_start=TRADE.delivery_start + timedelta(days=1))
    lookup = TradeStatus("settled", Mock(trade=later_trade, outcome="settled")) if has_archive else None
    assert resubmit_late("conflict", original, lookup)[0] == expected


def test_search_for_an_old_result_reads_only_its_delivery_window():
    outcome, block_count = resubmit_late("outside_window")
    assert outcome == "outside_window"
    assert 0 < block_count < 9 * 24 * 60


def test_searches_cover_one_party_and_one_day():
    """A search of both deliveries would read the 30 days between their windows."""
    chain = Chain(GENESIS | {"parameters": GENESIS["parameters"] | {"block_interval_ms": 60_000}})
    trades = [
        TRADE,
        dataclasses.replace(TRADE, trade_id="reversed", buyer=TRADE.seller, seller=TRADE.buyer),
        dataclasses.replace(TRADE, trade_id="later", delivery_start=TRADE.delivery_start + timedelta(days=38)),
        dataclasses.replace(TRADE, trade_id="of-other-parties", buyer="utility-002"),
    ]
    submission, reader, _ = start_submission(trades, height=100_000, chain=chain)
    leaves = [ResultLeaf(index, b"", TRADE.buyer, "conflict", trade) for index, trade in enumerate(trades)]
    apply_block(submission, reader, leaves, ["own"])
    assert apply_block(submission, reader) == ["conflict"] * 4
    searches = [call.args[0] for call in reader.search_results.call_args_list]
    groups = sorted(sorted(trade_id for _, _, trade_id in search.deliveries) for search in searches)
    assert groups == [[TRADE.trade_id, "reversed"], ["later"], ["of-other-parties"]]
    assert all(0 < len(search.heights) < 9 * 24 * 60 for search in searches)


def test_absence_that_cannot_be_confirmed_delays_no_result_of_the_same_search():
    trades = [TRADE, OTHER_TRADE]
    submission, reader, _ = start_submission(trades, height=10_000_000)

    def search_results(search, deadline):
        search.record_result(SETTLED_RESULT)
        raise UnavailableError("too few validators answer")

    reader.search_results.side_effect = search_results
    leaves = [ResultLeaf(index, b"", TRADE.buyer, "outside_window", trade) for index, trade in enumerate(trades)]
    apply_block(submission, reader, leaves, ["own"])
    assert apply_block(submission, reader) == ["settled", "unknown"]


def test_late_trade_gets_a_result_that_is_not_in_the_feed_of_its_signer():
    """An agent's feed lacks a trade that the parties have settled."""
    assert resubmit_late("outside_window", SETTLED_RESULT)[0] == "settled"


@pytest.mark.parametrize("height_offset", [-1, 0])
def test_block_that_contradicts_the_known_end_of_its_epoch_is_refused(height_offset):
    """A quorum of retired keys can sign such a block."""
    chain = Chain(GENESIS)
    proof = RECEIPTS["valid"]["epoch_2"]["epoch_proofs"][0]
    chain.add_epoch_proof(proof)
    forged_proof = copy.deepcopy(proof)
    [header] = forged_proof["finality_proof"]["headers"]
    header.update(attempt=99, height=header["height"] + height_offset)
    forged_proof["finality_proof"]["certificate"]["data"]["justify_block"]["id"] = compute_block_id(header)
    with patch("hinterland.chain._verify_signature"), pytest.raises(VerificationError, match="epoch 0 ended at"):
        chain.add_epoch_proof(forged_proof)


def test_lower_block_of_a_slot_after_the_end_of_its_epoch_is_refused():
    chain = Chain(GENESIS)
    proof = RECEIPTS["valid"]["epoch_2"]["epoch_proofs"][0]
    chain.add_epoch_proof(proof)
    forked_proof = copy.deepcopy(proof["finality_proof"])
    [header] = forked_proof["headers"]
    del header["node_change"]
    header.update(slot=header["slot"] + 1, height=header["height"] - 1)
    forked_proof["certificate"]["data"]["justify_block"]["id"] = compute_block_id(header)
    with patch("hinterland.chain._verify_signature"), pytest.raises(VerificationError, match="epoch 0 ended at"):
        chain.verify_finality(forked_proof)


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
    terms = {"new": TRADE, "old": dataclasses.replace(TRADE, delivery_start=TRADE.delivery_start - timedelta(days=1))}
    submission, reader, _ = start_submission([TRADE])
    for (is_executed, key, outcome), expected in zip(blocks, expected_outcomes, strict=True):
        results = [Mock(trade=terms[key], outcome=outcome)] if key else []
        assert apply_block(submission, reader, batch_ids=["own"] * is_executed, results=results) == [expected]


def test_the_only_archive_cannot_deny_the_result_of_a_late_resubmission():
    assert resubmit_late("outside_window", SETTLED_RESULT, TradeStatus("unknown"))[0] == "settled"


def test_late_trades_are_searched_for_after_one_lookup_has_failed():
    chain = Chain(GENESIS)
    chain.node_sets[0].nodes.update({"archive-0": None, "archive-1": None})
    trades = [TRADE, OTHER_TRADE]
    submission, reader, _ = start_submission(trades, height=10_000_000, chain=chain)
    reader.find_trade.side_effect = UnavailableError("an archive is down")
    reader.search_results.side_effect = lambda search, _: search.record_result(SETTLED_RESULT)
    leaves = [ResultLeaf(index, b"", TRADE.buyer, "conflict", trade) for index, trade in enumerate(trades)]
    apply_block(submission, reader, leaves, ["own"])
    assert apply_block(submission, reader) == ["settled", "conflict"]
    assert reader.find_trade.call_count == 1
