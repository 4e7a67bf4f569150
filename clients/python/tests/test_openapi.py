"""`/openapi.json` is valid, and clients that are generated from it settle a trade."""

import functools
import importlib
import importlib.resources
import json
import subprocess
import sys
from pathlib import Path

import httpx
import openapi_spec_validator
import pytest

from devnet import BINARY, create_trade
from hinterland import verify_receipt
from hinterland.signing import pack_trades

# The generator's jar has every library that its output needs, except this annotation.
GENERATED_ANNOTATION = (
    "package javax.annotation; public @interface Generated { String value(); String date(); String comments(); }"
)


@pytest.fixture
def url(devnet, tmp_path):
    """A producer's URL. Its description is saved as `openapi.json` in `tmp_path`."""
    url = devnet.load_chain().node_sets[0].nodes["producer-0"]["api_url"]
    (tmp_path / "openapi.json").write_text(httpx.get(f"{url}/openapi.json", trust_env=False).text)
    return url


def sign_requests(devnet, url):
    """Returns a token, and the bodies of two batches with the same trade."""
    chain = devnet.load_chain()
    signer = devnet.load_signer("exchange")
    trade = create_trade()
    status = httpx.get(f"{url}/v1/status", trust_env=False).json()
    expiry_slot = httpx.get(f"{url}/v1/blocks/{status['finalized_height']}", trust_env=False).json()["slot"] + 200
    bodies = []
    for nonce in (bytes(16), b"\1" * 16):
        signature = signer.sign_batch(chain, next(pack_trades([trade])), nonce, expiry_slot).body[-64:]
        content = {"signer": signer.name, "nonce": nonce.hex(), "expiry_slot": expiry_slot, "trades": [trade.to_json()]}
        bodies.append({"content": content, "signature": signature.hex()})
    return signer.create_token(chain, status["time_ms"] + 300_000), bodies


def test_generated_client_settles_a_trade(devnet, url, tmp_path, monkeypatch):
    openapi_spec_validator.validate(json.loads((tmp_path / "openapi.json").read_text()))
    (tmp_path / "config.json").write_text('{"post_hooks": []}')
    arguments = "generate --path openapi.json --config config.json --meta none --output-path generated"
    subprocess.run([sys.executable, "-m", "openapi_python_client", *arguments.split()], cwd=tmp_path, check=True)
    monkeypatch.syspath_prepend(tmp_path)
    generated = importlib.import_module("generated")
    models = importlib.import_module("generated.models")
    [module_file] = tmp_path.glob("generated/api/*/submit_batch.py")
    submit_batch = importlib.import_module(f"generated.api.{module_file.parent.name}.submit_batch").sync

    token, bodies = sign_requests(devnet, url)
    outcomes = []
    with generated.AuthenticatedClient(url, token=token, httpx_args={"trust_env": False}) as client:
        for body in bodies:
            [result] = submit_batch(client=client, body=models.BatchRequest.from_dict(body), wait=True).results
            assert verify_receipt(devnet.load_chain(), result.receipt.to_dict()).outcome == "settled"
            outcomes.append(result.outcome)
    assert outcomes[0] == models.OutcomeName.SETTLED
    assert isinstance(outcomes[1], models.DuplicateOutcome)


def compile_java_program(directory, class_name):
    """Compiles the class with a client for `openapi.json` in `directory`, and returns the function that runs it."""

    def run_tool(*command):
        return subprocess.run(command, cwd=directory, check=True, stdout=subprocess.PIPE, text=True).stdout

    jar = str(importlib.resources.files("openapi_generator_cli") / "openapi-generator.jar")
    arguments = "generate -i openapi.json -g java --library native -p openApiNullable=false -o generated"
    run_tool("java", "-jar", jar, *arguments.split())
    (directory / "Generated.java").write_text(GENERATED_ANNOTATION)
    sources = [Path(__file__).with_name(f"{class_name}.java"), *directory.glob("generated/src/main/**/*.java")]
    run_tool("javac", "-proc:none", "-cp", jar, "-d", "classes", "Generated.java", *sources)
    return functools.partial(run_tool, "java", "-cp", f"classes:{jar}", class_name)


@pytest.mark.java
def test_generated_java_client_settles_a_trade(devnet, url, tmp_path):
    run_program = compile_java_program(tmp_path, "SettleTrade")
    token, bodies = sign_requests(devnet, url)
    output = run_program(url, token, *map(json.dumps, bodies))
    lines = [line.split(" ", 1) for line in output.splitlines()]
    assert [outcome_class for outcome_class, _ in lines] == ["OutcomeName", "DuplicateOutcome"]
    for _, receipt in lines:
        assert verify_receipt(devnet.load_chain(), json.loads(receipt)).outcome == "settled"


@pytest.mark.java
def test_generated_java_client_settles_a_trade_through_the_gateway(devnet, tmp_path):
    options = ["--dir", devnet.directory, "--as", "exchange", "--data-dir", tmp_path, "--listen", "127.0.0.1:0"]
    with subprocess.Popen([BINARY, "gateway", *options], stdout=subprocess.PIPE, text=True) as gateway:
        try:
            url = gateway.stdout.readline().strip()
            description = httpx.get(f"{url}/openapi.json", trust_env=False)
            openapi_spec_validator.validate(description.json())
            (tmp_path / "openapi.json").write_text(description.text)
            token = (tmp_path / "token").read_text().strip()
            output = compile_java_program(tmp_path, "UseGateway")(url, token, json.dumps(create_trade().to_json()))
        finally:
            gateway.kill()
    *statuses, receipt = output.splitlines()
    assert statuses == ["settled", "settled"]
    assert verify_receipt(devnet.load_chain(), json.loads(receipt)).outcome == "settled"
