"""The hash chain of a participant's settlements per UTC delivery day, and the proof of its heads."""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import date
from itertools import groupby, pairwise

from hinterland import formats
from hinterland.encoding import UNIX_EPOCH, Json, encode_name, encode_u32, encode_u64, require_type
from hinterland.errors import VerificationError, require_equal
from hinterland.merkle import PartialTree, compute_trie_root, hash_leaf, hash_node
from hinterland.trade import Trade

_BUCKET_SIZE = 8
_SETTLEMENT_TAG = b"\0"


@dataclass(frozen=True, slots=True)
class Settlement:
    """A settled trade, with the block that settled it."""

    trade: Trade
    height: int
    timestamp_ms: int


@dataclass(frozen=True)
class SettledTrades:
    height: int
    """The final block up to which `settlements` is complete."""
    settlements: list[Settlement]
    """In order of execution."""


@dataclass(frozen=True, slots=True)
class DayHead:
    head: bytes
    event_count: int
    first_height: int
    last_height: int


@dataclass(frozen=True)
class ProvenHeads:
    heads: dict[date, DayHead]
    """A day that is absent has no settlement from `first_height` on."""
    first_height: int
    """The heads cover exactly the settlements from this height."""
    first_complete_day: date
    """No trade of this day or a later one settled below `first_height`."""


def _parse_day(value: Json) -> date:
    return date.fromisoformat(require_type(value, str))


def _count_days(day: date) -> int:
    return (day - UNIX_EPOCH.date()).days


def _encode_head(day: date, head: DayHead) -> bytes:
    counts = map(encode_u64, (head.event_count, head.first_height, head.last_height))
    return encode_u32(_count_days(day)) + head.head + b"".join(counts)


def verify_heads(state_root: str, proof: Json, participant: str) -> ProvenHeads:
    """Checks that `proof` lists exactly the heads of `participant` under the `state_root` of a final header."""
    days = [_parse_day(item["day"]) for item in proof["heads"]]
    if any(earlier >= later for earlier, later in pairwise(days)):
        raise VerificationError("the days of the heads do not increase")
    heads = {
        day: DayHead(formats.encode_hash(item["head"]), item["event_count"], item["first_height"], item["last_height"])
        for day, item in zip(days, proof["heads"], strict=True)
    }
    entries = {_count_days(day): _encode_head(day, head) for day, head in heads.items()}

    def hash_bucket(keys: list[int]) -> bytes:
        return hash_leaf(12, encode_u32(len(keys)) + b"".join(entries[key] for key in keys))

    days_root = compute_trie_root(list(entries), _BUCKET_SIZE, hash_bucket)
    salt, leaf_index = formats.encode_salt(proof["salt"]), require_type(proof["leaf_index"], int)
    leaves = [(leaf_index, hash_leaf(13, salt + encode_u32(leaf_index) + encode_name(participant) + days_root))]
    tree = PartialTree(require_type(proof["leaf_count"], int), leaves, map(formats.encode_hash, proof["merkle_path"]))
    first_height = proof["coverage"]["first_height"]
    first_complete_day = _parse_day(proof["coverage"]["first_complete_day"])
    heads_root = hash_leaf(14, encode_u64(first_height) + encode_u32(_count_days(first_complete_day)) + tree.root)
    root = hash_node(heads_root, formats.encode_hash(proof["hidden_digest"]))
    for sibling_name in ("settings_digest", "directory_digest", "accounts_root"):
        root = hash_node(formats.encode_hash(proof[sibling_name]), root)
    require_equal("the computed state_root", root.hex(), state_root)
    return ProvenHeads(heads, first_height, first_complete_day)


def compute_head(settlements: Iterable[Settlement]) -> DayHead | None:
    """Returns the head of one participant's `settlements` of one day, which are in order of execution."""
    head = None
    for (height, timestamp_ms), group in groupby(settlements, lambda item: (item.height, item.timestamp_ms)):
        events = [_SETTLEMENT_TAG + settlement.trade.compute_digest() for settlement in group]
        previous = head or DayHead(bytes(32), 0, height, height)
        link = previous.head + encode_u64(height) + encode_u64(timestamp_ms) + encode_u32(len(events))
        digest = hash_leaf(11, link + b"".join(events))
        head = DayHead(digest, previous.event_count + len(events), previous.first_height, height)
    return head
