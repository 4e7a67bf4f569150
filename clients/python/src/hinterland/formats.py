"""The structures of docs/reference/api.md, "Encoding", as encoders of their JSON forms."""

import hashlib
import re

from hinterland.encoding import (
    AMOUNT_SCALE,
    PRICE_SCALE,
    QUANTITY_SCALE,
    Json,
    create_array_encoder,
    create_decimal_encoder,
    create_enum_encoder,
    create_list_encoder,
    create_option_encoder,
    create_struct_encoder,
    create_union_encoder,
    encode_bool,
    encode_bytes,
    encode_day,
    encode_name,
    encode_quarter_hour,
    encode_string,
    encode_time,
    encode_u8,
    encode_u16,
    encode_u32,
    encode_u64,
    require_type,
)

ROLES = ("leader", "producer", "validator", "archive")
# The outcomes that both parties receive.
SHARED_OUTCOMES = ("settled", "credit_rejected", "expired")
FINAL_OUTCOMES = (*SHARED_OUTCOMES, "withdrawn")
_REFUSALS = ("conflict", "mismatch", "quota_exceeded", "outside_window", "unauthorised", "suspended")


def compute_hash(domain: str, data: bytes) -> bytes:
    return hashlib.sha256(encode_string(domain) + data).digest()


encode_salt = encode_nonce = create_array_encoder(16)
encode_hash = encode_key = create_array_encoder(32)
encode_hashes = create_list_encoder(encode_hash)
encode_names = create_list_encoder(encode_name)
encode_quantity = create_decimal_encoder(8, QUANTITY_SCALE)
encode_price = create_decimal_encoder(8, PRICE_SCALE)
encode_amount = create_decimal_encoder(16, AMOUNT_SCALE)

_encode_direction = create_enum_encoder("from_participant", "to_participant")
_encode_outcome_tag = create_enum_encoder(
    "pending", *SHARED_OUTCOMES, "duplicate", *_REFUSALS, "withdrawn", "not_pending", "outside_limits"
)
encode_location = create_struct_encoder(height=encode_u64, leaf_index=encode_u32)
_encode_duplicate = create_struct_encoder(duplicate=encode_location)


def encode_outcome(value: Json) -> bytes:
    if isinstance(value, str) and value != "duplicate":
        return _encode_outcome_tag(value)
    return _encode_outcome_tag("duplicate") + _encode_duplicate(value)


def parse_node_id(name: Json) -> tuple[str, int]:
    """Returns the role and the index of a name such as `validator-4`."""
    role, _, index = require_type(name, str).partition("-")
    if role not in ROLES or not index.isdecimal() or str(int(index)) != index:
        raise ValueError(f"node name {name!r:.80} does not have the form ROLE-INDEX")
    return role, int(index)


def _encode_node_id(name: Json) -> bytes:
    role, index = parse_node_id(name)
    return encode_u8(ROLES.index(role)) + encode_u16(index)


_encode_node_keys = create_struct_encoder(
    network_key=encode_key,
    voting_key=create_option_encoder(create_array_encoder(96)),
    proof_of_possession=create_option_encoder(create_array_encoder(48)),
    producer_key=create_option_encoder(encode_key),
    leader_key=create_option_encoder(encode_key),
)
_encode_node_difference = create_struct_encoder(
    epoch=encode_u32,
    removals=create_list_encoder(_encode_node_id),
    updates=create_list_encoder(
        create_struct_encoder(
            node=_encode_node_id, address=encode_string, api_url=encode_string, keys=_encode_node_keys
        )
    ),
)
_encode_change_extension = create_struct_encoder(
    release=create_option_encoder(create_struct_encoder(rules_version=encode_u32, protocol_version=encode_u32)),
    absent_nodes=create_list_encoder(_encode_node_id),
)
_EXTENSION_TAG = 2**32 - 2


def encode_node_change(value: Json) -> bytes:
    """A tag and the extension precede the other fields if the change has a release or absent nodes."""
    fields = dict(require_type(value, dict))
    extension = {"release": fields.pop("release", None), "absent_nodes": fields.pop("absent_nodes", [])}
    prefix = encode_u32(_EXTENSION_TAG) + _encode_change_extension(extension)
    has_tag = extension != {"release": None, "absent_nodes": []} or fields.get("epoch") == _EXTENSION_TAG
    return (prefix if has_tag else b"") + _encode_node_difference(fields)


def _validate_unencoded_string(value: Json) -> bytes:
    require_type(value, str)
    return b""


def _validate_unencoded_u16(value: Json) -> bytes:
    encode_u16(value)
    return b""


