"""Feeds a `Submission` with blocks that have no proofs."""

import contextlib
from unittest.mock import Mock

from hinterland.chain import compute_block_id
from test_vectors import RECEIPTS

HEADER = RECEIPTS["valid"]["epoch_2"]["finality_proof"]["headers"][-1]


def create_header(height):
    return HEADER | {"height": height, "slot": height}


def apply_block(submission, reader, leaves=(), batch_ids=(), results=(), awaiting=()):
    """Lets `submission` send its batches and read its next block. Returns its outcomes."""
    parent = submission._header
    header = create_header(parent["height"] + 1) | {"parent_id": compute_block_id(parent)}
    summary = {"batch_ids": batch_ids}
    block = Mock(header=header, summary=summary, leaves=leaves, list_final_results=lambda: results)
    block.block.id = compute_block_id(header)
    reader.verified_height = header["height"]
    reader.get_feed_page.side_effect = [[(block, awaiting)], InterruptedError]
    with contextlib.suppress(InterruptedError):
        submission.wait_until_resolved()
    return [resolution.outcome for resolution in submission.get_resolutions()]
