"""Verification of proven results, feed blocks and receipts."""

import json
from dataclasses import dataclass, field
from typing import Protocol, Self

from hinterland import formats
from hinterland.chain import Chain
from hinterland.encoding import (
    FAR_QUARTER_HOUR,
    Json,
    create_enum_encoder,
    create_list_encoder,
    create_option_encoder,
    create_struct_encoder,
    encode_name,
    encode_u32,
    encode_u64,
    require_type,
)
from hinterland.errors import ContradictionError, VerificationError, require_equal
from hinterland.merkle import PartialTree, hash_keyed, hash_leaf
from hinterland.trade import Trade, parse_far_trade

_RECEIPT_VERSION = 1


@dataclass(frozen=True, slots=True)
class ResultLeaf:
    leaf_index: int
    salt: bytes
    submitter: str
    outcome: Json
    trade: Trade

    def compute_digest(self) -> bytes:
        outcome = formats.encode_outcome(self.outcome)
        return hash_keyed(1, self.salt + self.trade.compute_digest() + outcome + encode_name(self.submitter))


def _parse_result_trade(result: Json) -> Trade:
    if result["outcome"] not in formats.FINAL_OUTCOMES and FAR_QUARTER_HOUR.match(result["trade"]["delivery_start"]):
        return parse_far_trade(result["trade"])
    return Trade.from_json(result["trade"])


def _omit_null_fields(pairs: list[tuple[str, Json]]) -> dict[str, Json]:
    return {name: value for name, value in pairs if value is not None}


class ProvenResults:
    """A verified `ProvenResults` object. The constructor raises `ValueError` unless the proofs are valid."""

    def __init__(self, chain: Chain, value: Json) -> None:
        self.block = chain.verify_finality(value["finality_proof"])
        self.header = self.block.header
        self.leaves = [
            ResultLeaf(
                require_type(result["leaf_index"], int),
                formats.encode_salt(result["salt"]),
                result["submitter"],
                result["outcome"],
                _parse_result_trade(result),
            )
            for result in value["results"]
        ]
        self.leaves.sort(key=lambda leaf: leaf.leaf_index)
        digests = [(leaf.leaf_index, leaf.compute_digest()) for leaf in self.leaves]
        self.summary: Json = None
        if (proven_summary := value.get("summary")) is not None:
            self.summary = proven_summary["summary"]
            digest = hash_leaf(2, formats.encode_salt(proven_summary["salt"]) + formats.encode_summary(self.summary))
            digests.append((require_type(proven_summary["leaf_index"], int), digest))
        tree = PartialTree(self.header["leaf_count"], digests, map(formats.encode_hash, value["siblings"]))
        require_equal("the computed results_root", tree.root.hex(), self.header["results_root"])

    def verify_completeness(self, participant: str, height: int) -> None:
        """Checks that these are all the results of `participant` in the block at `height`."""
        require_equal("height", self.header["height"], height)
        require_equal("the summary's participant", self.summary and self.summary["participant"], participant)
        require_equal("the number of results", len(self.leaves), self.summary["result_count"])
        for leaf in self.leaves:
            is_party = participant in (leaf.trade.buyer, leaf.trade.seller)
            if leaf.submitter != participant and not (is_party and leaf.outcome in formats.SHARED_OUTCOMES):
                raise VerificationError(f"the result at leaf_index {leaf.leaf_index} is not for {participant}")


class _ReceiptSource(Protocol):
    def format_receipt(self) -> str: ...


@dataclass(frozen=True, slots=True)
class _StoredReceipt:
    text: str

    def format_receipt(self) -> str:
        return self.text