_encode_nodes = create_list_encoder(
    create_struct_encoder(
        address=_validate_unencoded_string, api_url=_validate_unencoded_string, keys=_encode_node_keys
    )
)
_encode_auditors = create_list_encoder(create_struct_encoder(name=encode_name, public_key=encode_key))
encode_genesis = create_struct_encoder(
    format_version=encode_u32,
    development=encode_bool,
    genesis_time_ms=encode_u64,
    parameters=create_struct_encoder(
        block_interval_ms=encode_u64,
        network_delay_ms=encode_u64,
        base_block_size=encode_u32,
        max_block_size=encode_u32,
        price_limit=encode_price,
        quantity_limit=encode_quantity,
        gate_closure_min=encode_u32,
        delivery_horizon_days=encode_u32,
        pending_quota=encode_u32,
        relay_group_count=_validate_unencoded_u16,
    ),
    zones=encode_names,
    participants=create_list_encoder(
        create_struct_encoder(name=encode_name, public_key=encode_key, credit_limit=encode_amount, agents=encode_names)
    ),
    auditors=_encode_auditors,
    operators=_encode_auditors,
    operator_threshold=encode_u32,
    leaders=_encode_nodes,
    producers=_encode_nodes,
    validators=_encode_nodes,
    archives=_encode_nodes,
)

encode_header = create_struct_encoder(
    epoch=encode_u32,
    height=encode_u64,
    slot=encode_u64,
    parent_id=encode_hash,
    producer=encode_u16,
    attempt=encode_u32,
    confirmation_count=encode_u32,
    trade_count=encode_u32,
    leaf_count=encode_u32,
    payload_root=encode_hash,
    results_root=encode_hash,
    state_root=encode_hash,
    node_change=create_option_encoder(encode_hash),
)
_encode_view = create_struct_encoder(term=encode_u64, round=encode_u64)
_encode_block_ref = create_struct_encoder(height=encode_u64, slot=encode_u64, id=encode_hash)
encode_vote_data = create_struct_encoder(
    epoch=encode_u32,
    view=_encode_view,
    block=_encode_block_ref,
    justify_view=_encode_view,
    justify_block=_encode_block_ref,
)
_encode_aggregate = create_struct_encoder(signers=encode_bytes, signature=create_array_encoder(48))
encode_finality_proof = create_struct_encoder(
    certificate=create_struct_encoder(data=encode_vote_data, votes=_encode_aggregate),
    headers=create_list_encoder(encode_header),
)
encode_epoch_proof = create_struct_encoder(change=encode_node_change, finality_proof=encode_finality_proof)
encode_restore = create_struct_encoder(
    epoch=encode_u32,
    epoch_start_id=encode_hash,
    start_block=_encode_block_ref,
    ancestors=create_list_encoder(_encode_block_ref),
    common_height=encode_u64,
    next_epoch=encode_u32,
)
encode_restore_certificate = create_struct_encoder(
    restore=encode_restore, signatures=_encode_aggregate, commit_votes=_encode_aggregate
)
validate_trust_file = create_struct_encoder(
    format_version=encode_u32,
    chain_id=encode_hash,
    epoch_proofs=create_list_encoder(lambda _: b""),
    latest_block=create_option_encoder(
        create_struct_encoder(epoch=encode_u32, height=encode_u64, slot=encode_u64, id=encode_hash)
    ),
)

# In order of tag.
_SETTING_ENCODERS = {
    "auditors": _encode_auditors,
    "operators": _encode_auditors,
    "operator_threshold": encode_u32,
    "zones": encode_names,
    "suspended_zones": encode_names,
    "price_limit": encode_price,
    "peak_price_limit": encode_price,
    "quantity_limit": encode_quantity,
    "peak_quantity_limit": encode_quantity,
    "pending_quota": encode_u32,
    "network_delay_ms": encode_u64,
}
_encode_setting_tag = create_enum_encoder(*_SETTING_ENCODERS)


def _encode_setting(value: Json) -> bytes:
    [(name, content)] = require_type(value, dict).items()
    return _encode_setting_tag(name) + _SETTING_ENCODERS[name](content)


encode_settings = create_list_encoder(_encode_setting)
encode_directory = create_struct_encoder(
    participants=create_list_encoder(
        create_struct_encoder(
            name=encode_name,
            public_key=encode_key,
            admission_height=encode_u64,
            is_suspended=encode_bool,
            agents=encode_names,
            revoked_agents=encode_names,
        )
    ),
    gate_extensions=create_list_encoder(
        create_struct_encoder(first_delivery=encode_quarter_hour, closes_at=encode_time)
    ),
)
encode_position_change = create_struct_encoder(
    zone_index=encode_u16, delivery_start=encode_quarter_hour, duration_min=encode_u8, quantity_mwh=encode_quantity
)

