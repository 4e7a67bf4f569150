"""The longest honest response of each route, in bytes of JSON.

A response is decoded before it is verified, so these limits bound the memory that a lying node can consume.
"""

from hinterland.chain import Chain
from hinterland.encoding import Json

MAX_PAGE_BLOCKS = 1_000
_MAX_PAGE_ENTRIES = 10_000

# An acknowledgement or an error.
MAX_SMALL_BODY_BYTES = 64 << 10
# A finality proof of 1,024 headers, with an account, a receipt or the transactions of a summary.
MAX_PROOF_BYTES = 1 << 20
# 10,000 participants with 100 agents each take 33 MB, and 500,000 more revoked agents 17 MB.
# The rest is for gate extensions.
MAX_DIRECTORY_BYTES = 64 << 20
# The directory, and 10,000 accounts.
MAX_ACCOUNTS_BYTES = MAX_DIRECTORY_BYTES + 10_000 * 512
# A head takes at most 200 bytes, so this holds those of 100 years.
MAX_HEADS_BYTES = MAX_PROOF_BYTES + (7 << 20)
# 100,000 cancellations of ordinary length, and 50,000 obligations.
MAX_BOOK_BYTES = (64 << 20) + 50_000 * 256
_MAX_EPOCH_PROOF_BYTES = 256 << 10
MAX_EPOCHS_BYTES = 64 * _MAX_EPOCH_PROOF_BYTES
_MAX_POSITION_BYTES = 160
# 1,000 items, each with two trades of the longest `trade_id` and names.
MAX_OPEN_ITEMS_BYTES = 1_000 * (4 << 10)
# 256 blocks, the headers of one more proof, and 500 results that share no sibling.
MAX_SEARCH_BYTES = 8 << 20
# A result with the longest `trade_id` and names, and one sibling.
_MAX_BYTES_PER_LEAF = 1_280
# A trade with its block's height and timestamp is shorter than a leaf.
MAX_SETTLEMENT_PAGE_BYTES = 20_000 * _MAX_BYTES_PER_LEAF
# Adds the siblings of a leaf that shares none. A tree has at most 20 levels.
_MAX_BYTES_PER_ISOLATED_LEAF = _MAX_BYTES_PER_LEAF + 20 * 67
# What a block of a page has besides its entries: a certificate and a summary's path.
_MAX_BYTES_PER_PAGE_BLOCK = 8 << 10
# A page without the entries of its last block.
BASE_PAGE_BYTES = (
    MAX_PROOF_BYTES + _MAX_PAGE_ENTRIES * _MAX_BYTES_PER_ISOLATED_LEAF + MAX_PAGE_BLOCKS * _MAX_BYTES_PER_PAGE_BLOCK
)


def get_max_page_bytes(last_header: Json) -> int:
    """A confirmation without a leaf can add an entry of `awaiting` or of `batch_ids`."""
    entry_count: int = last_header["leaf_count"] + last_header["confirmation_count"]
    return BASE_PAGE_BYTES + entry_count * _MAX_BYTES_PER_LEAF


def get_max_results_bytes(result_count: int) -> int:
    return MAX_PROOF_BYTES + result_count * _MAX_BYTES_PER_ISOLATED_LEAF


def get_max_positions_bytes(chain: Chain, zone_count: int) -> int:
    """Positions are retained for 7 days, and a trade can end after the delivery horizon."""
    period_count: int = (chain.parameters["delivery_horizon_days"] + 8) * 96
    return MAX_PROOF_BYTES + zone_count * period_count * _MAX_POSITION_BYTES


def get_max_trade_bytes(chain: Chain) -> int:
    """A receipt has the proof of every earlier epoch."""
    return MAX_PROOF_BYTES + len(chain.epoch_proof_texts) * _MAX_EPOCH_PROOF_BYTES