@dataclass(frozen=True, slots=True)
class FinalResult:
    """A proven, permanent result."""

    trade: Trade
    outcome: str
    """`settled`, `credit_rejected`, `expired` or `withdrawn`."""
    submitter: str
    height: int
    leaf_index: int
    _source: _ReceiptSource = field(repr=False, compare=False)

    def __reduce__(self) -> tuple[type[Self], tuple[object, ...]]:
        """A copy has its own receipt, and shares no proof with the other results of its block."""
        source = _StoredReceipt(self._source.format_receipt())
        return type(self), (self.trade, self.outcome, self.submitter, self.height, self.leaf_index, source)

    def create_receipt(self) -> dict[str, Json]:
        """Returns the receipt as a JSON object, which `verify_receipt` and `hinterland verify` accept."""
        # A node can add null fields without changing a hash, and `hinterland verify` refuses them.
        receipt: dict[str, Json] = json.loads(self._source.format_receipt(), object_pairs_hook=_omit_null_fields)
        return receipt


@dataclass(frozen=True, slots=True)
class Confirmation:
    """A pending confirmation, as a node reports it. It has no proof."""

    submitter: str
    trade: Trade


@dataclass(frozen=True)
class TradeStatus:
    status: str
    """A final outcome, `pending` or `unknown`. A lookup with a day gives `settled` or `not_settled`.

    A settled trade that the operators have reversed is `cancelled`, with the original `result`.
    """
    result: FinalResult | None = None
    pending: Confirmation | None = None
    height: int | None = None
    """The final block up to which `not_settled` holds."""

    @property
    def is_proven(self) -> bool:
        """`pending` and `unknown` rest on the word of the nodes that were asked."""
        return self.status not in ("pending", "unknown")


@dataclass(frozen=True)
class FeedBlock:
    """One block of a participant's feed. `results` and `transactions` are proven to be complete."""

    height: int
    results: list[FinalResult]
    transactions: list[Json]
    """The transactions applied to the participant, such as payments, in their JSON form."""
    awaiting: list[Confirmation]
    cursor: str
    """The `after_cursor` from which the feed continues with the next block."""
    timestamp_ms: int
    entries: list[Json]
    """What the clearing actions did to the participant, in their JSON form. They are proven to be complete."""


def _defer_validation(value: Json) -> bytes:
    """For a field that its own verification validates."""
    if value is None:
        raise ValueError("the field is missing")
    return b""


_validate_receipt = create_struct_encoder(
    format_version=encode_u32,
    chain_id=formats.encode_hash,
    trade=_defer_validation,
    result=create_enum_encoder(*formats.FINAL_OUTCOMES),
    submitter=encode_name,
    height=encode_u64,
    block_id=formats.encode_hash,
    leaf_index=encode_u32,
    salt=formats.encode_salt,
    merkle_path=create_list_encoder(_defer_validation),
    finality_proof=_defer_validation,
    epoch_proofs=create_option_encoder(create_list_encoder(_defer_validation)),
)


def verify_receipt(chain: Chain, receipt: Json) -> FinalResult:
    """Verifies the parsed JSON of a trade's receipt offline, or raises `VerificationError`.

    Compare the `trade` and `outcome` of the returned result with the expected values.
    """
    try:
        _validate_receipt(receipt)
        require_equal("format_version", receipt["format_version"], _RECEIPT_VERSION)
        require_equal("chain_id", receipt["chain_id"], chain.id.hex())
        epoch = 0
        for epoch_proof in receipt.get("epoch_proofs") or []:
            ended_epoch, next_epoch = chain.add_epoch_proof(epoch_proof)
            require_equal("the epoch that a proof ends", ended_epoch, epoch)
            epoch = next_epoch
        result = receipt | {"outcome": receipt["result"]}
        proof = ProvenResults(
            chain,
            {"results": [result], "siblings": receipt["merkle_path"], "finality_proof": receipt["finality_proof"]},
        )
        require_equal("the epoch that epoch_proofs lead to", epoch, proof.header["epoch"])
        require_equal("height", receipt["height"], proof.header["height"])
        require_equal("block_id", receipt["block_id"], proof.block.id)
    except (ValueError, ContradictionError) as error:
        raise VerificationError(f"invalid receipt: {error}") from error
    [leaf] = proof.leaves
    source = _StoredReceipt(json.dumps(receipt))
    return FinalResult(leaf.trade, leaf.outcome, leaf.submitter, receipt["height"], leaf.leaf_index, source)
