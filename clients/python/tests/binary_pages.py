"""Encodes the pages that the client reads in binary, so that a test can alter their JSON form."""

from hinterland import formats
from hinterland.encoding import (
    create_list_encoder,
    create_option_encoder,
    create_struct_encoder,
    encode_name,
    encode_u32,
    encode_u64,
)
from hinterland.merkle import hash_leaf, hash_node
from hinterland.results import ProvenResults

encode_settlement_page = create_struct_encoder(
    height=encode_u64,
    next_height=encode_u64,
    next_index=encode_u32,
    blocks=create_list_encoder(
        create_struct_encoder(
            height=encode_u64, timestamp_ms=encode_u64, trades=create_list_encoder(formats.encode_trade)
        )
    ),
)
_encode_proven_results = create_struct_encoder(
    summary=create_option_encoder(
        create_struct_encoder(leaf_index=encode_u32, salt=formats.encode_salt, summary=formats.encode_summary)
    ),
    results=create_list_encoder(
        create_struct_encoder(
            leaf_index=encode_u32,
            salt=formats.encode_salt,
            submitter=encode_name,
            outcome=formats.encode_outcome,
            trade=formats.encode_trade,
        )
    ),
    siblings=formats.encode_hashes,
    finality_proof=formats.encode_finality_proof,
)
_encode_feed_blocks = create_list_encoder(
    create_struct_encoder(
        height=encode_u64,
        proven_results=_encode_proven_results,
        awaiting=create_list_encoder(create_struct_encoder(submitter=encode_name, trade=formats.encode_trade)),
    )
)


def encode_feed_page(page):
    """Ends the page after its last remaining block."""
    next_height = page["blocks"][-1]["height"] + 1 if page["blocks"] else page["next_height"]
    return encode_u64(page["height"]) + encode_u64(next_height) + _encode_feed_blocks(page["blocks"])


def hide_leaves(chain, proof, hidden_indexes):
    """Removes results or the summary from the JSON `proof`, and keeps it valid under `results_root`."""
    verified, summary = ProvenResults(chain, proof), proof["summary"]
    level = {leaf.leaf_index: leaf.compute_digest() for leaf in verified.leaves}
    summary_leaf = formats.encode_salt(summary["salt"]) + formats.encode_summary(summary["summary"])
    level[summary["leaf_index"]] = hash_leaf(2, summary_leaf)
    indexes = level.keys() - hidden_indexes
    proof["results"] = [result for result in proof["results"] if result["leaf_index"] in indexes]
    proof["summary"] = summary if summary["leaf_index"] in indexes else None
    siblings, proof["siblings"] = map(bytes.fromhex, proof["siblings"]), []
    width = verified.header["leaf_count"]
    while width > 1:
        level |= {index: next(siblings) for index in _list_sibling_indexes(level.keys(), width)}
        proof["siblings"] += [level[index].hex() for index in _list_sibling_indexes(indexes, width)]
        level = {
            index >> 1: hash_node(digest, level[index + 1]) if index + 1 < width else digest
            for index, digest in level.items()
            if index % 2 == 0
        }
        indexes, width = {index >> 1 for index in indexes}, (width + 1) // 2
    assert ProvenResults(chain, proof).block == verified.block


def _list_sibling_indexes(indexes, width):
    return sorted({index ^ 1 for index in indexes} - indexes - {width})
