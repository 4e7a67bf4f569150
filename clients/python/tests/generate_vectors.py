"""Rewrites docs/vectors from a new devnet. Run it after a change of a signed or hashed format."""

import hashlib
import json
from decimal import Decimal

import httpx
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from py_arkworks_bls12381 import G1Point, Scalar

from devnet import VECTORS_DIRECTORY, Devnet, create_trade, start_devnet
from hinterland import Chain, Trade, formats
from hinterland.chain import SIGNATURE_TAG
from hinterland.restores import Restore
from hinterland.signing import pack_trades

SIGNER_NAME = "exchange"
TOKEN_EXPIRY_MS = 1_893_459_600_000


def create_signing_vectors(devnet: Devnet, trades: list[Trade]) -> dict:
    chain = devnet.load_chain()
    signer = devnet.load_signer(SIGNER_NAME)
    nonce = bytes(range(16))
    expiry_slot = 100
    [packed_trades] = pack_trades(trades)
    batch = signer.sign_batch(chain, packed_trades, nonce, expiry_slot)
    content = {"signer": SIGNER_NAME, "nonce": nonce.hex(), "expiry_slot": expiry_slot}
    return {
        "chain_id": chain.id.hex(),
        "signer": SIGNER_NAME,
        "signing_key": devnet.read_json(f"keys/{SIGNER_NAME}.secret.json")["signing_key"],
        "batch": {
            "content": content | {"trades": [trade.to_json() for trade in trades]},
            "batch_id": batch.id,
            "signature": batch.body[-64:].hex(),
            "binary_body": batch.body.hex(),
        },
        "token": {"expiry": TOKEN_EXPIRY_MS, "token": signer.create_token(chain, TOKEN_EXPIRY_MS)},
    }


def fetch_receipt(devnet: Devnet, trade: Trade) -> dict:
    """Submits `trade`, and returns its receipt exactly as a node encodes it."""
    with devnet.create_client(SIGNER_NAME) as client:
        client.submit([trade])
    url = devnet.read_json("genesis.json")["producers"][0]["api_url"] + "/v1/trades/" + "/".join(trade.identity)
    headers = {"Authorization": f"Bearer {devnet.read_json('devnet.json')['auditor_token']}"}
    response = httpx.get(url, params={"min_height": client.verified_height}, headers=headers, trust_env=False)
    return response.raise_for_status().json()["receipt"]


def derive_secret_key(seed: bytes) -> Scalar:
    """`KeyGen` of the IETF BLS signature draft, with empty `key_info`."""
    salt = hashlib.sha256(b"BLS-SIG-KEYGEN-SALT-").digest()
    return Scalar.from_be_bytes_mod_order(HKDF(SHA256(), 48, salt, info=bytes([0, 48])).derive(seed + bytes(1)))


def sign_message(chain: Chain, domain: str, message: bytes, secret_keys: list[Scalar]) -> dict:
    """Returns a correct signature by the first `len(secret_keys)` validators."""
    digest = chain.compute_digest(domain, message)
    signature = G1Point.hash_to_curve(digest, SIGNATURE_TAG) * sum(secret_keys, Scalar(0))
    return {"signers": bytes([(1 << len(secret_keys)) - 1]).hex(), "signature": signature.to_compressed_bytes().hex()}


def sign_certificate(chain: Chain, data: dict, secret_keys: list[Scalar]) -> dict:
    return {"data": data, "votes": sign_message(chain, "hinterland/vote", formats.encode_vote_data(data), secret_keys)}


def list_alterations(chain: Chain, valid: dict, secret_keys: list[Scalar]) -> list[dict]:
    settled = valid["settled"]
    zero_hash = "00" * 32
    certificate_path = ["finality_proof", "certificate"]
    header_path = ["finality_proof", "headers"]
    data = settled["finality_proof"]["certificate"]["data"]
    signers = int(settled["finality_proof"]["certificate"]["votes"]["signers"], 16)
    later_round = data | {"view": data["view"] | {"round": data["view"]["round"] + 1}}
    later_term = data | {"view": data["view"] | {"term": data["view"]["term"] + 1}}
    epoch_proofs = valid["epoch_2"]["epoch_proofs"]
    alterations = {
        "settled": [
            ("unknown format_version", ["format_version"], 2),
            ("other chain", ["chain_id"], zero_hash),
            ("unknown field", ["note"], "text"),
            ("unknown trade field", ["trade", "note"], "text"),
            ("other trade_id", ["trade", "trade_id"], "T-0"),
            ("other buyer", ["trade", "buyer"], "utility-002"),
            ("other zone", ["trade", "zone"], "zone-7"),
            ("other quantity", ["trade", "quantity_mwh"], "1.501"),
            ("quantity that rounds to the original", ["trade", "quantity_mwh"], "1.5001"),
            ("negated price", ["trade", "price_per_mwh"], "-50.00"),
            ("other result", ["result"], "expired"),
            ("other submitter", ["submitter"], "utility-000"),
            ("other height", ["height"], settled["height"] + 1),
            ("other block_id", ["block_id"], zero_hash),
            ("other leaf_index", ["leaf_index"], settled["leaf_index"] ^ 1),
            ("leaf_index beyond leaf_count", ["leaf_index"], settled["leaf_index"] + 2**20),
            ("other salt", ["salt"], "00" * 16),
            ("missing sibling", ["merkle_path"], settled["merkle_path"][:-1]),
            ("unused sibling", ["merkle_path"], [*settled["merkle_path"], zero_hash]),
            ("no header", header_path, []),
            ("other state_root", [*header_path, 0, "state_root"], zero_hash),
            (
                "certificate of another block",
                certificate_path,
                valid["credit_rejected"]["finality_proof"]["certificate"],
            ),
            ("signer without a validator", [*certificate_path, "votes", "signers"], f"{signers | 0x10:02x}"),
            ("padded signers", [*certificate_path, "votes", "signers"], f"{signers:02x}00"),
            ("identity as signature", [*certificate_path, "votes", "signature"], "c0" + "00" * 47),
            ("signed by less than a quorum", certificate_path, sign_certificate(chain, data, secret_keys[:2])),
            (
                "signed for rounds that are not consecutive",
                certificate_path,
                sign_certificate(chain, later_round, secret_keys),
            ),
            ("signed for different terms", certificate_path, sign_certificate(chain, later_term, secret_keys)),
        ],
        "epoch_2": [
            ("no epoch proof", ["epoch_proofs"], []),
            ("missing last epoch proof", ["epoch_proofs"], epoch_proofs[:1]),
            ("reordered epoch proofs", ["epoch_proofs"], epoch_proofs[::-1]),
            ("other node change", ["epoch_proofs", 0, "change", "removals"], ["validator-2"]),
        ],
    }
    return [
        {"description": description, "base": base, "path": path, "value": value}
        for base, items in alterations.items()
        for description, path, value in items
    ]


