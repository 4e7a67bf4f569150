"""Verification of a participant's headroom and obligations against a final header's `state_root`."""

from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal

from hinterland import formats
from hinterland.accounts import verify_account
from hinterland.encoding import (
    AMOUNT_SCALE,
    Json,
    convert_to_units,
    encode_name,
    encode_time,
    encode_u32,
    encode_u64,
    parse_decimal,
    parse_time,
    require_type,
)
from hinterland.errors import require_equal
from hinterland.merkle import PartialTree, compute_trie_root, hash_leaf, hash_node
from hinterland.trade import Trade

_BUCKET_SIZE = 8


@dataclass(frozen=True, slots=True)
class Obligation:
    """What the participant and the clearing house owe each other from one settlement cycle."""

    cycle: str
    value_date: date
    direction: str
    """`from_participant` or `to_participant`."""
    amount: Decimal
    paid_amount: Decimal
    reference: str
    """The text that a bank transfer must quote."""

    @property
    def status(self) -> str:
        if self.paid_amount == self.amount:
            return "paid"
        return "part_paid" if self.paid_amount else "due"


@dataclass(frozen=True, slots=True)
class Cancellation:
    """The operators have reversed the trade whose result is the leaf `leaf_index` at `settlement_height`."""

    settlement_height: int
    leaf_index: int
    height: int
    block_time: datetime
    trade: Trade | None
    """An agent gets `None`."""


@dataclass(frozen=True)
class Book:
    participant: str
    height: int
    headroom: Decimal
    """How far the exposure may still rise. It is negative beyond the limit."""
    collateral: Decimal
    short_exposure: Decimal
    currency: str
    risk_prices: dict[str, Decimal]
    obligations: list[Obligation]
    """In the order of the cycles: the unpaid ones and, if they were requested, the paid ones."""


def format_reference(chain_id: bytes, obligation: Json, book: Json) -> str:
    """Returns the ISO 11649 creditor reference of an obligation."""
    names = encode_name(obligation["cycle"]) + encode_name(book["participant"])
    tag = formats.compute_hash("hinterland/obligation-reference", chain_id + names)[:3]
    body = f"{tag.hex().upper()}{obligation['cycle_number']:010}{book['participant_index']:05}"
    digits = "".join(str(int(character, 36)) for character in body + "RF00")
    return f"RF{98 - int(digits) % 97:02}{body}"


def _convert_amount(value: Json) -> int:
    return convert_to_units(parse_decimal(value), AMOUNT_SCALE)


def _verify_proof(state_root: str, proof: Json) -> None:
    roots = b"".join(formats.encode_hash(proof[f"{name}_root"]) for name in ("books", "cycles", "cancellations"))
    terms = formats.encode_clearing_terms(proof["terms"])
    clearing_root = hash_leaf(15, terms + encode_u64(proof["last_cancellation_height"]) + roots)
    root = hash_node(clearing_root, formats.encode_hash(proof["core_digest"]))
    for sibling_name in ("heads_root", "settings_digest", "directory_digest", "accounts_root"):
        root = hash_node(formats.encode_hash(proof[sibling_name]), root)
    require_equal("the computed state_root", root.hex(), state_root)


def _verify_paid_obligations(paid_root: str, obligations: Json) -> None:
    entries = {item["cycle_number"]: formats.encode_obligation(item) for item in require_type(obligations, list)}
    require_equal("the number of distinct paid obligations", len(entries), len(obligations))

    def hash_bucket(keys: list[int]) -> bytes:
        return hash_leaf(17, encode_u32(len(keys)) + b"".join(entries[key] for key in keys))

    root = compute_trie_root(sorted(entries), _BUCKET_SIZE, hash_bucket)
    require_equal("the computed paid_root", root.hex(), paid_root)


def verify_cancellations(book: Json, items: Json, *, needs_trades: bool) -> list[Cancellation]:
    """Checks that `items` are all cancellations of `book`, which `verify_book` has accepted."""
    head = bytes(32)
    cancellations = []
    for item in require_type(items, list):
        location, trade = item["location"], None
        if (details := item["details"]) is not None:
            content = formats.encode_hash(details["transaction_id"]) + formats.encode_trade(details["trade"])
            digest = formats.compute_hash("hinterland/cancellation-details", content)
            require_equal("the computed details_digest", digest.hex(), item["details_digest"])
            trade = Trade.from_json(details["trade"])
        require_equal("the presence of details", trade is not None or not needs_trades, True)
        link = head + formats.encode_location(location) + encode_u64(item["height"]) + encode_time(item["block_time"])
        head = formats.compute_hash("hinterland/cancellation", link + formats.encode_hash(item["details_digest"]))
        time = parse_time(item["block_time"])
        cancellations.append(Cancellation(location["height"], location["leaf_index"], item["height"], time, trade))
    require_equal("the computed cancellations_head", head.hex(), book["cancellations_head"])
    return cancellations


def verify_book(chain_id: bytes, header: Json, response: Json, participant: str, *, with_paid: bool) -> Book:
    """Checks that `response` has the account, the book and the obligations of `participant`."""
    account, book, proof = response["account"], response["book"], response["proof"]
    verify_account(header, account | {"proof": response["account_proof"]}, participant, None)
    _verify_proof(header["state_root"], proof)
    require_equal("the book's participant", book["participant"], participant)
    leaves = [(book["participant_index"], hash_leaf(16, formats.encode_book(book)))]
    leaf_count = response["account_proof"]["leaf_count"]
    tree = PartialTree(leaf_count, leaves, map(formats.encode_hash, response["merkle_path"]))
    require_equal("the computed books_root", tree.root.hex(), proof["books_root"])

    items = list(book["unpaid_obligations"])
    debts = [item for item in items if item["direction"] == "from_participant"]
    unpaid = sum(_convert_amount(item["amount"]) - _convert_amount(item["paid_amount"]) for item in debts)
    exposure = unpaid + _convert_amount(book["short_exposure"]) - _convert_amount(account["cash_balance"])
    headroom = _convert_amount(account["credit_limit"]) + _convert_amount(book["collateral"]) - exposure
    require_equal("headroom", _convert_amount(response["headroom"]), headroom)
    if with_paid:
        _verify_paid_obligations(book["paid_root"], response["paid_obligations"])
        items += response["paid_obligations"]
    obligations = [
        Obligation(
            item["cycle"],
            date.fromisoformat(item["value_date"]),
            item["direction"],
            parse_decimal(item["amount"]),
            parse_decimal(item["paid_amount"]),
            format_reference(chain_id, item, book),
        )
        for item in sorted(items, key=lambda item: item["cycle_number"])
    ]
    return Book(
        participant,
        header["height"],
        parse_decimal(response["headroom"]),
        parse_decimal(book["collateral"]),
        parse_decimal(book["short_exposure"]),
        proof["terms"]["currency"],
        {item["zone"]: parse_decimal(item["risk_price"]) for item in proof["terms"]["risk_prices"]},
        obligations,
    )
