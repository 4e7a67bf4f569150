"""The choice of producers, the backoff and the backlog, with a mocked transport."""

import threading
from unittest.mock import Mock, patch

import pytest

from devnet import create_trade
from hinterland import Chain
from hinterland.router import Router
from hinterland.submission import Submission
from hinterland.transport import NodeError, NodeTimeoutError
from mock_feed import apply_block, create_header
from test_vectors import GENESIS, SIGNER

ROUND_TRIPS_S = {"producer-0": 0.002, "producer-1": 0.003, "producer-2": 0.08, "producer-3": 0.085}
OVERLOADED = NodeError("status 429", "overloaded")


@pytest.fixture
def clock():
    """Virtual time, in which each probe runs on the calling thread."""
    with (
        patch("hinterland.router.time", **{"monotonic.return_value": 0}) as time,
        patch("hinterland.router.Thread", lambda target, args, **_: Mock(start=lambda: target(*args))),
    ):
        yield time.monotonic


@pytest.fixture
def transport(clock):
    def answer_probe(producer, *_):
        clock.return_value += ROUND_TRIPS_S[producer]

    return Mock(request_json=answer_probe)


@pytest.fixture
def router(transport):
    return Router(Mock(node_sets=[Mock(list_names=lambda _: list(ROUND_TRIPS_S))]), transport)


def run_blocks(submission, reader, heights):
    for _ in heights:
        apply_block(submission, reader)


def test_distant_producers_get_batches_concurrently_once_the_near_ones_fail(router, transport, clock):
    near = router.select_producers()
    assert sorted(near) == ["producer-0", "producer-1"]
    transport.send_batch.side_effect = NodeError("connection refused")
    assert router.send_batches(dict.fromkeys(near, b"")).keys() == set(near)
    clock.return_value += 1
    distant = router.select_producers()
    barrier = threading.Barrier(2, timeout=30)
    assert sorted(distant) == ["producer-2", "producer-3"]
    transport.send_batch.side_effect = lambda *_: barrier.wait()
    assert router.send_batches(dict.fromkeys(distant, b"")) == {}


def test_backoff_doubles_up_to_one_second(router, transport, clock):
    router.select_producers()
    transport.send_batch.side_effect = OVERLOADED
    for backoff_s in (0.1, 0.2, 0.4, 0.8, 1, 1):
        router.send_batches({"producer-0": b""})
        clock.return_value += 0.49 * backoff_s
        assert router.select_producers() == ["producer-1"]
        clock.return_value += 0.52 * backoff_s
        assert "producer-0" in router.select_producers()


def test_backlog_stays_unsigned_while_producers_refuse_and_then_leaves(router, transport, clock):
    signer = Mock(wraps=SIGNER)
    reader = Mock()
    trades = [create_trade() for _ in range(6_000)]
    submission = Submission(Chain(GENESIS), signer, reader, router, create_header(10), trades)
    transport.send_batch.side_effect = OVERLOADED
    run_blocks(submission, reader, [11, 12])
    assert (len(transport.send_batch.call_args_list), signer.sign_batch.call_count) == (4, 2)
    assert "429" in str(submission.last_error)
    transport.send_batch.reset_mock(side_effect=True)
    clock.return_value += 1
    run_blocks(submission, reader, [13])
    bodies = [call.args[1] for call in transport.send_batch.call_args_list]
    assert len(bodies) == len(set(bodies)) == signer.sign_batch.call_count == 6


def test_omitted_batch_reaches_every_producer_and_is_then_resent_ever_more_rarely(router, transport):
    reader = Mock()
    sends = []
    transport.send_batch.side_effect = lambda producer, *_: sends.append((reader.verified_height, producer))
    submission = Submission(Chain(GENESIS), SIGNER, reader, router, create_header(0), [create_trade()])
    run_blocks(submission, reader, range(1, 55))
    assert {producer for _, producer in sends[:4]} == ROUND_TRIPS_S.keys()
    assert [height for height, _ in sends] == [1, 4, 7, 10, 16, 28, 52]


def test_near_producers_that_refuse_slowly_do_not_keep_a_batch_from_the_others(router, transport, clock):
    producers = []

    def send_batch(producer, *_):
        producers.append(producer)
        assert len(producers) <= len(ROUND_TRIPS_S)
        if ROUND_TRIPS_S[producer] < 0.01:
            clock.return_value += 1
            raise OVERLOADED

    transport.send_batch.side_effect = send_batch
    reader = Mock()
    apply_block(Submission(Chain(GENESIS), SIGNER, reader, router, create_header(0), [create_trade()]), reader)
    assert producers[-1] in ("producer-2", "producer-3")


def test_full_batches_leave_over_a_slow_uplink(router, transport, clock):
    body = bytes(128 << 10)

    def send_batch(producer, body, timeout_s=1):
        if len(bodies) * len(body) / 32_000 > timeout_s:
            raise NodeTimeoutError("timed out")

    transport.send_batch.side_effect = send_batch
    for _ in range(5):
        clock.return_value += 1
        bodies = dict.fromkeys(router.select_producers(), body)
        if not (errors := router.send_batches(bodies)):
            break
    assert errors == {}
