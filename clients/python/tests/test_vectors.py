"""The published vectors, which crates/types/tests/types/published_vectors.rs also checks."""

import copy
import json

import pytest

from devnet import VECTORS_DIRECTORY
from hinterland import Chain, Settlement, Signer, Trade, VerificationError, verify_receipt
from hinterland.day_heads import compute_head, verify_heads
from hinterland.signing import pack_trades

GENESIS, SIGNING, RECEIPTS = (
    json.loads((VECTORS_DIRECTORY / f"{name}.json").read_text()) for name in ("genesis", "signing", "receipts")
)
RESTORE = json.loads((VECTORS_DIRECTORY / "restore.json").read_text())
SIGNER = Signer(SIGNING["signer"], bytes.fromhex(SIGNING["signing_key"]))


def alter_receipt(vectors, vector):
    parent = receipt = copy.deepcopy(vectors["valid"][vector["base"]])
    for key in vector["path"][:-1]:
        parent = parent[key]
    parent[vector["path"][-1]] = vector["value"]
    return receipt


def test_chain_id_matches():
    assert Chain(GENESIS).id.hex() == SIGNING["chain_id"]


def test_genesis_with_a_foreign_proof_of_possession_is_refused():
    genesis = copy.deepcopy(GENESIS)
    genesis["validators"][0]["keys"]["proof_of_possession"] = genesis["validators"][1]["keys"]["proof_of_possession"]
    with pytest.raises(VerificationError, match="BLS signature"):
        Chain(genesis)


def test_batch_bytes_id_and_signature_match():
    vector = SIGNING["batch"]
    content = vector["content"]
    [trades] = pack_trades(map(Trade.from_json, content["trades"]))
    batch = SIGNER.sign_batch(Chain(GENESIS), trades, bytes.fromhex(content["nonce"]), content["expiry_slot"])
    assert (batch.id, batch.body.hex()) == (vector["batch_id"], vector["binary_body"])
    assert batch.body[-64:].hex() == vector["signature"]


def test_token_matches():
    assert SIGNER.create_token(Chain(GENESIS), SIGNING["token"]["expiry"]) == SIGNING["token"]["token"]


@pytest.mark.parametrize("name", RECEIPTS["valid"])
def test_valid_receipt_verifies_and_is_reproduced(name):
    receipt = RECEIPTS["valid"][name]
    assert verify_receipt(Chain(GENESIS), receipt).create_receipt() == receipt


def test_receipt_omits_the_null_fields_that_a_node_adds():
    receipt = copy.deepcopy(RECEIPTS["valid"]["epoch_2"])
    receipt["finality_proof"]["headers"][0]["node_change"] = None
    for proof in receipt["epoch_proofs"]:
        for update in proof["change"]["updates"]:
            update["keys"] = {"voting_key": None, "leader_key": None} | update["keys"]
    assert verify_receipt(Chain(GENESIS), receipt).create_receipt() == RECEIPTS["valid"]["epoch_2"]


@pytest.mark.parametrize("knows_epochs", [False, True])
@pytest.mark.parametrize("vector", RECEIPTS["invalid"], ids=lambda vector: vector["description"])
def test_altered_receipt_is_refused(vector, knows_epochs):
    chain = Chain(GENESIS)
    if knows_epochs:
        verify_receipt(chain, RECEIPTS["valid"]["epoch_2"])
    with pytest.raises(VerificationError):
        verify_receipt(chain, alter_receipt(RECEIPTS, vector))


def test_trust_file_refuses_only_the_abandoned_receipt(tmp_path):
    for name in ("genesis", "trust_file"):
        (tmp_path / name).write_text(json.dumps(RESTORE[name]))
    chain = Chain.load(tmp_path / "genesis", tmp_path / "trust_file")
    for receipt in RESTORE["valid"].values():
        assert verify_receipt(chain, receipt).create_receipt() == receipt
    verify_receipt(Chain(RESTORE["genesis"]), RESTORE["abandoned"])
    with pytest.raises(VerificationError, match="has abandoned the block"):
        verify_receipt(chain, RESTORE["abandoned"])


@pytest.mark.parametrize("knows_restore", [False, True])
@pytest.mark.parametrize("vector", RESTORE["invalid"], ids=lambda vector: vector["description"])
def test_altered_restore_is_refused(vector, knows_restore):
    chain = Chain(RESTORE["genesis"])
    if knows_restore:
        verify_receipt(chain, RESTORE["valid"]["restored"])
    with pytest.raises(VerificationError):
        verify_receipt(chain, alter_receipt(RESTORE, vector))


@pytest.mark.parametrize("field_name", RECEIPTS["valid"]["epoch_2"])
def test_receipt_without_a_field_is_refused(field_name):
    receipt = {name: value for name, value in RECEIPTS["valid"]["epoch_2"].items() if name != field_name}
    with pytest.raises(VerificationError):
        verify_receipt(Chain(GENESIS), receipt)


def test_settlements_hash_to_the_proven_heads():
    vector = json.loads((VECTORS_DIRECTORY / "settlements.json").read_text())
    heads = verify_heads(vector["state_root"], vector["proof"], vector["participant"]).heads
    settlements = [
        Settlement(Trade.from_json(trade), block["height"], block["timestamp_ms"])
        for block in vector["blocks"]
        for trade in block["trades"]
    ]
    days = {item.trade.delivery_start.date() for item in settlements}
    assert len(days) == 9
    for day in days:
        assert compute_head(item for item in settlements if item.trade.delivery_start.date() == day) == heads.pop(day)
    assert not heads
    with pytest.raises(VerificationError, match="state_root"):
        verify_heads(vector["state_root"], vector["proof"], "utility-001")