def list_restore_alterations(chain: Chain, certificate: dict, secret_keys: list[Scalar]) -> list[dict]:
    restore = certificate["restore"]

    def sign_restore(signer_count: int = len(secret_keys), **fields: object) -> dict:
        value = restore | fields
        message = formats.encode_restore(value)
        vote = Restore.from_json(value).create_commit_vote(value["epoch"])
        return {
            "restore": value,
            "signatures": sign_message(chain, "hinterland/restore", message, secret_keys[:signer_count]),
            "commit_votes": sign_certificate(chain, vote, secret_keys)["votes"],
        }

    # Only the violated rule may make a result of `sign_restore` invalid.
    chain.add_epoch_proof(sign_restore())
    zero_hash = "00" * 32
    alterations = [
        ("no certificate", [], []),
        ("repeated certificate", [], [certificate] * 2),
        ("other start_block", [0, "restore", "start_block", "id"], zero_hash),
        ("other ancestors", [0, "restore", "ancestors"], [restore["start_block"]]),
        ("other common_height", [0, "restore", "common_height"], restore["common_height"] + 1),
        ("unknown field", [0, "restore", "note"], "text"),
        ("commit_votes as signatures", [0, "signatures"], certificate["commit_votes"]),
        ("signatures as commit_votes", [0, "commit_votes"], certificate["signatures"]),
        ("signed by less than a quorum", [0], sign_restore(2)),
        ("signed for another epoch_start_id", [0], sign_restore(epoch_start_id=zero_hash)),
        ("signed for another next_epoch", [0], sign_restore(next_epoch=restore["next_epoch"] + 1)),
    ]
    return [
        {"description": description, "base": "restored", "path": ["epoch_proofs", *path], "value": value}
        for description, path, value in alterations
    ]


def create_restore_vectors() -> dict:
    with start_devnet("--participants", 3) as devnet:
        kept = fetch_receipt(devnet, create_trade(trade_id="T-1"))
        devnet.back_up()
        abandoned = fetch_receipt(devnet, create_trade(trade_id="T-2"))
        devnet.restore_backup()
        restored = fetch_receipt(devnet, create_trade(trade_id="T-2"))
        genesis = devnet.read_json("genesis.json")
        return {
            "genesis": genesis,
            "trust_file": devnet.read_json("trust.json"),
            "valid": {"kept": kept, "restored": restored},
            "abandoned": abandoned,
            "invalid": list_restore_alterations(Chain(genesis), restored["epoch_proofs"][0], read_secret_keys(devnet)),
        }


def read_secret_keys(devnet: Devnet) -> list[Scalar]:
    key_files = [devnet.read_json(f"keys/validator-{index}.secret.json") for index in range(4)]
    return [derive_secret_key(bytes.fromhex(key_file["voting_key"])) for key_file in key_files]


def generate_vectors() -> None:
    settled = create_trade(trade_id="T-1")
    negative_price = create_trade(trade_id="T-2-ü", zone="zone-1", duration_min=60, price_per_mwh=Decimal("-0.01"))
    over_limit = create_trade(trade_id="T-3", buyer="utility-002", quantity_mwh=Decimal(1_000_000))
    with start_devnet("--participants", 3, "--credit-limit", 1000) as devnet:
        chain = devnet.load_chain()
        secret_keys = read_secret_keys(devnet)
        valid = {"settled": fetch_receipt(devnet, settled), "credit_rejected": fetch_receipt(devnet, over_limit)}
        # Only the violated rule may make a certificate of `sign_certificate` invalid.
        proof = valid["settled"]["finality_proof"]
        chain.verify_finality(
            proof | {"certificate": sign_certificate(chain, proof["certificate"]["data"], secret_keys)}
        )
        devnet.change_nodes("--add", "validator-8", "--remove", "validator-1")
        devnet.change_nodes("--rekey", "validator-0")
        valid["epoch_2"] = fetch_receipt(devnet, negative_price)
        files = {
            "genesis": devnet.read_json("genesis.json"),
            "signing": create_signing_vectors(devnet, [settled, negative_price, over_limit]),
            "receipts": {"valid": valid, "invalid": list_alterations(chain, valid, secret_keys)},
        }
    files["restore"] = create_restore_vectors()
    VECTORS_DIRECTORY.mkdir(exist_ok=True)
    for name, content in files.items():
        (VECTORS_DIRECTORY / f"{name}.json").write_text(json.dumps(content, indent=1) + "\n")


if __name__ == "__main__":
    generate_vectors()
