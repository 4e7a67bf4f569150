"""Encodings, signatures and finality verification, written from docs/reference/api.md without product code."""

import hashlib
import io
import json
import os
import struct
from collections.abc import Callable
from datetime import UTC, datetime
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

Json = dict[str, Any]
Identity = tuple[str, str, str]

FINAL_OUTCOMES = ("settled", "credit_rejected", "expired", "withdrawn")
INTENT_SUFFIXES = {"confirm": b"", "replace": b"\1", "withdraw": b"\2"}
REPETITION_TAGS = {"replace": b"\3", "confirm": b"\4"}
OUTCOME_TAGS = {"settled": 1, "credit_rejected": 2, "expired": 3, "withdrawn": 11}
ACTION_TYPES = [
    "admit_participant",
    "suspend_participant",
    "reinstate_participant",
    "set_credit_limit",
    "rotate_key",
    "extend_gate",
    "record_payment",
    "authorise_agent",
    "revoke_agent",
    "change_nodes",
    "add_operator",
    "remove_operator",
    "set_operator_threshold",
    "add_auditor",
    "remove_auditor",
    "add_zone",
    "suspend_zone",
    "reinstate_zone",
    "set_price_limit",
    "set_quantity_limit",
    "set_pending_quota",
    "set_network_delay",
    "reveal_references",
    "declare_lost_blocks",
    "set_collateral",
    "set_risk_price",
    "set_currency",
    "close_cycle",
    "record_payments",
    "reverse_payment",
    "cancel_trade",
    "open_house_account",
    "post_entries",
    "close_out",
    "activate_change",
    "cancel_change",
]
ROW_EXTENSIONS = ("other_references", "booking_date", "allow_similar_reference")
BLS_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


class Terms(NamedTuple):
    """A trade, identified by its first three fields. `quantity` is in units of 0.001, and `price` of 0.01."""

    buyer: str
    seller: str
    trade_id: str
    zone: str
    quarter_hour: int
    duration_min: int
    quantity: int
    price: int


# The height, the leaf index, the submitter, the outcome and the terms. The outcome of a duplicate is a `Json`.
Result = tuple[int, int, str, Any, Terms]


def parse_units(decimal_text: str) -> int:
    return int(decimal_text.replace(".", ""))


def format_units(units: int, scale: int) -> str:
    whole, fraction = divmod(abs(units), 10**scale)
    return f"{'-' if units < 0 else ''}{whole}.{fraction:0{scale}}"


def format_time(unix_ms: int) -> str:
    return datetime.fromtimestamp(unix_ms / 1000, UTC).isoformat().replace("+00:00", "Z")


@cache
def parse_quarter_hour(time_text: str) -> int:
    return int(datetime.fromisoformat(time_text).timestamp()) // 900


def parse_terms(trade: Json) -> Terms:
    return Terms(
        trade["buyer"],
        trade["seller"],
        trade["trade_id"],
        trade["zone"],
        parse_quarter_hour(trade["delivery_start"]),
        trade["duration_min"],
        parse_units(trade["quantity_mwh"]),
        parse_units(trade["price_per_mwh"]),
    )


def encode_bytes(value: bytes) -> bytes:
    return struct.pack("<I", len(value)) + value


def encode_name(name: str) -> bytes:
    return bytes([len(name)]) + name.encode()


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_zigzag(value: Any) -> bytes:
    return encode_varint(2 * value if value >= 0 else -2 * value - 1)


def compute_hash(domain: str, value: bytes) -> bytes:
    return hashlib.sha256(encode_bytes(domain.encode()) + value).digest()


def load_key(key_file: Path) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(json.loads(Path(key_file).read_text())["signing_key"]))


def get_public_key(key: Ed25519PrivateKey) -> str:
    return key.public_key().public_bytes_raw().hex()


def create_token(chain_id: bytes, subject: str, key: Ed25519PrivateKey, expiry_ms: int) -> str:
    claims = encode_name(subject) + struct.pack("<Q", expiry_ms)
    return (claims + key.sign(compute_hash("hinterland/token", chain_id + claims))).hex()


