"""Cases that a devnet does not produce on demand."""

from unittest.mock import Mock, patch

import pytest

from hinterland import Chain, Client, Trade
from hinterland.reader import Reader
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


def test_new_signer_is_accepted_although_the_first_nodes_lack_its_admission():
    entry = {"public_key": SIGNER.public_key.hex(), "admission_height": 2}
    directories = [({"height": 1}, {}), ({"height": 1}, {}), ({"height": 2}, {SIGNER.name: entry})]
    with patch.object(Reader, "get_directory", side_effect=directories), Client(Chain(GENESIS), SIGNER) as client:
        assert list(client.read_feed()) == []
