"""`/openapi.json` is valid, and a client that is generated from it settles a trade."""

import importlib
import json
import subprocess
import sys

import httpx
import openapi_spec_validator

from devnet import create_trade
from hinterland import verify_receipt
from hinterland.signing import pack_trades


def test_generated_client_settles_a_trade(devnet, tmp_path, monkeypatch):
    chain, signer, trade = devnet.load_chain(), devnet.load_signer("exchange"), create_trade()
    url = chain.node_sets[0].nodes["producer-0"]["api_url"]
    description = httpx.get(f"{url}/openapi.json", trust_env=False).json()
    openapi_spec_validator.validate(description)
    (tmp_path / "openapi.json").write_text(json.dumps(description))
    (tmp_path / "config.json").write_text('{"post_hooks": []}')
    arguments = "generate --path openapi.json --config config.json --meta none --output-path generated"
    subprocess.run([sys.executable, "-m", "openapi_python_client", *arguments.split()], cwd=tmp_path, check=True)
    monkeypatch.syspath_prepend(tmp_path)
    generated, models = importlib.import_module("generated"), importlib.import_module("generated.models")
    [module_file] = tmp_path.glob("generated/api/*/submit_batch.py")
    submit_batch = importlib.import_module(f"generated.api.{module_file.parent.name}.submit_batch").sync

    status = httpx.get(f"{url}/v1/status", trust_env=False).json()
    expiry_slot = httpx.get(f"{url}/v1/blocks/{status['finalized_height']}", trust_env=False).json()["slot"] + 200
    token = signer.create_token(chain, status["time_ms"] + 300_000)
    outcomes = []
    with generated.AuthenticatedClient(url, token=token, httpx_args={"trust_env": False}) as client:
        for nonce in (bytes(16), b"\1" * 16):
            signature = signer.sign_batch(chain, next(pack_trades([trade])), nonce, expiry_slot).body[-64:]
            content = {
                "signer": signer.name,
                "nonce": nonce.hex(),
                "expiry_slot": expiry_slot,
                "trades": [trade.to_json()],
            }
            body = models.BatchRequest.from_dict({"content": content, "signature": signature.hex()})
            [result] = submit_batch(client=client, body=body, wait=True).results
            assert verify_receipt(chain, result.receipt.to_dict()).outcome == "settled"
            outcomes.append(result.outcome)
    assert outcomes[0] == models.OutcomeName.SETTLED
    assert isinstance(outcomes[1], models.DuplicateOutcome)