def sign_batch(
    chain_id: bytes,
    signer: str,
    key: Ed25519PrivateKey,
    expiry_slot: int,
    trades: list[Terms],
    intent: str = "confirm",
    repeated_slot: int | None = None,
) -> tuple[str, bytes]:
    """Returns the batch id in hexadecimal and the binary request body. `repeated_slot` selects a repeat intent."""
    content = encode_name(signer) + os.urandom(16) + struct.pack("<QI", expiry_slot, len(trades))
    name_indexes: dict[str, int] = {}
    for terms in trades:
        content += encode_varint(len(terms.trade_id.encode())) + terms.trade_id.encode()
        for name in (terms.buyer, terms.seller, terms.zone):
            is_new = name not in name_indexes
            content += encode_varint(name_indexes.setdefault(name, len(name_indexes)))
            content += encode_name(name) if is_new else b""
        content += struct.pack("<IB", terms.quarter_hour, terms.duration_min)
        content += encode_zigzag(terms.quantity) + encode_zigzag(terms.price)
    content += REPETITION_TAGS[intent] + struct.pack("<Q", repeated_slot) if repeated_slot else INTENT_SUFFIXES[intent]
    batch_id = blake3(content).digest()
    return batch_id.hex(), encode_bytes(content) + key.sign(compute_hash("hinterland/batch", chain_id + batch_id))


def parse_time_ms(time_text: str) -> int:
    return round(datetime.fromisoformat(time_text).timestamp() * 1000)


def encode_trade(trade: Json) -> bytes:
    terms = parse_terms(trade)
    return (
        encode_bytes(terms.trade_id.encode())
        + b"".join(map(encode_name, (terms.buyer, terms.seller, terms.zone)))
        + struct.pack("<IBqq", *terms[4:])
    )


def encode_row(row: Json) -> bytes:
    """Encodes a payment or a transfer. The fields of `row` must be in the order of the manual."""
    encoding = b"".join(
        encode_field(field, value) for field, value in row.items() if field not in ("cycle", *ROW_EXTENSIONS)
    )
    cycle = encode_name(row["cycle"]) if row["cycle"] else b""
    if not any(map(row.get, ROW_EXTENSIONS)):
        return encoding + bytes([bool(cycle)]) + cycle
    references = [encode_field("reference", reference) for reference in row.get("other_references", ())]
    encoding += bytes([2 + bool(cycle)]) + cycle + struct.pack("<I", len(references)) + b"".join(references)
    encoding += encode_option(row.get("booking_date"), lambda date: encode_field("value_date", date))
    return encoding + bytes([row.get("allow_similar_reference", False)])


def encode_option(value: Any, encode_value: Callable[..., bytes]) -> bytes:
    return b"\1" + encode_value(value) if value else b"\0"


