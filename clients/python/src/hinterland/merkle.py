"""The hashes and Merkle proofs of docs/reference/api.md, "Merkle proof"."""

import hashlib
from bisect import bisect_left
from collections.abc import Callable, Iterable

from blake3 import blake3

from hinterland.errors import VerificationError, require_equal

_KEYS = [bytes([tag]) * 32 for tag in range(16)]


def hash_keyed(tag: int, data: bytes) -> bytes:
    return blake3(data + bytes(-len(data) % 64), key=_KEYS[tag]).digest()


def hash_leaf(tag: int, data: bytes) -> bytes:
    return hashlib.sha256(bytes([tag]) + data).digest()


def hash_node(left: bytes, right: bytes) -> bytes:
    return hash_keyed(0, left + right)


def compute_trie_root(keys: list[int], bucket_size: int, hash_bucket: Callable[[list[int]], bytes]) -> bytes:
    """Returns the root of the binary trie of the increasing `keys`, whose leaves hold up to `bucket_size` of them."""
    if not keys:
        return bytes(32)
    if len(keys) <= bucket_size:
        return hash_bucket(keys)
    bit_index = (keys[0] ^ keys[-1]).bit_length() - 1
    split_index = bisect_left(keys, keys[-1] >> bit_index << bit_index)
    left, right = (
        compute_trie_root(half, bucket_size, hash_bucket) for half in (keys[:split_index], keys[split_index:])
    )
    return hash_node(left, right)


class PartialTree:
    """The nodes of a Merkle tree that a proof of one or more leaves determines."""

    def __init__(self, leaf_count: int, leaves: list[tuple[int, bytes]], siblings: Iterable[bytes]) -> None:
        """`leaves` has pairs of index and digest, in any order."""
        level = dict(sorted(leaves))
        require_equal("the number of distinct leaf indexes", len(level), max(len(leaves), 1))
        if min(level) < 0 or max(level) >= leaf_count:
            raise VerificationError(f"leaf indexes {min(level)} to {max(level)} exceed leaf_count {leaf_count}")
        unused_siblings = list(siblings)[::-1]
        width = leaf_count
        while width > 1:
            parents: dict[int, bytes] = {}
            for index in list(level):
                if index >> 1 in parents:
                    continue
                if index ^ 1 == width:
                    parents[index >> 1] = level[index]
                    continue
                if index ^ 1 not in level:
                    if not unused_siblings:
                        raise VerificationError(f"the proof lacks a sibling on the level of {width} nodes")
                    level[index ^ 1] = unused_siblings.pop()
                parents[index >> 1] = hash_node(level[index & ~1], level[index | 1])
            width = (width + 1) // 2
            level = parents
        require_equal("the number of unused siblings", len(unused_siblings), 0)
        self.root = level[0]
