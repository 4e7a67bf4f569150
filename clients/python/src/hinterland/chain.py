"""The genesis file, the node set of each epoch, and finality proofs."""

import copy
import json
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise
from os import PathLike
from pathlib import Path
from typing import Self

from py_arkworks_bls12381 import GT, G1Point, G2Point

from hinterland import formats
from hinterland.encoding import Json, require_type
from hinterland.errors import ContradictionError, VerificationError, require_equal
from hinterland.restores import MAX_ANCESTOR_COUNT, MAX_RESTORE_EPOCH, BlockRef, Restore
from hinterland.trust_file import find_trust_file, read_trust_file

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


@dataclass(frozen=True)
class TrustedBlock:
    epoch: int
    ref: BlockRef

    @classmethod
    def from_header(cls, header: Json) -> Self:
        return cls(header["epoch"], BlockRef(header["height"], header["slot"], compute_block_id(header)))


@dataclass(frozen=True)
class _EpochStart:
    epoch: int
    block: BlockRef
    restore: Restore | None = None


@dataclass(frozen=True)
class _Epoch:
    start: _EpochStart
    node_set: NodeSet
    proof_text: str


def describe_unimported_restore(start_height: int) -> str:
    return (
        f"a restore certificate continues the chain from height {start_height}, and abandons blocks or epochs that "
        "were verified here. Confirm the restore with the operators, run `hinterland trust import` with their trust "
        "file, and load the Chain again"
    )


def _create_abandonment_error(restore: Restore) -> VerificationError:
    return VerificationError(
        f"a restore of the network has abandoned the block or its epoch, and the chain continues from height "
        f"{restore.start_block.height} in epoch {restore.next_epoch}; look the trade up, and submit it again if it "
        "has no result"
    )


def _create_fork_error(trusted: BlockRef, other: BlockRef) -> ContradictionError:
    return ContradictionError(
        f"the chain has forked: block {trusted.id} at height {trusted.height} was verified here, and final block "
        f"{other.id} at height {other.height} excludes it. Nodes may have been started from disk images. Stop "
        "submitting, keep your receipts and tell the operators. After they have run `hinterland restore`, run "
        "`hinterland trust import` with their trust file"
    )