def encode_field(field: str, value: Any) -> bytes:
    match field:
        case "trade":
            return encode_trade(value)
        case "replacement":
            return encode_option(value, encode_trade)
        case "confirmed_by":
            return encode_option(value, encode_name)
        case "trades" | "payments" | "entries":
            return struct.pack("<I", len(value)) + b"".join(
                map(encode_trade if field == "trades" else encode_row, value)
            )
        case "location":
            return struct.pack("<QI", value["height"], value["leaf_index"])
        case "value_date":
            return struct.pack("<I", parse_quarter_hour(value + "T00:00:00Z") // 96)
        case "public_key":
            return bytes.fromhex(value)
        case "credit_limit" | "amount" | "collateral":
            return parse_units(value).to_bytes(16, "little", signed=True)
        case "first_delivery":
            return struct.pack("<I", parse_quarter_hour(value))
        case "closes_at":
            return struct.pack("<Q", parse_time_ms(value))
        case "direction":
            return bytes([value == "to_participant"])
        case "reference":
            return encode_bytes(value.encode())
        case "operator_threshold" | "pending_quota" | "restore_epoch":
            return struct.pack("<I", value)
        case "price_limit" | "quantity_limit" | "risk_price":
            return struct.pack("<q", parse_units(value))
        case "network_delay_ms":
            return struct.pack("<Q", value)
    return encode_name(value)


def encode_action(action: Json) -> bytes:
    """The fields of `action` must be in the order of docs/reference/api.md."""
    fields = (encode_field(field, value) for field, value in action.items() if field != "type")
    return bytes([ACTION_TYPES.index(action["type"])]) + b"".join(fields)


def sign_transaction(
    chain_id: bytes, signer_keys: dict[str, Ed25519PrivateKey], expiry_ms: int, action: Json
) -> tuple[str, Json]:
    """Returns the transaction id in hexadecimal and the JSON request body."""
    nonce = os.urandom(16)
    encoding = chain_id + nonce + struct.pack("<Q", expiry_ms) + encode_action(action)
    transaction_id = compute_hash("hinterland/transaction-id", encoding)
    digest = compute_hash("hinterland/transaction", chain_id + transaction_id)
    transaction = {
        "chain_id": chain_id.hex(),
        "nonce": nonce.hex(),
        "expires_at": format_time(expiry_ms),
        "action": action,
    }
    signatures = [{"signer": name, "signature": key.sign(digest).hex()} for name, key in signer_keys.items()]
    return transaction_id.hex(), {"transaction": transaction, "signatures": signatures}


def compute_block_id(header: Json) -> str:
    encoding = struct.pack("<IQQ", header["epoch"], header["height"], header["slot"]) + bytes.fromhex(
        header["parent_id"]
    )
    counts = (header[field] for field in ("producer", "attempt", "confirmation_count", "trade_count", "leaf_count"))
    encoding += struct.pack("<HIIII", *counts)
    encoding += bytes.fromhex(header["payload_root"] + header["results_root"] + header["state_root"])
    encoding += b"\1" + bytes.fromhex(header["node_change"]) if header.get("node_change") else b"\0"
    return compute_hash("hinterland/block-id", encoding).hex()


def list_signers(proof: Json) -> list[str]:
    bitmap = int.from_bytes(bytes.fromhex(proof["certificate"]["votes"]["signers"]), "little")
    return [f"validator-{index}" for index in range(bitmap.bit_length()) if bitmap >> index & 1]


@cache
def decode_voting_key(key_hex: str) -> G2Point:
    return G2Point.from_compressed_bytes(bytes.fromhex(key_hex))


def find_proof_error(chain_id: bytes, voting_keys: dict[str, str], proof: Json) -> str | None:
    """Returns why `proof` is invalid under `voting_keys` (validator name to key), or None if it is valid."""
    data, headers, signers = proof["certificate"]["data"], proof["headers"], list_signers(proof)
    quorum = len(voting_keys) - (len(voting_keys) - 1) // 3
    if len(signers) < quorum or not set(signers) <= set(voting_keys):
        return f"signers {signers} are not a quorum of {quorum}"
    if data["view"] != {"term": data["justify_view"]["term"], "round": data["justify_view"]["round"] + 1}:
        return "view does not follow justify_view"
    expected_ids = [data["justify_block"]["id"]] + [header["parent_id"] for header in headers[:-1]]
    if [compute_block_id(header) for header in headers] != expected_ids:
        return "headers do not link to justify_block"
    encoding = struct.pack("<I", data["epoch"])
    for view, block in ((data["view"], data["block"]), (data["justify_view"], data["justify_block"])):
        encoding += struct.pack("<QQQQ", view["term"], view["round"], block["height"], block["slot"])
        encoding += bytes.fromhex(block["id"])
    message = G1Point.hash_to_curve(compute_hash("hinterland/vote", chain_id + encoding), BLS_TAG)
    signature = G1Point.from_compressed_bytes(bytes.fromhex(proof["certificate"]["votes"]["signature"]))
    aggregate_key = sum((decode_voting_key(voting_keys[name]) for name in signers), G2Point.identity())
    return None if GT.pairing_check([signature, -message], [G2Point(), aggregate_key]) else "signature is invalid"


def format_trade(terms: Terms) -> Json:
    return {
        "trade_id": terms.trade_id,
        "buyer": terms.buyer,
        "seller": terms.seller,
        "zone": terms.zone,
        "delivery_start": format_time(terms.quarter_hour * 900_000),
        "duration_min": terms.duration_min,
        "quantity_mwh": format_units(terms.quantity, 3),
        "price_per_mwh": format_units(terms.price, 2),
    }


def compute_keyed_hash(key_byte: int, value: Any) -> bytes:
    return blake3(value + bytes(-len(value) % 64), key=bytes([key_byte]) * 32).digest()


def summarize_receipt(receipt: Json) -> Json:
    """Returns the proven fields of `receipt`, and whether its Merkle path leads to the header with `block_id`."""
    terms, header = parse_terms(receipt["trade"]), receipt["finality_proof"]["headers"][-1]
    identity = encode_name(terms.buyer) + encode_name(terms.seller) + encode_bytes(terms.trade_id.encode())
    content = compute_keyed_hash(7, identity) + encode_name(terms.zone) + struct.pack("<IBqq", *terms[4:])
    leaf = bytes.fromhex(receipt["salt"]) + compute_keyed_hash(8, content) + bytes([OUTCOME_TAGS[receipt["result"]]])
    digest = compute_keyed_hash(1, leaf + encode_name(receipt["submitter"]))
    index, width, siblings = receipt["leaf_index"], header["leaf_count"], list(receipt["merkle_path"])
    while width > 1:
        if index ^ 1 < width and siblings:
            sibling = bytes.fromhex(siblings.pop(0))
            digest = compute_keyed_hash(0, sibling + digest if index & 1 else digest + sibling)
        index, width = index // 2, (width + 1) // 2
    return {
        "result": (receipt["height"], receipt["leaf_index"], receipt["submitter"], receipt["result"], tuple(terms)),
        "block_id": receipt["block_id"],
        "epoch_proof_count": len(receipt.get("epoch_proofs") or ()),
        "is_proven": digest.hex() == header["results_root"] and compute_block_id(header) == receipt["block_id"],
    }


class Decoder(io.BytesIO):
    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read(size), "little")

    def read_name(self) -> str:
        return self.read(self.read_integer(1)).decode()

    def read_varint(self) -> int:
        byte = self.read(1)[0]
        return byte if byte < 128 else byte & 127 | self.read_varint() << 7

    def read_zigzag(self) -> int:
        value = self.read_varint()
        return -(value + 1) // 2 if value & 1 else value // 2

    def read_name_reference(self, names: list[str]) -> str:
        index = self.read_varint()
        if index == len(names):
            names.append(self.read_name())
        return names[index]


