"""The Python encoder and verifier, as an independent check of the nodes and of the Rust client."""

import copy
import time
from dataclasses import replace
from datetime import timedelta
from unittest.mock import patch

import httpx
import pytest

from devnet import DELIVERY_START, create_trade
from hinterland import Chain, VerificationError
from hinterland.accounts import verify_account, verify_account_list, verify_directory, verify_positions, verify_settings
from hinterland.chain import compute_block_id
from hinterland.day_heads import compute_head, verify_heads
from hinterland.results import ProvenResults, ResultLeaf
from hinterland.signing import Intent, generate_nonces, pack_trades
from test_vectors import GENESIS, RECEIPTS


@pytest.fixture(scope="module")
def results(devnet):
    """Trades of utility-007 in several blocks, with more positions than the recent changes hold."""
    with devnet.create_client("exchange") as client:
        for hours in (range(40), range(40, 41)):
            starts = [(f"zone-{zone}", DELIVERY_START + timedelta(hours=hour)) for hour in hours for zone in range(8)]
            trades = [create_trade(buyer="utility-007", zone=zone, delivery_start=start) for zone, start in starts]
            resolutions = client.submit(trades).get_resolutions()
    return [resolution.result for resolution in resolutions]


def test_state_of_the_rust_client_verifies_in_python(devnet, create_client, results):
    chain, auditor = devnet.load_chain(), create_client("auditor")

    def read_state(path):
        response = devnet.fetch_json("auditor", path, min_height=results[0].height)
        return chain.verify_finality(response["finality_proof"]).header, response

    header, response = read_state("/v1/directory")
    assert "utility-007" in verify_directory(header, response)
    assert verify_settings(response) == {}
    header, response = read_state("/v1/accounts/utility-007/positions")
    account = verify_account(header, response, "utility-007", verify_positions(chain.zones, response))
    assert replace(auditor.get_account("utility-007", with_positions=True), height=account.height) == account
    assert replace(account, height=0, positions=None) in [
        replace(item, height=0) for item in verify_account_list(*read_state("/v1/accounts")).accounts
    ]
    response["positions"].pop()
    with pytest.raises(VerificationError, match="positions_root"):
        verify_positions(chain.zones, response)
    header, response = read_state("/v1/accounts/utility-007/heads")
    for day, head in verify_heads(header["state_root"], response["proof"], "utility-007").heads.items():
        assert compute_head(auditor.list_settled_trades(day, "utility-007").settlements) == head


def test_feed_block_is_complete_only_with_exactly_the_members_results(devnet, results):
    height = results[0].height
    page = devnet.fetch_json("utility-007", "/v1/feed/page", from_height=height, min_height=height)
    proof = ProvenResults(devnet.load_chain(), page["blocks"][0]["proven_results"])
    proof.verify_completeness("utility-007", height)
    assert [(leaf.leaf_index, leaf.trade) for leaf in proof.leaves] == [(it.leaf_index, it.trade) for it in results]
    trade = proof.leaves.pop().trade
    with pytest.raises(VerificationError, match="number of results"):
        proof.verify_completeness("utility-007", height)
    proof.leaves.append(ResultLeaf(0, b"", trade.seller, "withdrawn", trade))
    with pytest.raises(VerificationError, match="is not for utility-007"):
        proof.verify_completeness("utility-007", height)


def test_nodes_execute_a_batch_of_every_intent_from_the_python_encoder(devnet, create_client):
    chain, signer, nonces = devnet.load_chain(), devnet.load_signer("utility-006"), generate_nonces()
    url = devnet.list_node_urls()["producer-0"] + "/v1/batches?wait=true"
    token = signer.create_token(chain, int(1000 * time.time()) + 120_000)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/octet-stream"}
    trade = create_trade(buyer="utility-006")
    for intent, is_repeated, duration_min, expected in [
        (Intent.CONFIRM, True, 15, "pending"),
        (Intent.CONFIRM, False, 30, "mismatch"),
        (Intent.REPLACE, False, 30, "pending"),
        (Intent.REPLACE, True, 60, "pending"),
        (Intent.WITHDRAW, False, 60, "withdrawn"),
    ]:
        expiry_slot = int(1000 * (time.time() + 30 - chain.get_slot_time_s(0)) / chain.parameters["block_interval_ms"])
        [packed] = pack_trades(
            [replace(trade, duration_min=duration_min)], intent, expiry_slot if is_repeated else None
        )
        body = signer.sign_batch(chain, packed, next(nonces), expiry_slot).body
        response = httpx.post(url, content=body, headers=headers, trust_env=False, timeout=60).raise_for_status()
        assert [result["outcome"] for result in response.json()["results"]] == [expected]


@pytest.mark.parametrize("height_offset", [-1, 0])
def test_block_that_contradicts_the_known_end_of_its_epoch_is_refused(height_offset):
    """A quorum of retired keys can sign such a block."""
    chain = Chain(GENESIS)
    proof = RECEIPTS["valid"]["epoch_2"]["epoch_proofs"][0]
    chain.add_epoch_proof(proof)
    forged_proof = copy.deepcopy(proof)
    [header] = forged_proof["finality_proof"]["headers"]
    header.update(attempt=99, height=header["height"] + height_offset)
    forged_proof["finality_proof"]["certificate"]["data"]["justify_block"]["id"] = compute_block_id(header)
    with patch("hinterland.chain._verify_signature"), pytest.raises(VerificationError, match="epoch 0 ended at"):
        chain.add_epoch_proof(forged_proof)


def test_lower_block_of_a_slot_after_the_end_of_its_epoch_is_refused():
    chain = Chain(GENESIS)
    proof = RECEIPTS["valid"]["epoch_2"]["epoch_proofs"][0]
    chain.add_epoch_proof(proof)
    forked_proof = copy.deepcopy(proof["finality_proof"])
    [header] = forked_proof["headers"]
    del header["node_change"]
    header.update(slot=header["slot"] + 1, height=header["height"] - 1)
    forked_proof["certificate"]["data"]["justify_block"]["id"] = compute_block_id(header)
    with patch("hinterland.chain._verify_signature"), pytest.raises(VerificationError, match="epoch 0 ended at"):
        chain.verify_finality(forked_proof)