class Chain:
    """The root of trust: a genesis file, the epoch proofs that have been verified from it, and one final block.

    A restore skips epoch numbers, so `node_sets` is in order of epoch and not indexed by it.
    """

    def __init__(self, genesis: Json) -> None:
        try:
            self.id = formats.compute_hash("hinterland/genesis", formats.encode_genesis(genesis))
            for validator in genesis["validators"]:
                _verify_possession(validator["keys"])
        except ValueError as error:
            raise VerificationError(f"invalid genesis file: {error}") from error
        require_equal("format_version", genesis["format_version"], 1)
        self.genesis: Json = copy.deepcopy(genesis)
        self.zones: list[str] = genesis["zones"]
        self.parameters: dict[str, Json] = genesis["parameters"]
        nodes = {f"{role}-{index}": node for role in formats.ROLES for index, node in enumerate(genesis[f"{role}s"])}
        self._genesis_time_ms: int = genesis["genesis_time_ms"]
        self.trust_file: Path | None = None
        self.trusted_block: TrustedBlock | None = None
        # By index. `setdefault` appends atomically. A signal handler or a forked child could find a lock held.
        self._epochs = {0: _Epoch(_EpochStart(0, BlockRef(0, 0, self.id.hex())), NodeSet(nodes), "")}
        self._create_caches()

    def __getstate__(self) -> dict[str, object]:
        local_names = ("_verify_finality_cached", "_add_epoch_proof_cached")
        return {name: copy.copy(value) for name, value in vars(self).items() if name not in local_names}

    def __setstate__(self, state: dict[str, object]) -> None:
        vars(self).update(state)
        self._create_caches()

    def _create_caches(self) -> None:
        # The receipts of a block share their proofs. The key is the JSON text, because `1 == 1.0 == True`.
        self._verify_finality_cached = lru_cache(maxsize=1024)(self._verify_finality_text)
        self._add_epoch_proof_cached = lru_cache(maxsize=1024)(self._add_epoch_proof_text)

    @classmethod
    def load(cls, genesis_file: str | PathLike[str], trust_file: str | PathLike[str] | None = None) -> Self:
        """Reads a genesis file and its trust file, by default the one that the `hinterland` command uses."""
        try:
            chain = cls(json.loads(Path(genesis_file).read_bytes()))
        except (ValueError, RecursionError) as error:
            raise VerificationError(f"{genesis_file}: {error}") from error
        chain.trust_file = Path(trust_file).absolute() if trust_file else find_trust_file(Path(genesis_file), chain.id)
        chain.merge_trust_file()
        return chain

    def merge_trust_file(self) -> None:
        """Adds the epochs of the trust file, and trusts its block unless that contradicts this chain."""
        if self.trust_file is None:
            return
        try:
            proofs, value = read_trust_file(self.trust_file, self.id)
            for proof in proofs:
                self.add_epoch_proof(proof)
            if value is None:
                return
            block = TrustedBlock(value.pop("epoch"), BlockRef(**value))
            self._check_block(block)
        except (ValueError, RecursionError) as error:
            raise VerificationError(
                f"the trust file {self.trust_file} is invalid or contradicts this Chain: {error}. Replace it with a "
                "backup, or delete it and run `hinterland trust import` with the operators' trust file, if any"
            ) from error
        self.trusted_block = block

    @property
    def epoch(self) -> int:
        """The latest proven epoch."""
        return self._epochs[len(self._epochs) - 1].start.epoch

    @property
    def node_sets(self) -> list[NodeSet]:
        return [epoch.node_set for epoch in self._epochs.copy().values()]

    @property
    def epoch_proof_texts(self) -> list[str]:
        return [epoch.proof_text for epoch in self._epochs.copy().values()][1:]

    @property
    def _starts(self) -> list[_EpochStart]:
        return [epoch.start for epoch in self._epochs.copy().values()]

    def list_restores(self, after_epoch: int = 0) -> list[Restore]:
        """Returns the restores that have started an epoch above `after_epoch`, oldest first."""
        return [start.restore for start in self._starts if start.restore and start.epoch > after_epoch]

    def is_abandoned_epoch(self, epoch: int) -> bool:
        return epoch < self.epoch and all(start.epoch != epoch for start in self._starts)

    def find_epoch_index(self, epoch: int) -> int:
        """Returns the index of `epoch` in `node_sets`, which is the number of proofs that lead to it."""
        if epoch > self.epoch:
            raise VerificationError(f"epoch is {epoch}, and the latest proven epoch is {self.epoch}")
        if self.is_abandoned_epoch(epoch):
            raise _create_abandonment_error(self.list_restores(epoch)[0])
        return [start.epoch for start in self._starts].index(epoch)

    def compute_digest(self, domain: str, message: bytes) -> bytes:
        return formats.compute_hash(domain, self.id + message)

    def get_slot_time_s(self, slot: int) -> float:
        """Returns the Unix time at which `slot` starts."""
        interval_ms: int = self.parameters["block_interval_ms"]
        return (self._genesis_time_ms + slot * interval_ms) / 1000

    def verify_finality(self, proof: Json) -> FinalBlock:
        block = self._verify_finality_cached(json.dumps(proof))
        header = block.header
        ref = BlockRef(header["height"], header["slot"], block.id)
        self._check_block(TrustedBlock(header["epoch"], ref), ends_epoch=bool(header.get("node_change")))
        return block

    def add_epoch_proof(self, proof: Json) -> tuple[int, int]:
        """Verifies `proof`, adds the next epoch unless it is known, and returns the epochs that it ends and starts."""
        return self._add_epoch_proof_cached(json.dumps(proof))

    def _check_block(self, block: TrustedBlock, *, ends_epoch: bool = False) -> None:
        """Refuses a block that contradicts a restore, the known last block of its epoch, or the trusted block."""
        epoch, ref = block.epoch, block.ref
        for end in self._starts[self.find_epoch_index(epoch) + 1 :][:1]:
            if (restores := self.list_restores(epoch)) and restores[0].abandons_block(ref):
                raise _create_abandonment_error(restores[0])
            if end.block.excludes_block(ref) or (ends_epoch and ref != end.block):
                raise VerificationError(
                    f"block {ref.id} of slot {ref.slot} has height {ref.height}, "
                    f"but epoch {epoch} ended at {end.block.height} with {end.block.id} of slot {end.block.slot}"
                )
        if (trusted := self.trusted_block) and trusted.ref.excludes_block(ref) and ref.excludes_block(trusted.ref):
            raise _create_fork_error(trusted.ref, ref)

    def _verify_quorum(self, epoch: int, domain: str, message: bytes, aggregate: Json) -> None:
        keys = self.node_sets[self.find_epoch_index(epoch)].get_quorum_keys(bytes.fromhex(aggregate["signers"]))
        _verify_signature(keys, self.compute_digest(domain, message), SIGNATURE_TAG, aggregate["signature"])

    def _verify_finality_text(self, proof_text: str) -> FinalBlock:
        proof = json.loads(proof_text)
        formats.encode_finality_proof(proof)
        data = proof["certificate"]["data"]
        headers = proof["headers"]
        epoch = data["epoch"]
        require_equal("the set of the headers' epochs", {header["epoch"] for header in headers}, {epoch})
        require_equal("view.term", data["view"]["term"], data["justify_view"]["term"])
        require_equal("view.round", data["view"]["round"], data["justify_view"]["round"] + 1)
        require_equal("the first header's block_id", compute_block_id(headers[0]), data["justify_block"]["id"])
        for child, parent in pairwise(headers):
            require_equal("a parent header's block_id", compute_block_id(parent), child["parent_id"])
        self._verify_quorum(epoch, "hinterland/vote", formats.encode_vote_data(data), proof["certificate"]["votes"])
        return FinalBlock(headers[-1], compute_block_id(headers[-1]))

    def _add_epoch_proof_text(self, proof_text: str) -> tuple[int, int]:
        proof = require_type(json.loads(proof_text), dict)
        epoch, start = self._verify_restore(proof) if "restore" in proof else self._verify_node_change(proof)
        next_index = len(self._epochs)
        latest = self._epochs[next_index - 1]
        if epoch == latest.start.epoch:
            if trusted := self.trusted_block:
                if start.restore and start.restore.abandons_block(trusted.ref):
                    raise ContradictionError(describe_unimported_restore(start.block.height))
                if start.block.excludes_block(trusted.ref):
                    raise _create_fork_error(trusted.ref, start.block)
            change = proof.get("change") or {"removals": [], "updates": []}
            nodes = {name: node for name, node in latest.node_set.nodes.items() if name not in change["removals"]}
            node_set = NodeSet(nodes | {update["node"]: update for update in change["updates"]})
            self._epochs.setdefault(next_index, _Epoch(start, node_set, proof_text))
        # Another thread may have added its own proof first.
        self._check_known_start(epoch, start)
        return epoch, start.epoch

    def _check_known_start(self, epoch: int, start: _EpochStart) -> None:
        """No proof replaces a known epoch, or retired keys could revert a running chain."""
        known = self._starts[self.find_epoch_index(epoch) + 1]
        if start == known:
            return
        if start.restore and not self.list_restores(start.epoch - 1):
            raise VerificationError(describe_unimported_restore(start.block.height))
        if restores := self.list_restores(epoch):
            raise _create_abandonment_error(restores[0])
        raise VerificationError(f"epoch {epoch} ended at {known.block}, and another proof ends it at {start.block}")

    def _verify_node_change(self, proof: Json) -> tuple[int, _EpochStart]:
        """Returns the epoch that `proof` ends, and the start of the next one."""
        formats.encode_epoch_proof(proof)
        change = proof["change"]
        header = self._verify_finality_cached(json.dumps(proof["finality_proof"])).header
        require_equal("the number of headers in an epoch proof", len(proof["finality_proof"]["headers"]), 1)
        require_equal("change.epoch", change["epoch"], header["epoch"])
        change_hash = formats.compute_hash("hinterland/node-change", formats.encode_node_change(change))
        require_equal("node_change", header.get("node_change"), change_hash.hex())
        return header["epoch"], _EpochStart(header["epoch"] + 1, TrustedBlock.from_header(header).ref)

    def _verify_restore(self, proof: Json) -> tuple[int, _EpochStart]:
        formats.encode_restore_certificate(proof)
        value = proof["restore"]
        epoch, restore = value["epoch"], Restore.from_json(value)
        epoch_start = self._starts[self.find_epoch_index(epoch)].block
        require_equal("epoch_start_id", value["epoch_start_id"], epoch_start.id)
        if not epoch < restore.next_epoch <= MAX_RESTORE_EPOCH:
            raise VerificationError(f"next_epoch is {restore.next_epoch}, expected above {epoch} and below 2^31")
        if len(restore.ancestors) > MAX_ANCESTOR_COUNT:
            raise VerificationError(f"ancestors has more than {MAX_ANCESTOR_COUNT} entries")
        if restore.abandons_block(epoch_start):
            raise VerificationError(f"start_block does not descend from the start block of epoch {epoch}")
        self._verify_quorum(epoch, "hinterland/restore", formats.encode_restore(value), proof["signatures"])
        commit_vote = formats.encode_vote_data(restore.create_commit_vote(epoch))
        self._verify_quorum(epoch, "hinterland/vote", commit_vote, proof["commit_votes"])
        return epoch, _EpochStart(restore.next_epoch, restore.start_block, restore)
