"""The genesis file, the node set of each epoch, and finality proofs."""

import json
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise
from os import PathLike
from pathlib import Path
from threading import Lock
from typing import Self

from py_arkworks_bls12381 import GT, G1Point, G2Point

from hinterland import formats
from hinterland.encoding import Json
from hinterland.errors import VerificationError, require_equal

SIGNATURE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


@lru_cache(maxsize=4096)
def _decode_voting_key(key_hex: str) -> G2Point:
    key = G2Point.from_compressed_bytes(bytes.fromhex(key_hex))  # Includes the subgroup check.
    if key == G2Point.identity():
        raise VerificationError(f"voting_key {key_hex} is the identity")
    return key


def _verify_signature(voting_keys: tuple[str, ...], message: bytes, tag: bytes, signature_hex: str) -> None:
    signature = G1Point.from_compressed_bytes(bytes.fromhex(signature_hex))  # Includes the subgroup check.
    aggregate_key = sum(map(_decode_voting_key, voting_keys), G2Point.identity())
    if not GT.pairing_check([signature, -G1Point.hash_to_curve(message, tag)], [G2Point(), aggregate_key]):
        raise VerificationError(f"BLS signature {signature_hex} is invalid")


def _verify_possession(keys: Json) -> None:
    key = keys.get("voting_key")
    proof = keys.get("proof_of_possession")
    if not key or not proof:
        raise VerificationError("a validator lacks voting_key or proof_of_possession")
    _verify_signature((key,), bytes.fromhex(key), _POSSESSION_TAG, proof)


def compute_block_id(header: Json) -> str:
    return formats.compute_hash("hinterland/block-id", formats.encode_header(header)).hex()


