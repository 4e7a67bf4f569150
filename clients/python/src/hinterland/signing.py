"""Batches and tokens, as in docs/reference/api.md, "Signing"."""

import itertools
import json
import secrets
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import Enum
from os import PathLike
from pathlib import Path
from typing import Self

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hinterland.chain import Chain
from hinterland.encoding import encode_name, encode_u32, encode_u64, prefix_length
from hinterland.errors import InvalidValueError
from hinterland.trade import Trade

_MAX_BATCH_TRADES = 1000
# 128 KiB, less a margin for the batch's other fields and its signature.
_MAX_PACKED_BYTES = 128 * 1024 - 256


class Intent(Enum):
    """What the signer of a batch does with its trades. The value follows them in the batch's content."""

    CONFIRM = b""
    REPLACE = b"\x01"
    WITHDRAW = b"\x02"


_REPETITION_TAGS = {Intent.REPLACE: b"\x03", Intent.CONFIRM: b"\x04"}


@dataclass(frozen=True)
class PackedTrades:
    """The trades of one batch, and their encoding as `list<PackedTrade>` followed by the intent."""

    trades: list[Trade]
    encoding: bytes


@dataclass(frozen=True)
class SignedBatch:
    id: str
    expiry_slot: int
    body: bytes


def pack_trades(
    trades: Iterable[Trade], intent: Intent = Intent.CONFIRM, first_expiry_slot: int | None = None
) -> Iterator[PackedTrades]:
    """Splits `trades`, in order, at the limits of a batch. With `first_expiry_slot`, it repeats `intent`."""
    suffix = intent.value
    if first_expiry_slot is not None and intent in _REPETITION_TAGS:
        suffix = _REPETITION_TAGS[intent] + encode_u64(first_expiry_slot)
    batch: list[Trade] = []
    name_refs: dict[str, bytes] = {}
    encoding = bytearray()
    for trade in trades:
        packed_trade = trade.encode_packed(name_refs)
        if len(batch) == _MAX_BATCH_TRADES or len(encoding) + len(packed_trade) > _MAX_PACKED_BYTES:
            yield PackedTrades(batch, encode_u32(len(batch)) + encoding + suffix)
            batch = []
            name_refs = {}
            encoding = bytearray()
            packed_trade = trade.encode_packed(name_refs)
        batch.append(trade)
        encoding += packed_trade
    if batch:
        yield PackedTrades(batch, encode_u32(len(batch)) + encoding + suffix)


class Signer:
    """The name and the Ed25519 key of a participant, an auditor or an operator."""

    def __init__(self, name: str, seed: bytes) -> None:
        self.name = name
        self._encoded_name = encode_name(name)
        try:
            self._key = Ed25519PrivateKey.from_private_bytes(seed)
        except (ValueError, TypeError):
            raise InvalidValueError(f"the seed of signer {name} is not a string of 32 bytes") from None
        self.public_key = self._key.public_key().public_bytes_raw()

    def __reduce__(self) -> tuple[type[Self], tuple[str, bytes]]:
        """The pickle contains the secret key."""
        return type(self), (self.name, self.export_seed())

    def export_seed(self) -> bytes:
        return self._key.private_bytes_raw()

    @classmethod
    def load(cls, name: str, key_file: str | PathLike[str]) -> Self:
        """Reads a `.secret.json` file of `hinterland keygen`."""
        content = Path(key_file).read_bytes()
        encode_name(name)
        try:
            return cls(name, bytes.fromhex(json.loads(content)["signing_key"]))
        except (ValueError, LookupError, TypeError):
            message = f"key_file {key_file} has no signing_key of 64 hex digits; expected a member's .secret.json file"
            raise InvalidValueError(message) from None

    def create_token(self, chain: Chain, expiry_ms: int) -> str:
        claims = self._encoded_name + encode_u64(expiry_ms)
        return (claims + self._key.sign(chain.compute_digest("hinterland/token", claims))).hex()

    def sign_batch(self, chain: Chain, trades: PackedTrades, nonce: bytes, expiry_slot: int) -> SignedBatch:
        content = self._encoded_name + nonce + encode_u64(expiry_slot) + trades.encoding
        batch_id = blake3(content).digest()
        signature = self._key.sign(chain.compute_digest("hinterland/batch", batch_id))
        return SignedBatch(batch_id.hex(), expiry_slot, prefix_length(content) + signature)


def generate_nonces() -> Iterator[bytes]:
    """Yields nonces with a common prefix and a sequence number, by which overloaded producers keep batches in order."""
    prefix = secrets.token_bytes(8)
    for sequence_number in itertools.count():
        yield prefix + (sequence_number % 2**16).to_bytes(2, "big") + secrets.token_bytes(6)