def decode_batch(content: Any) -> Json:
    decoder, trades = Decoder(content), []
    names: list[str] = []
    signer, nonce, expiry_slot = decoder.read_name(), decoder.read(16), decoder.read_integer(8)
    for _ in range(decoder.read_integer(4)):
        trade_id = decoder.read(decoder.read_varint()).decode()
        buyer, seller, zone = (decoder.read_name_reference(names) for _ in range(3))
        numbers = (decoder.read_integer(4), decoder.read_integer(1), decoder.read_zigzag(), decoder.read_zigzag())
        trades.append(Terms(buyer, seller, trade_id, zone, *numbers))
    suffix = decoder.read()
    intent = {value: name for name, value in [*INTENT_SUFFIXES.items(), *REPETITION_TAGS.items()]}.get(suffix[:1])
    is_repetition = bool(trades) and len(suffix) == 9
    first_expiry = min(expiry_slot, int.from_bytes(suffix[1:], "little")) if is_repetition else expiry_slot
    batch = {"id": blake3(content).hexdigest(), "signer": signer, "session": nonce[:8].hex(), "intent": intent}
    transaction = None if trades else {"nonce": suffix[32:48].hex(), "type": ACTION_TYPES[suffix[56]]}
    return batch | {
        "expiry_slot": expiry_slot,
        "first_expiry": first_expiry,
        "is_repetition": is_repetition,
        "trades": trades,
        "transaction": transaction,
    }


def decode_export(content: Any) -> list[Json]:
    """Returns the blocks of a file that `hinterland audit export` wrote."""
    decoder, blocks = Decoder(content[52:]), []
    while prefix := decoder.read(8):
        payload = decoder.read(int.from_bytes(prefix[:4], "little"))
        header_size = 199 if payload[166] else 167
        fields = ("epoch", "height", "slot", "parent_id", "producer", "attempt", "confirmation_count", "trade_count")
        block = dict(zip((*fields, "leaf_count"), struct.unpack_from("<IQQ32sHIIII", payload), strict=False))
        block |= {"id": compute_hash("hinterland/block-id", payload[:header_size]).hex(), "batches": []}
        block["parent_id"] = block["parent_id"].hex()
        record = Decoder(payload[header_size + 64 :])
        for _ in range(record.read_integer(4)):
            block["batches"].append(decode_batch(record.read(record.read_integer(4))) | {"signature": record.read(64)})
        blocks.append(block)
    return blocks
