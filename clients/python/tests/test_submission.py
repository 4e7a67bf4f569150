"""A submission whose nodes are mocks."""

from unittest.mock import Mock

import pytest

from hinterland import Chain, Trade
from hinterland.submission import Submission
from test_vectors import GENESIS, SIGNER, SIGNING


@pytest.mark.parametrize(("block_interval_ms", "expected_expiry_slot"), [(500, 70), (60_000, 11)])
def test_batch_expires_after_the_latest_block(block_interval_ms, expected_expiry_slot):
    chain = Chain(GENESIS | {"parameters": GENESIS["parameters"] | {"block_interval_ms": block_interval_ms}})
    trades = [Trade.from_json(SIGNING["batch"]["content"]["trades"][0])]
    signer, reader = Mock(wraps=SIGNER), Mock(**{"get_feed_page.side_effect": InterruptedError})
    submission = Submission(chain, signer, Mock(), reader, Mock(), {"height": 10, "slot": 10}, trades)
    with pytest.raises(InterruptedError):
        submission.wait_until_executed()
    assert signer.sign_batch.call_args.args[-1] == expected_expiry_slot