@dataclass(frozen=True)
class NodeSet:
    """The nodes of one epoch. `nodes` maps a name to an object with `api_url` and `keys`."""

    nodes: dict[str, Json]

    def list_names(self, role: str) -> list[str]:
        return [name for name in self.nodes if name.startswith(role)]

    def get_fault_tolerance(self) -> int:
        return (len(self.list_names("validator")) - 1) // 3

    def get_quorum_size(self) -> int:
        return len(self.list_names("validator")) - self.get_fault_tolerance()

    def get_quorum_keys(self, signers: bytes) -> tuple[str, ...]:
        """Returns the voting keys in the bitmap `signers`, which must be a quorum."""
        indexes = {formats.parse_node_id(name)[1]: name for name in self.list_names("validator")}
        require_equal("the length of signers", len(signers), max(indexes) // 8 + 1)
        bitmap = int.from_bytes(signers, "little")
        keys = tuple(self.nodes[name]["keys"]["voting_key"] for index, name in indexes.items() if bitmap >> index & 1)
        require_equal("the number of bits in signers without a validator", bitmap.bit_count() - len(keys), 0)
        quorum = self.get_quorum_size()
        if len(keys) < quorum:
            raise VerificationError(f"the certificate has {len(keys)} signers, expected at least {quorum}")
        return keys


@dataclass(frozen=True)
class FinalBlock:
    header: Json
    id: str
    proof_text: str
    """The finality proof as JSON text."""


class Chain:
    """The root of trust: a genesis file, and the epoch proofs that have been verified from it."""

    def __init__(self, genesis: Json) -> None:
        try:
            self.id = formats.compute_hash("hinterland/genesis", formats.encode_genesis(genesis))
            for validator in genesis["validators"]:
                _verify_possession(validator["keys"])
        except ValueError as error:
            raise VerificationError(f"invalid genesis file: {error}") from error
        require_equal("format_version", genesis["format_version"], 1)
        self.zones: list[str] = genesis["zones"]
        self.parameters: dict[str, Json] = genesis["parameters"]
        nodes = {f"{role}-{index}": node for role in formats.ROLES for index, node in enumerate(genesis[f"{role}s"])}
        self.node_sets = [NodeSet(nodes)]
        self.epoch_proof_texts: list[str] = []
        self._genesis_time_ms: int = genesis["genesis_time_ms"]
        self._epoch_ends: list[FinalBlock] = []
        self._epoch_lock = Lock()
        # The receipts of a block share their proofs. The key is the JSON text, because `1 == 1.0 == True`.
        self._verify_finality_cached = lru_cache(maxsize=1024)(self._verify_finality_text)
        self._add_epoch_proof_cached = lru_cache(maxsize=1024)(self._add_epoch_proof_text)

    @classmethod
    def load(cls, genesis_file: str | PathLike[str]) -> Self:
        try:
            return cls(json.loads(Path(genesis_file).read_bytes()))
        except (ValueError, RecursionError) as error:
            raise VerificationError(f"{genesis_file}: {error}") from error

    def compute_digest(self, domain: str, message: bytes) -> bytes:
        return formats.compute_hash(domain, self.id + message)

    def get_slot_time_s(self, slot: int) -> float:
        """Returns the Unix time at which `slot` starts."""
        interval_ms: int = self.parameters["block_interval_ms"]
        return (self._genesis_time_ms + slot * interval_ms) / 1000

    def get_start_height(self) -> int:
        """Returns the height of the block after which the latest known epoch starts."""
        return int(self._epoch_ends[-1].header["height"]) if self._epoch_ends else 0

    def verify_finality(self, proof: Json) -> FinalBlock:
        block = self._verify_finality_cached(json.dumps(proof))
        self._check_epoch_end(block)
        return block

    def add_epoch_proof(self, proof: Json) -> int:
        """Verifies `proof`, adds the next node set unless it is known, and returns the epoch that `proof` ends."""
        return self._add_epoch_proof_cached(json.dumps(proof))

    def _check_epoch_end(self, block: FinalBlock) -> None:
        """Refuses a block that contradicts the known last block of its epoch."""
        epoch = block.header["epoch"]
        height = block.header["height"]
        if epoch >= len(self._epoch_ends) or block.id == (end := self._epoch_ends[epoch]).id:
            return
        # Each height has a later slot than the one below.
        slot = block.header["slot"]
        if not 0 < end.header["height"] - height <= end.header["slot"] - slot or block.header.get("node_change"):
            raise VerificationError(
                f"block {block.id} of slot {slot} has height {height}, "
                f"but epoch {epoch} ended at {end.header['height']} with {end.id} of slot {end.header['slot']}"
            )

    def _verify_finality_text(self, proof_text: str) -> FinalBlock:
        proof = json.loads(proof_text)
        formats.encode_finality_proof(proof)
        data = proof["certificate"]["data"]
        votes = proof["certificate"]["votes"]
        headers = proof["headers"]
        epoch = data["epoch"]
        if epoch >= len(self.node_sets):
            raise VerificationError(f"epoch is {epoch}, and the latest proven epoch is {len(self.node_sets) - 1}")
        require_equal("the set of the headers' epochs", {header["epoch"] for header in headers}, {epoch})
        require_equal("view.term", data["view"]["term"], data["justify_view"]["term"])
        require_equal("view.round", data["view"]["round"], data["justify_view"]["round"] + 1)
        require_equal("the first header's block_id", compute_block_id(headers[0]), data["justify_block"]["id"])
        for child, parent in pairwise(headers):
            require_equal("a parent header's block_id", compute_block_id(parent), child["parent_id"])
        keys = self.node_sets[epoch].get_quorum_keys(bytes.fromhex(votes["signers"]))
        digest = self.compute_digest("hinterland/vote", formats.encode_vote_data(data))
        _verify_signature(keys, digest, SIGNATURE_TAG, votes["signature"])
        return FinalBlock(headers[-1], compute_block_id(headers[-1]), proof_text)

    def _add_epoch_proof_text(self, proof_text: str) -> int:
        proof = json.loads(proof_text)
        formats.encode_epoch_proof(proof)
        change = proof["change"]
        block = self.verify_finality(proof["finality_proof"])
        header = block.header
        epoch: int = header["epoch"]
        require_equal("the number of headers in an epoch proof", len(proof["finality_proof"]["headers"]), 1)
        require_equal("change.epoch", change["epoch"], epoch)
        change_hash = formats.compute_hash("hinterland/node-change", formats.encode_node_change(change))
        require_equal("node_change", header.get("node_change"), change_hash.hex())
        with self._epoch_lock:
            self._check_epoch_end(block)
            if epoch == len(self.epoch_proof_texts):
                removals = change["removals"]
                updates = {update["node"]: update for update in change["updates"]}
                nodes = {name: node for name, node in self.node_sets[-1].nodes.items() if name not in removals}
                self._epoch_ends.append(block)
                self.node_sets.append(NodeSet(nodes | updates))
                self.epoch_proof_texts.append(proof_text)
        return epoch