# In order of tag.
_ACTION_ENCODERS = {
    "admit_participant": create_struct_encoder(
        participant=encode_name, public_key=encode_key, credit_limit=encode_amount
    ),
    "suspend_participant": create_struct_encoder(participant=encode_name),
    "reinstate_participant": create_struct_encoder(participant=encode_name),
    "set_credit_limit": create_struct_encoder(participant=encode_name, credit_limit=encode_amount),
    "rotate_key": create_struct_encoder(participant=encode_name, public_key=encode_key),
    "extend_gate": create_struct_encoder(first_delivery=encode_quarter_hour, closes_at=encode_time),
    "record_payment": create_struct_encoder(
        participant=encode_name,
        direction=_encode_direction,
        amount=encode_amount,
        reference=encode_string,
    ),
    "authorise_agent": create_struct_encoder(participant=encode_name, agent=encode_name),
    "revoke_agent": create_struct_encoder(participant=encode_name, agent=encode_name),
    "change_nodes": encode_node_change,
    "add_operator": create_struct_encoder(operator=encode_name, public_key=encode_key),
    "remove_operator": create_struct_encoder(operator=encode_name),
    "set_operator_threshold": create_struct_encoder(operator_threshold=encode_u32),
    "add_auditor": create_struct_encoder(auditor=encode_name, public_key=encode_key),
    "remove_auditor": create_struct_encoder(auditor=encode_name),
    "add_zone": create_struct_encoder(zone=encode_name),
    "suspend_zone": create_struct_encoder(zone=encode_name),
    "reinstate_zone": create_struct_encoder(zone=encode_name),
    "set_price_limit": create_struct_encoder(price_limit=encode_price),
    "set_quantity_limit": create_struct_encoder(quantity_limit=encode_quantity),
    "set_pending_quota": create_struct_encoder(pending_quota=encode_u32),
    "set_network_delay": create_struct_encoder(network_delay_ms=encode_u64),
}
_encode_action = create_union_encoder(**_ACTION_ENCODERS)
_encode_base_summary = create_struct_encoder(
    participant=encode_name,
    result_count=encode_u32,
    batch_ids=encode_hashes,
    transactions=create_list_encoder(
        create_struct_encoder(chain_id=encode_hash, nonce=encode_nonce, expires_at=encode_time, action=_encode_action)
    ),
)


def _encode_currency(value: Json) -> bytes:
    if not re.fullmatch("[A-Z]{3}", require_type(value, str)):
        raise ValueError(f"currency {value!r:.80} is not three capital letters")
    return str.encode(value)


def _encode_obligation_reference(value: Json) -> bytes:
    match = re.fullmatch("(RF[0-9]{2})(([0-9A-F]{6})([0-9]{10})([0-9]{5}))", require_type(value, str))
    if not match or int("".join(str(int(character, 36)) for character in match[2] + match[1])) % 97 != 1:
        raise ValueError(f"{value!r:.80} is not the reference of an obligation")
    return bytes.fromhex(match[3]) + encode_u32(int(match[4])) + encode_u32(int(match[5]))


encode_clearing_terms = create_struct_encoder(
    currency=_encode_currency,
    risk_prices=create_list_encoder(create_struct_encoder(zone=encode_name, risk_price=encode_price)),
)
encode_obligation = create_struct_encoder(
    cycle=encode_name,
    cycle_number=encode_u32,
    value_date=encode_day,
    direction=_encode_direction,
    amount=encode_amount,
    paid_amount=encode_amount,
)
encode_book = create_struct_encoder(
    salt=encode_salt,
    participant_index=encode_u32,
    participant=encode_name,
    is_house_account=encode_bool,
    collateral=encode_amount,
    short_exposure=encode_amount,
    unpaid_obligations=create_list_encoder(encode_obligation),
    paid_root=encode_hash,
    cancellations_head=encode_hash,
)
encode_trade = create_struct_encoder(
    trade_id=encode_string,
    buyer=encode_name,
    seller=encode_name,
    zone=encode_name,
    delivery_start=encode_quarter_hour,
    duration_min=encode_u8,
    quantity_mwh=encode_quantity,
    price_per_mwh=encode_price,
)
_encode_payment_event = create_struct_encoder(
    direction=_encode_direction, amount=encode_amount, reference=encode_string, cycle=create_option_encoder(encode_name)
)
_encode_event = create_union_encoder(
    collateral=create_struct_encoder(collateral=encode_amount),
    obligation=create_struct_encoder(
        cycle=encode_name,
        value_date=encode_day,
        direction=_encode_direction,
        amount=encode_amount,
        reference=_encode_obligation_reference,
    ),
    payment=_encode_payment_event,
    payment_reversal=_encode_payment_event,
    cancellation=create_struct_encoder(trade=encode_trade, location=encode_location),
    transfer=create_struct_encoder(
        amount=encode_amount, reference=encode_string, cycle=create_option_encoder(encode_name)
    ),
)
_encode_entries = create_list_encoder(
    create_struct_encoder(transaction_id=encode_hash, cash_change=encode_amount, event=_encode_event)
)


def encode_summary(value: Json) -> bytes:
    """The top bit of `result_count` says that `entries` follow."""
    fields = dict(require_type(value, dict))
    entries = fields.pop("entries", [])
    if entries == []:
        return _encode_base_summary(fields)
    fields["result_count"] = require_type(fields.get("result_count"), int) | 1 << 31
    return _encode_base_summary(fields) + _encode_entries(entries)
