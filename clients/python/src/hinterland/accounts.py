"""Verification of accounts, positions and the directory against a final header's `state_root`."""

from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from itertools import pairwise

from hinterland import formats
from hinterland.encoding import (
    AMOUNT_SCALE,
    QUARTER_HOUR,
    Json,
    convert_to_units,
    count_intervals,
    encode_name,
    encode_u64,
    encode_varint,
    encode_zigzag,
    parse_decimal,
    parse_time,
    require_type,
)
from hinterland.errors import VerificationError, require_equal
from hinterland.merkle import PartialTree, compute_trie_root, hash_leaf, hash_node

_BUCKET_SIZE = 32


@dataclass(frozen=True, slots=True)
class Position:
    """The net energy in one zone and quarter-hour, which is positive for a buyer."""

    zone: str
    delivery_start: datetime
    net_quantity_mwh: Decimal


@dataclass(frozen=True)
class Account:
    participant: str
    height: int
    cash_balance: Decimal
    credit_limit: Decimal
    positions: list[Position] | None
    """All nonzero positions, or `None` if they were not requested."""


@dataclass(frozen=True)
class AccountList:
    """All accounts of one block."""

    height: int
    accounts: list[Account]
    clearing_balance: Decimal
    """Payments to participants less payments from them. With it, the cash balances sum to zero."""


def verify_directory(header: Json, response: Json) -> dict[str, Json]:
    """Returns the directory's entries by name."""
    directory_hash = formats.compute_hash("hinterland/directory", formats.encode_directory(response["directory"]))
    internal_digest = hash_node(directory_hash, formats.encode_hash(response["proof"]["private_digest"]))
    state_root = hash_node(formats.encode_hash(response["proof"]["accounts_root"]), internal_digest)
    require_equal("the computed state_root", state_root.hex(), header["state_root"])
    return {entry["name"]: entry for entry in response["directory"]["participants"]}


def verify_settings(response: Json) -> dict[str, Json]:
    """Returns the settings that differ from the genesis file, for a `response` that `verify_directory` has accepted."""
    overrides = response["settings"]["overrides"]
    settings_hash = formats.compute_hash("hinterland/settings", formats.encode_settings(overrides))
    private_digest = hash_node(settings_hash, formats.encode_hash(response["settings"]["secret_digest"]))
    require_equal("the computed private_digest", private_digest.hex(), response["proof"]["private_digest"])
    return {name: value for setting in overrides for name, value in setting.items()}


def verify_account(header: Json, response: Json, participant: str, positions: list[Position] | None) -> Account:
    """Checks that `response` is the account of `participant`. `positions` come from `verify_positions`."""
    proof = response["proof"]
    leaf = _hash_account(participant, response, proof)
    leaf_count = require_type(proof["leaf_count"], int)
    leaf_index = require_type(proof["leaf_index"], int)
    tree = PartialTree(leaf_count, [(leaf_index, leaf)], map(formats.encode_hash, proof["merkle_path"]))
    state_root = hash_node(tree.root, formats.encode_hash(proof["internal_digest"]))
    require_equal("the computed state_root", state_root.hex(), header["state_root"])
    return _parse_account(header, participant, response, positions)


def verify_account_list(header: Json, response: Json) -> AccountList:
    """Checks that `response` has exactly the accounts of `header`, and that they sum to zero with the clearing one."""
    verify_directory(header, response)
    rows = response["accounts"]
    tree = PartialTree(len(rows), list(enumerate(_hash_account(row["participant"], row, row) for row in rows)), [])
    require_equal("the computed accounts_root", tree.root.hex(), response["proof"]["accounts_root"])
    accounts = [_parse_account(header, row["participant"], row, None) for row in rows]
    clearing_balance = parse_decimal(response["clearing_balance"])
    balances = [clearing_balance, *(account.cash_balance for account in accounts)]
    require_equal("the sum of the balances", sum(convert_to_units(balance, AMOUNT_SCALE) for balance in balances), 0)
    return AccountList(header["height"], accounts, clearing_balance)


def _hash_account(participant: str, account: Json, proof: Json) -> bytes:
    return hash_leaf(
        3,
        formats.encode_salt(proof["salt"])
        + encode_name(participant)
        + formats.encode_amount(account["cash_balance"])
        + formats.encode_amount(account["credit_limit"])
        + encode_u64(proof["pending_count"])
        + formats.encode_hash(proof["positions_root"]),
    )


def _parse_account(header: Json, participant: str, account: Json, positions: list[Position] | None) -> Account:
    cash_balance = parse_decimal(account["cash_balance"])
    credit_limit = parse_decimal(account["credit_limit"])
    return Account(participant, header["height"], cash_balance, credit_limit, positions)


def verify_positions(zones: list[str], response: Json) -> list[Position]:
    """Checks that the positions of `response` are exactly those under its `positions_root`."""
    positions = [
        Position(item["zone"], parse_time(item["delivery_start"]), parse_decimal(item["net_quantity_mwh"]))
        for item in response["positions"]
    ]
    zone_indexes = {zone: index for index, zone in enumerate(zones)}
    quantities: dict[int, int] = {}
    for position in positions:
        key = _compute_key(position.delivery_start, zone_indexes[position.zone])
        if key < 0 or key in quantities or not position.net_quantity_mwh:
            raise VerificationError(f"{position} is before 1970, repeated or zero")
        quantities[key] = convert_to_units(position.net_quantity_mwh, AMOUNT_SCALE)

    changes = response["proof"].get("recent_changes", [])
    changes_digest = hash_leaf(10, b"".join(map(formats.encode_position_change, changes)))
    for change in changes:
        if change["duration_min"] not in (15, 30, 60):
            raise VerificationError(f"duration_min is {change['duration_min']}, expected 15, 30 or 60")
        quarter_hour_count = change["duration_min"] // 15
        share = convert_to_units(parse_decimal(change["quantity_mwh"]), AMOUNT_SCALE) // quarter_hour_count
        for offset in range(quarter_hour_count):
            key = _compute_key(parse_time(change["delivery_start"]), change["zone_index"]) + (offset << 16)
            quantities[key] = quantities.get(key, 0) - share

    def hash_bucket(keys: list[int]) -> bytes:
        records = (
            encode_varint(key - previous) + encode_zigzag(quantities[key]) for previous, key in pairwise([0, *keys])
        )
        return hash_leaf(6, b"".join(records))

    nonzero_keys = sorted(key for key, quantity in quantities.items() if quantity)
    trie_root = compute_trie_root(nonzero_keys, _BUCKET_SIZE, hash_bucket)
    positions_root = hash_node(trie_root, changes_digest)
    require_equal("the computed positions_root", positions_root.hex(), response["proof"]["positions_root"])
    return positions


def _compute_key(delivery_start: datetime, zone_index: int) -> int:
    return count_intervals(delivery_start, QUARTER_HOUR) << 16 | zone_index
